package zone

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
)

func TestChainKeys(t *testing.T) {
	// The order is that of RFC 4034, section 6.1, and the hash that of RFC 5155, appendix A.
	apex, chain := []byte("\x07example\x00"), &nsec.Chain{}
	var previous []byte
	for index, text := range []string{"", "a.", "yljkjljk.a.", "z.a.", "zabc.a.", `a\000.`, "z.", `\000.z.`, `\001.z.`, "*.z.", `\200.z.`} {
		name, err := ParseName(text + "example.")
		require.NoError(t, err)
		key := chain.AppendKey(nil, name, apex)
		require.True(t, index == 0 || bytes.Compare(previous, key) < 0, "the key of %q is out of order", text)
		require.Equal(t, name, chain.AppendOwner(nil, key, apex))
		previous = key
	}
	chain = &nsec.Chain{IsHashed: true, Iterations: 12, Salt: []byte{0xaa, 0xbb, 0xcc, 0xdd}}
	require.Equal(t, "0p9mhaveqvm6t7vbl5lop2u3t2rp3tom.example.", FormatName(chain.AppendOwner(nil, chain.AppendKey(nil, apex, apex), apex)))
}

// pageModel is a chain as a sorted list of keys, with the pages and stripes that should hold it.
type pageModel struct {
	Layout
	keys           []string
	pages, stripes map[string][]byte
	// roundCount counts the batches of reads.
	roundCount int
}

func (m *pageModel) makeKey(number int) string {
	return string(m.Chain.AppendKey(nil, fmt.Appendf(nil, "\x06%06d%s", number, m.Apex), m.Apex))
}

// encodeStripes returns a stripe for each key, with a signature large enough to make deep trees.
func (m *pageModel) encodeStripes(t *testing.T) map[string][]byte {
	stripes := map[string][]byte{}
	for index, key := range m.keys {
		link, name := nsec.Link{Next: []byte(m.keys[(index+1)%len(m.keys)])}, m.Chain.AppendOwner(nil, []byte(key), m.Apex)
		if !m.Chain.IsHashed {
			link.Next = m.Chain.AppendOwner(nil, link.Next, m.Apex)
		}
		signature := append([]byte{0, byte(m.Chain.GetType())}, make([]byte, 900)...)
		records := []Record{{Name: name, Type: dns.TypeRRSIG, Data: signature}, {Name: name, Type: m.Chain.GetType(), Data: m.Chain.AppendLink(nil, link)}}
		value, err := (&Stripe{Name: name, Records: records}).AppendValue(nil, m.Apex)
		require.NoError(t, err)
		stripes[string(name)] = value
	}
	return stripes
}

func (m *pageModel) buildPages(t *testing.T) {
	var entries []nsec.ChainEntry
	m.stripes, m.pages = m.encodeStripes(t), map[string][]byte{}
	for _, key := range m.keys {
		records, err := ListRecords(m.stripes[string(m.Chain.AppendOwner(nil, []byte(key), m.Apex))], m.Apex)
		require.NoError(t, err)
		entries = AppendChainEntries(entries, m.Chain, records, m.Apex)
	}
	builder := nsec.NewPageBuilder(m.Chain, m.Apex, len(entries), entries[len(entries)-1], func(name, value []byte) error {
		m.pages[string(name)] = slices.Clone(value)
		return nil
	})
	for _, entry := range entries {
		require.NoError(t, builder.Add(entry))
	}
	require.NoError(t, builder.Finish())
}

func (m *pageModel) readPages(names [][]byte) (values [][]byte, err error) {
	m.roundCount++
	for _, name := range names {
		values = append(values, m.pages[string(name)])
	}
	return values, nil
}

func (m *pageModel) editPages(t *testing.T) {
	var changes []ValueChange
	stripes, names := m.encodeStripes(t), maps.Clone(m.stripes)
	maps.Copy(names, stripes)
	for name := range names {
		changes = append(changes, ValueChange{[]byte(name), m.stripes[name], stripes[name]})
	}
	pages, err := IndexChanges(&m.Layout, changes, m.readPages)
	require.NoError(t, err)
	for _, change := range pages {
		require.Equal(t, m.pages[string(change.Name)], change.Old)
		require.Less(t, len(change.New), 2*nsec.MaxPageSize)
		m.pages[string(change.Name)] = change.New
	}
	m.stripes = stripes
}

// stalePages serves interior pages from an earlier state.
type stalePages struct{ current, earlier map[string][]byte }

func (stalePages) Route([]byte) (Route, bool) { return Route{}, true }

func (s stalePages) GetStripe(name []byte, _ Need) ([]byte, bool) {
	if value := s.earlier[string(name)]; nsec.IsInteriorPage(value) {
		return value, true
	}
	return s.current[string(name)], true
}

func TestPagesFindEveryPredecessor(t *testing.T) {
	const nameCount = 1500
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := pageModel{Layout: Layout{Apex: []byte("\x01z\x00"), Chain: &nsec.Chain{IsHashed: seed%2 == 0 || seed >= 4, HasDeltas: seed >= 4}}}
		toggleKey := func(number int) {
			if index, isFound := slices.BinarySearch(m.keys, m.makeKey(number)); !isFound {
				m.keys = slices.Insert(m.keys, index, m.makeKey(number))
			} else if len(m.keys) > 1 {
				m.keys = slices.Delete(m.keys, index, index+1)
			}
		}
		for range 1 + seed/2%2*1000 {
			toggleKey(random.IntN(nameCount))
		}
		m.buildPages(t)
		earlier := m.pages
		for step := range 16 {
			answerer := Answerer{query: Query{Apex: m.Apex, Chain: m.Chain}, source: stalePages{m.pages, earlier}}
			for number := range nameCount {
				index, isFound := slices.BinarySearch(m.keys, m.makeKey(number))
				if !isFound {
					index = (index + len(m.keys) - 1) % len(m.keys)
				}
				found := answerer.searchChain(fmt.Appendf(nil, "\x06%06d%s", number, m.Apex), Proof)
				if string(found.Key) != m.keys[index] || string(m.Chain.GetNextKey(found.ChainEntry, m.Apex)) != m.keys[(index+1)%len(m.keys)] {
					t.Fatalf("seed %d, step %d: name %d has the entry %x, expected %x and its successor", seed, step, number, found.Key, m.keys[index])
				}
			}
			earlier = maps.Clone(m.pages)
			for range 1 + random.IntN(300) {
				toggleKey(random.IntN(nameCount))
			}
			if step == 13 {
				m.keys = m.keys[len(m.keys)/2:][:1]
			}
			m.editPages(t)
		}
	}
}

// Leaves are never merged, so after many deletions one record spans hundreds of them.
func TestRoundsOfAnEditDoNotDependOnItsLeaves(t *testing.T) {
	for _, isHashed := range []bool{false, true} {
		model := &pageModel{Layout: Layout{Apex: []byte("\x04test\x00"), Chain: &nsec.Chain{IsHashed: isHashed}}}
		setKeys := func(count int) {
			model.keys = nil
			for number := range count {
				model.keys = append(model.keys, model.makeKey(number))
			}
			slices.Sort(model.keys)
		}
		setKeys(8)
		model.buildPages(t)
		for _, keyCount := range []int{1500, 1, 2} {
			setKeys(keyCount)
			model.roundCount = 0
			model.editPages(t)
			require.Greater(t, len(model.pages), 500)
			require.LessOrEqual(t, model.roundCount, 4, "one round for each level of the tree")
		}
	}
}

func TestOccludedNSECIsNotIndexed(t *testing.T) {
	apex, cut, below := []byte("\x01z\x00"), []byte("\x01a\x01z\x00"), []byte("\x01b\x01a\x01z\x00")
	records := []Record{{Name: cut, Type: dns.TypeNS, Data: apex}, {Name: cut, Type: dns.TypeNSEC, Data: apex}, {Name: below, Type: dns.TypeNSEC, Data: apex}}
	require.Len(t, AppendChainEntries(nil, new(nsec.Chain), records, apex), 1)
	require.Len(t, AppendChainEntries(nil, new(nsec.Chain), records[1:], apex), 2)
	records[1].Data = below
	require.Len(t, AppendChainEntries(nil, new(nsec.Chain), records, apex), 2, "the chain continues below the cut")
}

// The stripes below a split point are not part of the change that moves them out of the chain or back into it.
func TestChangeOfOnlyOneLinkNeedsNewPages(t *testing.T) {
	// 1 skipped name shares a leaf with its neighbors, and 60 fill several.
	for _, skippedCount := range []int{1, 60} {
		for start := range 29 {
			for _, isSkippedFirst := range []bool{false, true} {
				model := &pageModel{Layout: Layout{Apex: []byte("\x01z\x00"), Chain: &nsec.Chain{}}}
				for number := range 90 {
					model.keys = append(model.keys, model.makeKey(number))
				}
				keyLists := [][]string{model.keys, slices.Concat(model.keys[:start+1], model.keys[start+1+skippedCount:])}
				if isSkippedFirst {
					slices.Reverse(keyLists)
				}
				model.keys = keyLists[0]
				model.buildPages(t)
				model.keys = keyLists[1]
				name := model.Chain.AppendOwner(nil, []byte(model.keys[start]), model.Apex)
				change := ValueChange{name, model.stripes[string(name)], model.encodeStripes(t)[string(name)]}
				_, err := IndexChanges(&model.Layout, []ValueChange{change}, model.readPages)
				require.ErrorIs(t, err, ErrChainChanged, "skippedCount %d, start %d, isSkippedFirst %t", skippedCount, start, isSkippedFirst)
			}
		}
	}
}

func FuzzOwningLeaf(f *testing.F) {
	chain, key := &nsec.Chain{IsHashed: true, HasDeltas: true}, make([]byte, sha1.Size)
	entry := nsec.ChainEntry{Key: key, Body: wire.AppendField([]byte{60}, chain.AppendLink(nil, nsec.Link{Next: key}))}
	builder := nsec.NewPageBuilder(chain, rootName, 1, entry, func(_, value []byte) error {
		f.Add(slices.Clone(value))
		return nil
	})
	builder.HasOwningLeaves = true
	require.NoError(f, errors.Join(builder.Add(entry), builder.Finish()))
	f.Fuzz(func(t *testing.T, value []byte) {
		if records, err := ListRecords(value, rootName); err == nil && nsec.IsOwningLeaf(value) {
			removed, added := nsec.OmitCommonEntries(nil, value)
			journaled, err := ListRecords(added, rootName)
			require.NoError(t, err)
			require.Empty(t, removed)
			require.ElementsMatch(t, records, journaled)
		}
	})
}

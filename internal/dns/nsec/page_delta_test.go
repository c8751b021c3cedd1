package nsec

import (
	"bytes"
	"crypto/sha1"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/wire"
)

// makeLeaf returns entries of the size that P-256 gives. With the given probability each of their fields, and each link, is unusual.
func makeLeaf(random *rand.Rand, chain *Chain, entryCount int, deviationProbability float64) *page {
	drawDeviation := func() byte {
		if random.Float64() < deviationProbability {
			return 1
		}
		return 0
	}
	drawBytes := func(size int) (data []byte) {
		for range size {
			data = append(data, byte(random.Uint32()))
		}
		return data
	}
	leaf := new(page)
	for index := range byte(entryCount) {
		link := Link{bytes.Repeat([]byte{index + 1 + drawDeviation()}, sha1.Size), []byte{0, 6, 0x20 + drawDeviation(), 0, 0, 0, 0, 0x12}, drawDeviation() == 0}
		body := wire.AppendField([]byte{60 + drawDeviation()}, chain.AppendLink(nil, link))
		for range 1 + drawDeviation() - drawDeviation() {
			signature := slices.Concat([]byte{0, 50, 13, 2, 0, 0, 0, 60 + drawDeviation()}, drawBytes(8), []byte{0, drawDeviation(), 1, 'z', 0}, drawBytes(64))
			body = wire.AppendField(append(body, 60), signature)
		}
		leaf.putEntry(ChainEntry{bytes.Repeat([]byte{index}, sha1.Size), body})
	}
	return leaf
}

func TestDeltasKeepEveryEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		chain := &Chain{IsHashed: true, HasDeltas: true, Salt: make([]byte, random.IntN(200))}
		leaf := makeLeaf(random, chain, 1+random.IntN(8), 0.05)
		value := leaf.appendValue(nil, chain)
		decoded, isValid := decodePage(value)
		require.True(t, isValid)
		require.Equal(t, leaf.entries, decoded.entries)
		for _, expected := range leaf.entries {
			entry, _, isValid := SearchPage(value, expected.Key, nil, new([]byte))
			require.True(t, isValid)
			require.Equal(t, expected, entry)
		}
	}
}

func TestOnlyChainsWithDeltasShortenEntries(t *testing.T) {
	chain := &Chain{IsHashed: true}
	leaf := makeLeaf(rand.New(rand.NewPCG(1, 0)), chain, 5, 0)
	whole := leaf.appendValue(nil, chain)
	for _, entry := range leaf.entries {
		require.True(t, bytes.Contains(whole, wire.AppendField(wire.AppendField(nil, entry.Key), entry.Body)))
	}
	chain.HasDeltas = true
	require.Less(t, len(leaf.appendValue(nil, chain)), len(whole)*3/4)
}

func FuzzPage(f *testing.F) {
	chain := &Chain{IsHashed: true, HasDeltas: true}
	value := makeLeaf(rand.New(rand.NewPCG(1, 0)), chain, 3, 0).appendValue(nil, chain)
	f.Add(value, []byte{2})
	owning := makeLeaf(rand.New(rand.NewPCG(1, 0)), chain, 3, 0)
	owning.isOwner, owning.lower = true, owning.entries[1].Key
	f.Add(owning.appendValue(nil, chain), []byte{2})
	f.Fuzz(func(t *testing.T, value, key []byte) {
		_, _, _ = SearchPage(value, key, nil, new([]byte))
		if entries, isValid := ListOwnedEntries(value); isValid && IsOwningLeaf(value) {
			removed, added := OmitCommonEntries(nil, value)
			journaled, isValid := ListOwnedEntries(added)
			require.True(t, isValid)
			require.Empty(t, removed)
			require.ElementsMatch(t, entries, journaled)
		}
		if decoded, isValid := decodePage(value); isValid {
			again, isValid := decodePage(decoded.appendValue(nil, chain))
			require.True(t, isValid)
			require.Equal(t, decoded.entries, again.entries)
		}
	})
}

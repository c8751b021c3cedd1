package reconcile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

type modelKey struct{ name, recordType string }

// getDomain returns the name directly below the apex.
func (k modelKey) getDomain() string { return k.name[strings.LastIndex(k.name, ".")+1:] }

// modelZone has the data of the only record of each RRset below the apex.
type modelZone map[modelKey]string

func (z modelZone) setRecord(key modelKey, data string) {
	if delete(z, key); data != "" {
		z[key] = data
	}
}

var modelData = map[string][]string{"A": {"", "192.0.2.1", "192.0.2.2"}, "NS": {"", "a.other.", "b.other."}}

// model knows nothing of stripes, versions or the history.
type model struct {
	*fixture
	random  *rand.Rand
	served  *catalog.Zone
	records modelZone
	// isWritten has the RRsets that updates have written since the serial that a command refers to.
	isWritten map[modelKey]bool
	// replayed follows from the feed up to cursor.
	replayed modelZone
	cursor   *changefeed.Cursor
	// hasLoweredSerial permits changelog.ErrAmbiguousSerial.
	hasLoweredSerial bool
	counts           map[string]int
}

func (m *model) chooseRecord() (modelKey, string) {
	domain := fmt.Sprint("d", m.random.IntN(10))
	key := []modelKey{{domain, "NS"}, {"ns." + domain, "A"}, {"www.sub." + domain, "A"}}[m.random.IntN(3)]
	return key, modelData[key.recordType][m.random.IntN(3)]
}

func (m *model) writeRecord(key modelKey, data string) {
	changes := []string{"delete " + key.name + " " + key.recordType}
	if m.records.setRecord(key, data); data != "" {
		changes = append(changes, fmt.Sprintf("add %s 300 %s %s", key.name, key.recordType, data))
	}
	m.client.Update(origin, changes...)
	m.isWritten[key] = true
}

// sendUpdates includes updates without an effect, pairs that cancel out, and splits.
func (m *model) sendUpdates(count int) {
	for range count {
		key, data := m.chooseRecord()
		previous := m.records[key]
		switch m.writeRecord(key, data); m.random.IntN(16) {
		case 0:
			for index := range 20 {
				m.writeRecord(modelKey{fmt.Sprintf("host%d.sub.%s", index, key.getDomain()), "TXT"}, `"`+strings.Repeat("x", 200)+`"`)
			}
			fallthrough
		case 1, 2, 3, 4:
			m.writeRecord(key, previous)
		}
	}
}

// noteSerial returns a serial that follows all writes so far.
func (m *model) noteSerial() uint32 {
	m.readSerial()
	m.writeRecord(modelKey{"nonce", "TXT"}, fmt.Sprintf(`"%d"`, m.random.Uint64()))
	clear(m.isWritten)
	return m.readSerial()
}

// changeSerial sometimes raises the serial, and sometimes takes it around to target.
func (m *model) changeSerial(target uint32) {
	switch serial := m.readSerial(); m.random.IntN(8) {
	case 0:
		m.setSerial(serial + 1000)
	case 1:
		m.hasLoweredSerial = true
		for _, next := range []uint32{serial + 2_000_000_000, serial + 4_000_000_000, target} {
			m.setSerial(next)
		}
	}
}

// runBesideUpdates sends updates just before some of the writes of command.
func (m *model) runBesideUpdates(command func() error) {
	var isSending atomic.Bool
	remainingCount := 4
	m.Store.WriteHook = func(kv.Write) kvtest.Fault {
		if !isSending.Swap(true) {
			if remainingCount > 0 && m.random.IntN(2) == 0 {
				remainingCount--
				m.sendUpdates(1)
			}
			isSending.Store(false)
		}
		return kvtest.NoFault
	}
	require.NoError(m.t, command())
	m.Coordinator.WaitForCleanups()
	m.Store.WriteHook = nil
}

func (m *model) readRecords() modelZone {
	records, parser := modelZone{}, dns.NewZoneParser(strings.NewReader(export(m.t, m.client)), "", "")
	for record, hasRecord := parser.Next(); hasRecord; record, hasRecord = parser.Next() {
		if header := record.Header(); header.Name != origin && !dnssec.IsManagedType(header.Rrtype, false) {
			records[modelKey{strings.TrimSuffix(header.Name, "."+origin), dns.TypeToString[header.Rrtype]}] += strings.TrimPrefix(record.String(), header.String())
		}
	}
	require.NoError(m.t, parser.Err())
	return records
}

// checkCommand requires that each written RRset has its last update, and that each domain without such an RRset equals target.
func (m *model) checkCommand(name string, target modelZone) {
	actual, isDomainWritten := m.readRecords(), map[string]bool{}
	for key := range m.isWritten {
		isDomainWritten[key.getDomain()] = true
	}
	for _, records := range []modelZone{actual, target, m.records} {
		for key := range records {
			switch {
			case m.isWritten[key]:
				require.Equal(m.t, m.records[key], actual[key], "%s has reverted the update of %v", name, key)
				m.counts[name+" kept"]++
			case isDomainWritten[key.getDomain()]:
				require.Contains(m.t, []string{m.records[key], target[key]}, actual[key], "%s: %v", name, key)
			default:
				require.Equal(m.t, target[key], actual[key], "%s has skipped %v", name, key)
				if m.records[key] != target[key] {
					m.counts[name+" applied"]++
				}
			}
		}
	}
	m.records = actual
}

// isRefused accepts only a failure that a lowered serial explains.
func (m *model) isRefused(err error) bool {
	if m.hasLoweredSerial && errors.Is(err, changelog.ErrNoHistory) {
		m.counts["refused"]++
		return true
	}
	require.NoError(m.t, err)
	return false
}

func (m *model) runDiff() {
	since := m.noteSerial()
	dump := maps.Clone(m.records)
	for range 12 {
		dump.setRecord(m.chooseRecord())
	}
	text := []byte(apexText)
	for key, data := range dump {
		text = fmt.Appendf(text, "%s %s %s\n", key.name, key.recordType, data)
	}
	m.sendUpdates(2)
	m.changeSerial(since)
	plan, err := m.makePlan(string(text), Options{Since: &since})
	if m.isRefused(err) {
		return
	}
	m.sendUpdates(2)
	m.runBesideUpdates(func() error {
		_, err := m.apply(plan)
		return err
	})
	m.checkCommand("diff", dump)
}

func (m *model) runUndo() {
	from := m.noteSerial()
	before := maps.Clone(m.records)
	m.sendUpdates(10)
	to := m.noteSerial()
	m.sendUpdates(2)
	m.changeSerial(from)
	plan, err := undo.MakePlan(m.t.Context(), m.Transfer, m.served, from, to)
	if m.isRefused(err) {
		return
	}
	m.sendUpdates(2)
	m.runBesideUpdates(func() error {
		return plan.Apply(m.t.Context(), func(ctx context.Context, request update.Request) update.Result {
			request.Credential = m.Catalog.GetState().FindCredential(access.TSIGKey, "admin.")
			return m.Coordinator.Apply(ctx, request)
		})
	})
	m.checkCommand("undo", before)
}

// replayFeed requires that each entry applies to the result of the earlier ones, and that the last leads to the zone.
func (m *model) replayFeed() {
	reader := &changefeed.Reader{Zones: m.Transfer, Zone: m.served}
	for hasMore := true; hasMore; {
		page, err := reader.ReadPage(m.t.Context(), changefeed.Query{Cursor: m.cursor, Limit: 1 + m.random.IntN(20)})
		require.NoError(m.t, err)
		for _, entry := range page.Changes {
			for index, record := range slices.Concat(entry.Removed, entry.Added) {
				key, before, after := modelKey{strings.TrimSuffix(record.Name, "."+origin), record.Type}, "", record.Content
				if index < len(entry.Removed) {
					before, after = after, before
				}
				require.Equal(m.t, before, m.replayed[key], "%v before the entry %s", key, entry.Cursor)
				m.replayed.setRecord(key, after)
			}
		}
		m.cursor, err = changefeed.ParseCursor(page.Cursor.String())
		require.NoError(m.t, err)
		hasMore = page.HasMore
	}
	require.Equal(m.t, m.records, m.replayed)
}

// The seed fixes the steps, but not the order of a command's concurrent updates. The checks hold for every order.
func TestDiffUndoAndFeedMatchAModel(t *testing.T) {
	const seedCount = 24
	counts := map[string]int{}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runTest(t, apexText, func(f *fixture) {
				if seed%3 == 2 {
					f.client.Sign(origin, dnssec.NSEC3OptOut)
				}
				state, err := f.Catalog.Refresh(f.t.Context())
				require.NoError(f.t, err)
				m := &model{
					fixture: f, random: rand.New(rand.NewPCG(seed, 0)), served: state.ListZones()[0],
					records: modelZone{}, isWritten: map[modelKey]bool{}, replayed: modelZone{}, counts: counts,
				}
				f.readSerial()
				m.replayFeed()
				for range 8 {
					m.sendUpdates(5)
					[]func(){m.runDiff, m.runUndo, m.replayFeed}[m.random.IntN(3)]()
				}
				m.replayFeed()
				require.Equal(f.t, m.records, m.readRecords())
				counts["splits"] += int(f.client.Coordinator.Counters.Splits.Load())
			})
		})
	}
	for _, name := range []string{"diff kept", "diff applied", "undo kept", "undo applied", "refused", "splits"} {
		require.Greater(t, counts[name], seedCount/4, "count of %q in %v", name, counts)
	}
}

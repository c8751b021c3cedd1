package undo_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

// One serial after the range deletes www.site, splits the stripe of site, and adds the same record again.
func TestNameThatIsRegisteredAgainAfterASplitIsKept(t *testing.T) {
	const registration = "add www.site 60 A 192.0.2.1"
	c := changelogtest.NewCluster(t)
	from := commitSerial(t, c, "add site 60 A 192.0.2.2")
	to := commitSerial(t, c, registration)
	updates := []string{"delete www.site"}
	for index := range 24 {
		updates = append(updates, fmt.Sprintf("add host%d.site 60 TXT %s", index, strings.Repeat("x", zone.SplitSize/16)))
	}
	commitSerial(t, c, append(updates, registration)...)
	require.EqualValues(t, 1, c.Coordinator.Counters.Splits.Load())
	plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
	require.NoError(t, err)
	require.Len(t, plan.RRsets, 1)
	require.NotEmpty(t, plan.RRsets[0].KeptBecause, "the plan deletes www.site, which a later serial has registered again")
}

// The note of a transaction shares its serial, however late the lock is released. Otherwise it would count as a later write.
func TestNoteOfATransactionIsNoLaterWrite(t *testing.T) {
	c := changelogtest.NewCluster(t)
	from := commitSerial(t, c, "add shop 60 NS ns.other.", "add site 60 A 192.0.2.1")
	commitSerial(t, c, "delete shop NS")
	result, cleanup := c.Coordinator.Execute(t.Context(), c.NewRequest("delete site", "delete shop NS"))
	require.NoError(t, result.Err)
	// This update releases the lock of the change, but not that of the note.
	require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add site 60 TXT text")).Err)
	c.RunRounds(3)
	require.NoError(t, cleanup(t.Context()))
	plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, commitSerial(t, c))
	require.NoError(t, err)
	require.Len(t, plan.RRsets, 3)
	for _, rrset := range plan.RRsets {
		require.Empty(t, rrset.KeptBecause)
	}
}

type modelKey struct{ name, recordType string }

// zoneModel sends random updates, and tracks their effect without any notion of stripes.
type zoneModel struct {
	t       *testing.T
	cluster *changelogtest.Cluster
	random  *rand.Rand
	// records has the data of the only record of each RRset.
	records map[modelKey]string
	// isChanged has the RRsets that an update has written since the map was cleared.
	isChanged map[modelKey]bool
}

var (
	modelParents = []string{"one", "lab.one", "rack.lab.one", "two", "lab.two"}
	modelData    = map[string][]string{"A": {"192.0.2.1", "192.0.2.2"}, "NS": {"a.other.", "b.other."}}
)

// setRecord deletes the RRset if data is empty.
func (m *zoneModel) setRecord(key modelKey, data string) {
	commands := []string{"delete " + key.name + " " + key.recordType}
	m.isChanged[key] = true
	if delete(m.records, key); data != "" {
		m.records[key], commands = data, append(commands, fmt.Sprintf("add %s 60 %s %s", key.name, key.recordType, data))
	}
	require.NoError(m.t, m.applyUpdate(commands...))
}

func (m *zoneModel) applyUpdate(commands ...string) error {
	defer m.cluster.Coordinator.WaitForCleanups()
	return m.cluster.Coordinator.Apply(m.t.Context(), m.cluster.NewRequest(commands...)).Err
}

// deleteName writes every RRset of name, including the absent ones. With otherCommands, it may be a transaction.
func (m *zoneModel) deleteName(name string, otherCommands ...string) {
	for _, recordType := range []string{"A", "NS", "TXT"} {
		delete(m.records, modelKey{name, recordType})
		m.isChanged[modelKey{name, recordType}] = true
	}
	require.NoError(m.t, m.applyUpdate(append(otherCommands, "delete "+name)...))
}

// isKept reports whether a later update has written key, or the delegation that can be at its name or an ancestor.
func (m *zoneModel) isKept(key modelKey) bool {
	for name, hasLabel := key.name, true; hasLabel; _, name, hasLabel = strings.Cut(name, ".") {
		if m.isChanged[modelKey{name, "NS"}] {
			return true
		}
	}
	return m.isChanged[key]
}

// growStripe adds so much data below parent that its stripe is split.
func (m *zoneModel) growStripe(parent string) {
	for index := range 20 {
		m.setRecord(modelKey{fmt.Sprintf("host%d.%s", index, parent), "TXT"}, `"`+strings.Repeat("x", zone.SplitSize/16)+`"`)
	}
}

// commitRandomSerial gives stepCount random steps one serial. Each step splits a stripe with the probability splitRate.
func (m *zoneModel) commitRandomSerial(stepCount int, splitRate float64) (serial uint32) {
	var deferred []func()
	for range stepCount {
		parent := modelParents[m.random.IntN(len(modelParents))]
		key := []modelKey{{parent, "A"}, {"www." + parent, "A"}, {"shop." + parent, "NS"}, {"ns.shop." + parent, "A"}}[m.random.IntN(4)]
		previous := m.records[key]
		switch {
		case m.random.Float64() < splitRate:
			m.growStripe(parent)
		case m.random.IntN(6) == 0:
			// The prerequisite fails in another stripe than that of key, so the transaction aborts.
			require.Error(m.t, m.applyUpdate("yxrrset absent A", "delete "+key.name, "delete "+key.name+" "+key.recordType))
		case m.random.IntN(5) == 0:
			// The deletion of the name has an effect even if key is absent.
			m.setRecord(modelKey{key.name, "TXT"}, `"text"`)
			m.deleteName(key.name, []string{"delete absent A"}[:m.random.IntN(2)]...)
		case m.random.IntN(3) == 0:
			m.setRecord(key, "")
			deferred = append(deferred, func() { m.setRecord(key, previous) })
		default:
			m.setRecord(key, slices.Concat(modelData[key.recordType], []string{""})[m.random.IntN(3)])
		}
	}
	for _, revert := range deferred {
		revert()
	}
	m.setRecord(modelKey{"nonce", "TXT"}, fmt.Sprintf(`"%d"`, m.random.Uint64()))
	return commitSerial(m.t, m.cluster)
}

func (m *zoneModel) readRecords() map[modelKey]string {
	var text strings.Builder
	require.NoError(m.t, m.cluster.ExportText(m.t.Context(), m.cluster.Zone.Layout.Apex, &text))
	records, parser := map[modelKey]string{}, dns.NewZoneParser(strings.NewReader(text.String()), "", "")
	for record, hasRecord := parser.Next(); hasRecord; record, hasRecord = parser.Next() {
		if header := record.Header(); header.Name != "test." {
			key := modelKey{strings.TrimSuffix(header.Name, ".test."), dns.TypeToString[header.Rrtype]}
			records[key] += strings.TrimPrefix(record.String(), header.String())
		}
	}
	require.NoError(m.t, parser.Err())
	return records
}

// An RRset gets the data from before the range, unless a later update has written it or the delegation above it.
func TestUndoMatchesAModelOfUpdatesAndSplits(t *testing.T) {
	const seedCount = 40
	var splitCount, keptCount, revertedCount int
	for seed := range uint64(seedCount) {
		c := changelogtest.NewCluster(t)
		m := &zoneModel{t, c, rand.New(rand.NewPCG(seed, 0)), map[modelKey]string{}, map[modelKey]bool{}}
		from, before := m.commitRandomSerial(20, 0), maps.Clone(m.records)
		m.commitRandomSerial(15, 0.03)
		to, after := m.commitRandomSerial(15, 0), maps.Clone(m.records)
		clear(m.isChanged)
		for range 1 + m.random.IntN(2) {
			m.commitRandomSerial(10, 0.4)
		}
		expected := maps.Clone(m.records)
		for _, records := range []map[modelKey]string{before, after} {
			for key := range records {
				switch {
				case before[key] == after[key]:
				case m.isKept(key):
					keptCount++
				default:
					expected[key] = before[key]
					revertedCount++
				}
			}
		}
		maps.DeleteFunc(expected, func(_ modelKey, data string) bool { return data == "" })

		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		c.Coordinator.WaitForCleanups()
		actual := m.readRecords()
		for key, data := range expected {
			require.Equal(t, data, actual[key], "seed %d: %v", seed, key)
			delete(actual, key)
		}
		require.Empty(t, actual, "seed %d: unexpected RRsets", seed)
		splitCount += int(c.Coordinator.Counters.Splits.Load())
	}
	require.Greater(t, min(splitCount, keptCount, revertedCount), 2*seedCount, "the lowest count of splits, kept RRsets and reverted RRsets")
}

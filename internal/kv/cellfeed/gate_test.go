package cellfeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

const (
	testTerm  = 3
	testStart = 10
)

var (
	firstGroup  = kv.Group{Epoch: 1, Servers: [kv.GroupSize]kv.ServerID{11, 12, 13, 14, 15}}
	secondGroup = kv.Group{Epoch: 2, Servers: [kv.GroupSize]kv.ServerID{21, 22, 23, 24, 25}}
)

func newTestFeed(active ...kv.Group) *Feed {
	buffer := &Buffer{}
	buffer.Reset(kv.Position{Term: testTerm, Index: testStart}, active)
	sender := NewSender(new(GetDefaultTuning()), func(kv.ServerID, []byte) {})
	return sender.NewFeed(buffer, Start{Log: cellwire.Log{Shard: 1}, Term: testTerm, Index: testStart, State: State{Groups: active}}, kv.CellPlan{Groups: active})
}

func (f *Feed) proposeWrite(zone kv.ZoneID) {
	f.AddProposed(Entry{Index: f.last + 1, Records: pagemerge.Packed(nil).Append(kv.FirstKey(zone), kv.Record{Kind: kv.Tombstone})})
}

func (f *Feed) reportRange(entries cellwire.Range, servers ...kv.ServerID) {
	for _, server := range servers {
		f.HandleHeld(1, server, &cellwire.Held{Log: f.log, Range: entries, Nonce: 1})
	}
}

func TestEntryWaitsForAQuorumOfEachGeneration(t *testing.T) {
	f := newTestFeed(firstGroup, secondGroup)
	f.proposeWrite(kv.JournalZone)
	f.proposeWrite(2)
	f.proposeWrite(kv.TransactionZone)
	require.EqualValues(t, 11, f.GetHeldIndex(), "keys that stay in the core need no invalidation")
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 12}, 11, 12, 13, 14, 15, 21, 22)
	f.reportRange(cellwire.Range{Term: testTerm - 1, After: 10, Last: 12}, 23)
	require.EqualValues(t, 11, f.GetHeldIndex())
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 12}, 25)
	require.EqualValues(t, 13, f.GetHeldIndex())
}

func TestRangeAfterAGapCountsOnceTheGapIsCommitted(t *testing.T) {
	f := newTestFeed(firstGroup)
	f.proposeWrite(2)
	f.proposeWrite(2)
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 12}, 11, 12)
	f.reportRange(cellwire.Range{Term: testTerm, After: 11, Last: 12}, 13)
	require.EqualValues(t, 10, f.GetHeldIndex())
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 14)
	require.EqualValues(t, 11, f.GetHeldIndex())
	f.SetCommitted(11)
	require.EqualValues(t, 12, f.GetHeldIndex())
}

func TestGenerationGatesFromItsActivationToItsDeactivation(t *testing.T) {
	f := newTestFeed(firstGroup)
	f.SetPlan(kv.CellPlan{CatalogVersion: 1, Groups: []kv.Group{secondGroup}})
	require.Equal(t, &State{CatalogVersion: 1}, f.GetNextState(1), "no member of the new group has started")
	f.reportRange(cellwire.Range{}, 21, 22, 23)
	f.AddProposed(Entry{Index: 11, State: f.GetNextState(1)})
	require.Nil(t, f.GetNextState(1))
	f.proposeWrite(2)
	require.EqualValues(t, 10, f.GetHeldIndex())
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 11, 12, 13)
	require.EqualValues(t, 11, f.GetHeldIndex())
	f.reportRange(cellwire.Range{Term: testTerm, After: 11, Last: 12}, 21, 22, 23)
	require.EqualValues(t, 12, f.GetHeldIndex())

	f.SetPlan(kv.CellPlan{Groups: []kv.Group{firstGroup}})
	require.Nil(t, f.GetNextState(1), "an older catalog activates nothing")
}

func TestEndedGenerationCountsForNoEarlierEntry(t *testing.T) {
	f := newTestFeed(firstGroup)
	f.proposeWrite(2)
	require.EqualValues(t, 10, f.GetHeldIndex())
	f.SetPlan(kv.CellPlan{CatalogVersion: 1, MaxGeneration: firstGroup.Epoch})
	require.EqualValues(t, 11, f.GetHeldIndex())
}

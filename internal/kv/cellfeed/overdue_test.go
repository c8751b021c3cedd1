package cellfeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

func TestGenerationIsOverdueOnceAnEntryHasWaitedForIt(t *testing.T) {
	f := newTestFeed(firstGroup, secondGroup)
	require.Empty(t, f.sender.ListOverdue(0, time.Second))
	f.proposeWrite(2)
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 11, 12, 13, 21, 22)
	require.Empty(t, f.sender.ListOverdue(time.Minute, time.Second), "the idle time before the entry does not count")
	f.proposeWrite(2)
	require.Equal(t, []kv.Generation{secondGroup.Epoch}, f.sender.ListOverdue(time.Minute+time.Second, time.Second))
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 23)
	require.Empty(t, f.sender.ListOverdue(time.Minute+time.Second, time.Second))
}

func TestSilentGroupIsOverdueIfItHoldsBackLargeWrites(t *testing.T) {
	f, key := newTestFeed(firstGroup), kv.FirstKey(2)
	f.AddProposed(Entry{Index: 11})
	f.SetCommitted(11)
	value := kv.Record{Kind: kv.Full, Version: 11, Data: erasure.Seal(key, 11, make([]byte, f.sender.tuning.MaxLagBytes))}
	f.buffer.AddApplied(0, kv.Position{Term: testTerm, Index: 11}, []kv.Group{firstGroup}, []kv.KeyedRecord{{Key: key, Record: value}})
	f.SetStable(11, 0)
	f.sender.Flush(time.Millisecond)
	require.Empty(t, f.sender.ListOverdue(time.Millisecond, time.Second))
	require.Negative(t, f.GetAllowance())
	require.Equal(t, []kv.Generation{firstGroup.Epoch}, f.sender.ListOverdue(2*time.Second, time.Second))

	f.reportRange(cellwire.Range{}, 11, 12, 13)
	require.Empty(t, f.sender.ListOverdue(2*time.Second, time.Second))
}

func TestDelayOfAllGroupsMakesNoneOverdue(t *testing.T) {
	f := newTestFeed(firstGroup, secondGroup)
	f.proposeWrite(2)
	require.Empty(t, f.sender.ListOverdue(0, time.Second))
	require.Empty(t, f.sender.ListOverdue(5*time.Second, time.Second))
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 11, 12, 13)
	require.Empty(t, f.sender.ListOverdue(6*time.Second, time.Second))
	require.Equal(t, []kv.Generation{secondGroup.Epoch}, f.sender.ListOverdue(7*time.Second, time.Second))
}

func TestSilentGroupsAreOverdueTogether(t *testing.T) {
	f := newTestFeed(firstGroup, secondGroup)
	f.proposeWrite(2)
	f.sender.Flush(time.Millisecond)
	require.Empty(t, f.sender.ListOverdue(0, time.Second))
	require.Equal(t, []kv.Generation{firstGroup.Epoch, secondGroup.Epoch}, f.sender.ListOverdue(time.Second, time.Second))
}

func TestDistanceExtendsTheTimeoutOfAGroupThatReports(t *testing.T) {
	for roundTrip, expectedTimeout := range map[time.Duration]time.Duration{
		time.Millisecond: 1003 * time.Millisecond, 100 * time.Millisecond: 1300 * time.Millisecond,
		400 * time.Millisecond: 2 * time.Second, time.Minute: 2 * time.Second,
	} {
		f, start := newTestFeed(firstGroup, secondGroup), time.Hour
		for _, server := range secondGroup.Servers {
			f.HandleHeld(start, server, &cellwire.Held{Log: f.log, Nonce: 1, Echo: start - roundTrip})
			// A delay that begins later is no distance.
			f.HandleHeld(start, server, &cellwire.Held{Log: f.log, Nonce: 1, Echo: start - roundTrip - time.Second})
		}
		f.proposeWrite(2)
		f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 11, 12, 13)
		require.Empty(t, f.sender.ListOverdue(start, time.Second))
		require.Empty(t, f.sender.ListOverdue(start+expectedTimeout-1, time.Second), "round trip %v", roundTrip)
		require.Equal(t, []kv.Generation{secondGroup.Epoch}, f.sender.ListOverdue(start+expectedTimeout, time.Second), "round trip %v", roundTrip)
	}
}

func TestDistanceDoesNotExtendTheTimeoutOfASilentGroup(t *testing.T) {
	f, start := newTestFeed(firstGroup, secondGroup), time.Hour
	for _, server := range secondGroup.Servers {
		f.HandleHeld(start, server, &cellwire.Held{Log: f.log, Nonce: 1, Echo: start - 200*time.Millisecond})
	}
	f.proposeWrite(2)
	f.sender.Flush(start)
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, 11, 12, 13)
	require.Empty(t, f.sender.ListOverdue(start, time.Second))
	require.Equal(t, []kv.Generation{secondGroup.Epoch}, f.sender.ListOverdue(start+time.Second, time.Second))
}

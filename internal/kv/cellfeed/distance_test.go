package cellfeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

const (
	nearDistance, farDistance = 20 * time.Millisecond, 300 * time.Millisecond
	// expectedDelay is that of a member at nearDistance.
	expectedDelay = 230 * time.Millisecond
	// distantStart is the time of the first proposal to a distantFeed.
	distantStart = time.Hour
)

// distantFeed has firstGroup at nearDistance and secondGroup at farDistance. Their members report no invalidation by themselves.
type distantFeed struct {
	*Feed
	now time.Duration
	// received holds the invalidations that each server has been sent.
	received map[kv.ServerID][]sentRange
}

// sentRange has a time relative to distantStart.
type sentRange struct {
	sentAt      time.Duration
	after, last kv.Index
}

func newDistantFeed(t *testing.T) *distantFeed {
	f := &distantFeed{Feed: newTestFeed(firstGroup, secondGroup), now: distantStart, received: map[kv.ServerID][]sentRange{}}
	f.sender.tuning.PayloadSpacing = 0
	f.sender.send = func(to kv.ServerID, payload []byte) {
		messages, err := cellwire.Decode(payload)
		require.NoError(t, err)
		for _, message := range messages {
			sent := message.(*cellwire.Invalidate)
			entries, err := sent.DecodeEntries()
			require.NoError(t, err)
			require.Len(t, entries, int(sent.Last-sent.After), "every entry of these tests has an invalidation")
			f.received[to] = append(f.received[to], sentRange{sent.SentAt - distantStart, sent.After, sent.Last})
		}
	}
	f.reportRoundTrip(nearDistance, firstGroup.Servers[:]...)
	f.reportRoundTrip(farDistance, secondGroup.Servers[:]...)
	f.sender.Flush(f.now)
	return f
}

func (f *distantFeed) reportRoundTrip(roundTrip time.Duration, servers ...kv.ServerID) {
	for _, server := range servers {
		f.HandleHeld(f.now, server, &cellwire.Held{Log: f.log, Nonce: 1, Echo: f.now - roundTrip})
	}
}

// runUntil calls Flush only at the times that it returns, and at elapsed after distantStart.
func (f *distantFeed) runUntil(elapsed time.Duration) {
	for next := f.sender.Flush(f.now); f.now < distantStart+elapsed; next = f.sender.Flush(f.now) {
		f.now = min(next, distantStart+elapsed)
	}
}

func TestNearMemberIsInvalidatedJustInTimeForTheFarthestReport(t *testing.T) {
	const gap = 10 * time.Millisecond
	f := newDistantFeed(t)
	f.proposeWrite(2)
	f.runUntil(gap)
	f.proposeWrite(2)
	f.runUntil(farDistance)
	require.Equal(t, []sentRange{{0, 10, 11}, {gap, 11, 12}}, f.received[21])
	require.Equal(t, []sentRange{{expectedDelay, 10, 11}, {expectedDelay + gap, 11, 12}}, f.received[11])
	require.Zero(t, f.sender.Counters.Resends.Load(), "the delay is no timeout")

	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 12}, secondGroup.Servers[:]...)
	f.reportRange(cellwire.Range{Term: testTerm, After: 10, Last: 11}, firstGroup.Servers[:]...)
	require.EqualValues(t, 11, f.GetHeldIndex(), "the near group still holds back the commit")
}

func TestRepeatedInvalidationOmitsTheEntriesThatAreNotDue(t *testing.T) {
	f := newDistantFeed(t)
	resentAt := expectedDelay + 2*nearDistance + f.sender.tuning.RetryDelay
	f.proposeWrite(2)
	f.runUntil(resentAt - 1)
	f.proposeWrite(2)
	f.runUntil(resentAt)
	require.Equal(t, []sentRange{{expectedDelay, 10, 11}, {resentAt, 10, 11}}, f.received[11])
}

func TestBusyMemberIsInvalidatedAtOnce(t *testing.T) {
	f := newDistantFeed(t)
	for range 4 * roundTripSmoothing {
		f.reportRoundTrip(nearDistance+expectedDelay*2/3, 11)
	}
	f.proposeWrite(2)
	f.runUntil(time.Millisecond)
	require.Equal(t, []sentRange{{0, 10, 11}}, f.received[11])
	require.Empty(t, f.received[12])
}

func TestInvalidationsAreNotDelayedForAGroupThatHasEnded(t *testing.T) {
	f := newDistantFeed(t)
	f.proposeWrite(2)
	f.runUntil(time.Millisecond)
	f.SetPlan(kv.CellPlan{CatalogVersion: 2, Groups: []kv.Group{firstGroup}, MaxGeneration: secondGroup.Epoch})
	f.runUntil(2 * time.Millisecond)
	require.Equal(t, []sentRange{{time.Millisecond, 10, 11}}, f.received[11])
}

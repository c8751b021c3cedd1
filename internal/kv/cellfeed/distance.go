package cellfeed

import (
	"sort"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// No entry commits before the farthest group has reported. A nearer member therefore gets its invalidations later, just in time for that.
// Its keys are then pending for about its own round trip, and fewer stay pending if the core fails (journal/distant-sites.md).

// getDistance returns the shortest round trip that any member of g has had, or 0 before the first.
func (g *gate) getDistance() (distance time.Duration) {
	for _, m := range g.members {
		if shortest := m.peer.shortestRoundTrip; shortest != 0 && (distance == 0 || shortest < distance) {
			distance = shortest
		}
	}
	return distance
}

func (f *Feed) getFarthestDistance() (farthest time.Duration) {
	for _, g := range f.gates {
		farthest = max(farthest, g.getDistance())
	}
	return farthest
}

// getInvalidationDelay counts the recent queueing of the server twice, so a busy one gets its invalidations at once.
func (p *peer) getInvalidationDelay(farthest time.Duration, tuning *Tuning) time.Duration {
	if p.roundTrip == 0 {
		return 0
	}
	return max(farthest-tuning.ReportMargin-(2*p.roundTrip-p.shortestRoundTrip), 0)
}

// findDue returns the index up to which every invalidation is at least delay old, and the time at which the next one will be, or never.
func (f *Feed) findDue(now, delay time.Duration) (last kv.Index, nextDueAt time.Duration) {
	count := sort.Search(len(f.uncommitted), func(index int) bool { return f.uncommitted[index].proposedAt+delay > now })
	if count == len(f.uncommitted) {
		return f.last, never
	}
	return f.uncommitted[count].index - 1, f.uncommitted[count].proposedAt + delay
}

package cellfeed

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// graceRoundTrips is the number of its own round trips by which a group that still reports may be later than a near one. Each lost
// segment, and each doubling of TCP's window at the start of an import, costs an invalidation one (journal/distant-sites.md).
const graceRoundTrips = 3

// indexSample says that a rising index had this value at the time seenAt.
type indexSample struct {
	index  kv.Index
	seenAt time.Duration
}

// indexHistory holds the recent values of a rising index.
type indexHistory []indexSample

// add records index, and drops the values that findOlder does not need for an age of up to maxAge.
func (h *indexHistory) add(index kv.Index, now, maxAge time.Duration) {
	if count := len(*h); count == 0 || (*h)[count-1].index < index {
		*h = append(*h, indexSample{index, now})
	}
	for len(*h) > 1 && now-(*h)[1].seenAt >= maxAge {
		*h = (*h)[1:]
	}
}

// findOlder returns the highest value that is known to be older than age, or 0.
func (h *indexHistory) findOlder(now, age time.Duration) kv.Index {
	for _, sample := range slices.Backward(*h) {
		if now-sample.seenAt >= age {
			return sample.index
		}
	}
	return 0
}

// ListOverdue returns the generations for which an entry or a large write has waited for timeout. It measures that from the first call
// that saw the entry, so the caller repeats it at a much shorter interval.
func (s *Sender) ListOverdue(now, timeout time.Duration) (overdue []kv.Generation) {
	for _, f := range s.quorums.feeds {
		overdue = f.appendOverdue(overdue, now, timeout)
	}
	slices.Sort(overdue)
	return slices.Compact(overdue)
}

// appendOverdue compares a group that still reports with the median one. A delay that they have in common is that of the leader or its link.
// The distance of a group at most doubles its timeout.
func (f *Feed) appendOverdue(overdue []kv.Generation, now, timeout time.Duration) []kv.Generation {
	passed, median := make([]kv.Index, len(f.gates)), f.last
	for index, g := range f.gates {
		passed[index] = f.last
		if first := f.findUncommitted(max(getQuorumIndex(&g.members, func(m *member) kv.Index { return m.held }), g.after)); first <= min(g.last, f.last) {
			passed[index] = first - 1
		}
	}
	if len(passed) > 1 {
		median = slices.Sorted(slices.Values(passed))[len(passed)/2]
	}
	f.lastHistory.add(f.last, now, timeout)
	f.medianHistory.add(median, now, 2*timeout)
	oldProposed := f.lastHistory.findOlder(now, timeout)
	for index, g := range f.gates {
		oldMedian := f.medianHistory.findOlder(now, timeout+min(graceRoundTrips*g.getDistance(), timeout))
		if passed[index] < oldMedian || (passed[index] < oldProposed || f.isBlockingLargeWrites(g, oldProposed)) && f.isQuorumSilent(now, g) {
			overdue = append(overdue, g.generation)
		}
	}
	return overdue
}

// isBlockingLargeWrites reports whether g lacks the values of oldIndex, and has used up the allowance. Large writes then wait without a log entry.
func (f *Feed) isBlockingLargeWrites(g *gate, oldIndex kv.Index) bool {
	streamed := getQuorumIndex(&g.members, func(m *member) kv.Index { return m.asOf })
	return streamed < oldIndex && f.buffer.getSize(streamed, maxIndex) >= f.sender.tuning.MaxLagBytes
}

func (f *Feed) isQuorumSilent(now time.Duration, g *gate) bool {
	silentCount := 0
	for _, m := range g.members {
		if m.peer.isSilent(now, f.sender.tuning) {
			silentCount++
		}
	}
	return silentCount > kv.ParityFragments
}

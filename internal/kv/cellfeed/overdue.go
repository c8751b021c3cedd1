package cellfeed

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// logSample says that the leader's log ended at last at the time seenAt.
type logSample struct {
	last   kv.Index
	seenAt time.Duration
}

// ListOverdue returns the generations for which an entry or a large write has waited for timeout. It measures that from the first call
// that saw the entry, so the caller repeats it at a much shorter interval.
func (s *Sender) ListOverdue(now, timeout time.Duration) (overdue []kv.Generation) {
	for _, f := range s.feeds {
		overdueIndex := f.sampleLog(now, timeout)
		for _, g := range f.gates {
			quorumHeld := getQuorumIndex(&g.members, func(m *member) kv.Index { return m.held })
			if f.findUncommitted(max(quorumHeld, g.after)) <= min(g.last, overdueIndex) || f.isBlockingLargeWrites(now, g, overdueIndex) {
				overdue = append(overdue, g.generation)
			}
		}
	}
	slices.Sort(overdue)
	return slices.Compact(overdue)
}

// isBlockingLargeWrites reports whether a silent group has used up the allowance. Large writes then wait without a log entry.
// A group that still reports only slows them down.
func (f *Feed) isBlockingLargeWrites(now time.Duration, g *gate, overdueIndex kv.Index) bool {
	streamed, silentCount := getQuorumIndex(&g.members, func(m *member) kv.Index { return m.asOf }), 0
	if streamed >= overdueIndex || f.buffer.getSize(streamed, maxIndex) < f.sender.tuning.MaxLagBytes {
		return false
	}
	for _, m := range g.members {
		if m.peer.isSilent(now, f.sender.tuning) {
			silentCount++
		}
	}
	return silentCount > kv.ParityFragments
}

// sampleLog returns the last entry that is known to be older than timeout, or 0.
func (f *Feed) sampleLog(now, timeout time.Duration) kv.Index {
	if count := len(f.samples); count == 0 || f.samples[count-1].last < f.last {
		f.samples = append(f.samples, logSample{f.last, now})
	}
	for len(f.samples) > 1 && now-f.samples[1].seenAt >= timeout {
		f.samples = f.samples[1:]
	}
	if now-f.samples[0].seenAt < timeout {
		return 0
	}
	return f.samples[0].last
}

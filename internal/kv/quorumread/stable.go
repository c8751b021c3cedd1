package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

// Sequence orders the events of one Reader. It needs no clock.
type Sequence uint64

// GetSequence returns the present position in the Reader's events, for Result.HeldSince.
func (q *Reader) GetSequence() Sequence { return q.sequence }

// HeldSince reports whether the key is known to have had this value, or to have been absent, without interruption from
// start until its read. The read must have been started at or after start. Results that all held since one start
// therefore held at one instant.
func (r *Result) HeldSince(start Sequence) bool { return r.StableAt != 0 && r.StableAt <= start }

const (
	// A stableHistory reaches back at least (stableHistoryLength-2) * stableSpacing, which few lookups outlast.
	stableHistoryLength = 5
	stableSpacing       = 100 * time.Millisecond
)

// stableHistory lists stable indexes of one shard, oldest first. A stable index is one that a quorum has applied, so
// every write up to it has taken effect.
type stableHistory struct {
	entries [stableHistoryLength]struct {
		index     kv.Index
		learnedAt Sequence
	}
	// The newest entry is replaced until shiftAt, and kept after that.
	shiftAt MonotonicTime
}

// findStableAt returns the earliest known position at which the write of version had taken effect, or 0.
func (h *stableHistory) findStableAt(version kv.Index) Sequence {
	for i := range h.entries {
		if entry := &h.entries[i]; entry.learnedAt != 0 && version <= entry.index {
			return entry.learnedAt
		}
	}
	return 0
}

// recordStableIndex adds index to h, unless it is known.
func (q *Reader) recordStableIndex(h *stableHistory, index kv.Index) {
	newest := &h.entries[stableHistoryLength-1]
	if index <= newest.index {
		return
	}
	if q.now >= h.shiftAt {
		copy(h.entries[:], h.entries[1:])
		h.shiftAt = q.now.Add(stableSpacing)
	}
	q.sequence++
	newest.index, newest.learnedAt = index, q.sequence
}

// setStablePosition learns the stable index of a completed read, and sets q.result.StableAt.
func (q *Reader) setStablePosition(route *route, summary *coreread.Summary) {
	if summary.StableIndex == 0 {
		return
	}
	q.recordStableIndex(route.stable, summary.StableIndex)
	changedAt := q.result.Version
	if q.result.Value == nil {
		changedAt = summary.AbsentSince
	}
	q.result.StableAt = route.stable.findStableAt(changedAt)
}

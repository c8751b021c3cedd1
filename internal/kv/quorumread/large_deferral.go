package quorumread

import (
	"errors"

	"github.com/stripedns/stripedns/internal/kv"
)

// A read of a large value takes two round trips: one to learn its size, and one over the streams. For a value that it cannot return,
// a relay in a cell takes the first and its requesters the second. Four would exceed the timeout of a cell that is far from the core.

// errExceedsRelayLimit ends only the lookups of requesters, so it never reaches Output.Complete.
var errExceedsRelayLimit = errors.New("the value exceeds maxSplitValueSize")

// refuseRequesters returns the deferred lookups of key to their requesters, once a member of the core has reported ExceedsRelayLimit.
func (s *deferralSet) refuseRequesters(key kv.Key) {
	if d := s.byKey[key]; d != nil {
		s.cell.result = Result{Err: errExceedsRelayLimit}
		d.completeLookups(s.cell, nil, func(lookup *deferredLookup) bool { return lookup.role != roleFrontEnd })
		s.schedule(d)
	}
}

// takeOverLargeRead defers the lookups of r, a forwarded read of q that its relay has refused in that way, and ends r.
func (s *deferralSet) takeOverLargeRead(q *Reader, r *read) {
	q.counters[CountRelayFallbacks]++
	s.addLookups(r)
	if d := s.byKey[r.key]; d != nil {
		d.needsStreams = true
	}
	s.requestCellRead(r.key)
	q.releaseRead(r)
}

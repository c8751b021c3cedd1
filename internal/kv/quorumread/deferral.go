package quorumread

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// deferralInterval is the least time between two datagrams to one home group, whose deferred keys therefore share them. It is also that
	// between two reads of one key in the cell.
	deferralInterval = 12 * time.Millisecond
	// coreReadInterval is the least mean time between two reads in the core for deferred lookups, over all keys. It keeps a failed or
	// flooded cell from overloading the core.
	coreReadInterval = 250 * time.Microsecond
)

// deferredLookup is a lookup that its read in the cell could not answer.
type deferredLookup struct {
	waiter
	// sendOrder is that of the lookup's own read. Every read of the key with at least this one was sent after the lookup arrived.
	sendOrder          uint64
	addedAt, expiresAt MonotonicTime
}

// deferral holds the deferred lookups of one key.
type deferral struct {
	key     kv.Key
	lookups []deferredLookup
	// needsCoreRead says that a lookup was added after the last read in the core was started.
	// needsCellRead says that a read in the cell has ended without a result since the last one was started.
	needsCoreRead, needsCellRead bool
	// needsStreams says that a relay has reported ExceedsRelayLimit for the key.
	needsStreams bool
	// addedAt is the time of the last new lookup, and answeredAt that of the last result, or 0.
	addedAt, answeredAt MonotonicTime
	// expiresAt is the earliest of the lookups, or 0. reviewAt is the next time to check whether this server still reaches the core.
	expiresAt, reviewAt MonotonicTime
	// coreDueAt and cellDueAt are the earliest times of the next reads.
	coreDueAt, cellDueAt MonotonicTime
	// dueAt is the time of the next action.
	dueAt MonotonicTime
}

// deferralSet reads the keys of deferred lookups in the core, and again in the cell. Those reads have no waiter of their own:
// the result of any read completes the deferred lookups of its key that had arrived when it was sent.
type deferralSet struct {
	cell  *Reader
	byKey map[kv.Key]*deferral
	// all holds the values of byKey in a deterministic order.
	all    []*deferral
	budget ratelimit.Bucket
	// dueAt is a lower bound of the next action, or 0.
	dueAt MonotonicTime
}

func newDeferralSet(cell *Reader) *deferralSet {
	return &deferralSet{cell: cell, byKey: map[kv.Key]*deferral{}}
}

// contains reports whether lookups of key are deferred, or were a moment ago.
func (s *deferralSet) contains(key kv.Key) bool { return s.byKey[key] != nil }

func (s *deferralSet) hasLookups(key kv.Key) bool {
	d := s.byKey[key]
	return d != nil && len(d.lookups) > 0
}

// addLookups takes the waiters of r, a read in the cell that has its sendOrder.
func (s *deferralSet) addLookups(r *read) {
	if len(r.waiters) == 0 {
		return
	}
	q, d := s.cell, s.byKey[r.key]
	if d == nil {
		d = &deferral{key: r.key, reviewAt: q.now.Add(recoveryHedgeDelay)}
		s.byKey[r.key], s.all = d, append(s.all, d)
	}
	// A near core answers sooner, and the read of each further lookup repeats that of the earlier ones.
	d.cellDueAt = q.now.Add(2 * deferralInterval)
	q.reportPending(r, roleRelay)
	for _, w := range r.waiters {
		d.lookups = append(d.lookups, deferredLookup{w, r.sendOrder, q.now, r.startedAt.Add(q.config.Timeout)})
	}
	r.waiters, r.noticeAt = r.waiters[:0], 0
	d.needsCoreRead, d.addedAt, d.expiresAt = true, q.now, GetEarlier(d.expiresAt, r.startedAt.Add(q.config.Timeout))
	// The read in the core waits for tick. It would otherwise take the turn of its home group from the keys that are due.
	s.schedule(d)
}

// requestCellRead repeats the read of key in the cell soon, if lookups wait for it.
func (s *deferralSet) requestCellRead(key kv.Key) {
	if d := s.byKey[key]; d != nil && len(d.lookups) > 0 {
		d.needsCellRead = true
		s.schedule(d)
	}
}

// getInterval grows with the age of the newest lookup, so that a key that stays pending costs few reads.
func (s *deferralSet) getInterval(d *deferral) time.Duration {
	return max(deferralInterval, s.cell.now.Sub(d.addedAt)/4)
}

func (s *deferralSet) maybeReadCore(d *deferral) {
	q := s.cell
	if !d.needsCoreRead || q.now < d.coreDueAt {
		return
	}
	d.coreDueAt = q.now.Add(max(q.core.getBatchInterval(), q.now.Sub(d.addedAt)/4))
	if s.budget.GetDebt(time.Duration(q.now)) >= maxQueueDelay {
		return
	}
	if home := q.core.findRoute(d.key); home != nil {
		if dueAt := q.core.takeBatch(home); dueAt != 0 {
			d.coreDueAt = dueAt
			return
		}
	}
	s.budget.Charge(coreReadInterval, 2*maxQueueDelay, time.Duration(q.now))
	d.needsCoreRead = false
	q.counters[CountCoreReads]++
	q.core.enqueueRead(d.key).needsStreams = d.needsStreams
}

func (s *deferralSet) schedule(d *deferral) {
	d.dueAt = 0
	if len(d.lookups) > 0 {
		d.dueAt = GetEarlier(d.dueAt, min(d.expiresAt, max(d.reviewAt, s.cell.now)))
	}
	if len(d.lookups) > 0 && d.needsCellRead {
		d.dueAt = GetEarlier(d.dueAt, max(d.cellDueAt, s.cell.now))
	}
	if d.needsCoreRead || len(d.lookups) == 0 {
		d.dueAt = GetEarlier(d.dueAt, max(d.coreDueAt, s.cell.now))
	}
	s.dueAt = GetEarlier(s.dueAt, d.dueAt)
}

// tick starts the reads that are due, and ends the lookups that have expired.
func (s *deferralSet) tick() {
	q := s.cell
	if s.dueAt == 0 || q.now < s.dueAt {
		return
	}
	s.dueAt = 0
	s.all = slices.DeleteFunc(s.all, func(d *deferral) bool {
		if q.now < d.dueAt {
			s.dueAt = GetEarlier(s.dueAt, d.dueAt)
			return false
		}
		s.failLookups(d)
		s.releaseRequesters(d)
		if len(d.lookups) == 0 && q.now >= d.coreDueAt {
			delete(s.byKey, d.key)
			return true
		}
		s.maybeReadCore(d)
		if len(d.lookups) > 0 && d.needsCellRead && q.now >= d.cellDueAt {
			d.cellDueAt, d.needsCellRead = q.now.Add(s.getInterval(d)), false
			q.counters[CountRereads]++
			q.enqueueRead(d.key)
		}
		s.schedule(d)
		return false
	})
	if s.dueAt != 0 {
		s.dueAt = max(s.dueAt, q.now.Add(timerResolution))
	}
}

// failLookups ends the expired lookups of d. While many lookups are unfinished, it also sheds those that have waited for
// maxQueueDelay and for which the budget allows no read in the core, so that they leave room for the groups that answer.
// A popular key always needs a further read, so it is exempt while its results arrive. Admission bounds a flood of it.
func (s *deferralSet) failLookups(d *deferral) {
	q, counter, limit := s.cell, CountNoQuorum, s.cell.now
	q.result = Result{Err: kv.ErrNoQuorum}
	isAnswered := d.answeredAt != 0 && q.now.Sub(d.answeredAt) < maxQueueDelay
	if d.needsCoreRead && !isAnswered && q.lookupCount > maxLookupsForSilentGroups && q.config.Timeout <= DefaultTimeout {
		counter, limit, q.result.Err = CountShed, q.now.Add(q.config.Timeout-maxQueueDelay), kv.ErrOverloaded
	}
	q.counters[counter] += d.completeLookups(q, nil, func(lookup *deferredLookup) bool { return lookup.expiresAt <= limit })
}

// releaseRequesters lets the front ends ask elsewhere if this server is cut off from the core. They otherwise wait for it, however slow the core is.
func (s *deferralSet) releaseRequesters(d *deferral) {
	q := s.cell
	if q.now < d.reviewAt {
		return
	}
	if d.reviewAt = q.now.Add(maxCellSilence); q.core.isCutOffFrom(d.key) {
		q.result = Result{Err: kv.ErrNoQuorum}
		q.counters[CountCutOffNotices] += d.completeLookups(q, nil, func(lookup *deferredLookup) bool { return lookup.role != roleFrontEnd })
	}
}

// handleResult passes q.result, the outcome of r in the cell or in the core, to the deferred lookups that r may answer.
// It is not called for a read that fails, since the other of the two may still answer.
func (s *deferralSet) handleResult(q *Reader, r *read) {
	d := s.byKey[r.key]
	if d == nil {
		return
	}
	d.answeredAt = q.now
	d.completeLookups(q, r, func(lookup *deferredLookup) bool { return lookup.sendOrder <= r.sendOrder })
	s.schedule(d)
}

// completeLookups passes q.result, that of r, to the lookups that isSelected accepts, and returns their number.
func (d *deferral) completeLookups(q *Reader, r *read, isSelected func(*deferredLookup) bool) (count uint64) {
	remaining := d.lookups[:0]
	d.expiresAt = 0
	for i := range d.lookups {
		if lookup := &d.lookups[i]; isSelected(lookup) {
			count++
			q.counters[CountDeferred]++
			q.counters[CountDeferredMicroseconds] += uint64(q.now.Sub(lookup.addedAt).Microseconds())
			q.lookupCount--
			q.completeWaiter(&lookup.waiter, r)
		} else {
			remaining, d.expiresAt = append(remaining, *lookup), GetEarlier(d.expiresAt, lookup.expiresAt)
		}
	}
	d.lookups, d.needsCoreRead = remaining, d.needsCoreRead && len(remaining) > 0
	return count
}

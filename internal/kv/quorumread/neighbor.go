package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// With two members out, a cell group has no spare one, and a slow machine would delay every read of it. The same shard's group in a
// neighbor, a cell that this one trusts, is the spare. A third part of the Reader reads it under the same rule (journal/neighbor-reads.md).

const (
	// minDetourDelay is the age below which no read moves to a neighbor.
	minDetourDelay = 40 * time.Millisecond
	// A late read sends the next ones of its group to the neighbor too, which relieves the slow member. That period doubles
	// if the group is late again at once.
	minDetourPeriod = 100 * time.Millisecond
	maxDetourPeriod = 32 * minDetourPeriod
	// maxDetourCount is the number of neighbors that one read may ask.
	maxDetourCount = 2
	// neighborReadInterval is the least mean time between two reads in neighbors. It keeps a failed or flooded cell from overloading them.
	neighborReadInterval = 100 * time.Microsecond
)

// detour says when, and where, the reads of one group of the own cell go instead.
type detour struct {
	until  MonotonicTime
	period time.Duration
	// neighborIndex is the argument of Router.RouteInNeighbor.
	neighborIndex int
}

func (d *detour) open(now MonotonicTime) {
	switch {
	case now < d.until:
		return
	case d.until != 0 && now.Sub(d.until) < maxCellSilence+d.period:
		d.period = timeutil.DoubleDelay(d.period, minDetourPeriod, maxDetourPeriod)
	default:
		d.period = minDetourPeriod
	}
	d.until = now.Add(d.period)
}

func (q *Reader) isNeighbor() bool { return q.core != nil && q == q.core.neighbor }

// findDetour returns that of the own cell's group of key, or nil.
func (q *Reader) findDetour(key kv.Key) *detour {
	if own := q.core.cell.findRoute(key); own != nil {
		return &own.window.detour
	}
	return nil
}

// findCellGroup returns the group in which this part reads key.
func (q *Reader) findCellGroup(key kv.Key) (group kv.Group, ok bool) {
	if !q.isNeighbor() {
		return q.config.Router.RouteInCell(key)
	}
	if d := q.findDetour(key); d != nil {
		return q.config.Router.RouteInNeighbor(key, d.neighborIndex)
	}
	return group, false
}

// isLate reports whether a neighbor would probably answer r sooner than its group. That takes an answer to a clearly later request,
// or another late read of the group, because this server or its link may be the slow one.
func (q *Reader) isLate(r *read) bool {
	limit := min(max(q.hedge.delay, minDetourDelay), maxCellSilence) + 2*q.core.neighbor.hedge.getDistance()
	isOvertaken := q.queueing.answeredSentAt.Sub(r.roundStartedAt) >= minDetourDelay/2 || r.roundStartedAt < r.route.window.detour.until
	return q.now.Sub(r.roundStartedAt) >= limit && isOvertaken && r.getUnrequestedSlots()&^q.getUnreachableSlots(r.route) == 0
}

// tryDetour is called when the group of r is late or cannot answer. It returns true if it has ended r, and passed its lookups to a neighbor.
func (q *Reader) tryDetour(r *read) bool {
	d := q.findDetour(r.key)
	if d == nil || len(r.waiters) == 0 || q.core.neighbor.findRoute(r.key) == nil {
		return false
	}
	if !q.isNeighbor() {
		d.open(q.now)
	} else if r.route == q.findRoute(r.key) {
		if d.neighborIndex++; r.route == q.findRoute(r.key) {
			// The only neighbor is no better than the own group.
			d.until = 0
			return false
		}
	}
	return q.moveToNeighbor(r)
}

// moveToNeighbor replaces r by a queued read in the neighbor, unless there is none or the rate of such reads is at its bound.
func (q *Reader) moveToNeighbor(r *read) (isMoved bool) {
	neighbor, now := q.core.neighbor, time.Duration(q.now)
	if len(r.waiters) == 0 || r.detourCount == maxDetourCount || q.neighborBudget.GetDebt(now) >= maxQueueDelay || neighbor.findRoute(r.key) == nil {
		return false
	}
	q.neighborBudget.Charge(neighborReadInterval, 2*maxQueueDelay, now)
	q.counters[CountNeighborReads]++
	moved := neighbor.enqueueRead(r.key)
	moved.waiters, r.waiters = append(moved.waiters, r.waiters...), r.waiters[:0]
	moved.startedAt, moved.role, moved.needsHint, moved.detourCount = r.startedAt, r.role, r.needsHint, r.detourCount+1
	moved.wasForwarded, moved.wasCounted = r.wasForwarded, r.wasCounted
	q.releaseRead(r)
	return true
}

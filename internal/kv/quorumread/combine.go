package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxCombinerCount combiners in different domains include one that works while two domains are out.
	maxCombinerCount = kv.GroupSize - kv.Quorum + 1
	// hotBurstCount is the number of datagrams beyond its budget that makes a group hot. Random arrivals at
	// half of the budget rarely reach it.
	hotBurstCount = 5
	// hotPercent is the least budget of a group, as a percentage of the mean over all groups. An even load is
	// combined only by CombinePolicy.CombinesAll.
	hotPercent = 150
	// retryBurstCount datagrams with retries need not wait for RelayPolicy.RetryInterval.
	retryBurstCount = 64
)

// CombinePolicy says when a Reader passes reads to a combiner. The zero value never does.
type CombinePolicy struct {
	// DomainSize is the number of servers in a failure domain.
	DomainSize int
	// BudgetInterval is the mean time between this Reader's datagrams to one group below which the group is hot.
	BudgetInterval time.Duration
	// Grid and FrontEndID select the combiner.
	Grid       *Grid
	FrontEndID uint32
	// CombinesAll also combines the reads of groups that are not hot. A server then exchanges datagrams only
	// with its row, its column and its partners.
	CombinesAll bool
	// Interval is the least mean time between two datagrams for one group, to a combiner and from it.
	Interval time.Duration
}

// groupLoad measures what a Reader sends on behalf of the groups that share one relay.
type groupLoad struct {
	// sentSlots have a datagram at sentAt, which further requests share.
	sentAt    MonotonicTime
	sentSlots kv.SlotSet
	budget    ratelimit.Bucket
	// readPacer limits what this Reader sends to a combiner or as one, retryPacer its retries as one, and bypassPacer
	// what it sends past the combiners.
	readPacer, retryPacer, bypassPacer pacer
}

func (f *forwarder) getGroupLoad(route *route) *groupLoad { return &route.peers[f.policy.Domain].load }

func (f *forwarder) getBudgetInterval() time.Duration {
	policy := &f.policy.Combine
	return min(policy.BudgetInterval, f.meanDatagramGap*time.Duration(policy.DomainSize)*100/hotPercent)
}

// isHot reports whether this Reader exceeds its budget for the group of route.
func (f *forwarder) isHot(route *route) bool {
	debt := f.getGroupLoad(route).budget.GetDebt(time.Duration(f.reader.now))
	return debt > 0 && f.policy.Combine.Grid != nil && route.local == 0 && route.shard != kv.CatalogShard && debt > hotBurstCount*f.getBudgetInterval()
}

// isBudgeted reports whether the requests of r count against the budget of its group. Those of a member share
// the datagrams to its partners, and those of a combiner have pacers of their own.
func (f *forwarder) isBudgeted(r *read) bool {
	return f.policy.Combine.Grid != nil && r.route.local == 0 && r.role != roleCombiner
}

// takeBypass returns 0 if r may send to the members of its group now, or else the time at which it may. While a group
// is hot, all requests that do not go through its combiners wait for each other, and so share a few datagrams.
// So do the retries of a combiner.
func (f *forwarder) takeBypass(r *read) (dueAt MonotonicTime) {
	switch policy := &f.policy.Combine; {
	case r.role == roleCombiner:
		return f.getGroupLoad(r.route).retryPacer.take(f.reader.now, kv.GroupSize*policy.Interval, paceBurstCount)
	case f.isHot(r.route):
		return f.getGroupLoad(r.route).bypassPacer.take(f.reader.now, kv.GroupSize*policy.BudgetInterval, 1)
	}
	return 0
}

// divertRetry returns true if the next attempt of r must not go to the members now, because its group is hot.
// r has then been passed to a combiner or, if it has been before, waits for takeBypass.
func (f *forwarder) divertRetry(r *read) bool {
	if r.combiners == nil && r.streaming == 0 {
		slot, isCombined := f.assignCombiner(r)
		if isCombined {
			f.forwardRead(r, slot)
			return true
		}
	}
	return f.postpone(r, f.takeBypass(r))
}

// postponeRetry returns true if r, which has timed out, has to wait because of getSharedDelay or RelayPolicy.RetryInterval.
func (f *forwarder) postponeRetry(r *read) bool {
	q := f.reader
	if q.now.Sub(r.roundStartedAt) < q.getSharedDelay() {
		if q.now.Sub(f.probedAt) < silenceProbeInterval {
			return f.postpone(r, q.now.Add(minHedgeDelay))
		}
		f.probedAt = q.now
	}
	r.hasTimedOut = true
	return f.isBudgeted(r) && f.postpone(r, f.retryPacer.take(f.reader.now, f.policy.RetryInterval, retryBurstCount))
}

// postpone sets the timeout of r and returns true, unless dueAt is 0.
func (f *forwarder) postpone(r *read, dueAt MonotonicTime) bool {
	if dueAt != 0 {
		f.reader.setTimeout(r, dueAt)
	}
	return dueAt != 0
}

// chargeRequest counts a request of r to slot. Hedges and retransmissions count too, so a group that
// is late becomes hot, and failures cannot multiply its load.
func (f *forwarder) chargeRequest(r *read, slot kv.Slot) {
	if !f.isBudgeted(r) {
		return
	}
	load, now := f.getGroupLoad(r.route), f.reader.now
	if load.sentAt != now {
		load.sentAt, load.sentSlots = now, 0
	}
	if load.sentSlots.Contains(slot) {
		return
	}
	load.sentSlots |= kv.MakeSlotSet(slot)
	if r.hasTimedOut {
		f.retryPacer.charge(now, f.policy.RetryInterval)
	}
	f.meanDatagramGap += (min(now.Sub(f.lastDatagramAt), f.policy.Combine.BudgetInterval) - f.meanDatagramGap) / 64
	f.lastDatagramAt = now
	interval := f.getBudgetInterval()
	cost := interval
	if r.combiners != nil && !f.policy.IsEnabled {
		// The group stays hot for as long as the direct reads that the combiner replaces would exceed the budget.
		cost *= kv.Quorum
	}
	load.budget.Charge(cost, 2*hotBurstCount*interval, time.Duration(now))
}

// findCombiners returns this front end's combiners for the group of members, one in each domain.
func (f *forwarder) findCombiners(members *route) *route {
	policy := &f.policy.Combine
	if members.combinerGrid != policy.Grid {
		var group kv.Group
		for slot := range kv.AllSlots.All {
			group.Servers[slot] = policy.Grid.findCombiner(slot, policy.FrontEndID, members.group.Servers[slot])
		}
		members.combiners, members.combinerGrid = f.reader.newRoute(members.shard, group), policy.Grid
	}
	return members.combiners
}

// assignCombiner directs r to a combiner if its group is hot. It returns false if r does not need one, or
// if this server is the combiner; r then takes that role.
func (f *forwarder) assignCombiner(r *read) (kv.Slot, bool) {
	if r.role != roleFrontEnd || !f.isHot(r.route) {
		return 0, false
	}
	combiners := f.findCombiners(r.route)
	if combiners.local != 0 {
		r.role = roleCombiner
		return 0, false
	}
	// Even a combiner at another site is faster than the wait for takeBypass.
	slot, _ := f.findFirstRelay(combiners, true)
	r.combiners, r.maySkipCombiner = combiners, false
	return slot, true
}

// assignOptionalCombiner applies CombinePolicy.CombinesAll to a read whose group is not hot. It returns false if
// the combiner in this domain is this server, is the relay, or does not work.
func (f *forwarder) assignOptionalCombiner(r *read) bool {
	if r.role != roleFrontEnd || !f.policy.Combine.CombinesAll {
		return false
	}
	combiners, slot := f.findCombiners(r.route), f.policy.Domain
	if combiners.local != 0 || combiners.peers[slot] == r.route.peers[slot] || !f.checkNearServer(combiners, false) {
		return false
	}
	r.combiners, r.maySkipCombiner = combiners, true
	return true
}

// replaceCombiner asks the combiner of another domain, which adds nothing to the load of the group: that one serves its
// own domain at a paced rate anyway. A direct read follows only if no combiner has said that it works on r.
func (f *forwarder) replaceCombiner(r *read) {
	q := f.reader
	switch {
	case r.attemptCount < maxCombinerCount:
		candidates, rank := kv.AllSlots, q.rankMembers(r.combiners)
		for _, attempt := range r.attempts[:r.attemptCount] {
			candidates &^= kv.MakeSlotSet(attempt.slot)
		}
		q.counters[CountCombinerHedges]++
		f.sendAttempt(r, q.chooseMembers(r.combiners, &rank, candidates, 1).First())
	case r.wasPending:
		q.setTimeout(r, r.startedAt.Add(q.config.Timeout))
	default:
		isDiverted := f.divertRetry(r)
		if !isDiverted {
			f.readDirectly(r)
		}
	}
}

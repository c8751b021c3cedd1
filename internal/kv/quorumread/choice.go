package quorumread

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A member that is not serving a shard is avoided for avoidDuration, and ranks after those that respond.
	avoidDuration = 100 * time.Millisecond
	avoidedCost   = DefaultTimeout / 2
	// domainSilenceWeight ranks a domain that has just failed after a server whose failure is not known to have ended.
	domainSilenceWeight = 16
	// siteDistance is the difference between two round trips from which it is taken for distance, and not for jitter.
	siteDistance = 10 * time.Millisecond
	// distantCoreRoundTrip is the distance from which a hedge and its timeout take over a quarter of DefaultTimeout.
	distantCoreRoundTrip = DefaultTimeout / 10
	// readsPerProbe bounds the probes by the load, so that an idle fleet with many dead servers stays idle.
	readsPerProbe = 16
)

// route is one epoch's group of a shard.
type route struct {
	shard      kv.ShardID
	group      kv.Group
	peers      [kv.GroupSize]*peer
	avoidUntil [kv.GroupSize]MonotonicTime
	// local is the slot of Config.LocalServer, or empty.
	local kv.SlotSet
	// activeCount counts the sent, unfinished reads.
	activeCount int
	// generation is the Epoch of a cell group, and 0 in the core. homeEpoch is that of the home group, whose routes share stable.
	generation kv.Generation
	homeEpoch  kv.Epoch
	stable     *stableHistory
	// window is nil in a route of combiners.
	window *groupWindow
	// deferringSlot is the member of a cell group that reads its pending keys in the core, while it is healthy.
	deferringSlot kv.Slot
	// applied holds the highest applied index that each member has reported in this epoch.
	applied [kv.GroupSize]kv.Index
	// writeBacks includes the reads that applied may yet complete.
	writeBacks []*read
	// combiners is the result of findCombiners for combinerGrid.
	combiners    *route
	combinerGrid *Grid
}

func (r *route) addActiveCount(delta int) {
	r.activeCount += delta
	r.window.activeCount += delta
}

// ranking is a group's members at one instant. Healthy members have cost 0, so that jitter does not decide among them.
type ranking struct {
	costs   [kv.GroupSize]time.Duration
	healthy kv.SlotSet
}

// getCost estimates the delay of a request to one member. In a large fleet a front end asks each server
// too rarely to learn of a correlated failure server by server. So the failure domain's cost applies
// as well, unless the server has responded since the domain's last timeout.
func (q *Reader) getCost(route *route, slot kv.Slot) time.Duration {
	p, domain := route.peers[slot], &q.domains[slot]
	cost := p.getCost(q.hedge.delay)
	if p.answeredSentAt <= domain.lostSentAt && !route.local.Contains(slot) {
		cost = max(cost, domain.getCost(q.hedge.delay)+domainSilenceWeight*domain.getSilence(q.now))
	}
	return cost
}

// getHealthyLimit returns the cost from which a server is clearly slower than one with the usual cost.
func getHealthyLimit(usual time.Duration) time.Duration {
	return minHedgeDelay + usual + min(usual, siteDistance)
}

// rankMembers judges health relative to the group's fastest quorum, and not by the hedge delay, which rises
// with the latency of whichever members are in use. A member whose stream has stalled is unhealthy, since any reply of it may
// need the stream. It keeps its cost, and so ranks before a silent one.
func (q *Reader) rankMembers(route *route) (rank ranking) {
	for slot := range kv.AllSlots.All {
		rank.costs[slot] = q.getCost(route, slot)
	}
	healthyLimit := getHealthyLimit(findQuorumDelay(rank.costs))
	var responsive kv.SlotSet
	for slot, p := range &route.peers {
		if rank.costs[slot] < healthyLimit && p.silentSince == 0 && !q.isStreamStalled(p) {
			responsive |= kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	healthy := route.selectSteady(responsive)
	for slot, p := range &route.peers {
		isHealthy := healthy.Contains(kv.Slot(slot))
		p.setHealthy(q.now, isHealthy)
		switch {
		case q.now < route.avoidUntil[slot]:
			rank.costs[slot] += avoidedCost
		case isHealthy:
			rank.costs[slot] = 0
			rank.healthy |= kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	return rank
}

// selectSteady removes from slots the members that are often paused, as long as a quorum remains. Their responses come too soon for a timeout.
func (r *route) selectSteady(slots kv.SlotSet) kv.SlotSet {
	var tails [kv.GroupSize]time.Duration
	for slot, p := range &r.peers {
		if tails[slot] = p.tailRoundTrip; !slots.Contains(kv.Slot(slot)) {
			tails[slot] = DefaultTimeout
		}
	}
	limit := getHealthyLimit(findQuorumDelay(tails))
	for slot := range slots.All {
		if tails[slot] >= limit && slots.Count() > kv.Quorum {
			slots &^= kv.MakeSlotSet(slot)
		}
	}
	return slots
}

// findQuorumDelay returns the third lowest of delays. It uses a sorting network, because every read calls it.
func findQuorumDelay(delays [kv.GroupSize]time.Duration) time.Duration {
	low := max(min(delays[0], delays[1]), min(delays[2], delays[3]))
	high := min(max(delays[0], delays[1]), max(delays[2], delays[3]))
	return max(min(low, high), min(max(low, high), delays[4]))
}

// memberChoice is the result of findFirstChoice for a group of peers during one flush.
type memberChoice struct {
	flushID           uint64
	peers             [kv.GroupSize]*peer
	chosen, unhealthy kv.SlotSet
}

// findFirstChoice returns the members that a round of r asks first, and the unhealthy ones. No response and no timeout is handled during
// a flush, so its reads of one group share the choice, unless their shard avoids a member.
func (q *Reader) findFirstChoice(r *read) (chosen, unhealthy kv.SlotSet) {
	route, shared := r.route, &r.route.window.choice
	isShared := q.flushID != 0 && r.counted == 0 && slices.Max(route.avoidUntil[:]) <= q.now
	if isShared && shared.flushID == q.flushID && shared.peers == route.peers {
		return shared.chosen, shared.unhealthy
	}
	rank := q.rankMembers(route)
	chosen, unhealthy = q.chooseFirstMembers(route, &rank, r.counted), kv.AllSlots&^rank.healthy
	if isShared && chosen.Count() == kv.Quorum {
		*shared = memberChoice{q.flushID, route.peers, chosen, unhealthy}
	}
	return chosen, unhealthy
}

// chooseFirstMembers returns the members that a round asks at its start, if it has the replies of counted.
//
// Across sites a hedge takes a second wide-area round trip, so a member asks all others at once and takes the first
// replies. Its requests to its partners share datagrams, and so cost little. A delay that its own domain shows too is
// queueing, which those further reads would sustain. A cell does the same with a distant core, from which a hedge may not return in time.
func (q *Reader) chooseFirstMembers(route *route, rank *ranking, counted kv.SlotSet) kv.SlotSet {
	chosen := q.chooseMembers(route, rank, kv.AllSlots&^counted, kv.Quorum-counted.Count())
	isDistantCore := q.cell != nil && q.hedge.getDistance() >= distantCoreRoundTrip
	if !isDistantCore && (route.local == 0 || q.hedge.getDistance()-q.domains[route.local.First()].meanRoundTrip < siteDistance) {
		return chosen
	}
	for slot := range (kv.AllSlots &^ counted).All {
		if q.now >= route.avoidUntil[slot] {
			chosen |= kv.MakeSlotSet(slot)
		}
		// These reads end without a timeout, but the direct reads of other groups need to know of a failed domain.
		if p := route.peers[slot]; q.isUnreachable(p) {
			q.recordTimeout(route, slot, q.now.Add(-q.hedge.delay))
		}
	}
	return chosen
}

// chooseMembers returns up to count candidates: healthy ones, and then the cheapest.
//
// A member takes itself and then its nearest healthy neighbor in each direction around the group. Its neighbors
// choose it in turn, so requests and responses share datagrams, and the load is even after any failure.
// Every server of a cell starts at its own domain in the same way. Any other process takes the members from preferredSlot on.
func (q *Reader) chooseMembers(route *route, rank *ranking, candidates kv.SlotSet, count int) (chosen kv.SlotSet) {
	healthy, start := candidates&rank.healthy, q.preferredSlot
	own := route.local
	if policy := &q.forwarder.policy; own == 0 && policy.IsInCell {
		own = kv.MakeSlotSet(policy.Domain)
	}
	if own != 0 {
		start = own.First()
	}
	for ; chosen.Count() < count && healthy != 0; healthy &^= chosen {
		if own != 0 && chosen&^own != 0 {
			chosen |= kv.MakeSlotSet(healthy.FindPrevious(start))
		} else {
			chosen |= kv.MakeSlotSet(healthy.FindNext(start))
		}
	}
	for chosen.Count() < count && chosen != candidates {
		chosen |= kv.MakeSlotSet(rank.findCheapest(candidates &^ chosen))
	}
	return chosen
}

func (r *ranking) findCheapest(candidates kv.SlotSet) kv.Slot {
	cheapest := candidates.First()
	for slot := range candidates.All {
		if r.costs[slot] < r.costs[cheapest] {
			cheapest = slot
		}
	}
	return cheapest
}

// probeMembers sends an empty request to one unhealthy member among slots, which no read would otherwise ask again.
func (q *Reader) probeMembers(route *route, slots kv.SlotSet) {
	for slot := range slots.All {
		p := route.peers[slot]
		if q.counters[CountLookups] < q.nextProbeCount || p.unhealthySince == 0 || p.retriedAt == q.now ||
			!p.takeRetry(q.now, q.hedge.delay) {
			continue
		}
		q.nextProbeCount = q.counters[CountLookups] + readsPerProbe
		q.counters[CountProbes]++
		q.request = Request{ID: q.reads.lastID % idStep, Operation: OperationProbe, SentAt: q.now}
		q.sendRequest(p)
		if q.isStreamStalled(p) {
			q.request = Request{ID: q.reads.lastID % idStep, Operation: OperationProbe, UseStream: true}
			q.sendRequest(p)
		}
	}
}

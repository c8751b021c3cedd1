package admission

import (
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// bytesPerLookup is the size of stored values and responses that takes as long to handle as one ordinary lookup.
	bytesPerLookup = 2048
	// truncationInterval is the mean time between two responses with TC.
	truncationInterval = time.Millisecond
	// The connections of a network may have one in streamShareDivisor of its cost, whatever its quota.
	streamShareDivisor = 4
	// maxWindowFill is the Query.WindowFill from which no query is admitted.
	maxWindowFill = 1.5
)

// Verdict says whether a query is admitted, or why not.
type Verdict uint8

// The verdicts.
const (
	Admit Verdict = iota
	// UnknownName is a name that does not exist, from a network above its quota of suspect queries.
	UnknownName
	// UnknownSource means that the new networks are above their quota.
	UnknownSource
	// OverShare is a network above the quota of its cost.
	OverShare
	// HotName is a hot name from a network above its quota of suspect queries.
	HotName
	// OverLimit means that the query exceeds Options.MaxLookupsPerSecond or, if no quota applies to it, the congestion window.
	OverLimit
	// Invalid is a request that would get an error without a lookup, from a network above its quota of suspect queries.
	Invalid
	VerdictCount
)

// Query describes a query and its origin.
type Query struct {
	// Key is that of the name's stripe.
	Key    kv.Key
	Client netip.Addr
	// Prefix has the labels of the name that precede those of its stripe. The set of names cannot confirm them.
	Prefix []byte
	// SplitPointPrefix, unless empty, has the labels that precede a split point which may answer for a name without a stripe, as a delegation does.
	SplitPointPrefix []byte
	// IsSplitPoint says that the name is an apex or a split point. It exists, even if it has no stripe and so is not in the set.
	IsSplitPoint bool
	// IsNarrow says that the zone uses few shards, each of which ordinary traffic would make busy; see catalog.State.IsNarrowZone.
	IsNarrow bool
	// IsProven says that the client has shown that it receives responses at its address.
	IsProven bool
	// IsExempt leaves only the quota of suspect queries, which then falls as slowly as that of the cost would.
	IsExempt bool
	// IsStream says that the query has passed Gate.MayReadStream. It is charged, and no quota refuses it.
	IsStream bool
	// WindowFill is the used part of the congestion window of the front end's reads, which may exceed 1.
	WindowFill float64
}

func (q *Query) getFlags() identity {
	if q.IsProven {
		return provenFlag
	}
	return 0
}

// Ticket goes with an admitted query to Gate.RecordAnswer.
type Ticket struct {
	// network is nil outside an overload.
	network *Network
	// streamCost is nil unless the query is from a connection.
	streamCost *Counter
	isExcluded bool
}

// Queue describes the queue that a batch of queries comes from.
type Queue struct {
	// Delay is how long the last query of the batch has waited, but at most the time for which the worker has had a backlog. A
	// worker that the scheduler delays, and that then empties its queue, has capacity.
	Delay time.Duration
	// Fill is the used part of the queue's capacity, from 0 to 1.
	Fill float64
	// IsStream says that the queue is one of connections, which loses nothing however long it is.
	IsStream bool
}

// Gate applies a Policy in one worker. It is not safe for concurrent use.
type Gate struct {
	policy *Policy
	// These describe the current batch. level is that of its own queue, and highestLevel that of the longest one.
	now                 time.Duration
	second              uint32
	level, highestLevel Level
	isOverloaded        bool
	wasNewcomer         bool
	// addedDelay is the integral term of the controller. It grows while the queue of an overload is longer than twice
	// overload.TargetDelay, and shrinks otherwise, so the level that a flood needs does not take a long queue.
	addedDelay   time.Duration
	integratedAt time.Duration
	// counts start when the policy was updated, at updatedAt.
	counts    queryCounts
	updatedAt time.Duration
	sample    hotSample
	prefixes  prefixTable
	sampler   sampler
	// lookupBalance is the admitted cost, in refusals, less the suspect queries and the refusals of new networks. While it is
	// low, the lookups are too few to cause the queue, and the quota of a network's cost does not apply.
	lookupBalance balance
	// suspectCredit is the admitted cost, less 2 for each suspect query that only MinQuota has admitted. Without that bound, the
	// start of a flood through thousands of networks would overflow the queue.
	suspectCredit balance
}

// NewGate returns a gate for one worker.
func (p *Policy) NewGate() *Gate {
	p.gateCount.Add(1)
	return &Gate{policy: p, suspectCredit: MaxBalance, sampler: sampler{sampling: Sampling{}, counts: map[Source]sourceCounts{}}}
}

// StartBatch precedes the queries that were taken from queue together.
func (g *Gate) StartBatch(queue Queue, now time.Duration) {
	p := g.policy
	fullness := max(time.Duration(queue.Fill*float64(FullDelay)), p.limit.GetDebt(now))
	delay := max(queue.Delay, fullness)
	if !queue.IsStream {
		delay += g.integrateDelay(max(queue.Delay, p.limit.GetDebt(now)), now)
	}
	g.now, g.level, g.isOverloaded = now, getLevel(delay), false
	// Outside an overload, the kernel filter passes every query until the queues would be half full.
	g.highestLevel = Level(min(queue.Fill-0.5, 0)*float64(FullLevel)) * Level(p.gateCount.Load())
	// Workers without a queue share no written memory, except once in a tick.
	if g.level > 0 || p.standingTime.Load() > 0 || now-g.updatedAt >= tick {
		longestDelay := p.update(delay, 2*fullness >= FullDelay, g.counts, now)
		g.counts, g.updatedAt = queryCounts{}, now
		if g.isOverloaded = p.IsOverloaded(); g.isOverloaded {
			g.highestLevel = max(getLevel(longestDelay), 1)
		}
	}
	if p.state.Level.Load() != int64(g.highestLevel) {
		p.state.Level.Store(int64(g.highestLevel))
	}
}

// integrateDelay updates addedDelay and returns it. One stall of the process counts only in part.
func (g *Gate) integrateDelay(delay, now time.Duration) time.Duration {
	excess, elapsed := min(delay, FullDelay)-2*overload.TargetDelay, now-g.integratedAt
	if excess > 0 {
		elapsed = min(elapsed, overload.TargetDelay)
	}
	g.addedDelay, g.integratedAt = min(max(g.addedDelay+excess*min(elapsed, time.Second)/(2*tick), 0), FullDelay), now
	if !g.isOverloaded {
		g.addedDelay = 0
	}
	return g.addedDelay
}

// Prefetch starts to load the history of client, which is otherwise a cache miss in each call of Admit.
func (g *Gate) Prefetch(client netip.Addr) {
	bucket, _ := g.policy.state.findBucket(client)
	prefetch.Value(bucket)
}

// observe also reads the time of the counters, which another worker may have advanced within the batch.
func (g *Gate) observe(client netip.Addr, flags identity) *Network {
	g.second = g.policy.state.Second.Load()
	return g.policy.state.observe(client, flags, g.isOverloaded)
}

// RecordSigner makes a kernel filter pass the updates of client's network, which has sent a valid signature.
func (g *Gate) RecordSigner(client netip.Addr) { g.observe(client, SignerFlag) }

// IsNetworkProven reports whether a client in this network has proved its address within the last period of the history.
func (g *Gate) IsNetworkProven(client netip.Addr) bool {
	return identity(g.observe(client, 0).Identity.Load())&provenFlag != 0
}

// Admit decides on a query of the current batch.
func (g *Gate) Admit(query *Query) (verdict Verdict, ticket Ticket) {
	g.counts.total++
	network := g.observe(query.Client, query.getFlags())
	g.wasNewcomer = !query.IsExempt && !query.IsStream && !g.policy.state.isEstablished(network)
	if verdict = g.applyWindow(query, network); verdict != Admit {
		return verdict, Ticket{}
	}
	if g.isOverloaded {
		if verdict, ticket = g.applyQuotas(query, network); verdict == UnknownName {
			g.counts.refusedNames++
		}
	}
	if rate := g.policy.maxLookupsPerSecond.Load(); verdict == Admit && rate > 0 {
		interval := time.Second / time.Duration(rate)
		hasToken := g.policy.limit.TryTake(interval, FullDelay+interval, g.now)
		if !hasToken {
			return OverLimit, Ticket{}
		}
		g.level = max(g.level, getLevel(g.policy.limit.GetDebt(g.now)))
	}
	return verdict, ticket
}

// WasNewcomer reports whether the last query of Admit shares the quota of the new networks.
func (g *Gate) WasNewcomer() bool { return g.wasNewcomer }

// applyWindow continues the quota of a network's cost below MinQuota, down to 0 at maxWindowFill. Thousands of networks that are each within
// MinQuota can otherwise exceed the capacity of the members.
func (g *Gate) applyWindow(query *Query, network *Network) Verdict {
	switch {
	case query.WindowFill < 1 || query.IsStream && query.WindowFill < maxWindowFill:
		return Admit
	case query.IsExempt || query.IsStream:
		return OverLimit
	case !g.policy.state.isEstablished(network):
		return UnknownSource
	case float64(network.Cost.get(g.second)) >= MinQuota*(maxWindowFill-query.WindowFill)/(maxWindowFill-1):
		// The window of one group says nothing about the network's other queries.
		if g.level >= MaxGateLevel {
			g.recordSource(query.Client, network, true)
		}
		return OverShare
	}
	return Admit
}

func (g *Gate) applyQuotas(query *Query, network *Network) (Verdict, Ticket) {
	state, names := g.policy.state, g.policy.options.Names
	if !state.isEstablished(network) {
		network = &state.Newcomers
	}
	switch {
	case query.IsExempt || query.IsStream:
	case network == &state.Newcomers && network.Cost.get(g.second) >= max(getQuota(NewcomerWeight*g.level), MinNewcomerQuota):
		g.advanceSample()
		g.lookupBalance.add(-1 << g.sampler.sampling[NewNetworks])
		g.recordSource(query.Client, network, true)
		return UnknownSource, Ticket{}
	case g.lookupBalance.isHigh() && g.exceedsCostQuota(network, g.level):
		// This refusal says nothing about the name, so the sample leaves it out.
		g.recordSource(query.Client, network, true)
		return OverShare, Ticket{}
	default:
		g.recordSource(query.Client, network, false)
	}
	g.advanceSample()
	ticket := Ticket{network, g.findStreamCost(query), !query.IsSplitPoint && names != nil && names.Excludes(query.Key)}
	prefix, isAbsent := query.Prefix, ticket.isExcluded
	if isAbsent && len(query.SplitPointPrefix) > 0 {
		prefix, isAbsent = query.SplitPointPrefix, false
	}
	if g.prefixes.isRandom(prefix, state.HashSeed) || isAbsent {
		return g.judgeSuspect(query, network, UnknownName), ticket
	}
	mark := g.findHotMark(query)
	if mark == nil {
		network.Suspects.add(-2, g.second)
		g.charge(network, ticket.streamCost, 1)
		return Admit, ticket
	}
	verdict := g.judgeSuspect(query, network, HotName)
	if verdict != Admit {
		mark.Store(g.second + HotSeconds)
	}
	return verdict, ticket
}

// exceedsCostQuota is false for State.Newcomers, which has its own quota. A refusal by this one would leave lookupBalance high, so
// a flood of forged addresses would limit every resolver to MinQuota.
func (g *Gate) exceedsCostQuota(network *Network, level Level) bool {
	return network != &g.policy.state.Newcomers && network.Cost.get(g.second) >= max(getQuota(level), MinQuota)
}

// judgeSuspect counts a refused query too, so the networks that carry a flood lose all their suspect queries before others lose one.
func (g *Gate) judgeSuspect(query *Query, network *Network, refusal Verdict) Verdict {
	level, count := SuspectWeight*g.level, network.Suspects.get(g.second)
	if query.IsExempt {
		level = g.level
	}
	if refusal == UnknownName {
		level = max(level, Level(g.policy.state.MinNameLevel.Load()))
	}
	network.Suspects.add(1, g.second)
	if query.IsStream {
		g.charge(network, g.findStreamCost(query), 1)
		return Admit
	}
	g.lookupBalance.add(-1)
	switch {
	case count < getQuota(level):
	case count < MinQuota && g.suspectCredit >= 2:
		g.suspectCredit.add(-2)
	default:
		return refusal
	}
	return Admit
}

// findStreamCost returns nil unless query is from a connection.
func (g *Gate) findStreamCost(query *Query) *Counter {
	if !query.IsStream {
		return nil
	}
	return g.policy.getStreamCost(query.Client)
}

// charge adds cost to network, and to streamCost unless that is nil.
func (g *Gate) charge(network *Network, streamCost *Counter, cost int) {
	g.lookupBalance.add(RefusalsPerLookup * cost)
	g.suspectCredit.add(cost)
	if network.Cost.add(cost, g.second); streamCost != nil {
		streamCost.add(cost, g.second)
	}
}

// RecordAnswer charges an admitted query for the byteCount bytes that it has read and sent. exists says that key has a value.
func (g *Gate) RecordAnswer(key kv.Key, ticket Ticket, exists bool, byteCount int) {
	if ticket.network != nil && byteCount >= bytesPerLookup {
		g.second = g.policy.state.Second.Load()
		g.charge(ticket.network, ticket.streamCost, byteCount/bytesPerLookup)
	}
	if exists && ticket.isExcluded {
		g.policy.options.Names.Add(key)
	}
}

// AdmitInvalid reports whether a request that causes no lookup, such as a malformed one, gets its response.
func (g *Gate) AdmitInvalid(request *Query) bool {
	if !g.isOverloaded {
		return true
	}
	g.advanceSample()
	return g.judgeSuspect(request, g.observe(request.Client, request.getFlags()), Invalid) == Admit
}

// RecordBlocked counts a query that an operator's rule has refused, and that Admit therefore does not see. If those alone
// overload the worker, the socket filter still has to take over the new networks.
func (g *Gate) RecordBlocked(client netip.Addr) {
	if g.counts.total++; !g.isOverloaded {
		return
	}
	g.lookupBalance.add(-1)
	if state := g.policy.state; g.level > LevelStep && !state.isEstablished(g.observe(client, 0)) {
		g.recordSource(client, &state.Newcomers, true)
	}
}

// MayReadStream reports whether the next query of a connection from client may be read now. A connection can wait, so it gives
// way to the longest queue of the front end, and leaves half of its network's quota to UDP. It keeps a share of its
// network's cost, because UDP alone can hold that above the half for the whole overload.
func (g *Gate) MayReadStream(client netip.Addr) bool {
	if !g.isOverloaded {
		return true
	}
	network := g.observe(client, 0)
	return !g.exceedsCostQuota(network, g.highestLevel+LevelStep) ||
		g.policy.getStreamCost(client).get(g.second) < network.Cost.get(g.second)/streamShareDivisor
}

// MayTruncate reports whether a refused query gets a response with TC. A new network proves its address by the retry.
func (g *Gate) MayTruncate(verdict Verdict) bool {
	return verdict == UnknownSource && g.policy.truncations.TryTake(truncationInterval, tick, g.now)
}

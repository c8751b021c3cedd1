// Package admission decides which queries a front end works on when it cannot answer all of them.
//
// It has one rule. While no queue stands, every query is admitted. Otherwise a query is admitted if the recent load of its
// source network is within a quota, and the quota halves with each step by which the queue's delay grows (quota.go). The
// delay therefore settles where the admitted load equals the capacity, which nothing has to estimate. The rule applies to
// three loads, whose quotas fall at different speeds:
//
//  1. A network's suspect queries: those for names that do not exist, are random (prefix.go) or are hot (hot.go), and
//     invalid ones.
//  2. The cost of all new networks together (history.go), whose addresses may be forged.
//  3. The cost of one network, over UDP and TCP.
//
// A flood of unknown names that is far above the capacity gets less than that rule would admit (breaker.go). Of a source whose
// queries are mostly refused for their cost, the sockets pass only a sample (sampling.go).
//
// For example, 100 resolvers start to send random names to a front end that can look up a third of them. Their suspect counts rise
// to thousands, whereas that of an ordinary resolver stays near 0, because each existing name subtracts 2. The quota falls until it
// crosses the former, and then the breaker opens. The flooding resolvers' queries for existing names are not suspect, and are answered.
//
// A front end can have capacity while the members that it reads have none. The congestion window of its reads therefore counts as a
// further queue (Query.WindowFill), so that a query is refused whole, before its first read.
//
// Nothing here decides an answer, reads a clock or draws a random number. A [Policy] is shared by a front end's workers, and
// each has a [Gate].
package admission

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// FullDelay is the delay that a full queue counts as, however quickly it moves.
	FullDelay = 100 * time.Millisecond
	// tick is the period of the policy's upkeep. An overload begins once a queue has stood for that long.
	tick = 100 * time.Millisecond
	// The set of names is polled once for each queriesPerPoll queries, which costs about 1% of their time, and not at all
	// below minRefreshRate queries a second.
	queriesPerPoll, minRefreshRate = 10_000, 200
)

// NameSet is the approximate set of existing names, as keyfilter.Poller is.
type NameSet interface {
	// Excludes reports whether the set has the names of the key's shard, and the key is not among them.
	Excludes(key kv.Key) bool
	Add(key kv.Key)
	RequestRefresh(pollInterval time.Duration)
}

// Options configures a Policy. Only ShardCount is required.
type Options struct {
	ShardCount int
	// HashSeed keys the hash of the history. It must be secret.
	HashSeed uint64
	Names    NameSet
	// MaxLookupsPerSecond, if positive, is a capacity that applies besides the real one.
	MaxLookupsPerSecond int
	// State is zeroed memory that the policy shares with a kernel filter, and GetKernelDrops returns that filter's totals.
	State          *State
	GetKernelDrops func() [VerdictCount]uint64
}

// State is the part of a Policy that a kernel filter uses too. It has no pointers.
type State struct {
	// Level is that of the longest queue, or negative outside an overload. The kernel filter adds 1 for each query that it
	// passes, so it protects a process that gets no time to update this field.
	Level atomic.Int64
	_     [56]byte
	// HashSeed is Options.HashSeed.
	HashSeed uint64
	// MinNameLevel is the lowest weighted level for unknown names. It is 0 unless the breaker is open.
	MinNameLevel atomic.Int64
	// Second is the time of the counters and of the marks. Clock is the history's time in ticks, which stands still in an
	// overload, and Maturity is the age in ticks from which a network is no longer new.
	Second, Clock, Maturity atomic.Uint32
	// ProofCount counts the networks that a proof of their address has made mature.
	ProofCount atomic.Uint32
	_          [16]byte
	// Newcomers has the cost of all new networks, and the suspect queries of those that are not in History.
	Newcomers Network
	// HotKeys and HotShards hold the Second from which a slot is no longer hot.
	HotKeys, HotShards [HotSlotCount]atomic.Uint32
	History            [HistoryBucketCount]HistoryBucket
}

// Policy holds the history and the overload state of one front end. It is safe for concurrent use. Its
// times are those of one monotonic clock that starts at about 0.
type Policy struct {
	options Options
	state   *State
	// limit is the queue that Options.MaxLookupsPerSecond would have, and truncations limits the responses with TC.
	limit, truncations ratelimit.SharedBucket
	// standingTime is a time.Duration. It grows while a queue is above overload.TargetDelay, and shrinks otherwise.
	standingTime        atomic.Int64
	gateCount           atomic.Int32
	maxLookupsPerSecond atomic.Int64
	// streamCosts holds the part of Network.Cost that connections have caused, for each bucket of State.History.
	streamCosts [HistoryBucketCount]Counter

	// mutex guards the fields below, and the changes of standingTime.
	mutex sync.Mutex
	// longestQueue has the longest delay of any queue as its debt.
	longestQueue         ratelimit.Bucket
	updatedAt, tickStart time.Duration
	// counts start at tickStart. kernelDrops are the totals at the end of the last tick of an overload.
	counts      queryCounts
	kernelDrops [VerdictCount]uint64
	breaker     breaker
}

// queryCounts counts the queries that a gate has seen, and those of them with the verdict UnknownName.
type queryCounts struct{ total, refusedNames int }

// NewPolicy returns a policy with an empty history.
func NewPolicy(options Options) *Policy {
	p := &Policy{options: options, state: options.State}
	if p.state == nil {
		p.state = new(State)
	}
	if options.GetKernelDrops == nil {
		p.options.GetKernelDrops = func() (none [VerdictCount]uint64) { return none }
	}
	p.SetMaxLookupsPerSecond(options.MaxLookupsPerSecond)
	p.state.HashSeed = options.HashSeed
	p.state.advanceClock()
	p.state.Level.Store(int64(-FullLevel))
	return p
}

// SetMaxLookupsPerSecond replaces Options.MaxLookupsPerSecond.
func (p *Policy) SetMaxLookupsPerSecond(rate int) { p.maxLookupsPerSecond.Store(int64(rate)) }

// GetState returns the state that filters read.
func (p *Policy) GetState() *State { return p.state }

func (p *Policy) getStreamCost(client netip.Addr) *Counter {
	return &p.streamCosts[p.state.hashNetwork(client)>>16]
}

// IsOverloaded reports whether the quotas applied at the last batch.
func (p *Policy) IsOverloaded() bool { return time.Duration(p.standingTime.Load()) >= tick }

// update records the delay of one queue, and the counts of further queries.
func (p *Policy) update(delay time.Duration, isHalfFull bool, counts queryCounts, now time.Duration) (longestDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now = max(now, p.updatedAt)
	longestDelay = max(p.longestQueue.GetDebt(now), min(delay, FullDelay))
	standingTime, elapsed := time.Duration(p.standingTime.Load()), now-p.updatedAt
	if longestDelay > overload.TargetDelay && elapsed < tick {
		// A stall of the process delays a queue without a lack of capacity, so it counts only in part.
		standingTime += min(elapsed, 2*overload.TargetDelay)
	} else {
		standingTime -= elapsed
	}
	if isHalfFull || p.state.MinNameLevel.Load() > 0 {
		// The queue would overflow before it has stood for a tick, now or when the breaker closes.
		standingTime = max(standingTime, 2*tick)
	}
	p.standingTime.Store(int64(min(max(standingTime, 0), time.Second)))
	p.longestQueue, p.updatedAt = ratelimit.Bucket(now+longestDelay), now
	p.state.Second.Store(uint32(now / time.Second))
	p.counts = queryCounts{p.counts.total + counts.total, p.counts.refusedNames + counts.refusedNames}
	if now-p.tickStart >= tick {
		p.endTick(now)
	}
	return longestDelay
}

func (p *Policy) endTick(now time.Duration) {
	names, queryRate := p.options.Names, float64(p.counts.total)/(now-p.tickStart).Seconds()
	switch {
	case names == nil:
	case p.IsOverloaded():
		names.RequestRefresh(0)
	case queryRate >= minRefreshRate:
		names.RequestRefresh(time.Duration(queriesPerPoll / queryRate * float64(time.Second)))
	}
	if p.IsOverloaded() {
		p.addKernelDrops()
	} else if p.counts.total > 0 {
		p.state.advanceClock()
	}
	var minNameLevel Level
	if p.breaker.update(p.counts, p.tickStart, now) {
		minNameLevel = openNameLevel
	}
	p.state.MinNameLevel.Store(int64(minNameLevel))
	p.tickStart, p.counts = now, queryCounts{}
}

func (p *Policy) addKernelDrops() {
	drops := p.options.GetKernelDrops()
	for verdict := range VerdictCount {
		p.counts.total += int(drops[verdict] - p.kernelDrops[verdict])
	}
	p.counts.refusedNames += int(drops[UnknownName] - p.kernelDrops[UnknownName])
	p.kernelDrops = drops
}

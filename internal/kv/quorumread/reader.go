package quorumread

import (
	"cmp"
	"time"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
)

const (
	// MaxLookups bounds the unfinished lookups of a Reader, and so its memory; Start refuses more.
	MaxLookups = 16384
	// shardWindow bounds the reads in flight per shard, so that a shard without a quorum, or one that is
	// flooded, leaves capacity for the others. A read that finds no room is shed after maxQueueDelay.
	// If Config.Timeout exceeds DefaultTimeout, no resolver waits for the read, and it may queue for the difference.
	shardWindow   = 1024
	maxQueueDelay = 100 * time.Millisecond
	// maxLookupsForSilentGroups is the number of unfinished lookups from which a group with three silent members gets only
	// one read for each shard, which notices its return. Its shards' windows can together exceed MaxLookups.
	maxLookupsForSilentGroups = MaxLookups / 4
	// timerResolution is the least time between scans for timeouts.
	timerResolution = 500 * time.Microsecond
	// recentReadCount is the size of the table through which lookups find a queued read of their key.
	recentReadCount = 512
)

// recentRead is a cell of a direct-mapped table. A collision costs only the sharing of a read.
type recentRead struct {
	tag uint64
	// read may since have been sent, freed or reused.
	read *read
}

// sharedState is common to the parts of a Reader in a cell (cell.go).
type sharedState struct {
	counters Counters
	// now is the time that was passed to the current call.
	now      MonotonicTime
	sequence Sequence
	// ownLookupCount is the part of lookupCount with roleFrontEnd.
	lookupCount, ownLookupCount int
	// limitedAt is the last time at which a closed window has measured a read.
	limitedAt      MonotonicTime
	stallAllowance time.Duration
	// lastSendOrder is the highest read.sendOrder.
	lastSendOrder uint64
	// deferrals is nil outside a cell.
	deferrals *deferralSet
	// values holds the values that were read in a cell, each with its version (cached.go).
	values         valuecache.Cache
	neighborBudget ratelimit.Bucket
	pendingKeys    pendingKeyTable
}

// Reader runs the quorum reads of one read loop. It is not safe for concurrent use.
// After any calls of Start, StartRelay, HandleResponse and Tick, the caller calls Flush and then GetDeadline.
type Reader struct {
	*sharedState
	config Config
	// In a cell, the outer part has cell and neighbor, and those have core.
	cell, neighbor, core *Reader

	reads readSet
	// queue holds the reads that are not sent yet, oldest first.
	queue []*read
	// heldBytes sums the large replies that the unfinished reads have received.
	heldBytes   int
	heldByGroup map[[kv.GroupSize]*peer]*groupCharge
	recentReads [recentReadCount]recentRead
	// timeoutAt is a lower bound of dueAt over the active reads; retryAt is the same for the queue.
	timeoutAt, retryAt MonotonicTime

	// routes is indexed by shard, and domains by slot.
	routes  []*route
	peers   map[kv.ServerID]*peer
	domains [kv.GroupSize]health
	// preferredSlot starts the order in which a process that is not a member chooses healthy members.
	preferredSlot kv.Slot
	// flushID identifies the running call of flushQueue, or is 0.
	flushID uint64
	// hedge covers the requests of a quorum read.
	hedge  hedgeEstimator
	window congestionWindow
	// groupWindows lists the windows of the groups.
	groupWindows []*groupWindow
	queueing     queueingMeter
	forwarder    forwarder
	// delayLimitedAt is the time of the last response that was passed to hedge.limitDelay.
	delayLimitedAt MonotonicTime
	// nextProbeCount is the value of CountLookups from which the next probe may be sent.
	nextProbeCount uint64

	// These are reused arguments of Output.
	request  Request
	response Response
	result   Result
	decoder  coreread.Decoder
}

// NewReader returns an idle Reader.
func NewReader(config Config) *Reader {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	return newReader(config, &sharedState{values: valuecache.Cache{MaxSize: config.CacheSize}})
}

func newReader(config Config, shared *sharedState) *Reader {
	q := &Reader{
		sharedState: shared, config: config, peers: make(map[kv.ServerID]*peer), hedge: hedgeEstimator{delay: initialHedgeDelay},
		heldByGroup: make(map[[kv.GroupSize]*peer]*groupCharge),
	}
	q.forwarder = forwarder{reader: q, hedge: hedgeEstimator{delay: 2 * initialHedgeDelay}, meanDatagramGap: time.Millisecond}
	return q
}

// GetCounters returns the totals since NewReader.
func (q *Reader) GetCounters() *Counters { return &q.counters }

// GetLookupCount returns the number of unfinished lookups.
func (q *Reader) GetLookupCount() int { return q.lookupCount }

// GetQueueLength returns the number of reads that wait for Flush.
func (q *Reader) GetQueueLength() int {
	if q.cell != nil {
		return len(q.queue) + len(q.cell.queue) + len(q.neighbor.queue)
	}
	return len(q.queue)
}

// IsActive reports whether a response to the request with id can still have an effect.
func (q *Reader) IsActive(id RequestID) bool { return q.selectByID(id).reads.find(id) != nil }

func (q *Reader) getActiveCount() int { return len(q.reads.active) }

// GetDeadline returns when Tick and Flush must next be called, or 0 if the Reader is idle.
func (q *Reader) GetDeadline() MonotonicTime {
	if q.cell != nil {
		return GetEarlier(GetEarlier(q.getOwnDeadline(), q.cell.getOwnDeadline()), GetEarlier(q.neighbor.getOwnDeadline(), q.deferrals.dueAt))
	}
	return q.getOwnDeadline()
}

func (q *Reader) getOwnDeadline() MonotonicTime {
	if len(q.reads.active) == 0 {
		return q.retryAt
	}
	return GetEarlier(q.timeoutAt, q.retryAt)
}

// Start queues a lookup of key for the next Flush. It returns false at MaxLookups.
func (q *Reader) Start(now MonotonicTime, key kv.Key, token uint64) bool {
	q.now = now
	return q.selectByKey(key).addWaiter(key, waiter{token: token})
}

// addWaiter lets w share a queued read of key. It must not join one that was sent, because a member may have
// replied before a write that was acknowledged before w arrived.
func (q *Reader) addWaiter(key kv.Key, w waiter) bool {
	if q.lookupCount == MaxLookups {
		q.counters[CountShed]++
		return false
	}
	if q.lookupCount++; w.role == roleFrontEnd {
		q.ownLookupCount++
	}
	q.counters[CountLookups]++
	tag := getKeyTag(key)
	recent := &q.recentReads[tag%recentReadCount]
	r := recent.read
	if recent.tag == tag && r != nil && r.key == key && len(r.waiters) > 0 && r.phase == phaseQueued {
		q.counters[CountShared]++
	} else {
		r = q.enqueueRead(key)
		*recent = recentRead{tag, r}
	}
	r.waiters, r.role = append(r.waiters, w), max(r.role, w.role)
	r.needsHint = r.needsHint || w.needsHint
	return true
}

func (q *Reader) enqueueRead(key kv.Key) *read {
	r := q.reads.allocate()
	q.values.PrefetchIndex(key)
	r.key, r.readState = key, readState{startedAt: q.now}
	q.queue = append(q.queue, r)
	return r
}

// Flush sends the queued reads, except those that wait for a route, a window or the pacing of their relay.
func (q *Reader) Flush(now MonotonicTime) {
	q.now = now
	if q.cell == nil {
		q.flushQueue()
		return
	}
	q.cell.flushQueue()
	queueLength := len(q.cell.queue)
	q.neighbor.flushQueue()
	if q.flushQueue(); len(q.cell.queue) != queueLength {
		// Output.Complete has started a lookup.
		q.cell.retryAt = now
	}
}

func (q *Reader) flushQueue() {
	now := q.now
	q.retryAt = 0
	if len(q.queue) == 0 {
		return
	}
	if now.Sub(q.delayLimitedAt) >= DefaultTimeout {
		// With a hedge delay above the timeout, a read asks only its first servers. If those are down, no response limits it.
		q.hedge.limitDelay(0)
	}
	// The oldest read prefers its data fragments. The others prefer the same members, which keeps
	// datagrams few and full, while the load still rotates over the group.
	q.preferredSlot = kv.Slot((kv.GroupSize - q.queue[0].key.FragmentIndex(0)) % kv.GroupSize)
	keptCount := 0
	q.flushID = q.lastSendOrder + 1
	// Output.Complete may append to the queue.
	for i := 0; i < len(q.queue); i++ {
		r := q.queue[i]
		if q.isInCell() && i+1 < len(q.queue) {
			q.values.PrefetchRecord(q.queue[i+1].key)
		}
		if r.sendOrder == 0 && now.Sub(r.startedAt) >= DefaultTimeout/2 {
			// This process was suspended since the last Flush, and the query may have arrived only afterwards.
			r.startedAt = now
		}
		retryAt := q.trySend(r)
		switch {
		case retryAt == 0:
		case r.route == nil && now.Sub(r.startedAt) >= q.config.Timeout:
			q.completeWithError(r, CountNoQuorum, kv.ErrNoQuorum)
		case r.route != nil && r.dueAt == 0 && now.Sub(r.startedAt) >= max(maxQueueDelay, q.config.Timeout-DefaultTimeout):
			q.reportPending(r, roleCombiner)
			q.completeWithError(r, CountShed, kv.ErrOverloaded)
		default:
			q.queue[keptCount] = r
			keptCount++
			q.retryAt = GetEarlier(q.retryAt, retryAt)
		}
	}
	clear(q.queue[keptCount:])
	q.queue, q.flushID = q.queue[:keptCount], 0
}

// trySend starts the first round of a queued read, or fails it, and returns 0, or else returns when to try again.
func (q *Reader) trySend(r *read) (retryAt MonotonicTime) {
	if q.now < r.dueAt {
		return r.dueAt
	}
	q.lastSendOrder++
	r.route, r.dueAt, r.sendOrder = q.findRoute(r.key), 0, q.lastSendOrder
	if r.route == nil && q.isInCell() {
		q.deferrals.addLookups(r)
		q.releaseRead(r)
		return 0
	}
	if r.route != nil && !q.isInCell() && r.route.activeCount > 0 && q.lookupCount > maxLookupsForSilentGroups && !q.mayWait() &&
		q.isGroupSilentFor(r.route, recoveryHedgeDelay) {
		q.completeWithError(r, CountNoQuorum, kv.ErrNoQuorum)
		return 0
	}
	if r.route != nil && (r.role == roleFrontEnd || q.isInCell()) {
		isFull := q.getGroupFill(r.route.window) >= maxGroupFill
		if (isFull || q.now < r.route.window.detour.until) && q.isInCell() && !q.isNeighbor() && q.moveToNeighbor(r) {
			return 0
		}
		if isFull {
			q.completeWithError(r, CountShed, kv.ErrOverloaded)
			return 0
		}
	}
	if r.route == nil || r.route.activeCount >= shardWindow || q.mayWait() && q.getCommonFill() >= 1 {
		return q.now.Add(minHedgeDelay)
	}
	slot, isForwarded := q.forwarder.chooseFirstHop(r)
	r.dueAt = q.forwarder.takePacing(r, slot, isForwarded)
	if r.dueAt != 0 {
		q.counters[CountPaced]++
		return r.dueAt
	}
	if r.role != roleFrontEnd {
		q.scheduleNotice(r)
	}
	if isForwarded {
		q.forwarder.forwardRead(r, slot)
		return 0
	}
	if q.isFirstCellRead(r) && !r.wasCounted {
		q.counters[CountCellReads]++
		r.wasCounted = true
		if q.pendingKeys.contains(r.key, q.now) && q.tryForwardPending(r, q.rankMembers(r.route).healthy) {
			q.counters[CountPendingReads]++
			return 0
		}
	}
	q.startRound(r, round{phase: phaseReading})
	return 0
}

// isGroupSilentFor reports whether no quorum of route is left without the members that have ignored its requests for longer than duration.
func (q *Reader) isGroupSilentFor(route *route, duration time.Duration) bool {
	silentCount := 0
	for _, p := range &route.peers {
		if p.unansweredSince != 0 && q.now.Sub(p.unansweredSince) > duration {
			silentCount++
		}
	}
	return silentCount > kv.GroupSize-kv.Quorum
}

// findRoute returns the newest route of key, or nil. A route's group never changes.
func (q *Reader) findRoute(key kv.Key) *route {
	if q.isInCell() {
		return q.findCellRoute(key)
	}
	shard, group, ok := q.config.Router.Route(key)
	if !ok {
		return nil
	}
	known := q.getRouteEntry(shard)
	if *known == nil || (*known).group != group {
		*known = q.newRoute(shard, group)
		(*known).homeEpoch, (*known).stable, (*known).window = group.Epoch, &stableHistory{}, q.getGroupWindow((*known).peers[0])
	}
	return *known
}

func (q *Reader) getRouteEntry(shard kv.ShardID) **route {
	if int(shard) >= len(q.routes) {
		q.routes = append(q.routes, make([]*route, int(shard)+1-len(q.routes))...)
	}
	return &q.routes[shard]
}

func (q *Reader) newRoute(shard kv.ShardID, group kv.Group) *route {
	created := &route{shard: shard, group: group}
	for slot, server := range group.Servers {
		if q.peers[server] == nil {
			q.peers[server] = &peer{server: server, domain: kv.Slot(slot)}
		}
		created.peers[slot] = q.peers[server]
		if server == q.config.LocalServer {
			created.local = kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	return created
}

// Prefetch makes the following calls of HandleResponse for up to PrefetchBatchSize responses faster.
// It passes to prefetchLookup the tokens of the lookups that they are likely to complete.
func (q *Reader) Prefetch(responses []Response, prefetchLookup func(token uint64)) {
	if len(responses) < 2 {
		return
	}
	// The responses of one datagram are all from the cell or all from the core.
	if q = q.selectByID(responses[0].ID); len(q.reads.active) == 0 {
		return
	}
	for i := range responses {
		if r := *q.reads.getCell(responses[i].ID); r != nil {
			prefetch.Value(r)
		}
	}
	for i := range responses {
		if r := q.reads.find(responses[i].ID); r != nil && (r.attemptCount > 0 || r.counted.Count() == kv.Quorum-1) {
			for j := range min(len(r.waiters), PrefetchBatchSize) {
				if r.waiters[j].role == roleFrontEnd {
					prefetchLookup(r.waiters[j].token)
				}
			}
		}
	}
}

// HandleResponse processes a response from server. It copies what it keeps.
// Late, duplicate and unsolicited responses have no effect on any result.
func (q *Reader) HandleResponse(now MonotonicTime, server kv.ServerID, response *Response) {
	q.now = now
	q.selectByID(response.ID).handleResponse(server, response)
}

func (q *Reader) handleResponse(server kv.ServerID, response *Response) {
	r := q.reads.find(response.ID)
	if r == nil {
		q.measureResponse(q.peers[server], response)
		return
	}
	if response.ID&forwardBit != 0 {
		q.forwarder.handleResponse(r, server, response)
		return
	}
	slot, isMember := r.route.group.FindSlot(server)
	if !isMember {
		return
	}
	q.measureResponse(r.route.peers[slot], response)
	if (r.requested &^ r.counted).Contains(slot) {
		q.handleMemberResponse(r, slot, response)
	}
}

func (q *Reader) handleMemberResponse(r *read, slot kv.Slot, response *Response) {
	if response.Status == StatusTooLarge || response.Status == StatusFragment && r.needsCopies {
		if response.ExceedsRelayLimit && q.deferrals != nil && !q.isInCell() {
			q.deferrals.refuseRequesters(r.key)
		}
		q.handleTooLarge(r, slot, response.SentAt)
		return
	}
	r.substituted &^= kv.MakeSlotSet(slot)
	if response.Status == StatusFragment {
		r.substituted |= kv.MakeSlotSet(slot)
	}
	r.pending &^= kv.MakeSlotSet(slot)
	r.streaming &^= kv.MakeSlotSet(slot)
	switch server := r.route.group.Servers[slot]; {
	case r.acceptResponse(slot, response):
		r.route.avoidUntil[slot] = 0
		q.countResponse(r, slot, response)
	case response.Status == StatusStreamFailed:
		q.failOver(r)
	case !response.hasMemberReply():
		r.route.avoidUntil[slot] = q.now.Add(avoidDuration)
		q.domains[slot].recordTimeout(r.sentAt[slot])
		q.reportStaleRoute(r.route, server, 0)
		q.failOver(r)
	default:
		q.reportStaleRoute(r.route, server, response.Epoch)
		q.failOver(r)
	}
}

func (q *Reader) measureResponse(p *peer, response *Response) {
	if p == nil {
		return
	}
	p.heardAt, p.unansweredSince = q.now, 0
	if response.SentAt == 0 && response.Status != StatusStreamFailed {
		p.streamUnansweredSince = 0
	}
	if response.SentAt <= p.answeredSentAt || response.SentAt > q.now {
		return
	}
	isLossy := p.unhealthySince != 0 && p.lossRate != 0
	p.recordResponse(q.now, response.SentAt)
	if isLossy {
		// Only further responses can show that the losses have ended, so probes are frequent again.
		p.unhealthySince = q.now
		p.limitDecay(response.SentAt)
	}
	if response.Status != StatusUnavailable && p.server != q.config.LocalServer {
		q.domains[p.domain].recordResponse(q.now, response.SentAt)
		q.hedge.limitDelay(q.now.Sub(response.SentAt))
		q.delayLimitedAt = q.now
		policy := &q.forwarder.policy
		q.queueing.recordResponse(q.now, response.SentAt, policy.IsEnabled || policy.IsInCell || p.domain == policy.Domain)
	}
}

// measureQuorum is called for the response that completes a quorum.
func (q *Reader) measureQuorum(r *read, sentAt MonotonicTime) {
	// A write-back may need only the local member, and so says nothing about the distance of a quorum.
	if r.phase == phaseWritingBack {
		return
	}
	q.hedge.addRound(q.now, q.now.Sub(r.roundStartedAt))
	q.hedge.addSample(sentAt, q.now.Sub(sentAt))
	q.measureWindows(r)
}

// Tick handles the timeouts that are due. Responses that have arrived should be handled first.
func (q *Reader) Tick(now MonotonicTime) {
	q.now = now
	q.handleTimeouts()
	if q.cell != nil {
		q.cell.handleTimeouts()
		q.neighbor.handleTimeouts()
		q.deferrals.tick()
	}
}

func (q *Reader) handleTimeouts() {
	now := q.now
	if now < q.timeoutAt {
		return
	}
	q.timeoutAt = 0
	// Handling a read moves only the last one, which is already visited, into its position.
	for i := len(q.reads.active) - 1; i >= 0; i-- {
		r := q.reads.active[i]
		if r.noticeAt != 0 && now >= r.noticeAt {
			q.notifyRequesters(r)
		}
		switch {
		case now < r.dueAt:
			q.timeoutAt = GetEarlier(q.timeoutAt, GetEarlier(r.dueAt, r.noticeAt))
		case now.Sub(r.startedAt) >= q.config.Timeout:
			q.completeWithError(r, CountNoQuorum, kv.ErrNoQuorum)
		case now.Sub(r.roundStartedAt) < q.stallAllowance/2:
			q.setTimeout(r, r.roundStartedAt.Add(q.stallAllowance/2))
		default:
			q.measureOverdue(r)
			q.handleTimeout(r)
		}
	}
	if q.timeoutAt != 0 {
		q.timeoutAt = max(q.timeoutAt, now.Add(timerResolution))
	}
}

func (q *Reader) setTimeout(r *read, dueAt MonotonicTime) {
	r.dueAt = min(dueAt, r.startedAt.Add(q.config.Timeout))
	if len(q.reads.active) == 1 {
		q.timeoutAt = 0
	}
	q.timeoutAt = GetEarlier(q.timeoutAt, GetEarlier(r.dueAt, r.noticeAt))
}

func (q *Reader) completeWithError(r *read, counter Counter, err error) {
	q.counters[counter] += uint64(len(r.waiters))
	q.result = Result{Err: err}
	q.releaseRead(r)
}

// completeWithValue completes r with value, which is nil if the key does not exist.
func (q *Reader) completeWithValue(r *read, value []byte, version kv.Index) {
	q.setResult(r.route, &r.summary, value, version)
	if q.deferrals != nil && len(q.deferrals.all) > 0 {
		q.deferrals.handleResult(q, r)
	}
	q.releaseRead(r)
}

// releaseRead passes q.result to the waiters of r, and frees r.
func (q *Reader) releaseRead(r *read) {
	q.reads.deactivate(r)
	waiters := r.waiters
	r.waiters = waiters[:0]
	q.lookupCount -= len(waiters)
	q.releaseLargeReplies(r)
	for i := range waiters {
		q.completeWaiter(&waiters[i], r)
	}
	r.route, r.combiners = nil, nil
	q.reads.release(r)
}

// completeWaiter passes q.result, that of r, to w.
func (q *Reader) completeWaiter(w *waiter, r *read) {
	if q.result.Snapshot = 0; r != nil && r.route != nil {
		q.result.Snapshot = r.route.generation.GetSnapshot()
	}
	if w.role != roleFrontEnd {
		q.respondToRequester(w, r)
	} else {
		q.ownLookupCount--
		q.config.Output.Complete(w.token, &q.result)
	}
}

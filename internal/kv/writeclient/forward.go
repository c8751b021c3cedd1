// Package writeclient delivers a front end's writes to the leaders of their shards. It resends a write
// under one request ID until it is acknowledged, so that a change of leader neither fails it nor
// applies it twice. Each request carries the write's deadline, after which no leader appends it, wherever it
// has waited. It performs no I/O: time and the network are inputs.
package writeclient

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
	"github.com/stripedns/stripedns/internal/kv/leadership"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

const (
	// firstResendDelay grows by half with each resend, up to maxResendFactor times.
	firstResendDelay = 60 * time.Millisecond
	maxResendFactor  = 2
	// Between distant sites or under load, no resend comes before twice the mean latency of the last
	// latencySmoothing writes, up to maxAdaptiveResendDelay.
	latencySmoothing       = 16
	maxAdaptiveResendDelay = 300 * time.Millisecond
	// relayResendCount is the resend from which a follower is also asked to relay the write.
	relayResendCount = 2
	// maxLeaderChanges is explained at pendingWrite.mayFollowLeader.
	maxLeaderChanges = 2
	// A publication or a pin goes to every shard at once, and each resend wakes 3 servers. Its resend
	// delay is at least broadcastResendSpacing for each write in flight, up to maxBroadcastResendDelay,
	// so that resends do not overload a large fleet that is merely slow.
	broadcastResendSpacing  = 500 * time.Microsecond
	maxBroadcastResendDelay = time.Second
	// timeout ends a write. A shard remembers request IDs for longer than timeout plus hintLifetime.
	timeout = 4 * time.Second
	// hintLifetime is how long a leader's applied index may serve as shard.Request.Since.
	hintLifetime = time.Second
	// bulkFactor stretches the timeout of a WriteLoad, and the resend delay of a bulk one, which queues behind others of its size.
	bulkFactor = 10
	// catalogTimeout replaces timeout in the catalog shard. Its commands queue behind the loads of imports on the same
	// servers, and one unknown outcome fails a whole import. A resend that outlasts the request IDs is refused as expired.
	catalogTimeout = 12 * time.Second
	// maxPending bounds the writes in flight. Further ones fail with kv.ErrOverloaded.
	maxPending = 65536
	// maxDatagramItems is the number of results of kv.MaxOutputSize that fit a datagram.
	maxDatagramItems = 8
)

var errBusy = errors.New("too many concurrent updates of large stripes")

// refusalError is a leader's refusal of one send of a write. It matches kv.ErrUnknownOutcome, because
// another send of the write may have been accepted.
type refusalError struct {
	shard kv.ShardID
	cause error
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("shard %d refused the write: %v", e.shard, e.cause)
}

func (e *refusalError) Unwrap() []error { return []error{e.cause, kv.ErrUnknownOutcome} }

// Options connects a Forwarder to the world.
type Options struct {
	ShardCount int
	// GetGroup returns the newest known group of a shard.
	GetGroup func(kv.ShardID) kv.Group
	// Send hands an encoded shard.Request to the network, which may lose or duplicate it.
	Send func(to kv.ServerID, payload []byte)
	// SendOverTLS, unless nil, replaces Send for the writes to the catalog shard, and for those whose
	// result may not fit a datagram.
	SendOverTLS func(to kv.ServerID, payload []byte)
	// GetWallTime returns the time in which leaders are told the deadlines of writes.
	GetWallTime func() time.Time
	// SharesLeaders returns the argument of leadership.ListPreferredSlots.
	SharesLeaders func() bool
	// OnStaleGroup is called when server shows that the known group of a shard is old. It must
	// not block or call the Forwarder.
	OnStaleGroup func(shard kv.ShardID, server kv.ServerID, epoch kv.Epoch)
	// Random must be seeded unpredictably: request IDs have to be unique in the cluster.
	Random *rand.Rand
}

// Forwarder holds the writes in flight. It is not safe for concurrent use.
type Forwarder struct {
	options Options
	pending map[kv.RequestID]*pendingWrite
	timers  timerHeap
	hints   map[kv.ShardID]*hint
	// clockOffsets holds, for each server, a lower bound of the Unix millisecond on its clock at the time 0 of the Forwarder.
	clockOffsets map[kv.ServerID]int64
	// progress holds the last acknowledgement of each server.
	progress map[kv.ServerID]leaderProgress
	// latency is the moving average of the time to an acknowledgement.
	latency time.Duration
	// leaderLostAt is when a write last had to time out to find that its leader was replaced, or 0. Other shards have
	// probably lost their leaders too, so a hint from before then is not trusted.
	leaderLostAt time.Duration
}

// leaderProgress tells a write that waits in a long queue from one that was lost.
type leaderProgress struct {
	acknowledgedAt time.Duration
	// newestStart is the latest pendingWrite.startedAt among the acknowledged writes.
	newestStart time.Duration
}

// hint is what the last responses said of a shard.
type hint struct {
	leader kv.ServerID
	// applied was the leader's index at respondedAt; 0 if no leader has responded.
	applied     kv.Index
	respondedAt time.Duration
	// relay, unless 0, is a follower that passes requests on, because the leader does not answer
	// directly. It last did so at directAt, and was last probed at probedAt.
	relay              kv.ServerID
	directAt, probedAt time.Duration
	// checkedAt is when other members were last asked for the leader without a timeout.
	checkedAt time.Duration
	// Other members are next asked after a timeout from searchDueAt on. searchCount counts those searches.
	searchDueAt time.Duration
	searchCount int
	// writes holds the shard's writes in flight. They were last sent to confirmedTarget, or follow a later hint.
	writes          list.List
	confirmedTarget kv.ServerID
}

func (h *hint) getTarget() kv.ServerID { return cmp.Or(h.relay, h.leader) }

// recordResponse takes a leader's response, which server has sent or relayed.
func (h *hint) recordResponse(now time.Duration, server kv.ServerID, response *shard.Response) {
	h.leader, h.applied, h.respondedAt = cmp.Or(response.Leader, server), max(h.applied, response.Applied), now
	if h.leader == server {
		h.relay, h.directAt = 0, now
	} else if now-h.directAt >= relayResendCount*firstResendDelay {
		h.relay = server
	}
}

type pendingWrite struct {
	id    kv.RequestID
	shard kv.ShardID
	write kv.Write
	done  func(kv.WriteResult)
	// payload is nil until the shard's applied index is known. Until then only probes are sent.
	payload []byte
	// since and fence are the fields of the shard.Request in payload, whose Deadline is for the clock of payloadLeader.
	since, fence  kv.Index
	payloadLeader kv.ServerID
	// wallDeadline is the Unix millisecond of deadline on this process's clock.
	wallDeadline int64
	// adoptedDeadline replaces it for adoptedLeader, whose clock is ahead.
	adoptedDeadline int64
	adoptedLeader   kv.ServerID
	// target is the presumed leader at the last send, which was at sentAt.
	target      kv.ServerID
	sentAt      time.Duration
	resendCount int
	// silentLeader is the presumed leader at the first timeout, or 0.
	silentLeader kv.ServerID
	// redirectCount and leaderChangeCount are the numbers of immediate resends since the last timer, after answers of followers and of leaders.
	redirectCount, leaderChangeCount int
	resendAt, deadline, startedAt    time.Duration
	heapIndex                        int
	// element is its position in hint.writes.
	element *list.Element
}

// New returns an idle Forwarder.
func New(options Options) *Forwarder {
	return &Forwarder{
		options: options, pending: map[kv.RequestID]*pendingWrite{}, hints: map[kv.ShardID]*hint{},
		clockOffsets: map[kv.ServerID]int64{}, progress: map[kv.ServerID]leaderProgress{},
	}
}

// Submit starts write. done is called exactly once, during this or a later call, and must not call
// the Forwarder. The data of write must stay unchanged until then.
func (f *Forwarder) Submit(now time.Duration, write kv.Write, done func(kv.WriteResult)) {
	if err := shard.ValidateWrite(&write); err != nil {
		done(kv.WriteResult{Err: err})
		return
	}
	if len(f.pending) >= maxPending {
		done(kv.WriteResult{Err: fmt.Errorf("%d writes are in flight: %w", maxPending, kv.ErrOverloaded)})
		return
	}
	w := &pendingWrite{id: f.newRequestID(), shard: write.GetShard(f.options.ShardCount), write: write, done: done}
	wallTime, remaining := f.options.GetWallTime(), timeout
	if write.Kind == kv.WriteLoad {
		remaining *= bulkFactor
	}
	if w.shard == kv.CatalogShard {
		remaining = max(remaining, catalogTimeout)
	}
	if !write.Deadline.IsZero() {
		remaining = min(remaining, write.Deadline.Sub(wallTime))
	}
	if remaining <= 0 {
		done(kv.WriteResult{Err: fmt.Errorf("%w: write not sent: %w", kv.ErrOverloaded, context.DeadlineExceeded)})
		return
	}
	w.startedAt, w.deadline, w.wallDeadline = now, now+remaining, wallTime.Add(remaining).UnixMilli()
	if write.Kind == kv.WriteEvaluate && write.IdempotencyKey.Expiry != 0 && !write.IdempotencyKey.IsCheck || !write.IsLogged() {
		// The receipt outlasts the request ID and recognizes a late resend, so the write needs no probe. A pause is never logged.
		w.since = math.MaxUint64
	}
	f.pending[w.id] = w
	w.resendAt = min(now+f.getResendDelay(w), w.deadline)
	heap.Push(&f.timers, w)
	f.sendToLeader(now, w)
	h := f.getHint(w.shard)
	if w.element = h.writes.PushBack(w); max(h.respondedAt, h.checkedAt) < f.leaderLostAt {
		h.checkedAt = now
		f.checkLeader(w)
	}
}

// newRequestID mixes the time into a random ID, because a process that is resumed from a memory snapshot draws the
// same numbers again. A leader would acknowledge a write with a repeated ID without applying it.
func (f *Forwarder) newRequestID() kv.RequestID {
	id := NewID(f.options.Random)
	binary.LittleEndian.PutUint64(id[8:], binary.LittleEndian.Uint64(id[8:])^uint64(f.options.GetWallTime().UnixNano()))
	return id
}

// NewID draws a request ID from random.
func NewID(random *rand.Rand) (id kv.RequestID) {
	for i := 0; i < len(id); i += 8 {
		binary.LittleEndian.PutUint64(id[i:], random.Uint64())
	}
	return id
}

// Receive handles an encoded shard.Response from server. It fails only if that is malformed.
func (f *Forwarder) Receive(now time.Duration, server kv.ServerID, payload []byte) error {
	response, err := shard.DecodeResponse(payload)
	if err != nil {
		return err
	}
	if response.LeaderTime != 0 {
		f.clockOffsets[response.Leader] = response.LeaderTime - now.Milliseconds()
	}
	w := f.pending[response.ID]
	if w == nil {
		return nil
	}
	if response.Epoch > f.options.GetGroup(w.shard).Epoch || (response.Applied == 0 && w.resendCount > 0) {
		f.options.OnStaleGroup(w.shard, server, response.Epoch)
	}
	h := f.getHint(w.shard)
	if response.Kind != shard.NotLeader {
		if h.recordResponse(now, server, response); response.Applied == h.applied && h.getTarget() != h.confirmedTarget {
			f.redirectOthers(now, w)
		}
		if response.Kind == shard.Acknowledged && w.silentLeader != 0 && w.silentLeader != h.leader {
			f.leaderLostAt = now
		}
	}
	switch result := response.Result; response.Kind {
	case shard.Acknowledged:
		if w.write.Kind != kv.WriteLoad && w.write.IsLogged() {
			f.latency += (min(now-w.startedAt, maxAdaptiveResendDelay) - f.latency) / latencySmoothing
			f.progress[server] = leaderProgress{acknowledgedAt: now, newestStart: max(f.progress[server].newestStart, w.startedAt)}
		}
		f.finish(w, evaluation.ParseResult(w.write.Kind, kv.WriteResult{
			Outcome: result.Outcome, Version: result.Version, CatalogVersion: result.CatalogVersion, Output: result.Output,
		}))
	case shard.Busy:
		f.finish(w, kv.WriteResult{Err: &refusalError{w.shard, errBusy}})
	case shard.MayBeLost:
		f.finish(w, kv.WriteResult{Err: &refusalError{w.shard, kv.ErrMayBeLost}})
	case shard.DiskFull:
		f.finish(w, kv.WriteResult{Err: &refusalError{w.shard, fmt.Errorf("%w, or not enough memory", kv.ErrDiskFull)}})
	case shard.Late:
		f.adoptLeaderClock(now, w, h.leader, result.Output)
	case shard.Leading:
		if w.payload == nil {
			f.sendToLeader(now, w)
		} else if w.mayFollowLeader(h) {
			w.leaderChangeCount++
			f.sendToLeader(now, w)
		}
	case shard.NotLeader:
		f.redirect(now, w, server, response.Leader)
	default:
		if response.Kind == shard.Expired && w.write.Kind == kv.WriteLoad {
			f.renew(now, w)
			return nil
		}
		f.finish(w, kv.WriteResult{Err: fmt.Errorf("shard %d, response kind %d: %w", w.shard, response.Kind, kv.ErrUnknownOutcome)})
	}
	return nil
}

// renew sends an expired load as a new request. Loading twice is harmless, as long as no copy is
// applied after the acknowledgement.
func (f *Forwarder) renew(now time.Duration, w *pendingWrite) {
	delete(f.pending, w.id)
	w.id, w.payload, w.fence, w.since = f.newRequestID(), nil, max(w.fence, w.since+1), 0
	f.pending[w.id] = w
	f.sendToLeader(now, w)
}

// redirect follows a member's hint, but only a few times between two timers, because members that
// disagree during an election point at each other.
func (f *Forwarder) redirect(now time.Duration, w *pendingWrite, server, leader kv.ServerID) {
	if leader == 0 || leader == server || leader == w.target || w.redirectCount >= 2 {
		return
	}
	w.redirectCount++
	h := f.getHint(w.shard)
	h.leader, h.relay = leader, 0
	f.sendToLeader(now, w)
}

// mayFollowLeader reports whether w is sent at once to the target that a leader's response has named. A deposed leader and its
// successor may both answer, and each resend draws a further response, so their number is bounded between two timers.
func (w *pendingWrite) mayFollowLeader(h *hint) bool {
	return w.target != h.getTarget() && w.leaderChangeCount < maxLeaderChanges
}

// redirectOthers sends the other writes of the shard to the leader that has answered w, so that none waits for its own timeout.
func (f *Forwarder) redirectOthers(now time.Duration, w *pendingWrite) {
	h := f.getHint(w.shard)
	h.confirmedTarget = h.getTarget()
	for element := h.writes.Front(); element != nil; element = element.Next() {
		if other, _ := element.Value.(*pendingWrite); other != w && other.mayFollowLeader(h) {
			other.leaderChangeCount++
			other.resendAt = min(now+f.getResendDelay(other), other.deadline)
			heap.Fix(&f.timers, other.heapIndex)
			f.sendToLeader(now, other)
		}
	}
}

// Tick resends and expires the writes that are due.
func (f *Forwarder) Tick(now time.Duration) {
	for len(f.timers) > 0 && f.timers[0].resendAt <= now {
		w := f.timers[0]
		if now >= w.deadline {
			f.expire(w)
			continue
		}
		if delay := f.getResendDelay(w); f.isQueuedAtLeader(now, w, delay) {
			w.resendAt = min(now+delay, w.deadline)
			heap.Fix(&f.timers, 0)
			continue
		}
		w.resendCount++
		w.silentLeader = cmp.Or(w.silentLeader, f.getHint(w.shard).leader)
		// A leader that answers other writes is probably overloaded, and frequent resends would keep it so.
		delay, h := f.getResendDelay(w), f.getHint(w.shard)
		isLeaderBusy := h.respondedAt > w.sentAt && h.getTarget() == w.target
		if isLeaderBusy {
			delay = max(delay, now-w.startedAt)
		}
		w.resendAt, w.redirectCount, w.leaderChangeCount = min(now+delay, w.deadline), 0, 0
		heap.Fix(&f.timers, 0)
		f.sendToLeader(now, w)
		if !isLeaderBusy && now >= h.searchDueAt {
			h.searchDueAt, h.searchCount = now+min(delay, maxResendFactor*firstResendDelay), h.searchCount+1
			f.askOtherMembers(w, h)
		}
	}
}

// isQueuedAtLeader reports whether the target of w has acknowledged a write within the last half of delay, but none that started half
// a delay or more after w was sent. The target is then still working on the writes of that time, and a resend would only add to its load.
func (f *Forwarder) isQueuedAtLeader(now time.Duration, w *pendingWrite, delay time.Duration) bool {
	progress, isKnown := f.progress[w.target]
	return isKnown && w.payload != nil && w.target == f.getHint(w.shard).getTarget() &&
		now-progress.acknowledgedAt < delay/2 && progress.newestStart < w.sentAt+delay/2
}

// askOtherMembers asks two members beside the target. They know a new leader, or wake up and elect one. Of any three, one is up.
// The writes of a shard share these searches, which would otherwise multiply the load of the members that must elect a leader.
func (f *Forwarder) askOtherMembers(w *pendingWrite, h *hint) {
	oldest, _ := h.writes.Front().Value.(*pendingWrite)
	servers, needsRelay := f.options.GetGroup(w.shard).Servers, max(w.resendCount, oldest.resendCount) >= relayResendCount
	for i := range kv.ParityFragments {
		if other := servers[(h.searchCount*kv.ParityFragments+i)%kv.GroupSize]; other != w.target {
			f.sendToOther(other, w, i == 0 && needsRelay)
		}
	}
}

// checkLeader probes the two members after the target, so that a replaced leader costs w a round trip and no timeout.
func (f *Forwarder) checkLeader(w *pendingWrite) {
	group := f.options.GetGroup(w.shard)
	slot, _ := group.FindSlot(w.target)
	for i := range kv.ParityFragments {
		f.sendProbe(group.Servers[(int(slot)+1+i)%kv.GroupSize], w)
	}
}

// GetDeadline returns when Tick is due; math.MaxInt64 if no write is in flight.
func (f *Forwarder) GetDeadline() time.Duration {
	if len(f.timers) == 0 {
		return math.MaxInt64
	}
	return f.timers[0].resendAt
}

func (f *Forwarder) expire(w *pendingWrite) {
	if w.since == 0 && w.fence == 0 {
		f.finish(w, kv.WriteResult{Err: fmt.Errorf("shard %d has no leader: %w", w.shard, kv.ErrOverloaded)})
	} else {
		f.finish(w, kv.WriteResult{Err: fmt.Errorf("shard %d: %w", w.shard, kv.ErrUnknownOutcome)})
	}
}

func (f *Forwarder) finish(w *pendingWrite, result kv.WriteResult) {
	delete(f.pending, w.id)
	heap.Remove(&f.timers, w.heapIndex)
	f.getHint(w.shard).writes.Remove(w.element)
	w.done(result)
}

func (f *Forwarder) getHint(id kv.ShardID) *hint {
	h := f.hints[id]
	if h == nil {
		group := f.options.GetGroup(id)
		h = &hint{leader: group.Servers[leadership.ListPreferredSlots(id, group, f.options.SharesLeaders())[0]]}
		f.hints[id] = h
	}
	return h
}

func (f *Forwarder) sendToLeader(now time.Duration, w *pendingWrite) {
	h := f.getHint(w.shard)
	w.target, w.sentAt = h.getTarget(), now
	if w.since == 0 && h.applied != 0 && now-h.respondedAt <= hintLifetime {
		w.since = h.applied
	}
	if w.since != 0 && (w.payload == nil || w.payloadLeader != h.leader) {
		w.payload, w.payloadLeader = w.makeRequest(f.getLeaderDeadline(w, h.leader)).Encode(), h.leader
	}
	switch {
	case h.relay != 0:
		f.sendThroughRelay(h.relay, w)
		if now-h.probedAt >= hintLifetime || w.resendCount > 0 {
			h.probedAt = now
			f.sendProbe(h.leader, w)
		}
	case w.payload == nil:
		f.sendProbe(w.target, w)
	default:
		f.sendWrite(w.target, w, w.payload)
	}
}

// sendToOther asks a member that is not the target for the leader, or to relay the write.
func (f *Forwarder) sendToOther(to kv.ServerID, w *pendingWrite, mayRelay bool) {
	if mayRelay {
		f.sendThroughRelay(to, w)
	} else {
		f.sendProbe(to, w)
	}
}

// sendThroughRelay gives w a deadline for any leader, because the leader may have changed when the relay receives the request.
func (f *Forwarder) sendThroughRelay(to kv.ServerID, w *pendingWrite) {
	request, leader := w.makeRequest(f.getGroupDeadline(w)), f.getHint(w.shard).leader
	request.NeedsRelay, request.LeaderDeadline = true, shard.LeaderDeadline{Leader: leader, Deadline: f.getLeaderDeadline(w, leader)}
	f.sendWrite(to, w, request.Encode())
}

func (f *Forwarder) sendWrite(to kv.ServerID, w *pendingWrite, payload []byte) {
	if (w.shard == kv.CatalogShard || len(w.write.Items) > maxDatagramItems || w.write.AsksForJournalTail()) && f.options.SendOverTLS != nil {
		f.options.SendOverTLS(to, payload)
	} else {
		f.options.Send(to, payload)
	}
}

func (f *Forwarder) sendProbe(to kv.ServerID, w *pendingWrite) {
	f.options.Send(to, (&shard.Request{ID: w.id, Shard: w.shard}).Encode())
}

// makeRequest returns a probe until since is known.
func (w *pendingWrite) makeRequest(deadline int64) *shard.Request {
	if w.since == 0 {
		return &shard.Request{ID: w.id, Shard: w.shard}
	}
	return &shard.Request{ID: w.id, Shard: w.shard, Since: w.since, Fence: w.fence, Write: &w.write, Deadline: deadline}
}

func (f *Forwarder) getResendDelay(w *pendingWrite) time.Duration {
	delay := min(firstResendDelay+time.Duration(w.resendCount)*firstResendDelay/2, maxResendFactor*firstResendDelay)
	delay = max(delay, min(2*f.latency, maxAdaptiveResendDelay))
	if w.write.Kind == kv.WritePublish || w.write.Kind == kv.WritePin {
		delay = max(delay, min(time.Duration(len(f.pending))*broadcastResendSpacing, maxBroadcastResendDelay))
	}
	if isBulkLoad(&w.write) {
		delay *= bulkFactor
	}
	return delay
}

// isBulkLoad is false for one value and for deletions. The sequencer writes those, and every serial waits while it finds a new leader.
func isBulkLoad(write *kv.Write) bool {
	return write.Kind == kv.WriteLoad && len(write.Items) > 1 && len(write.Items[0].Value) > 0
}

package transaction

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// Admission orders the writers of one process before they reach the shards. It affects no safety property: it only keeps
// conflicts and overload from wasting replicated writes. A writer takes its keys first and a permit of one window second,
// and never waits for a key while it holds a permit or another key, so there is no deadlock.

const (
	// bytesPerCost makes the bytes of the mutations count beside the keys, which cost 1 each.
	bytesPerCost = 1024
	// Transactions that cost up to maxSmallCost have a window of their own, so that they do not queue behind large ones.
	maxSmallCost = 16
	// maxSmallSignedStripes is that limit for an update that needs signatures.
	maxSmallSignedStripes = 4
	// signedStripeCost is the cost of each stripe of a larger one. Such updates change the same pages, so more
	// concurrency would only add conflicts.
	signedStripeCost = 32
	// roundSmoothing is the number of rounds over which Manager.meanRound averages.
	roundSmoothing = 8
	// deadlineReserve is the part of a request's deadline that it does not spend in a queue, unless reservedRoundCount mean rounds are longer.
	// An attempt that started later would take locks and time out, which would also shrink the window.
	deadlineReserve    = 2 * time.Second
	reservedRoundCount = 5
)

// ErrContended means that an update had no effect, because it could not get its keys early enough before its deadline.
var ErrContended = fmt.Errorf("%w: too many earlier updates wait for the same names", kv.ErrOverloaded)

var errWindowFull = fmt.Errorf("%w: too many updates are in progress", kv.ErrOverloaded)

// admission holds the queues of one process.
type admission struct {
	keys keyQueue
	// large admits the large transactions, which usually write to every group.
	large *window
	// mutex guards groups.
	mutex  sync.Mutex
	groups map[[kv.GroupSize]kv.ServerID]*groupAdmission
}

func newAdmission() *admission {
	return &admission{
		keys:  keyQueue{lastClaims: map[kv.Key]*keyClaim{}},
		large: newWindow(largeTransactionLimits), groups: map[[kv.GroupSize]kv.ServerID]*groupAdmission{},
	}
}

// demand is what a writer asks of the admission.
type demand struct {
	// keys are those that it may change.
	keys []kv.Key
	// window is nil if it needs no permit.
	window *window
	cost   int
}

// guard is what one execution holds of the admission: its keys until its response, and its permit until its cleanup.
type guard struct {
	claim  *keyClaim
	permit permit
	// keyWaitCount is the number of times that it has queued for keys, and keyWaitTime the duration of the last.
	keyWaitCount int
	keyWaitTime  time.Duration
}

func (c *ChangeSet) getCost() int {
	size := 0
	for _, mutation := range c.Mutations {
		size += len(mutation)
	}
	return len(c.Keys) + size/bytesPerCost
}

// getTransactionDemand exempts a small Transaction from the window. Its caller, such as the sequencer, runs few at
// once and must not queue behind the clients.
func (e *Execution) getTransactionDemand(changes *ChangeSet) (result demand) {
	for index, key := range changes.Keys {
		if changes.IsExclusive[index] {
			result.keys = append(result.keys, key)
		}
	}
	if cost := changes.getCost(); cost > maxSmallCost {
		result.window, result.cost = e.admission.large, cost
	} else if e.IsClient {
		result.window, result.cost = e.findSlowestGroup(changes.Keys).small, 1
		e.releasePermitOfFasterGroup(result.window)
	}
	return result
}

// maxKeyWaitCount lets an update queue for its stripes, and again for the pages and counters that it then finds.
// Afterwards it skips a key that others claim, because a further wait could starve it.
const maxKeyWaitCount = 2

// admit returns when the execution may write. It is the only place where an execution waits for others of its process,
// and may be called again with further keys. hasWaitedForKeys means that whatever was read of the keys is probably outdated.
func (e *Execution) admit(ctx context.Context, request demand) (hasWaitedForKeys bool, err error) {
	if !e.IsConcurrent {
		return false, nil
	}
	queue, meanRound := &e.admission.keys, time.Duration(e.meanRound.Load())
	var isClaimed bool
	e.claim, isClaimed = queue.tryClaim(e.claim, request.keys)
	// The writers ahead may be waiting for the locks of the previous attempt, or be joined updates.
	if !isClaimed && e.previous == nil && len(e.joinedUpdates) == 0 && (e.claim == nil || e.keyWaitCount < maxKeyWaitCount) {
		if hasWaitedForKeys, err = true, e.waitForKeys(ctx, request.keys, meanRound); err != nil {
			return true, err
		}
	}
	if request.window != nil && e.permit.window == nil {
		queuedAt := time.Now()
		e.permit = request.window.acquire(ctx, request.cost, meanRound)
		e.Counters.WindowMicroseconds.Add(uint64(time.Since(queuedAt).Microseconds()))
		if e.permit.window == nil {
			return hasWaitedForKeys, e.shed(errWindowFull)
		}
		e.admittedAt = e.now()
	} else if hasWaitedForKeys {
		e.admittedAt = e.now()
	}
	return hasWaitedForKeys, nil
}

// waitForKeys replaces the claim and the permit by a claim of keys. It may return ErrJoined.
func (e *Execution) waitForKeys(ctx context.Context, keys []kv.Key, meanRound time.Duration) error {
	e.ReleaseKeys()
	e.permit.release()
	e.keyWaitCount++
	queueContext, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	self, queuedAt := &joinedUpdate{Joinable: e.Joinable, stopWaiting: stopWaiting, isWithdrawn: e.Joinable.Request == nil}, time.Now()
	e.claim = e.admission.keys.waitForKeys(queueContext, &keyClaim{keys: keys, joinedUpdate: self}, meanRound)
	e.keyWaitTime, e.firstAttemptAt = min(time.Since(queuedAt), maxTimeoutExtension), time.Time{}
	if err := e.admission.keys.withdraw(ctx, self); err != nil {
		return err
	}
	if e.claim == nil {
		return e.shed(ErrContended)
	}
	e.takeJoinedUpdates()
	return nil
}

// writeAdmitted is one round of writes, whose duration tells the window of the permit whether the shards are congested.
func (e *Execution) writeAdmitted(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if e.permit.window != nil {
		defer e.permit.recordRound(time.Now())
	}
	defer e.admission.keys.renew(e.claim)
	if group := e.findOnlyGroup(writes); group != nil {
		defer group.endRound(group.startRound())
	}
	startedAt, sentAt := e.now(), time.Now()
	results := e.store.Write(ctx, writes...)
	e.Counters.Rounds.Add(1)
	e.Counters.RoundMicroseconds.Add(uint64(time.Since(sentAt).Microseconds()))
	if e.recordResults(writes, results); results[0].Err == nil {
		mean := e.meanRound.Load()
		e.meanRound.Store(mean + (int64(min(e.now().Sub(startedAt).Abs(), AbandonTimeout))-mean)/roundSmoothing)
	}
	return results
}

// writeThroughWindow sends the write of an update that needs no transaction.
func (e *Execution) writeThroughWindow(ctx context.Context, write kv.Write) kv.WriteResult {
	if !e.IsClient || e.permit.window != nil {
		return e.writeAdmitted(ctx, write)[0]
	}
	group := e.getGroup(write.GetShard(e.topology.GetShardCount()))
	if _, err := e.admit(ctx, demand{window: group.single, cost: 1}); err != nil {
		return kv.WriteResult{Err: err}
	}
	result := e.writeAdmitted(ctx, write)[0]
	e.permit.recordResponse(result.Err == nil)
	e.permit.release()
	return result
}

// newQueueContext returns the context for a wait in a queue, which has at least a fifth of the remaining time of ctx.
func newQueueContext(ctx context.Context, meanRound time.Duration) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		reserve := max(min(deadlineReserve, remaining/2), min(reservedRoundCount*meanRound, remaining*4/5))
		return context.WithDeadline(ctx, deadline.Add(-reserve))
	}
	return ctx, func() {}
}

// shed counts an update that leaves a queue with err, and returns err.
func (e *Execution) shed(err error) error {
	e.Counters.ShedTransactions.Add(1)
	return err
}

// ReleaseKeys lets the later writers of this process on the same keys go on.
func (e *Execution) ReleaseKeys() {
	if e.claim != nil {
		e.admission.keys.release(e.claim)
		e.claim = nil
	}
}

// RecordResponse reports to the admission that the execution has ended. isDecided says that its outcome is known.
func (e *Execution) RecordResponse(isDecided bool) {
	e.ReleaseKeys()
	e.permit.recordResponse(isDecided)
}

// AdmitBeforeRead admits a request that reads and signs the values of keys before it changes those of changedKeys.
func (e *Execution) AdmitBeforeRead(ctx context.Context, changedKeys, keys []kv.Key) error {
	request := demand{keys: changedKeys, window: e.admission.large, cost: len(keys) * signedStripeCost}
	if len(keys) <= maxSmallSignedStripes {
		request.window, request.cost = e.findSlowestGroup(keys).small, 1
	}
	_, err := e.admit(ctx, request)
	return err
}

package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// AbandonTimeout is the age at which any writer aborts an update's first transaction. It bounds
	// the delay that a crashed front end causes, and affects no safety property.
	AbandonTimeout = time.Second
	// maxTimeoutExtension bounds what getAbandonTimeout adds.
	maxTimeoutExtension = 10 * time.Second
	// A blocked writer polls the blocker's status with a delay that doubles within these bounds.
	minPollDelay = time.Millisecond
	maxPollDelay = 16 * time.Millisecond
)

var (
	// ErrRestart means that an attempt had no effect, and that the caller must route its changes again.
	ErrRestart = errors.New("the update must be restarted")
	// ErrStaleCatalog means that a transaction had no effect because the zone's catalog entry or layout has
	// changed. The cached catalog is then newer, and the caller routes again.
	ErrStaleCatalog = errors.New("the transaction was routed under an outdated catalog")
	// errAborted means that an attempt had no effect because another writer aborted it.
	errAborted = errors.New("the transaction was aborted")
	// errLocked means that a write had no effect because a transaction holds its key.
	errLocked = errors.New("the key is locked")
)

// Rejection is an error of ChangeSet.FindFailure by which the stored values refuse a mutation.
type Rejection interface {
	error
	// IsRetried reports whether the caller makes another attempt on the same keys.
	IsRetried() bool
	// GetCode returns the code for the receipt of a rejection that is not retried.
	GetCode() uint8
}

// RepeatedError means that a shard has a receipt for ChangeSet.IdempotencyKey.
type RepeatedError struct{ kv.Repetition }

func (*RepeatedError) Error() string { return "repeated message, not applied again" }

// checkRepeated returns a *RepeatedError if result has the outcome kv.Repeated.
func checkRepeated(result kv.WriteResult) error {
	if result.Outcome != kv.Repeated {
		return nil
	}
	return &RepeatedError{result.Repetition}
}

// Execution is the state of one request across its attempts. It is not safe for concurrent use.
type Execution struct {
	*Manager
	// StartedAt is the arrival of the request, and its priority in a conflict unless IsClient is set.
	StartedAt time.Time
	// IsClient says that the request is one of a client, and so needs a permit even if it is small.
	IsClient bool
	// IsConcurrent lets the Execution wait for others of this process. Otherwise it blocks only in the Store and the Topology.
	IsConcurrent bool
	// KeepsLocks makes every write a transaction that keeps its locks after a *ConflictError, as that of a client does.
	KeepsLocks bool
	// FollowsFailure says that another front end has failed with the same request. The Execution aborts each blocker that is older than
	// minBlockerWait, which is probably that front end's, and does not wait for its timeout.
	FollowsFailure bool
	// Joinable lets the request share a transaction with others that queue for its keys.
	Joinable Joinable

	// admittedAt is the end of the wait for admission.
	admittedAt time.Time
	guard
	// waitTimes holds how long the execution has waited for each blocker that it has met.
	waitTimes map[Owner]time.Duration
	// firstAttemptAt is the start of the first attempt since the last wait for keys.
	firstAttemptAt time.Time
	// releases lists, for each key, the decided transactions that the next lock of that key must release first.
	releases map[kv.Key][]release
	// previous, unless nil, is an attempt for which keepsLocks held. It keeps its locks and its positions in
	// their queues until the next attempt replaces it, so that no other writer changes the values that the caller reads meanwhile.
	previous      *attempt
	joinedUpdates []*joinedUpdate
	// hasFailedSingleEntry says that a shard has canceled a write of writeSingleEntry.
	hasFailedSingleEntry bool
	// cleanups finish transactions after the response.
	cleanups []func(context.Context) error
}

// NewExecution returns the Execution of a request that has just arrived.
func (c *Manager) NewExecution() Execution {
	now := c.now()
	return Execution{Manager: c, StartedAt: now, admittedAt: now}
}

// getPriority returns Owner.startedAt. With the time of its arrival, an update that has queued in its process would abort
// the transaction of another process that has just taken the keys.
func (e *Execution) getPriority() int64 {
	if !e.IsClient {
		return e.StartedAt.UnixNano()
	}
	if e.firstAttemptAt.IsZero() {
		e.firstAttemptAt = e.now()
	}
	return e.firstAttemptAt.UnixNano()
}

// FinishPreviousAttempt releases the locks that an execution keeps after a *ConflictError. The caller must call it
// unless it calls WriteChanges again without waiting for another writer.
func (e *Execution) FinishPreviousAttempt(ctx context.Context) {
	previous := e.previous
	switch e.previous = nil; {
	case previous == nil:
	case e.IsConcurrent:
		e.StartBackgroundTask(func() { e.RunCleanup(context.WithoutCancel(ctx), previous.finishAndFreeSlot) })
	default:
		_, _ = e.releaseLocks(ctx, previous.transactionState) // The cleanup repeats it.
		e.AddCleanup(previous.finishAndFreeSlot)
	}
}

// AddCleanup adds to the work after the response.
func (e *Execution) AddCleanup(cleanup func(context.Context) error) {
	e.cleanups = append(e.cleanups, cleanup)
}

// GetCleanup returns the work that remains after the response, or nil.
func (e *Execution) GetCleanup() func(context.Context) error {
	if len(e.cleanups) == 0 {
		return nil
	}
	return func(ctx context.Context) (err error) {
		for _, cleanup := range e.cleanups {
			err = errors.Join(err, cleanup(ctx))
		}
		return err
	}
}

// StartCleanup runs the cleanup in the background, unless isSynchronous is set or too many are running.
func (e *Execution) StartCleanup(isSynchronous bool) {
	cleanup := e.GetCleanup()
	run := func() {
		if cleanup != nil {
			e.RunCleanup(context.Background(), cleanup)
		}
		e.permit.release()
	}
	if cleanup == nil || isSynchronous || !e.cleanupSlots.TryAcquire(1) {
		run()
		return
	}
	e.StartBackgroundTask(func() {
		run()
		e.cleanupSlots.Release(1)
	})
}

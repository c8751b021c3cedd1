// Package storageloop runs a shard.Host on a real disk, clock and network.
//
// The Host is a state machine that is not safe for concurrent use, so one loop passes it all Raft messages, writes and
// timeouts, and then flushes it (loop.go). Syncs run outside that loop (sync.go), so a slow disk delays no heartbeat.
// Lookups do not pass through it either: they read the tables that the Host fills.
package storageloop

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// maxQueuedTasks bounds the input of the loop. At the limit, Raft connections wait and write
// requests are dropped.
const maxQueuedTasks = 4096

var (
	// errStopped means that the storage loop has ended.
	errStopped = errors.New("the server is stopping")
	// errRewritten accompanies a corruption after which the Host has written a replacement of the database.
	errRewritten = errors.New("wrote a new database from memory")
	// errNotRewritten ends the process, because the failed write may be blocked while it reads the tables.
	errNotRewritten = errors.New("cannot replace the corrupt database")
)

// Options configures a Runner.
type Options struct {
	// Host is completed by the Runner with Disk, StartSync, the clocks and Random.
	Host shard.Options
	// Disk is completed by the Runner with OnFailure, OnPressureChange and Stopping.
	Disk pebbledisk.Options
	// GetLookupDelay returns how long fragment reads currently wait at this server.
	GetLookupDelay func() time.Duration
	// GetLookupLateness returns how long this server's lookups currently wait for a processor.
	GetLookupLateness func() time.Duration
	// BatchesWrites, unless nil, reports whether this server leads too few writes to fill batches without waiting.
	BatchesWrites func() bool
	// IsFlooded is reported in the status.
	IsFlooded func() bool
}

// Runner owns the goroutine that drives the Host.
type Runner struct {
	options Options
	logger  *slog.Logger
	batcher *batcher
	tasks   chan func(*shard.Host)
	// queuedCount is the number of tasks that are queued or running. Later input must not overtake them.
	queuedCount atomic.Int64
	loop        atomic.Pointer[loop]
	stopped     chan struct{}
	// host is nil until the disk is loaded. Only its Pins and Counters may be used outside the loop.
	host atomic.Pointer[shard.Host]
	// disk is set before host.
	disk atomic.Pointer[pebbledisk.Disk]
	// purge is the newest call of PurgeZones, which a reopened Host needs too.
	purge         atomic.Pointer[func(*shard.Host)]
	droppedWrites atomic.Uint64
	leadsCatalog  atomic.Bool
	isDemoted     atomic.Bool
	// wasRewritten says that the database replaces a corrupt one. Only Run and its Host's goroutine use it.
	wasRewritten bool
	// pageReads keeps half of the threads for lookups, however many processes export.
	pageReads *semaphore.Weighted
}

// New returns a Runner that queues its input until Run.
func New(options Options) *Runner {
	r := &Runner{
		options: options, logger: options.Host.Logger, tasks: make(chan task, maxQueuedTasks), stopped: make(chan struct{}),
		pageReads: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2),
	}
	r.batcher = newBatcher(r.runBatch)
	return r
}

// Run serves until ctx is done or the disk fails. A corrupt database is set aside. It is replaced from memory if
// it was loaded, and otherwise rebuilt from the peers.
func (r *Runner) Run(ctx context.Context) error {
	defer close(r.stopped)
	for {
		err := r.runUntilFailure(ctx)
		if !pebbledisk.IsCorruption(err) || errors.Is(err, errNotRewritten) {
			return err
		}
		r.wasRewritten = errors.Is(err, errRewritten)
		location, moveErr := pebbledisk.Quarantine(r.options.Disk.DataDirectory, r.wasRewritten)
		if moveErr != nil {
			return errors.Join(err, moveErr)
		}
		r.logger.Error("the data directory is corrupt; starting with a new one", "moved_to", location, "is_empty", !r.wasRewritten, "error", err)
	}
}

func (r *Runner) runUntilFailure(ctx context.Context) error {
	loopContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { cancel(errStopped) })()
	done := make(chan error, 1)
	finish := func(err error) {
		select {
		case done <- err:
		default:
		}
	}
	onFailure := func(err error) {
		// A write that fails during the stop may block for good too.
		if cancel(err); errors.Is(context.Cause(loopContext), errStopped) && !pebbledisk.IsCorruption(err) {
			finish(err)
		}
	}
	go func() { finish(r.runHost(loopContext, onFailure, finish)) }()
	var err error
	select {
	case err = <-done:
	case <-loopContext.Done():
		// After a failed write the loop may be blocked in the disk for good, and is left behind.
		if err = context.Cause(loopContext); errors.Is(err, errStopped) {
			err = <-done
		} else if pebbledisk.IsCorruption(err) {
			err = errors.Join(err, <-done)
		}
	}
	if err != nil {
		return fmt.Errorf("storage: %w", err)
	}
	return nil
}

// runHost reports the failures of the database to onFailure, and those of its replacement to abort. It may block after either.
func (r *Runner) runHost(ctx context.Context, onFailure, abort func(error)) (err error) {
	diskOptions := r.options.Disk
	diskOptions.OnFailure, diskOptions.Stopping = onFailure, ctx.Done()
	diskOptions.OnPressureChange = func() { r.tryEnqueue((*shard.Host).ReportDiskPressure) } // The next tick reports it otherwise.
	opened, err := pebbledisk.Open(diskOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	options, start := r.options.Host, time.Now()
	// The first Host has retired the disk, so the flag says nothing about a later one.
	options.Stale = options.Stale && r.host.Load() == nil
	options.Disk, options.Random = opened, rand.New(rand.NewChaCha8(seed))
	options.Now = func() time.Duration { return time.Since(start) }
	options.GetWallTime, options.RunAll = time.Now, r.runOnSpareThreads
	l := &loop{Runner: r, now: options.Now, timer: time.NewTimer(0)}
	l.mutex.Lock()
	syncs := newSyncWorker(opened, l.tryRun)
	defer syncs.stop()
	options.StartSync = syncs.start
	if l.host, err = shard.Open(options); err != nil {
		return err
	}
	defer l.host.Close()
	if r.wasRewritten {
		// The number of damaged records is unknown.
		l.host.Counters.RepairedRecords.Add(1)
	}
	r.disk.Store(opened)
	r.host.Store(l.host)
	r.loop.Store(l)
	r.logger.Info("loaded the data directory", "duration", time.Since(start).Round(time.Millisecond))
	err = l.run(ctx, syncs)
	r.leadsCatalog.Store(false)
	if cause := cmp.Or(err, context.Cause(ctx)); pebbledisk.IsCorruption(cause) {
		return errors.Join(cause, r.rewriteDatabase(l.host, abort))
	}
	return err
}

// rewriteDatabase returns errRewritten or errNotRewritten.
func (r *Runner) rewriteDatabase(host *shard.Host, abort func(error)) error {
	options := r.options.Disk
	options.OnFailure = func(err error) { abort(fmt.Errorf("%w: %w", errNotRewritten, err)) }
	if err := pebbledisk.WriteReplacement(options, host.Rewrite); err != nil {
		return fmt.Errorf("%w: %w", errNotRewritten, err)
	}
	return errRewritten
}

// runOnSpareThreads implements shard.Options.RunAll. It leaves half of the threads to the lookups of a busy server, and otherwise one.
func (r *Runner) runOnSpareThreads(count int, task func(index int)) {
	threadCount := runtime.GOMAXPROCS(0) - 1
	if r.options.GetLookupLateness() > 0 {
		threadCount = runtime.GOMAXPROCS(0) / 2
	}
	var group errgroup.Group
	group.SetLimit(max(threadCount, 1))
	for index := range count {
		group.Go(func() error { task(index); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

// enqueue blocks while the queue is full.
func (r *Runner) enqueue(ctx context.Context, task func(*shard.Host)) (err error) {
	r.queuedCount.Add(1)
	select {
	case r.tasks <- task:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-r.stopped:
		err = errStopped
	}
	r.queuedCount.Add(-1)
	return err
}

// tryEnqueue reports whether the queue had room.
func (r *Runner) tryEnqueue(task func(*shard.Host)) bool {
	r.queuedCount.Add(1)
	select {
	case r.tasks <- task:
		return true
	default:
		r.queuedCount.Add(-1)
		return false
	}
}

// call runs task in the loop and returns its result.
func call[T any](ctx context.Context, r *Runner, task func(*shard.Host) (T, error)) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	err = r.enqueue(ctx, func(host *shard.Host) {
		value, err := task(host)
		done <- result{value, err}
	})
	if err != nil {
		return value, err
	}
	select {
	case finished := <-done:
		return finished.value, finished.err
	case <-ctx.Done():
		return value, ctx.Err()
	case <-r.stopped:
		return value, errStopped
	}
}

// HandleMessage is the transport's handler of messages from other servers. After a failed disk write
// it may block forever.
func (r *Runner) HandleMessage(from kv.ServerID, payload []byte) {
	task := func(host *shard.Host) {
		if err := host.Receive(from, payload); err != nil {
			r.logger.Warn("discarded a malformed message", "server", from, "error", err)
		}
	}
	if l := r.loop.Load(); l == nil || !l.tryRun(task) {
		_ = r.enqueue(context.Background(), task) // It fails only when the server is stopping.
	}
}

// HandleWrite is the transport's handler of write requests.
func (r *Runner) HandleWrite(payload []byte, reply func([]byte)) { r.submit(payload, reply, true) }

// HandleDatagramWrite is HandleWrite for a sender that showed no certificate, and so may be a
// withdrawn peer. It drops writes to the catalog shard.
func (r *Runner) HandleDatagramWrite(payload []byte, reply func([]byte)) {
	r.submit(payload, reply, false)
}

func (r *Runner) submit(payload []byte, reply func([]byte), hasCertificate bool) {
	request, err := shard.DecodeRequest(payload)
	isAllowed := err == nil && (hasCertificate || request.Shard != kv.CatalogShard || request.Write == nil)
	task := func(host *shard.Host) {
		host.Submit(request, func(response *shard.Response) { reply(response.Encode()) })
	}
	switch {
	case !isAllowed:
		r.droppedWrites.Add(1)
	case request.Write != nil && request.Shard != kv.CatalogShard && r.options.BatchesWrites != nil && r.options.BatchesWrites():
		if batch := r.batcher.add(task, mayWait(request.Write)); batch != nil {
			r.enqueueBatch(batch)
		}
	case !r.tryEnqueue(task):
		r.droppedWrites.Add(1)
	}
}

// runBatch may block in the disk.
func (r *Runner) runBatch(batch []task) {
	if l := r.loop.Load(); l == nil || !l.tryRun(joinTasks(batch)) {
		r.enqueueBatch(batch)
	}
}

func (r *Runner) enqueueBatch(batch []task) {
	if !r.tryEnqueue(joinTasks(batch)) {
		r.droppedWrites.Add(uint64(len(batch)))
	}
}

// HandlePingResponse takes the response to a datagram of the Host. It does not block or retain payload.
func (r *Runner) HandlePingResponse(from kv.ServerID, payload []byte) {
	if response, err := shard.DecodeResponse(bytes.Clone(payload)); err == nil {
		r.tryEnqueue(func(host *shard.Host) { host.ReceiveDatagram(from, response) })
	}
}

// HandleDisconnect takes the end of a server's connection as a sign that it may have stopped.
func (r *Runner) HandleDisconnect(from kv.ServerID) {
	r.tryEnqueue(func(host *shard.Host) { host.Suspect(from) })
}

// PurgeZones is shard.Host.PurgeZones. It does not block.
func (r *Runner) PurgeZones(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	r.purge.Store(new(func(host *shard.Host) { host.PurgeZones(version, isDead) }))
	r.tryEnqueue(func(*shard.Host) {})
}

// IsDemoted returns the result of shard.Host.IsDemoted at the last flush.
func (r *Runner) IsDemoted() bool { return r.isDemoted.Load() }

// LeadsCatalog reports whether the server led the catalog shard at its last flush.
func (r *Runner) LeadsCatalog() bool { return r.leadsCatalog.Load() }

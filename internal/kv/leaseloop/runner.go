// Package leaseloop runs a celllease.Node on a real clock and network.
//
// The goroutine that has received a message runs the node under a mutex, and sends the reply itself. It shares no lock, queue or
// connection with lookups, invalidations or values.
package leaseloop

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/bootclock"
	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
)

const (
	// catalogTimeout bounds one read or change of the catalog, and retryDelay follows a failed one.
	catalogTimeout = 2 * time.Second
	retryDelay     = 200 * time.Millisecond
	// maxQueuedLocalMessages exceeds the messages that a node sends to itself in one step. Further ones are dropped.
	maxQueuedLocalMessages = 64
)

// Catalog is the runner's access to shard 0.
type Catalog interface {
	// ReadLeasePlan performs a quorum read.
	ReadLeasePlan(context.Context) (celllease.Plan, error)
	// FetchVersion brings the plan of that version or a later one to Runner.SetPlan.
	FetchVersion(context.Context, kv.CatalogVersion) error
	ChangeLeases(context.Context, *celllease.Change) error
}

// Options holds a Runner's identity and its connections to the world.
type Options struct {
	Server  kv.ServerID
	Catalog Catalog
	// GetFormat is that of celllease.Options.
	GetFormat func() kv.Format
	// Send must neither block nor retain payload.
	Send   func(to kv.ServerID, payload []byte)
	Logger *slog.Logger
	// The fields below are nil in a cell. ListOverdue returns the generations for which a log entry has waited for timeout.
	IsRevoker   func() bool
	ListOverdue func(ctx context.Context, timeout time.Duration) ([]kv.Generation, error)
	// ComparePaths is called while celllease.Node.HasSilentGroup. It moves the revoker's role if other servers hear that group.
	ComparePaths func(context.Context) error
}

// Runner owns a Node. It is safe for concurrent use, and is a metrics.Source.
type Runner struct {
	options Options
	tuning  celllease.Tuning
	// hasLeases is closed once a plan has listed a cell with leases or a witness set. Until then the runner does nothing.
	hasLeases     chan struct{}
	markHasLeases func()
	// The channels hold the work of Run. Each but localMessages keeps only what the node would not repeat.
	localMessages           chan []byte
	changes                 chan *celllease.Change
	planChanged, planBehind chan struct{}
	neededVersion           atomic.Uint64
	announcedVersion        atomic.Uint64

	// mutex guards the fields below.
	mutex sync.Mutex
	node  *celllease.Node
	plan  celllease.Plan
}

// New returns a runner, whose node starts now.
func New(options Options) *Runner {
	r := &Runner{
		options: options, tuning: celllease.GetDefaultTuning(), hasLeases: make(chan struct{}), localMessages: make(chan []byte, maxQueuedLocalMessages),
		changes: make(chan *celllease.Change, 1), planChanged: make(chan struct{}, 1), planBehind: make(chan struct{}, 1),
	}
	r.markHasLeases = sync.OnceFunc(func() { close(r.hasLeases) })
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	r.node = celllease.New(celllease.Options{
		Server: options.Server, Send: r.send, Now: bootclock.Read, Random: rand.New(rand.NewChaCha8(seed)), Logger: options.Logger,
		OnCatalogVersion: func(version kv.CatalogVersion) {
			r.neededVersion.Store(max(r.neededVersion.Load(), uint64(version)))
			r.announcedVersion.Store(max(r.announcedVersion.Load(), uint64(version)))
			trySend(r.planBehind, struct{}{})
		},
		IsRevoker: options.IsRevoker, GetFormat: options.GetFormat, Submit: r.queueChange, Tuning: r.tuning,
	})
	return r
}

func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func (r *Runner) send(to kv.ServerID, payload []byte) {
	if to == r.options.Server {
		trySend(r.localMessages, append([]byte(nil), payload...))
	} else {
		r.options.Send(to, payload)
	}
}

// queueChange replaces a change that still waits.
func (r *Runner) queueChange(change *celllease.Change) {
	select {
	case <-r.changes:
	default:
	}
	trySend(r.changes, change)
}

// GetRemainingTime returns the time until the lease of generation expires, which is negative afterwards. It takes no lock.
func (r *Runner) GetRemainingTime(generation kv.Generation) time.Duration {
	return r.node.GetExpiry(generation) - bootclock.Estimate()
}

// GetAnnouncedVersion returns the highest catalog version that a lease message has shown ahead of the plan. It takes no lock.
func (r *Runner) GetAnnouncedVersion() kv.CatalogVersion {
	return kv.CatalogVersion(r.announcedVersion.Load())
}

// SetPlan takes each version of the catalog, in order.
func (r *Runner) SetPlan(plan celllease.Plan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.plan = plan
	r.node.SetPlan(plan)
	if trySend(r.planChanged, struct{}{}); len(plan.Groups)+len(plan.WitnessSets) > 0 {
		r.markHasLeases()
	}
}

// HandleMessage is the transport's handler of lease messages.
func (r *Runner) HandleMessage(from kv.ServerID, payload []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.node.Receive(from, payload); err != nil {
		r.options.Logger.Warn("discarded a malformed message", "server", from, "error", err)
	}
}

// Run serves until ctx is done.
func (r *Runner) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.fetchVersions(ctx) })
	select {
	case <-ctx.Done():
		return
	case <-r.hasLeases:
	}
	tasks.Go(func() { r.confirmPlan(ctx) })
	if r.options.IsRevoker != nil {
		tasks.Go(func() { r.submitChanges(ctx) })
		tasks.Go(func() { r.watchGates(ctx) })
		tasks.Go(func() { r.watchSilentGroups(ctx) })
	}
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case payload := <-r.localMessages:
			r.HandleMessage(r.options.Server, payload)
			continue
		case <-r.planChanged:
		case <-timer.C:
		}
		r.mutex.Lock()
		timer.Reset(r.node.Flush() - bootclock.Read())
		r.mutex.Unlock()
	}
}

// callCatalog logs a failure, and then waits for retryDelay.
func (r *Runner) callCatalog(ctx context.Context, operation string, call func(context.Context) error) (isDone bool) {
	callContext, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	err := call(callContext)
	if err != nil {
		r.options.Logger.Debug("cannot "+operation, "error", err)
		_ = timeutil.Sleep(ctx, retryDelay) // The caller checks ctx.
	}
	return err == nil
}

func (r *Runner) confirmPlan(ctx context.Context) {
	confirm := func(ctx context.Context) error {
		plan, err := r.options.Catalog.ReadLeasePlan(ctx)
		if err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.node.ConfirmPlan(plan)
		}
		return err
	}
	for isDone := false; !isDone && ctx.Err() == nil; {
		isDone = r.callCatalog(ctx, "read the revocations of leases", confirm)
	}
}

func (r *Runner) fetchVersions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.planBehind:
			r.callCatalog(ctx, "fetch the catalog of a lease message", func(ctx context.Context) error {
				return r.options.Catalog.FetchVersion(ctx, kv.CatalogVersion(r.neededVersion.Swap(0)))
			})
		}
	}
}

func (r *Runner) submitChanges(ctx context.Context) {
	var logged *celllease.Change
	for {
		select {
		case <-ctx.Done():
			return
		case change := <-r.changes:
			isDone := r.callCatalog(ctx, "change the leases", func(ctx context.Context) error { return r.options.Catalog.ChangeLeases(ctx, change) })
			if isDone && !reflect.DeepEqual(change, logged) {
				logged = change
				r.logChange(change)
			}
		}
	}
}

func (r *Runner) logChange(change *celllease.Change) {
	logger := r.options.Logger
	for _, group := range change.Revoke {
		logger.Warn("revoking a cell group that delays updates", "servers", group.Servers, "generation", group.Epoch)
	}
	if len(change.End) > 0 {
		logger.Info("ended revoked generations", "generations", change.End)
	}
	for _, servers := range change.Return {
		logger.Info("a revoked cell group returns", "servers", servers)
	}
	if set := change.AddSet; set.Number != 0 {
		logger.Info("changing the witnesses", "set", set.Number, "groups", set.Groups)
	}
}

func (r *Runner) watchGates(ctx context.Context) {
	for timeutil.Sleep(ctx, r.tuning.GetTickInterval()) == nil {
		if overdue, err := r.options.ListOverdue(ctx, r.tuning.GateTimeout); err == nil && len(overdue) > 0 {
			r.mutex.Lock()
			r.node.ReportGates(overdue)
			r.mutex.Unlock()
		}
	}
}

func (r *Runner) watchSilentGroups(ctx context.Context) {
	for timeutil.Sleep(ctx, r.tuning.ProbeInterval) == nil {
		r.mutex.Lock()
		hasSilentGroup := r.node.HasSilentGroup()
		r.mutex.Unlock()
		if hasSilentGroup {
			_ = r.options.ComparePaths(ctx) // It fails only when the server stops.
		}
	}
}

// WriteMetrics implements metrics.Source.
func (r *Runner) WriteMetrics(out metrics.Writer) {
	r.mutex.Lock()
	plan := r.plan
	r.mutex.Unlock()
	if len(plan.Groups) == 0 {
		return
	}
	suspendedCount, expiredCount := 0, 0
	for _, failure := range plan.Failures {
		if failure.IsSuspended {
			suspendedCount++
		}
	}
	for _, group := range plan.Groups {
		if _, isMember := group.FindSlot(r.options.Server); isMember && r.GetRemainingTime(group.Epoch) <= 0 {
			expiredCount++
		}
	}
	out.WriteGauge("cell_witness_groups", "Groups that grant the leases. From 3 on, the leases outlast the core.", float64(len(plan.GetNewestSet().Groups)))
	out.WriteGauge("cell_suspended_groups", "Cell groups that were revoked and have not returned.", float64(suspendedCount))
	out.WriteGauge("cell_missing_leases", "Generations of this server that have no lease.", float64(expiredCount))
	out.WriteCounter("cell_lease_lapses_total", "Leases that were renewed only after their expiry.", r.node.Counters.Lapses.Load())
	out.WriteCounter("cell_lease_messages_total", "Messages sent for leases and their revocation.", r.node.Counters.Messages.Load())
}

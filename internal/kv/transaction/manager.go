package transaction

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// cleanupTimeout bounds the work after a response.
	cleanupTimeout = 10 * time.Second
	// maxCleanups bounds the background cleanups; beyond it an execution cleans up before its response.
	maxCleanups = 4096
	// maxRecordedIntents bounds the keys that wait for CleanStripe; further ones are recorded by a later lookup.
	maxRecordedIntents = 256
)

// Topology is what the protocol needs to know of the catalog.
type Topology interface {
	GetShardCount() int
	GetFormat() kv.Format
	// GetGroup returns the servers of shard, and CountGroups the approximate number of distinct groups.
	GetGroup(shard kv.ShardID) kv.Group
	CountGroups() int
	// HasCells reports whether a write waits for cells before it commits.
	HasCells() bool
	// WaitForVersion returns once the cached catalog has at least version.
	WaitForVersion(ctx context.Context, version kv.CatalogVersion) error
	// WaitForBarriers returns a catalog version in which no export is pinning zone.
	WaitForBarriers(ctx context.Context, zone kv.ZoneID) (kv.CatalogVersion, error)
}

// Manager runs the transactions of one process. It is safe for concurrent use.
type Manager struct {
	Counters Counters

	store    kv.Store
	topology Topology
	now      func() time.Time

	slotPool     slotPool
	admission    *admission
	cleanupQueue cleanupQueue
	cachedLocks  cachedLockTable
	failedShards failedShards
	// fullShards holds those that have refused a write with kv.ErrDiskFull, until one admits a probe.
	fullShards failedShards
	// meanRound is the moving average of the nanoseconds that a round of writes takes. A lost update of it does no harm.
	meanRound atomic.Int64
	// abortFloor is the highest abort floor that has refused an attempt.
	abortFloor      atomic.Uint64
	cleanupSlots    *semaphore.Weighted
	runningCleanups sync.WaitGroup
	// mutex guards recordedIntents.
	mutex           sync.Mutex
	recordedIntents map[kv.Key]struct{}
}

// NewManager returns a Manager that writes to store. now orders conflicting transactions.
func NewManager(store kv.Store, topology Topology, now func() time.Time) *Manager {
	return &Manager{
		store: store, topology: topology, now: now,
		admission: newAdmission(), cleanupQueue: cleanupQueue{next: map[cleanupTarget]*joinedWrite{}},
		cleanupSlots: semaphore.NewWeighted(maxCleanups), recordedIntents: map[kv.Key]struct{}{},
	}
}

// RecordIntent tells the Manager that a lookup met an intent at key. If the intent is still there
// when its transaction counts as abandoned, the Manager finishes that transaction. It does not block.
func (c *Manager) RecordIntent(key kv.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isRecorded := c.recordedIntents[key]; isRecorded || len(c.recordedIntents) >= maxRecordedIntents {
		return
	}
	c.recordedIntents[key] = struct{}{}
	time.AfterFunc(AbandonTimeout, func() {
		c.RunCleanup(context.Background(), func(ctx context.Context) error { return c.CleanStripe(ctx, key) })
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.recordedIntents, key)
	})
}

// StartBackgroundTask runs task in a goroutine that WaitForCleanups waits for.
func (c *Manager) StartBackgroundTask(task func()) { c.runningCleanups.Go(task) }

// WaitForCleanups returns when the background work of all earlier executions has ended. It must
// not run concurrently with one.
func (c *Manager) WaitForCleanups() { c.runningCleanups.Wait() }

// RunCleanup runs cleanup with a timeout, and counts its failure.
func (c *Manager) RunCleanup(ctx context.Context, cleanup func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	if cleanup(ctx) != nil {
		c.Counters.FailedCleanups.Add(1)
	}
}

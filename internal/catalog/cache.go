package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// The minimum time between two writes of the cache file grows with the zones, so that encoding them takes
// a few percent of a core at most.
const (
	persistInterval        = time.Second
	persistIntervalPerZone = 100 * time.Microsecond
	// persistRetryFactor lengthens the interval after a failed write, each of which is logged.
	persistRetryFactor = 5
)

// Cache holds the newest State that a process knows. It is safe for concurrent use.
type Cache struct {
	state atomic.Pointer[State]
	// persistedVersion is the version that the process would restart with.
	persistedVersion atomic.Uint64
	// mutex serializes installations and guards subscribers.
	mutex       sync.Mutex
	subscribers []func(*State)
	// replaced is closed and renewed after each installation.
	replaced atomic.Pointer[chan struct{}]
}

// NewCache returns a Cache that holds state.
func NewCache(state *State) *Cache {
	cache := &Cache{}
	cache.persistedVersion.Store(uint64(state.Version))
	cache.state.Store(state)
	cache.replaced.Store(new(make(chan struct{})))
	return cache
}

// GetState returns the newest State. It is one atomic load.
func (c *Cache) GetState() *State { return c.state.Load() }

// Subscribe calls callback with the present State, and then with each newer one, in order, before
// GetState returns it. The callback must not block, subscribe or install.
func (c *Cache) Subscribe(callback func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.subscribers = append(c.subscribers, callback)
	callback(c.GetState())
}

// Install adopts state if it is newer than the cached State, and returns the newer of the two.
func (c *Cache) Install(state *State) *State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.GetState(); cached.Version >= state.Version {
		return cached
	}
	for _, callback := range c.subscribers {
		callback(state)
	}
	c.state.Store(state)
	close(*c.replaced.Swap(new(make(chan struct{}))))
	return state
}

// InstallEncoded adopts the result of a peer's State.EncodeSince.
func (c *Cache) InstallEncoded(encoded []byte) (*State, error) {
	cached := c.GetState()
	if len(encoded) == 0 {
		return cached, nil
	}
	state, err := cached.applyEncoded(encoded)
	if err != nil {
		return nil, err
	}
	if state.HashSecret != cached.HashSecret {
		return nil, fmt.Errorf("catalog version %d belongs to another cluster: %w", state.Version, ErrInvalid)
	}
	if state.Realm != "" && state.Realm != cached.Realm {
		return nil, fmt.Errorf("catalog version %d is redacted for %s: %w", state.Version, state.Realm, ErrInvalid)
	}
	return c.Install(state), nil
}

// WaitUntilPersisted returns once Persist has written at least version.
func (c *Cache) WaitUntilPersisted(ctx context.Context, version kv.CatalogVersion) error {
	for kv.CatalogVersion(c.persistedVersion.Load()) < version {
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("persist catalog version %d: %w", version, err)
		}
	}
	return nil
}

// Persist writes newer States to path until ctx is done. The file may lag behind: any State of the
// cluster is a correct starting point.
func (c *Cache) Persist(ctx context.Context, path string, logger *slog.Logger) {
	changed := make(chan *State, 1)
	c.Subscribe(func(state *State) {
		select {
		case <-changed:
		default:
		}
		changed <- state
	})
	persist := func(state *State) (isWritten bool) {
		if uint64(state.Version) <= c.persistedVersion.Load() {
			return true
		}
		if err := WriteStateFile(path, state); err != nil {
			logger.Warn("cannot persist the cached catalog", "error", err)
			return false
		}
		c.persistedVersion.Store(uint64(state.Version))
		return true
	}
	for ctx.Err() == nil {
		select {
		case state := <-changed:
			interval := persistInterval + time.Duration(state.CountZones())*persistIntervalPerZone
			for !persist(state) && timeutil.Sleep(ctx, persistRetryFactor*interval) == nil {
				state = c.GetState()
			}
			_ = timeutil.Sleep(ctx, interval)
		case <-ctx.Done():
		}
	}
	persist(c.GetState())
}

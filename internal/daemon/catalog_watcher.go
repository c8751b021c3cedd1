package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// catalogDelay separates a shard's news of a catalog change from the refresh that it causes.
// By then the change is normally committed, and a burst of changes costs one read.
const catalogDelay = 500 * time.Millisecond

// catalogWatcher keeps the catalog up with the local shards, so that deleted zones are purged soon
// and front ends can fetch from this server what its replies announce.
type catalogWatcher struct {
	process *process
	// appliedVersion is the highest catalog version that a local shard has applied.
	appliedVersion atomic.Uint64
	changed        chan struct{}
	// requestedVersion is the highest that a publication has waited for.
	requestedVersion atomic.Uint64
	requested        chan struct{}
}

func newCatalogWatcher(p *process) *catalogWatcher {
	return &catalogWatcher{process: p, changed: make(chan struct{}, 1), requested: make(chan struct{}, 1)}
}

// recordVersion must not be called concurrently.
func (f *catalogWatcher) recordVersion(version kv.CatalogVersion) {
	f.appliedVersion.Store(max(f.appliedVersion.Load(), uint64(version)))
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// requestVersion is cellmember.Options.FetchCatalog. It must not be called concurrently.
func (f *catalogWatcher) requestVersion(version kv.CatalogVersion) {
	f.requestedVersion.Store(max(f.requestedVersion.Load(), uint64(version)))
	select {
	case f.requested <- struct{}{}:
	default:
	}
}

// fetchRequestedVersions serves requestVersion until ctx is done. After a failure, the member repeats its request at the next message.
func (f *catalogWatcher) fetchRequestedVersions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.requested:
			if _, err := f.process.session.Catalog.WaitForVersion(ctx, kv.CatalogVersion(f.requestedVersion.Load())); err != nil {
				f.process.logger.Debug("a publication waits for the catalog", "error", err)
			}
		}
	}
}

func (f *catalogWatcher) run(ctx context.Context) {
	session := f.process.session
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.changed:
		}
		if session.Sleep(ctx, catalogDelay) != nil {
			return
		}
		state, err := session.Catalog.WaitForVersion(ctx, kv.CatalogVersion(f.appliedVersion.Load()))
		if err == nil && len(state.ListPendingChanges()) > 0 {
			_, err = session.Catalog.Refresh(ctx)
		}
		if err != nil {
			f.process.logger.Debug("the catalog lags behind the shards", "error", err)
		}
	}
}

package catalog

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// peerFetchDelay is how long WaitForVersion waits for the metadata group alone. A read without a quorum takes as long as a lookup may.
const peerFetchDelay = 100 * time.Millisecond

// attachmentWait is how long a cell server waits for the publication that has reached another member of its cell. It spans
// a leader's batch of invalidations.
const attachmentWait, attachmentPollInterval = 20 * time.Millisecond, time.Millisecond

// GetState returns the cached State, without I/O.
func (l *commandLog) GetState() *State { return l.cache.GetState() }

// GetCache returns the Cache that was passed to NewCatalog.
func (l *commandLog) GetCache() *Cache { return l.cache }

// Refresh returns a State that includes every change that completed before the call.
func (l *commandLog) Refresh(ctx context.Context) (*State, error) {
	return l.getStateAfter(l.refreshes.join(ctx))
}

// RefreshLimited is Refresh with a bounded rate of reads; it waits up to 20 ms for the next one.
// Use it where an unauthenticated client causes the read, as with an unknown key.
func (l *commandLog) RefreshLimited(ctx context.Context) (*State, error) {
	return l.getStateAfter(l.limitedRefreshes.join(ctx))
}

func (l *commandLog) getStateAfter(err error) (*State, error) {
	if err != nil {
		return nil, err
	}
	return l.GetState(), nil
}

func (l *commandLog) readLatest(ctx context.Context) (err error) {
	if l.options.ReadThroughCore != nil {
		err = l.readThroughCore(ctx)
	} else {
		_, _, err = l.readLog(ctx)
	}
	if err != nil && ctx.Err() == nil {
		// A peer may know the outcome of a pending change, which spares the next caller this read.
		_ = l.FetchFromPeers(ctx)
	}
	return err
}

func (l *commandLog) readThroughCore(ctx context.Context) error {
	l.counters.logReads.Add(1)
	encoded, err := l.options.ReadThroughCore(ctx, l.GetState().Version)
	if err != nil {
		return fmt.Errorf("read the metadata group through the core: %w: %w", kv.ErrNoQuorum, err)
	}
	_, err = l.cache.InstallEncoded(encoded)
	return err
}

// WaitForVersion returns a State of at least version, which a reply or a peer has shown. It reads
// the metadata group, and asks other servers if that fails or is slow.
func (l *commandLog) WaitForVersion(ctx context.Context, version kv.CatalogVersion) (*State, error) {
	if state := l.GetState(); state.Version >= version {
		return state, nil
	}
	raiseVersion(&l.requestedVersion, version)
	err := l.fetches.join(ctx)
	state := l.GetState()
	if state.Version >= version {
		return state, nil
	}
	if err == nil {
		err = fmt.Errorf("the newest version available is %d: %w", state.Version, kv.ErrNoQuorum)
	}
	return nil, fmt.Errorf("fetch catalog version %d: %w", version, err)
}

func (l *commandLog) fetchRequested(ctx context.Context) error {
	version := kv.CatalogVersion(l.requestedVersion.Load())
	fetchDelay := peerFetchDelay
	if l.options.IsInCell {
		fetchDelay = 0
		for deadline := l.options.Now().Add(attachmentWait); l.GetState().Version < version && l.options.Now().Before(deadline); {
			if err := l.store.Sleep(ctx, attachmentPollInterval); err != nil {
				return err
			}
		}
	}
	if l.GetState().Version >= version {
		return nil
	}
	if l.options.Source != nil && !l.options.DisableSharing {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(fetchDelay, func() {
			if l.FetchFromPeers(ctx) == nil && l.GetState().Version >= version {
				cancel()
			}
		}).Stop()
	}
	return l.readLatest(ctx)
}

// FetchFromPeers installs the cached State of another server, if it is newer. It needs neither the
// metadata group nor a current datagram secret, so a process calls it when it starts.
func (l *commandLog) FetchFromPeers(ctx context.Context) error {
	if l.options.Source == nil {
		return nil
	}
	l.counters.peerFetches.Add(1)
	encoded, err := l.options.Source.FetchState(ctx, l.GetState().Version, kv.CatalogVersion(l.requestedVersion.Load()))
	if err != nil {
		return fmt.Errorf("fetch the catalog from a server: %w", err)
	}
	_, err = l.cache.InstallEncoded(encoded)
	return err
}

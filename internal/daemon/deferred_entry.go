package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// A server that was provisioned without the metadata group runs with an ordinary catalog, which does not list it. It therefore
// holds no shard and has nothing to pass on that could conflict with the log. The recovery of that group registers it.

const registrationPollInterval = 500 * time.Millisecond

// readDeferredEntry sets p.deferredEntry if the state directory has one.
func (p *process) readDeferredEntry(state *catalog.State) (err error) {
	if p.deferredEntry, err = catalog.ReadServerFile(p.config.DeferredEntryPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// An ordinary server that was provisioned later can have been copied over the directory of a deferred one.
	if p.deferredEntry.ID != kv.ServerID(p.config.ID) {
		p.deferredEntry = nil
		return nil
	}
	_, err = checkRegistration(p.deferredEntry, state)
	return err
}

// findOwnEntry returns the catalog entry of this server, or nil if it is no member and cannot become one.
func (p *process) findOwnEntry(state *catalog.State) *catalog.Server {
	id := kv.ServerID(p.config.ID)
	if id > state.MaxServerID {
		return p.deferredEntry
	}
	return state.FindServer(id)
}

// checkRegistration returns an error if state has retired the ID of deferred, or assigned it to another server.
func checkRegistration(deferred *catalog.Server, state *catalog.State) (isRegistered bool, err error) {
	entry := state.FindServer(deferred.ID)
	switch {
	case deferred.ID > state.MaxServerID:
		return false, nil
	case entry == nil:
		return false, fmt.Errorf("server %d is not a member of the cluster at catalog version %d", deferred.ID, state.Version)
	case entry.Peer != deferred.Peer || entry.Domain != deferred.Domain:
		return false, fmt.Errorf("server %d was created without the metadata group, and its ID now belongs to the server at %s: "+
			"delete this server's directory", deferred.ID, entry.Peer)
	}
	return true, nil
}

// waitUntilRegistered returns nil once the catalog lists this server or ctx is done, and an error if no recovery will register it.
func (p *process) waitUntilRegistered(ctx context.Context) error {
	if p.deferredEntry == nil {
		return nil
	}
	for hasIntactLog, isFirstCheck := false, true; ; isFirstCheck = false {
		if isRegistered, err := checkRegistration(p.deferredEntry, p.session.Catalog.GetState()); isRegistered || err != nil {
			return err
		}
		if hasIntactLog {
			return fmt.Errorf("server %d was created without the metadata group, but the metadata group has a quorum again: "+
				"delete this server's directory and repeat `stripedns node replace`", p.config.ID)
		}
		if isFirstCheck {
			p.logger.Info("this server joins the cluster at `stripedns shard recover --gone`", "replaces", p.deferredEntry.Replaces)
		}
		if hasIntactLog = p.session.Catalog.HasIntactLog(ctx); !hasIntactLog && timeutil.Sleep(ctx, registrationPollInterval) != nil {
			return nil //nolint:nilerr // The process is stopping.
		}
	}
}

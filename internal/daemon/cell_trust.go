package daemon

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// This file holds what the core and the cells do because a cell is trusted only by its own realm.

// maxWatchedLocks bounds lockReporter.keys. At capacity a lock is ignored, and the next lookup meets it again.
const maxWatchedLocks = 1024

// reportLockMethod asks the core to release the lock of a key if its transaction is abandoned.
var reportLockMethod = transport.Method[kv.Key, struct{}]{Name: "transaction.reportLock", Roles: []pki.Role{pki.RoleCell}}

// acceptsCellMessage is the transport.Handlers.AcceptsCellMessage of the core.
func acceptsCellMessage(_ pki.Identity, message []byte) bool { return cellwire.IsPayload(message) }

// acceptsRealmMessage is the transport.Handlers.AcceptsCellMessage of a cell.
func (p *process) acceptsRealmMessage(from pki.Identity, message []byte) bool {
	return from.Realm == p.session.Peer.GetRealm() || cellwire.IsFillPayload(message)
}

// checkCallerRealm refuses the call of a cell in another realm.
func (p *process) checkCallerRealm(ctx context.Context) error {
	if caller := transport.GetCaller(ctx); caller.Role == pki.RoleCell && caller.Realm != p.session.Peer.GetRealm() {
		return fmt.Errorf("%w for %s", transport.ErrForbidden, caller)
	}
	return nil
}

// isForeign reports whether the catalog lists server neither in the core nor in the realm of this server of a cell.
func (p *process) isForeign(server kv.ServerID) bool {
	state := p.session.Catalog.GetState()
	if cell, _ := state.FindCellServer(server); cell != nil {
		return cell.GetRealm() != p.session.Peer.GetRealm()
	}
	return state.FindServer(server) == nil
}

// listOtherMembers returns the servers of the home group of shard, except this one.
func (p *process) listOtherMembers(shard kv.ShardID) (targets []transport.Target) {
	group, _ := p.session.Routes.GetGroup(shard) // An unknown shard has no servers.
	for _, server := range group.Servers {
		if target, isKnown := p.session.Routes.GetTarget(server); isKnown && server != p.getServerID() {
			targets = append(targets, target)
		}
	}
	return targets
}

// listCellPeers returns the other servers of this server's cell.
func (p *process) listCellPeers() (targets []transport.Target) {
	if cell := p.session.Catalog.GetState().FindCell(p.config.Cell); cell != nil {
		for _, server := range cell.Servers {
			if target, isKnown := p.session.Routes.GetTarget(server.ID); isKnown && server.ID != p.getServerID() {
				targets = append(targets, target)
			}
		}
	}
	return targets
}

// serveCells lets the front end of a server of the core do what the cells must not.
func (p *process) serveCells(front *frontEnd) {
	p.session.Routes.ServeRefreshes(func(ctx context.Context) error {
		_, err := p.session.Catalog.Refresh(ctx)
		return err
	})
	transport.Handle(p.session.Peer, reportLockMethod, func(_ context.Context, key kv.Key) (struct{}, error) {
		if key.IsInCells() {
			front.coordinator.RecordIntent(key)
		}
		return struct{}{}, nil
	})
}

// lockReporter stands for transaction.Manager.RecordIntent in a cell.
type lockReporter struct {
	process *process
	// mutex guards keys, which holds those whose report is scheduled.
	mutex sync.Mutex
	keys  map[kv.Key]bool
}

// recordLock reports key to the core if it is still locked when its transaction counts as abandoned. It does not block.
func (r *lockReporter) recordLock(key kv.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.keys[key] || len(r.keys) >= maxWatchedLocks {
		return
	}
	r.keys[key] = true
	time.AfterFunc(transaction.AbandonTimeout, func() {
		ctx, cancel := context.WithTimeout(context.Background(), transaction.AbandonTimeout)
		defer cancel()
		session := r.process.session
		if results, err := session.Read(ctx, key); err == nil && transaction.IsIntent(results[0].Value) {
			_, _, _ = kvclient.CallCore(ctx, session.Routes, reportLockMethod, key) // The next lookup repeats it.
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.keys, key)
	})
}

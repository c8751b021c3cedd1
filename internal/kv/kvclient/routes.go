package kvclient

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// Routes is the routing table: the newest known group of each shard, and each server's address.
// It follows the cached catalog, and asks servers when a reply shows that it is outdated.
// It is safe for concurrent use; reads take no lock and do not allocate.
type Routes struct {
	peer     *transport.Peer
	topology Topology
	logger   *slog.Logger
	seeds    []netip.AddrPort
	// groups is indexed by shard. Invariant: an element's epoch never decreases.
	groups  []atomic.Pointer[kv.Group]
	servers atomic.Pointer[map[kv.ServerID]Location]
	grid    atomic.Pointer[quorumread.Grid]
	cells   atomic.Pointer[cellRoutes]
	// stateSource is the server that last showed or supplied a newer catalog.
	stateSource atomic.Uint32
	coreContact coreContact
	// sourceOffset and createdAt select the other servers that are asked for the catalog.
	sourceOffset int
	createdAt    time.Time

	// refreshes is indexed by shard.
	refreshes                             []groupRefresh
	silenceLimit, stateLimit, searchLimit refreshLimit
	silence                               silencePeriod
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders the start of a refresh and Close.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

// NewRoutes returns a table that follows topology. seeds are addresses to ask for a newer topology, besides
// those of its servers.
func NewRoutes(peer *transport.Peer, topology Topology, seeds []netip.AddrPort, logger *slog.Logger) *Routes {
	r := &Routes{peer: peer, topology: topology, logger: logger, seeds: seeds, sourceOffset: rand.IntN(1 << 30), createdAt: time.Now()}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	topology.Subscribe(r.applyPlacement)
	peer.OnStaleSecret(r.handleStaleSecret)
	return r
}

// Close stops the refreshes that are running.
func (r *Routes) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.goroutines.Wait()
}

// GetShardCount returns the number of data shards.
func (r *Routes) GetShardCount() int { return len(r.groups) - 1 }

// Route returns the shard of key and its group.
func (r *Routes) Route(key kv.Key) (kv.ShardID, kv.Group, bool) {
	shard := key.Shard(r.GetShardCount())
	group, ok := r.GetGroup(shard)
	return shard, group, ok
}

// GetGroup returns the newest known group of shard, or false if there is no such shard.
func (r *Routes) GetGroup(shard kv.ShardID) (kv.Group, bool) {
	if int(shard) >= len(r.groups) {
		return kv.Group{}, false
	}
	return *r.groups[shard].Load(), true
}

// UpdateGroup adopts group if its epoch is higher than the known one. A server calls it for each
// epoch that it applies, so that others can ask it.
func (r *Routes) UpdateGroup(shard kv.ShardID, group kv.Group) {
	for int(shard) < len(r.groups) {
		known := r.groups[shard].Load()
		if known != nil && known.Epoch >= group.Epoch || r.groups[shard].CompareAndSwap(known, new(group)) {
			return
		}
	}
}

// GetAddress returns the peer address of server. If it is unknown, the catalog is refreshed in the
// background, because a group can name a server that is newer than the cache.
func (r *Routes) GetAddress(server kv.ServerID) (netip.AddrPort, bool) {
	location, ok := r.findLocation(server)
	if !ok && server > r.topology.GetMaxServerID() {
		r.requestNewerState(0)
	}
	return location.Address, ok
}

// GetDomain returns the failure domain of server.
func (r *Routes) GetDomain(server kv.ServerID) (kv.Slot, bool) {
	location, ok := r.findLocation(server)
	return location.Domain, ok
}

// GetServerCount returns the number of servers in the core.
func (r *Routes) GetServerCount() int { return len(*r.servers.Load()) }

// GetGrid returns the grid of the members that the catalog lists.
func (r *Routes) GetGrid() *quorumread.Grid { return r.grid.Load() }

// GetTarget is GetAddress for package transport.
func (r *Routes) GetTarget(server kv.ServerID) (transport.Target, bool) {
	address, ok := r.GetAddress(server)
	return transport.Target{ID: server, Address: address}, ok
}

// Call is transport.Call for a server that routes locates. The error wraps transport.ErrUnreachable
// if its address is unknown.
func Call[Request, Response any](
	ctx context.Context, routes *Routes, server kv.ServerID, method transport.Method[Request, Response], request Request,
) (response Response, err error) {
	target, isKnown := routes.GetTarget(server)
	if !isKnown {
		return response, fmt.Errorf("server %d has no known address: %w", server, transport.ErrUnreachable)
	}
	return transport.Call(ctx, routes.peer, target, method, request)
}

func (r *Routes) applyPlacement(placement Placement) {
	if r.groups == nil {
		r.groups, r.refreshes = make([]atomic.Pointer[kv.Group], len(placement.Groups)), make([]groupRefresh, len(placement.Groups))
	}
	r.grid.Store(quorumread.NewGrid(placement.Groups))
	r.servers.Store(&placement.Servers)
	r.cells.Store(newCellRoutes(&placement))
	for shard, group := range placement.Groups {
		r.UpdateGroup(kv.ShardID(shard), group)
	}
}

package kvclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// maxCoreHedgeDelay exceeds the round trip from the farthest cell.
const maxCoreHedgeDelay = 500 * time.Millisecond

// refreshStateMethod is fetchStateMethod after a quorum read of the catalog, which a cell must not perform itself.
var refreshStateMethod = transport.Method[kv.CatalogVersion, encodedState]{Name: "cluster.RefreshState", Roles: []pki.Role{pki.RoleCell}}

// coreContact is the server of the core that has answered the last CallCore, and the duration of that call.
type coreContact struct {
	server   atomic.Uint32
	duration atomic.Int64
}

// CallCore calls method on a server of the core, and returns that server too. It asks the same one while that keeps its speed, and prefers
// open connections, because a handshake costs a distant caller two more round trips. Several servers may execute the call.
func CallCore[Request, Response any](
	ctx context.Context, routes *Routes, method transport.Method[Request, Response], request Request,
) (response Response, server kv.ServerID, err error) {
	contact, startedAt := &routes.coreContact, time.Now()
	connected := routes.peer.ListConnectedServers()
	if index := slices.Index(connected, kv.ServerID(contact.server.Load())); index > 0 {
		connected[0], connected[index] = connected[index], connected[0]
	}
	targets := routes.appendTargets(nil, connected[:min(len(connected), stateSourceCount)]...)
	for _, target := range routes.listStateSources() {
		if _, isInCell := routes.cells.Load().servers[target.ID]; !isInCell && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	delay := min(max(2*time.Duration(contact.duration.Load()), commandHedgeDelay), maxCoreHedgeDelay)
	call := hedgedCall[Request, Response]{peer: routes.peer, method: method, request: request, targets: targets, delay: delay}
	err = call.run(ctx, func(target transport.Target, received Response) bool {
		response, server = received, target.ID
		contact.server.Store(uint32(server))
		contact.duration.Store(int64(time.Since(startedAt)))
		return true
	})
	return response, server, err
}

// ServeRefreshes makes a server of the core answer RefreshState. refresh brings the Topology up to date.
func (r *Routes) ServeRefreshes(refresh func(context.Context) error) {
	transport.Handle(r.peer, refreshStateMethod, func(ctx context.Context, knownVersion kv.CatalogVersion) (encodedState, error) {
		if err := refresh(ctx); err != nil {
			return encodedState{}, err
		}
		return r.handleFetchState(ctx, knownVersion)
	})
}

// RefreshState is FetchState for a cell. Its result includes every change that completed before the call.
func (r *Routes) RefreshState(ctx context.Context, knownVersion kv.CatalogVersion) ([]byte, error) {
	state, _, err := CallCore(ctx, r, refreshStateMethod, knownVersion)
	return state.Data, err
}

package kvclient

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// stateSourcePeriod is how long a process keeps asking the same servers for the catalog. Repeated
// fetches then reuse their connections, and still reach other servers in the end.
const stateSourcePeriod = time.Minute

// stateSourceCount random servers include a running one with a probability of 99% while half of the fleet is down. The
// members of one group would not do, because an outdated front end may know only former ones.
const stateSourceCount = 7

// fetchStateMethod returns what the caller, at the given version, lacks of the server's catalog.
var fetchStateMethod = transport.Method[kv.CatalogVersion, encodedState]{Name: "cluster.FetchState", Roles: pki.AllRoles}

type stateCall = hedgedCall[kv.CatalogVersion, encodedState]

type encodedState struct {
	Version kv.CatalogVersion
	// Data is the result of Topology.EncodeSince.
	Data []byte
}

// handleFetchState redacts the catalog for a cell. A cell has only the copy of its own realm.
func (r *Routes) handleFetchState(ctx context.Context, knownVersion kv.CatalogVersion) (encodedState, error) {
	caller, ownRealm := transport.GetCaller(ctx), r.peer.GetRealm()
	if ownRealm != "" && caller.Realm != ownRealm && caller.Role != pki.RoleAdmin {
		return encodedState{}, fmt.Errorf("%w for %s", transport.ErrForbidden, caller)
	}
	version, data := r.topology.EncodeSince(knownVersion, caller.Realm)
	return encodedState{Version: version, Data: data}, nil
}

// PreferStateSource makes the next FetchState ask server first, because it has shown a new version. Only the servers of
// a cell and of its neighbors take the catalog from one of that cell.
func (r *Routes) PreferStateSource(server kv.ServerID) {
	if !r.cells.Load().isInOtherRealm(server) {
		r.stateSource.Store(uint32(server))
	}
}

// FetchState returns some server's Topology.EncodeSince(knownVersion).
// If no server has minimumVersion it returns the newest found.
func (r *Routes) FetchState(ctx context.Context, knownVersion, minimumVersion kv.CatalogVersion) ([]byte, error) {
	return r.fetchState(ctx, knownVersion, minimumVersion, backgroundHedgeDelay)
}

func (r *Routes) fetchState(ctx context.Context, knownVersion, minimumVersion kv.CatalogVersion, hedgeDelay time.Duration) ([]byte, error) {
	preferred := r.stateSource.Load()
	call := stateCall{peer: r.peer, method: fetchStateMethod, request: knownVersion, targets: r.listStateSources(), delay: hedgeDelay}
	newest, source, err := fetchNewestState(ctx, call, minimumVersion)
	if err == nil {
		// A preference that was set during the call is newer.
		r.stateSource.CompareAndSwap(preferred, uint32(source.ID))
	}
	return newest, err
}

// FetchInitialState returns the encoded topology of one of targets, for a process that has none.
func FetchInitialState(ctx context.Context, peer *transport.Peer, targets []transport.Target) ([]byte, error) {
	call := stateCall{peer: peer, method: fetchStateMethod, delay: commandHedgeDelay}
	for _, index := range rand.Perm(len(targets)) {
		call.targets = append(call.targets, targets[index])
	}
	encoded, _, err := fetchNewestState(ctx, call, 0)
	return encoded, err
}

// listStateSources returns the preferred server and random ones, stateSourceCount in all, and then a few
// other seeds, in case the known servers are all gone.
func (r *Routes) listStateSources() []transport.Target {
	offset := r.sourceOffset + int(time.Since(r.createdAt)/stateSourcePeriod)
	servers := slices.Sorted(maps.Keys(*r.servers.Load()))
	rand.New(rand.NewPCG(uint64(offset), 0)).Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	targets := r.appendTargets(nil, kv.ServerID(r.stateSource.Load()))
	targets = r.appendTargets(targets, servers[:min(len(servers), stateSourceCount)]...)
	targets = targets[:min(len(targets), stateSourceCount)]
	if neighbors := r.cells.Load().neighborServers; len(neighbors) > 0 {
		// A cell that is cut off from the core needs the catalog of the neighbor that it reads.
		targets = slices.Insert(targets, min(len(targets), kv.Quorum), r.appendTargets(nil, neighbors[rand.IntN(len(neighbors))])...)
	}
	for i := 0; i < len(r.seeds) && len(targets) < stateSourceCount+kv.Quorum; i++ {
		seed := r.seeds[(offset+i)%len(r.seeds)]
		if !slices.ContainsFunc(targets, func(target transport.Target) bool { return target.Address == seed }) {
			targets = append(targets, transport.Target{Address: seed})
		}
	}
	if groups := r.cells.Load().groups; len(groups) > 1 {
		// A quorum of each group of the cell has every published version, also while the core is down.
		members := groups[1+rand.IntN(len(groups)-1)].Servers
		targets = slices.Insert(targets, min(len(targets), kv.Quorum), r.appendTargets(slices.Clone(targets), members[:]...)[len(targets):]...)
	}
	// A server's own copy is what it is trying to replace.
	return slices.DeleteFunc(targets, r.peer.IsLocal)
}

func fetchNewestState(ctx context.Context, call stateCall, minimumVersion kv.CatalogVersion) ([]byte, transport.Target, error) {
	var newest *encodedState
	var source transport.Target
	err := call.run(ctx, func(target transport.Target, state encodedState) bool {
		if newest == nil || state.Version > newest.Version {
			newest, source = &state, target
		}
		return state.Version >= minimumVersion
	})
	if newest == nil {
		return nil, source, err
	}
	return newest.Data, source, nil
}

// appendTargets appends the servers that have a known address and are not in targets yet.
func (r *Routes) appendTargets(targets []transport.Target, servers ...kv.ServerID) []transport.Target {
	for _, server := range servers {
		if target, ok := r.GetTarget(server); ok && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}

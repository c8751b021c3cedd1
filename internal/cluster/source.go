package cluster

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/transport"
)

// maxSampledTargets bounds how many servers, and how many seeds, one fetch asks.
const maxSampledTargets = 12

// fetchStateMethod returns what the caller, at the given version, lacks of the server's metadata.
var fetchStateMethod = transport.Method[model.CatalogVersion, encodedState]{Name: "cluster.FetchState"}

type encodedState struct {
	Version model.CatalogVersion
	// Data is the result of meta.State.EncodeSince.
	Data []byte
}

// PreferStateSource makes the next FetchState ask server first, because it has shown a new version.
func (r *Routes) PreferStateSource(server model.ServerID) { r.stateSource.Store(uint32(server)) }

// FetchState implements meta.Source. If no server has minimumVersion it returns the newest found.
func (r *Routes) FetchState(ctx context.Context, knownVersion, minimumVersion model.CatalogVersion) ([]byte, error) {
	targets := r.appendTargets(nil, model.ServerID(r.stateSource.Load()))
	seeds, servers := shuffleSeeds(r.seeds), r.cache.GetState().Servers
	seeds = seeds[:min(len(seeds), maxSampledTargets)]
	for _, index := range rand.Perm(len(servers))[:min(len(servers), maxSampledTargets)] {
		// Seeds alternate with known servers, since either list may be wholly outdated.
		if targets = r.appendTargets(targets, servers[index].ID); len(seeds) > 0 {
			targets, seeds = append(targets, seeds[0]), seeds[1:]
		}
	}
	// A server's own copy is what it is trying to replace.
	targets = slices.DeleteFunc(append(targets, seeds...), r.peer.IsLocal)
	newest, source, err := fetchNewestState(ctx, r.peer, targets, knownVersion, minimumVersion)
	if err == nil {
		r.PreferStateSource(source.ID)
	}
	return newest, err
}

func fetchNewestState(ctx context.Context, peer *transport.Peer, targets []transport.Target, knownVersion, minimumVersion model.CatalogVersion) ([]byte, transport.Target, error) {
	var newest *encodedState
	var source transport.Target
	err := callHedged(ctx, peer, targets, fetchStateMethod, knownVersion, func(target transport.Target, state encodedState) bool {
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
func (r *Routes) appendTargets(targets []transport.Target, servers ...model.ServerID) []transport.Target {
	for _, server := range servers {
		if target, ok := r.GetTarget(server); ok && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}

// shuffleSeeds returns the seeds in random order.
func shuffleSeeds(seeds []netip.AddrPort) (targets []transport.Target) {
	for _, index := range rand.Perm(len(seeds)) {
		targets = append(targets, transport.Target{Address: seeds[index]})
	}
	return targets
}

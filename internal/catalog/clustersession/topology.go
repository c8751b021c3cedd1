package clustersession

import (
	"log/slog"
	"net/netip"
	"reflect"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// NewRoutes returns a routing table that follows cache, and keeps the datagram secrets and revocations
// of peer up to date. seeds are addresses to ask for the catalog besides those in cache.
func NewRoutes(peer *transport.Peer, cache *catalog.Cache, seeds []netip.AddrPort, logger *slog.Logger) *kvclient.Routes {
	return newRoutes(peer, topology{cache: cache, logger: logger}, seeds)
}

func newRoutes(peer *transport.Peer, source topology, seeds []netip.AddrPort) *kvclient.Routes {
	var previous *catalog.State
	source.cache.Subscribe(func(state *catalog.State) {
		if previous == nil || !slices.Equal(previous.ListAllServers(), state.ListAllServers()) || !reflect.DeepEqual(previous.Datagram, state.Datagram) ||
			!slices.Equal(previous.RevokedCertificates, state.RevokedCertificates) || !slices.Equal(previous.RemovedGateways, state.RemovedGateways) {
			peer.SetAccess(buildAccess(state, peer.GetRealm()))
		}
		previous = state
	})
	return kvclient.NewRoutes(peer, source, seeds, source.logger)
}

func buildAccess(state *catalog.State, realm string) transport.Access {
	access := transport.Access{
		SendGeneration: state.Datagram.SendGeneration,
		MinGeneration:  state.Datagram.MinGeneration,
		IsRevoked: func(identity pki.Identity) bool {
			return slices.Contains(state.RevokedCertificates, identity.Serial) ||
				identity.Role.IsServer() && state.IsServerRemoved(kv.ServerID(identity.ID)) ||
				identity.Role == pki.RoleGateway && state.IsGatewayRemoved(kv.ServerID(identity.ID))
		},
	}
	for _, secret := range state.Datagram.Secrets {
		access.Secrets = append(access.Secrets, transport.Secret{Generation: secret.Generation, Value: secret.GetValue()})
	}
	if realm == "" {
		access.Realms = map[kv.ServerID]string{}
		for _, cell := range state.Cells {
			for _, server := range cell.Servers {
				access.Realms[server.ID] = cell.GetRealm()
			}
		}
	}
	return access
}

// topology is the cached catalog as a kvclient.Topology.
type topology struct {
	cache  *catalog.Cache
	logger *slog.Logger
	// self is the ID of this server, or 0.
	self kv.ServerID
}

func (t topology) GetVersion() kv.CatalogVersion { return t.cache.GetState().Version }
func (t topology) GetMaxServerID() kv.ServerID   { return t.cache.GetState().MaxServerID }
func (t topology) SharesLeaders() bool           { return t.cache.GetState().SharesLeaders() }

func (t topology) EncodeSince(knownVersion kv.CatalogVersion, realm string) (kv.CatalogVersion, []byte) {
	state := t.cache.GetState()
	return state.Version, state.EncodeRedactedSince(knownVersion, realm)
}

func (t topology) InstallEncoded(encoded []byte) error {
	_, err := t.cache.InstallEncoded(encoded)
	return err
}

func (t topology) Subscribe(apply func(kvclient.Placement)) {
	var servers []catalog.Server
	var locations, cellLocations map[kv.ServerID]kvclient.Location
	t.cache.Subscribe(func(state *catalog.State) {
		if all := state.ListAllServers(); !slices.Equal(servers, all) {
			servers, locations, cellLocations = all, t.locateServers(state.Servers), t.locateServers(all[len(state.Servers):])
		}
		placement := kvclient.Placement{Groups: state.Groups, Servers: locations, CellServers: cellLocations}
		placement.CellGroups, placement.NeighborGroups = listCellGroups(state, t.self)
		apply(placement)
	})
}

func (t topology) locateServers(servers []catalog.Server) map[kv.ServerID]kvclient.Location {
	locations := make(map[kv.ServerID]kvclient.Location, len(servers))
	for _, server := range servers {
		address, err := netip.ParseAddrPort(server.Peer)
		if err != nil {
			t.logger.Error("peer address is not IP:port", "server", server.ID, "address", server.Peer)
			continue
		}
		locations[server.ID] = kvclient.Location{Address: address, Domain: server.Domain}
	}
	return locations
}

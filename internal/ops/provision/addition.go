package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
)

// Addition describes a process that joins a running cluster.
type Addition struct {
	Role   config.Role
	Member Member
	// Cell is the cell of a new server, or empty. Replaces implies it.
	Cell string
	// Replaces is the server whose slots a new server takes over, or 0. It implies the failure domain.
	Replaces kv.ServerID
	// IsSigner makes a new server a signer. The replacement of a signer is one anyway.
	IsSigner bool
	// IsDeferred leaves the registration of a new server to the recovery of the metadata group. Add then uses only the cached catalog.
	IsDeferred bool
	// Config holds the settings that are not addresses.
	Config config.Config
	// ParentDirectory receives the directory of the process.
	ParentDirectory string
}

// Registry is the part of catalog.Catalog that Add uses.
type Registry interface {
	GetState() *catalog.State
	Refresh(ctx context.Context) (*catalog.State, error)
	AddServer(ctx context.Context, server catalog.Server) error
	AddCellServers(ctx context.Context, cell catalog.Cell) error
	AddGateway(ctx context.Context, id kv.ServerID) error
}

// Add provisions a process, registers it in the catalog, and lists it in cluster. It returns
// the ID and the directory. The caller saves cluster. After an unknown outcome, the same call completes the addition.
func Add(ctx context.Context, zoneCatalog Registry, cluster *config.Cluster, addition Addition) (kv.ServerID, string, error) {
	authority, err := loadAuthority(cluster)
	if err != nil {
		return 0, "", err
	}
	state := zoneCatalog.GetState()
	if !addition.IsDeferred {
		if state, err = zoneCatalog.Refresh(ctx); err != nil {
			return 0, "", err
		}
	}
	if cell, _ := state.FindCellServer(addition.Replaces); cell != nil {
		addition.Cell = cell.Name
	}
	if addition.Cell != "" {
		return addition.addToCell(ctx, zoneCatalog, cluster, addition.Cell)
	}
	planned := addition.planRegistered(state, cluster)
	isRegistered := planned != nil
	if !isRegistered {
		if planned, err = addition.plan(state, addition.chooseID(state, cluster)); err != nil {
			return 0, "", err
		}
	}
	if addition.IsSigner || replacesSigner(state, addition.Replaces) {
		secret, err := signer.ReadSecret(filepath.Join(filepath.Dir(cluster.Authority), SigningSecretFileName))
		if err != nil {
			return 0, "", fmt.Errorf("a new signer needs a copy of the signing secret beside the authority: %w", err)
		}
		planned.signingSecret = &secret
	}
	if addition.IsDeferred && len(planned.config.Seeds) == 0 {
		planned.config.Seeds = append(listSeeds(state), listDeferredPeers(state, cluster)...)
	}
	directory := planned.getDirectory(addition.ParentDirectory)
	isResumed := isIncomplete(directory, planned.node.ID, state)
	if err = checkRelocatable(&planned.config); err == nil && !isResumed {
		err = checkAbsent(directory)
	}
	if err != nil {
		return 0, "", err
	}
	loaded, err := planned.write(directory, authority, state)
	switch {
	case err != nil || isRegistered:
	case addition.IsDeferred:
		err = writeDeferredEntry(loaded.DeferredEntryPath(), addition.describeServer(planned, state), state)
	case addition.Role == config.RoleServer:
		if err = zoneCatalog.AddServer(ctx, addition.describeServer(planned, state)); errors.Is(err, kv.ErrUnknownOutcome) {
			return 0, "", fmt.Errorf("register server %d: %w; repeat the command, which completes %s", planned.node.ID, err, directory)
		}
	default:
		err = zoneCatalog.AddGateway(ctx, planned.node.ID)
	}
	if err != nil {
		if !isResumed { // Otherwise the earlier registration may yet take effect.
			removeOnError(err, directory)
		}
		return 0, "", err
	}
	state = zoneCatalog.GetState()
	// A deferred server that was never registered counts as removed once a higher ID is.
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node config.Node) bool { return state.IsServerRemoved(node.ID) })
	planned.addTo(cluster)
	return planned.node.ID, directory, catalog.WriteStateFile(loaded.GenesisPath(), state)
}

// listDeferredPeers returns the peer addresses of the servers that state lacks. A server introduces itself only to lower IDs.
func listDeferredPeers(state *catalog.State, cluster *config.Cluster) (peers []netip.AddrPort) {
	for _, node := range cluster.Nodes {
		if address, err := netip.ParseAddrPort(node.Peer); err == nil && node.ID > state.MaxServerID {
			peers = append(peers, address)
		}
	}
	return peers
}

// writeDeferredEntry refuses an entry that the recovery could not add to state.
func writeDeferredEntry(path string, entry catalog.Server, state *catalog.State) error {
	if _, err := state.AddServerWithoutLog(entry); err != nil {
		return err
	}
	return catalog.WriteServerFile(path, entry)
}

// replacesSigner reports whether the replacement of server id takes the place of a signer. A server registers as a signer
// when it first runs, so id may be a planned signer, or a signer's replacement from an earlier release, that has never started.
func replacesSigner(state *catalog.State, id kv.ServerID) bool {
	if slices.Contains(state.Signers, id) || state.IsPlannedSigner(id) {
		return true
	}
	server := state.FindServer(id)
	return server != nil && server.Replaces != 0 && replacesSigner(state, server.Replaces)
}

func (a Addition) describeServer(planned *process, state *catalog.State) catalog.Server {
	server := planned.describeServer(state.FailureDomains)
	server.Replaces, server.IsPlannedSigner = a.Replaces, planned.signingSecret != nil
	return server
}

func (a Addition) chooseID(state *catalog.State, cluster *config.Cluster) kv.ServerID {
	id, listed := state.MaxGatewayID+1, cluster.Gateways
	if a.Role == config.RoleServer {
		id, listed = state.MaxServerID+1, cluster.Nodes
	}
	for _, node := range listed {
		id = max(id, node.ID+1)
	}
	return id
}

// listAddressOwners returns the addresses of the servers of state, except those of reinstalled, whose machines keep them.
func listAddressOwners(state *catalog.State, reinstalled ...kv.ServerID) addressOwners {
	owners := addressOwners{}
	for _, server := range state.ListAllServers() {
		if !slices.Contains(reinstalled, server.ID) {
			owners[server.HTTP] = fmt.Sprintf("server %d", server.ID)
			owners[server.Peer] = owners[server.HTTP]
		}
	}
	return owners
}

func (a Addition) plan(state *catalog.State, id kv.ServerID) (*process, error) {
	owners := listAddressOwners(state)
	if a.Role == config.RoleServer {
		owners = listAddressOwners(state, a.Replaces, id)
		if err := a.resolveFailureDomain(state); err != nil {
			return nil, err
		}
	}
	planned, err := planProcess(a.Config, a.Role, uint32(id), a.Member)
	if err == nil {
		err = planned.setGatewayDomain(state.FailureDomains)
	}
	if err != nil {
		return nil, err
	}
	return planned, owners.add(a.Role, &planned.node)
}

func (a *Addition) resolveFailureDomain(state *catalog.State) error {
	if a.Replaces != 0 {
		if err := state.CheckCoreServer(a.Replaces); err != nil {
			return err
		}
		a.Member.FailureDomain = state.FailureDomains[state.FindServer(a.Replaces).Domain]
	}
	index := findDomain(state.FailureDomains[:], a.Member.FailureDomain)
	if index < 0 {
		return fmt.Errorf("failure domain is %q, expected one of %q", a.Member.FailureDomain, state.FailureDomains)
	}
	a.Member.FailureDomain = state.FailureDomains[index]
	a.Member.inheritSite(state.Servers, kv.Slot(index), a.Replaces)
	return nil
}

// inheritSite gives a new server without a site that of the server which it replaces, or else that of the newest in its domain.
func (m *Member) inheritSite(servers []catalog.Server, domain kv.Slot, replaces kv.ServerID) {
	for _, server := range slices.Backward(servers) {
		if server.ID == replaces || replaces == 0 && server.Domain == domain {
			m.Site = cmp.Or(m.Site, server.Site)
			return
		}
	}
}

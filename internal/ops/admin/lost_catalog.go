package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/recovery"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/provision"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	deferredEntryTimeout = 5 * time.Second
	// installTimeout covers the transfer of a whole catalog, and the interval between the writes of its cache file.
	installTimeout       = 3 * time.Minute
	parallelInstallCount = 16
)

// ReplaceGoneServer is AddNode for a replacement that the recovery of the metadata group needs. If that group has no quorum,
// it changes no catalog: Recover registers the new server.
func (s *Session) ReplaceGoneServer(ctx context.Context, addition provision.Addition) (id kv.ServerID, directory string, err error) {
	status := s.GetStatus(ctx)
	if slices.ContainsFunc(status.Servers, func(server clusterstatus.ServerStatus) bool {
		return server.ID == addition.Replaces && server.State != clusterstatus.ServerUnreachable
	}) {
		return 0, "", fmt.Errorf("server %d is running, so it is not gone", addition.Replaces)
	}
	if addition.IsDeferred = status.MetadataServingCount < kv.Quorum; addition.IsDeferred {
		if err := s.FetchNewestCatalog(ctx); err != nil {
			return 0, "", err
		}
	}
	return s.AddNode(ctx, addition)
}

// addDeferredServers adds the running servers that ReplaceGoneServer has left unregistered to the catalog of this session
// alone, and returns their IDs. It adds none unless one of them replaces a server in gone.
func (s *Session) addDeferredServers(ctx context.Context, gone []kv.ServerID) (ids []kv.ServerID, err error) {
	if len(gone) == 0 {
		return nil, nil
	}
	entries := s.fetchDeferredEntries(ctx)
	if !slices.ContainsFunc(entries, func(entry catalog.Server) bool { return slices.Contains(gone, entry.Replaces) }) {
		return nil, nil
	}
	state := s.Catalog.GetState()
	for _, entry := range entries {
		if state, err = state.AddServerWithoutLog(entry); err != nil {
			return nil, fmt.Errorf("add server %d, the replacement of server %d: %w", entry.ID, entry.Replaces, err)
		}
		ids = append(ids, entry.ID)
	}
	s.Catalog.GetCache().Install(state)
	return ids, nil
}

// fetchDeferredEntries asks the servers of the cluster file that the catalog does not know, and sorts the results by ID.
func (s *Session) fetchDeferredEntries(ctx context.Context) (entries []catalog.Server) {
	nodes := slices.SortedFunc(slices.Values(s.File.Nodes), func(a, b config.Node) int { return cmp.Compare(a.ID, b.ID) })
	for _, node := range nodes {
		address, err := netip.ParseAddrPort(node.Peer)
		if err != nil || node.ID <= s.Catalog.GetState().MaxServerID {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, deferredEntryTimeout)
		entry, err := transport.Call(callContext, s.Peer, transport.Target{ID: node.ID, Address: address}, clustersession.GetDeferredEntry, struct{}{})
		cancel()
		if err == nil && entry != nil {
			entries = append(entries, *entry)
		}
	}
	return entries
}

// checkMemberBuilds fails if a member of the metadata group runs a release that cannot take part in registerDeferredServers.
func (s *Session) checkMemberBuilds(ctx context.Context, metadataGroup *recovery.Group) error {
	for _, target := range metadataGroup.Targets {
		if _, err := transport.Call(ctx, s.Peer, target, clustersession.GetDeferredEntry, struct{}{}); errors.Is(err, transport.ErrUnknownMethod) {
			return fmt.Errorf("%s runs an earlier release, which cannot register a replacement without the metadata group: upgrade it first", target)
		}
	}
	return nil
}

// registerDeferredServers gives the servers the catalog of addDeferredServers, without which the recovered members of the metadata
// group could not reach each other. That catalog supersedes the log, so the group must be frozen.
func (s *Session) registerDeferredServers(ctx context.Context, metadataGroup *recovery.Group) error {
	status := s.GetStatus(ctx)
	encoded := s.Catalog.GetState().Encode()
	var calls errgroup.Group
	calls.SetLimit(parallelInstallCount)
	for _, server := range status.Servers {
		isMember := slices.ContainsFunc(metadataGroup.Targets[:], func(target transport.Target) bool { return target.ID == server.ID })
		if !isMember && server.State == clusterstatus.ServerUnreachable {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, installTimeout)
			defer cancel()
			// Any other server can fetch the catalog later.
			if _, err := kvclient.Call(ctx, s.Routes, server.ID, clustersession.InstallState, encoded); err != nil && isMember {
				return fmt.Errorf("register the new servers with server %d: %w", server.ID, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

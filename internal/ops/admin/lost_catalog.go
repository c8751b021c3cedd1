package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
// it changes no catalog: Recover registers the new server. If an interrupted recovery has restarted that group but not its log,
// it restarts the log and reports that to output, because a repeated recovery can need the new server first.
func (s *Session) ReplaceGoneServer(ctx context.Context, addition provision.Addition, output io.Writer) (id kv.ServerID, directory string, err error) {
	status := s.GetStatus(ctx)
	if slices.ContainsFunc(status.Servers, func(server clusterstatus.ServerStatus) bool {
		return server.ID == addition.Replaces && server.State != clusterstatus.ServerUnreachable
	}) {
		return 0, "", fmt.Errorf("server %d is running, so it is not gone", addition.Replaces)
	}
	addition.IsDeferred = status.MetadataServingCount < kv.Quorum
	needsReseed := !addition.IsDeferred && s.Catalog.NeedsReseed(ctx)
	if addition.IsDeferred || needsReseed {
		if err := s.FetchNewestCatalog(ctx); err != nil {
			return 0, "", err
		}
	}
	if needsReseed {
		if err := s.restoreCatalog(ctx, nil, output); err != nil {
			return 0, "", err
		}
	}
	return s.AddNode(ctx, addition)
}

// addDeferredServers adds the running servers that ReplaceGoneServer has left unregistered to cached, installs the result in this
// session alone, and returns their entries. It adds none unless one of them replaces a server in gone.
func (s *Session) addDeferredServers(ctx context.Context, cached *catalog.State, gone []kv.ServerID) ([]catalog.Server, error) {
	if len(gone) == 0 {
		return nil, nil
	}
	entries := s.fetchDeferredEntries(ctx)
	if !slices.ContainsFunc(entries, func(entry catalog.Server) bool { return slices.Contains(gone, entry.Replaces) }) {
		return nil, nil
	}
	state, err := cached.AddServerWithoutLog(entries...)
	if err != nil {
		return nil, err
	}
	s.Catalog.GetCache().Install(state)
	return entries, nil
}

func listServerIDs(servers []catalog.Server) (ids []kv.ServerID) {
	for _, server := range servers {
		ids = append(ids, server.ID)
	}
	return ids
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

// prepareRegistration sets metadataGroup.AfterFreeze if the recovery uses servers that ReplaceGoneServer has left unregistered.
func (s *Session) prepareRegistration(ctx context.Context, plan *RecoveryPlan, metadataGroup *recovery.Group) error {
	if len(plan.deferredServers) > 0 {
		metadataGroup.AfterFreeze = func(ctx context.Context, reader recovery.FrozenReader) error {
			return s.registerDeferredServers(ctx, plan, metadataGroup, reader)
		}
		return s.checkMemberBuilds(ctx, metadataGroup)
	}
	for slot, target := range metadataGroup.Targets {
		if !metadataGroup.IsSubstitute[slot] {
			continue
		}
		// An interrupted run can have registered this server with only some of the members.
		if entry, err := transport.Call(ctx, s.Peer, target, clustersession.GetDeferredEntry, struct{}{}); err == nil && entry != nil {
			metadataGroup.AfterFreeze = func(ctx context.Context, _ recovery.FrozenReader) error {
				return s.distributeState(ctx, metadataGroup, s.Catalog.GetState())
			}
		}
	}
	return nil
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

// registerDeferredServers gives the servers a catalog with plan.deferredServers, without which the recovered members of the metadata
// group could not reach each other. That catalog supersedes the log, so the group must be frozen, and its log is applied first.
func (s *Session) registerDeferredServers(ctx context.Context, plan *RecoveryPlan, metadataGroup *recovery.Group, reader recovery.FrozenReader) error {
	replayed, err := s.Catalog.ReplayFrozenLog(ctx, plan.cachedState, reader.Read)
	if err != nil {
		return err
	}
	state, err := replayed.AddServerWithoutLog(plan.deferredServers...)
	if err != nil {
		// The next `node replace` and the next recovery must start from the catalog that has caused the conflict.
		return errors.Join(fmt.Errorf("the catalog log has commands that no server had cached: %w; stop that replacement, "+
			"create another if it is needed, and repeat the recovery", err), s.distributeState(ctx, metadataGroup, replayed))
	}
	return s.distributeState(ctx, metadataGroup, s.Catalog.GetCache().Install(state))
}

// distributeState sends state to every running server, and fails unless each member of metadataGroup has stored it.
func (s *Session) distributeState(ctx context.Context, metadataGroup *recovery.Group, state *catalog.State) error {
	status := s.GetStatus(ctx)
	encoded := state.Encode()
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

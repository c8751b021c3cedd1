package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// introductionTimeout bounds the wait for the servers to learn of a replacement that has just started.
const introductionTimeout = 15 * time.Second

// cachedRegistry adds a server to a copy of the catalog only. The other servers adopt that copy when the new one introduces itself.
type cachedRegistry struct {
	provision.Registry
	state *catalog.State
}

func (r *cachedRegistry) GetState() *catalog.State { return r.state }

func (r *cachedRegistry) Refresh(context.Context) (*catalog.State, error) { return r.state, nil }

func (r *cachedRegistry) AddServer(_ context.Context, server catalog.Server) error {
	state, err := r.state.AddServerWithoutLog(server)
	if err == nil {
		r.state = state
	}
	return err
}

// ReplaceGoneServer is AddNode for a replacement that the recovery of the metadata group needs. If that group has no quorum, the catalog
// continues from the newest cached copy once the new server starts, and only Recover makes it writable again.
func (s *Session) ReplaceGoneServer(ctx context.Context, addition provision.Addition) (id kv.ServerID, directory string, err error) {
	err = config.EditCluster(s.Path, func(file *config.Cluster) error {
		registry, err := s.chooseRegistry(ctx, file, addition.Replaces)
		if err == nil {
			id, directory, err = provision.Add(ctx, registry, file, addition)
		}
		return err
	})
	return id, directory, err
}

func (s *Session) chooseRegistry(ctx context.Context, file *config.Cluster, gone kv.ServerID) (provision.Registry, error) {
	status := s.GetStatus(ctx)
	if slices.ContainsFunc(status.Servers, func(server clusterstatus.ServerStatus) bool {
		return server.ID == gone && server.State != clusterstatus.ServerUnreachable
	}) {
		return nil, fmt.Errorf("server %d is running, so it is not gone", gone)
	}
	if status.MetadataServingCount >= kv.Quorum {
		return s.Catalog, nil
	}
	// Each copy must derive from the previous one, or two would have the same version.
	var lastID kv.ServerID
	for _, node := range file.Nodes {
		lastID = max(lastID, node.ID)
	}
	for deadline := time.Now().Add(introductionTimeout); ; {
		if err := s.FetchNewestCatalog(ctx); err != nil {
			return nil, err
		}
		if state := s.Catalog.GetState(); state.MaxServerID >= lastID {
			return &cachedRegistry{Registry: s.Catalog, state: state}, nil
		}
		if time.Now().After(deadline) || timeutil.Sleep(ctx, assessmentInterval) != nil {
			return nil, fmt.Errorf("no running server knows server %d of %s: start it before the next replacement", lastID, s.Path)
		}
	}
}

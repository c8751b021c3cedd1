package server

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/control"
	"github.com/stripedns/stripedns/internal/disk"
	"github.com/stripedns/stripedns/internal/lookup"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/node"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/shard"
	"github.com/stripedns/stripedns/internal/transport"
	"github.com/stripedns/stripedns/internal/update"
)

const (
	// catalogDelay separates a shard's news of a catalog change from the refresh that it causes.
	// By then the change is normally committed, and a burst of changes costs one read.
	catalogDelay = 500 * time.Millisecond
	// threadsPerPeerSocket leaves most threads to the DNS port, which costs more per lookup.
	threadsPerPeerSocket = 4
)

// storage is the part of a server that a gateway lacks.
type storage struct {
	*process
	node     *node.Node
	listener *transport.Listener
	// appliedCatalog is the highest catalog version that a local shard has applied.
	appliedCatalog atomic.Uint64
	catalogChanged chan struct{}
	// metadataUnsettled leads from allowsMetadataDatagram to settleMetadata.
	metadataUnsettled chan struct{}
}

func (p *process) listenStorage(options Options, isDNSFlooded func() bool) (*storage, error) {
	id, state := model.ServerID(p.config.ID), p.session.Catalog.GetState()
	entry := state.FindServer(id)
	if entry == nil {
		return nil, fmt.Errorf("server %d is not a member of the cluster at catalog version %d", id, state.Version)
	}
	s := &storage{process: p, catalogChanged: make(chan struct{}, 1), metadataUnsettled: make(chan struct{}, 1)}
	responder := lookup.NewResponder(p.tables)
	s.node = node.New(node.Options{
		Host: shard.Options{
			Server: id, Slot: entry.Domain, Peers: listPeers(state, id), Stale: options.Stale,
			Tables: p.tables, Evaluate: update.Evaluate, Send: s.send, Logger: p.logger, Tuning: p.getTuning(),
			GetLookupDelay: responder.GetQueueDelay, OnCatalogVersion: s.recordCatalogVersion, OnGroup: p.session.Routes.UpdateGroup,
			OnAttachment: p.session.Catalog.DeliverAttachment,
		},
		Disk: disk.Options{
			DataDirectory: p.config.DataDir, MarkerPath: p.config.MarkerPath(), MemoryBytes: p.config.Storage.WriteBufferMiB << 20, Logger: p.logger,
		},
		GetReadCount: responder.GetReadCount,
		IsFlooded:    func() bool { return isDNSFlooded() || responder.GetQueueDelay() > noderpc.FloodedLookupDelay },
	})
	p.session.Catalog.GetCache().Subscribe(func(state *meta.State) { s.node.PurgeZones(state.Version, state.IsZoneDead) })
	p.registerMetrics(s.node, responder)
	peer := p.session.Peer
	s.node.Serve(peer)
	transport.Handle(peer, noderpc.ConfirmVersion, s.handleConfirmVersion)
	responder.Register(peer)
	responder.RestrictMetadata(s.allowsMetadataDatagram)
	responder.AcceptDelegation(p.session.Engine)
	p.session.Routes.Serve()
	var err error
	s.listener, err = peer.Listen(p.config.Peer, max(runtime.GOMAXPROCS(0)/threadsPerPeerSocket, 1), transport.Handlers{
		NewReadHandler: responder.NewReadHandler, Write: s.node.HandleWrite, DatagramWrite: s.node.HandleDatagramWrite,
		Message: s.node.HandleMessage, Disconnect: s.node.HandleDisconnect,
	})
	return s, err
}

func (p *process) getTuning() shard.Tuning {
	tuning := shard.GetDefaultTuning()
	tuning.ElectionTimeout = p.config.Storage.ElectionTimeout.Duration
	tuning.ScrubPause = p.config.Storage.ScrubPause.Duration
	tuning.UnthrottledRebuild = !p.config.Storage.RebuildThrottle
	return tuning
}

func listPeers(state *meta.State, id model.ServerID) (peers []model.ServerID) {
	for _, held := range state.ListShards(id) {
		peers = append(peers, state.Groups[held].Servers[:]...)
	}
	return peers
}

func (s *storage) send(to model.ServerID, payload []byte) {
	if target, found := s.session.Routes.GetTarget(to); found {
		s.session.Peer.SendMessage(target, payload)
	}
}

func (s *storage) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	controller := control.NewController(control.NewFleet(s.session.Routes), s.session.Catalog, s.session, control.Options{
		IsLeader: func(context.Context) bool { return s.node.LeadsMetadata() }, DeadTimeout: s.config.Storage.DeadServerTimeout.Duration, Logger: s.logger,
		ConfirmVersion: s.confirmVersion,
	})
	tasks.Go(func() { controller.Run(ctx) })
	tasks.Go(func() { s.followShards(ctx) })
	tasks.Go(func() { s.settleMetadata(ctx) })
	err := s.node.Run(ctx)
	cancel()
	tasks.Wait()
	return errors.Join(err, s.listener.Close())
}

// recordCatalogVersion is called only by the storage loop.
func (s *storage) recordCatalogVersion(version model.CatalogVersion) {
	s.appliedCatalog.Store(max(s.appliedCatalog.Load(), uint64(version)))
	select {
	case s.catalogChanged <- struct{}{}:
	default:
	}
}

// followShards keeps the metadata up with the local shards, so that deleted zones are purged soon
// and front ends can fetch from this server what its replies announce.
func (s *storage) followShards(ctx context.Context) {
	catalog := s.session.Catalog
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.catalogChanged:
		}
		if s.session.Sleep(ctx, catalogDelay) != nil {
			return
		}
		state, err := catalog.WaitForVersion(ctx, model.CatalogVersion(s.appliedCatalog.Load()))
		if err == nil && len(state.ListPendingChanges()) > 0 {
			_, err = catalog.Refresh(ctx)
		}
		if err != nil {
			s.logger.Debug("the metadata lags behind the shards", "error", err)
		}
	}
}

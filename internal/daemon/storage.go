package daemon

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/leaseloop"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storageloop"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/commandlog"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// storage is the part of a server of the core that a gateway lacks.
type storage struct {
	*process
	runner   *storageloop.Runner
	listener *transport.Listener
	auditor  *audit.Auditor
	leases   *leaseloop.Runner
	logSaver *catalog.LogSaver
	watcher  *catalogWatcher
	// catalogUnsettled leads from allowsCatalogDatagram to settleCatalog.
	catalogUnsettled chan struct{}
	// groupChanged leads from handleGroup to recordJoinedGroups.
	groupChanged chan struct{}
	// gatewayCommands leads from handleGatewayWrite to compactGatewayCommands.
	gatewayCommands chan struct{}
	// pings sends the datagrams of the failure detector.
	pings *transport.WriteClient
}

func (p *process) listenStorage(options Options, isDNSFlooded func() bool) (*storage, error) {
	id, state := kv.ServerID(p.config.ID), p.session.Catalog.GetState()
	entry := p.findOwnEntry(state)
	if entry == nil {
		return nil, fmt.Errorf("server %d is not a member of the cluster at catalog version %d", id, state.Version)
	}
	s := &storage{process: p, watcher: newCatalogWatcher(p), catalogUnsettled: make(chan struct{}, 1)}
	s.groupChanged = make(chan struct{}, 1)
	s.gatewayCommands = make(chan struct{}, 1)
	s.logSaver = p.session.Catalog.NewLogSaver()
	responder := readserver.NewResponder(p.tables)
	responder.Overload = &p.overload
	s.runner = storageloop.New(storageloop.Options{
		Host: shard.Options{
			Cluster: state.HashSecret.GetClusterID(), PredatesClusterIDs: p.credentials.GetClusterID() == "",
			Server: id, Slot: entry.Domain, ShardCount: state.ShardCount, Peers: listPeers(state, id), Stale: options.Stale,
			Tables: p.tables, Evaluate: update.Evaluate, MakeHint: update.MakeHint, AbridgeTail: journal.AbridgeTail, IsUndecided: transaction.IsUndecided,
			Send: p.sendMessage, SendDatagram: s.sendPing, Logger: p.logger, Tuning: p.getTuning(),
			OnCatalogVersion: s.watcher.recordVersion, OnGroup: s.handleGroup, ListReceivers: s.followReceivers(),
			GetBackgroundPause: p.getBackgroundPause,
			HasMemory:          hasMemoryFor,
			IsOverloaded:       func() bool { return responder.GetQueueDelay() >= storagerpc.FloodedLookupDelay },
			OnAttachment:       p.session.Catalog.DeliverAttachment,
			RedactAttachment:   p.session.Catalog.RedactAttachment,
			SaveCatalog:        s.logSaver.Save,
			SharesLeaders:      func() bool { return p.session.Catalog.GetState().SharesLeaders() },
			GetCellPlan:        func(id kv.ShardID) kv.CellPlan { return p.session.Catalog.GetState().GetCellPlan(id) },
			GetFormat:          func() kv.Format { return p.session.Catalog.GetState().GetFormat() },
		},
		Disk: pebbledisk.Options{
			DataDirectory: p.config.DataDir, MarkerPath: p.config.MarkerPath(), MemoryBytes: p.config.Storage.WriteBufferMiB << 20, Logger: p.logger,
		},
		GetLookupDelay: responder.GetQueueDelay, GetLookupLateness: p.session.Reads.GetLateness,
		BatchesWrites: func() bool { return p.session.Catalog.GetState().HasSeveralGroups() },
		IsFlooded:     func() bool { return isDNSFlooded() || responder.GetQueueDelay() > storagerpc.FloodedLookupDelay },
	})
	p.session.Catalog.GetCache().Subscribe(func(state *catalog.State) { s.runner.PurgeZones(state.Version, state.IsZoneDead) })
	p.session.Catalog.GetCache().Subscribe(func(state *catalog.State) { p.tables.SetDamageFilter(state.IsZoneDamaged) })
	zones := &zoneio.Cluster{Store: s.session, Scanner: s.session, Catalog: s.session.Catalog, GetLateness: s.session.GetLateness}
	s.leases = p.newLeaseRunner(leaseloop.Options{
		IsRevoker: s.runner.LeadsCatalog, ListOverdue: s.runner.ListOverdueGenerations, ComparePaths: s.runner.CompareCellPaths,
	})
	s.auditor = audit.NewAuditor(zones, s.logger)
	p.registerMetrics(s.runner, responder, zoneMetrics{s})
	peer := p.session.Peer
	s.runner.Serve(peer)
	transport.Handle(peer, storagerpc.ConfirmVersion, s.handleConfirmVersion)
	responder.Register(peer)
	responder.RestrictCatalog(s.allowsCatalogDatagram)
	responder.AcceptCellWriteBacks(peer, p.listOtherMembers)
	p.session.Routes.Serve()
	p.session.ServeAttachments()
	p.session.ServeRegistration(p.deferredEntry)
	commandlog.Serve(peer, p.logger)
	presence.Serve(peer, p.config.GatewaysPath(), p.isGatewayRevoked, p.logger)
	var err error
	if s.pings, err = peer.NewWriteClient(s.runner.HandlePingResponse); err != nil {
		return nil, err
	}
	s.listener, err = peer.Listen(p.config.Peer, p.session.Reads.GetIdleLoopCount(), transport.Handlers{
		ServeSocket: func(socket *transport.Socket) error { return p.session.Reads.Serve(socket, responder) },
		Write:       s.runner.HandleWrite, DatagramWrite: s.runner.HandleDatagramWrite, GatewayWrite: s.handleGatewayWrite,
		MayDelayReply: kvclient.MayDelayWrite, AcceptsCellMessage: acceptsCellMessage,
		Message: s.runner.HandleMessage, LeaseMessage: s.leases.HandleMessage, Disconnect: s.runner.HandleDisconnect,
		Connect: func(to transport.Target) { p.session.Routes.Introduce(id, to) },
	})
	return s, err
}

func (p *process) getTuning() shard.Tuning {
	tuning := shard.GetDefaultTuning()
	tuning.ElectionTimeout = p.config.Storage.ElectionTimeout.Duration
	tuning.ScrubPause = p.config.Storage.ScrubPause.Duration
	tuning.ReturnDelay = p.config.Storage.DeadServerTimeout.Duration
	return tuning
}

func listPeers(state *catalog.State, id kv.ServerID) (peers []kv.ServerID) {
	for _, held := range state.ListShards(id) {
		peers = append(peers, state.Groups[held].Servers[:]...)
	}
	return peers
}

func (p *process) sendMessage(to kv.ServerID, payload []byte) {
	if target, found := p.session.Routes.GetTarget(to); found {
		p.session.Peer.SendMessage(target, payload)
	}
}

func (p *process) getBackgroundPause(workDuration time.Duration) time.Duration {
	return overload.GetBackgroundPause(workDuration, p.session.Reads.GetLateness())
}

func (s *storage) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	transport.Handle(s.session.Peer, audit.GetReport, s.auditor.GetReport)
	tasks.Go(func() { s.watcher.run(ctx) })
	tasks.Go(func() { s.leases.Run(ctx) })
	tasks.Go(func() { s.settleCatalog(ctx) })
	tasks.Go(func() { s.logSaver.Run(ctx) })
	tasks.Go(func() { s.recordJoinedGroups(ctx) })
	tasks.Go(func() { s.compactGatewayCommands(ctx) })
	err := s.runUntilAnnouncedStop(ctx)
	cancel()
	tasks.Wait()
	if err != nil {
		// A connection's goroutine may be blocked in the failed disk, and Close would wait for it.
		return err
	}
	return errors.Join(s.pings.Close(), s.listener.Close())
}

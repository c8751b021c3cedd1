package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/buildinfo"
	"github.com/stripedns/stripedns/internal/base/memory"
	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellloop"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/leaseloop"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// cellReadWindow is the period over which a cell server measures its rates of reads.
const cellReadWindow = time.Second

// minLoadedReads is more than the probes of an idle cell cause.
const minLoadedReads = 100

// cellStorage is what the server of a cell has in place of storage: fragments in RAM, and neither a disk nor a Raft group.
type cellStorage struct {
	*process
	runner    *cellloop.Runner
	leases    *leaseloop.Runner
	listener  *transport.Listener
	watcher   *catalogWatcher
	readRates atomic.Pointer[clusterstatus.CellReads]
	responder *readserver.Responder
	// isLoaded says that the server has sent or served minLoadedReads in the last cellReadWindow.
	isLoaded atomic.Bool
}

func (p *process) listenCellStorage(front *frontEnd) (*cellStorage, error) {
	id, session := p.getServerID(), p.session
	cell, entry := session.Catalog.GetState().FindCellServer(id)
	if entry == nil {
		return nil, fmt.Errorf("server %d is not a member of cell %q at catalog version %d", id, p.config.Cell, session.Catalog.GetState().Version)
	}
	c := &cellStorage{process: p, watcher: newCatalogWatcher(p)}
	c.readRates.Store(&clusterstatus.CellReads{})
	if c.leases = p.newLeaseRunner(leaseloop.Options{}); !cell.HasNoLeases {
		p.tables.HasLease = func(generation kv.Generation) bool { return c.leases.GetRemainingTime(generation) > 0 }
		p.stale.connect(p, c.leases)
	}
	tuning := cellmember.GetDefaultTuning()
	tuning.ScrubPause = p.config.Storage.ScrubPause.Duration
	c.runner = cellloop.New(cellmember.Options{
		Server: id, Slot: entry.Domain, Tables: p.tables, Send: p.sendMessage, Logger: p.logger, Tuning: tuning,
		GetHomeGroup: func(shard kv.ShardID) kv.Group {
			group, _ := session.Routes.GetGroup(shard) // Every data shard has a group.
			return group
		},
		GetCellPlan: func(shard kv.ShardID) kv.CellPlan { return session.Catalog.GetState().GetCellPlan(shard) },
		GetFormat:   func() kv.Format { return session.Catalog.GetState().GetFormat() },
		IsForeign:   p.isForeign, IsLoaded: c.isLoaded.Load,
		OnAttachment: session.Catalog.DeliverAttachment, OnCatalogVersion: c.watcher.recordVersion, GetBackgroundPause: p.getBackgroundPause,
		FetchCatalog:  c.watcher.requestVersion,
		MeasureMemory: func() cellwire.MemoryPressure { return shard.MeasureCellPressure(hasMemoryFor) },
	})
	session.Catalog.GetCache().Subscribe(c.applyCatalog)
	responder := readserver.NewResponder(p.tables)
	c.responder, responder.Overload = responder, &p.overload
	responder.Register(session.Peer)
	p.registerMetrics(c, c.runner, responder)
	session.Routes.Serve()
	transport.Handle(session.Peer, storagerpc.ConfirmVersion, p.handleConfirmVersion)
	transport.Handle(session.Peer, storagerpc.Repair, func(ctx context.Context, request storagerpc.RepairRequest) (struct{}, error) {
		if err := p.checkCallerRealm(ctx); err != nil {
			return struct{}{}, err
		}
		c.runner.Repair(request.Shard, request.Key)
		return struct{}{}, nil
	})
	clusterstatus.ServeCellReport(session.Peer, func() clusterstatus.CellReport { return c.getReport(front) })
	controller.ServeNeighborProbes(session.Peer, clusterstatus.NewFleet(session.Routes))
	var err error
	c.listener, err = session.Peer.Listen(p.config.Peer, session.Reads.GetIdleLoopCount(), transport.Handlers{
		ServeSocket: func(socket *transport.Socket) error { return session.Reads.Serve(socket, responder) },
		Message:     c.runner.HandleMessage, AcceptsCellMessage: p.acceptsRealmMessage, LeaseMessage: c.leases.HandleMessage,
	})
	return c, err
}

func (c *cellStorage) applyCatalog(state *catalog.State) {
	c.runner.SetGroups(state.ListCellGroups(c.getServerID()))
	c.runner.PurgeZones(state.Version, state.IsZoneDead)
	c.tables.SetDamageFilter(state.IsZoneDamaged)
}

func (c *cellStorage) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { c.watcher.run(ctx) })
	tasks.Go(func() { c.watcher.fetchRequestedVersions(ctx) })
	tasks.Go(func() { c.leases.Run(ctx) })
	tasks.Go(func() { c.stale.run(ctx, c.process) })
	tasks.Go(func() { c.measureReadRates(ctx) })
	err := c.runner.Run(ctx)
	cancel()
	tasks.Wait()
	return errors.Join(err, c.listener.Close())
}

func (c *cellStorage) measureReadRates(ctx context.Context) {
	previousCounts, previousTime := map[quorumread.Counter]uint64{}, time.Now()
	var previousServedCount uint64
	for timeutil.Sleep(ctx, cellReadWindow) == nil {
		now := time.Now()
		measureRate := func(counter quorumread.Counter) float64 {
			previous := previousCounts[counter]
			previousCounts[counter] = c.session.Reads.GetCount(counter)
			return float64(previousCounts[counter]-previous) / now.Sub(previousTime).Seconds()
		}
		c.readRates.Store(&clusterstatus.CellReads{
			ReadsPerSecond:   measureRate(quorumread.CountCellReads),
			PendingPerSecond: measureRate(quorumread.CountPendingReads), CorePerSecond: measureRate(quorumread.CountCoreReads),
		})
		servedCount := c.responder.GetReadCount()
		c.isLoaded.Store(float64(servedCount-previousServedCount)+c.readRates.Load().ReadsPerSecond >= minLoadedReads)
		previousTime, previousServedCount = now, servedCount
	}
}

func (c *cellStorage) getReport(front *frontEnd) clusterstatus.CellReport {
	report := clusterstatus.CellReport{
		Build:          clusterstatus.Build{Version: buildinfo.GetVersion(), LatestFormat: kv.LatestFormat},
		CatalogVersion: c.session.Catalog.GetState().Version, TableBytes: int64(c.tables.GetUsage().MemoryBytes), AvailableBytes: memory.MeasureAvailable(),
		Serving: clusterstatus.ServedShards{}, Reads: *c.readRates.Load(), Traffic: front.dns.GetSnapshot(), IsFlooded: front.isFlooded(),
		IsShortOfMemory: c.runner.IsShortOfMemory(),
	}
	for _, status := range c.runner.GetStatus() {
		report.ShardCount++
		report.RecordCount += status.KeyCount
		report.PendingCount += status.PendingCount
		switch status.State {
		case cellmember.Serving:
			report.Lag = max(report.Lag, status.Lag)
			for _, generation := range status.Generations {
				report.Serving.Add(generation, status.Shard)
			}
		case cellmember.Filling:
			report.FillingCount++
		case cellmember.Waiting:
		}
	}
	return report
}

// WriteMetrics implements metrics.Source.
func (c *cellStorage) WriteMetrics(out metrics.Writer) {
	state, groupName := c.session.Catalog.GetState(), ""
	if cell, server := state.FindCellServer(c.getServerID()); cell != nil {
		layout := cell.PlanLayout(state.ShardCount)
		if shard := slices.IndexFunc(layout, func(servers [kv.GroupSize]kv.ServerID) bool { return servers[server.Domain] == server.ID }); shard >= 0 {
			groupName = fmt.Sprint(layout[shard])
		}
	}
	out.WriteGaugeMatrix("cell_info", "Always 1; the labels name the cell of the server and the members of its group.",
		[2]string{"cell", "group"}, map[[2]string]float64{{c.config.Cell, groupName}: 1})
}

// listOwnCellGroups returns the serving groups of which this server is a member.
func (p *process) listOwnCellGroups() []catalog.CellGroup {
	cell, _ := p.session.Catalog.GetState().FindCellServer(p.getServerID())
	if cell == nil {
		return nil
	}
	return slices.DeleteFunc(cell.ListGroups(catalog.CellServing), func(group catalog.CellGroup) bool { return !group.HasMember(p.getServerID()) })
}

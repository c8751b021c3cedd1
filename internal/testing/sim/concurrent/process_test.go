package concurrent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// viewInterval separates the updates of the services of one member.
const viewInterval = 100 * time.Millisecond

// memorySigners holds real keys for all processes. The methods that import or copy keys are not implemented.
type memorySigners struct {
	keymanager.Signers
	// keys maps the data of a DNSKEY record to its *signer.PrivateKey.
	keys sync.Map
}

func (*memorySigners) GetTime(context.Context) (int64, error) { return time.Now().Unix(), nil }

func (s *memorySigners) GenerateKey(_ context.Context, _ []byte, keyType signer.KeyType, isKSK bool) ([]byte, error) {
	key, err := signer.GenerateKey(keyType.Algorithm, isKSK)
	if err != nil {
		return nil, err
	}
	s.keys.Store(string(key.Public), key)
	return key.Public, nil
}

func (s *memorySigners) Sign(ctx context.Context, apex, public []byte, messages [][]byte) ([][]byte, error) {
	key, _ := s.keys.Load(string(public))
	return key.(*signer.PrivateKey).Sign(ctx, apex, public, messages)
}

// process is the DNS layers of one run of a front end.
type process struct {
	*simulation
	keymanager.Manager
	store       *store
	coordinator *update.Coordinator
	ctx         context.Context
	kill        context.CancelFunc
	// services is empty for a gateway.
	services []*singleton.Service
}

// startProcess replaces the process of f, which must be new. The first front ends are gateways, and each further one runs the
// services of the servers of one failure domain.
func (s *simulation) startProcess(f *world.FrontEnd) {
	index := int(f.Node) - len(s.world.Servers) - 1
	s.stopProcess(index)
	p := &process{simulation: s}
	p.ctx, p.kill = context.WithCancel(context.Background())
	p.store = &store{bridge: &s.bridge, frontEnd: f, process: f.GetProcess(), killed: p.ctx.Done()}
	cache := catalog.NewCache(s.genesis)
	cache.Subscribe(func(state *catalog.State) {
		s.newest.Install(state)
		s.post(func() { s.world.PurgeZones(state.Version, state.IsZoneDead) })
	})
	zoneCatalog := catalog.NewCatalog(p.store, cache, catalog.Options{Source: s})
	p.Manager = keymanager.Manager{
		Zones: &zoneio.Cluster{Store: p.store, Scanner: p.store, Catalog: zoneCatalog, Signer: &s.signers}, Signers: &s.signers,
	}
	p.coordinator = update.NewCoordinator(p.store, zoneCatalog, update.Options{Scanner: p.store, Signer: &s.signers})
	p.startGoroutine(zoneCatalog.Follow)
	if index >= gatewayCount {
		p.startServices(kv.Slot(index - gatewayCount))
	} else if !s.areClientsStopped.Load() {
		p.startClients(index == 0)
	}
	s.processes[index] = p
}

// FetchState implements catalog.Source. Like the states of the services, the catalog travels over connections that do not fail.
func (s *simulation) FetchState(_ context.Context, knownVersion, _ kv.CatalogVersion) ([]byte, error) {
	return s.newest.GetState().EncodeSince(knownVersion), nil
}

func (s *simulation) stopProcess(index int) {
	if p := s.processes[index]; p != nil {
		p.kill()
		s.world.Counts["updates in joint transactions"] += p.coordinator.Counters.JoinedUpdates.Load()
		s.world.Counts["splits"] += p.coordinator.Counters.Splits.Load()
		s.world.Counts["swept participants"] += p.coordinator.Counters.SweptParticipants.Load()
		s.processes[index] = nil
	}
}

func (p *process) startGoroutine(run func(context.Context)) { p.goroutines.Go(func() { run(p.ctx) }) }

func (p *process) startServices(slot kv.Slot) {
	logger := p.logger.With("member", slot)
	maintainer := &keymanager.Maintainer{Manager: p.Manager, Coordinator: p.coordinator, Logger: logger}
	sequencer := &changelog.Runner{Log: p.Zones.GetLog(), Logger: logger, Options: changelog.Options{
		Commit: p.coordinator.Commit, SignSOA: maintainer.SignSOA, OnSeal: func(kv.ZoneID) { p.countEvent("serials") },
		ReleaseCommitted: p.coordinator.ReleaseCommitted,
		// A seed writes too little to reach the default.
		DelegationRate: 200,
	}}
	p.services = []*singleton.Service{
		{Name: "sequencer", Run: sequencer.Run, Logger: logger},
		{Name: "key maintainer", Run: maintainer.Run, Logger: logger},
		{Name: "controller", Run: p.abortExpiredChanges, Logger: logger},
	}
	for _, server := range p.world.Servers {
		if server.Slot == slot {
			p.startGoroutine(func(ctx context.Context) {
				p.coordinator.RunSweeps(ctx, func(ctx context.Context) ([]kv.Key, error) { return p.listTransactionKeys(ctx, server) })
			})
		}
	}
}

// abortExpiredChanges is the part of the controller that needs no status of the servers.
func (p *process) abortExpiredChanges(ctx context.Context) {
	for p.store.Sleep(ctx, time.Second) == nil {
		_, err := p.Zones.Catalog.Refresh(ctx)
		if err == nil {
			err = p.Zones.Catalog.AbortExpired(ctx)
		}
		singleton.ReportProgress(ctx, "catalog", err)
	}
}

func (p *process) listTransactionKeys(ctx context.Context, server *world.Server) ([]kv.Key, error) {
	results := make(chan []kv.Key, 1)
	p.post(func() {
		server.Call(func(host *shard.Host) {
			keys, _ := host.Pins.TakeKeys(host.PinLedShards(kv.TransactionZone), kv.TransactionZone) // A failed read only postpones the sweep.
			results <- keys
		})
	})
	select {
	case keys := <-results:
		return keys, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(time.Second):
		return nil, fmt.Errorf("server %d does not respond", server.ID)
	}
}

// updateServices shows each member the states of the others, and schedules itself again. It runs in the world.
func (s *simulation) updateServices() {
	members := s.processes[gatewayCount:]
	for slot, member := range members {
		if member == nil {
			continue
		}
		view := singleton.View{Member: uint32(slot), IsEligible: true}
		for otherSlot, other := range members {
			if other != nil && other != member && s.isolatedMembers.Contains(kv.Slot(slot)) == s.isolatedMembers.Contains(kv.Slot(otherSlot)) {
				for _, service := range other.services {
					view.Others = append(view.Others, service.GetState())
				}
			}
		}
		for _, service := range member.services {
			before := service.GetState()
			service.Update(member.ctx, view)
			if after := service.GetState(); before.IsRunning && !after.IsRunning && after.StalledCount > 0 {
				s.world.Count("moves of a stalled service", member.store.frontEnd.Node)
			}
		}
	}
	s.world.After(viewInterval, s.updateServices)
}

// newLogger writes to the trace of the world.
func (s *simulation) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(traceWriter{s}, nil))
}

type traceWriter struct{ *simulation }

func (w traceWriter) Write(line []byte) (int, error) {
	w.recordEvent("%s", string(line[:len(line)-1]))
	return len(line), nil
}

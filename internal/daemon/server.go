// Package daemon assembles a server or a gateway from its configuration and runs it.
//
// Every process has a session with the cluster and a front end (frontend.go). The server of a cell also holds fragments in RAM
// (cell.go). A server of the core has storage (storage.go), and
// takes part in the services that run once per cluster: the controller, the sequencer, the refresher of secondary zones and
// the key maintainer. The package only connects these parts and orders their start and stop. Their rules are in their own packages.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// Options holds what the command line adds to the configuration.
type Options struct {
	// Stale declares that the data directory may have been restored together with its marker.
	Stale bool
	// ConfigPath is the file that SIGHUP reads again.
	ConfigPath string
	// Hangups is the result of CatchHangups.
	Hangups <-chan os.Signal
}

// process holds what the front end and the storage of one process share.
type process struct {
	// overload is the level that the DNS workers record.
	overload overload.Meter
	stale    staleMode

	// reloaded is config with the changes that SIGHUP has applied.
	reloaded atomic.Pointer[config.Config]
	logLevel slog.LevelVar

	logBuffer   *logBuffer
	config      config.Config
	logger      *slog.Logger
	credentials *pki.Credentials
	session     *clustersession.Session
	registry    *prometheus.Registry
	// tables is nil on a gateway.
	tables  *ramtable.Tables
	repairs *repairQueue
	signers *signer.Client
	// tsigSecrets is nil outside the core.
	tsigSecrets *tsigstore.Store
	// deferredEntry is nil unless this server was provisioned without the metadata group.
	deferredEntry *catalog.Server
}

// Run serves until ctx is done or a part fails. The front end drains before the storage stops, so
// that the requests in progress can finish.
func Run(ctx context.Context, settings config.Config, options Options) (err error) {
	if settings.Threads > 0 {
		runtime.GOMAXPROCS(settings.Threads)
	}
	// The runtime would otherwise end the process when the reader of its log has exited.
	signal.Ignore(syscall.SIGPIPE)
	p, err := openProcess(settings)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.session.Close()) }()
	if err := p.openSigners(); err != nil {
		return err
	}
	if settings.IsCoreServer() {
		p.tsigSecrets = &tsigstore.Store{Routes: p.session.Routes, Catalog: p.session.Catalog, Directory: settings.TSIGDirectory()}
		p.tsigSecrets.Serve(p.session.Peer)
	}
	front, err := p.listenFrontEnd()
	if err != nil {
		return err
	}

	ctx, stop := p.delayShutdown(ctx, front)
	defer stop()
	go p.reloadOnHangup(ctx, options.Hangups, options.ConfigPath, front.limits)
	backContext, stopBack := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBack()
	group, frontContext := errgroup.WithContext(ctx)
	group.Go(func() error { p.signers.WaitForTime(frontContext); return nil })
	switch {
	case settings.Cell != "":
		storage, err := p.listenCellStorage(front)
		if err != nil {
			return err
		}
		group.Go(func() error { return storage.run(backContext) })
	case settings.Role == config.RoleServer:
		storage, err := p.listenStorage(options, front.isFlooded)
		if err != nil {
			return err
		}
		forward.Serve(p.session.Peer, front.dns.ServeForwarded, storage.runner.IsDemoted, front.dns.CheckQuorum)
		group.Go(func() error { return storage.run(backContext) })
		group.Go(func() error {
			if err := p.waitUntilRegistered(frontContext); err != nil {
				return err
			}
			storage.signers.Run(frontContext, kv.ServerID(storage.config.ID), storage.logger)
			return nil
		})
		group.Go(func() error { p.tsigSecrets.Run(frontContext, p.logger); return nil })
		group.Go(func() error { storage.runServices(frontContext, front); return nil })
		group.Go(func() error { front.coordinator.RunSweeps(backContext, storage.runner.ListTransactionKeys); return nil })
	default:
		describe := func() presence.Report { return p.describeGateway(front) }
		group.Go(func() error { presence.Announce(frontContext, p.session.Routes, describe); return nil })
	}
	if settings.Role == config.RoleServer {
		prober := &siteprobe.Prober{Server: p.getServerID(), GetState: p.session.Catalog.GetState}
		group.Go(func() error { return prober.Run(backContext, p.session.Peer) })
	}
	for _, task := range []func(context.Context){p.persistCatalog, p.followCatalog, p.sendRepairs, p.exitAfterSnapshotResume, manageMemory} {
		group.Go(func() error { task(backContext); return nil })
	}
	group.Go(func() error {
		defer stopBack()
		return front.run(frontContext)
	})
	p.logger.Info("listening", "role", settings.Role, "dns", settings.DNS, "http", settings.HTTP)
	defer p.logBuffer.flush()
	return group.Wait()
}

func openProcess(settings config.Config) (*process, error) {
	p := &process{config: settings, registry: prometheus.NewRegistry(), repairs: newRepairQueue()}
	p.logBuffer = &logBuffer{output: os.Stderr}
	p.reloaded.Store(&settings)
	p.logLevel.Set(settings.Log.Level)
	p.logger = settings.Log.NewLogger(p.logBuffer, &p.logLevel).With(string(settings.Role), settings.ID)
	slog.SetDefault(p.logger)
	var err error
	if p.credentials, err = pki.LoadCredentials(settings.Credentials); err != nil {
		return nil, err
	}
	state, err := p.readCatalog()
	if err != nil {
		return nil, err
	}
	reads := readclient.Options{OnCorruption: p.repairs.add}
	if reads.Domain, err = findDomain(settings, state); err != nil {
		return nil, err
	}
	if settings.Role == config.RoleServer {
		if err := p.readDeferredEntry(state); err != nil {
			return nil, err
		}
		if p.deferredEntry != nil {
			reads.Domain = new(p.deferredEntry.Domain)
		}
		p.tables = ramtable.NewTables()
		reads.LocalServer, reads.Tables = kv.ServerID(settings.ID), p.tables
	}
	if cell := state.FindCell(settings.Cell); cell != nil && cell.MaxStaleAge > 0 {
		p.stale.maxAge, reads.GetSnapshot = cell.MaxStaleAge, p.stale.getSnapshot
	}
	p.session, err = clustersession.Open(clustersession.Options{
		Peer: transport.NewPeer(p.credentials, p.logger), State: state, Seeds: settings.Seeds, Lookup: reads, Logger: p.logger,
	})
	if err != nil {
		return nil, err
	}
	p.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.registerMetrics(p, p.session.Peer, p.session.Reads, p.session.Catalog)
	return p, nil
}

// findDomain returns the failure domain of the process, or nil if it has none.
func findDomain(settings config.Config, state *catalog.State) (*kv.Slot, error) {
	if server := state.FindServer(kv.ServerID(settings.ID)); server != nil && settings.Role == config.RoleServer {
		return new(server.Domain), nil
	}
	if _, server := state.FindCellServer(kv.ServerID(settings.ID)); server != nil && settings.Cell != "" {
		return new(server.Domain), nil
	}
	if settings.FailureDomain == "" {
		return nil, nil
	}
	slot, isFound := state.FindFailureDomain(settings.FailureDomain)
	if !isFound {
		return nil, fmt.Errorf("failure_domain is %q, expected one of %q", settings.FailureDomain, state.FailureDomains)
	}
	return &slot, nil
}

func (p *process) registerMetrics(sources ...metrics.Source) {
	for _, source := range sources {
		p.registry.MustRegister(metrics.NewCollector(source))
	}
}

func (p *process) persistCatalog(ctx context.Context) {
	p.session.Catalog.GetCache().Persist(ctx, p.config.CatalogPath(), p.logger)
}

func (p *process) followCatalog(ctx context.Context) {
	if err := p.session.Catalog.FetchFromPeers(ctx); err != nil {
		p.logger.Debug("no peer has handed out its catalog yet", "error", err)
	}
	p.session.Catalog.Follow(ctx)
}

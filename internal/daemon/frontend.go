package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/httpapi"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/presence"
)

// floodedShedShare is the share of queries shed at which a front end reports that it is flooded.
const floodedShedShare = 0.25

// frontEnd is the part that servers and gateways have in common: the DNS and HTTP ports.
type frontEnd struct {
	dns         *listener.Server
	limits      *liveLimits
	dnsTasks    []func(context.Context)
	coordinator *update.Coordinator
	zones       *zoneio.Cluster
	http        *httpserver.Server
}

func (p *process) listenFrontEnd() (*frontEnd, error) {
	session := p.session
	zones := &zoneio.Cluster{Store: session, Scanner: session, Catalog: session.Catalog, Signer: p.signers, GetLateness: session.GetLateness}
	f := &frontEnd{coordinator: update.NewCoordinator(session, session.Catalog, update.Options{Scanner: session, Signer: p.signers}), zones: zones}
	getCertificate, err := p.loadCertificate()
	if err != nil {
		return nil, err
	}
	dnsConfig := p.getDNSConfig(p.config.Limits)
	dnsConfig.TLSAddresses, dnsConfig.GetCertificate = p.config.DNSOverTLS, getCertificate
	dnsConfig.ServerCount = len(session.Catalog.GetState().Servers)
	backend := listener.Backend{
		Cluster: query.Cluster{
			Store: session, Catalog: session.Catalog, OnIntent: f.coordinator.RecordIntent,
			NewReadLoop: query.NewReadLoopFactory(session.Reads),
		},
		Updater: &changelog.Updater{Coordinator: f.coordinator, Log: zones.GetLog()}, TransferSource: zones, Logger: p.logger,
	}
	if f.dnsTasks, err = p.addDNSHelpers(dnsConfig, &backend); err != nil {
		return nil, err
	}
	backend.TSIGSecrets = p.tsigSecrets
	backend.SendsTransfers = func(state *catalog.State) bool { return state.SendsTransfers(p.getServerID()) }
	relay := secondary.NewRelay(session.Routes)
	backend.ReadTimeToExpiry = func(ctx context.Context, served *catalog.Zone) (time.Duration, error) {
		return secondary.ReadTimeToExpiry(ctx, f.zones, served)
	}
	backend.OnNotify, f.dnsTasks = relay.Add, append(f.dnsTasks, relay.Run)
	expiries := &secondary.ExpiryWatcher{Zones: zones}
	backend.Cluster.HasExpired, f.dnsTasks = expiries.HasExpired, append(f.dnsTasks, expiries.Run)
	cell := session.Catalog.GetState().FindCell(p.config.Cell)
	var forwarder *forward.Client
	if cell != nil {
		expiries.ShareInCell(session.Peer, p.listCellPeers)
		forwarder = forward.NewClient(p.getServerID(), session.Routes, session.Catalog.GetState)
		p.registerMetrics(forwarder)
		backend.Forwarder, f.dnsTasks = forwarder, append(f.dnsTasks, forwarder.Run)
		dnsConfig.ServerCount, dnsConfig.IsInCell = len(cell.Servers), true
		// A cleanup reads the core, and hundreds of servers meet each lock of a popular name.
		backend.Cluster.MinIntentAge = transaction.AbandonTimeout
		backend.Cluster.OnIntent = (&lockReporter{process: p, keys: map[kv.Key]bool{}}).recordLock
	}
	if p.stale.maxAge > 0 {
		backend.ReadAsLookup, backend.Cluster.HasSnapshotKeys = session.Reads.ReadAsLookup, p.stale.hasSnapshotKeys
	}
	if f.dns, err = listener.Listen(dnsConfig, backend); err != nil {
		return nil, err
	}
	session.Catalog.GetCache().Subscribe(func(state *catalog.State) { f.dns.SetNSID(p.getIdentity(state)) })
	checkReady := f.dns.CheckReady
	if cell != nil {
		readiness := &cellReadiness{process: p, hasExpired: expiries.HasExpired}
		checkReady = func() error { return cmp.Or(f.dns.CheckReady(), readiness.checkReady()) }
	} else if p.config.IsCoreServer() {
		p.serveCells(f)
	}
	clusterstatus.ServeTraffic(session.Peer, f.dns.GetSnapshot)
	var describeGateway func() presence.Report
	if p.config.Role == config.RoleGateway {
		forwarder = forward.NewGatewayClient(session.Routes, session.Catalog.GetState)
		f.dnsTasks = append(f.dnsTasks, forwarder.Run)
		describeGateway = func() presence.Report { return p.describeGateway(f) }
	}
	handler := httpapi.NewHandler(httpapi.Backend{
		Name: fmt.Sprintf("%s %d", p.config.Role, p.config.ID), Zones: zones, Coordinator: f.coordinator,
		Fleet: clusterstatus.NewFleet(session.Routes), Server: p.getServerID(), CheckReady: checkReady, GetTraffic: f.dns.GetSnapshot,
		Metrics: p.registry, ServesProfiles: p.config.Pprof, Logger: p.logger, RefreshSecondary: relay.Add, DescribeGateway: describeGateway,
		ListCertificates: func(ctx context.Context, state *catalog.State) ([]certificates.Certificate, error) {
			return certificates.List(ctx, session.Peer, session.Routes, state)
		},
		Forwarder: forwarder, Defense: p.addRules(f, backend.Tap),
	})
	if p.config.IsCoreServer() {
		handler.ServeForwarded(session.Peer)
	}
	if f.http, err = p.listenHTTP(getCertificate, handler); err != nil {
		return nil, err
	}
	p.registerMetrics(f.dns, f.coordinator, f.http)
	return f, nil
}

type certificateFunc = func(*tls.ClientHelloInfo) (*tls.Certificate, error)

// loadCertificate returns the certificate that clients see.
func (p *process) loadCertificate() (certificateFunc, error) {
	if p.config.TLS.Certificate == "" {
		return p.credentials.GetCertificate, nil
	}
	files, err := httpserver.LoadCertificateFiles(p.config.TLS.Certificate, p.config.TLS.Key, p.logger)
	return files.GetCertificate, err
}

func (p *process) listenHTTP(getCertificate certificateFunc, handler *httpapi.Handler) (*httpserver.Server, error) {
	return httpserver.Listen(httpserver.Config{
		Address: p.config.HTTP, GetCertificate: getCertificate, AllowPlaintext: p.config.TLS.AllowPlaintext,
		Limits: httpserver.GetDefaultLimits(), Logger: p.logger,
	}, handler)
}

func (p *process) getDNSConfig(limits config.Limits) listener.Config {
	result := listener.Config{
		Addresses: p.config.DNS, NSID: p.getDefaultName(),
		RateLimit:     listener.RateLimit{Disabled: limits.ResponsesPerSecond == 0, ResponsesPerSecond: limits.ResponsesPerSecond},
		XDPInterfaces: p.config.XDPInterfaces,
		UDPWorkers:    p.config.DNSWorkers, MaxUDPSize: limits.MaxUDPSize, MaxLookupsPerSecond: limits.LookupsPerSecond,
		MaxTCPConnections: limits.TCPConnections, MaxTCPConnectionsPerClient: limits.TCPConnectionsPerClient, TCPIdleTimeout: limits.TCPIdleTimeout.Duration,
	}
	result.Proxies, result.ExemptFromQuotas = p.config.ProxyNetworks, listQuotaExemptions(limits)
	result.RateLimit.BytesPerSecond = limits.ResponseBytesPerSecond
	for _, secret := range p.config.CookieSecrets {
		result.CookieSecrets = append(result.CookieSecrets, secret)
	}
	if limits.ExemptLoopback {
		result.RateLimit.Exempt = listener.ListLoopbackPrefixes()
	}
	result.RateLimit.Exempt = append(result.RateLimit.Exempt, limits.ExemptNetworks...)
	return result
}

func (f *frontEnd) isFlooded() bool { return f.dns.GetSnapshot().ShedShare > floodedShedShare }

func (f *frontEnd) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	// The HTTP port stays open while the DNS port drains, so that /readyz reports the shutdown.
	httpContext, stopHTTP := context.WithCancel(context.WithoutCancel(ctx))
	defer stopHTTP()
	group.Go(func() error { return f.http.Run(httpContext) })
	for _, task := range f.dnsTasks {
		group.Go(func() error { task(httpContext); return nil })
	}
	group.Go(func() error { defer stopHTTP(); return f.dns.Run(ctx) })
	err := group.Wait()
	f.coordinator.WaitForCleanups()
	return err
}

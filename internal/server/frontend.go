package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stripedns/stripedns/internal/dnsserver"
	"github.com/stripedns/stripedns/internal/frontend"
	"github.com/stripedns/stripedns/internal/transfer"
	"github.com/stripedns/stripedns/internal/update"
	"golang.org/x/sync/errgroup"
)

// floodedShedShare is the share of queries shed at which a front end reports that it is flooded.
const floodedShedShare = 0.25

// frontEnd is the part that servers and gateways have in common: the DNS and HTTP ports.
type frontEnd struct {
	dns         *dnsserver.Server
	coordinator *update.Coordinator
	http        *http.Server
	listener    net.Listener
}

func (p *process) listenFrontEnd() (*frontEnd, error) {
	session := p.session
	f := &frontEnd{coordinator: update.NewCoordinator(session, session.Catalog, update.Options{})}
	zones := &transfer.Cluster{Store: session, Scanner: session, Catalog: session.Catalog}
	var err error
	f.dns, err = dnsserver.Listen(p.getDNSConfig(), dnsserver.Backend{
		Cluster: frontend.Cluster{
			Store: session, Catalog: session.Catalog, OnIntent: f.coordinator.NoteIntent,
			NewLane: frontend.NewLaneFactory(session.Engine),
		},
		Updater: f.coordinator, Exporter: zones, Logger: p.logger,
	})
	if err != nil {
		return nil, err
	}
	p.metrics.MustRegister(f.dns)
	f.coordinator.RegisterMetrics(p.metrics)
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := f.dns.CheckReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	if p.config.Pprof {
		mux.Handle("/debug/", http.DefaultServeMux)
	}
	f.http = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	f.listener, err = net.Listen("tcp", p.config.HTTP.String())
	return f, err
}

func (p *process) getDNSConfig() dnsserver.Config {
	limits := p.config.Limits
	result := dnsserver.Config{
		Addresses: p.config.DNS, NSID: fmt.Sprintf("%s%d", p.config.Role, p.config.ID),
		RateLimit:  dnsserver.RateLimit{Disabled: limits.ResponsesPerSecond == 0, ResponsesPerSecond: limits.ResponsesPerSecond},
		UDPWorkers: p.config.DNSWorkers, MaxUDPSize: limits.MaxUDPSize, MaxLookupsPerSecond: limits.LookupsPerSecond,
		MaxTCPConnections: limits.TCPConnections, MaxTCPConnectionsPerClient: limits.TCPConnectionsPerClient, TCPIdleTimeout: limits.TCPIdleTimeout.Duration,
	}
	if limits.ExemptLoopback {
		result.RateLimit.Exempt = dnsserver.LoopbackPrefixes()
	}
	result.RateLimit.Exempt = append(result.RateLimit.Exempt, limits.ExemptNetworks...)
	return result
}

func (f *frontEnd) isFlooded() bool { return f.dns.Snapshot().ShedShare > floodedShedShare }

func (f *frontEnd) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { _ = f.http.Serve(f.listener); return nil })
	group.Go(func() error { defer f.http.Close(); return f.dns.Run(ctx) })
	err := group.Wait()
	f.coordinator.WaitForCleanups()
	return err
}

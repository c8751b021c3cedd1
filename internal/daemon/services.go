package daemon

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/notify"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/xfrrelay"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

const (
	conversionPollInterval                = 100 * time.Millisecond
	controllerName         singleton.Name = "controller"
)

// runServices runs each background service of the cluster while it belongs to this server.
func (s *storage) runServices(ctx context.Context, front *frontEnd) {
	catalog := s.session.Catalog
	notifier := &notify.Notifier{Catalog: catalog, TSIGSecrets: s.tsigSecrets, GetSources: s.getTransferSources, Logger: s.logger}
	notifier.Serve(s.session.Peer, s.session.Routes, s.getServerID())
	maintainer := &keymanager.Maintainer{
		Manager: keymanager.Manager{Zones: front.zones, Signers: s.signers}, Coordinator: front.coordinator, Logger: s.logger,
	}
	maintainer.Serve(s.session.Peer, s.session.Routes)
	sequencer := &changelog.Runner{
		Log: front.zones.GetLog(), Logger: s.logger,
		Options: changelog.Options{
			Commit: front.coordinator.Commit, ReleaseCommitted: front.coordinator.ReleaseCommitted,
			SignSOA: maintainer.SignSOA, OnSeal: notifier.NotifyZone,
		},
	}
	relay := &xfrrelay.Relay{Server: s.getServerID(), Routes: s.session.Routes, GetState: catalog.GetState, GetSources: s.getTransferSources}
	relay.Serve(s.session.Peer)
	refresher := &secondary.Refresher{Zones: front.zones, Dial: relay.Dial, Coordinator: front.coordinator, TSIGSecrets: s.tsigSecrets, Logger: s.logger}
	refresher.Serve(s.session.Peer)
	monitor := &zonemonitor.Monitor{Zones: front.zones, Dial: relay.Dial}
	monitor.Serve(s.session.Peer)
	s.registerMetrics(monitor, notifier, sequencer, refresher)
	services := &presence.Services{Server: s.getServerID(), Routes: s.session.Routes, IsLeader: s.runner.LeadsCatalog, IsDemoted: s.runner.IsDemoted}
	addService := func(name singleton.Name, tasks ...func(context.Context)) *singleton.Service {
		service := &singleton.Service{Name: name, Logger: s.logger, Run: func(ctx context.Context) {
			// A read-only cluster only replaces its members.
			for name != controllerName && catalog.GetState().CheckConverted() != nil {
				if s.session.Sleep(ctx, conversionPollInterval) != nil {
					return
				}
			}
			var running sync.WaitGroup
			for _, run := range tasks {
				running.Go(func() { run(ctx) })
			}
			running.Wait()
		}}
		services.Services = append(services.Services, service)
		return service
	}
	addService(controllerName, controller.NewController(controller.NewFleet(s.session.Routes), catalog, s.session, controller.Options{
		DeadTimeout: s.config.Storage.DeadServerTimeout.Duration, ConfirmVersion: s.confirmVersion, Logger: s.logger,
	}).Run)
	addService("sequencer", sequencer.Run, notifier.Run).IsUrgent = true
	addService("follower", refresher.Run)
	addService("key maintainer", maintainer.Run).RunsWithoutQuorum = true
	addService("mirror repair", func(ctx context.Context) { front.zones.RunMirrorRepairs(ctx, front.coordinator, s.logger) })
	addService("migration", func(ctx context.Context) { front.zones.RunMigrations(ctx, front.coordinator, s.logger) })
	addService(zonemonitor.ServiceName, monitor.Run).RunsWithoutQuorum = true
	addService(audit.ServiceName, s.auditor.Run)
	services.Run(ctx, s.session.Peer)
}

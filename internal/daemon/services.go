package daemon

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/notify"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

const formatPollInterval = 100 * time.Millisecond

// runServices runs each background service of the cluster while it belongs to this server.
func (s *storage) runServices(ctx context.Context, front *frontEnd) {
	catalog := s.session.Catalog
	notifier := &notify.Notifier{Catalog: catalog, TSIGSecrets: s.tsigSecrets, GetSources: s.getTransferSources, Logger: s.logger}
	notifier.Serve(s.session.Peer, s.session.Routes, s.getServerID())
	maintainer := &keymanager.Maintainer{
		Manager: keymanager.Manager{Zones: front.zones, Signers: s.signers}, Coordinator: front.coordinator, Logger: s.logger,
	}
	sequencer := &changelog.Runner{
		Log: front.zones.GetLog(), Logger: s.logger,
		Options: changelog.Options{
			Commit: front.coordinator.Commit, SignSOA: maintainer.SignSOA, OnSeal: notifier.NotifyZone,
		},
	}
	follower := &secondary.Follower{Zones: front.zones, GetSources: s.getTransferSources, Coordinator: front.coordinator, Logger: s.logger}
	follower.Serve(s.session.Peer)
	monitor := &zonemonitor.Monitor{Zones: front.zones, GetSources: s.getTransferSources}
	monitor.Serve(s.session.Peer)
	s.registerMetrics(monitor, notifier, sequencer, follower)
	services := &presence.Services{
		Server: s.getServerID(), Routes: s.session.Routes, IsLeader: s.runner.LeadsCatalog,
		GetFormat: func() kv.Format { return catalog.GetState().GetFormat() },
	}
	addService := func(name singleton.Name, minFormat kv.Format, tasks ...func(context.Context)) *singleton.Service {
		service := &singleton.Service{Name: name, Logger: s.logger, Run: func(ctx context.Context) {
			for services.GetFormat() < minFormat {
				if s.session.Sleep(ctx, formatPollInterval) != nil {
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
	addService("controller", kv.Format1, controller.NewController(controller.NewFleet(s.session.Routes), catalog, s.session, controller.Options{
		DeadTimeout: s.config.Storage.DeadServerTimeout.Duration, ConfirmVersion: s.confirmVersion, Logger: s.logger,
	}).Run)
	addService("sequencer", kv.Format2, sequencer.Run, notifier.Run)
	addService("follower", kv.Format2, follower.Run)
	addService("key maintainer", kv.Format2, maintainer.Run).RunsWithoutQuorum = true
	addService("mirror repair", kv.Format3, func(ctx context.Context) { front.zones.RunMirrorRepairs(ctx, front.coordinator, s.logger) })
	addService("migration", kv.Format2, func(ctx context.Context) { front.zones.RunMigrations(ctx, s.logger) })
	addService(zonemonitor.ServiceName, kv.Format2, monitor.Run)
	addService(audit.ServiceName, kv.Format1, s.auditor.Run)
	services.Run(ctx, s.session.Peer)
}

package daemon

import (
	"cmp"
	"path/filepath"
	"sync"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/dns/tap"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/defense"
)

// liveLimits applies the limits and the dnstap settings of the configuration file, with the overrides of the rules.
type liveLimits struct {
	process *process
	dns     *listener.Server
	tap     *tap.Tap
	// mutex guards overrides, and orders the changes.
	mutex     sync.Mutex
	overrides map[string]int
}

func (l *liveLimits) setOverrides(overrides map[string]int) {
	l.mutex.Lock()
	l.overrides = overrides
	l.mutex.Unlock()
	l.apply()
}

func (l *liveLimits) apply() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	p, settings := l.process, *l.process.reloaded.Load()
	for key, field := range map[string]*int{
		rule.ResponsesPerSecond: &settings.Limits.ResponsesPerSecond, rule.ResponseBytesPerSecond: &settings.Limits.ResponseBytesPerSecond,
		rule.LookupsPerSecond: &settings.Limits.LookupsPerSecond, rule.TCPConnectionsPerClient: &settings.Limits.TCPConnectionsPerClient,
		rule.DnstapSampleInterval: &settings.Dnstap.SampleInterval,
	} {
		if value, isSet := l.overrides[key]; isSet {
			*field = value
		}
	}
	dnsConfig := p.getDNSConfig(settings.Limits)
	if err := l.dns.SetLimits(dnsConfig); err != nil {
		p.logger.Error("keeping the previous limits", "error", err)
	}
	l.tap.SetOptions(p.getTapOptions(settings.Dnstap, dnsConfig.NSID))
}

func (p *process) getTapOptions(settings config.Dnstap, identity string) tap.Options {
	return tap.Options{
		Network: settings.GetNetwork(), Address: settings.Collector, SampleInterval: cmp.Or(settings.SampleInterval, tap.DefaultSampleInterval),
		Identity: identity, Logger: p.logger,
	}
}

// addRules makes f apply the operator's rules, and returns the client for its HTTP port.
func (p *process) addRules(f *frontEnd, queryLog *tap.Tap) *defense.Client {
	f.limits = &liveLimits{process: p, dns: f.dns, tap: queryLog}
	agent := defense.NewAgent(defense.AgentOptions{
		Cluster:  defense.Cluster{Peer: p.session.Peer, Routes: p.session.Routes, GetState: p.session.Catalog.GetState},
		FrontEnd: f.dns, ApplySettings: f.limits.setOverrides, ID: kv.ServerID(p.config.ID), IsGateway: p.config.Role == config.RoleGateway,
		Cell: p.config.Cell, Path: filepath.Join(p.config.StateDir, "rules"), Logger: p.logger,
	})
	f.dnsTasks = append(f.dnsTasks, agent.Run)
	p.registerMetrics(agent)
	return agent.NewClient()
}

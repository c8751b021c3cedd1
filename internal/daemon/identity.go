package daemon

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/base/buildinfo"
	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/presence"
)

// WriteMetrics implements metrics.Source.
func (p *process) WriteMetrics(out metrics.Writer) {
	out.WriteGauges("build_info", "Always 1; the label names the build of the process.", "version", map[string]int{buildinfo.GetVersion(): 1})
	label := catalog.Label{Name: cmp.Or(p.config.Name, p.getDefaultName()), Site: p.getGatewaySite(p.session.Catalog.GetState())}
	if server, isFound := p.session.Catalog.GetState().FindFleetServer(p.getServerID()); isFound {
		label = catalog.Label{Name: server.GetName(), Site: server.GetSite()}
	}
	out.WriteGaugeMatrix("process_info", "Always 1; the labels are the name and the site of the process.",
		[2]string{"name", "site"}, map[[2]string]float64{{label.Name, label.Site}: 1})
	out.WriteGauge("build_latest_format", "Highest storage format that the build supports.", float64(kv.LatestFormat))
	out.WriteCounter("log_dropped_lines_total", "Log lines lost because standard error was closed or blocked.", p.logBuffer.droppedCount.Load())
}

func (p *process) getDefaultName() string { return fmt.Sprintf("%s%d", p.config.Role, p.config.ID) }

// getIdentity returns the NSID. A gateway's label is in its configuration, and a server's in the catalog.
func (p *process) getIdentity(state *catalog.State) string {
	if server, isFound := state.FindFleetServer(p.getServerID()); isFound {
		return server.GetIdentity()
	}
	return catalog.Label{Name: p.config.Name, Site: p.config.Site}.FormatIdentity(p.getDefaultName())
}

// getGatewaySite defaults to the present name of the failure domain, which may have been renamed since the file was written.
func (p *process) getGatewaySite(state *catalog.State) string {
	if slot, isFound := state.FindFailureDomain(p.config.FailureDomain); isFound {
		return cmp.Or(p.config.Site, state.FailureDomains[slot])
	}
	return p.config.Site
}

func (p *process) describeGateway(front *frontEnd) presence.Report {
	return presence.Report{
		ID: kv.ServerID(p.config.ID), Serial: p.credentials.Identity().Serial, Build: buildinfo.GetVersion(), LatestFormat: kv.LatestFormat,
		ExpiresAt: p.credentials.ExpiresAt(), Name: p.config.Name, Site: p.getGatewaySite(p.session.Catalog.GetState()),
		DNS: p.config.DNS[0].String(), HTTP: p.config.HTTP.String(), IsFlooded: front.isFlooded(), Traffic: front.dns.GetSnapshot(),
	}
}

func (p *process) isGatewayRevoked(report *presence.Report) bool {
	state := p.session.Catalog.GetState()
	return slices.Contains(state.RevokedCertificates, report.Serial) || state.IsGatewayRemoved(report.ID)
}

// getServerID returns 0 for a gateway.
func (p *process) getServerID() kv.ServerID {
	if p.config.Role == config.RoleServer {
		return kv.ServerID(p.config.ID)
	}
	return 0
}

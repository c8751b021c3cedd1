// Package clusterstatus describes the state of a cluster from one poll of its servers.
//
// No process keeps the cluster's state, because it must be known above all when there is no quorum. Whoever
// needs it asks every server for its replicas and combines the answers into a View. The controller plans its
// moves from a View. GetStatus adds the gateways and the traffic, and words the result as a list of problems.
// The status command and the dashboard both show that list, so they cannot disagree.
//
// A status is one observer's: a server that does not answer the observer counts as down.
package clusterstatus

import (
	"context"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

var getTrafficMethod = transport.Method[struct{}, listener.Snapshot]{Name: "frontend.traffic", Roles: pki.AllRoles}

// Fleet calls the servers. Each call returns when the server replies or ctx is done.
type Fleet interface {
	GetServerStatus(ctx context.Context, server kv.ServerID) (storagerpc.Status, error)
	GetTraffic(ctx context.Context, server kv.ServerID) (listener.Snapshot, error)
	GetCellReport(ctx context.Context, server kv.ServerID) (CellReport, error)
	GetPingReport(ctx context.Context, server kv.ServerID) (siteprobe.Report, error)
	GetAuditReport(ctx context.Context, server kv.ServerID) (audit.Report, error)
	GetZoneReport(ctx context.Context, server kv.ServerID) (zonemonitor.Report, error)
	// ListGateways returns the last report of each gateway.
	ListGateways(ctx context.Context) []presence.Report
	// ListServices returns the running instances of the background services.
	ListServices(ctx context.Context) []singleton.State
}

// ServeTraffic makes peer answer the calls of Fleet.GetTraffic.
func ServeTraffic(peer *transport.Peer, getTraffic func() listener.Snapshot) {
	transport.Handle(peer, getTrafficMethod, func(context.Context, struct{}) (listener.Snapshot, error) { return getTraffic(), nil })
}

// NewFleet returns a Fleet that uses RPCs.
func NewFleet(routes *kvclient.Routes) Fleet { return rpcFleet{routes} }

type rpcFleet struct{ routes *kvclient.Routes }

func (f rpcFleet) GetServerStatus(ctx context.Context, server kv.ServerID) (storagerpc.Status, error) {
	return kvclient.Call(ctx, f.routes, server, storagerpc.GetStatus, struct{}{})
}

func (f rpcFleet) GetTraffic(ctx context.Context, server kv.ServerID) (listener.Snapshot, error) {
	return kvclient.Call(ctx, f.routes, server, getTrafficMethod, struct{}{})
}

func (f rpcFleet) GetCellReport(ctx context.Context, server kv.ServerID) (CellReport, error) {
	return kvclient.Call(ctx, f.routes, server, getCellReportMethod, struct{}{})
}

func (f rpcFleet) GetPingReport(ctx context.Context, server kv.ServerID) (siteprobe.Report, error) {
	return kvclient.Call(ctx, f.routes, server, siteprobe.GetReport, struct{}{})
}

func (f rpcFleet) GetAuditReport(ctx context.Context, server kv.ServerID) (audit.Report, error) {
	return kvclient.Call(ctx, f.routes, server, audit.GetReport, struct{}{})
}

func (f rpcFleet) ListGateways(ctx context.Context) []presence.Report {
	return presence.List(ctx, f.routes)
}

func (f rpcFleet) ListServices(ctx context.Context) []singleton.State {
	return presence.ListRunningServices(ctx, f.routes)
}

func (f rpcFleet) GetZoneReport(ctx context.Context, server kv.ServerID) (zonemonitor.Report, error) {
	return kvclient.Call(ctx, f.routes, server, zonemonitor.GetReport, struct{}{})
}

// Package apitest provides a fleet of simulated servers for the tests of the API and the dashboard.
package apitest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

// LookupsPerSecond is the rate that each server reports.
const LookupsPerSecond = 1000

// Fleet implements clusterstatus.Fleet. Its servers serve the shards that State gives them.
type Fleet struct {
	State *catalog.State
	// Edit, if set, changes the status of a server, or returns why it is unreachable.
	Edit func(*storagerpc.Status) error
	// EditTraffic, if set, changes the traffic of a server.
	EditTraffic func(kv.ServerID, *listener.Snapshot)
	// EditCell, if set, changes the report of a cell server, or returns why it is unreachable.
	EditCell func(kv.ServerID, *clusterstatus.CellReport) error
	// EditPing, if set, changes one of the pings that each server sends to the first five, every 5 s.
	EditPing func(from kv.ServerID, sample *siteprobe.Sample)
	// PollCount counts the calls of GetServerStatus.
	PollCount atomic.Int64
}

// GetServerStatus implements clusterstatus.Fleet.
func (f *Fleet) GetServerStatus(_ context.Context, server kv.ServerID) (storagerpc.Status, error) {
	f.PollCount.Add(1)
	status := storagerpc.Status{Server: server, RoundTrips: map[kv.ServerID]time.Duration{}}
	for _, id := range f.State.ListShards(server) {
		group := f.State.Groups[id]
		replica := shard.ReplicaStatus{
			Shard: id, Phase: shard.Following, Serving: true, Membership: shard.Membership{Version: 1, Epoch: group.Epoch},
			Leading: group.Servers[0] == server, Leader: group.Servers[0], CurrentCount: kv.GroupSize,
		}
		for slot, member := range group.Servers {
			replica.Membership.Voters[slot].Server = member
			status.RoundTrips[member] = time.Millisecond
		}
		status.Replicas = append(status.Replicas, replica)
	}
	if f.Edit != nil {
		if err := f.Edit(&status); err != nil {
			return storagerpc.Status{}, err
		}
	}
	return status, nil
}

// GetTraffic implements clusterstatus.Fleet.
func (f *Fleet) GetTraffic(_ context.Context, server kv.ServerID) (listener.Snapshot, error) {
	traffic := listener.Snapshot{
		QueriesPerSecond: LookupsPerSecond, LookupsPerSecond: LookupsPerSecond, LookupP50: time.Millisecond, LookupP99: 4 * time.Millisecond,
	}
	if f.EditTraffic != nil {
		f.EditTraffic(server, &traffic)
	}
	return traffic, nil
}

// GetCellReport implements clusterstatus.Fleet.
func (f *Fleet) GetCellReport(ctx context.Context, server kv.ServerID) (report clusterstatus.CellReport, err error) {
	report.Serving = clusterstatus.ServedShards{}
	cell, _ := f.State.FindCellServer(server)
	for _, group := range cell.Groups {
		report.Serving[group.Epoch] = [][2]kv.ShardID{{group.First, group.Last}}
	}
	if report.Traffic, err = f.GetTraffic(ctx, server); err == nil && f.EditCell != nil {
		if err := f.EditCell(server, &report); err != nil {
			return clusterstatus.CellReport{}, err
		}
	}
	return report, err
}

// GetPingReport implements clusterstatus.Fleet.
func (f *Fleet) GetPingReport(_ context.Context, server kv.ServerID) (siteprobe.Report, error) {
	report := siteprobe.Report{Uptime: time.Hour}
	for age := time.Second; age < siteprobe.Window && f.EditPing != nil; age += 5 * time.Second {
		for target := range kv.ServerID(kv.GroupSize) {
			sample := siteprobe.Sample{Target: target + 1, Age: age, RoundTrip: time.Millisecond}
			f.EditPing(server, &sample)
			report.Samples = append(report.Samples, sample)
		}
	}
	return report, nil
}

// GetAuditReport implements clusterstatus.Fleet.
func (*Fleet) GetAuditReport(context.Context, kv.ServerID) (audit.Report, error) {
	return audit.Report{}, nil
}

// ListGateways reports no gateway.
func (*Fleet) ListGateways(context.Context) []presence.Report { return nil }

// ListServices reports no service.
func (*Fleet) ListServices(context.Context) []singleton.State { return nil }

// GetZoneReport reports no problem.
func (*Fleet) GetZoneReport(context.Context, kv.ServerID) (zonemonitor.Report, error) {
	return zonemonitor.Report{}, nil
}

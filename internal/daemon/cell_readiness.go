package daemon

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const (
	cellProbeInterval = time.Second
	// cellProbeTimeout leaves time for the front end's own probe within the second that a load balancer waits.
	cellProbeTimeout = 200 * time.Millisecond
	// maxFailedShardShare is the share of the shards that a ready server may be unable to give stale answers for.
	maxFailedShardShare = 0.25
)

// cellReadiness withdraws a cell server whose group is not filled. Its lookups would succeed, but only by reading the core.
type cellReadiness struct {
	process *process
	// hasExpired is query.Cluster.HasExpired.
	hasExpired func(kv.ZoneID) bool

	mutex     sync.Mutex // guards the fields below
	checkedAt time.Time
	err       error
}

func (r *cellReadiness) checkReady() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.checkedAt) >= cellProbeInterval {
		ctx, cancel := context.WithTimeout(context.Background(), cellProbeTimeout)
		defer cancel()
		r.err, r.checkedAt = r.probeGroups(ctx), time.Now()
	}
	return r.err
}

// probeGroups probes the server's own groups, or the first of the cell if it is in none.
func (r *cellReadiness) probeGroups(ctx context.Context) error {
	p := r.process
	cell, server := p.session.Catalog.GetState().FindCellServer(p.getServerID())
	if cell == nil || cell.IsDraining || server.IsDraining || len(cell.ListGroups(catalog.CellServing)) == 0 {
		return fmt.Errorf("this server or its cell %q is drained", p.config.Cell)
	}
	if snapshot := p.stale.active.Load(); snapshot != nil {
		// The probe can bring a newer catalog.
		return cmp.Or(p.probeSnapshot(ctx), snapshot.checkZones(p.session.Catalog.GetState(), p.stale.now(), r.hasExpired))
	}
	groups := p.listOwnCellGroups()
	if len(groups) == 0 {
		groups = cell.ListGroups(catalog.CellServing)[:1]
	}
	var probes errgroup.Group
	for _, group := range groups {
		probes.Go(func() error { return probeCellGroup(ctx, clusterstatus.NewFleet(p.session.Routes), group) })
	}
	return probes.Wait()
}

// probeSnapshot reads every shard as a stale lookup would, because nothing stands in for a group of the snapshot.
func (p *process) probeSnapshot(ctx context.Context) error {
	shardCount := p.session.Routes.GetShardCount()
	var probes sync.WaitGroup
	var failedCount atomic.Int64
	for index := range shardCount {
		probes.Go(func() {
			results, err := p.session.Reads.ReadAsLookup(ctx, kv.MakeShardKey(kv.ProbeZone, kv.ShardID(index+1), shardCount, 0))
			if err == nil {
				_, err = p.session.Catalog.WaitForVersion(ctx, results[0].CatalogVersion)
			}
			if err != nil {
				failedCount.Add(1)
			}
		})
	}
	if probes.Wait(); float64(failedCount.Load()) > maxFailedShardShare*float64(shardCount) {
		return fmt.Errorf("%d of %d shards give no stale answers", failedCount.Load(), shardCount)
	}
	return nil
}

// probeCellGroup returns nil once a quorum serves each shard of group.
func probeCellGroup(ctx context.Context, fleet clusterstatus.Fleet, group catalog.CellGroup) error {
	reports := make(chan clusterstatus.CellReport, kv.GroupSize)
	for _, member := range group.Servers {
		go func() {
			report, _ := fleet.GetCellReport(ctx, member) // A member that does not reply serves nothing.
			reports <- report
		}()
	}
	servingCounts, missingCount := map[kv.ShardID]int{}, group.CountShards()
	for range group.Servers {
		report := <-reports
		for shard := range group.VisitShards {
			if report.Serving.Contains(group.Epoch, shard) {
				if servingCounts[shard]++; servingCounts[shard] == kv.Quorum {
					missingCount--
				}
			}
		}
		if missingCount == 0 {
			return nil
		}
	}
	return fmt.Errorf("fewer than %d of the servers %v serve %d of their %d shards", kv.Quorum, group.Servers, missingCount, group.CountShards())
}

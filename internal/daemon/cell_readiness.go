package daemon

import (
	"cmp"
	"context"
	"fmt"
	"sync"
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
)

// cellReadiness withdraws a cell server whose group is not filled. Its lookups would succeed, but only by reading the core.
type cellReadiness struct {
	process *process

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
		return cmp.Or(snapshot.checkSignatures(p.stale.now()), p.probeSnapshot(ctx))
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

// probeSnapshot is probeCellGroup for stale answers. It reads each shard of the server's groups, and the catalog that their lookups need.
func (p *process) probeSnapshot(ctx context.Context) error {
	results, err := p.session.Reads.ReadAsLookup(ctx, p.listProbeKeys(kv.ProbeZone)...)
	for index := 0; index < len(results) && err == nil; index++ {
		_, err = p.session.Catalog.WaitForVersion(ctx, results[index].CatalogVersion)
	}
	if err != nil {
		return fmt.Errorf("the groups of this server give no stale answers: %w", err)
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

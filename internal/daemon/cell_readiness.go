package daemon

import (
	"context"
	"fmt"
	"sync"
	"time"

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
		session := r.process.session
		groups := session.Catalog.GetState().ListCellGroups(r.process.getServerID())
		r.err, r.checkedAt = probeCellGroup(ctx, clusterstatus.NewFleet(session.Routes), groups), time.Now()
	}
	return r.err
}

// probeCellGroup returns nil once a quorum serves each shard of groups, which all have the same members.
func probeCellGroup(ctx context.Context, fleet clusterstatus.Fleet, groups map[kv.ShardID]kv.Group) error {
	var members [kv.GroupSize]kv.ServerID
	for _, group := range groups {
		members = group.Servers
	}
	reports := make(chan clusterstatus.CellReport, kv.GroupSize)
	for _, member := range members {
		go func() {
			report, _ := fleet.GetCellReport(ctx, member) // A member that does not reply serves nothing.
			reports <- report
		}()
	}
	servingCounts, missingCount := map[kv.ShardID]int{}, len(groups)
	for range members {
		for shard, generation := range (<-reports).Serving {
			if generation == groups[shard].Epoch {
				if servingCounts[shard]++; servingCounts[shard] == kv.Quorum {
					missingCount--
				}
			}
		}
		if missingCount == 0 {
			return nil
		}
	}
	return fmt.Errorf("fewer than %d of the servers %v serve %d of their %d shards", kv.Quorum, members, missingCount, len(groups))
}

package server

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/cluster"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
)

const (
	// maxQueuedRepairs bounds the reports that wait. The next read or the scrub finds a dropped one.
	maxQueuedRepairs = 64
	repairTimeout    = time.Second
)

type repair struct {
	server  model.ServerID
	request noderpc.RepairRequest
}

// repairQueue carries reports of corrupt records from the lookup path to their holders.
type repairQueue struct{ reports chan repair }

func newRepairQueue() *repairQueue { return &repairQueue{make(chan repair, maxQueuedRepairs)} }

func (q *repairQueue) add(shard model.ShardID, key model.Key, server model.ServerID) {
	select {
	case q.reports <- repair{server, noderpc.RepairRequest{Shard: shard, Key: key}}:
	default:
	}
}

func (p *process) sendRepairs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case report := <-p.repairs.reports:
			callContext, cancel := context.WithTimeout(ctx, repairTimeout)
			_, err := cluster.Call(callContext, p.session.Routes, report.server, noderpc.Repair, report.request)
			cancel()
			p.logger.Debug("asked a member to verify a record", "member", report.server, "key", report.request.Key, "error", err)
		}
	}
}

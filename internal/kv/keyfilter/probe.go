package keyfilter

import (
	"context"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// A member that is cut off from its leader, or whose disk has stalled, answers every poll and reports no additions.
// A flooded front end would then drop the queries for new names. So a poller also probes the other
// members for their applied index, and leaves a member that takes longer than maxMemberLag to reach it.
const (
	pollsPerProbe = 8
	maxMemberLag  = time.Second
)

type probeResult struct {
	asOf       kv.Index
	receivedAt time.Time
}

// probeServer asks one server about all of its shards. Consecutive values of probeIndex select every member in turn.
func (f *Poller) probeServer(ctx context.Context, probeIndex int) {
	shardCount := len(f.shards) - 1
	selected, _ := f.options.Router.GetGroup(kv.ShardID(1 + probeIndex/kv.GroupSize%shardCount))
	server, request := selected.Servers[probeIndex%kv.GroupSize], pollRequest{}
	for shard := kv.ShardID(1); int(shard) <= shardCount; shard++ {
		if group, _ := f.options.Router.GetGroup(shard); slices.Contains(group.Servers[:], server) {
			request[shard] = ramtable.KeyCursor{}
		}
	}
	response := pollMember(ctx, f.connect(server), request)
	for shard := range request {
		if added, isServed := response[shard]; isServed {
			f.shards[shard].probed.CompareAndSwap(nil, &probeResult{added.AsOf, time.Now()})
		}
	}
}

// checkLag compares the applied index that a poll has returned with the last probe, which it discards once that has decided.
func (s *shardState) checkLag(asOf kv.Index, polledAt time.Time) (isLagging bool) {
	probed := s.probed.Load()
	if probed == nil || asOf < probed.asOf && polledAt.Sub(probed.receivedAt) <= maxMemberLag {
		return false
	}
	s.probed.Store(nil)
	return asOf < probed.asOf
}

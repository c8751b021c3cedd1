package kvclient

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A group can replace all its members while the catalog cannot record that. A front end that has missed those moves finds
// the group only by asking other servers: the new members know it, and so does each server that has read from them.
const (
	// A search starts when a group has been unavailable for searchDelay, and is repeated searchInterval after its end.
	searchDelay    = 250 * time.Millisecond
	searchInterval = time.Second
	// A search asks searchServerCount servers. Each costs a handshake, so after longOutage it asks one.
	searchServerCount = 8
	longOutage        = 2 * time.Minute
)

// maybeSearchGroup asks random servers outside group, which has been unavailable for duration, for a newer group of shard.
func (r *Routes) maybeSearchGroup(shard kv.ShardID, group kv.Group, duration time.Duration) {
	if duration < searchDelay || r.GetServerCount() <= kv.GroupSize || !r.searchLimit.tryAcquire() {
		return
	}
	r.startRefresh(&r.searchLimit, searchInterval, func(ctx context.Context) error {
		servers := slices.DeleteFunc(slices.Collect(maps.Keys(*r.servers.Load())), func(server kv.ServerID) bool {
			return slices.Contains(group.Servers[:], server)
		})
		rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		serverCount := searchServerCount
		if duration > longOutage {
			serverCount = 1
		}
		source, err := r.findGroup(ctx, shard, servers[:min(len(servers), serverCount)], group.Epoch+1)
		// The shards of one group move to the same servers.
		for other := 0; err == nil && other < len(r.groups); other++ {
			if r.groups[other].Load().Servers == group.Servers {
				err = r.refreshGroup(ctx, kv.ShardID(other), []kv.ServerID{source}, 0)
			}
		}
		return err
	})
}

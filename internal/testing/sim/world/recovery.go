package world

import (
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// RecoverShard restarts shard id as a new Raft group, with new generations, as `shard recover` does. Its five members
// must have applied the same index, so that no record needs to be copied. It returns once all have restarted.
func (w *World) RecoverShard(id kv.ShardID) {
	former, version := w.GetMembership(id), w.RenewGenerations(id)
	cells := cellfeed.State{CatalogVersion: version, Groups: w.getTopology().plans[id].Retired}
	membership := shard.Membership{Epoch: former.Epoch + 1, Voters: former.Voters}
	callVoters := func(call func(*shard.Host) error) {
		for _, voter := range former.Voters {
			isDone := false
			w.GetServer(voter.Server).Call(func(host *shard.Host) {
				w.Fail(call(host))
				isDone = true
			})
			if !w.RunUntil(time.Minute, func() bool { return isDone }) {
				w.Fail(fmt.Errorf("%w: server %d does not answer the recovery", ErrLiveness, voter.Server))
			}
		}
	}
	callVoters(func(host *shard.Host) error {
		state, err := host.Freeze(id)
		membership.Version, version = max(membership.Version, state.HighestIndex+1000), max(version, state.CatalogVersion)
		return err
	})
	for slot := range membership.Voters {
		membership.Voters[slot].ID = shard.RaftID(w.Random.Uint64()>>2 | 1<<62)
	}
	callVoters(func(host *shard.Host) error { return host.Restart(id, 0, membership, version, cells, 0) })
	w.recordHomeGroup(id, membership.GetGroup())
}

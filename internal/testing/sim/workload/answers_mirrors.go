package workload

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// RepairMirrors does the work of the background service once, and reports whether that succeeded.
func (a *Answers) RepairMirrors(f *world.FrontEnd) bool {
	g := a.getGateway(f)
	served := g.catalog.GetState().FindZone(getApex(history.ParentZone))
	return served != nil && g.coordinator.RepairMirrors(context.Background(), served) == nil
}

// SetWildcard gives the wildcard of the apex a new address, and reports whether that succeeded.
func (a *Answers) SetWildcard(f *world.FrontEnd) bool {
	a.beginUpdate(map[string][]string{"*": a.drawRecords("address")})
	return a.sendPendingUpdate(f)
}

// GetShard returns the shard of the stripe of name, which is relative to the parent zone and empty for its apex.
func (a *Answers) GetShard(name string) kv.ShardID {
	state, apex := a.states[len(a.states)-1], getApex(history.ParentZone)
	stripe := []byte(apex)
	if name != "" {
		stripe = require(zone.ParseName(name + "." + apexes[history.ParentZone]))
	}
	return state.MakeKey(state.FindZone(apex).ID, stripe).Shard(state.ShardCount)
}

// CountAnswers checks a lookup of each of nameCount names of a pattern whose stripe is not in the unavailable shard.
func (a *Answers) CountAnswers(f *world.FrontEnd, pattern string, nameCount int, unavailable kv.ShardID) (answeredCount, failedCount int) {
	for index := range nameCount {
		switch name := fmt.Sprintf(pattern, index); {
		case a.GetShard(name) == unavailable:
		case a.checkLookup(f, name):
			answeredCount++
		default:
			failedCount++
		}
	}
	return answeredCount, failedCount
}

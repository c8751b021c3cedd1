package celllease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// evacuationDelay is the time in which the controller replaces a dead member of the metadata group.
const evacuationDelay = 2500 * millisecond

// editPlan applies a catalog command that is not the revoker's, and passes the result to the running servers of the core.
func (f *fleet) editPlan(edit func(*Plan)) {
	f.plan.CatalogVersion++
	edit(&f.plan)
	for _, s := range f.listSite(coreSite) {
		s.readCatalog(s.node.SetPlan)
	}
}

func (f *fleet) requireRevocation(site int) {
	f.t.Helper()
	f.cutOff[site] = true
	f.runUntil(10*time.Second, func() bool {
		return len(f.plan.Revoked) == 0 && slices.ContainsFunc(f.plan.Groups, func(group Group) bool { return group.Cell == site && f.plan.IsSuspended(group.Servers) })
	})
}

func TestWitnessSetsEndDuringSuccessiveEvacuations(t *testing.T) {
	t.Parallel()
	for _, killsRevokers := range []bool{false, true} {
		t.Run(fmt.Sprint("kills revokers: ", killsRevokers), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 10, 5, 100*millisecond)
			// Server 2 stays, because it leads the data shards.
			successors := map[kv.ServerID]kv.ServerID{1: 3, 3: 4, 4: 5, 5: 2}
			if !killsRevokers {
				f.revokerID = 2
				f.runFor(5 * time.Second)
			}
			for id := kv.ServerID(1); id != 2; id = successors[id] {
				f.getServer(id).process.Kill()
				if f.runFor(time.Second); killsRevokers {
					f.revokerID = successors[id]
				}
				f.runFor(evacuationDelay - time.Second)
				f.editPlan(func(plan *Plan) { plan.Metadata[id-1] = id + kv.GroupSize })
			}
			f.runUntil(15*time.Second, func() bool { return len(f.plan.WitnessSets) == 1 && f.plan.WitnessSets[0].Groups[0] == f.plan.Metadata })
			f.requireNoLapse()
			f.requireRevocation(1)
		})
	}
}

// The lost witnesses are paused together, so they may still grant leases, and only the operator can end their set.
func TestFullListOfWitnessSetsEndsAfterTheOperatorsStatement(t *testing.T) {
	t.Parallel()
	for cellCount, lost := range map[int][]kv.ServerID{1: {3, 4, 5}, 3: {26, 27, 28, 29, 30, 31, 32, 33, 34, 35}} {
		f := newFleet(t, 20, 5, slices.Repeat([]time.Duration{100 * millisecond}, cellCount)...)
		for _, id := range lost {
			f.getServer(id).process.Pause()
		}
		for id := kv.ServerID(6); id <= 20; id++ {
			f.editPlan(func(plan *Plan) { plan.Metadata[(id+1)%kv.GroupSize] = id })
			f.revokerID = id
			f.runFor(10 * time.Second)
		}
		require.Len(t, f.plan.WitnessSets, maxWitnessSets)
		require.False(t, f.plan.IsWitness(f.revokerID))
		require.Equal(t, lost, f.plan.ListMissingWitnesses(func(id kv.ServerID) bool { return !slices.Contains(lost, id) }))

		f.editPlan(func(plan *Plan) { plan.State = plan.AddStopped(lost) })
		f.runUntil(30*time.Second, func() bool { return len(f.plan.WitnessSets) == 1 && f.plan.WitnessSets[0].Groups[0] == f.plan.Metadata })
		f.runFor(f.tuning.SettleTime)
		require.True(t, f.isServing(1))
		f.requireRevocation(1)
	}
}

func TestMissingWitnessesCoverEverySetThatIsNotRefused(t *testing.T) {
	state := State{WitnessSets: []WitnessSet{{1, []Members{{1, 2, 3, 4, 5}}}, {2, []Members{{6, 7, 3, 4, 5}}}, {3, []Members{{8, 9, 10, 4, 5}}}}}
	hasReplied := func(id kv.ServerID) bool { return id >= 8 || id == 4 || id == 5 }
	require.Equal(t, []kv.ServerID{1, 2, 3, 6, 7}, state.ListMissingWitnesses(hasReplied))
	state.changeSets(&Change{RetireSet: 1, RefuseSet: 2})
	require.Equal(t, []kv.ServerID{3, 6, 7}, state.ListMissingWitnesses(hasReplied), "only a retired set can be refused")
	require.Equal(t, []kv.ServerID{3, 4, 5, 6, 7, 8, 9, 10}, state.ListNeededWitnesses())
}

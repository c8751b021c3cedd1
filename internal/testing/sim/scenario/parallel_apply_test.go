package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func TestRemovedMemberAppliesNoPostponedEntry(t *testing.T) {
	for runTime := time.Millisecond; runTime <= 5*time.Millisecond; runTime += 100 * time.Microsecond {
		moveWithPausedFollowers(t, runTime)
	}
}

// moveWithPausedFollowers lets the followers run only for runTime at a time. They then store several entries at once,
// so that one commit can cover the removal of E and a later write.
func moveWithPausedFollowers(t *testing.T, runTime time.Duration) {
	c := newCluster(t, func(tuning *shard.Tuning) { tuning.ParallelEntrySize = 1 })
	followers := []*world.Server{c.B, c.C, c.D, c.F}
	isRemoved := func() bool { return getStatus(c.E).ID == 0 }
	c.startMove(c.F)
	for deadline := c.Now() + stepTimeout; !isRemoved() && c.Now() < deadline; c.RunUntil(runTime, isRemoved) {
		for _, follower := range followers {
			follower.GetProcess().Pause()
		}
		c.startWrite()
		c.RunUntil(10*time.Millisecond, isRemoved)
		for _, follower := range followers {
			follower.GetProcess().Resume()
		}
		c.requireNoViolation()
	}
	if status := getStatus(c.E); status.ID != 0 || status.Applied != 0 {
		t.Fatalf("%s the removed member has the ID %d and the applied index %d, expected 0 for both", violationPrefix, status.ID, status.Applied)
	}
	c.verify()
}

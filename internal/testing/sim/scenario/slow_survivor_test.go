package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

var slowSurvivorMutations = []mutation{
	{"TestLeaderOfThreeDoesNotResignForASlowFollower", []patch{suppress("kv/shard/leadership_transfer.go", "fastCount > 1")}},
	{"TestElectionsWaitForASlowVoter", []patch{insertBefore("kv/shard/follower.go", "f.election.voterDelay = ", "if REMOVED { longest = 0 }")}},
	{"TestBalancingWaitsWhileItNeedsASlowVoter", []patch{suppress("kv/leadership/preference.go", "fastCount < kv.Quorum")}},
	{"TestCatalogLeaderIsReplacedWithTheDataLeaders", []patch{suppress("kv/shard/replica.go", "leader != 0")}},
}

// stall runs the cluster for duration, in which server runs for only 2 ms after each period.
func (c *cluster) stall(duration, period time.Duration, server *world.Server) {
	for range duration / period {
		server.GetProcess().Pause()
		c.RunFor(period)
		server.GetProcess().Resume()
		c.RunFor(2 * time.Millisecond)
	}
}

func TestLeaderOfThreeDoesNotResignForASlowFollower(t *testing.T) {
	c := newBusyGroup(t)
	c.D.GetProcess().Pause()
	c.E.GetProcess().Pause()
	c.RunFor(100 * time.Millisecond)
	before := countTransfers(c.Servers[:2])
	c.C.GetProcess().Pause()
	c.RunFor(500 * time.Millisecond)
	if count := countTransfers(c.Servers[:2]) - before; count != 0 {
		t.Fatalf("%s %d resignations, expected none", violationPrefix, count)
	}
}

// An election needs two answers of C, and a candidate with a short log costs one more.
func TestElectionsWaitForASlowVoter(t *testing.T) {
	for offset := range time.Duration(3) {
		c := newBusyCore(t)
		c.stall(4*time.Second+offset*200*time.Millisecond, 200*time.Millisecond, c.C)
		c.D.GetProcess().Pause()
		c.E.GetProcess().Pause()
		c.stall(1500*time.Millisecond, 300*time.Millisecond, c.C)
		c.requireLedShards([]*world.Server{c.A, c.B, c.C}, 0, c.GetShardCount())
	}
}

// B misses the last entries of the two paused leaders, so A wins every election.
func TestBalancingWaitsWhileItNeedsASlowVoter(t *testing.T) {
	c := newBusyCore(t)
	c.stall(8*time.Second, 100*time.Millisecond, c.C)
	failed, fast := []*world.Server{c.D, c.E}, []*world.Server{c.A, c.B}
	c.setLinks(failed, []*world.Server{c.B, c.C}, world.Disconnected)
	c.RunFor(150 * time.Millisecond)
	c.D.GetProcess().Pause()
	c.E.GetProcess().Pause()
	before := countTransfers(fast)
	c.stall(3*time.Second, 100*time.Millisecond, c.C)
	if count := countTransfers(fast) - before; count != 0 {
		t.Fatalf("%s %d transfers within 3 s of the failure, expected none", violationPrefix, count)
	}
	c.stall(5*time.Second, 100*time.Millisecond, c.C)
	c.requireLedShards(fast, 4, 6)
}

func TestCatalogLeaderIsReplacedWithTheDataLeaders(t *testing.T) {
	config := makeConfig(1, slices.Repeat([]kv.Group{firstGroup}, kv.GroupSize-1))
	config.Groups[kv.CatalogShard] = firstGroup
	config.Cells, config.MemberTuning = []world.CellConfig{{ServerCount: kv.GroupSize, FrontEnds: []int{1}}}, cellmember.GetDefaultTuning()
	c := startCluster(t, config)
	c.startWritingToAllShards(100 * time.Millisecond)
	c.RunFor(settlingTime)
	index := slices.IndexFunc(c.Servers, leadsCatalog)
	c.Servers[index].GetProcess().Pause()
	others := slices.Delete(slices.Clone(c.Servers), index, index+1)
	if !c.RunUntil(1200*time.Millisecond, func() bool { return slices.ContainsFunc(others, leadsCatalog) }) {
		t.Fatalf("%s the catalog shard has no leader 1.2 s after the failure", violationPrefix)
	}
}

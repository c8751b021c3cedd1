package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

var demotionMutations = []mutation{
	{"TestSlowSurvivorTransfersItsShards", []patch{suppress("kv/shard/preferred_leader.go", "env.demotion.IsDemoted(env.now)")}},
	{"TestSlowServerRegainsItsShardsAfterAMinute", []patch{{"kv/leadership/demotion.go", "d.endsAt = now + d.duration", "if d.endsAt = now + d.duration; REMOVED { d.endsAt = now + d.slowTick }"}}},
	{"TestEquallySlowServersAreNotDemoted", []patch{weaken("kv/leadership/demotion.go", "slownessFactor*p.load.Delay <= d.delay")}},
	{"TestBrieflySlowServerIsNotDemoted", []patch{{"kv/leadership/demotion.go", "d.slowCount < slowWindowCount", "!REMOVED && d.slowCount < slowWindowCount"}}},
	{"TestDistantServerIsNotDemoted", []patch{insertBefore("kv/shard/roundtrip.go", "h.demotion.AddSample(", "if REMOVED { base = 0 }")}},
	{"TestSlowCoreMemberIsEvacuatedOnlyAfterAWait", []patch{suppress("kv/shard/evacuation.go", "h.toleratesSlowMember(m, slot)")}},
	{"TestSilentCoreMemberIsEvacuatedAtOnce", []patch{weaken("kv/failuredetector/detector.go", "now-contactAt < TimeoutSlowTicks*d.slowTick")}},
	{"TestTwoSlowCoreMembersAreEvacuatedAtOnce", []patch{weaken("kv/shard/evacuation.go", "!hasOtherFailure")}},
}

// newBusyCore is newBusyGroup with a cell, and a write to each shard every 100 ms.
func newBusyCore(t *testing.T) *cluster {
	t.Helper()
	config := makeConfig(1, slices.Repeat([]kv.Group{firstGroup}, 2*kv.GroupSize-1))
	config.Cells, config.MemberTuning = []world.CellConfig{{ServerCount: kv.GroupSize, FrontEnds: []int{1}}}, cellmember.GetDefaultTuning()
	c := startCluster(t, config)
	c.RunFor(settlingTime)
	c.startWritingToAllShards(100 * time.Millisecond)
	return c
}

// starve runs the cluster for duration. In every 250 ms, each of servers runs for only two periods of 2 ms, at its own phase.
func (c *cluster) starve(duration time.Duration, servers ...*world.Server) {
	const step, stepsPerCycle = 2 * time.Millisecond, 125
	for stepIndex := range int(duration / step) {
		for index, server := range servers {
			if phase := (stepIndex + 17*index) % stepsPerCycle; phase == 0 || phase == 55 {
				server.GetProcess().Resume()
			} else {
				server.GetProcess().Pause()
			}
		}
		c.RunFor(step)
	}
	for _, server := range servers {
		server.GetProcess().Resume()
	}
}

func countDemotions(servers []*world.Server) (count uint64) {
	for _, server := range servers {
		count += server.GetCounters().Demotions.Load()
	}
	return count
}

// requireLedShards checks that the first of servers leads between minCount and maxCount data shards, and that all shards have leaders.
func (c *cluster) requireLedShards(servers []*world.Server, minCount, maxCount int) {
	c.t.Helper()
	counts, total := c.countLedShards(servers), 0
	for _, count := range counts {
		total += count
	}
	if counts[0] < minCount || counts[0] > maxCount || total != c.GetShardCount() {
		c.t.Fatalf("%s the servers lead %v shards, expected %d in all and %d to %d at the first", violationPrefix, counts, c.GetShardCount(), minCount, maxCount)
	}
}

// newGroupOfThree returns a busy group whose other two servers are paused.
func newGroupOfThree(t *testing.T) (c *cluster, survivors []*world.Server) {
	t.Helper()
	c = newBusyCore(t)
	c.D.GetProcess().Pause()
	c.E.GetProcess().Pause()
	c.RunFor(3 * time.Second)
	survivors = []*world.Server{c.A, c.B, c.C}
	c.requireLedShards(survivors, 2, 4)
	return c, survivors
}

func TestSlowSurvivorTransfersItsShards(t *testing.T) {
	c, survivors := newGroupOfThree(t)
	c.starve(4*time.Second, c.A)
	c.requireLedShards(survivors, 0, 0)
	if counts := c.countLedShards(survivors); slices.Max(counts) > 6 {
		t.Fatalf("%s the survivors lead %v shards, expected at most 6 each", violationPrefix, counts)
	}
	before := countTransfers(survivors)
	c.starve(15*time.Second, c.A)
	if count := countTransfers(survivors) - before; count != 0 || countDemotions(survivors) != 1 {
		t.Fatalf("%s %d further transfers and %d demotions, expected 0 and 1", violationPrefix, count, countDemotions(survivors))
	}
	c.requireNoViolation()
}

// The server is slow only while it leads.
func TestSlowServerRegainsItsShardsAfterAMinute(t *testing.T) {
	c := newBusyCore(t)
	group := []*world.Server{c.A, c.B, c.C, c.D, c.E}
	c.starve(4*time.Second, c.A)
	c.requireLedShards(group, 0, 0)
	c.RunFor(15 * time.Second)
	c.requireLedShards(group, 0, 0)
	c.RunFor(time.Minute)
	c.requireLedShards(group, 2, 2)
	c.requireNoViolation()
}

func (c *cluster) requireNoDemotion() {
	c.t.Helper()
	if count := countDemotions(c.Servers); count != 0 {
		c.t.Fatalf("%s %d demotions, expected none", violationPrefix, count)
	}
}

func TestEquallySlowServersAreNotDemoted(t *testing.T) {
	c := newBusyCore(t)
	for range 3 {
		c.starve(5*time.Second, c.A, c.B, c.C, c.D, c.E)
		c.RunFor(3300 * time.Millisecond)
	}
	c.requireNoDemotion()
}

func TestBrieflySlowServerIsNotDemoted(t *testing.T) {
	c, _ := newGroupOfThree(t)
	for range 8 {
		c.starve(900*time.Millisecond, c.A)
		c.RunFor(1700 * time.Millisecond)
	}
	c.requireNoDemotion()
}

func TestDistantServerIsNotDemoted(t *testing.T) {
	c, survivors := newGroupOfThree(t)
	c.A.Crash()
	c.delayLinks(c.A, 45*time.Millisecond)
	c.A.Start()
	c.RunFor(25 * time.Second)
	c.requireNoDemotion()
	c.requireLedShards(survivors, 2, 4)
}

package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// saturatedRoundTrip is above the limit for a timely answer to a ping.
const saturatedRoundTrip = 1500 * time.Millisecond

// newEvacuatingCore returns an idle core with 2 servers in each failure domain, and one cell.
func newEvacuatingCore(t *testing.T) *cluster {
	t.Helper()
	config := makeConfig(kv.GroupSize, nil, func(tuning *shard.Tuning) { tuning.ReturnDelay = 10 * time.Minute })
	config.Cells, config.MemberTuning = []world.CellConfig{{ServerCount: kv.GroupSize, FrontEnds: []int{1}}}, cellmember.GetDefaultTuning()
	c := startCluster(t, config)
	c.RunFor(attackInterval)
	return c
}

func TestSlowCoreMemberIsEvacuatedOnlyAfterAWait(t *testing.T) {
	c := newEvacuatingCore(t)
	// A is the leader.
	for _, server := range []*world.Server{c.E, c.A, c.E} {
		c.delayLinks(server, saturatedRoundTrip)
		c.requireEpochAfter(20*time.Second, 0)
		c.delayLinks(server, 0)
		c.requireEpochAfter(3*attackInterval, 0)
	}
	c.delayLinks(c.E, saturatedRoundTrip)
	c.requireEpochAfter(40*time.Second, 1)
}

func TestSilentCoreMemberIsEvacuatedAtOnce(t *testing.T) {
	c := newEvacuatingCore(t)
	c.E.GetProcess().Pause()
	c.requireEpochAfter(attackInterval, 1)
}

func TestTwoSlowCoreMembersAreEvacuatedAtOnce(t *testing.T) {
	c := newEvacuatingCore(t)
	c.delayLinks(c.E, saturatedRoundTrip)
	c.delayLinks(c.D, saturatedRoundTrip)
	if !c.RunUntil(attackInterval, func() bool { return c.GetMembership(dataShard).Epoch > 0 }) {
		t.Fatalf("%s no member was replaced within %v", violationPrefix, attackInterval)
	}
}

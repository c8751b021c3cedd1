//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// A cell is cut off, and the core acknowledges a write after its revocation. A stopped clock is a pause that a hypervisor hides.
// The simulator reports the stale quorum as soon as the write is acknowledged, before the read.
func TestKnownBugK2RevokedGroupWithThreeStoppedClocksAnswers(t *testing.T) {
	isOldValueReturned := func(stoppedClockCount int) bool {
		t.Logf("K2: %d stopped clocks", stoppedClockCount)
		config := makeConfig(1, nil)
		config.Groups[kv.CatalogShard] = firstGroup
		config.Cells = []world.CellConfig{{ServerCount: kv.GroupSize, FrontEnds: []int{1}}}
		config.MemberTuning, config.LeaseTuning = cellmember.GetDefaultTuning(), celllease.GetDefaultTuning()
		c := &cellCluster{cluster: startCluster(t, config)}
		c.RunFor(2 * settlingTime)
		c.write()
		c.RunFor(settlingTime)
		c.expect(c.readInCell(c.CellServers...), "the cell answers before the cut")

		c.setBothWays(listNodes(c.Servers...), append(listNodes(c.CellServers...), c.reader.Node), world.Disconnected)
		c.reader.IsMapFrozen = true
		for _, member := range c.CellServers {
			member.IsCatalogFrozen = true
		}
		for _, member := range c.CellServers[:stoppedClockCount] {
			member.DistortLeaseClock(0, 0)
		}
		c.RunFor(settlingTime)
		c.startWrite()
		c.RunFor(2 * settlingTime)
		c.write()
		return c.readInCell(c.CellServers...)
	}
	require.False(t, isOldValueReturned(kv.Quorum-1), "control: a revoked group with two stopped clocks answers")
	require.False(t, isOldValueReturned(kv.Quorum), "K2: a revoked group returns the value from before an acknowledged write")
}

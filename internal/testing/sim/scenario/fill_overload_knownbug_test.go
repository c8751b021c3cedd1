//go:build knownbugs

package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// No server fails, but two members of the core are slow to send the pages for the empty cells, and their other messages wait behind those.
// The simulator has no queue at a sender, so the test delays the links of each by the time that its unsent pages need.
func TestKnownBugN566SourcesOfFillsAreEvacuated(t *testing.T) {
	const cellCount, valueCount, bytesPerSecond, step = 3, 40, 500_000, 10 * time.Millisecond
	config := makeConfig(kv.GroupSize, nil, func(tuning *shard.Tuning) { tuning.ReturnDelay = 10 * time.Minute })
	config.MemberTuning = cellmember.GetDefaultTuning()
	for range cellCount {
		config.Cells = append(config.Cells, world.CellConfig{ServerCount: kv.GroupSize})
	}
	c := startCluster(t, config)
	for index := range uint64(valueCount) {
		if result := c.storeLargeValue(index, 0); result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	c.AwaitConvergence()
	for _, member := range c.CellServers {
		member.Restart()
	}
	sentSizes, queueDelays := map[*world.Server]int64{}, map[*world.Server]time.Duration{}
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += step {
		for _, server := range []*world.Server{c.D, c.E} {
			sentSize := int64(server.GetCounters().FillBytesSent.Load())
			queueDelays[server] = max(queueDelays[server]-step, 0) + time.Duration(sentSize-sentSizes[server])*time.Second/bytesPerSecond
			sentSizes[server] = sentSize
			c.delayLinks(server, queueDelays[server])
		}
		if c.RunFor(step); c.GetMembership(dataShard).Epoch > 0 {
			t.Fatalf("%s N566: a running member of the core was replaced %v after the start of the fills", violationPrefix, elapsed)
		}
	}
	c.requireNoViolation()
}

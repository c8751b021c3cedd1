//go:build knownbugs

package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// At 120 kbit/s, no page arrives before its attempts are used up. The timeout suffices for 33 data shards.
func TestKnownBugN290RebuildMakesNoProgressOverAVerySlowLink(t *testing.T) {
	const shardCount, valueSize, bytesPerSecond = 11, 120_000, 15_000
	const timeout = 3 * shardCount * valueSize / bytesPerSecond * time.Second
	c := startRebuildOverASlowLink(t, shardCount, valueSize, bytesPerSecond)
	isDataShardServing := func(id kv.ShardID) bool {
		status, _ := c.E.GetStatus(id)
		return id != kv.CatalogShard && status.Serving
	}
	if !c.RunUntil(timeout, func() bool { return slices.ContainsFunc(c.Shards, isDataShardServing) }) {
		t.Fatalf("%s E has rebuilt none of %d data shards in %v", violationPrefix, shardCount, timeout)
	}
}

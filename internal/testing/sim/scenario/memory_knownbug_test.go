//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
)

// Each key is created and deleted while D and E are down, so the shard's content does not grow.
func TestKnownBugD9DeletedKeysFillTheMemoryDuringAnOutage(t *testing.T) {
	const keyCount = 100
	c := newCluster(t)
	c.D.Crash()
	c.E.Crash()
	initialCount := getStatus(c.A).RecordCount
	for suffix := range uint64(keyCount) {
		write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.MakeShardKey(kv.ProbeZone, dataShard, 1, suffix), Data: []byte{1}}
		c.await("a creation and a deletion", c.start(c.writer, func() bool {
			write.ExpectedVersion, write.Data = c.writer.Write(t.Context(), write)[0].Version, nil
			return c.writer.Write(t.Context(), write)[0].Outcome == kv.Applied
		}))
	}
	c.RunFor(stepTimeout)
	if growth := getStatus(c.A).RecordCount - initialCount; growth > keyCount/10 {
		t.Fatalf("%s A holds %d further records, expected at most %d", violationPrefix, growth, keyCount/10)
	}
}

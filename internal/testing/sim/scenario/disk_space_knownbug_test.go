//go:build knownbugs

package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// The leader truncates its log past the full members A and B. After the crash of E, the quorum needs one of them.
func TestKnownBugN730CleanupFailsWhileANeededFullMemberLacksACatchUp(t *testing.T) {
	c := newCluster(t, shortenLog)
	c.setPressure(shard.PressureFull, c.A, c.B)
	for range 5 {
		c.RunFor(time.Second)
		c.write()
	}
	c.RunFor(5 * time.Second)
	c.setPressure(shard.PressureFull, c.C)
	c.RunFor(15 * time.Second)
	require.NoError(t, c.submitOfClass(kv.ClassCleanup, 100), "a cleanup with five running members")

	c.E.Crash()
	c.RunFor(15 * time.Second)
	require.NoError(t, c.submitOfClass(kv.ClassCleanup, 100), "a cleanup with four running members")
}

//go:build knownbugs

package keymanager

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
)

// delayedScanner calls beforeScan after the shards are pinned, and before it reads any of them.
type delayedScanner struct {
	kv.Scanner
	beforeScan func()
}

func (s delayedScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	s.beforeScan()
	return s.Scanner.ScanPinned(ctx, shard, pin, zone, visit)
}

// The added names split pages of the NSEC3 chain, and so move due records to pages that the pinned scan does not show.
func TestKnownBugN643PassMissesASignatureThatMoves(t *testing.T) {
	const hostCount, addedCount = 200, 3000
	z := newDueZone(t, hostCount, dnssec.NSEC3)
	z.process.Coordinator = z.Coordinator // Its signatures are not due.
	hasAdded := false
	z.Zones.Scanner = delayedScanner{z.Zones.Scanner, sync.OnceFunc(func() {
		for index := range addedCount {
			z.process.Update("example.", fmt.Sprintf("add new%d.example. 300 A 192.0.2.2", index))
		}
		z.Coordinator.WaitForCleanups()
		hasAdded = true
	})}
	_, err := z.renewZone(t.Context(), z.served, z.keys, nil)
	require.NoError(t, err)
	require.True(t, hasAdded)
	require.Zero(t, len(z.listDueKeys(t)), "N643: values with a due signature after a successful pass")
}

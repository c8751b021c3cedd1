//go:build knownbugs

package keymanager

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// sleepingStore lets time pass in Sleep, which the store in memory does not.
type sleepingStore struct{ kv.Store }

func (sleepingStore) Sleep(ctx context.Context, duration time.Duration) error {
	return timeutil.Sleep(ctx, duration)
}

// A killed rebuild leaves a reservation that nothing renews. The loop stands for the controller.
func TestKnownBugN686KilledRebuildBlocksARollover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maintainer, _ := newSignedZone(t)
		require.NoError(t, maintainer.RollZSK(t.Context(), smallApex, RollOptions{}), "control: a rollover without a rebuild")

		maintainer, _ = newSignedZone(t)
		_, err := maintainer.Zones.Catalog.StageCopy(t.Context(), smallApex)
		require.NoError(t, err)
		for range 60 {
			require.NoError(t, maintainer.Zones.Catalog.AbortExpired(t.Context()))
			time.Sleep(time.Second)
		}
		maintainer.Zones.Store = sleepingStore{maintainer.Zones.Store}
		// The timeout ends between two attempts, so that the error names the cause.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second+time.Millisecond)
		defer cancel()
		require.NoError(t, maintainer.RollZSK(ctx, smallApex, RollOptions{}), "N686: a rollover a minute after a rebuild was killed")
	})
}

package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

func TestSuccessiveShardsShareAStatusUntilItIsOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		getStatus := cacheStatus(func(context.Context) *clusterstatus.Status {
			callCount++
			return &clusterstatus.Status{ShardCount: callCount}
		})
		for range 60 {
			require.Equal(t, 1, getStatus(t.Context()).ShardCount)
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(maxStatusAge)
		require.Equal(t, 2, getStatus(t.Context()).ShardCount)
	})
}

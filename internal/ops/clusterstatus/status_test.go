package clusterstatus_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// summarize returns the summary of 5 simulated servers, as server 1 sees them.
func summarize(t *testing.T, edit func(*storagerpc.Status) error) string {
	return pollFleet(t, edit).Summarize()
}

func pollFleet(t *testing.T, edit func(*storagerpc.Status) error) (status *clusterstatus.Status) {
	synctest.Test(t, func(t *testing.T) {
		state := catalogtest.NewGenesis(t, kv.GroupSize)
		cached := catalog.NewCatalog(kvtest.NewStore(state.ShardCount, update.Evaluate), catalog.NewCache(state),
			catalog.Options{DisableSharing: true})
		status = clusterstatus.GetStatus(t.Context(), &apitest.Fleet{State: state, Edit: edit}, cached,
			clusterstatus.Observer{Server: 1})
	})
	return status
}

func TestSummaryFollowsFailures(t *testing.T) {
	for downCount, expected := range []string{
		"healthy",
		"not healthy: degraded, 1 front end unreachable",
		"not healthy: 100% of names at risk, metadata group at risk, 2 front ends unreachable",
		"not healthy: 100% of names unavailable, metadata group unavailable, 3 front ends unreachable",
		"not healthy: no contact with the cluster",
	} {
		require.Equal(t, expected, summarize(t, func(status *storagerpc.Status) error {
			if int(status.Server) > kv.GroupSize-downCount {
				return errors.New("connection refused")
			}
			return nil
		}))
	}
	require.Equal(t, "the shards are healthy, but: 2 front ends flooded, 1 server low on disk space",
		summarize(t, func(status *storagerpc.Status) error {
			if status.IsFlooded = status.Server <= 2; status.Server == 3 {
				status.DiskPressure = shard.PressureRefusesImports
			}
			return nil
		}))
}

// In each poll a different shard lags, as under a steady load; or else the same one does.
func TestOnlyALastingLagIsReported(t *testing.T) {
	for step, expected := range []string{"not healthy: synchronizing", "healthy"} {
		var pollCount atomic.Int64
		require.Equal(t, expected, summarize(t, func(status *storagerpc.Status) error {
			if status.Replicas[0].Leading {
				status.Replicas[step*int(pollCount.Add(1))].CurrentCount--
			}
			return nil
		}))
	}
}

func TestFormatShare(t *testing.T) {
	for share, expected := range map[float64]string{0: "0%", 0.00123: "0.12%", 0.05: "5%", 0.184: "18%", 0.9991: "99.91%", 1: "100%"} {
		require.Equal(t, expected, clusterstatus.FormatShare(share))
	}
}

func TestRebuildProgressRises(t *testing.T) {
	const recordsPerShard = 100
	for finishedCount := range 3 {
		progress := pollFleet(t, func(status *storagerpc.Status) error {
			for index := range status.Replicas {
				replica := &status.Replicas[index]
				if replica.RecordCount = recordsPerShard; status.Server == 2 && index >= finishedCount {
					replica.Phase, replica.Serving, replica.RecordCount = shard.Rebuilding, false, 0
				}
			}
			return nil
		}).Servers[1]
		require.Equal(t, finishedCount*recordsPerShard, progress.Rebuild.RebuiltCount)
		require.Equal(t, progress.ShardCount*recordsPerShard, progress.Rebuild.ExpectedCount)
	}
}

//go:build knownbugs

package secondary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestKnownBugN706GatewayThatStartsDuringAnOutageServesAnExpiredZone(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 600)))
	served, started := f.Catalog.GetState().ListZones()[0], &ExpiryWatcher{Zones: f.Cluster}
	require.NoError(t, writeStatus(t.Context(), f.Cluster, served.ID, Status{RefreshedAt: time.Now().Add(-700 * time.Second)}))
	f.store.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
	started.pollZone(t.Context(), served, &watchedZone{})
	require.True(t, started.HasExpired(served.ID))
}

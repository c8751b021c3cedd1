package secondary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
)

func TestExpiryIgnoresTheLocalClock(t *testing.T) {
	const age, expected = 100 * time.Second, 500 * time.Second
	for _, offset := range []time.Duration{-48 * time.Hour, time.Hour} {
		f := newFixture(t)
		f.Catalog.SetAgreedClock(catalogtest.OffsetClock(offset))
		require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 600)))
		served, start := f.Catalog.GetState().FindZone(f.served.Name), time.Now().Add(-2*time.Second) // A stored time has whole seconds.
		isExpired, err := KeepRefreshTime(f.Cluster, time.Now().Add(offset-age))(t.Context(), served.ID, served.SOA)
		require.NoError(t, err)
		require.False(t, isExpired, "offset %v", offset)

		followed := &followedZone{}
		f.newRefresher().loadStatus(t.Context(), served, followed)
		requireExpiry(t, followed, start, expected)
		remaining, err := ReadTimeToExpiry(t.Context(), f.Cluster, served)
		require.NoError(t, err)
		require.WithinRange(t, time.Now().Add(remaining), start.Add(expected), time.Now().Add(expected+time.Second))

		f.refreshOnce()
		stored, err := ReadStatus(t.Context(), f.Cluster, served)
		require.NoError(t, err)
		require.WithinRange(t, stored.RefreshedAt, start.Add(offset), time.Now().Add(offset))
	}
}

func TestOnlyARefreshEndsAnExpiry(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 600)))
	require.NoError(t, f.Catalog.SetExpired(t.Context(), f.Catalog.GetState().FindZone(f.served.Name).ID, true))
	state, refresher, followed := f.Catalog.GetState(), f.newRefresher(), &followedZone{}
	refresher.ctx, refresher.zones = t.Context(), map[catalog.Name]*followedZone{f.served.Name: followed}
	refresher.loadStatus(t.Context(), state.FindZone(f.served.Name), followed)
	followed.isRunning = true // runTick must not start a refresh.
	require.Empty(t, refresher.runTick(state, false), "the stored status alone has ended the expiry")
	require.NoError(t, f.tryRefresh(followed))
	require.Len(t, refresher.runTick(state, false), 1)
}

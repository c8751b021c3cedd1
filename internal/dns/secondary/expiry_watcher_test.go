package secondary

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestFrontEndKeepsItsOwnDeadline(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 600)))
	served, watcher, watched := f.Catalog.GetState().ListZones()[0], &ExpiryWatcher{Zones: f.Cluster}, &watchedZone{}
	requireRemaining := func(expected time.Duration) {
		t.Helper()
		watcher.pollZone(t.Context(), served, watched)
		remaining, _ := watcher.getRemainingTime(served.ID)
		require.InDelta(t, expected.Seconds(), remaining.Seconds(), 30)
		require.Equal(t, expected < 0, watcher.HasExpired(served.ID))
	}
	storeRefresh := func(age time.Duration) {
		require.NoError(t, writeStatus(t.Context(), f.Cluster, served.ID, Status{RefreshedAt: time.Now().Add(-age)}))
	}
	requireRemaining(600 * time.Second)
	storeRefresh(700 * time.Second)
	requireRemaining(-100 * time.Second)
	storeRefresh(400 * time.Second)
	requireRemaining(200 * time.Second)

	storeRefresh(0)
	f.store.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
	requireRemaining(200 * time.Second)
}

func TestFrontEndThatStartsWithoutTheCoreInheritsItsDeadlines(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 600)))
	id, running := f.Catalog.GetState().ListZones()[0].ID, &ExpiryWatcher{}
	running.limitDeadline(id, -time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	// Run ends after its first poll.
	f.store.ReadHook = func(kv.Key) error { cancel(); return kv.ErrNoQuorum }
	started := &ExpiryWatcher{Zones: f.Cluster, fetchExpiries: func(context.Context) map[kv.ZoneID]time.Duration { return running.listExpiries() }}
	started.Run(ctx)
	require.True(t, started.HasExpired(id))
}

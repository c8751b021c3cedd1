package changelog_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestHistoryIsDatedByTheAgreedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = -72 * time.Hour // The sequencer's clock is ahead.
		c := changelogtest.NewCluster(t)
		c.RunRounds(2)
		c.Catalog.SetAgreedClock(catalogtest.OffsetClock(offset))
		c.SetText("first", "a")()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: c.Coordinator.Commit, OnSeal: func(kv.ZoneID) {},
		}}
		runner.Run(ctx)
		history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(1)), nil)
		require.NoError(t, err)
		delta := history[0]
		require.WithinDuration(t, time.Now().Add(offset), delta.Time, time.Minute)
	})
}

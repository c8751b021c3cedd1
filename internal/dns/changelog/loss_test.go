package changelog_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestIdleSequencerNoticesANewGeneration(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.RunRounds(2)
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	c.RunRounds(4)
	serial, _ := c.Transfer()
	require.EqualValues(t, 2, serial)
}

func TestDamagedZoneDelaysNoOtherSerial(t *testing.T) {
	c := changelogtest.NewCluster(t)
	damaged := c.Zone
	c.SetText("unreleased", c.FindLabel(1), c.FindLabel(2))
	c.Memory.DamageShard(2, func(id kv.ZoneID) bool { return id == damaged.ID }, func(kv.Key) bool { return true })
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))

	// An import renews its reservation in a loop, which needs real sleeps.
	sleepHook := c.Memory.SleepHook
	c.Memory.SleepHook = nil
	_, err := c.Import(t.Context(), zoneio.FromBackup(strings.NewReader("other. 60 SOA ns. admin. 1 1 1 1 1\n")), zoneio.Options{})
	require.NoError(t, err)
	c.Memory.SleepHook = sleepHook
	for range 4 {
		c.ClockOffset += time.Second
		// The apex or the history of the damaged zone may be in the damaged shard.
		if _, err := c.Sequencer.RunRound(t.Context()); !errors.Is(err, changelog.ErrZoneDelayed) {
			require.NoError(t, err)
		}
	}
	require.NoError(t, c.TransferZone(t.Context(), c.Catalog.GetState().FindZone("\x05other\x00"), func([]zone.Record) error { return nil }))
}

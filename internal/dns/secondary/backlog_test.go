package secondary

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The sequencer discards the backlog, and cannot raise the serial of a secondary zone.
func TestZoneIsTransferredAfterItsBacklogWasDiscarded(t *testing.T) {
	const lastSerial, textSize = 301, 250
	f := newFixture(t)
	coordinator := update.NewCoordinator(f.store, f.Catalog, update.Options{})
	sealCount := 0
	sequencer := changelog.NewSequencer(&changelog.Log{Store: f.store, Scanner: f.store, Catalog: f.Catalog, IsSequential: true}, changelog.Options{
		Now: time.Now, Commit: coordinator.Commit, OnSeal: func(kv.ZoneID) { sealCount++ },
		MaxEventMemory: lastSerial * textSize / 6, MaxBacklog: lastSerial * textSize / 3,
	})
	runRound := func() error { _, err := sequencer.RunRound(t.Context()); return err }
	applySerial := func(serial int) {
		delta := &xfrclient.Delta{Removed: f.makeRecords(serial-1, ""), Added: f.makeRecords(serial, strings.Repeat("x", textSize), fmt.Sprint("n", serial))}
		require.NoError(t, (&applier{Store: f.store, Catalog: f.Catalog, Commit: coordinator.Commit}).applyDeltas(t.Context(), f.served.ID, []*xfrclient.Delta{delta}))
		coordinator.WaitForCleanups()
	}
	requireTransfer := func(serial int) {
		var text strings.Builder
		require.NoError(t, f.ExportSerial(t.Context(), f.served.Layout.Apex, &text))
		require.Equal(t, fmt.Sprint(serial), strings.Fields(text.String())[6])
		require.Equal(t, serial-1, strings.Count(text.String(), strings.Repeat("x", textSize)))
	}
	transferChanges := func(serial uint32) error {
		return f.TransferChanges(t.Context(), f.served, serial, func([]zone.Record) error { return nil })
	}
	applySerial(2)
	require.NoError(t, runRound())
	view, err := f.GetLog().OpenView(t.Context(), f.served, func() error { return nil })
	require.NoError(t, err)
	for serial := 3; serial <= lastSerial; serial++ {
		applySerial(serial)
	}
	require.ErrorIs(t, runRound(), changelog.ErrZoneDelayed)
	requireTransfer(lastSerial)
	require.Equal(t, 2, sealCount, "the secondaries need a NOTIFY")
	require.ErrorIs(t, f.GetLog().ExtendView(t.Context(), f.served, view, func(kv.Key) bool { return false }), changelog.ErrConcurrentChange)
	require.ErrorIs(t, transferChanges(2), changelog.ErrNoHistory)

	applySerial(lastSerial + 1)
	require.NoError(t, runRound())
	requireTransfer(lastSerial + 1)
	require.NoError(t, transferChanges(lastSerial))
	for _, serial := range []uint32{1, 2, lastSerial - 1} {
		require.ErrorIs(t, transferChanges(serial), changelog.ErrNoHistory, "serial %d", serial)
	}
}

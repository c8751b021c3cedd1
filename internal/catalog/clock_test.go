package catalog_test

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

var clockOffsets = []time.Duration{-time.Hour, 0, time.Hour}

type fixedClock time.Time

func (c fixedClock) ReadAgreedTime(context.Context) (time.Time, bool) { return time.Time(c), true }

func (c fixedClock) EstimateAgreedTime(context.Context) (time.Time, bool) { return time.Time(c), true }

// startSkewedProcess returns a process whose clock is ahead by offset, and whose sleeps advance the clock of f.
func (f *fixture) startSkewedProcess(offset time.Duration) process {
	store := f.store.NewView()
	store.SleepHook = func(duration time.Duration) { f.now = f.now.Add(duration) }
	options := catalog.Options{Now: func() time.Time { return f.now.Add(offset) }, DisableSharing: true}
	return process{catalog.NewCatalog(store, catalog.NewCache(f.genesis), options), store}
}

// abortExpiredAfter advances the clock by delay, and returns the State after one step of controller.
func (f *fixture) abortExpiredAfter(controller process, delay time.Duration) *catalog.State {
	f.now = f.now.Add(delay)
	_, err := controller.Refresh(f.Context())
	require.NoError(f, err)
	require.NoError(f, controller.AbortExpired(f.Context()))
	return controller.GetState()
}

func TestBarrierTimeoutIgnoresClockOffsets(t *testing.T) {
	for _, offset := range clockOffsets {
		f := newFixture(t)
		crashed, writer, name := f.startSkewedProcess(offset), f.startSkewedProcess(0), f.parseName("example.")
		require.NoError(t, f.createZone(writer, "example.", false))
		crashAtPublication(crashed)
		_, _, err := crashed.PinZone(t.Context(), name)
		require.Error(t, err)
		start := f.now
		require.NoError(t, writer.WaitForBarriers(t.Context(), f.readState().FindZone(name)))
		require.WithinRange(t, f.now, start.Add(5*time.Second), start.Add(6*time.Second), "offset %v", offset)
	}
}

func TestLeaseAndChangeTimeoutsIgnoreClockOffsets(t *testing.T) {
	for _, offset := range clockOffsets {
		f := newFixture(t)
		crashed, importer, controller := f.startSkewedProcess(0), f.startSkewedProcess(0), f.startSkewedProcess(offset)
		crashAtPublication(crashed)
		require.ErrorIs(t, f.createZone(crashed, "pending.", false), kv.ErrUnknownOutcome)
		staged, err := importer.StageZone(t.Context(), f.parseName("staged."), false)
		require.NoError(t, err)
		f.abortExpiredAfter(controller, 0)
		require.Len(t, f.abortExpiredAfter(controller, 19*time.Second).ListPendingChanges(), 1, "offset %v", offset)
		require.Empty(t, f.abortExpiredAfter(controller, 2*time.Second).ListPendingChanges(), "offset %v", offset)
		for range 10 {
			require.NoError(t, staged.Renew(t.Context()))
			f.abortExpiredAfter(controller, 0)
			require.Len(t, f.abortExpiredAfter(controller, catalog.ReservationTimeout-time.Second).Stagings, 1, "offset %v", offset)
		}
		require.Empty(t, f.abortExpiredAfter(controller, 2*time.Second).Stagings, "offset %v", offset)
	}
}

func TestRotationIgnoresClockOffsets(t *testing.T) {
	for _, offset := range clockOffsets {
		for _, stepInterval := range []time.Duration{0, 10 * time.Second} {
			f := newFixture(t)
			require.NoError(t, f.startSkewedProcess(offset).RevokeCertificates(t.Context(), big.NewInt(1)))
			controller := f.startSkewedProcess(0)
			_, err := controller.Refresh(t.Context())
			require.NoError(t, err)
			for range 3 {
				before := controller.GetState().Datagram
				require.NoError(t, controller.AdvanceDatagramRotation(t.Context(), stepInterval))
				if stepInterval > 0 {
					require.Equal(t, before, controller.GetState().Datagram, "offset %v: a step preceded stepInterval", offset)
					f.now = f.now.Add(stepInterval)
					require.NoError(t, controller.AdvanceDatagramRotation(t.Context(), stepInterval))
				}
			}
			require.EqualValues(t, 1, controller.GetState().Datagram.MinGeneration, "offset %v", offset)
		}
	}
}

func TestImportIsDatedByTheAgreedClock(t *testing.T) {
	for _, offset := range clockOffsets {
		f := newFixture(t)
		f.genesis.Format = kv.Format3
		expiry := f.now.Add(5 * time.Minute).Unix()
		f.genesis.Receipts.PublishedExpiry = expiry
		importer, start := f.startSkewedProcess(offset), f.now
		importer.SetAgreedClock(fixedClock(start))
		require.NoError(t, f.createZone(importer, "example.", false))
		state := f.readState()
		require.True(t, state.Receipts.IsComplete(start.Unix(), expiry), "offset %v: a newly signed update is refused", offset)
		require.EqualValues(t, start.UnixMilli(), state.FindZone(f.parseName("example.")).ImportedAt, "offset %v", offset)
	}
}

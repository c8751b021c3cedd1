package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// updateTimeout is the time within which the update that waits must also be written.
const updateTimeout = 5 * time.Second

// startDistantProcess returns a process whose sleeps and reads advance the fixture's clock.
func (f *fixture) startDistantProcess(getRoundTrip func() time.Duration) process {
	p := f.startProcess()
	p.store.SleepHook = func(duration time.Duration) { f.now = f.now.Add(duration) }
	p.store.ReadHook = func(kv.Key) error {
		f.now = f.now.Add(getRoundTrip())
		return nil
	}
	return p
}

// stageCrashedImport leaves the zone "example." frozen.
func (f *fixture) stageCrashedImport() {
	author := f.startProcess()
	require.NoError(f, f.createZone(author, "example.", false))
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	_, err := author.StageZone(ctx, f.parseName("example."), true)
	require.NoError(f, err)
}

func TestDistantUpdateEndsTheFreezeOfACrashedImportInTime(t *testing.T) {
	f := newFixture(t)
	f.stageCrashedImport()
	name, start := f.parseName("example."), f.now
	waiter := f.startDistantProcess(func() time.Duration { return 80 * time.Millisecond })
	require.NoError(t, waiter.WaitUntilWritable(t.Context(), f.readState().FindFreeze(name)))
	require.Nil(t, f.readState().FindFreeze(name))
	require.Less(t, f.now.Sub(start), updateTimeout-2*time.Second)
}

func TestRebuildAbortsCrashedImports(t *testing.T) {
	f := newFixture(t)
	f.stageCrashedImport()
	name := f.parseName("example.")
	_, err := f.startProcess().StageZone(t.Context(), name, true)
	require.NoError(t, err)
	author := f.startDistantProcess(func() time.Duration { return 0 })
	state, err := author.Refresh(t.Context())
	require.NoError(t, err)
	served := state.FindZone(name)
	staged, err := author.StageCopy(t.Context(), name)
	require.NoError(t, err)
	staged.OriginalID = served.ID
	require.NoError(t, staged.FreezeOriginal(t.Context(), served.ID))
	require.NoError(t, staged.Commit(t.Context(), served.Layout, served.SOA))
}

// The import could not renew its reservation during the stall either.
func TestStallOfTheMetadataGroupDoesNotEndAFreeze(t *testing.T) {
	f := newFixture(t)
	f.stageCrashedImport()
	const stall = 3 * time.Second
	start, remainingStall := f.now, stall
	waiter := f.startDistantProcess(func() (roundTrip time.Duration) {
		roundTrip, remainingStall = remainingStall, 0
		return roundTrip
	})
	require.NoError(t, waiter.WaitUntilWritable(t.Context(), f.readState().FindFreeze(f.parseName("example."))))
	require.Greater(t, f.now.Sub(start), stall+time.Second)
}

func TestDistantUpdateCompletesACrashedChangeInTime(t *testing.T) {
	f := newFixture(t)
	author := f.startProcess()
	require.NoError(t, f.createZone(author, "example.", false))
	crashAtPublication(author)
	require.Error(t, f.createZone(author, "example.", true))
	name, start := f.parseName("example."), f.now
	waiter := f.startDistantProcess(func() time.Duration { return 80 * time.Millisecond })
	require.NoError(t, waiter.WaitForOutcome(t.Context(), f.readState().FindPendingChange(name)))
	require.Nil(t, f.readState().FindPendingChange(name))
	require.Less(t, f.now.Sub(start), updateTimeout-2*time.Second)
}

func TestUpdateEndsTheFreezeOfAPausedRebuildAndKeepsItsLease(t *testing.T) {
	for _, isExtended := range []bool{false, true} {
		f := newFixture(t)
		author, name := f.startProcess(), f.parseName("example.")
		require.NoError(t, f.createZone(author, "example.", false))
		staged, err := author.StageCopy(t.Context(), name)
		require.NoError(t, err)
		freezeOriginal := staged.FreezeOriginal
		if isExtended {
			freezeOriginal = staged.FreezeOriginalExtended
		}
		require.NoError(t, freezeOriginal(t.Context(), f.readState().FindZone(name).ID))
		start, waiter := f.now, f.startDistantProcess(func() time.Duration { return 0 })
		require.NoError(t, waiter.WaitUntilWritable(t.Context(), f.readState().FindFreeze(name)))
		require.Nil(t, f.readState().FindFreeze(name))
		require.Less(t, f.now.Sub(start), updateTimeout-2*time.Second)
		require.NoError(t, staged.Renew(t.Context()), "isExtended %t", isExtended)
	}
}

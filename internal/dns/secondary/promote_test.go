package secondary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The former primary has the promoted serial, and continues from it by IXFR. The sequencer runs only while Promote waits, and at the end.
func TestFirstUpdateAfterAPromotionIsInTheNextDelta(t *testing.T) {
	f := newFixtureWithGenesis(t, catalogtest.NewGenesis(t, 5, access.NewTSIGKey("admin.", access.Scope{})))
	coordinator, now := update.NewCoordinator(f.store, f.Catalog, update.Options{}), time.Now()
	log := f.GetLog()
	log.Store, log.IsSequential = f.store.NewView(), true
	sequencer := changelog.NewSequencer(log, changelog.Options{Now: func() time.Time { return now }, Commit: coordinator.Commit, OnSeal: func(kv.ZoneID) {}})
	runRounds := func() {
		for range 4 {
			now = now.Add(time.Second)
			_, err := sequencer.RunRound(t.Context())
			require.NoError(t, err)
		}
	}
	runRounds()
	lastDelta := xfrclient.Delta{Removed: f.makeRecords(1, ""), Added: f.makeRecords(2, "")}
	require.NoError(t, f.applyDelta(t.Context(), f.store, f.Catalog.GetState(), lastDelta))
	promoter := f.store.NewView()
	promoter.SleepHook, f.Store = func(time.Duration) { runRounds() }, promoter
	serial, err := Promote(t.Context(), f.Cluster, f.served.Name, 2)
	require.NoError(t, err)
	require.Equal(t, serial, f.Catalog.GetState().FindZone(f.served.Name).SOA.GetSerial(0), "serial in the catalog, which a recovery relies on")

	added := f.makeRecords(0, "first", "c")[1]
	require.NoError(t, coordinator.Apply(t.Context(), update.Request{
		Update:     &zone.Update{Zone: f.served.Layout.Apex, Changes: []zone.Change{{Kind: zone.AddRecord, Record: added}}},
		Credential: f.Catalog.GetState().ListCredentials()[0],
	}).Err)
	runRounds()
	history, err := changelogtest.ReadDeltas(t.Context(), log, f.Catalog.GetState().FindZone(f.served.Name), &serial, nil)
	require.NoError(t, err)
	require.Len(t, history, 1)
	delta := history[0]
	require.Equal(t, []zone.Record{added}, delta.Added[1:])
}

// The refresher starts on a delta during the freeze. The promotion ends while it waits or commits, and has not reached the shards yet.
func TestDeltaOfTheFreezeDoesNotCommitAfterAPromotion(t *testing.T) {
	f := newFixture(t)
	staged, err := f.Catalog.StageZone(t.Context(), f.served.Name, true)
	require.NoError(t, err)
	require.NoError(t, staged.Freeze(t.Context()))
	frozenState := f.Catalog.GetState()
	f.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePublish {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	require.ErrorIs(t, staged.Promote(t.Context(), f.served.ID), catalog.ErrUnpublished)
	f.store.WriteHook = nil

	require.ErrorIs(t, f.applyDelta(t.Context(), f.store, frozenState, f.makeReplacement()), errNotSecondary)
	require.Equal(t, "serial 1, 2 old", f.describeZone())
}

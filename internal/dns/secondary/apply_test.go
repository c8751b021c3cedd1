package secondary

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

type fixture struct {
	*zoneio.Cluster
	t      *testing.T
	store  *kvtest.Store
	served *catalog.Zone
}

func newFixture(t *testing.T) *fixture {
	return newFixtureWithGenesis(t, catalogtest.NewGenesis(t, 5))
}

func newFixtureWithGenesis(t *testing.T, state *catalog.State) *fixture {
	f := &fixture{t: t, store: kvtest.NewStore(state.ShardCount, update.Evaluate)}
	f.Cluster = &zoneio.Cluster{Store: f.store, Scanner: f.store, Catalog: catalog.NewCatalog(f.store, catalog.NewCache(state), catalog.Options{})}
	source := zoneio.FromReader(strings.NewReader("$ORIGIN test.\n@ 60 SOA ns. admin. 1 1 1 1 1\n@ NS ns.\na TXT old\nb TXT old\n"))
	_, err := f.Import(t.Context(), source, zoneio.Options{Settings: &catalog.ZoneSettings{Primary: &catalog.Primary{}}})
	require.NoError(t, err)
	f.served = f.Catalog.GetState().ListZones()[0]
	return f
}

// makeRecords returns the SOA record of serial, and a TXT record with text for each label.
func (f *fixture) makeRecords(serial int, text string, labels ...string) (records []zone.Record) {
	lines := []string{fmt.Sprintf("test. 60 SOA ns. admin. %d 1 1 1 1", serial)}
	for _, label := range labels {
		lines = append(lines, label+".test. 60 TXT "+text)
	}
	for _, line := range lines {
		parsed, err := dns.NewRR(line)
		require.NoError(f.t, err)
		record, err := zone.NewRecord(parsed)
		require.NoError(f.t, err)
		records = append(records, record)
	}
	return records
}

// applyDelta acts as a refresher that uses store, and whose catalog has state. It leaves its locks behind.
func (f *fixture) applyDelta(ctx context.Context, store kv.Store, state *catalog.State, delta xfrclient.Delta) error {
	zones := catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{DisableSharing: true})
	writer := applier{Store: store, Catalog: zones, Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
		versions, _, err := update.NewCoordinator(store, zones, update.Options{}).ExecuteTransaction(ctx, transaction)
		return versions, err
	}}
	return writer.applyDeltas(ctx, f.served.ID, []*xfrclient.Delta{&delta})
}

func (f *fixture) describeZone() string {
	var text strings.Builder
	require.NoError(f.t, f.ExportText(f.t.Context(), f.served.Layout.Apex, &text))
	return fmt.Sprintf("serial %s, %d old", strings.Fields(text.String())[6], strings.Count(text.String(), `"old"`))
}

func (f *fixture) makeReplacement() xfrclient.Delta {
	return xfrclient.Delta{Removed: f.makeRecords(1, "old", "a", "b"), Added: f.makeRecords(2, "new", "a", "c")}
}

// The refresher stops after each of its writes in turn.
func TestDeltaIsAppliedWhollyOrNotAtAll(t *testing.T) {
	for writeLimit, isApplied := 0, false; !isApplied; writeLimit++ {
		f := newFixture(t)
		ctx, stop := context.WithCancel(t.Context())
		view, writeCount := f.store.NewView(), 0
		view.WriteHook = func(kv.Write) kvtest.Fault {
			if writeCount++; writeCount <= writeLimit {
				return kvtest.NoFault
			}
			stop()
			return kvtest.LoseRequest
		}
		err := f.applyDelta(ctx, view, f.Catalog.GetState(), f.makeReplacement())
		stop()
		isApplied = err == nil
		// That error follows a commit.
		isCommitted := isApplied || strings.Contains(err.Error(), "prepare a participant")
		require.Equal(t, map[bool]string{false: "serial 1, 2 old", true: "serial 2, 0 old"}[isCommitted], f.describeZone())
	}
}

func TestDeltaMustFitTheZone(t *testing.T) {
	f := newFixture(t)
	state := f.Catalog.GetState()
	mismatch := xfrclient.Delta{Removed: f.makeRecords(1, "other", "a"), Added: f.makeRecords(2, "")}
	require.ErrorIs(t, f.applyDelta(t.Context(), f.store, state, mismatch), zone.ErrDeltaMismatch)
	require.NoError(t, f.applyDelta(t.Context(), f.store, state, f.makeReplacement()))
	require.ErrorIs(t, f.applyDelta(t.Context(), f.store, state, f.makeReplacement()), errSerialMoved)
}

func TestPromotionFencesTheRefresher(t *testing.T) {
	f := newFixture(t)
	earlierState := f.Catalog.GetState()
	_, err := Promote(t.Context(), f.Cluster, f.served.Name, 1)
	require.NoError(t, err)
	require.ErrorIs(t, f.applyDelta(t.Context(), f.store, earlierState, f.makeReplacement()), errNotSecondary)
	source := zoneio.FromRecords(f.makeRecords(2, ""))
	_, err = f.Import(t.Context(), source, zoneio.Options{Replace: true, RefreshedID: f.served.ID})
	require.ErrorIs(t, err, catalog.ErrAborted)
	require.Equal(t, "serial 1, 2 old", f.describeZone())
}

package daemon

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// recorderFixture is a server of the first of two groups of a cell.
type recorderFixture struct {
	snapshotRecorder
	state          *catalog.State
	time, leaseEnd time.Duration
	isBehind       bool
}

func newRecorderFixture(t *testing.T) *recorderFixture {
	state, err := catalog.NewGenesis(catalogtest.DescribeGenesis(kv.GroupSize, 2*kv.GroupSize))
	require.NoError(t, err)
	cell := &state.Cells[0]
	cell.Groups = catalog.GroupShards(cell.PlanLayout(state.ShardCount), catalog.CellServing)
	cell.Groups[0].Epoch, cell.Groups[1].Epoch = 1, 2
	f := &recorderFixture{state: state, leaseEnd: time.Second}
	f.server, f.tables, f.maxAge = cell.Groups[0].Servers[0], ramtable.NewTables(), time.Hour
	f.now = func() time.Duration { return f.time }
	f.getRemainingTime = func(kv.Generation) time.Duration { return f.leaseEnd - f.time }
	f.isCurrent = func(*catalog.State) bool { return !f.isBehind }
	f.tables.AllowsStaleRead = f.allowsRead
	for shard := range cell.Groups[0].VisitShards {
		f.tables.CreateInCell(shard)
		f.activate(shard, 1)
	}
	f.record(state)
	return f
}

func (f *recorderFixture) activate(shard kv.ShardID, generation kv.Generation) {
	table := f.tables.Get(shard)
	table.Lock()
	defer table.Unlock()
	table.SetCellView(kv.Position{Term: 1, Index: 1}, []kv.Generation{generation}, true)
}

func (f *recorderFixture) canRead(id kv.SnapshotID, zone kv.ZoneID) bool {
	_, ok := f.tables.Get(1).ReadInCell(kv.FirstKey(zone), id, nil)
	return ok
}

func TestSnapshotOutlastsAnInterruptedReturn(t *testing.T) {
	f := newRecorderFixture(t)
	id := f.chooseSnapshot().id
	// The cell learns of its next generation and gets a lease for it, but only one shard activates it.
	f.time, f.leaseEnd, f.state.Cells[0].Groups[0].Epoch = time.Minute, time.Minute+time.Second, 3
	f.record(f.state)
	require.Negative(t, f.getRemainingLease(), "no table serves under the new lease")
	f.activate(1, 3)
	f.record(f.state)
	require.Equal(t, id, f.chooseSnapshot().id)
	require.True(t, f.canRead(id, kv.ProbeZone))
	require.False(t, f.canRead(id, 99), "the zone is newer than the snapshot")

	f.time = time.Hour + time.Second
	require.False(t, f.canRead(id, kv.ProbeZone), "the age counts from the snapshot's own lease")
}

func TestRevocationOfAnotherGroupStartsANewSnapshot(t *testing.T) {
	f := newRecorderFixture(t)
	id := f.chooseSnapshot().id
	f.leaseEnd, f.isBehind = time.Minute, true
	f.record(f.state)
	require.Equal(t, time.Second, f.getRemainingLease(), "a server that lacks an announced catalog records nothing")

	f.state.CellLeases.Revoked, f.isBehind = []kv.Group{f.state.Cells[0].Groups[1].Group}, false
	f.record(f.state)
	require.NotContains(t, []kv.SnapshotID{0, id}, f.chooseSnapshot().id)
}

func TestDrainedServerHasNoSnapshot(t *testing.T) {
	f := newRecorderFixture(t)
	require.NotZero(t, f.chooseSnapshot().id)
	f.state.Cells[0].Groups = slices.Delete(f.state.Cells[0].Groups, 0, 1)
	f.record(f.state)
	require.Zero(t, f.chooseSnapshot().id)
}

func TestSnapshotThatHasLostAZoneIsNotReady(t *testing.T) {
	const zoneText = "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 1\n@ NS ns.\n"
	process := querytest.NewCluster(t, zoneText)
	process.Sign("example.", dnssec.NSEC3)
	snapshot, isCurrent := staleSnapshot{state: process.Catalog.GetState()}, func(kv.ZoneID) bool { return false }
	halfValidity := time.Duration(snapshot.state.ListZones()[0].Signing.Policy.ValiditySeconds) * time.Second / 2
	require.NoError(t, snapshot.checkZones(snapshot.state, halfValidity, isCurrent))
	require.ErrorContains(t, snapshot.checkZones(snapshot.state, halfValidity+time.Second, isCurrent), "signature validity")
	require.ErrorIs(t, snapshot.checkZones(snapshot.state, 0, func(kv.ZoneID) bool { return true }), catalog.ErrZoneExpired)
	process.Sign("example.", dnssec.NSEC)
	require.ErrorContains(t, snapshot.checkZones(process.Catalog.GetState(), 0, isCurrent), "imported after the last lease")
}

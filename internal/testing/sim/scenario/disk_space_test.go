package scenario

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func TestFullDisksRefuseLoadsAndThenGrowth(t *testing.T) {
	c := newCluster(t)
	key := kv.MakeShardKey(2, dataShard, 1, 0)
	load := kv.Write{Kind: kv.WriteLoad, Class: kv.ClassImport, Shard: dataShard, Items: []kv.Item{{Key: key, Value: []byte{1}}}}
	growth := kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, Data: make([]byte, 100)}
	submit := func(write kv.Write, expected error) (result kv.WriteResult) {
		t.Helper()
		c.await("a response", c.start(c.writer, func() bool {
			result = c.writer.Write(context.Background(), write)[0]
			return true
		}))
		if !errors.Is(result.Err, expected) {
			t.Fatalf("write of kind %d: error %v, expected %v", write.Kind, result.Err, expected)
		}
		return result
	}
	fill := func(servers ...*world.Server) {
		for _, server := range servers {
			server.Disk.Pressure = shard.PressureRefusesGrowth
		}
		c.RunFor(2 * time.Second)
	}
	fill(c.D, c.E)
	submit(load, kv.ErrDiskFull)
	growth.ExpectedVersion = submit(growth, nil).Version
	fill(c.C)
	growth.Data = make([]byte, 200)
	submit(growth, kv.ErrDiskFull)
	growth.Data = nil
	if result := submit(growth, nil); result.Outcome != kv.Applied {
		t.Errorf("outcome %d of a deletion, expected Applied", result.Outcome)
	}
}

// No write or heartbeat carries the members' reports here, because the group is quiescent.
func TestIdleLeaderLearnsOfDiskSpace(t *testing.T) {
	c := newCluster(t)
	for index := range 10 {
		pressure := []shard.DiskPressure{shard.PressureRefusesGrowth, shard.PressureNone}[index%2]
		c.RunFor(3*time.Second + c.DrawDuration(5*time.Second))
		for _, server := range []*world.Server{c.B, c.C, c.D} {
			server.Disk.Pressure = pressure
			server.Call((*shard.Host).ReportDiskPressure)
		}
		c.RunFor(roundTrips)
		growth := kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.MakeShardKey(kv.ZoneID(2+index), dataShard, 1, 0), Data: make([]byte, 100)}
		var err error
		c.await("a response", c.start(c.writer, func() bool {
			err = c.writer.Write(context.Background(), growth)[0].Err
			return true
		}))
		if expected := []error{kv.ErrDiskFull, nil}[index%2]; !errors.Is(err, expected) {
			t.Errorf("pressure %d on three followers: error %v, expected %v", pressure, err, expected)
		}
	}
}

// submitOfClass stores size bytes under a key of its own for each class.
func (c *cluster) submitOfClass(class kv.WriteClass, size int) (err error) {
	items := []kv.Item{{Key: kv.MakeShardKey(2, dataShard, 1, uint64(class)), Value: make([]byte, size)}}
	c.await("a response", c.start(c.writer, func() bool {
		err = c.writer.Write(c.t.Context(), kv.Write{Kind: kv.WriteLoad, Class: class, Shard: dataShard, Items: items})[0].Err
		return true
	}))
	return err
}

func (c *cluster) setPressure(pressure shard.DiskPressure, servers ...*world.Server) {
	for _, server := range servers {
		server.Disk.Pressure = pressure
		server.Call((*shard.Host).ReportDiskPressure)
	}
	c.RunFor(roundTrips)
}

func TestDisksThatCannotCompactRefuseReplacements(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.submitOfClass(kv.ClassClient, 100))
	c.setPressure(shard.PressureRefusesUpdates, c.D, c.E)
	c.setPressure(shard.PressureRefusesGrowth, c.C)
	require.NoError(t, c.submitOfClass(kv.ClassClient, 100))
	require.NoError(t, c.submitOfClass(kv.ClassReplacement, 100))

	c.setPressure(shard.PressureRefusesUpdates, c.C)
	require.ErrorIs(t, c.submitOfClass(kv.ClassClient, 100), kv.ErrDiskFull)
	require.ErrorIs(t, c.submitOfClass(kv.ClassClient, 99), kv.ErrDiskFull)
	require.ErrorIs(t, c.submitOfClass(kv.ClassReplacement, 100), kv.ErrDiskFull)
	require.NoError(t, c.submitOfClass(kv.ClassSystem, 100))
	require.NoError(t, c.submitOfClass(kv.ClassCleanup, 100))
}

// Disks of different sizes fill one after the other, and each server stops when its own is full.
func TestLastThreeMembersKeepTheirDiskSpace(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.D, c.E)
	require.NoError(t, c.submitOfClass(kv.ClassClient, 100))
	for range 3 {
		c.RunFor(time.Second)
		c.write()
	}
	c.setPressure(shard.PressureRefusesGrowth, c.C)
	require.ErrorIs(t, c.submitOfClass(kv.ClassClient, 200), kv.ErrDiskFull)

	c.connect(c.Servers...)
	c.AwaitConvergence()
	c.RunFor(time.Minute)
	require.NoError(t, c.submitOfClass(kv.ClassClient, 200))
}

// A is the leader at the start.
func TestMembersWithFullDisksTakeNoEntriesUntilTheyHaveRoom(t *testing.T) {
	c := newCluster(t)
	c.write()
	c.setPressure(shard.PressureFull, c.A, c.B)
	c.RunFor(5 * time.Second)
	appliedByA, appliedByB := getStatus(c.A).Applied, getStatus(c.B).Applied
	for range 30 {
		require.NotContains(t, []kv.ServerID{c.A.ID, c.B.ID}, c.getLeader().ID)
		c.write()
		c.RunFor(time.Second)
	}
	require.Equal(t, appliedByA, getStatus(c.A).Applied)
	require.Equal(t, appliedByB, getStatus(c.B).Applied)

	c.setPressure(shard.PressureNone, c.A, c.B)
	c.AwaitConvergence()
	c.verify()
}

// storeHistory adds a value to the history of a zone, as the sequencer does.
func (c *cluster) storeHistory() (err error) {
	write := kv.Write{
		Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: kv.MakeShardKey(kv.ZoneID(2).GetChangelogZone(), dataShard, 1, 0),
		Data: make([]byte, 100),
	}
	c.await("a response", c.start(c.writer, func() bool {
		err = c.writer.Write(c.t.Context(), write)[0].Err
		return true
	}))
	return err
}

// The group is quiescent, so the write arrives before the heartbeat that transfers the leadership.
func TestFullLeaderLeavesAWriteToItsSuccessor(t *testing.T) {
	c := newCluster(t)
	c.write()
	c.RunFor(5 * time.Second)
	leader := c.getLeader()
	applied := getStatus(leader).Applied
	leader.Disk.Pressure = shard.PressureFull
	require.NoError(t, c.storeHistory())
	require.NotEqual(t, leader.ID, c.getLeader().ID)
	require.Equal(t, applied, getStatus(leader).Applied)
}

func TestFullQuorumCommitsOnlyCleanup(t *testing.T) {
	for fullCount := kv.Quorum; fullCount <= kv.GroupSize; fullCount++ {
		c := newCluster(t)
		full := []*world.Server{c.A, c.B, c.C, c.D, c.E}[:fullCount]
		c.setPressure(shard.PressureFull, c.A, c.B)
		c.write()
		lagging := getStatus(c.B).Applied
		c.setPressure(shard.PressureFull, full...)
		for range 2 {
			c.RunFor(15 * time.Second)
			require.ErrorIs(t, c.submitOfClass(kv.ClassClient, 100), kv.ErrDiskFull)
			require.ErrorIs(t, c.submitOfClass(kv.ClassSystem, 100), kv.ErrDiskFull)
			require.NoError(t, c.submitOfClass(kv.ClassSystem, 0))
			require.NoError(t, c.submitOfClass(kv.ClassCleanup, 100))
			require.Equal(t, lagging, getStatus(c.B).Applied, "a member that the quorum does not need")
			for _, server := range c.Servers {
				server.Crash()
				server.Start()
			}
		}
		c.setPressure(shard.PressureNone, full...)
		c.AwaitConvergence()
		c.verify()
	}
}

func TestMemberWithAFullDiskPostponesItsCatchUp(t *testing.T) {
	c := newCluster(t)
	c.setPressure(shard.PressureFull, c.E)
	applied := getStatus(c.E).Applied
	c.truncateLogPast(c.E)
	c.connect(c.Servers...)
	c.RunFor(5 * time.Second)
	require.Equal(t, applied, getStatus(c.E).Applied)

	c.setPressure(shard.PressureNone, c.E)
	c.AwaitConvergence()
	c.verify()
}

func TestMemberWhoseDiskStaysFullIsReplaced(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.startWriting()
	c.setPressure(shard.PressureFull, c.B)
	c.RunFor(3 * time.Second)
	c.setPressure(shard.PressureNone, c.B)
	c.requireEpochAfter(30*time.Second, 0)

	c.setPressure(shard.PressureFull, c.B)
	c.RunFor(30 * time.Second)
	require.False(t, c.isMember(c.B))
}

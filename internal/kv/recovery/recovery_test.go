package recovery

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var testKey = kv.FirstKey(7)

func makeFull(version kv.Index) kv.Record {
	return kv.Record{Kind: kv.Full, Version: version, Data: erasure.Seal(testKey, version, []byte("value"))}
}

func makeFragment(version kv.Index, slot kv.Slot) kv.Record {
	return kv.Record{Kind: kv.Fragment, Version: version,
		Data: erasure.AppendFragment(nil, makeFull(version).Data, testKey.FragmentIndex(slot))}
}

// Slot 0 has the newest disk, which has applied index 10.
func TestRecoverRecord(t *testing.T) {
	type records = [kv.GroupSize]kv.Record
	tombstone := kv.Record{Kind: kv.Tombstone, Version: 9}
	for name, test := range map[string]struct {
		records  records
		expected kv.Record
		isLost   bool
	}{
		"one full copy": {records: records{makeFull(9)}, expected: makeFull(9)},
		"fragments from older disks": {records: records{makeFragment(5, 0), {}, makeFragment(5, 2), {}, makeFragment(5, 4)},
			expected: makeFull(5)},
		"two fragments":                  {records: records{makeFragment(5, 0), makeFragment(5, 1)}, isLost: true},
		"only an older version decodes":  {records: records{makeFragment(9, 0), makeFull(5)}, isLost: true},
		"deletion":                       {records: records{tombstone, makeFull(5)}, expected: tombstone},
		"reduced deletion":               {records: records{{}, makeFull(5)}},
		"write beyond the applied index": {records: records{makeFull(9), makeFull(11)}, expected: makeFull(11)},
	} {
		report := Report{Applied: 10, LostByZone: map[kv.ZoneID]int{}}
		require.Equal(t, test.expected, recoverRecord(testKey, test.records, 0, &report), name)
		require.Equal(t, test.isLost, report.LostByZone[testKey.Zone()] == 1, name)
		require.Equal(t, test.expected.HasValue(), report.RecoveredCount == 1, name)
	}
}

// startGroup starts 5 servers that answer only GetStatus. The first currentCount have intact disks,
// and the others are in phase otherPhase. The first servingCount serve. The first leads, and has noticed no loss.
func startGroup(t *testing.T, currentCount, servingCount int, otherPhase shard.Phase, edits ...func(*shard.ReplicaStatus)) *Group {
	authority := testutil.RequireValue(pki.NewAuthority())
	newPeer := func(role pki.Role, id kv.ServerID) *transport.Peer {
		peer := transport.NewPeer(testutil.RequireValue(authority.Issue(role, uint32(id))), slog.New(slog.DiscardHandler))
		t.Cleanup(peer.Close)
		return peer
	}
	group := &Group{Peer: newPeer(pki.RoleAdmin, 1), Shard: 1}
	group.GetTarget = func(id kv.ServerID) (transport.Target, bool) { return group.Targets[id-1], true }
	for slot := range kv.GroupSize {
		server, replica := kv.ServerID(slot+1), shard.ReplicaStatus{Shard: group.Shard, Phase: otherPhase}
		if slot < currentCount {
			replica.Phase, replica.ID, replica.Applied, replica.RecordCount = shard.Following, shard.RaftID(server), kv.Index(10+slot), 40
			replica.Serving, replica.Leading, replica.CurrentCount = slot < servingCount, slot == 0, kv.GroupSize
			replica.Membership.Voters[slot] = shard.Member{ID: replica.ID, Server: server}
		}
		for _, edit := range edits {
			edit(&replica)
		}
		peer := newPeer(pki.RoleServer, server)
		transport.Handle(peer, storagerpc.GetStatus, func(context.Context, struct{}) (storagerpc.Status, error) {
			return storagerpc.Status{Server: server, Replicas: []shard.ReplicaStatus{replica}}, nil
		})
		listener := testutil.RequireValue(peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
		t.Cleanup(func() { _ = listener.Close() })
		group.Targets[slot] = transport.Target{ID: server, Address: listener.Address()}
	}
	return group
}

func TestAssessDescribesALostQuorum(t *testing.T) {
	assessment, err := startGroup(t, 2, 2, shard.Joining).Assess(t.Context())
	require.NoError(t, err)
	require.Equal(t, Assessment{Current: []kv.ServerID{1, 2}, Applied: 11, RecordCount: 40, raftIDs: [kv.GroupSize]shard.RaftID{1, 2}}, assessment)
}

// Another run has recovered the shard on the two survivors and three servers that are not among the targets.
func TestRecoverRefusesAPlanThatAnotherRunHasSuperseded(t *testing.T) {
	group := startGroup(t, 2, 2, shard.Joining, func(replica *shard.ReplicaStatus) {
		if replica.ID != 0 {
			replica.Membership.Epoch = 1
			for slot, server := range []kv.ServerID{1, 2, 13, 14, 15} {
				replica.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(server), Server: server}
			}
		}
	})
	_, err := group.Recover(t.Context())
	require.ErrorIs(t, err, shard.ErrConcurrentChange)
	group.PlannedEpoch = 1
	_, err = group.Assess(t.Context())
	require.NoError(t, err)
}

func TestRecoverRefusesAShardWithAQuorum(t *testing.T) {
	_, err := startGroup(t, 3, 3, shard.Joining).Recover(t.Context())
	require.ErrorIs(t, err, ErrNotNeeded)
}

func TestInterruptedRecoveryMayBeRepeated(t *testing.T) {
	_, err := startGroup(t, 3, 3, shard.Frozen).Assess(t.Context())
	require.NoError(t, err)
}

func TestRecoveryNeedsEveryServer(t *testing.T) {
	group := startGroup(t, 2, 2, shard.Joining)
	group.Targets[4].Address = group.Targets[3].Address
	_, err := group.Recover(t.Context())
	require.ErrorContains(t, err, "needs all 5 servers")
}

func TestShardThatDoesNotServeIsNotReportedAsIntact(t *testing.T) {
	_, err := startGroup(t, 3, 2, shard.Joining).Recover(t.Context())
	require.ErrorIs(t, err, ErrUndecided)
}

// The lost disks may have held the commit of a transaction that the others have as pending.
func TestRecoveryKeepsOnlyDecidedStatusRecords(t *testing.T) {
	const pending, committed, aborted, ownerTimesSize = 1, 2, 3, 28
	statusKey := kv.FirstKey(kv.TransactionZone).WithSuffix(5)
	for phase, isKept := range map[byte]bool{pending: false, committed: true, aborted: true} {
		value := slices.Concat([]byte{byte(kv.TagParticipant), 1, phase}, statusKey[4:], make([]byte, ownerTimesSize), []byte{0, 0, 0, 1}, testKey[:])
		records := [kv.GroupSize]kv.Record{{Kind: kv.Full, Version: 9, Data: erasure.Seal(statusKey, 9, value)}}
		recovered := recoverRecord(statusKey, records, 0, &Report{Applied: 10})
		require.Equal(t, isKept, recovered.HasValue(), "phase %d", phase)
	}
}

// Server 3 has rebuilt its disk, and replaces its earlier Raft ID, when servers 4 and 5 lose theirs.
func TestJointConfigurationNeedsAQuorumOfBothHalves(t *testing.T) {
	makeJoint := func(replica *shard.ReplicaStatus) {
		for slot := range replica.Membership.Voters {
			replica.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(slot + 1), Server: kv.ServerID(slot + 1)}
		}
		replica.Membership.ChangingSlot, replica.Membership.Outgoing = 2, shard.Member{ID: 99, Server: 3}
	}
	_, err := startGroup(t, 3, 2, shard.Joining, makeJoint).Assess(t.Context())
	require.NoError(t, err, "2 of the outgoing voters are left")
	_, err = startGroup(t, 4, 3, shard.Joining, makeJoint).Assess(t.Context())
	require.ErrorIs(t, err, ErrNotNeeded, "3 of the outgoing voters are left")
}

// Server 1 has the longer log, and server 2 the one of the later term.
func TestCatalogRecoveryAppliesTheNewestLog(t *testing.T) {
	for name, test := range map[string]struct {
		shard      kv.ShardID
		otherPhase shard.Phase
		expected   kv.ServerID
	}{
		"catalog":              {kv.CatalogShard, shard.Joining, 2},
		"data shard":           {1, shard.Joining, 0},
		"interrupted recovery": {kv.CatalogShard, shard.Frozen, 0},
	} {
		group := startGroup(t, 2, 0, test.otherPhase, func(replica *shard.ReplicaStatus) {
			if replica.Shard = test.shard; replica.ID != 0 {
				replica.LastTerm, replica.LastIndex = uint64(replica.ID), kv.Index(20-replica.ID)
			}
		})
		group.Shard = test.shard
		require.Equal(t, test.expected, testutil.RequireValue(group.Assess(t.Context())).logSource, name)
	}
}

func TestReceiptFloorIgnoresTwoWrongClocks(t *testing.T) {
	for times, expected := range map[[kv.GroupSize]int64]int64{
		{9000, 1000, 9000, 1001, 1000}: 1601,
		{5, 1000, 5, 1001, 1000}:       1600,
		{0, 0, 0, 0, 1000}:             1600,
		{}:                             0,
	} {
		var states [kv.GroupSize]shard.FrozenState
		for slot := range states {
			states[slot].FrozenAt = times[slot]
		}
		require.Equal(t, expected, (&Group{MaxMessageLifetime: 10 * time.Minute}).computeReceiptFloor(&states), "%v", times)
	}
}

package recovery

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/pki"
	"github.com/stripedns/stripedns/internal/shard"
	"github.com/stripedns/stripedns/internal/stripe"
	"github.com/stripedns/stripedns/internal/testutil"
	"github.com/stripedns/stripedns/internal/transport"
)

var testKey = model.FirstKey(7)

func makeFull(version model.Index) model.Record {
	return model.Record{Kind: model.Full, Version: version, Data: stripe.Seal(testKey, version, []byte("value"))}
}

func makeFragment(version model.Index, slot model.Slot) model.Record {
	return model.Record{Kind: model.Fragment, Version: version, Data: stripe.AppendFragment(nil, makeFull(version).Data, testKey.FragmentIndex(slot))}
}

// Slot 0 has the newest disk, which has applied index 10.
func TestRecoverRecord(t *testing.T) {
	type records = [model.GroupSize]model.Record
	tombstone := model.Record{Kind: model.Tombstone, Version: 9}
	for name, test := range map[string]struct {
		records  records
		expected model.Record
		isLost   bool
	}{
		"one full copy":                  {records: records{makeFull(9)}, expected: makeFull(9)},
		"fragments from older disks":     {records: records{makeFragment(5, 0), {}, makeFragment(5, 2), {}, makeFragment(5, 4)}, expected: makeFull(5)},
		"two fragments":                  {records: records{makeFragment(5, 0), makeFragment(5, 1)}, isLost: true},
		"only an older version decodes":  {records: records{makeFragment(9, 0), makeFull(5)}, isLost: true},
		"deletion":                       {records: records{tombstone, makeFull(5)}, expected: tombstone},
		"reduced deletion":               {records: records{{}, makeFull(5)}},
		"write beyond the applied index": {records: records{makeFull(9), makeFull(11)}, expected: makeFull(11)},
	} {
		report := Report{Applied: 10, LostByZone: map[model.ZoneID]int{}}
		require.Equal(t, test.expected, recoverRecord(testKey, test.records, 0, &report), name)
		require.Equal(t, test.isLost, report.LostByZone[testKey.Zone()] == 1, name)
		require.Equal(t, test.expected.HasValue(), report.RecoveredCount == 1, name)
	}
}

// startGroup starts 5 servers that answer only GetStatus. The first currentCount have intact disks,
// and the others are in phase otherPhase.
func startGroup(t *testing.T, currentCount int, otherPhase shard.Phase) *Group {
	authority := testutil.RequireValue(pki.NewAuthority())
	newPeer := func(role pki.Role, id model.ServerID) *transport.Peer {
		peer := transport.NewPeer(testutil.RequireValue(authority.Issue(role, uint32(id))), slog.New(slog.DiscardHandler))
		t.Cleanup(peer.Close)
		return peer
	}
	group := &Group{Peer: newPeer(pki.RoleAdmin, 1), Shard: 1}
	for slot := range model.GroupSize {
		server, replica := model.ServerID(slot+1), shard.ReplicaStatus{Shard: group.Shard, Phase: otherPhase}
		if slot < currentCount {
			replica.Phase, replica.ID, replica.Applied, replica.RecordCount = shard.Following, shard.RaftID(server), model.Index(10+slot), 40
			replica.Membership.Voters[slot] = shard.Member{ID: replica.ID, Server: server}
		}
		peer := newPeer(pki.RoleServer, server)
		transport.Handle(peer, noderpc.GetStatus, func(context.Context, struct{}) (noderpc.Status, error) {
			return noderpc.Status{Server: server, Replicas: []shard.ReplicaStatus{replica}}, nil
		})
		listener := testutil.RequireValue(peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
		t.Cleanup(func() { _ = listener.Close() })
		group.Targets[slot] = transport.Target{ID: server, Address: listener.Address()}
	}
	return group
}

func TestAssessDescribesALostQuorum(t *testing.T) {
	assessment, err := startGroup(t, 2, shard.Joining).Assess(t.Context())
	require.NoError(t, err)
	require.Equal(t, Assessment{Current: []model.ServerID{1, 2}, Applied: 11, RecordCount: 40}, assessment)
}

func TestRecoverRefusesAShardWithAQuorum(t *testing.T) {
	_, err := startGroup(t, 3, shard.Joining).Recover(t.Context())
	require.ErrorIs(t, err, ErrNotNeeded)
}

func TestInterruptedRecoveryMayBeRepeated(t *testing.T) {
	_, err := startGroup(t, 3, shard.Frozen).Assess(t.Context())
	require.NoError(t, err)
}

func TestRecoveryNeedsEveryServer(t *testing.T) {
	group := startGroup(t, 2, shard.Joining)
	group.Targets[4].Address = group.Targets[3].Address
	_, err := group.Recover(t.Context())
	require.ErrorContains(t, err, "needs all 5 servers")
}

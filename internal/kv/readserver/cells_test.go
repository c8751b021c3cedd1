package readserver

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestMemberCopiesTheValueOfACellsWriteBackFromItsGroup(t *testing.T) {
	authority, key := testutil.RequireValue(pki.NewAuthority()), kv.FirstKey(7)
	makeReply := func(version kv.Index, value string) kv.Reply {
		return kv.Reply{View: kv.View{AsOf: version}, Record: kv.Record{Kind: kv.Full, Version: version, Data: erasure.Seal(key, version, []byte(value))}}
	}
	startMember := func(id uint32, applied kv.Reply) (*Responder, *transport.Peer) {
		peer, tables := transport.NewPeer(testutil.RequireValue(authority.Issue(pki.RoleServer, id)), slog.New(slog.DiscardHandler)), ramtable.NewTables()
		table := tables.Create(1)
		t.Cleanup(func() { peer.Close(); tables.Drop(1) })
		table.Lock()
		defer table.Unlock()
		table.Put(key, applied.Record)
		table.SetView(applied.View, true)
		responder := NewResponder(tables)
		responder.Register(peer)
		return responder, peer
	}
	lagging, laggingPeer := startMember(1, makeReply(5, "old"))
	_, currentPeer := startMember(2, makeReply(6, "new"))
	listener := testutil.RequireValue(currentPeer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
	defer listener.Close()
	lagging.AcceptCellWriteBacks(laggingPeer, func(kv.ShardID) []transport.Target { return []transport.Target{{ID: 2, Address: listener.Address()}} })

	worker := lagging.NewWorker()
	worker.ServesCell = true
	isAcknowledged := func(version kv.Index) bool {
		var requests readwire.Encoder
		requests.AppendRequest(&quorumread.Request{Operation: quorumread.OperationWriteBack, Shard: 1, Key: key, WriteBack: makeReply(version, "planted")})
		var requester recordingRequester
		worker.Serve(requests.GetPayload(), transport.MinPayloadLimit, &requester)
		return len(requester.responses) == 1 && requester.responses[0].Status == quorumread.StatusOK
	}
	require.True(t, isAcknowledged(5))
	require.False(t, isAcknowledged(6))
	testutil.WaitUntil(t, "the member acknowledges version 6", func() bool { return isAcknowledged(6) })
	require.False(t, isAcknowledged(7))
	testutil.WaitUntil(t, "the copies have ended", func() bool { return len(lagging.copySlots) == 0 })
	require.False(t, isAcknowledged(7))
	actual, _ := lagging.tables.Get(1).Read(key, nil)
	require.Equal(t, makeReply(6, "new").Record, actual.Record)
	testutil.WaitUntil(t, "the copies have ended", func() bool { return len(lagging.copySlots) == 0 })
}

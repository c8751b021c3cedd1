package transport

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestCellCanSealDatagramsOnlyAsAServerOfItsRealm(t *testing.T) {
	authority := newTestAuthority()
	server := newTestPeer(t, authority, pki.RoleServer, 1)
	server.SetAccess(Access{Realms: map[kv.ServerID]string{6: "tokyo", 11: "paris"}})
	_, target := startListener(t, server, anyLoopbackPort, makeEchoHandlers(t))
	cell := NewPeer(mustSucceed(authority.IssueFor(pki.Identity{Role: pki.RoleCell, ID: 6, Realm: "tokyo"})), slog.New(slog.DiscardHandler))
	t.Cleanup(cell.Close)
	socket := newTestSocket(t, cell)
	requireEcho(t, socket, target, []byte("as server 6"))

	// The server has cached the session, and must not use it for another sender.
	claimedIDs := []kv.ServerID{0, 2, 11}
	for _, cell.serverID = range claimedIDs {
		socket.SendRequests(target.Address, []byte("as another process"))
		socket.Flush()
	}
	testutil.WaitUntil(t, "the server has dropped each datagram", func() bool { return server.counters[invalidDrops].Load() == uint64(len(claimedIDs)) })
	cell.serverID = 6
	requireEcho(t, socket, target, []byte("as server 6 again"))
}

func TestSeedAddressMustBelongToTheCore(t *testing.T) {
	authority := newTestAuthority()
	cell := NewPeer(mustSucceed(authority.IssueFor(pki.Identity{Role: pki.RoleCell, ID: 6, Realm: "tokyo"})), slog.New(slog.DiscardHandler))
	t.Cleanup(cell.Close)
	_, target := startListener(t, cell, anyLoopbackPort, Handlers{})
	client := newTestPeer(t, authority, pki.RoleServer, 1)
	_, err := client.FetchCertificate(t.Context(), Target{Address: target.Address})
	require.ErrorContains(t, err, "the certificate is that of cell-6")
	certificate, err := client.FetchCertificate(t.Context(), target)
	require.NoError(t, err)
	identity, err := pki.GetIdentity(certificate)
	require.NoError(t, err)
	require.Equal(t, "tokyo", identity.Realm)
}

func TestOnlyAnsweredCallsLeaveAConnectedServer(t *testing.T) {
	authority := newTestAuthority()
	client := newTestPeer(t, authority, pki.RoleGateway, 1)
	listener, target := startListener(t, newTestPeer(t, authority, pki.RoleServer, 3), anyLoopbackPort, Handlers{})
	for _, id := range []kv.ServerID{4, 3} {
		require.Empty(t, client.ListConnectedServers())
		_, err := Call(t.Context(), client, Target{ID: id, Address: target.Address}, Method[struct{}, struct{}]{Name: "unknown"}, struct{}{})
		require.Error(t, err)
	}
	require.Equal(t, []kv.ServerID{3}, client.ListConnectedServers())
	_ = listener.Close()
	testutil.WaitUntil(t, "the connection has closed", func() bool { return len(client.ListConnectedServers()) == 0 })
}

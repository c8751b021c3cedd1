package readserver

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestUnsettledCatalogNeedsTheStream(t *testing.T) {
	key, tables := kv.FirstKey(kv.CatalogZone), ramtable.NewTables()
	table := tables.Create(kv.CatalogShard)
	defer tables.Drop(kv.CatalogShard)
	table.Lock()
	table.Put(key, kv.Record{Kind: kv.Full, Version: 5, Data: []byte("secret")})
	table.SetView(kv.View{AsOf: 5}, true)
	table.Unlock()
	planted := kv.Reply{View: kv.View{AsOf: 9}, Record: kv.Record{Kind: kv.Full, Version: 3, Data: []byte("planted")}}
	for _, test := range []struct {
		name         string
		request      quorumread.Request
		settledIndex kv.Index
		expectedData string
	}{
		{"read before it is settled", quorumread.Request{Operation: quorumread.OperationRead, Key: key}, 4, ""},
		{"relayed read through another shard", quorumread.Request{Operation: quorumread.OperationRelay, Shard: 1, Key: key}, 5, ""},
		{"write-back", quorumread.Request{Operation: quorumread.OperationWriteBack, Key: key, WriteBack: planted}, 5, ""},
		{"read once it is settled", quorumread.Request{Operation: quorumread.OperationRead, Key: key}, 5, "secret"},
	} {
		responder := NewResponder(tables)
		responder.RestrictCatalog(func(version kv.Index) bool { return version <= test.settledIndex })
		var requests readwire.Encoder
		requests.AppendRequest(&test.request)
		var requester recordingRequester
		responder.NewWorker().Serve(requests.GetPayload(), transport.MinPayloadLimit, &requester)
		response := requester.responses[0]
		if string(response.Data) != test.expectedData || (response.Status == quorumread.StatusTooLarge) != (test.expectedData == "") {
			t.Errorf("%s: status %d and data %q, expected data %q or else StatusTooLarge", test.name, response.Status, response.Data,
				test.expectedData)
		}
	}
}

func TestGatewayCannotWriteBackToTheCatalog(t *testing.T) {
	authority := testutil.RequireValue(pki.NewAuthority())
	newPeer := func(role pki.Role) *transport.Peer {
		peer := transport.NewPeer(testutil.RequireValue(authority.Issue(role, 1)), slog.New(slog.DiscardHandler))
		t.Cleanup(peer.Close)
		return peer
	}
	key, tables, server := kv.FirstKey(kv.CatalogZone), ramtable.NewTables(), newPeer(pki.RoleServer)
	table := tables.Create(kv.CatalogShard)
	defer tables.Drop(kv.CatalogShard)
	apply := func(index kv.Index, value string) {
		table.Lock()
		defer table.Unlock()
		table.Put(key, kv.Record{Kind: kv.Full, Version: index, Data: []byte(value)})
		table.SetView(kv.View{AsOf: index}, true)
	}
	NewResponder(tables).Register(server)
	listener := testutil.RequireValue(server.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
	defer listener.Close()
	expectWriteBack := func(role pki.Role, index kv.Index, expectedStatus quorumread.Status, expectedValue string) {
		t.Helper()
		var requests readwire.Encoder
		requests.AppendRequest(&quorumread.Request{Operation: quorumread.OperationWriteBack, Key: key, WriteBack: kv.Reply{
			View: kv.View{AsOf: index}, Record: kv.Record{Kind: kv.Full, Version: index, Data: []byte("written back")},
		}})
		payload, err := transport.Call(t.Context(), newPeer(role), transport.Target{ID: 1, Address: listener.Address()},
			readwire.StreamMethod, requests.GetPayload())
		require.NoError(t, err)
		var response quorumread.Response
		items := readwire.MakeDecoder(payload)
		require.True(t, items.ReadResponse(&response))
		require.Equal(t, expectedStatus, response.Status)
		reply, _ := table.Read(key, nil)
		require.Equal(t, expectedValue, string(reply.Data))
	}
	apply(5, "first")
	expectWriteBack(pki.RoleGateway, 6, quorumread.StatusUnavailable, "first")
	apply(6, "second")
	expectWriteBack(pki.RoleGateway, 6, quorumread.StatusOK, "second")
	expectWriteBack(pki.RoleAdmin, 7, quorumread.StatusOK, "written back")
}

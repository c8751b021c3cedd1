package clustersession

import (
	"bytes"
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var discardLogger = slog.New(slog.DiscardHandler)

func newPeer(t *testing.T, authority *pki.Authority, role pki.Role, id uint32) *transport.Peer {
	peer := transport.NewPeer(testutil.RequireValue(authority.Issue(role, id)), discardLogger)
	t.Cleanup(peer.Close)
	return peer
}

func createToken(t *testing.T, author *catalog.Catalog, name string) {
	token, _ := access.NewAPIToken(name, access.Scope{})
	require.NoError(t, author.CreateCredential(t.Context(), token))
}

// publish returns the attachment of the publication of state.
func publish(t *testing.T, state *catalog.State, options catalog.Options) (attachment []byte) {
	store := kvtest.NewStore(state.ShardCount, catalog.Evaluate)
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		attachment = write.Data
		return kvtest.NoFault
	}
	require.NoError(t, catalog.NewCatalog(store, catalog.NewCache(state), options).Publish(t.Context(), state.Version))
	return attachment
}

// deliver returns the State of a server that starts at genesis, receives attachment and cannot read the log.
func deliver(t *testing.T, genesis *catalog.State, peer *transport.Peer, attachment []byte) (state *catalog.State) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore(genesis.ShardCount, catalog.Evaluate)
		server := catalog.NewCatalog(store, catalog.NewCache(genesis), catalog.Options{Attachments: attachmentSigner{Peer: peer}})
		go server.Follow(t.Context())
		server.DeliverAttachment(attachment)
		synctest.Wait()
		state = server.GetState()
	})
	return state
}

func TestServerAdoptsOnlyAttachmentsOfServersAndAdministrators(t *testing.T) {
	genesis, authority := catalogtest.NewGenesis(t, kv.GroupSize), testutil.RequireValue(pki.NewAuthority())
	author := catalog.NewCatalog(kvtest.NewStore(genesis.ShardCount, catalog.Evaluate), catalog.NewCache(genesis), catalog.Options{})
	createToken(t, author, "genuine")
	server := newPeer(t, authority, pki.RoleServer, 1)
	server.SetAccess(transport.Access{IsRevoked: func(identity pki.Identity) bool { return identity.ID == 9 }})
	signAs := func(authority *pki.Authority, role pki.Role, id uint32) []byte {
		return publish(t, author.GetState(), catalog.Options{Attachments: attachmentSigner{Peer: newPeer(t, authority, role, id)}})
	}
	for name, test := range map[string]struct {
		attachment []byte
		isAdopted  bool
	}{
		"server":          {signAs(authority, pki.RoleServer, 2), true},
		"administrator":   {signAs(authority, pki.RoleAdmin, 1), true},
		"gateway":         {signAs(authority, pki.RoleGateway, 1), false},
		"revoked server":  {signAs(authority, pki.RoleServer, 9), false},
		"other authority": {signAs(testutil.RequireValue(pki.NewAuthority()), pki.RoleServer, 2), false},
		"modified":        {bytes.Replace(signAs(authority, pki.RoleServer, 2), []byte("genuine"), []byte("changed"), 1), false},
		"unsigned":        {publish(t, author.GetState(), catalog.Options{}), false},
		"snapshot":        {author.GetState().Encode(), false},
	} {
		require.NotEmpty(t, test.attachment, name)
		require.Equal(t, test.isAdopted, deliver(t, genesis, server, test.attachment).Version > genesis.Version, name)
	}
}

// The gateway's State differs from the log at the same version, and the log has a later command.
func TestGatewayPublishesTheCommandsThatAServerHasRead(t *testing.T) {
	genesis, authority := catalogtest.NewGenesis(t, kv.GroupSize), testutil.RequireValue(pki.NewAuthority())
	peer := newPeer(t, authority, pki.RoleServer, 1)
	listener := testutil.RequireValue(peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
	t.Cleanup(func() { _ = listener.Close() })
	genesis.Servers[0].Peer = listener.Address().String()
	startAuthor := func(store kv.Store) *catalog.Catalog {
		return catalog.NewCatalog(store, catalog.NewCache(genesis), catalog.Options{Attachments: attachmentSigner{Peer: peer}})
	}
	store := kvtest.NewStore(genesis.ShardCount, catalog.Evaluate)
	(&Session{Peer: peer, Catalog: startAuthor(store)}).ServeAttachments()
	createToken(t, startAuthor(store), "genuine")
	createToken(t, startAuthor(store), "later")
	otherLog := startAuthor(kvtest.NewStore(genesis.ShardCount, catalog.Evaluate))
	createToken(t, otherLog, "other")

	gateway := attachmentSigner{Peer: newPeer(t, authority, pki.RoleGateway, 1)}
	gateway.routes = NewRoutes(gateway.Peer, catalog.NewCache(genesis), nil, discardLogger)
	defer gateway.routes.Close()
	var attachment []byte
	// A busy machine can exceed attachmentTimeout.
	for range 30 {
		if attachment = publish(t, otherLog.GetState(), catalog.Options{IsGateway: true, Attachments: gateway}); attachment != nil {
			break
		}
	}
	state := deliver(t, genesis, peer, attachment)
	require.Equal(t, otherLog.GetState().Version, state.Version)
	require.NotNil(t, state.FindCredential(access.APIToken, "genuine"))
	require.Nil(t, state.FindCredential(access.APIToken, "other"))
}

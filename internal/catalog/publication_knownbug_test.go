//go:build knownbugs

package catalog_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// A gateway may publish, so a server must not adopt commands from a publication that the catalog's log lacks.
func TestKnownBugB1PublicationIsNotVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		server := catalog.NewCatalog(f.store, catalog.NewCache(f.genesis), catalog.Options{})
		go server.Follow(t.Context())
		otherLog := kvtest.NewStore(f.genesis.ShardCount, catalog.Evaluate)
		otherLog.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePublish {
				server.DeliverAttachment(write.Data)
			}
			return kvtest.NoFault
		}
		gateway := catalog.NewCatalog(otherLog, catalog.NewCache(f.genesis), catalog.Options{})
		token, _ := catalog.NewAPIToken("other", catalog.Scope{})
		require.NoError(t, gateway.CreateCredential(t.Context(), token))
		require.NoError(t, gateway.Publish(t.Context(), gateway.GetState().Version))
		synctest.Wait()
		require.Nil(t, server.GetState().FindCredential(catalog.APIToken, "other"))
	})
}

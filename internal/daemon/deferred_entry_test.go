package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestDeferredServerRefusesAnIDThatIsNotItsOwn(t *testing.T) {
	p := &process{config: config.Config{ID: 6, StateDir: t.TempDir()}}
	genesis, deferred := catalogtest.NewGenesis(t, kv.GroupSize), catalog.Server{ID: 6, Peer: "192.0.2.6:1", Replaces: 1}
	require.NoError(t, catalog.WriteServerFile(p.config.DeferredEntryPath(), deferred))
	addServer := func(server catalog.Server) *catalog.State {
		state, err := genesis.AddServerWithoutLog(server)
		require.NoError(t, err)
		return state
	}
	require.NoError(t, p.readDeferredEntry(genesis))
	require.Equal(t, &deferred, p.findOwnEntry(genesis))
	require.NoError(t, p.readDeferredEntry(addServer(deferred)))
	require.ErrorContains(t, p.readDeferredEntry(addServer(catalog.Server{ID: 6, Peer: "192.0.2.7:1"})), "belongs to the server at 192.0.2.7:1")
	require.ErrorContains(t, p.readDeferredEntry(addServer(catalog.Server{ID: 7, Peer: "192.0.2.7:1"})), "not a member")
}

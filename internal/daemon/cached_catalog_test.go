package daemon

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestCachedCatalogOfAnotherClusterIsIgnored(t *testing.T) {
	p := &process{config: config.Config{StateDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler)}
	genesis, foreign := catalogtest.NewGenesis(t, kv.GroupSize), catalogtest.NewGenesis(t, kv.GroupSize)
	foreign.Version, foreign.HashSecret[0] = 7, ^genesis.HashSecret[0]
	require.NoError(t, catalog.WriteStateFile(p.config.GenesisPath(), genesis))
	require.NoError(t, catalog.WriteStateFile(p.config.CatalogPath(), foreign))
	require.NoError(t, os.WriteFile(p.config.GatewaysPath(), []byte("{}"), 0o600))

	state, err := p.readCatalog()
	require.NoError(t, err)
	require.Equal(t, genesis.HashSecret, state.HashSecret)
	require.Equal(t, genesis.Version, state.Version)
	require.NoFileExists(t, p.config.GatewaysPath())
}

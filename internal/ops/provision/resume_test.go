package provision

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestReplacementOfAnUnstartedReplacementIsASigner(t *testing.T) {
	for _, isSigner := range []bool{false, true} {
		directory := t.TempDir()
		cluster := testutil.RequireValue(provisionText(t.Context(), t, fiveServers, directory))
		loaded := testutil.RequireValue(config.Load(filepath.Join(directory, FormatDirectoryName(config.RoleServer, 1), ConfigFileName)))
		genesis := testutil.RequireValue(catalog.ReadStateFile(loaded.GenesisPath()))
		registry := catalog.NewCatalog(kvtest.NewStore(genesis.ShardCount, catalog.Evaluate), catalog.NewCache(genesis), catalog.Options{})
		require.NoError(t, registry.SetSigner(t.Context(), 1, isSigner))
		replaced, address := kv.ServerID(1), netip.MustParseAddr("192.0.2.6")
		for range 3 {
			id, added, err := Add(t.Context(), registry, cluster, Addition{
				Role: config.RoleServer, Member: Member{Address: address}, Replaces: replaced, Config: config.Default(), ParentDirectory: directory,
			})
			require.NoError(t, err)
			secretPath := testutil.RequireValue(config.Load(filepath.Join(added, ConfigFileName))).SigningSecret
			require.Equal(t, isSigner, secretPath != "", "server %d has signing_secret %q", id, secretPath)
			replaced, address = id, address.Next()
		}
	}
}

// A server that has reported that it lacks the secret is no signer, however it was provisioned.
func TestReplacementOfAnUnstartedSignerIsASigner(t *testing.T) {
	for _, isSecretDeleted := range []bool{false, true} {
		directory := t.TempDir()
		cluster := testutil.RequireValue(provisionText(t.Context(), t, fiveServers, directory))
		loaded := testutil.RequireValue(config.Load(filepath.Join(directory, FormatDirectoryName(config.RoleServer, 1), ConfigFileName)))
		genesis := testutil.RequireValue(catalog.ReadStateFile(loaded.GenesisPath()))
		registry := catalog.NewCatalog(kvtest.NewStore(genesis.ShardCount, catalog.Evaluate), catalog.NewCache(genesis), catalog.Options{})
		addition := Addition{
			Role: config.RoleServer, Member: Member{FailureDomain: "a", Address: netip.MustParseAddr("192.0.2.6")}, IsSigner: true,
			Config: config.Default(), ParentDirectory: directory,
		}
		id, _, err := Add(t.Context(), registry, cluster, addition)
		require.NoError(t, err)
		require.NotContains(t, registry.GetState().ListSigners(), id)
		if isSecretDeleted {
			require.NoError(t, registry.SetSigner(t.Context(), id, false))
		}
		addition.IsSigner, addition.Replaces = false, id
		_, added, err := Add(t.Context(), registry, cluster, addition)
		require.NoError(t, err)
		secretPath := testutil.RequireValue(config.Load(filepath.Join(added, ConfigFileName))).SigningSecret
		require.Equal(t, isSecretDeleted, secretPath == "", "signing_secret is %q", secretPath)
	}
}

func TestAdditionCanBeRepeatedAfterAnUnknownOutcome(t *testing.T) {
	for _, fault := range []kvtest.Fault{kvtest.LoseRequest, kvtest.LoseResponse} {
		for _, replaces := range []kv.ServerID{0, 1} {
			directory := t.TempDir()
			cluster := testutil.RequireValue(provisionText(t.Context(), t, fiveServers, directory))
			readGenesis := func(id kv.ServerID) *catalog.State {
				loaded := testutil.RequireValue(config.Load(filepath.Join(directory, FormatDirectoryName(config.RoleServer, id), ConfigFileName)))
				return testutil.RequireValue(catalog.ReadStateFile(loaded.GenesisPath()))
			}
			store := kvtest.NewStore(readGenesis(1).ShardCount, catalog.Evaluate)
			addition := Addition{
				Role: config.RoleServer, Member: Member{FailureDomain: "a", Address: netip.MustParseAddr("192.0.2.6")},
				Replaces: replaces, Config: config.Default(), ParentDirectory: directory,
			}
			add := func() (kv.ServerID, string, error) {
				return Add(t.Context(), catalog.NewCatalog(store, catalog.NewCache(readGenesis(1)), catalog.Options{}), cluster, addition)
			}
			store.WriteHook = func(kv.Write) kvtest.Fault { return fault }
			_, _, err := add()
			require.ErrorIs(t, err, kv.ErrUnknownOutcome)
			store.WriteHook = nil
			id, added, err := add()
			require.NoError(t, err)
			require.EqualValues(t, 6, id)
			require.Len(t, readGenesis(id).Servers, 6)
			require.NotNil(t, cluster.FindNode(config.RoleServer, id))

			// A complete directory is never overwritten, even through a cluster file that lacks the server.
			credentials := testutil.RequireValue(os.ReadFile(filepath.Join(added, "credentials.json")))
			cluster.Nodes = cluster.Nodes[:5]
			_, _, err = add()
			require.ErrorContains(t, err, "belongs to server 6")
			require.Equal(t, credentials, testutil.RequireValue(os.ReadFile(filepath.Join(added, "credentials.json"))))
		}
	}
}

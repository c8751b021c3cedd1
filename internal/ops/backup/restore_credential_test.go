package backup

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestRestoreKeepsACredentialThatChangesMeanwhile(t *testing.T) {
	for _, change := range []string{"creation", "rotation", "revocation", "equal creation"} {
		t.Run(change, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				ctx, target := t.Context(), newTestCluster(t)
				saved, savedToken := catalog.NewAPIToken("first", catalog.Scope{})
				other, otherToken := catalog.NewAPIToken("second", catalog.Scope{})
				changed, changedToken := catalog.NewAPIToken("first", catalog.Scope{IsReadOnly: true})
				require.NoError(t, source.Catalog.CreateCredential(ctx, saved))
				require.NoError(t, source.Catalog.CreateCredential(ctx, other))
				path, _ := source.writeBackup()
				options := RestoreOptions{WithCredentials: true, Replace: change == "rotation" || change == "revocation"}
				options.IsKept = func(stored *catalog.Credential) bool { return stored.Kind == catalog.TSIGKey }
				if options.Replace {
					previous, _ := catalog.NewAPIToken("first", catalog.Scope{})
					require.NoError(t, target.Catalog.CreateCredential(ctx, previous))
				}
				restorer := target.NewProcess()
				var isChanged atomic.Bool
				restorer.Store.WriteHook = func(kv.Write) kvtest.Fault {
					switch {
					case isChanged.Swap(true):
					case change == "creation":
						require.NoError(t, target.Catalog.CreateCredential(ctx, changed))
					case change == "rotation":
						require.NoError(t, target.Catalog.ReplaceCredential(ctx, changed))
					case change == "revocation":
						require.NoError(t, target.Catalog.RevokeCredential(ctx, catalog.APIToken, "first"))
					default:
						require.NoError(t, target.Catalog.CreateCredential(ctx, saved))
					}
					return kvtest.NoFault
				}
				_, err := Restore(ctx, restorer.Transfer, path, options)
				state := restorer.Catalog.GetState()
				require.Equal(t, change == "equal creation", state.FindAPIToken(savedToken) != nil)
				require.Equal(t, change == "creation" || change == "rotation", state.FindAPIToken(changedToken) != nil)
				require.NotNil(t, state.FindAPIToken(otherToken))
				if change == "equal creation" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "API token first: another command has")
				}
			})
		})
	}
}

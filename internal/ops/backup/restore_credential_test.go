package backup

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestRestoreKeepsACredentialThatChangesMeanwhile(t *testing.T) {
	for _, change := range []string{"creation", "rotation", "revocation", "equal creation"} {
		t.Run(change, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				ctx, target := t.Context(), newTestCluster(t)
				saved, savedToken := access.NewAPIToken("first", access.Scope{})
				other, otherToken := access.NewAPIToken("second", access.Scope{})
				changed, changedToken := access.NewAPIToken("first", access.Scope{IsReadOnly: true})
				require.NoError(t, source.Catalog.CreateCredential(ctx, saved))
				require.NoError(t, source.Catalog.CreateCredential(ctx, other))
				path, _ := source.writeBackup()
				options := RestoreOptions{WithCredentials: true, Replace: change == "rotation" || change == "revocation"}
				options.IsKept = func(stored *access.Credential) bool { return stored.Kind == access.TSIGKey }
				if options.Replace {
					previous, _ := access.NewAPIToken("first", access.Scope{})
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
						require.NoError(t, target.Catalog.RevokeCredential(ctx, access.APIToken, "first"))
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

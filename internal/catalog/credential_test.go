package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
)

func TestRotationDoesNotRestoreAnOutdatedScope(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	require.NoError(t, p.CreateCredential(t.Context(), access.NewTSIGKey("owner.", access.Scope{})))
	rotated := access.NewTSIGKey("owner.", access.Scope{})
	rotated.Version = f.readState().FindCredential(access.TSIGKey, "owner.").Version
	require.NoError(t, p.RevokeCredential(t.Context(), access.TSIGKey, "owner."))
	require.NoError(t, p.CreateCredential(t.Context(), access.NewTSIGKey("owner.", access.Scope{IsReadOnly: true})))
	require.ErrorIs(t, p.ReplaceCredential(t.Context(), rotated), catalog.ErrConflict)
	require.True(t, f.readState().FindCredential(access.TSIGKey, "owner.").Scope.IsReadOnly)
}

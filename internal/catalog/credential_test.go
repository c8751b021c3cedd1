package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
)

func TestRotationDoesNotRestoreAnOutdatedScope(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	require.NoError(t, p.CreateCredential(t.Context(), catalog.NewTSIGKey("owner.", catalog.Scope{})))
	rotated := catalog.NewTSIGKey("owner.", catalog.Scope{})
	rotated.Version = f.readState().FindCredential(catalog.TSIGKey, "owner.").Version
	require.NoError(t, p.RevokeCredential(t.Context(), catalog.TSIGKey, "owner."))
	require.NoError(t, p.CreateCredential(t.Context(), catalog.NewTSIGKey("owner.", catalog.Scope{IsReadOnly: true})))
	require.ErrorIs(t, p.ReplaceCredential(t.Context(), rotated), catalog.ErrConflict)
	require.True(t, f.readState().FindCredential(catalog.TSIGKey, "owner.").Scope.IsReadOnly)
}

package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

func TestOnlyANewClusterTakesCredentialsWithoutAnOption(t *testing.T) {
	source, _ := newCluster(t, access.NewTSIGKey("registrar.", access.Scope{}))
	path, _ := writeArchive(t, source)
	for name, test := range map[string]struct {
		change   func(*zoneio.Cluster) error
		expected error
	}{
		"unrelated command": {func(target *zoneio.Cluster) error {
			return target.Catalog.RefuseEarlierExpiries(t.Context(), time.Now().Unix())
		}, nil},
		"revocation": {func(target *zoneio.Cluster) error {
			return target.Catalog.RevokeCredential(t.Context(), access.TSIGKey, "other.")
		}, ErrCredentialsDiffer},
		"import": {func(target *zoneio.Cluster) error { return importZone(t, target, "192.0.2.1") }, ErrCredentialsDiffer},
	} {
		target, _ := newCluster(t, access.NewTSIGKey("other.", access.Scope{}))
		require.NoError(t, test.change(target), name)
		_, err := Restore(t.Context(), target, path, RestoreOptions{})
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, test.expected == nil, target.Catalog.GetState().FindCredential(access.TSIGKey, "registrar.") != nil, name)
	}
}

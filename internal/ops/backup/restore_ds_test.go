package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

func TestRestoreReportsARevertedDSOfAServedChild(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		child := catalogtest.ParseName(t, "co.test.")
		c.Import(formatZone("co.test.", "192.0.2.1"))
		signChild := func() {
			c.Sign("co.test.", dnssec.NSEC)
			c.Import(formatZone("test.", "192.0.2.1") + "co 60 NS ns.\n" + keymanager.FormatDS(c.Catalog.GetState().FindZone(child).Signing, child)[0])
		}
		signChild()
		path, _ := c.writeBackup()
		options := RestoreOptions{Replace: true, WithoutCredentials: true, Zones: []catalog.Name{apex}, Keys: c.getKeys()}
		summary, err := Restore(t.Context(), c.Transfer, path, options)
		require.NoError(t, err)
		require.Len(t, summary.Zones, 1)
		signChild()
		summary, err = Restore(t.Context(), c.Transfer, path, options)
		require.NoError(t, err)
		require.Len(t, summary.Zones, 2)
		require.Equal(t, child, summary.Zones[1].Name)
		require.Contains(t, summary.Zones[1].Notes[0], zoneio.ErrUnmatchedDS.Error())
	})
}

package backup

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
)

func (c *testCluster) addColocatedZone(origin string) error {
	c.Import(formatZone(origin, "192.0.2.1"))
	c.Sign(origin, dnssec.NSEC3)
	_, err := c.getKeys().Rebuild(c.t.Context(), catalogtest.ParseName(c.t, origin), "", zonekeys.ColocationAlways, nil)
	return err
}

func (c *testCluster) countColocatedZones() (zoneCount int) {
	state := c.Catalog.GetState()
	for served := range state.VisitZones {
		if state.IsColocatedZone(served.ID) {
			zoneCount++
		}
	}
	return zoneCount
}

func TestRestoreAtTheLimitOfColocatedZones(t *testing.T) {
	const limit = 32
	synctest.Test(t, func(t *testing.T) {
		source := newTestCluster(t)
		for index := range limit {
			require.NoError(t, source.addColocatedZone(fmt.Sprintf("zone%d.", index)))
		}
		require.ErrorIs(t, source.addColocatedZone("excess."), catalog.ErrInvalid)
		path, _ := source.writeBackup()
		require.NoError(t, source.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Equal(t, limit, source.countColocatedZones())

		// The concurrent imports compete for the last of the 32.
		target := newTestCluster(t)
		for index := range 8 {
			require.NoError(t, target.addColocatedZone(fmt.Sprintf("other%d.", index)))
		}
		require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
		require.Equal(t, limit, target.countColocatedZones())
	})
}

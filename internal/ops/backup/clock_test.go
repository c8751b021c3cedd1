package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
)

// The command's clock is a day ahead at the backup, or an hour behind at the restore.
func TestRestoredSerialIgnoresTheCommandsClock(t *testing.T) {
	const age = time.Hour
	for _, offset := range []time.Duration{-24 * time.Hour, 0} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.Catalog.SetAgreedClock(catalogtest.OffsetClock(offset))
			path, _ := c.writeBackup()
			target := newTestCluster(t)
			target.Catalog.SetAgreedClock(catalogtest.OffsetClock(offset + age))
			require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
			soa, err := target.Transfer.ReadSOA(t.Context(), target.getZone())
			require.NoError(t, err)
			require.Greater(t, soa.GetSerial(0), uint32(age.Seconds()), "offset %v", offset)
		})
	}
}

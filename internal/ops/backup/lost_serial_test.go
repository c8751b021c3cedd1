package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// loseDeletionRecords removes what the data shards know of the deleted zones.
func (c *testCluster) loseDeletionRecords() {
	isLost := func(key kv.Key) bool { return key.Zone() == kv.CatalogZone.GetChangelogZone() }
	for index := range c.Store.GetShardCount() {
		c.Store.DamageShard(kv.ShardID(index+1), nil, isLost)
	}
}

func TestRestoreExceedsTheSerialOfADeletedZoneAfterALoss(t *testing.T) {
	for name, deleteAndLose := range map[string]func(*testCluster){
		"loss first":     func(c *testCluster) { c.damageZone(); c.deleteAndRecord() },
		"deletion first": func(c *testCluster) { c.deleteAndRecord(); c.loseDeletionRecords() },
		"placeholder": func(c *testCluster) {
			c.deleteAndRecord()
			c.loseDeletionRecords()
			c.Import(formatZone("test.", "192.0.2.20"))
			c.deleteAndRecord()
		},
	} {
		for _, serial := range []uint32{1 << 20, 2027011001} {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				path, _ := c.writeBackup()
				c.Update("test.", fmt.Sprint("add test. 60 SOA ns. admin. ", serial, " 1 1 1 1"))
				lastSerial := c.readSerial()
				deleteAndLose(c)
				require.NoError(t, c.restoreBackup(path, RestoreOptions{}))
				require.True(t, zone.IsSerialNewer(c.readSerial(), lastSerial), "%s: the serial goes from %d to %d", name, lastSerial, c.readSerial())
			})
		}
	}
}

func TestRestoreRefusesALowerFixedSerialAfterALoss(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(signElsewhere(t, 5000))
		path, _ := c.writeBackup()
		c.Import(signElsewhere(t, 9000))
		c.deleteAndRecord()
		c.loseDeletionRecords()
		require.ErrorContains(t, c.restoreBackup(path, RestoreOptions{}), "the serial goes from 9001 to 5001")
	})
}

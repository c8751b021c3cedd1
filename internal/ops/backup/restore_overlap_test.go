package backup

import (
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func formatWithSerial(serial uint32) string {
	return strings.Replace(formatZone("test.", "192.0.2.1"), "admin. 1 ", fmt.Sprintf("admin. %d ", serial), 1)
}

// signElsewhere returns a zone with new keys, and a serial slightly above the given one.
func signElsewhere(t *testing.T, serial uint32) string {
	external := newTestCluster(t, formatWithSerial(serial))
	external.Sign("test.", dnssec.NSEC)
	return external.exportZone(apex)
}

func (c *testCluster) readSerial() uint32 {
	soa, err := c.Transfer.ReadSOA(c.t.Context(), c.getZone())
	require.NoError(c.t, err)
	return soa.GetSerial(time.Now().Unix())
}

// deleteAndRecord deletes the zone as the command and the API do.
func (c *testCluster) deleteAndRecord() {
	require.NoError(c.t, c.Transfer.ForceDeleteZone(c.t.Context(), apex))
}

// damageZone loses all records of the served zone test.
func (c *testCluster) damageZone() {
	id := c.getZone().ID
	for index := range c.Store.GetShardCount() {
		isDamaged := func(other kv.ZoneID) bool { return other <= id && c.Catalog.GetState().FindZoneByID(other) != nil }
		c.Store.DamageShard(kv.ShardID(index+1), isDamaged, func(key kv.Key) bool { return isDamaged(key.Zone()) })
	}
}

// restoreDuring runs change before the first write of a restore, which follows its verification of the archive.
func (c *testCluster) restoreDuring(change func(), path string, options RestoreOptions) error {
	restorer := &testCluster{Process: c.NewProcess(), t: c.t}
	var isChanged atomic.Bool
	restorer.Store.WriteHook = func(kv.Write) kvtest.Fault {
		if !isChanged.Swap(true) {
			change()
		}
		return kvtest.NoFault
	}
	err := restorer.restoreBackup(path, options)
	require.True(c.t, isChanged.Load())
	_, refreshErr := c.Catalog.Refresh(c.t.Context())
	require.NoError(c.t, refreshErr)
	return err
}

func TestRestoreRevertsAZoneThatIsSignedElsewhereOnlyWithKeys(t *testing.T) {
	for cause, laterSerial := range map[string]uint32{"lower serial": 9000, "lacks the KSK": 1} {
		for _, mode := range []string{"served", "overlap", "deleted", "placeholder", "deleted placeholder", "damaged"} {
			t.Run(cause+"/"+mode, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *testCluster) {
					c.Import(signElsewhere(t, 5000))
					savedSerial, laterText := c.readSerial(), signElsewhere(t, laterSerial)
					path, _ := c.writeBackup()
					options, expected := RestoreOptions{Replace: true}, cause
					if mode == "overlap" {
						err := c.restoreDuring(func() { c.Import(laterText) }, path, options)
						require.ErrorContains(t, err, expected)
						require.NotErrorIs(t, err, ErrZoneConflict, "other zones may have been restored")
					} else {
						c.Import(laterText)
					}
					if strings.Contains(mode, "deleted") || mode == "placeholder" {
						c.deleteAndRecord()
					}
					if strings.Contains(mode, "placeholder") {
						c.Import(formatWithSerial(1))
					}
					switch mode {
					case "deleted placeholder":
						c.deleteAndRecord()
					case "damaged":
						c.damageZone()
						options, expected = RestoreOptions{Repair: true}, "it stays damaged"
					}
					require.ErrorContains(t, c.restoreBackup(path, options), expected)
					options.WithKeys = true
					require.NoError(t, c.restoreBackup(path, options))
					require.Equal(t, savedSerial, c.readSerial())
					require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}), "the zone has the saved keys and serial")
				})
			})
		}
	}
}

func TestRepairOmitsOnlyAnOutdatedZoneThatIsSignedElsewhere(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.Import(formatZone("other.", "192.0.2.7"))
			c.Import(signElsewhere(t, 5000))
			path, _ := c.writeBackup()
			if isOutdated {
				c.Import(signElsewhere(t, 9000))
			}
			c.damageZone()
			if err := c.restoreBackup(path, RestoreOptions{Repair: true}); isOutdated {
				require.ErrorIs(t, err, zoneio.ErrLowerSerial)
			} else {
				require.NoError(t, err)
			}
			require.Contains(t, c.exportZone("\x05other\x00"), "192.0.2.7")
		})
	}
}

func TestRepairKeepsAZoneThatIsImportedMeanwhile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(signElsewhere(t, 5000))
		path, _ := c.writeBackup()
		laterText := signElsewhere(t, 9000)
		c.damageZone()
		require.NoError(t, c.restoreDuring(func() { c.Import(laterText) }, path, RestoreOptions{Repair: true}))
		require.GreaterOrEqual(t, c.readSerial(), uint32(9000))
	})
}

func TestRestoreKeepsTheSettingsOfAZoneThatIsDeletedMeanwhile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		path, _ := c.writeBackup()
		c.setUnsignedTransfer(netip.MustParsePrefix("192.0.2.0/24"))
		expected := c.getZone().Settings
		require.NoError(t, c.restoreDuring(c.deleteAndRecord, path, RestoreOptions{Replace: true}))
		require.Equal(t, expected, c.getZone().Settings)
	})
}

func TestRestoreKeepsLabelsThatChangeMeanwhile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		path, _ := c.writeBackup()
		expected := catalog.ZoneLabels{Account: "customer"}
		setLabels := func() { require.NoError(t, c.Catalog.SetZoneLabels(t.Context(), apex, expected)) }
		require.NoError(t, c.restoreDuring(setLabels, path, RestoreOptions{Replace: true}))
		require.Equal(t, expected, c.getZone().Labels)
	})
}

func TestRestoredSerialExceedsThatBeforeAPlaceholder(t *testing.T) {
	const lastSerial = uint32(2027010901)
	for _, deletesPlaceholder := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			earlierPath, _ := c.writeBackup()
			c.Import(formatWithSerial(lastSerial))
			c.deleteAndRecord()
			c.Import(formatWithSerial(1))
			laterPath, _ := c.writeBackup()
			restoreZone := func(path string) uint32 {
				if deletesPlaceholder {
					c.deleteAndRecord()
				}
				require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
				return c.readSerial()
			}
			require.Less(t, restoreZone(laterPath), uint32(5000), "the deletion precedes this backup")
			require.Greater(t, restoreZone(earlierPath), lastSerial)
		})
	}
}

func TestRefusedDeletionDoesNotBlockARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		text := signElsewhere(t, 5000)
		path, _ := newTestCluster(t, text).writeBackup()
		c.Import(signElsewhere(t, 9000))
		require.ErrorIs(t, c.Transfer.DeleteZone(t.Context(), apex), catalog.ErrProtected)
		c.Import(text)
		c.deleteAndRecord()
		require.NoError(t, c.restoreBackup(path, RestoreOptions{}))
	})
}

// The previous release records a deletion without the zone's ID.
func TestDeletionWithoutAnIDBlocksOnlyTheRestoreOfAnEarlierZone(t *testing.T) {
	for _, isImportedAgain := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			text := signElsewhere(t, 5000)
			c.Import(text)
			earlierPath, _ := c.writeBackup()
			earlierPath = editManifest(t, earlierPath, func(contents *manifest) { contents.StorageFormat = kv.Format2 })
			c.Import(signElsewhere(t, 9000))
			soa, err := c.Transfer.ReadSOA(t.Context(), c.getZone())
			require.NoError(t, err)
			require.NoError(t, c.Transfer.GetLog().RecordDeletion(t.Context(), apex, changelog.LastState{SOA: soa}))
			c.deleteZone()
			c.Import(text)
			path, _ := c.writeBackup()
			if isImportedAgain {
				c.Import(text)
			} else {
				path = editManifest(t, path, func(contents *manifest) { contents.StorageFormat = kv.Format2 })
			}
			c.deleteAndRecord()
			require.ErrorIs(t, c.restoreBackup(earlierPath, RestoreOptions{}), zoneio.ErrLowerSerial)
			require.NoError(t, c.restoreBackup(path, RestoreOptions{}), "isImportedAgain %t", isImportedAgain)
		})
	}
}

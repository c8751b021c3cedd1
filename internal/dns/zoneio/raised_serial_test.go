package zoneio_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

func (f *damageFixture) setSerial(serial uint32) {
	f.Update("test.", fmt.Sprint("add test. 60 SOA ns. admin. ", serial, " 1 1 1 1"))
}

func TestRepairExceedsAnySerialThatAnUpdateHasSet(t *testing.T) {
	for _, serials := range [][]uint32{{2027010100}, {5, 1 << 30, 1<<30 + 7}, {2_000_000_000, 4_000_000_000}, {5, 3_000_000_000}} {
		for _, hasBackup := range []bool{true, false} {
			runDamageTest(t, "", func(f *damageFixture) {
				for _, serial := range serials {
					f.setSerial(serial)
				}
				lastSerial := f.readSerial()
				if hasBackup {
					f.damageShards(func(kv.ShardID) bool { return true })
					f.repairFromBackup(damagedZoneHeader)
				} else {
					f.damageShards(func(kv.ShardID) bool { return true }, f.GetKey("test."))
					f.acceptLoss()
				}
				require.True(f.t, zone.IsSerialNewer(f.readSerial(), lastSerial), "updates %v, backup %t: the serial goes from %d to %d",
					serials, hasBackup, lastSerial, f.readSerial())
			})
		}
	}
}

func TestSmallRisesOfTheSerialNeedNoCatalogChange(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.setSerial(2027010100)
		version := f.Catalog.GetState().Version
		f.setSerial(2027010101)
		f.setSerial(2027123100)
		require.Equal(f.t, version, f.Catalog.GetState().Version)
	})
}

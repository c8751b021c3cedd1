package zoneio_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

const (
	damagedApex       = "\x04test\x00"
	damagedZoneHeader = "$ORIGIN test.\n$TTL 60\n@ SOA ns. admin. 1 1 1 1 1\n@ NS ns.\n"
)

// damageFixture serves the zone "test." in virtual time.
type damageFixture struct {
	*querytest.Process
	t *testing.T
}

func runDamageTest(t *testing.T, records string, test func(f *damageFixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(&damageFixture{querytest.NewCluster(t, damagedZoneHeader+records), t})
		time.Sleep(time.Minute) // The background work ends.
	})
}

func (f *damageFixture) getZone() *catalog.Zone { return f.Catalog.GetState().FindZone(damagedApex) }

func (f *damageFixture) getShard(name string) kv.ShardID {
	return f.GetKey(name).Shard(f.Catalog.GetState().ShardCount)
}

func (f *damageFixture) findNameOutsideShard(shard kv.ShardID) string {
	name := "home.test."
	for f.getShard(name) == shard {
		name = "h" + name
	}
	return name
}

// loseWritesAfterLock makes the writes of f fail for which isLost holds, once the stripe of name is locked.
func (f *damageFixture) loseWritesAfterLock(name string, isLost func(kv.Write) bool) {
	reader, key := f.NewProcess(), f.GetKey(name)
	f.Store.WriteHook = func(write kv.Write) kvtest.Fault {
		// A preparation precedes the response, and is the only batch of a transaction that has one item.
		isPreparation := len(write.Items) == 1
		if results, _ := reader.Store.Read(f.t.Context(), key); transaction.IsIntent(results[0].Value) && isLost(write) && !isPreparation {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
}

// damageShards deletes every key of the shards for which isSelected holds, except the kept ones.
func (f *damageFixture) damageShards(isSelected func(kv.ShardID) bool, kept ...kv.Key) {
	id := f.getZone().ID
	isDamaged := func(other kv.ZoneID) bool { return other == id && f.Catalog.GetState().FindZoneByID(id) != nil }
	for index := range f.Store.GetShardCount() {
		if shard := kv.ShardID(index + 1); isSelected(shard) {
			f.Store.DamageShard(shard, isDamaged, func(key kv.Key) bool { return !slices.Contains(kept, key) })
		}
	}
}

func (f *damageFixture) exportText() string {
	var text strings.Builder
	require.NoError(f.t, f.Transfer.ExportText(f.t.Context(), []byte(damagedApex), &text))
	return text.String()
}

// listTexts returns the data of the TXT record of each name.
func (f *damageFixture) listTexts() map[string]string {
	texts := map[string]string{}
	for line := range strings.Lines(f.exportText()) {
		if fields := strings.Fields(line); len(fields) == 5 && fields[3] == "TXT" {
			texts[fields[0]] += strings.Trim(fields[4], `"`)
		}
	}
	return texts
}

func (f *damageFixture) readSerial() uint32 {
	soa, err := f.Transfer.ReadSOA(f.t.Context(), f.getZone())
	require.NoError(f.t, err)
	return soa.GetSerial(0)
}

func (f *damageFixture) repairFromBackup(text string) {
	require.NoError(f.t, f.Transfer.RepairFromBackup(f.t.Context(), zoneio.FromBackup(strings.NewReader(text)), zoneio.Options{Origin: []byte(damagedApex)}))
}

func (f *damageFixture) acceptLoss() (hasApexNS bool) {
	hasApexNS, err := f.Transfer.AcceptLoss(f.t.Context(), f.getZone(), f.Store)
	require.NoError(f.t, err)
	return hasApexNS
}

// raiseSerials gives each of count updates a serial.
func (f *damageFixture) raiseSerials(count int) {
	sequencer := changelog.NewSequencer(f.Transfer.GetLog(), changelog.Options{Now: time.Now, Commit: f.Coordinator.Commit, OnSeal: func(kv.ZoneID) {}})
	for index := range count {
		f.Update("test.", fmt.Sprintf("add counter.test. 60 A 192.0.2.%d", index))
		for range 3 {
			time.Sleep(time.Second)
			_, err := sequencer.RunRound(f.t.Context())
			require.NoError(f.t, err)
		}
	}
}

func TestRepairKeepsTheUpdatesOfIntactShards(t *testing.T) {
	// Updates split "grown", so only its own stripe has its split record.
	runDamageTest(t, "$GENERATE 0-59 n$ TXT old\n$GENERATE 0-59 n$.grown TXT old\n", func(f *damageFixture) {
		backup := f.exportText()
		for index := range 200 {
			f.Update("test.", fmt.Sprintf("add padding%d.grown.test. 60 HINFO %s os", index, strings.Repeat("x", 200)))
		}
		isDamaged := func(shard kv.ShardID) bool { return shard%2 == f.getShard("grown.test.")%2 }
		expected := map[string]string{}
		for index := range 60 {
			for _, name := range []string{fmt.Sprintf("n%d.test.", index), fmt.Sprintf("n%d.grown.test.", index)} {
				if f.Update("test.", "delete "+name); index%2 == 0 {
					f.Update("test.", "add "+name+" 60 TXT new")
					expected[name] = "new"
				}
				if isDamaged(f.getShard(name)) {
					expected[name] = "old"
				}
			}
		}
		f.Coordinator.WaitForCleanups()
		f.damageShards(isDamaged)
		f.repairFromBackup(backup)
		require.Equal(f.t, expected, f.listTexts())
	})
}

func TestRepairKeepsAnUpdateWhoseStatusRecordIsLost(t *testing.T) {
	for _, hasBackup := range []bool{true, false} {
		runDamageTest(t, "intact TXT old\n", func(f *damageFixture) {
			backup, intactShard := f.exportText(), f.getShard("intact.test.")
			homeName := f.findNameOutsideShard(intactShard)
			f.loseWritesAfterLock("intact.test.", func(write kv.Write) bool { return write.GetShard(f.Store.GetShardCount()) == intactShard })
			f.Update("test.", "add "+homeName+" 60 A 192.0.2.1", "delete intact.test.", "add intact.test. 60 TXT new")
			f.Coordinator.WaitForCleanups()
			f.Store.WriteHook = nil
			if f.damageShards(func(shard kv.ShardID) bool { return shard != intactShard }); hasBackup {
				f.repairFromBackup(backup)
			} else {
				f.acceptLoss()
			}
			require.Equal(f.t, map[string]string{"intact.test.": "new"}, f.listTexts())
		})
	}
}

func TestAcceptedLossKeepsTheSurvivorsOfDamagedShards(t *testing.T) {
	runDamageTest(t, "kept TXT kept\nlost TXT lost\n", func(f *damageFixture) {
		f.damageShards(func(kv.ShardID) bool { return true }, f.GetKey("kept.test."), f.GetKey("test."))
		require.True(f.t, f.acceptLoss())
		require.Equal(f.t, map[string]string{"kept.test.": "kept"}, f.listTexts())
	})
}

func TestAcceptedLossRestoresTheSOARecord(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.damageShards(func(kv.ShardID) bool { return true })
		require.False(f.t, f.acceptLoss(), "the apex has NS records")
		require.Contains(f.t, f.exportText(), "SOA\tns. admin.")
	})
}

func TestAcceptedLossCountsTheChildrenAgain(t *testing.T) {
	runDamageTest(t, querytest.FormatSplitPoint("split"), func(f *damageFixture) {
		f.damageShards(func(shard kv.ShardID) bool { return shard%2 != f.getShard("split.test.")%2 })
		f.acceptLoss()
		for index := range 300 {
			f.Update("test.", fmt.Sprintf("delete host%d.split.test.", index))
		}
		require.Equal(f.t, dns.RcodeSuccess, f.TryUpdate("test.", "nxdomain split.test."))
		results, err := transaction.Read(f.t.Context(), f.Store, f.GetKey("split.test."))
		require.NoError(f.t, err)
		require.False(f.t, zone.Exists(results[0].Value, f.getZone().IsSplitPoint("\x05split"+damagedApex), false), "the split point exists")
	})
}

func TestSerialRisesAlthoughTheApexIsLost(t *testing.T) {
	for name, replace := range map[string]func(*damageFixture){
		"accepted loss": func(f *damageFixture) { f.acceptLoss() },
		"repair":        func(f *damageFixture) { f.repairFromBackup(damagedZoneHeader) },
		"import": func(f *damageFixture) {
			options := zoneio.Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}
			_, err := f.Transfer.Import(f.t.Context(), zoneio.FromReader(strings.NewReader(damagedZoneHeader)), options)
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDamageTest(t, "", func(f *damageFixture) {
				f.raiseSerials(20)
				serial := f.readSerial()
				require.Greater(f.t, serial, uint32(20))
				f.damageShards(func(kv.ShardID) bool { return true })
				replace(f)
				require.Greater(f.t, f.readSerial(), serial)
			})
		})
	}
}

func TestIncompleteExportHasNoLowerSerial(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.raiseSerials(20)
		skipping, release, err := f.Transfer.SkipShards(f.t.Context(), []kv.ShardID{f.getShard("test.")})
		require.NoError(f.t, err)
		defer release()
		var serial uint32
		require.NoError(f.t, skipping.ExportRecords(f.t.Context(), []byte(damagedApex), func(records []zone.Record) error {
			if soa := zone.FindSOA(records); soa != nil {
				serial = soa.GetSerial()
			}
			return nil
		}))
		require.GreaterOrEqual(f.t, serial, f.readSerial())
	})
}

func TestAcceptedLossGivesNoBrokenChain(t *testing.T) {
	for _, isSignedElsewhere := range []bool{false, true} {
		runDamageTest(t, "$GENERATE 0-99 n$ TXT text\n", func(f *damageFixture) {
			if f.Sign("test.", dnssec.NSEC3); isSignedElsewhere {
				signedText := f.exportText()
				f.Process = querytest.NewCluster(f.t, signedText)
			}
			f.damageShards(func(shard kv.ShardID) bool { return shard%2 == 0 })
			_, err := f.Transfer.AcceptLoss(f.t.Context(), f.getZone(), f.Store)
			if isSignedElsewhere {
				require.ErrorIs(f.t, err, zoneio.ErrSignedElsewhere)
				return
			}
			require.NoError(f.t, err)
			summary, err := zoneio.Check(f.t.Context(), zoneio.FromBackup(strings.NewReader(f.exportText())), zoneio.Options{})
			require.NoError(f.t, err)
			require.NoError(f.t, summary.SignatureError)
			require.NotNil(f.t, f.getZone().Signing)
		})
	}
}

func TestAcceptedLossDoesNotReplaceANewTransfer(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		transferZone := func() {
			options := zoneio.Options{Replace: true, Primary: &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53")}}}
			_, err := f.Transfer.Import(f.t.Context(), zoneio.FromReader(strings.NewReader(damagedZoneHeader+"www TXT text\n")), options)
			require.NoError(f.t, err)
		}
		transferZone()
		damaged := f.getZone()
		f.damageShards(func(kv.ShardID) bool { return true })
		transferZone()
		_, err := f.Transfer.AcceptLoss(f.t.Context(), damaged, f.Store)
		require.True(f.t, f.Transfer.IsRefreshedMeanwhile(damaged, err), "error is %v", err)
		require.Equal(f.t, map[string]string{"www.test.": "text"}, f.listTexts())
	})
}

func TestSerialRisesAboveALostUpdateOfTheSOARecord(t *testing.T) {
	const setSerial = 5_000_000
	for _, hasBackup := range []bool{true, false} {
		runDamageTest(t, "", func(f *damageFixture) {
			f.Update("test.", fmt.Sprint("add test. 60 SOA ns. admin. ", setSerial, " 1 1 1 1"))
			if hasBackup {
				f.damageShards(func(kv.ShardID) bool { return true })
				f.repairFromBackup(damagedZoneHeader)
			} else {
				f.damageShards(func(kv.ShardID) bool { return true }, f.GetKey("test."))
				f.acceptLoss()
			}
			require.Greater(f.t, f.readSerial(), uint32(setSerial), "backup %t", hasBackup)
		})
	}
}

func TestAcceptedLossRestoresAnUncachedSOARecord(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.Update("test.", "add test. 60 SOA ns. admin. 5000000 1 1 1 1")
		f.damageShards(func(kv.ShardID) bool { return true })
		f.acceptLoss()
		require.Greater(f.t, f.readSerial(), uint32(5_000_000))
	})
}

package zoneio_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func newConditions(t *testing.T, label string, version dnswire.Version) []update.Condition {
	return []update.Condition{{Name: []byte(catalogtest.ParseName(t, label+".test.")), Version: version}}
}

// applyCommands performs an update of "test." and its cleanup, and returns the RCODE.
func applyCommands(t *testing.T, coordinator *update.Coordinator, state *catalog.State, conditions []update.Condition, commands ...string) int {
	t.Helper()
	message, err := zonetest.MakeUpdate("test.", commands...)
	require.NoError(t, err)
	packed, err := message.Pack()
	require.NoError(t, err)
	parsed, err := zone.ParseUpdate(packed)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	defer coordinator.WaitForCleanups()
	return coordinator.Apply(ctx, update.Request{Update: parsed, Credential: state.FindCredential(access.TSIGKey, "admin."), Conditions: conditions}).RCode
}

// createIfVersion creates the name label on the condition that it has version, and deletes it again. It returns the first RCODE.
func createIfVersion(t *testing.T, coordinator *update.Coordinator, state *catalog.State, label string, version dnswire.Version) int {
	t.Helper()
	rcode := applyCommands(t, coordinator, state, newConditions(t, label, version), "add "+label+" 60 TXT created")
	require.Equal(t, dns.RcodeSuccess, applyCommands(t, coordinator, state, nil, "delete "+label))
	return rcode
}

func (f *damageFixture) requireCreation(expectedRCode int, version dnswire.Version, labels ...string) {
	f.t.Helper()
	for _, label := range labels {
		require.Equal(f.t, expectedRCode, createIfVersion(f.t, f.Coordinator, f.Catalog.GetState(), label, version), "%s at version %v", label, version)
	}
}

func (f *damageFixture) replaceZone(records string) {
	_, err := f.Transfer.Import(f.t.Context(), zoneio.FromReader(strings.NewReader(damagedZoneHeader+records)), zoneio.Options{Replace: true})
	require.NoError(f.t, err)
}

func TestRetryOfACreationIsNotAppliedAfterAnImport(t *testing.T) {
	splitPoints := querytest.FormatSplitPoint("split")
	for name, importZone := range map[string]func(*damageFixture){
		"replacement":          func(f *damageFixture) { f.replaceZone(splitPoints) },
		"other split points":   func(f *damageFixture) { f.replaceZone(querytest.FormatSplitPoint("plain")) },
		"signing":              func(f *damageFixture) { f.Sign("test.", dnssec.NSEC3) },
		"repair from a backup": func(f *damageFixture) { f.repairFromBackup(f.exportText()) },
		"rebuild": func(f *damageFixture) {
			_, err := f.Transfer.Rebuild(f.t.Context(), []byte(damagedApex), zoneio.Options{})
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDamageTest(t, splitPoints, func(f *damageFixture) {
				var usedLabels []string
				for round := range 3 {
					labels := []string{fmt.Sprint("new", round), fmt.Sprintf("new%d.split", round), fmt.Sprintf("new%d.plain", round)}
					f.requireCreation(dns.RcodeSuccess, dnswire.Version{}, labels...)
					f.requireCreation(dns.RcodeSuccess, dnswire.Version{Index: 1}, labels...)
					importZone(f)
					usedLabels = append(usedLabels, labels...)
					for count := range uint64(2) {
						f.requireCreation(dns.RcodeNXRrset, dnswire.Version{Index: count}, usedLabels...)
					}
				}
			})
		})
	}
}

func TestAbsentNameGetsANewVersionInEachImport(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		var usedVersions []dnswire.Version
		for range 3 {
			served := f.getZone()
			versions, err := update.ReadAbsentVersions(f.t.Context(), f.Store, f.Catalog.GetState(), served, &served.Layout, []byte("\x03new"+damagedApex))
			require.NoError(f.t, err)
			for _, version := range usedVersions {
				f.requireCreation(dns.RcodeNXRrset, version, "new")
			}
			f.requireCreation(dns.RcodeSuccess, versions[0], "new")
			usedVersions = append(usedVersions, versions[0])
			f.replaceZone("")
		}
	})
}

func TestImportKeepsTheUseCountsOfManyNames(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		var labels []string
		for index := range 400 {
			labels = append(labels, fmt.Sprintf("%s.n%d", strings.Repeat("x", 63), index))
		}
		f.requireCreation(dns.RcodeSuccess, dnswire.Version{}, labels...)
		f.replaceZone("")
		f.replaceZone("")
		f.requireCreation(dns.RcodeNXRrset, dnswire.Version{}, labels...)
	})
}

func TestRepairKeepsTheUseCountsOfIntactShards(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.requireCreation(dns.RcodeSuccess, dnswire.Version{}, "new")
		f.damageShards(func(shard kv.ShardID) bool { return shard != f.getShard("new.test.") })
		f.repairFromBackup(damagedZoneHeader)
		f.requireCreation(dns.RcodeNXRrset, dnswire.Version{}, "new")
	})
}

func TestUncommittedCreationKeepsItsVersionAfterAnImport(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.Sign("test.", dnssec.NSEC3)
		f.loseWritesAfterLock("new.test.", func(kv.Write) bool { return true })
		rcode := applyCommands(f.t, f.Coordinator, f.Catalog.GetState(), newConditions(f.t, "new", dnswire.Version{}), "add new 60 TXT created")
		require.Equal(f.t, dns.RcodeServerFailure, rcode)
		f.Store.WriteHook = nil
		f.replaceZone("")
		f.requireCreation(dns.RcodeSuccess, dnswire.Version{}, "new")
	})
}

func TestRepairKeepsAUseCountWhoseStatusRecordIsLost(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		intactShard := f.getShard("new.test.")
		homeName := f.findNameOutsideShard(intactShard)
		f.loseWritesAfterLock("new.test.", func(write kv.Write) bool { return write.GetShard(f.Store.GetShardCount()) == intactShard })
		rcode := applyCommands(f.t, f.Coordinator, f.Catalog.GetState(), newConditions(f.t, "new", dnswire.Version{}), "add "+homeName+" 60 TXT created")
		require.Equal(f.t, dns.RcodeSuccess, rcode)
		f.Store.WriteHook = nil
		f.damageShards(func(shard kv.ShardID) bool { return shard != intactShard })
		f.repairFromBackup(damagedZoneHeader)
		f.requireCreation(dns.RcodeNXRrset, dnswire.Version{}, "new")
	})
}

// A name is created and deleted before each catalog change of the rebuild, up to the one that freezes the zone. No delta has these names.
func TestRebuildTakesTheUseCountsOfConcurrentUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.RunRounds(2)
		createName := func(label string) int {
			return createIfVersion(t, c.Coordinator, c.Catalog.GetState(), label, dnswire.Version{})
		}
		var labels []string
		store, semaphore := c.Memory.NewView(), make(chan struct{}, 1)
		store.WriteHook = func(write kv.Write) kvtest.Fault {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			state, err := c.Catalog.Refresh(t.Context())
			if write.Kind == kv.WriteEvaluate && err == nil && state.FindFreeze(c.Zone.Name) == nil && state.FindZoneByID(c.Zone.ID) != nil {
				labels = append(labels, fmt.Sprint("n", len(labels)))
				assert.Equal(t, dns.RcodeSuccess, createName(labels[len(labels)-1]))
			}
			return kvtest.NoFault
		}
		command := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, c.Catalog.GetCache(), catalog.Options{})}
		_, err := command.Rebuild(t.Context(), c.Zone.Layout.Apex, zoneio.Options{FollowsUpdates: true, MustFollowUpdates: true})
		require.NoError(t, err)
		require.Greater(t, len(labels), 1)
		for _, label := range labels {
			require.Equal(t, dns.RcodeNXRrset, createName(label), label)
		}
	})
}

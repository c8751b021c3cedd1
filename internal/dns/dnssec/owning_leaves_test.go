package dnssec_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

func findServed(process *querytest.Process) *catalog.Zone {
	return process.Catalog.GetState().FindZone(catalog.Name(apex))
}

// countNSEC3Records returns the number of NSEC3 records in stripes and in owning leaves.
func countNSEC3Records(t *testing.T, process *querytest.Process) (inStripes, inLeaves int) {
	t.Helper()
	process.Coordinator.WaitForCleanups()
	for _, item := range process.Store.ListItems(findServed(process).ID) {
		if !zone.HoldsRecords(item.Value) {
			continue
		}
		records, err := zone.ListRecords(item.Value, apex)
		assert.NoError(t, err)
		count := len(slices.DeleteFunc(records, func(record zone.Record) bool { return record.Type != dns.TypeNSEC3 }))
		if zone.IsStripe(item.Value) {
			inStripes += count
		} else {
			inLeaves += count
		}
	}
	return inStripes, inLeaves
}

// replica is a secondary, whose records are lines of a master file.
type replica struct {
	lines  map[string]bool
	serial uint32
}

func transferWhole(t *testing.T, process *querytest.Process) *replica {
	t.Helper()
	process.Coordinator.WaitForCleanups()
	require.NoError(t, process.Transfer.WaitForSerial(t.Context(), findServed(process)))
	secondary := &replica{lines: map[string]bool{}}
	require.NoError(t, process.Transfer.TransferZone(t.Context(), findServed(process), func(records []zone.Record) error {
		for _, record := range records {
			line := string(zonefile.AppendRecord(nil, &record))
			if record.Type == dns.TypeSOA {
				secondary.serial = record.GetSerial()
			} else if secondary.lines[line] {
				return fmt.Errorf("the transfer repeats %s", line)
			}
			secondary.lines[line] = true
		}
		return nil
	}))
	return secondary
}

// requireIXFRMatchesAXFR applies the changes since r.serial. Each must remove a present record or add an absent one.
func (r *replica) requireIXFRMatchesAXFR(t *testing.T, process *querytest.Process) {
	t.Helper()
	expected := transferWhole(t, process)
	var response []zone.Record
	require.NoError(t, process.Transfer.TransferChanges(t.Context(), findServed(process), r.serial, func(records []zone.Record) error {
		response = append(response, records...)
		return nil
	}))
	isAdded := true
	for _, record := range response[1:max(len(response)-1, 1)] {
		isAdded = isAdded != (record.Type == dns.TypeSOA)
		line := string(zonefile.AppendRecord(nil, &record))
		require.NotEqual(t, isAdded, r.lines[line], "isAdded %t: %s", isAdded, line)
		if r.lines[line] = true; !isAdded {
			delete(r.lines, line)
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected.lines)), slices.Sorted(maps.Keys(r.lines)))
	r.serial = expected.serial
}

func TestNSEC3RecordsAreOnlyInLeavesFromFormat4(t *testing.T) {
	for format, isInLeaves := range map[kv.Format]bool{kv.Format3: false, kv.Format4: true} {
		process := querytest.NewClusterOfFormat(t, format, zonetest.Generate(origin, 1, 100).Text)
		process.Sign(origin, dnssec.NSEC3)
		process.Update(origin, "add new.example. 60 A 192.0.2.1")
		require.NoError(t, process.Transfer.ConvertLeaves(t.Context(), process.Coordinator, slog.New(slog.DiscardHandler)))
		inStripes, inLeaves := countNSEC3Records(t, process)
		require.Equal(t, []bool{!isInLeaves, isInLeaves}, []bool{inStripes > 0, inLeaves > 0}, "format %d", format)
	}
}

// A split moves records to other keys, and a removal empties leaves.
func TestTransfersFollowTheSplitsOfLeaves(t *testing.T) {
	process := querytest.NewCluster(t, "example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 60\nexample. 300 NS ns.invalid.\n")
	process.Sign(origin, dnssec.NSEC3)
	startSequencer(t, process)
	secondary := transferWhole(t, process)
	for _, format := range []string{"add host%d.example. 60 A 192.0.2.1", "delete host%d.example."} {
		for index := range 120 {
			if process.Update(origin, fmt.Sprintf(format, index)); index%40 == 39 {
				secondary.requireIXFRMatchesAXFR(t, process)
			}
		}
	}
	inStripes, inLeaves := countNSEC3Records(t, process)
	require.Equal(t, []int{0, 1}, []int{inStripes, inLeaves})
}

// The owner of an NSEC3 record is also an ordinary name, which may have records of its own.
func TestHashedNameHasRecordsOfItsOwn(t *testing.T) {
	chain := dnssec.NSEC3.NewChain()
	name := zone.FormatName(chain.AppendOwner(nil, chain.AppendKey(nil, apex, apex), apex))
	process := querytest.NewClusterOfFormat(t, kv.Format3,
		"example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 60\nexample. 300 NS ns.invalid.\n"+name+" 60 TXT first\n")
	process.Sign(origin, dnssec.NSEC3)
	expected := exportVerified(t, process)
	require.NoError(t, process.Catalog.RaiseFormat(t.Context(), kv.Format4))
	require.NoError(t, process.Transfer.ConvertLeaves(t.Context(), process.Coordinator, slog.New(slog.DiscardHandler)))
	require.Equal(t, expected, exportVerified(t, process))
	for _, change := range []string{"add " + name + " 60 A 192.0.2.1", "delete " + name} {
		process.Update(origin, change)
		requireEqualToRebuild(t, process)
	}
}

func newZoneOfFormat3(t *testing.T, denial dnssec.Denial, seed uint64) *querytest.Process {
	t.Helper()
	process := querytest.NewClusterOfFormat(t, kv.Format3, zonetest.Generate(origin, seed, 600).Text)
	process.Sign(origin, denial)
	require.NoError(t, process.Catalog.RaiseFormat(t.Context(), kv.Format4))
	startSequencer(t, process)
	return process
}

func TestConversionChangesNoRecordAndNoSerial(t *testing.T) {
	process := newZoneOfFormat3(t, dnssec.NSEC3, 1)
	process.Update(origin, "add before.example. 60 A 192.0.2.1")
	secondary, id := transferWhole(t, process), findServed(process).ID
	recordCount, _ := countNSEC3Records(t, process)
	require.NoError(t, process.Transfer.ConvertLeaves(t.Context(), process.Coordinator, slog.New(slog.DiscardHandler)))
	inStripes, inLeaves := countNSEC3Records(t, process)
	require.Equal(t, []int{0, recordCount}, []int{inStripes, inLeaves})
	require.True(t, findServed(process).Layout.HasOwningLeaves)
	require.Equal(t, id, findServed(process).ID)
	require.Equal(t, secondary, transferWhole(t, process))
	process.Update(origin, "add after.example. 60 A 192.0.2.1")
	secondary.requireIXFRMatchesAXFR(t, process)
}

func TestConversionBesideUpdatesAndLookups(t *testing.T) {
	for seed, denial := range []dnssec.Denial{dnssec.NSEC3, dnssec.NSEC3OptOut} {
		process := newZoneOfFormat3(t, denial, uint64(seed))
		secondary := transferWhole(t, process)
		// Updates first meet both kinds of leaves, and then two concurrent conversions.
		end, err := process.Coordinator.ConvertLeaves(t.Context(), findServed(process).ID, []byte{0x80, 0, 0, 0})
		require.NoError(t, err, "end %x", end)
		var clients sync.WaitGroup
		for index := range uint64(2) {
			client, random := process.NewProcess(), rand.New(rand.NewPCG(uint64(seed), index))
			clients.Go(func() {
				defer client.Coordinator.WaitForCleanups()
				resolver := client.NewResolver()
				for step := range 100 {
					if step == 40 {
						converter := process.NewProcess()
						clients.Go(func() {
							assert.NoError(t, converter.Transfer.ConvertLeaves(t.Context(), converter.Coordinator, slog.New(slog.DiscardHandler)))
						})
					}
					changes := zonetest.DrawChanges(random, origin, 600)
					assert.Equal(t, dns.RcodeSuccess, client.TryUpdate(origin, changes...), "%q", changes)
					_, err := resolveWithDO(t.Context(), resolver, zonetest.DrawName(random, origin), dns.TypeA, 1)
					assert.NoError(t, err)
				}
			})
		}
		clients.Wait()
		_, err = process.Catalog.Refresh(t.Context())
		require.NoError(t, err)
		inStripes, _ := countNSEC3Records(t, process)
		require.Zero(t, inStripes)
		secondary.requireIXFRMatchesAXFR(t, process)
		requireEqualToRebuild(t, process)
	}
}

func startSequencer(t *testing.T, process *querytest.Process) {
	server := process.NewProcess()
	runner := &changelog.Runner{Log: server.Transfer.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
		Commit: server.Coordinator.Commit, OnSeal: func(kv.ZoneID) {},
		SignSOA: func(ctx context.Context, served *catalog.Zone, soa zone.Record) ([]zone.Record, error) {
			keys, err := dnssec.NewKeys(ctx, server.Transfer.Signer, apex, served.Signing)
			if err != nil {
				return nil, err
			}
			return keys.SignRRset(ctx, []zone.Record{soa})
		},
	}}
	var running sync.WaitGroup
	running.Go(func() { runner.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

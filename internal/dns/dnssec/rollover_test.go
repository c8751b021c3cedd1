package dnssec_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

func getServedZone(process *querytest.Process) *catalog.Zone {
	return process.Catalog.GetState().FindZone(catalog.Name(apex))
}

// activateNewZSK retires the active ZSK, and returns the tag of its successor.
func activateNewZSK(t testing.TB, process *querytest.Process) uint16 {
	t.Helper()
	served, newKey := getServedZone(process), process.GenerateKey(false)
	next := served.Signing.Clone()
	next.Keys[dnssec.FindKey(next, false, zonekeys.KeyActive)].State = zonekeys.KeyRetired
	next.Keys = append(next.Keys, newKey)
	require.NoError(t, process.Catalog.SetSigning(t.Context(), served.ID, next))
	require.NoError(t, process.Catalog.Publish(t.Context(), process.Catalog.GetState().Version))
	return dnssec.GetKeyTag(newKey.Data)
}

// listDueNames returns the owners of the signatures that a scan at the Unix time now would renew, and the earliest expiry of the others.
func listDueNames(t *testing.T, process *querytest.Process, now int64) (names [][]byte, earliestExpiry int64) {
	t.Helper()
	version := process.Catalog.GetState().Version
	scan := (&dnssec.Keys{Apex: apex, Signing: getServedZone(process).Signing, Now: now}).NewScan()
	require.NoError(t, process.Transfer.ScanRecords(t.Context(), apex, func(records []zone.Record) error {
		for _, name := range scan.AddRecords(records) {
			names = append(names, bytes.Clone(name))
		}
		return nil
	}))
	require.Equal(t, version, process.Catalog.GetState().Version, "the scan has raised a barrier")
	return names, scan.EarliestExpiry
}

func TestEverySignatureKeepsHalfOfItsValidityUntilTheNextScan(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	signing, dueCount := getServedZone(process).Signing, 0
	validity, interval := signing.Policy.ValiditySeconds, dnssec.GetScanIntervalSeconds(signing.Policy)
	for now := signing.ScannedAt; now < signing.ScannedAt+validity/2; now += interval {
		names, earliestExpiry := listDueNames(t, process, now)
		require.Greater(t, earliestExpiry-(now+interval), validity/2)
		dueCount += len(names)
	}
	require.Positive(t, dueCount)
}

func TestRetiredZSKOutlastsALoweredTTL(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	getRemovalDelay := func() int64 {
		signing := getServedZone(process).Signing
		step := dnssec.ListSteps(signing)[0]
		require.Contains(t, step.Description, "remove ZSK")
		return step.DueAt - signing.CompletedAt
	}
	setTTL := func(ttl string) { process.Update(origin, "delete new A", "add new "+ttl+" A 192.0.2.1") }
	require.EqualValues(t, 300, getServedZone(process).Signing.MaxTTL)
	outdated := getServedZone(process)
	setTTL("7200")
	setTTL("60")
	require.NoError(t, process.Catalog.SetSigning(t.Context(), outdated.ID, outdated.Signing))
	process.Update(origin, "add unsigned 50000 NS ns.invalid.")

	// A rebuild copies the keys at its start, before the updates that it follows.
	_, err := process.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(zonetest.Generate(origin, 0, 30).Text)), zoneio.Options{
		Replace: true,
		ChooseSigning: func(*catalog.Zone) (*zoneio.Signing, error) {
			return &zoneio.Signing{Keys: outdated.Signing, Chain: dnssec.NSEC3.NewChain()}, nil
		},
	})
	require.NoError(t, err)
	activateNewZSK(t, process)
	require.EqualValues(t, 7200, getRemovalDelay())

	setTTL("2000000000")
	require.Equal(t, outdated.Signing.Policy.ValiditySeconds, getRemovalDelay(), "the signatures have expired by then")
}

func TestRisingTTLsRarelyChangeTheCatalog(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	process.Update(origin, "add new 300 A 192.0.2.1")
	version := process.Catalog.GetState().Version
	for ttl := 301; ttl <= 320; ttl++ {
		process.Update(origin, "delete new A", fmt.Sprintf("add new %d A 192.0.2.1", ttl))
	}
	require.Equal(t, version+1, process.Catalog.GetState().Version)
	require.GreaterOrEqual(t, getServedZone(process).Signing.MaxTTL, uint32(320))
}

// The refresh of a cached proof is optional, so a late reply or a lock leaves the old value in the cache.
func TestCachedProofsDoNotOutliveTheirKey(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	resolver, readCounts := process.NewResolver(), map[kv.Key]int{}
	resolveAbsent := func(now int64) (*dns.Msg, error) {
		return resolveWithDO(t.Context(), resolver, "absent.example.", dns.TypeA, now)
	}
	process.Store.ReadHook = func(key kv.Key) error { readCounts[key]++; return nil }
	for range 2 {
		_, err := resolveAbsent(1)
		require.NoError(t, err)
	}
	process.Store.ReadHook = nil

	newTag := activateNewZSK(t, process)
	names, _ := listDueNames(t, process, getServedZone(process).Signing.ScannedAt)
	require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), getServedZone(process).ID, names))
	process.Coordinator.WaitForCleanups()
	// Only the cached values were read once. Their mirrors fail too.
	process.Store.ReadHook = func(key kv.Key) error {
		for primaryKey, readCount := range readCounts {
			if readCount == 1 && (key == primaryKey || slices.Contains(mirror.ListKeys(primaryKey), key)) {
				return context.DeadlineExceeded
			}
		}
		return nil
	}
	response, err := resolveAbsent(2)
	require.Error(t, err, "%s", response)

	process.Store.ReadHook = nil
	response, err = resolveAbsent(2)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(response.Ns, func(record dns.RR) bool {
		signature, isSignature := record.(*dns.RRSIG)
		return isSignature && signature.KeyTag != newTag
	}), "%s", response)
}

// A resolver that has the other operator's DNSKEY RRset could not validate the signatures of a new ZSK.
func TestForeignKeySuspendsScheduledRollovers(t *testing.T) {
	makeKey := func(id byte, state zonekeys.KeyState, dueAt int64) zonekeys.SigningKey {
		return zonekeys.SigningKey{Data: []byte{1, 0, 3, dns.ED25519, id}, State: state, DueAt: dueAt}
	}
	signing := &zonekeys.Signing{Keys: []zonekeys.SigningKey{makeKey(1, zonekeys.KeyActive, 0), makeKey(2, zonekeys.KeyPending, 1000)}}
	require.Len(t, dnssec.ListSteps(signing), 1)
	signing.Keys = append(signing.Keys, makeKey(3, zonekeys.KeyForeign, 0))
	require.Empty(t, dnssec.ListSteps(signing))
	signing.Keys[1].DueAt = 0
	require.Len(t, dnssec.ListSteps(signing), 1, "a rollover on request")
}

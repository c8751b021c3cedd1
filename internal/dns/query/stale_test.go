package query_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

const testSnapshot = kv.StaleFlag | 1

// resolveWithDNSSEC returns the records of the answer at the Unix time now.
func resolveWithDNSSEC(t *testing.T, resolver *querytest.Resolver, name string, recordType uint16, now int64) ([]dns.RR, error) {
	question := makeQuestion(t, name, recordType)
	question.IsDNSSECOK = true
	answer, err := resolver.Resolve(t.Context(), question, now)
	if err != nil {
		return nil, err
	}
	var message dns.Msg
	require.NoError(t, message.Unpack(answer.Message))
	return append(message.Answer, message.Ns...), nil
}

func TestStaleAnswerUsesOneSnapshot(t *testing.T) {
	process := querytest.NewCluster(t, exampleZone)
	for targetSnapshot, expectedErr := range map[kv.SnapshotID]error{testSnapshot: nil, testSnapshot + 1: query.ErrContention, 0: query.ErrContention} {
		process.GetSnapshot = func(key kv.Key) kv.SnapshotID {
			if key == process.GetKey("www.example.") {
				return targetSnapshot
			}
			return testSnapshot
		}
		_, err := resolveWithDNSSEC(t, process.NewResolver(), "alias.example.", dns.TypeA, 1)
		require.ErrorIs(t, err, expectedErr, "the target is of snapshot %d", targetSnapshot)
	}
}

// The resolver has cached the SOA record and the proofs from the core, and the apex has changed since the snapshot.
func TestStaleDenialUsesCurrentSignaturesOnlyWithTheSameKeys(t *testing.T) {
	process, now := querytest.NewCluster(t, exampleZone), time.Now().Unix()
	process.Sign("example.", dnssec.NSEC3)
	for hasSnapshotKeys, expectedErr := range map[bool]error{true: nil, false: query.ErrContention} {
		process.GetSnapshot, process.HasSnapshotKeys = nil, func(*catalog.Zone) bool { return hasSnapshotKeys }
		resolver := process.NewResolver()
		resolveAbsentName := func(expectedErr error) {
			t.Helper()
			// The later lookups use the denial templates.
			for range 3 {
				_, err := resolveWithDNSSEC(t, resolver, "absent.example.", dns.TypeA, now)
				require.ErrorIs(t, err, expectedErr, "hasSnapshotKeys is %v", hasSnapshotKeys)
			}
		}
		resolveAbsentName(nil)
		process.GetSnapshot = func(key kv.Key) kv.SnapshotID {
			if key == process.GetKey("example.") {
				return 0
			}
			return testSnapshot
		}
		resolveAbsentName(expectedErr)
		process.GetSnapshot = func(kv.Key) kv.SnapshotID { return testSnapshot }
		resolveAbsentName(nil)
	}
}

// A cell keeps the last value of an apex whose group has no quorum.
func TestSOAQueryFailsWithAnExpiredSignature(t *testing.T) {
	process := querytest.NewCluster(t, exampleZone)
	process.Sign("example.", dnssec.NSEC3)
	resolver := process.NewResolver()
	records, err := resolveWithDNSSEC(t, resolver, "example.", dns.TypeSOA, time.Now().Unix())
	require.NoError(t, err)
	expiry := int64(records[1].(*dns.RRSIG).Expiration)
	_, err = resolveWithDNSSEC(t, resolver, "example.", dns.TypeSOA, expiry-1)
	require.NoError(t, err)
	_, err = resolveWithDNSSEC(t, resolver, "example.", dns.TypeSOA, expiry)
	require.ErrorIs(t, err, query.ErrSignatureExpired)
}

func TestStaleAnswerEndsWithItsSignatures(t *testing.T) {
	process := querytest.NewCluster(t, exampleZone)
	process.Sign("example.", dnssec.NSEC3)
	process.GetSnapshot = func(kv.Key) kv.SnapshotID { return testSnapshot }
	resolver := process.NewResolver()
	requireTTL := func(now int64, expected uint32) (expiry int64) {
		records, err := resolveWithDNSSEC(t, resolver, "www.example.", dns.TypeA, now)
		require.NoError(t, err)
		require.Len(t, records, 2)
		require.Equal(t, []uint32{expected, expected}, []uint32{records[0].Header().Ttl, records[1].Header().Ttl})
		return int64(records[1].(*dns.RRSIG).Expiration)
	}
	expiry := requireTTL(time.Now().Unix(), 30)
	requireTTL(expiry-7, 7)
	_, err := resolveWithDNSSEC(t, resolver, "www.example.", dns.TypeA, expiry)
	require.ErrorIs(t, err, query.ErrSignatureExpired)
}

// A cell keeps the last value of a primary whose group has no quorum.
func TestRenewedMirrorReplacesAReadablePrimary(t *testing.T) { synctest.Test(t, testRenewedMirror) }

func testRenewedMirror(t *testing.T) {
	defer time.Sleep(time.Minute) // The background work ends.
	process := querytest.NewCluster(t, exampleZone)
	process.Sign("example.", dnssec.NSEC3)
	served := process.Catalog.GetState().ListZones()[0]
	require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), served))
	mirroredKeys, err := process.Coordinator.ListMirroredKeys(t.Context(), served)
	require.NoError(t, err)
	time.Sleep(25 * time.Hour)
	for _, item := range process.Store.ListItems(served.ID) {
		isRenewed := true
		for _, key := range mirroredKeys {
			// The first mirror is in an unavailable shard too.
			isRenewed = isRenewed && item.Key != key && item.Key != mirror.ListKeys(key)[0]
		}
		if isRenewed {
			require.NoError(t, process.Coordinator.RenewValue(t.Context(), item.Key))
		}
	}
	for name, recordType := range map[string]uint16{"example.": dns.TypeDNSKEY, "absent.example.": dns.TypeA, "www.example.": dns.TypeTXT} {
		resolver, start := process.NewResolver(), time.Now().Unix()
		// The later lookups use the caches, and outlast a comparison.
		for now := start; now < start+25; now++ {
			records, err := resolveWithDNSSEC(t, resolver, name, recordType, now)
			require.NoError(t, err)
			signatureCount := 0
			for _, record := range records {
				if signature, isSignature := record.(*dns.RRSIG); isSignature {
					signatureCount++
					require.Greater(t, int64(signature.Expiration), now, "%s after %d s: %s", name, now-start, signature)
				}
			}
			require.Positive(t, signatureCount)
		}
	}
}

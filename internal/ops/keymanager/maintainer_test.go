package keymanager

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestConcurrentRenewalsGetSeparateRangesOfNames(t *testing.T) {
	var expected [][]byte
	for index := range 1000 {
		expected = append(expected, []byte(catalogtest.ParseName(t, fmt.Sprintf("host%d.parent%03d.example.", index%10, index/10))))
	}
	shuffled := slices.Clone(expected)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	parts := divideNames(shuffled, []byte("\x07example\x00"))
	require.Len(t, parts, concurrentRenewalCount)
	require.Equal(t, expected, slices.Concat(parts...))
}

func TestRenewalIsPacedUntilItIsAScanIntervalLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := querytest.NewCluster(t, "example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\nexample. 300 NS ns.invalid.\n")
		process.Sign("example.", dnssec.NSEC)
		apex := []byte(catalogtest.ParseName(t, "example."))
		served := process.Catalog.GetState().Route(apex).Zone
		process.Transfer.GetLateness = func() time.Duration { return time.Millisecond }
		maintainer := &Maintainer{Manager: Manager{Zones: process.Transfer}, Coordinator: process.Coordinator}
		due := &dueSignatures{names: slices.Repeat([][]byte{apex}, 2*namesPerRenewal)}
		measureRenewal := func(intervalCount int64) time.Duration {
			start, now := time.Now(), served.Signing.ScannedAt+intervalCount*dnssec.GetScanIntervalSeconds(served.Signing.Policy)
			require.NoError(t, maintainer.renewDue(t.Context(), served, due, now))
			return time.Since(start)
		}
		const pause = 10 * namesPerRenewal * signingDuration
		require.Greater(t, measureRenewal(1), pause)
		require.Less(t, measureRenewal(3), pause)
	})
}

// offsetSigners has a clock that is offsetSeconds ahead.
type offsetSigners struct {
	Signers
	signer        dnssec.Signer
	offsetSeconds int64
}

func (s offsetSigners) GetTime(context.Context) (int64, error) {
	return time.Now().Unix() + s.offsetSeconds, nil
}

func (s offsetSigners) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	return s.signer.Sign(ctx, apex, key, messages)
}

// GenerateKey returns the DNSKEY data of a pending ZSK, which signs nothing.
func (offsetSigners) GenerateKey(_ context.Context, _ []byte, keyType signer.KeyType, _ bool) ([]byte, error) {
	return append([]byte{1, 0, 3, keyType.Algorithm}, make([]byte, 64)...), nil
}

// Only the names in the batch of an unreadable stripe may stay due.
func TestPassContinuesAfterAFailedRenewal(t *testing.T) {
	for _, failedName := range []string{"example.", "host1.example."} {
		process := querytest.NewCluster(t, "$ORIGIN example.\n$TTL 300\n@ SOA ns.invalid. hostmaster 1 7200 3600 1209600 300\n@ NS ns.invalid.\n"+
			fmt.Sprintf("$GENERATE 1-%d host$ A 192.0.2.1\n", concurrentRenewalCount*(namesPerRenewal+8)))
		process.Sign("example.", dnssec.NSEC)
		failedKey := process.GetKey(failedName)
		served := process.Catalog.GetState().FindZoneByID(failedKey.Zone())
		signers := offsetSigners{signer: process.Transfer.Signer, offsetSeconds: served.Signing.Policy.ValiditySeconds}
		maintainer := &Maintainer{
			Manager:     Manager{Zones: process.Transfer, Signers: signers},
			Coordinator: update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: signers}),
		}
		process.Store.ReadHook = func(key kv.Key) error {
			if key == failedKey {
				return kv.ErrNoQuorum
			}
			return nil
		}
		require.ErrorIs(t, maintainer.runPass(t.Context(), served.ID, true), kv.ErrNoQuorum)
		keys, err := dnssec.NewKeys(t.Context(), signers, served.Layout.Apex, served.Signing)
		require.NoError(t, err)
		_, due, err := maintainer.scanZone(t.Context(), served, keys, nil)
		require.NoError(t, err)
		require.Equal(t, namesPerRenewal, len(due.names), failedName) //nolint:testifylint // Len would print every name.
	}
}

// A signature of the old validity that the scan misses would expire before the next scan is due.
func TestLongerValidityIsPublishedAndThenScannedTwice(t *testing.T) {
	process := querytest.NewCluster(t, "example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\nexample. 300 NS ns.invalid.\n")
	process.Sign("example.", dnssec.NSEC)
	key, signers := process.GetKey("example."), offsetSigners{signer: process.Transfer.Signer}
	maintainer := &Maintainer{Manager: Manager{Zones: process.Transfer, Signers: signers}, Coordinator: process.Coordinator}
	getZone := func() *catalog.Zone { return process.Catalog.GetState().FindZoneByID(key.Zone()) }
	require.NoError(t, maintainer.SetPolicy(t.Context(), getZone().Name, func(policy *catalog.SigningPolicy) error {
		policy.ValiditySeconds *= 20
		return nil
	}))

	// This pass fails before its last step, which also publishes the catalog.
	process.Store.ReadHook = func(readKey kv.Key) error {
		if readKey == key {
			return kv.ErrNoQuorum
		}
		return nil
	}
	require.ErrorIs(t, maintainer.runPass(t.Context(), key.Zone(), true), kv.ErrNoQuorum)
	process.Store.ReadHook = nil
	results, err := process.Store.Read(t.Context(), key)
	require.NoError(t, err)
	require.GreaterOrEqual(t, results[0].CatalogVersion, getZone().Signing.Version)

	for _, isDueAgain := range []bool{true, false} {
		require.NoError(t, maintainer.runPass(t.Context(), key.Zone(), true))
		require.Equal(t, isDueAgain, isPassDue(getZone(), time.Now().Unix()))
	}
}

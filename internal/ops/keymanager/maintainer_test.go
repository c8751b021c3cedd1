package keymanager

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
)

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

// A signature of the old validity that the scan misses would expire before the next scan is due.
func TestLongerValidityIsPublishedAndThenScannedTwice(t *testing.T) {
	process := querytest.NewCluster(t, "example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\nexample. 300 NS ns.invalid.\n")
	process.Sign("example.", dnssec.NSEC)
	key, signers := process.GetKey("example."), offsetSigners{signer: process.Transfer.Signer}
	maintainer := &Maintainer{Manager: Manager{Zones: process.Transfer, Signers: signers}, Coordinator: process.Coordinator}
	getZone := func() *catalog.Zone { return process.Catalog.GetState().FindZoneByID(key.Zone()) }
	require.NoError(t, maintainer.SetPolicy(t.Context(), getZone().Name, func(policy *zonekeys.SigningPolicy) error {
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

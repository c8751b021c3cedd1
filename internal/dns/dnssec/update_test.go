package dnssec_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
)

// The cached catalog of one front end still has the zone as signed elsewhere when the cluster has taken over the signing.
func TestOutdatedCatalogRefusesNoUpdateAfterSigning(t *testing.T) {
	const change = "add new.example. 60 A 192.0.2.1"
	var presigned strings.Builder
	require.NoError(t, newSignedCluster(t, dnssec.NSEC3, 1).Transfer.ExportText(t.Context(), apex, &presigned))
	admin := querytest.NewCluster(t, presigned.String())
	outdated := admin.NewProcess()
	require.Equal(t, dns.RcodeRefused, outdated.TryUpdate(origin, change))
	admin.Sign(origin, dnssec.NSEC3)
	require.Nil(t, outdated.Catalog.GetState().FindZone(catalog.Name(apex)).Signing)
	outdated.Update(origin, change)
}

// aheadSigner stands for a metadata group most of whose clocks are a day ahead.
type aheadSigner struct{ dnssec.TimedSigner }

func (aheadSigner) GetTime(context.Context) (int64, error) {
	return time.Now().AddDate(0, 0, 1).Unix(), nil
}

func TestWrongClockLeavesNoInvalidSignature(t *testing.T) {
	const name = "new.example."
	process := newSignedCluster(t, dnssec.NSEC3, 1)
	isValidNow := func() bool {
		process.Coordinator.WaitForCleanups()
		response, err := resolveWithDO(t.Context(), process.NewResolver(), name, dns.TypeA, 1)
		require.NoError(t, err)
		return response.Answer[len(response.Answer)-1].(*dns.RRSIG).ValidityPeriod(time.Now())
	}
	correct, getTomorrow := process.Coordinator, func() time.Time { return time.Now().AddDate(0, 0, 1) }
	process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: process.Transfer.Signer, Now: getTomorrow})
	process.Update(origin, "add new.example. 60 A 192.0.2.1")
	require.True(t, isValidNow(), "the front end has dated the signature")

	process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: aheadSigner{process.Transfer.Signer}})
	process.Update(origin, "add new.example. 60 A 192.0.2.2")
	require.False(t, isValidNow())
	require.NoError(t, correct.RenewSignatures(t.Context(), process.GetKey(name).Zone(), [][]byte{append([]byte("\x03new"), apex...)}))
	require.True(t, isValidNow(), "the renewal has kept a signature from the future")
}

// hookedSigner has a fixed time, so that equal records get equal signatures. It calls onSign before each Sign.
type hookedSigner struct {
	dnssec.Signer
	now    int64
	onSign func()
}

func (s hookedSigner) GetTime(context.Context) (int64, error) { return s.now, nil }

func (s hookedSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	s.onSign()
	return s.Signer.Sign(ctx, apex, key, messages)
}

func TestVersionConditionDetectsARestoredValue(t *testing.T) {
	const name = "new.example."
	process, now := newSignedCluster(t, dnssec.NSEC3, 1), time.Now().Unix()
	newCoordinator := func(onSign func()) *update.Coordinator {
		return update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: hookedSigner{process.Transfer.Signer, now, onSign}})
	}
	setAddress := func(coordinator *update.Coordinator, address string, conditions ...update.Condition) update.Result {
		message, err := zonetest.MakeUpdate(origin, "delete "+name+" A", "add "+name+" 60 A "+address)
		require.NoError(t, err)
		packed, err := message.Pack()
		require.NoError(t, err)
		parsed, err := zone.ParseUpdate(packed)
		require.NoError(t, err)
		defer coordinator.WaitForCleanups()
		credential := process.Catalog.GetState().FindCredential(access.TSIGKey, process.Key.Name)
		return coordinator.Apply(t.Context(), update.Request{Update: parsed, Credential: credential, Conditions: conditions, NeedsStableVersions: true})
	}
	other := newCoordinator(func() {})
	makeCondition := func() update.Condition {
		written := setAddress(other, "192.0.2.1").Versions[0]
		return update.Condition{Name: written.Stripe, Version: written.Version}
	}
	require.Equal(t, dns.RcodeSuccess, setAddress(other, "192.0.2.2", makeCondition()).RCode)
	delayed := newCoordinator(sync.OnceFunc(func() {
		require.NoError(t, setAddress(other, "192.0.2.2").Err)
		require.NoError(t, setAddress(other, "192.0.2.1").Err)
	}))
	require.Equal(t, dns.RcodeNXRrset, setAddress(delayed, "192.0.2.3", makeCondition()).RCode)
}

func TestChainFollowsTheNegativeTTL(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC, 1)
	process.Update(origin, "add example. 300 SOA ns.example. hostmaster.example. 100 7200 3600 1209600 30")
	served := process.Catalog.GetState().FindZone(catalog.Name(apex))
	readSOA := func(ctx context.Context) (zone.SOA, error) { return process.Transfer.ReadSOA(ctx, served) }
	require.NoError(t, process.Catalog.CacheSOA(t.Context(), served.ID, readSOA))
	require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), served.ID, [][]byte{append([]byte("\x02ns"), apex...)}))
	require.Contains(t, strings.Join(exportVerified(t, process), "\n"), "\nns.example.\t30\tIN\tNSEC\t")
}

package keymanager

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	smallZone    = "example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\nexample. 300 NS ns.invalid.\n"
	smallApex    = catalog.Name("\x07example\x00")
	secondsInDay = 24 * 3600
)

// generatingSigners creates distinct keys, which sign nothing.
type generatingSigners struct{ *offsetSigners }

func (generatingSigners) GenerateKey(_ context.Context, _ []byte, keyType signer.KeyType, isKSK bool) ([]byte, error) {
	key, err := signer.GenerateKey(keyType.Algorithm, isKSK)
	if err != nil {
		return nil, err
	}
	return key.Public, nil
}

// newSignedZone returns the maintainer of smallZone, and the signers whose clock it uses.
func newSignedZone(t *testing.T) (*Maintainer, *offsetSigners) {
	process := querytest.NewCluster(t, smallZone)
	process.Sign("example.", dnssec.NSEC)
	signers := &offsetSigners{signer: process.Transfer.Signer}
	return &Maintainer{Manager: Manager{Zones: process.Transfer, Signers: generatingSigners{signers}}, Coordinator: process.Coordinator}, signers
}

func TestZSKLifetimeChangeKeepsTheRollover(t *testing.T) {
	maintainer, signers := newSignedZone(t)
	getZone := func() *catalog.Zone { return maintainer.Zones.Catalog.GetState().FindZone(smallApex) }
	getDueTime := func() int64 {
		return getZone().Signing.Keys[dnssec.FindKey(getZone().Signing, false, zonekeys.KeyPending)].DueAt
	}
	setLifetime := func(dayCount int64) {
		require.NoError(t, maintainer.SetPolicy(t.Context(), smallApex, func(policy *zonekeys.SigningPolicy) error {
			policy.ZSKLifetimeSeconds = dayCount * secondsInDay
			return nil
		}))
	}
	setLifetime(90)
	require.NoError(t, maintainer.runPass(t.Context(), getZone().ID, true))
	dueAt := getDueTime()
	require.Greater(t, dueAt, time.Now().Unix())

	signers.offsetSeconds = 80 * secondsInDay
	setLifetime(30)
	require.Equal(t, dueAt-60*secondsInDay, getDueTime(), "the lifetime counts from the same time")

	require.NoError(t, maintainer.RollZSK(t.Context(), smallApex, RollOptions{}))
	for _, dayCount := range []int64{20, 0, 90} {
		setLifetime(dayCount)
		require.Zero(t, getDueTime(), "a requested rollover is due at once")
	}
}

func TestImportDoesNotRestartTheWaitOfARollover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maintainer, _ := newSignedZone(t)
		getZone := func() *catalog.Zone { return maintainer.Zones.Catalog.GetState().FindZone(smallApex) }
		signing := getZone().Signing.Clone()
		published := zonekeys.SigningKey{State: zonekeys.KeyPublished}
		require.NoError(t, maintainer.addKey(t.Context(), []byte(smallApex), signing, getKeyType(signing, false), published))
		dnssec.SetCompletionTime(signing, time.Now().Unix())
		require.NoError(t, maintainer.Zones.Catalog.SetSigning(t.Context(), getZone().ID, signing))
		dueAt := time.Unix(dnssec.ListSteps(signing)[0].DueAt, 0)

		time.Sleep(time.Until(dueAt) + time.Second)
		_, err := maintainer.Zones.Import(t.Context(), zoneio.FromReader(strings.NewReader(smallZone)), zoneio.Options{Replace: true})
		require.NoError(t, err)
		step := findDueStep([]byte(smallApex), getZone().Signing, time.Now().Unix())
		require.NotNil(t, step)
		require.Contains(t, step.Description, "sign with ZSK")
	})
}

// unavailableSigners cannot store a new key.
type unavailableSigners struct{ *offsetSigners }

func (unavailableSigners) GenerateKey(context.Context, []byte, signer.KeyType, bool) ([]byte, error) {
	return nil, kv.ErrNoQuorum
}

func TestPassIsRecordedWithoutANewKey(t *testing.T) {
	maintainer, signers := newSignedZone(t)
	getZone := func() *catalog.Zone { return maintainer.Zones.Catalog.GetState().FindZone(smallApex) }
	maintainer.Signers, maintainer.Logger = unavailableSigners{signers}, slog.New(slog.DiscardHandler)
	signers.offsetSeconds = dnssec.GetScanIntervalSeconds(getZone().Signing.Policy)
	require.NoError(t, maintainer.runPass(t.Context(), getZone().ID, true))
	require.False(t, isPassDue(getZone(), time.Now().Unix()+signers.offsetSeconds))
	require.Negative(t, dnssec.FindKey(getZone().Signing, false, zonekeys.KeyPending))

	maintainer.Signers = generatingSigners{signers}
	require.NoError(t, maintainer.runPass(t.Context(), getZone().ID, false))
	require.Positive(t, dnssec.FindKey(getZone().Signing, false, zonekeys.KeyPending))
}

func TestNewKSKRemovesTheOnlineStandbyKey(t *testing.T) {
	maintainer, _ := newSignedZone(t)
	getSigning := func() *zonekeys.Signing { return maintainer.Zones.Catalog.GetState().FindZone(smallApex).Signing }
	require.NoError(t, maintainer.AddStandbyKSK(t.Context(), smallApex, nil))
	standby := getSigning().Keys[dnssec.FindKey(getSigning(), true, zonekeys.KeyStandby)].Data
	require.NoError(t, maintainer.RollKSK(t.Context(), smallApex, RollOptions{NeedsNewKey: true}))
	require.False(t, getSigning().HasKey(standby))
	require.Positive(t, dnssec.FindKey(getSigning(), true, zonekeys.KeyPending))
}

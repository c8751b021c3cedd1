package verify

import (
	"crypto"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/benchtest"
	"github.com/stripedns/stripedns/internal/bench/registry"
)

func TestCreatedNameExistsBetweenItsUpdates(t *testing.T) {
	const index = registry.FirstCreatedIndex
	base := newTestChecker(t)
	checker := NewChecker(base.zone.WithCreatedNames(testRun), base.history)
	creation := checker.history.BeginUpdate(1, index)
	present := packMessage(t, benchtest.BuildResponse(checker.zone, index, creation.Changes[0].Stamp()))
	absent := packMessage(t, benchtest.BuildResponse(base.zone, index, original))

	require.NoError(t, checker.CheckResponse(index, absent, Interval{2, 3}))
	require.NoError(t, checker.history.ConfirmUpdate(creation, 4))
	require.ErrorIs(t, checker.CheckResponse(index, absent, Interval{5, 6}), ErrUnwritten)
	require.NoError(t, checker.CheckResponse(index, present, Interval{5, 6}))
	require.True(t, checker.history.BeginUpdate(7, index).Changes[0].IsDeletion())
	require.NoError(t, checker.CheckResponse(index, absent, Interval{8, 9}))
	require.ErrorIs(t, checker.CheckResponse(index, present, Interval{10, 11}), ErrStale)
}

func TestMissingSiblingGlueIsCounted(t *testing.T) {
	checker := newTestChecker(t)
	index := findIndex(checker.zone, registry.SiblingDelegation)
	response := benchtest.BuildResponse(checker.zone, index, original)
	require.NoError(t, checker.CheckResponse(index, packMessage(t, response), Interval{1, 2}))
	response.Extra = nil
	require.NoError(t, checker.CheckResponse(index, packMessage(t, response), Interval{1, 2}))
	require.Equal(t, []uint64{2, 1}, []uint64{checker.SiblingReferralCount, checker.MissingGlueCount})
}

func TestCheckSignatures(t *testing.T) {
	header := dns.RR_Header{Name: "test.", Rrtype: dns.TypeTXT, Class: dns.ClassINET}
	key := &dns.DNSKEY{Hdr: header, Flags: dns.ZONE, Protocol: 3, Algorithm: dns.ED25519}
	private, err := key.Generate(256)
	require.NoError(t, err)
	text := &dns.TXT{Hdr: header, Txt: []string{"signed"}}
	signature := &dns.RRSIG{Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: header.Name, Inception: 1000, Expiration: 2000}
	require.NoError(t, signature.Sign(private.(crypto.Signer), []dns.RR{text}))
	checkAt := func(seconds int64) error {
		_, err := CheckSignatures(packMessage(t, &dns.Msg{Answer: []dns.RR{text, signature}}), []*dns.DNSKEY{key}, time.Unix(seconds, 0))
		return err
	}
	require.NoError(t, checkAt(1500))
	require.ErrorIs(t, checkAt(2500), ErrUnwritten)
	text.Txt[0] = "changed"
	require.ErrorIs(t, checkAt(1500), ErrUnwritten)
}

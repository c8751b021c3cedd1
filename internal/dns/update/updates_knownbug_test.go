//go:build knownbugs

package update

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

// The second client's message is the same bytes as the first's, and arrives as late as a retransmission.
func TestKnownBugJ3DelayedEqualUpdateIsAcknowledged(t *testing.T) {
	f := newFixture(t)
	send := func(receivedAt int64) int {
		front, idempotencyKey := f.startFrontEnd(), kv.IdempotencyKey{Fingerprint: 1, Expiry: 3900, ReceivedAt: receivedAt}
		update := parseUpdate(t, append([]string{`yxrrset a TXT "0"`}, setText("1", "a")...)...)
		result, _ := front.Execute(t.Context(), Request{Update: update, Credential: front.credential, IdempotencyKey: idempotencyKey})
		return result.RCode
	}
	require.Equal(t, dns.RcodeSuccess, send(3600))
	require.NotEqual(t, dns.RcodeSuccess, send(3600+minRetransmissionSeconds))
}

// One client sends its message twice within a second. The inputs equal those of TestEqualConditionalUpdatesAreNotBothAcknowledged.
func TestKnownBugN178EarlyCopyGetsNoResult(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		front, idempotencyKey := f.startFrontEnd(), kv.IdempotencyKey{Fingerprint: 1, Expiry: 3900, ReceivedAt: 3600}
		update := parseUpdate(t, append([]string{`yxrrset a TXT "0"`}, setText("1", "a")...)...)
		result, _ := front.Execute(t.Context(), Request{Update: update, Credential: front.credential, IdempotencyKey: idempotencyKey})
		require.Equal(t, dns.RcodeSuccess, result.RCode)
	}
}

func TestKnownBugN18FailedUpdateOutdatesAVersion(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	written, _ := f.execute(front, setText("1", "a")...)
	f.requireRCode(front, dns.RcodeNameError, append(setText("2", "a"), "yxdomain absent")...)
	conditions := []Condition{{Name: []byte(catalogtest.ParseName(t, "a.test.")), Version: written.Version}}
	result, _ := front.Execute(t.Context(), Request{Update: parseUpdate(t, setText("3", "a")...), Credential: front.credential, Conditions: conditions})
	require.NoError(t, result.Err)
}

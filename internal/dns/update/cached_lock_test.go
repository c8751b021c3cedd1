package update

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestRepeatedPrerequisiteTakesOneWrite(t *testing.T) {
	f := newFixture(t)
	front, label, writeCount := f.startFrontEnd(), f.findLabelInShard(1), 0
	front.view.WriteHook = func(kv.Write) kvtest.Fault { writeCount++; return kvtest.NoFault }
	// The cleanups do not run, so the cached lock stays until it is aborted or swept.
	register := func(text string, expectedRCode int, prerequisites ...string) Result {
		writeCount = 0
		result, _ := f.execute(front, append(setText(text, label), append(prerequisites, "yxrrset a TXT")...)...)
		require.Equal(t, expectedRCode, result.RCode, result.Reason)
		return result
	}
	for index := range 4 {
		result := register(fmt.Sprint(index), dns.RcodeSuccess)
		require.True(t, index < 2 || writeCount == 1, "update %d took %d writes", index, writeCount)
		_, version := f.readText(f.store, label)
		require.EqualValues(t, version, result.Version.Index)
	}
	register("4", dns.RcodeYXDomain, "nxdomain "+label)
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, "delete a")
	register("5", dns.RcodeNXRrset)
	f.requireText("3", label)
	f.sweep()
	require.Zero(t, f.countGarbage())
}

// Two updates with the same content, ID and second of signing are the same bytes.
func TestCopyUnderAnAbortedCachedLockIsNotAcknowledgedWithoutItsChange(t *testing.T) {
	f := newFixture(t)
	front, other, label := f.startFrontEnd(), f.startFrontEnd(), f.findLabelInShard(1)
	register := func(text string) int {
		idempotencyKey := kv.IdempotencyKey{Fingerprint: uint64(text[0]), Expiry: 3900, ReceivedAt: f.getTime().Unix()}
		update := parseUpdate(f, append(setText(text, label), "yxrrset a TXT")...)
		result, _ := front.Execute(f.Context(), Request{Update: update, Credential: front.credential, IdempotencyKey: idempotencyKey})
		return result.RCode
	}
	f.requireRCode(front, dns.RcodeSuccess, append(setText("1", label), "yxrrset a TXT")...)
	for _, text := range []string{"2", "3"} {
		require.Equal(t, dns.RcodeSuccess, register(text))
	}
	require.NotZero(t, front.Counters.CachedLockWrites.Load())
	f.requireRCode(other, dns.RcodeSuccess, setText("4", label)...)
	f.requireRCode(other, dns.RcodeSuccess, setText("1", "a")...)
	require.Equal(t, dns.RcodeServerFailure, register("3"))
	f.requireText("4", label)
}

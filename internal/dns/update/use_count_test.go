package update

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// executeIfAbsent performs an update and its cleanup, on the condition that label has the version 0.count. It returns the RCODE.
func (f *fixture) executeIfAbsent(front *frontEnd, label string, count uint64, commands ...string) int {
	condition := Condition{Name: []byte(catalogtest.ParseName(f, label+"."+testOrigin)), Version: dnswire.Version{Index: count}}
	result, cleanup := front.Execute(f.Context(), Request{Update: parseUpdate(f, commands...), Credential: front.credential, Conditions: []Condition{condition}})
	if cleanup != nil {
		f.requireSuccess(cleanup(f.Context()))
	}
	return result.RCode
}

func TestRetryOfACreationIsNotAppliedAfterADeletion(t *testing.T) {
	for name, labels := range map[string][]string{"one stripe": {"new"}, "two stripes": {"new", "other"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			front := f.startFrontEnd()
			for count := range uint64(3) {
				require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(front, "new", count+1, setText("1", labels...)...))
				require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(front, "new", count, setText("1", labels...)...))
				require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(front, "new", count+1, setText("2", labels...)...))
				f.requireRCode(front, dns.RcodeSuccess, "delete new", "delete other")
				require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(front, "new", count, setText("1", labels...)...))
				f.requireText("", labels...)
			}
			texts, err := f.exportTexts(front)
			require.NoError(t, err)
			require.Len(t, texts, 3)
			require.Zero(t, f.countGarbage())
		})
	}
}

func TestRetryOfACreationIsNotAppliedAfterASplit(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(f.startFrontEnd(), "new.sub", 0, setText("1", "new.sub")...))
	for index := 0; !f.isSplit(); index++ {
		f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText(longText, fmt.Sprintf("n%d.sub", index))...)
	}
	for count := range uint64(2) {
		f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, "delete new.sub")
		require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(f.startFrontEnd(), "new.sub", count, setText("1", "new.sub")...))
		require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(f.startFrontEnd(), "new.sub", count+1, setText("1", "new.sub")...))
	}
}

func TestRetryIsNotAppliedIfItsConditionIsOnANameThatStaysAbsent(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(front, "absent", 0, setText("1", "a")...))
	f.requireRCode(front, dns.RcodeSuccess, setText("2", "a")...)
	require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(front, "absent", 0, setText("1", "a")...))
}

// The first attempt has read the count, and takes its locks only after the retry and the deletion.
func TestDelayedCreationIsNotAppliedAfterItsRetry(t *testing.T) {
	f := newFixture(t)
	delayed, other := f.startFrontEnd(), f.startFrontEnd()
	runBeforeWrite(delayed, 1, func() {
		require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(other, "new", 0, setText("1", "new", "other")...))
		f.requireRCode(other, dns.RcodeSuccess, "delete new", "delete other")
	})
	require.Equal(t, dns.RcodeNXRrset, f.executeIfAbsent(delayed, "new", 0, setText("1", "new", "other")...))
	f.requireText("", "new", "other")
}

func TestUpdateWithoutAChangeKeepsTheVersionOfAnAbsentName(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(front, "new", 0, "delete new"))
	require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(front, "new", 0, "delete new", "delete other"))
	require.Equal(t, dns.RcodeNameError, f.executeIfAbsent(front, "new", 0, append(setText("1", "new"), "yxdomain other")...))
	writeCount := 0
	front.view.WriteHook = func(kv.Write) kvtest.Fault {
		writeCount++
		return kvtest.NoFault
	}
	require.Equal(t, dns.RcodeSuccess, f.executeIfAbsent(front, "new", 0, setText("1", "new")...))
	require.Equal(t, 1, writeCount)
}

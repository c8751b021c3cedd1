package update

import (
	"context"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const (
	apexDNAMELine = "@ 60 DNAME example.net."
	addApexDNAME  = "add " + apexDNAMELine
)

var deleteTestNames = []string{"delete a", "delete b", "delete c"}

func (f *fixture) startScanningFrontEnd() *frontEnd {
	front := f.startFrontEnd()
	front.scanner = front.view
	return front
}

// executeAsClient returns the RCODE of an update with zone.Update.KeepsTransferable, and its cleanup, which may be nil.
func (f *fixture) executeAsClient(front *frontEnd, commands ...string) (int, func(context.Context) error) {
	update := parseUpdate(f, commands...)
	update.KeepsTransferable = true
	result, cleanup := front.Execute(f.Context(), Request{Update: update, Credential: front.credential})
	front.WaitForCleanups()
	return result.RCode, cleanup
}

func (f *fixture) requireRCodeAsClient(front *frontEnd, expected int, commands ...string) {
	f.Helper()
	rcode, cleanup := f.executeAsClient(front, commands...)
	require.Equal(f, dns.RcodeToString[expected], dns.RcodeToString[rcode], "%q", commands)
	if cleanup != nil {
		f.requireSuccess(cleanup(f.Context()))
	}
}

func TestApexDNAMEExcludesOtherNames(t *testing.T) {
	f := newFixture(t)
	front, other := f.startScanningFrontEnd(), f.startScanningFrontEnd()
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "add * 60 A 192.0.2.1")
	f.requireRCodeAsClient(other, dns.RcodeSuccess, setText("1", "a")...)
	f.requireRCodeAsClient(front, dns.RcodeRefused, append(deleteTestNames, addApexDNAME)...)
	f.requireRCodeAsClient(front, dns.RcodeRefused, "delete *", "delete a", "delete b", addApexDNAME)
	f.requireRCodeAsClient(front, dns.RcodeNameError, "yxdomain absent", addApexDNAME)
	require.Empty(t, front.catalog.GetState().FindZone(f.apex).Layout.FlaggedSplitRecords, "a refused update must not slow down later ones")

	f.requireRCodeAsClient(front, dns.RcodeSuccess, append(deleteTestNames, "delete *", addApexDNAME)...)
	for _, client := range []*frontEnd{other, front} {
		f.requireRCodeAsClient(client, dns.RcodeRefused, setText("1", "new")...)
		f.requireRCodeAsClient(client, dns.RcodeRefused, "add * 60 A 192.0.2.1")
		f.requireRCodeAsClient(client, dns.RcodeSuccess, "add @ 60 A 192.0.2.1", "add @ 60 DNAME example.org.")
	}
	f.requireRCodeAsClient(other, dns.RcodeSuccess, append(setText("1", "new"), "delete @ DNAME")...)
	f.requireRCodeAsClient(front, dns.RcodeSuccess, setText("1", "a")...)
	f.requireText("1", "new", "a")
	f.requireRCodeAsClient(front, dns.RcodeRefused, addApexDNAME)
}

// An import or a primary stores the record without the DNAME flag.
func TestImportedApexDNAMEExcludesNewNames(t *testing.T) {
	f := newFixture(t)
	f.importZoneText(testZone + apexDNAMELine)
	front := f.startScanningFrontEnd()
	f.requireRCodeAsClient(front, dns.RcodeRefused, setText("1", "new")...)
	f.requireRCodeAsClient(front, dns.RcodeSuccess, append(setText("1", "a"), "delete b")...)
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "delete @ DNAME")
	f.requireRCodeAsClient(front, dns.RcodeSuccess, setText("1", "new")...)
}

// requireRCode sends an update without zone.Update.KeepsTransferable, as `zone undo` does.
func TestRestoredApexDNAMEExcludesNewNames(t *testing.T) {
	f := newFixture(t)
	f.importZoneText(testZone + apexDNAMELine)
	front := f.startScanningFrontEnd()
	f.requireRCodeAsClient(front, dns.RcodeSuccess, append(deleteTestNames, "delete @ DNAME")...)
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "add www 60 A 192.0.2.1")
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, "delete www", addApexDNAME)
	f.requireRCodeAsClient(f.startScanningFrontEnd(), dns.RcodeRefused, "add first 60 A 192.0.2.2")
	f.requireRCodeAsClient(front, dns.RcodeRefused, "add second 60 A 192.0.2.2")
}

// One update runs wholly before each write of the other in turn. Its locks are either released or left behind.
func TestApexDNAMEAndConcurrentCreationExcludeEachOther(t *testing.T) {
	creation := []string{"add new 60 TXT 1"}
	for name, updates := range map[string][2][]string{
		"creation during the DNAME": {{addApexDNAME}, creation},
		"DNAME during the creation": {creation, {addApexDNAME}},
		"DNAME during two names":    {setText("1", "new", "other"), {addApexDNAME}},
	} {
		for _, setup := range [][]string{nil, {"add * 60 TXT 1", "delete *"}, {addApexDNAME, "delete @ DNAME"}} {
			for _, releasesLocks := range []bool{true, false} {
				t.Run(name, func(t *testing.T) {
					number := 1
					for interleaveClients(t, setup, updates, number, releasesLocks) {
						number++
					}
					require.Greater(t, number, 1, "the first update made no write")
				})
			}
		}
	}
}

// interleaveClients runs updates[1] before write number of updates[0], and requires that one succeeds. It reports whether there is such a write.
func interleaveClients(t *testing.T, setup []string, updates [2][]string, number int, releasesLocks bool) (isInterleaved bool) {
	f := newFixture(t)
	first, second := f.startScanningFrontEnd(), f.startScanningFrontEnd()
	f.requireRCodeAsClient(first, dns.RcodeSuccess, deleteTestNames...)
	for _, command := range setup {
		f.requireRCodeAsClient(first, dns.RcodeSuccess, command)
	}
	var secondRCode, writeCount int
	first.view.WriteHook = func(write kv.Write) (fault kvtest.Fault) {
		if write.Kind == kv.WritePublish && write.Shard > 2 {
			return fault
		}
		if writeCount++; writeCount == number {
			var cleanup func(context.Context) error
			if secondRCode, cleanup = f.executeAsClient(second, updates[1]...); cleanup != nil && releasesLocks {
				f.requireSuccess(cleanup(f.Context()))
			}
			isInterleaved = true
		}
		return fault
	}
	if firstRCode, _ := f.executeAsClient(first, updates[0]...); isInterleaved {
		require.ElementsMatch(t, []int{dns.RcodeSuccess, dns.RcodeRefused}, []int{firstRCode, secondRCode}, "write %d after %q", number, setup)
	}
	return isInterleaved
}

func TestApexWildcardCostsOneReadOfTheApex(t *testing.T) {
	f := newFixture(t)
	front := f.startScanningFrontEnd()
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "add * 60 A 192.0.2.1")
	f.requireRCodeAsClient(front, dns.RcodeSuccess, setText("1", "first")...)
	var readCount, writeCount int
	front.view.ReadHook = func(kv.Key) error { readCount++; return nil }
	front.view.WriteHook = func(kv.Write) (fault kvtest.Fault) { writeCount++; return fault }
	f.requireRCodeAsClient(front, dns.RcodeSuccess, setText("1", "second")...)
	require.Equal(t, []int{0, 1}, []int{readCount, writeCount})
}

//go:build knownbugs

package update

import (
	"testing"

	"github.com/miekg/dns"
)

// requireRCode sends an update without zone.Update.KeepsTransferable, as an import and `zone undo` store their records.
func TestKnownBugN260RestoredApexDNAMEAllowsNewNames(t *testing.T) {
	f := newFixture(t)
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, append(deleteTestNames, addApexDNAME)...)
	front := f.startScanningFrontEnd()
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "delete @ DNAME")
	f.requireRCodeAsClient(front, dns.RcodeSuccess, "add www 60 A 192.0.2.1")
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, "delete www", addApexDNAME)
	f.requireRCodeAsClient(f.startScanningFrontEnd(), dns.RcodeRefused, "add first 60 A 192.0.2.2")
	f.requireRCodeAsClient(front, dns.RcodeRefused, "add second 60 A 192.0.2.2")
}

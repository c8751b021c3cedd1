package update

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// requireClientRCode is requireRCode for an update with zone.Update.KeepsTransferable.
func (f *fixture) requireClientRCode(expected int, commands ...string) {
	f.Helper()
	front, update := f.startFrontEnd(), parseUpdate(f, commands...)
	update.KeepsTransferable = true
	result := front.Apply(f.Context(), Request{Update: update, Credential: front.credential})
	front.WaitForCleanups()
	require.Equal(f, dns.RcodeToString[expected], dns.RcodeToString[result.RCode], "%q: %s", commands, result.Reason)
}

func TestClientCannotCreateWhatKnotRejects(t *testing.T) {
	const key = "60 KEY 512 3 13 AQIDBA=="
	for _, pair := range [][2]string{
		{"lab 60 DNAME example.net.", "x.y.lab 60 A 192.0.2.1"},
		{"y.lab 60 DNAME example.net.", "*.y.lab 60 A 192.0.2.1"},
		{"lab 60 DNAME example.net.", "x.lab 60 NSEC example.net. A"},
		{"alias 60 CNAME example.net.", "alias " + key},
		{"resolver 60 RESINFO qnamemin", "resolver 60 RESINFO exterr=15"},
		{"@ 60 NSEC3PARAM 1 0 0 -", "@ 60 NSEC3PARAM 1 1 0 ab"},
	} {
		for _, records := range [][2]string{pair, {pair[1], pair[0]}} {
			f := newFixture(t)
			first, second := "add "+records[0], "add "+records[1]
			f.requireClientRCode(dns.RcodeRefused, append(setText("1", "a"), first, second)...)
			f.requireText("0", "a")
			f.requireClientRCode(dns.RcodeSuccess, first, "add z.lab2 "+key)
			f.requireClientRCode(dns.RcodeRefused, second)
			f.requireClientRCode(dns.RcodeSuccess, second, "delete "+records[0])

			// An import or a primary can store both, and a client can then change and repair the stripe.
			f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, first)
			f.requireClientRCode(dns.RcodeSuccess, "delete "+records[1], second)
			f.requireClientRCode(dns.RcodeSuccess, "delete "+records[1])
		}
	}
}

func TestClientCannotAddMoreTypesThanBINDAccepts(t *testing.T) {
	for _, format := range []string{`add shop 60 TYPE%d \# 1 00`, "add shop 60 RRSIG TYPE%d 13 2 60 20300101000000 20200101000000 1 example. AQID"} {
		f := newFixture(t)
		var additions []string
		for index := range 48 {
			additions = append(additions, fmt.Sprintf(format, 65280+index))
		}
		f.requireClientRCode(dns.RcodeRefused, additions[:46]...)
		f.requireClientRCode(dns.RcodeSuccess, append(setText("1", "below.shop"), additions[:45]...)...)
		f.requireClientRCode(dns.RcodeRefused, additions[45])

		// An import can store more, and a client can then make any change that adds no type.
		f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, additions[45], "add shop 60 A 192.0.2.1")
		f.requireClientRCode(dns.RcodeSuccess, "add shop 60 A 192.0.2.2")
		f.requireClientRCode(dns.RcodeRefused, additions[46])
		f.requireClientRCode(dns.RcodeRefused, "add shop 60 DNAME example.net.", "delete shop A")
		f.requireClientRCode(dns.RcodeSuccess, "delete shop A")
	}
}

func TestClientCannotHideTheChildrenOfASplitPoint(t *testing.T) {
	f := newFixture(t)
	labels := append(f.fillSubtree(), "new.sub")
	f.requireClientRCode(dns.RcodeSuccess, setText("1", "new.sub")...)
	require.True(t, f.isSplit())
	const addDNAME = "add sub 60 DNAME example.net."
	f.requireClientRCode(dns.RcodeRefused, addDNAME)
	for _, label := range labels {
		f.requireClientRCode(dns.RcodeSuccess, fmt.Sprint("delete ", label))
	}
	f.requireClientRCode(dns.RcodeRefused, append(setText("1", "new.sub"), addDNAME)...)
	f.requireClientRCode(dns.RcodeSuccess, addDNAME)
	f.requireClientRCode(dns.RcodeRefused, setText("1", "new.sub")...)
	f.requireClientRCode(dns.RcodeSuccess, append(setText("1", "new.sub"), "delete sub DNAME")...)
}

func TestClientCannotAddDataThatASecondaryRejects(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		recordType     uint16
		data, accepted string
		expected       int
	}{
		{dns.TypeSIG, strings.Repeat("\x00", 20), "\x00\x01" + strings.Repeat("\x00", 18), dns.RcodeFormatError},
		{dns.TypeNULL, "", "\x00", dns.RcodeRefused},
		{dns.TypeLOC, "\x01", "\x00\x12\x16\x13\x80\x00\x00\x00\x80\x00\x00\x00\x00\x98\x96\x80", dns.RcodeRefused},
	} {
		for data, expected := range map[string]int{test.data: test.expected, test.accepted: dns.RcodeSuccess} {
			front, update := f.startFrontEnd(), parseUpdate(f, "add x 60 TXT text")
			update.KeepsTransferable, update.Changes[0].Type, update.Changes[0].Data = true, test.recordType, []byte(data)
			result := front.Apply(f.Context(), Request{Update: update, Credential: front.credential})
			front.WaitForCleanups()
			require.Equal(t, expected, result.RCode, "%s %q: %s", dns.Type(test.recordType), data, result.Reason)
		}
	}
}

func TestClientCannotAnnounceAnUnknownNSEC3Algorithm(t *testing.T) {
	f := newFixture(t)
	f.requireClientRCode(dns.RcodeRefused, "add @ 60 NSEC3PARAM 2 0 0 -")
	f.requireClientRCode(dns.RcodeSuccess, "add @ 60 NSEC3PARAM 1 1 0 -", "add x 60 NSEC3PARAM 2 0 0 -", "add x 60 NSEC3PARAM 1 0 0 -")
}

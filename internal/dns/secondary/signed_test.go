package secondary

import (
	"crypto"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// newSigner returns a function that adds a signature after each record, and the signed records of the apex besides its SOA record.
func newSigner(t *testing.T) (sign func(...dns.RR) []dns.RR, apexRecords []dns.RR) {
	key := parseRecord("test. 60 DNSKEY 257 3 15 AA==").(*dns.DNSKEY)
	privateKey, now := testutil.RequireValue(key.Generate(256)).(crypto.Signer), uint32(time.Now().Unix())
	sign = func(records ...dns.RR) (signed []dns.RR) {
		for _, record := range records {
			signature := &dns.RRSIG{
				Hdr: dns.RR_Header{Ttl: 60}, Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: "test.", Inception: now - 3600, Expiration: now + 3600,
			}
			require.NoError(t, signature.Sign(privateKey, []dns.RR{record}))
			signed = append(signed, record, signature)
		}
		return signed
	}
	return sign, sign(parseRecord("test. 60 NS ns."), key, parseRecord("test. 60 NSEC test. NS SOA RRSIG NSEC DNSKEY"))
}

func (f *fixture) followWithRecords(primary netip.AddrPort, records []dns.RR) {
	var text strings.Builder
	for _, record := range records {
		fmt.Fprintln(&text, record)
	}
	// The chain of these zones has only the apex.
	options := zoneio.Options{Replace: true, AllowsBogus: true, Primary: &catalog.Primary{Addresses: []netip.AddrPort{primary}}}
	testutil.RequireValue(f.Import(f.t.Context(), zoneio.FromReader(strings.NewReader(text.String())), options))
}

func TestBogusSerialDoesNotBlockALaterOne(t *testing.T) {
	f := newFixture(t)
	sign, others := newSigner(t)
	first, third := sign(makeSOA(1, 600)), sign(makeSOA(3, 600))
	bogus := []dns.RR{makeSOA(2, 600), third[1]}
	// The incremental transfer stalls after the bogus delta, so that it is verified alone.
	f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{
		dns.TypeIXFR: slices.Concat(third[:1], first, bogus, bogus[:1]),
		dns.TypeAXFR: slices.Concat(third, others, third[:1]),
	}), slices.Concat(first, others))
	f.refreshOnce()
	soa := testutil.RequireValue(f.ReadSOA(t.Context(), f.Catalog.GetState().FindZone(f.served.Name)))
	require.EqualValues(t, 3, soa.GetSerial(0))
}

func TestOnlyACutExcusesAMissingSignature(t *testing.T) {
	for flagged, expected := range map[string]error{"*.test. 60 TXT wildcard": dnssec.ErrBogus, "test. 60 DNAME other.": nil} {
		f := newFixture(t)
		sign, others := newSigner(t)
		first, second := sign(makeSOA(1, 600)), sign(makeSOA(2, 600))
		f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{
			dns.TypeIXFR: slices.Concat(second[:1], first, second, []dns.RR{parseRecord("www.test. 60 A 192.0.2.1")}, second[:1]),
		}), slices.Concat(first, others, sign(parseRecord(flagged))))
		require.ErrorIs(t, f.tryRefresh(&followedZone{}), expected, flagged)
	}
}

// Knot DNS leaves the NSEC record of a name that becomes occluded, and its signature.
func TestSignatureOfAnOccludedNameIsIgnored(t *testing.T) {
	for flagged, expected := range map[string]error{"*.test. 60 TXT wildcard": dnssec.ErrBogus, "test. 60 DNAME other.": nil} {
		f := newFixture(t)
		sign, others := newSigner(t)
		first, second := sign(makeSOA(1, 600)), sign(makeSOA(2, 600))
		address := sign(parseRecord("www.test. 60 A 192.0.2.1"))
		f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{
			dns.TypeIXFR: slices.Concat(second[:1], first, address[1:], second, second[:1]),
		}), slices.Concat(first, others, address, sign(parseRecord(flagged), parseRecord("www.test. 60 TXT kept"))))
		require.ErrorIs(t, f.tryRefresh(&followedZone{}), expected, flagged)
	}
}

func TestSignatureOfAnOccludedNameMayOutliveItsKey(t *testing.T) {
	for flagged, expected := range map[string]error{"*.test. 60 TXT wildcard": dnssec.ErrBogus, "test. 60 DNAME other.": nil} {
		f := newFixture(t)
		signOld, oldOthers := newSigner(t)
		signNew, newOthers := newSigner(t)
		first := slices.Concat(signOld(makeSOA(1, 600), parseRecord(flagged)), oldOthers)
		second := slices.Concat(signNew(makeSOA(2, 600), parseRecord(flagged)), newOthers)
		f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{
			dns.TypeIXFR: slices.Concat(second[:1], first, second, second[:1]),
		}), slices.Concat(first, signOld(parseRecord("www.test. 60 TXT kept"))))
		require.ErrorIs(t, f.tryRefresh(&followedZone{}), expected, flagged)
	}
}

func TestFullTransferWithAnIncompleteChainKeepsTheServedSerial(t *testing.T) {
	f := newFixture(t)
	sign, others := newSigner(t)
	first, second := sign(makeSOA(1, 600)), sign(makeSOA(2, 600))
	transfer := slices.Concat(second, others, sign(parseRecord("www.test. 60 A 192.0.2.1")), second[:1])
	f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{dns.TypeIXFR: transfer, dns.TypeAXFR: transfer}), slices.Concat(first, others))
	require.ErrorContains(t, f.tryRefresh(&followedZone{}), "the NSEC chain lacks the name www.test.")
	soa := testutil.RequireValue(f.ReadSOA(t.Context(), f.Catalog.GetState().FindZone(f.served.Name)))
	require.EqualValues(t, 1, soa.GetSerial(0))
}

package dnssec_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// makeSignature assembles the signed data as RFC 4034, section 3.1.8.1 defines it. owner is apex or its wildcard.
func makeSignature(apex, owner string, recordType uint16, canonicalData string) (signature zone.Record, key []byte) {
	const ttl = 300
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key = append([]byte{1, 0, 3, dns.ED25519}, privateKey[ed25519.SeedSize:]...)
	header := append(binary.BigEndian.AppendUint16(nil, recordType), dns.ED25519, byte(dns.CountLabel(zone.FormatName([]byte(apex)))))
	header = append(binary.BigEndian.AppendUint32(header, ttl), make([]byte, 8)...)
	header = append(binary.BigEndian.AppendUint16(header, dnssec.GetKeyTag(key)), apex...)
	signed := binary.BigEndian.AppendUint16(append(slices.Clone(header), owner...), recordType)
	signed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(signed, dns.ClassINET), ttl)
	signed = append(binary.BigEndian.AppendUint16(signed, uint16(len(canonicalData))), canonicalData...)
	return zone.Record{Name: []byte(owner), Type: dns.TypeRRSIG, TTL: ttl, Data: append(header, ed25519.Sign(privateKey, signed)...)}, key
}

// verifyWildcard verifies a valid signature at the wildcard of apex.
func verifyWildcard(apex string) error {
	const data = "\x01a"
	signature, key := makeSignature(apex, "\x01*"+apex, dns.TypeTXT, data)
	return dnssec.Verify(signature, []byte(apex), key, []zone.Record{{Name: signature.Name, Type: dns.TypeTXT, TTL: signature.TTL, Data: []byte(data)}})
}

func TestVerifyAcceptsAnyByteInTheApex(t *testing.T) {
	for value := range 256 {
		if value < 'A' || value > 'Z' {
			require.NoError(t, verifyWildcard(string([]byte{2, 'a', byte(value), 0})), "byte %d", value)
		}
	}
}

func TestVerifyAcceptsTheWildcardOfTheRoot(t *testing.T) {
	require.NoError(t, verifyWildcard("\x00"))
}

func TestVerifyAgreesWithTheLibrary(t *testing.T) {
	const apex = "\x07example\x00"
	for algorithm, bitCount := range map[uint8]int{
		dns.RSASHA1: 1024, dns.RSASHA1NSEC3SHA1: 1024, dns.RSASHA256: 1024, dns.RSASHA512: 1024, dns.ECDSAP256SHA256: 256, dns.ECDSAP384SHA384: 384, dns.ED25519: 256,
	} {
		public := &dns.DNSKEY{Hdr: dns.RR_Header{Name: "example.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE, Protocol: 3, Algorithm: algorithm}
		private := testutil.RequireValue(public.Generate(bitCount)).(crypto.Signer)
		for public.KeyTag() == 0 { // The library does not sign with that tag.
			private = testutil.RequireValue(public.Generate(bitCount)).(crypto.Signer)
		}
		for _, owner := range []string{"example.", "*.example.", "a.b.example."} {
			rrs := []dns.RR{testutil.RequireValue(dns.NewRR(owner + " 60 MX 2 B.example.")), testutil.RequireValue(dns.NewRR(owner + " 60 MX 1 a.example."))}
			rrsig := &dns.RRSIG{Algorithm: algorithm, KeyTag: public.KeyTag(), SignerName: "example."}
			require.NoError(t, rrsig.Sign(private, rrs))
			convert := func(rr dns.RR) zone.Record { return testutil.RequireValue(zone.NewRecord(rr)) }
			signature, key, rrset := convert(rrsig), convert(public).Data, []zone.Record{convert(rrs[0]), convert(rrs[1])}
			verify := func() error { return dnssec.Verify(signature, []byte(apex), key, rrset) }
			require.NoError(t, verify(), "algorithm %d at %s", algorithm, owner)
			require.Error(t, dnssec.Verify(signature, []byte(apex), key, rrset[:1]))
			require.Error(t, dnssec.Verify(signature, []byte("\x00"), key, rrset))
			for _, data := range [][]byte{signature.Data, key, rrset[0].Data[:2]} {
				for index := range data {
					data[index] ^= 1
					require.Error(t, verify(), "algorithm %d with a change of byte %d of %x", algorithm, index, data)
					data[index] ^= 1
				}
			}
			for size := range len(signature.Data) {
				truncated := zone.Record{Name: signature.Name, Type: dns.TypeRRSIG, Data: signature.Data[:size]}
				require.Error(t, dnssec.Verify(truncated, []byte(apex), key, rrset))
			}
			signature.Data = bytes.Replace(signature.Data, []byte(apex), []byte("\x07EXAMPLE\x00"), 1)
			rrset[0].TTL++
			require.NoError(t, verify(), "the signature covers the original TTL and the signer's name in lower case")
		}
	}
}

func TestVerifyAcceptsSignaturesOverAnyRecordData(t *testing.T) {
	const apex = "\x07example\x00"
	for name, test := range map[string]struct {
		recordType          uint16
		data, canonicalData string
	}{
		"CAA with a backslash":     {dns.TypeCAA, "\x00\x05issuea\\b", "\x00\x05issuea\\b"},
		"URI with a backslash":     {dns.TypeURI, "\x00\x01\x00\x01a\\b", "\x00\x01\x00\x01a\\b"},
		"ISDN without subaddress":  {dns.TypeISDN, "\x03150", "\x03150"},
		"AMTRELAY with discovery":  {dns.TypeAMTRELAY, "\x0a\x81\xc0\x00\x02\x01", "\x0a\x81\xc0\x00\x02\x01"},
		"NXT with upper-case name": {dns.TypeNXT, "\x01A\x00\x40", "\x01a\x00\x40"},
		"MX with upper-case name":  {dns.TypeMX, "\x00\x01\x01A\x00", "\x00\x01\x01a\x00"},
	} {
		signature, key := makeSignature(apex, apex, test.recordType, test.canonicalData)
		rrset := []zone.Record{{Name: []byte(apex), Type: test.recordType, TTL: signature.TTL, Data: []byte(test.data)}}
		if err := dnssec.Verify(signature, []byte(apex), key, rrset); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		rrset[0].Data[1] ^= 2
		require.Error(t, dnssec.Verify(signature, []byte(apex), key, rrset), name)
	}
}

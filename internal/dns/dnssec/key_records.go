package dnssec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// KeyHeaderSize covers the flags, the protocol and the algorithm, which precede the public key in a DNSKEY record.
const KeyHeaderSize = 4

// HasFlag reports whether the DNSKEY record with this data has a flag such as dns.SEP.
func HasFlag(key []byte, flag uint16) bool { return binary.BigEndian.Uint16(key)&flag != 0 }

// IsRSA reports whether algorithm is one of RSA.
func IsRSA(algorithm uint8) bool {
	return algorithm == dns.RSASHA1 || algorithm == dns.RSASHA1NSEC3SHA1 || algorithm == dns.RSASHA256 || algorithm == dns.RSASHA512
}

// parseRSAKey implements RFC 3110, section 2. It returns zeros for a malformed key.
func parseRSAKey(key []byte) (exponent, modulus *big.Int) {
	input := cryptobyte.String(key[KeyHeaderSize:])
	var field cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&field) || len(field) == 0 && !input.ReadUint16LengthPrefixed(&field) {
		return new(big.Int), new(big.Int)
	}
	return new(big.Int).SetBytes(field), new(big.Int).SetBytes(input)
}

// GetBitCount returns the size of the key in the DNSKEY record with this data.
func GetBitCount(key []byte) int {
	switch algorithm := GetAlgorithm(key); {
	case IsRSA(algorithm):
		_, modulus := parseRSAKey(key)
		return modulus.BitLen()
	case algorithm == dns.ECDSAP256SHA256 || algorithm == dns.ECDSAP384SHA384:
		return 8 * len(key[KeyHeaderSize:]) / 2
	default:
		return 8 * len(key[KeyHeaderSize:])
	}
}

// MakeDS returns the SHA-256 DS record of a key (RFC 4509).
func MakeDS(apex, key []byte, ttl uint32) zone.Record {
	digest := sha256.Sum256(slices.Concat(apex, key))
	data := append(binary.BigEndian.AppendUint16(nil, GetKeyTag(key)), GetAlgorithm(key), dns.SHA256)
	return zone.Record{Name: apex, Type: dns.TypeDS, TTL: ttl, Data: append(data, digest[:]...)}
}

// listEntryKeys returns the keys that the parent should refer to: the ready KSK or else the active ones, and the KSKs of
// other operators. Of the zone's own, those with the SEP flag suffice.
func listEntryKeys(signing *zonekeys.Signing) [][]byte {
	listKSKs := func(state zonekeys.KeyState) (keys [][]byte) {
		for _, key := range signing.Keys {
			if key.IsKSK && key.State == state {
				keys = append(keys, key.Data)
			}
		}
		return keys
	}
	keys := listKSKs(zonekeys.KeyReady)
	if len(keys) == 0 {
		keys = listKSKs(zonekeys.KeyActive)
	}
	if slices.ContainsFunc(keys, func(key []byte) bool { return HasFlag(key, dns.SEP) }) {
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return !HasFlag(key, dns.SEP) })
	}
	return append(keys, listKSKs(zonekeys.KeyForeign)...)
}

// ListDS returns the DS records that the parent should have.
func ListDS(signing *zonekeys.Signing, apex []byte) (records []zone.Record) {
	for _, key := range listEntryKeys(signing) {
		records = append(records, MakeDS(apex, key, signing.KeyTTL))
	}
	return records
}

// ListKeyRecords returns the DNSKEY, CDS and CDNSKEY records of the apex, sorted.
func ListKeyRecords(signing *zonekeys.Signing, apex []byte) (records []zone.Record) {
	addRecord := func(recordType uint16, data []byte) {
		records = append(records, zone.Record{Name: apex, Type: recordType, TTL: signing.KeyTTL, Data: data})
	}
	for _, key := range signing.Keys {
		if key.IsPublished() {
			addRecord(dns.TypeDNSKEY, key.Data)
		}
	}
	if signing.Policy.CDS == zonekeys.CDSDelete {
		addRecord(dns.TypeCDS, []byte{0, 0, 0, 0, 0})
		addRecord(dns.TypeCDNSKEY, []byte{0, 0, 3, 0, 0})
	} else if signing.Policy.CDS == zonekeys.CDSAlways || FindKey(signing, true, zonekeys.KeyReady) >= 0 {
		for _, key := range listEntryKeys(signing) {
			addRecord(dns.TypeCDS, MakeDS(apex, key, 0).Data)
			addRecord(dns.TypeCDNSKEY, key)
		}
	}
	sortRecords(records)
	// A combined signing key is listed once for each role.
	return slices.CompactFunc(records, func(a, b zone.Record) bool { return a.Type == b.Type && bytes.Equal(a.Data, b.Data) })
}

package dnssec

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// IsSEP reports whether the data of a DNSKEY record has the SEP flag and is not revoked.
func IsSEP(key []byte) bool { return HasFlag(key, dns.SEP) && !HasFlag(key, dns.REVOKE) }

// ListSigningKSKs returns the data of the keys that sign the DNSKEY RRset in the records of an apex stripe.
func ListSigningKSKs(records []zone.Record, apex []byte) (keys [][]byte) {
	signatures := ListSignatures(records, apex, dns.TypeDNSKEY)
	for _, record := range records {
		if record.Type == dns.TypeDNSKEY && len(record.Name) == len(apex) && HasSignatureOf(signatures, record.Data) {
			keys = append(keys, slices.Clone(record.Data))
		}
	}
	return keys
}

// ListEntryKeys returns those of ListSigningKSKs to which the parent should refer: the SEP keys, if there is one.
func ListEntryKeys(records []zone.Record, apex []byte) [][]byte {
	keys := ListSigningKSKs(records, apex)
	if slices.ContainsFunc(keys, IsSEP) {
		return slices.DeleteFunc(keys, func(key []byte) bool { return !IsSEP(key) })
	}
	return keys
}

// ListLastingKSKs returns the data of the KSKs that sign the DNSKEY RRset, and that no rollover is about to remove.
func ListLastingKSKs(signing *zonekeys.Signing) (keys [][]byte) {
	for _, key := range signing.Keys {
		if key.IsKSK && key.IsSigning() && key.State != zonekeys.KeyRetired {
			keys = append(keys, key.Data)
		}
	}
	return keys
}

// MatchesDS reports whether a DS record refers to the DNSKEY record with the data key. For an unknown digest type, it
// compares only the key tag and the algorithm.
func MatchesDS(record *zone.Record, key []byte) bool {
	const digestOffset = 4
	data := record.Data
	if len(data) < digestOffset || binary.BigEndian.Uint16(data) != GetKeyTag(key) || data[2] != GetAlgorithm(key) {
		return false
	}
	if digestType := data[3]; digestType != dns.SHA1 && digestType != dns.SHA256 && digestType != dns.SHA384 {
		return true
	}
	expected := (&dns.DNSKEY{
		Hdr: dns.RR_Header{Name: zone.FormatName(record.Name)}, Flags: binary.BigEndian.Uint16(key), Protocol: key[2], Algorithm: key[3],
		PublicKey: base64.StdEncoding.EncodeToString(key[KeyHeaderSize:]),
	}).ToDS(data[3])
	return expected != nil && expected.Digest == hex.EncodeToString(data[digestOffset:])
}

package dnssec

import (
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// IsSEP reports whether the data of a DNSKEY record has the SEP flag and is not revoked.
func IsSEP(key []byte) bool { return HasFlag(key, dns.SEP) && !HasFlag(key, dns.REVOKE) }

// ListEntryKeys returns the data of the keys to which the parent may refer: those that sign the DNSKEY RRset in
// the records of an apex stripe. If any of them is a SEP key, it returns only the SEP keys.
func ListEntryKeys(records []zone.Record, apex []byte) (keys [][]byte) {
	signatures := ListSignatures(records, apex, dns.TypeDNSKEY)
	for _, record := range records {
		if record.Type == dns.TypeDNSKEY && len(record.Name) == len(apex) && HasSignatureOf(signatures, record.Data) {
			keys = append(keys, slices.Clone(record.Data))
		}
	}
	if slices.ContainsFunc(keys, IsSEP) {
		return slices.DeleteFunc(keys, func(key []byte) bool { return !IsSEP(key) })
	}
	return keys
}

package verify

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

// CheckSignatures verifies each RRSIG record of message with keys, and returns the number of those records.
func CheckSignatures(message []byte, keys []*dns.DNSKEY, now time.Time) (signatureCount int, err error) {
	var parsed dns.Msg
	if err := parsed.Unpack(message); err != nil {
		return 0, fmt.Errorf("parse response: %w", err)
	}
	records := slices.Concat(parsed.Answer, parsed.Ns)
	for _, record := range records {
		signature, isSignature := record.(*dns.RRSIG)
		if !isSignature {
			continue
		}
		rrset := slices.DeleteFunc(slices.Clone(records), func(other dns.RR) bool {
			return other.Header().Rrtype != signature.TypeCovered || !strings.EqualFold(other.Header().Name, signature.Hdr.Name)
		})
		isValid := slices.ContainsFunc(keys, func(key *dns.DNSKEY) bool { return signature.Verify(key, rrset) == nil })
		if !isValid || !signature.ValidityPeriod(now) {
			return 0, fmt.Errorf("signature of %s %s by key %d is invalid or expired: %w",
				signature.Hdr.Name, dns.Type(signature.TypeCovered), signature.KeyTag, ErrUnwritten)
		}
		signatureCount++
	}
	return signatureCount, nil
}

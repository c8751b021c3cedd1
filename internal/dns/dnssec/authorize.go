package dnssec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// expiryMarginSeconds exceeds the difference between the agreed times of two processes.
const expiryMarginSeconds = 300

// ErrNotAuthorized means that the zone's key state does not imply a signature. A correct caller has an outdated catalog.
var ErrNotAuthorized = errorcode.New("signature-not-authorized", "the key state of the zone does not allow the signature")

// AuthorizeMessage returns nil if the zone, in its present state, can need the signature of key over message.
func (k *Keys) AuthorizeMessage(key, message []byte) error {
	rrset, hasSigner := bytes.CutPrefix(message[min(rrsigSignerOffset, len(message)):], k.Apex)
	owner := rrset[:zone.MeasureName(rrset)]
	if !hasSigner || len(owner) == 0 || !catalog.Name(owner).IsWithin(catalog.Name(k.Apex)) {
		return fmt.Errorf("%w: the message is not an RRset of the zone", ErrNotAuthorized)
	}
	if remaining := GetExpiry(message, k.Now) - k.Now; remaining < -expiryMarginSeconds ||
		remaining > k.Signing.Policy.ValiditySeconds+expiryMarginSeconds {
		return fmt.Errorf("%w: it expires in %d s, expected 0 to %d", ErrNotAuthorized, remaining, k.Signing.Policy.ValiditySeconds)
	}
	recordType := binary.BigEndian.Uint16(message)
	needsKSK := len(owner) == len(k.Apex) && IsKeyType(recordType)
	if !slices.ContainsFunc(k.Signing.Keys, func(listed zonekeys.SigningKey) bool {
		// Front ends use a retired ZSK until its retirement is published.
		isRetiring := listed.State == zonekeys.KeyRetired && listed.CompletedAt == 0 && k.Signing.CompletedAt == 0
		return listed.IsKSK == needsKSK && (listed.IsSigning() || isRetiring) && bytes.Equal(listed.Data, key)
	}) {
		return fmt.Errorf("%w: key %d does not sign %s records", ErrNotAuthorized, GetKeyTag(key), dns.Type(recordType))
	}
	if needsKSK && !bytes.Equal(rrset, appendCanonical(nil, findRRset(ListKeyRecords(k.Signing, k.Apex), k.Apex, recordType))) {
		return fmt.Errorf("%w: the %s records differ from those of the catalog", ErrNotAuthorized, dns.Type(recordType))
	}
	return nil
}

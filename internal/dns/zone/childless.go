package zone

import (
	"bytes"

	"github.com/miekg/dns"
)

// childlessMark follows the split record, if any, in the stripe of a split point that has no child. It has the form of an
// empty RRset of the reserved type 0. Package childcount maintains it.
const childlessMark = "\x00\x00\x00\x00"

func hasChildlessMark(rrsets []byte) bool { return bytes.HasPrefix(rrsets, []byte(childlessMark)) }

// Exists reports whether the name of a stripe exists, given its value. isSplitPoint matters only if the value has no
// split record. isSigned makes signatures and NSEC records not count, because the signer removes them with the last record.
func Exists(value []byte, isSplitPoint, isSigned bool) bool {
	if !IsStripe(value) {
		return isSplitPoint
	}
	_, view, _ := parseHeader(value)
	for reader := newRRsetReader(view.rrsets); reader.next(); {
		if !isSigned || reader.recordType != dns.TypeRRSIG && reader.recordType != dns.TypeNSEC {
			return true
		}
	}
	return (isSplitPoint || len(view.splitRecord) > 0) && !view.isChildless
}

// HasChildren takes the value of a split point, which may be empty.
func HasChildren(value []byte) bool {
	_, view, isValid := parseHeader(value)
	return !isValid || !view.isChildless
}

// CopyWithChildless returns the value of the split point name, which may be empty, with Stripe.IsChildless set to isChildless.
func CopyWithChildless(value, name, apex []byte, isChildless bool) ([]byte, error) {
	stripe, err := DecodeStripe(value, name, apex)
	if err != nil {
		return nil, err
	}
	stripe.IsChildless = isChildless
	return stripe.AppendValue(nil, apex)
}

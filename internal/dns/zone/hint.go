package zone

import (
	"slices"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// A *hint* lists the names in other stripes that the answers from a stripe need: name servers and CNAME targets. The
// members keep it uncoded, so a lookup can read those stripes before it has decoded this one. It lists names and not
// keys, because a split changes the stripe of a name.
//
//	hint = rrset...
//
// Its RRsets have the format of those in a stripe, with an arbitrary TTL. It is a function of the stripe, and
// decides nothing: a missing or wrong one costs a round of reads.

// maxHintSize bounds what a hint costs, which is almost 7 times its size over the five members.
const maxHintSize = 128

// placeholderApex stands for the apex while a hint is made, because a stripe refers to its apex only by a token.
var placeholderApex = []byte("\x01\xff\x00")

// MakeHint returns the hint of a stripe. It is empty if value needs none, or is no stripe.
func MakeHint(value []byte) (hint []byte) {
	labels, view, isValid := parseHeader(value)
	if !isValid {
		return nil
	}
	var name nameBuffer
	view.name, view.apex = append(append(name[:0], labels...), placeholderApex...), placeholderApex
	encoder, owner := Stripe{Name: view.name}, view.name
	for reader := newRRsetReader(view.rrsets); reader.next(); {
		records := view.listForeignTargets(&reader.rrset)
		if len(records) == 0 {
			continue
		}
		extended := encoder.appendBody(encoder.appendHead(hint, &records[0], owner), records, view.apex)
		if len(extended) > maxHintSize {
			break
		}
		hint, owner = extended, records[0].Name
	}
	return hint
}

// listForeignTargets returns the records of a zone cut or a CNAME whose targets are in the zone, but have no record in this stripe.
func (v *stripeView) listForeignTargets(set *rrset) (records []Record) {
	if set.recordType != typeCNAME && (set.recordType != typeNS || !v.isRedirection(set, false, 0)) {
		return nil
	}
	var data, lower nameBuffer
	for reader := set.readData(); reader.next(v, &data) && len(records) < maxSiblingGlueCount; {
		target := dnswire.AppendLower(lower[:0], reader.data)
		if IsSubdomain(target, v.apex) && (!IsSubdomain(target, v.name) || v.matchName(v.getLabels(target), 0).node == nil) {
			records = append(records, Record{
				Name: slices.Concat(set.owner, v.name), Type: set.recordType, TTL: commonTTLs[1], Data: slices.Clone(target),
			})
		}
	}
	return records
}

// HintReader holds the scratch space for reading hints. The zero value is ready to use.
type HintReader struct{ target nameBuffer }

// VisitTargets calls visit for each target in the hint of stripe that an answer for name may need. hint may be malformed.
// recordType is NS or CNAME, and target is valid only during the call.
func (h *HintReader) VisitTargets(hint, name, stripe, apex []byte, visit func(target []byte, recordType uint16)) {
	view := stripeView{name: stripe, apex: apex}
	for sets := newRRsetReader(hint); sets.next(); {
		if !isHintFor(&sets.rrset, view.getLabels(name)) {
			continue
		}
		for reader := sets.readData(); reader.next(&view, &h.target); {
			visit(reader.data, sets.recordType)
		}
	}
}

func isHintFor(set *rrset, labels []byte) bool {
	switch {
	case set.recordType == typeNS:
		return IsSubdomain(labels, set.owner)
	case set.recordType != typeCNAME:
		return false
	case len(set.owner) >= len(wildcardLabel) && string(set.owner[:len(wildcardLabel)]) == wildcardLabel:
		return IsSubdomain(labels, TrimLabel(set.owner))
	default:
		return string(labels) == string(set.owner)
	}
}

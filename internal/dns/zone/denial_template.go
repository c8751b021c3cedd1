package zone

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// maxDenialTemplateCount bounds the templates of one zone. The answers below further split points are encoded in full.
const maxDenialTemplateCount = 16

// DenialTemplates holds, in wire format, the records that the denials below one split point of an opt-out zone share. Such denials differ
// only in the *cover*, which is the record that covers the name of the query's stripe. Each template is cut from an earlier response.
//
// The owner calls Clear when the zone or one of its Shared values may have changed. The zero value is empty.
type DenialTemplates struct{ templates []denialTemplate }

// Clear discards the templates, and keeps their memory.
func (t *DenialTemplates) Clear() { t.templates = t.templates[:0] }

// denialKind says what a denial proves. Its value is the number of chain records, unless some of them coincide.
type denialKind int

const (
	// denyDS has the record of the split point, and the cover.
	denyDS denialKind = 2
	// denyName has the SOA record before those, and the cover of the split point's wildcard after them.
	denyName denialKind = 3
	// coverIndex is the position of the cover among the chain records.
	coverIndex = 1
)

type denialTemplate struct {
	kind       denialKind
	splitPoint []byte
	// head precedes the cover, and tail follows it.
	head, tail wireRecords
	// ranges holds the intervals of the shared records, and the keys of the split point's ancestors. A cover outside them
	// can neither repeat nor contradict those records.
	ranges []keyRange
}

// keyRange is a closed interval of the first 8 bytes of hashes.
type keyRange struct{ first, last uint64 }

func makeKeyRange(first, last []byte) keyRange {
	return keyRange{binary.BigEndian.Uint64(first), binary.BigEndian.Uint64(last)}
}

// getRange returns all keys for an interval that wraps around, and for a malformed one.
func (m *chainMatch) getRange() keyRange {
	if len(m.Key) == len(m.Next) {
		if keys := makeKeyRange(m.Key, m.Next); keys.first < keys.last {
			return keys
		}
	}
	return keyRange{0, ^uint64(0)}
}

func (t *denialTemplate) acceptsCover(cover *chainMatch) bool {
	if !cover.isFound || cover.isExact || !cover.IsOptOut {
		return false
	}
	keys := cover.getRange()
	return !slices.ContainsFunc(t.ranges, func(other keyRange) bool { return keys.first <= other.last && other.first <= keys.last })
}

// writeDenial writes the denial of the stripe's name, or of its DS records. Without a template, it calls prove and then writeProofs.
func (a *Answerer) writeDenial(kind denialKind, prove func()) {
	templates, route := a.query.Templates, &a.query.Route
	mayAdd := templates != nil && a.isProving && len(a.query.StripeKey) > 0 && len(a.chain) == 1 && !route.IsSplitPoint()
	for index := 0; mayAdd && index < len(templates.templates); index++ {
		if template := &templates.templates[index]; template.kind == kind && bytes.Equal(template.splitPoint, route.SplitPoint) {
			if mayAdd = false; a.tryWriteTemplate(template) {
				return
			}
		}
	}
	start := len(a.writer.message)
	prove()
	proofs := a.proofs
	a.writeProofs()
	if mayAdd && len(templates.templates) < maxDenialTemplateCount && a.isUsualDenial(kind, proofs) {
		a.addTemplate(kind, start, proofs)
	}
}

// tryWriteTemplate reports false if the denial has to be encoded in full.
func (a *Answerer) tryWriteTemplate(template *denialTemplate) bool {
	cover := a.searchStripeKey()
	if a.status >= Incomplete {
		return true
	}
	if !template.acceptsCover(cover) || template.kind == denyName && a.mayOwnDeniedName(template) {
		return false
	}
	before := a.writer.getCheckpoint()
	if !a.writer.writeWireRecords(sectionAuthority, &template.head) || !a.writeProof(cover) || !a.writer.writeWireRecords(sectionAuthority, &template.tail) {
		a.writer.rollBack(before)
		return false
	}
	a.usage.Kind = SplitPointProofs
	return true
}

// mayOwnDeniedName reports whether a record of template may be that of the query's name, or of an ancestor within its stripe.
func (a *Answerer) mayOwnDeniedName(template *denialTemplate) bool {
	for name := a.query.Name; len(name) > len(a.query.Route.Stripe); name = TrimLabel(name) {
		a.key = a.query.Chain.AppendKey(a.key[:0], name, a.query.Apex)
		prefix := binary.BigEndian.Uint64(a.key)
		if slices.ContainsFunc(template.ranges, func(keys keyRange) bool { return keys.first == prefix }) {
			return true
		}
	}
	return false
}

// isUsualDenial reports whether the response is valid, and all of proofs but the cover come from Shared values.
func (a *Answerer) isUsualDenial(kind denialKind, proofs []chainMatch) bool {
	return a.status == Complete && !a.isOverflowed && !a.usage.LacksOptOut && len(proofs) == int(kind) &&
		bytes.Equal(proofs[0].Key, a.getSplitPointKey(a.query.Route.SplitPoint))
}

// addTemplate cuts a template from the end of the message, where a denial with proofs begins at the offset start.
func (a *Answerer) addTemplate(kind denialKind, start int, proofs []chainMatch) {
	owner, cover := a.query.Templates, &proofs[coverIndex]
	owner.templates = slices.Grow(owner.templates, 1)
	extended := owner.templates[:len(owner.templates)+1]
	template := &extended[len(owner.templates)]
	template.kind, template.splitPoint, template.ranges = kind, append(template.splitPoint[:0], a.query.Route.SplitPoint...), template.ranges[:0]
	for index := range proofs {
		if index != coverIndex {
			template.ranges = append(template.ranges, proofs[index].getRange())
		}
	}
	for name := template.splitPoint; len(name) > len(a.query.Apex); name = TrimLabel(name) {
		key := a.getSplitPointKey(name)
		template.ranges = append(template.ranges, makeKeyRange(key, key))
	}
	if template.acceptsCover(cover) && a.writer.cutWireRecords(&template.head, start, cover.startOffset, len(template.splitPoint)) &&
		a.writer.cutWireRecords(&template.tail, cover.endOffset, len(a.writer.message), len(template.splitPoint)) {
		owner.templates = extended
	}
}

package zone

import "github.com/stripedns/stripedns/internal/dns/dnswire"

// maxSiblingGlueCount limits the name servers of one referral for which other stripes are read.
const maxSiblingGlueCount = 8

func (a *Answerer) checkFit(fits bool) { a.isOverflowed = a.isOverflowed || !fits }

// writeRRset writes set under the given owner and reports whether it fits.
func (a *Answerer) writeRRset(to section, owner []byte, stripe *stripeView, set *rrset) bool {
	reader := set.readData()
	for reader.next(stripe, &a.dataBuffer) {
		if !a.writer.writeRecord(to, &Record{Name: owner, Type: set.recordType, TTL: set.ttl, Data: reader.data}) {
			return false
		}
	}
	a.checkFormat(reader.IsInvalid())
	return true
}

// writeType writes the records of one type in match.node under the given owner, and reports whether they fit.
func (a *Answerer) writeType(to section, owner []byte, stripe *stripeView, node []byte, recordType uint16) bool {
	for reader := newRRsetReader(node); reader.next(); {
		if reader.recordType == recordType && !a.writeRRset(to, owner, stripe, &reader.rrset) {
			return false
		}
	}
	return true
}

// writeSigned is writeType followed by the signatures, if the answer is to have them.
func (a *Answerer) writeSigned(to section, owner []byte, stripe *stripeView, node []byte, recordType uint16) bool {
	return a.writeType(to, owner, stripe, node, recordType) && (!a.isProving || a.writeSignatures(to, owner, node, recordType, MaxTTL))
}

func (a *Answerer) writeSOA(to section, soa *SOA, ttl, serial uint32) {
	fits := a.writer.writeRecord(to, &Record{Name: a.query.Apex, Type: typeSOA, TTL: ttl, Data: soa.Data})
	if a.checkFit(fits); fits {
		writeSerial(a.writer.message, serial)
	}
}

// findRecentSerial prefers the apex stripe, because a new serial does not reach the catalog's copy.
func (a *Answerer) findRecentSerial(cached *SOA) uint32 {
	if value, isRead := a.source.GetStripe(a.query.Apex, SharedOptional); isRead {
		if apex, isValid := openStripe(value, a.query.Apex, a.query.Apex); isValid {
			if soa, isFound := apex.findSOA(); isFound {
				return soa.GetSerial(a.query.Now)
			}
		}
	}
	return cached.GetSerial(a.query.Now)
}

func (a *Answerer) writeNegative(rcode byte) {
	if a.rcode = rcode; a.query.Chain != nil {
		a.writeSignedSOA()
		return
	}
	if soa := a.query.SOA; soa != nil {
		a.writeSOA(sectionAuthority, soa, soa.GetNegativeTTL(), a.findRecentSerial(soa))
		return
	}
	apex := a.loadStripe(a.query.Apex, Required)
	if soa, isFound := apex.findSOA(); isFound {
		a.writeSOA(sectionAuthority, &soa, soa.GetNegativeTTL(), soa.GetSerial(a.query.Now))
	} else if a.status < Incomplete {
		a.raiseStatus(Corrupt)
	}
}

// writeSignedSOA writes the SOA record of a negative answer as it is stored, because its signatures cover the serial.
func (a *Answerer) writeSignedSOA() {
	apex := a.loadStripe(a.query.Apex, Shared)
	soa, isFound := apex.findSOA()
	if !isFound {
		a.checkFormat(a.status < Incomplete)
		return
	}
	ttl := soa.GetNegativeTTL()
	a.checkFit(a.writer.writeRecord(sectionAuthority, &Record{Name: a.query.Apex, Type: typeSOA, TTL: ttl, Data: soa.Data}) &&
		(!a.isProving || a.writeSignatures(sectionAuthority, a.query.Apex, apex.rrsets, typeSOA, ttl)))
}

// writeReferral follows RFC 9471: glue at or below the cut is required, and sibling glue is optional.
func (a *Answerer) writeReferral(cut []byte, stripe *stripeView, servers *rrset, route *Route) {
	if len(a.chain) == 1 {
		a.flags &^= flagAA
	}
	mayHaveGlue, mayHaveRequiredGlue := false, false
	reader := servers.readData()
	for !a.isOverflowed && reader.next(stripe, &a.dataBuffer) {
		a.checkFit(a.writer.writeRecord(sectionAuthority, &Record{Name: cut, Type: typeNS, TTL: servers.ttl, Data: reader.data}))
		if hasFoldedSuffix(reader.data, a.query.Apex) {
			mayHaveGlue, mayHaveRequiredGlue = true, mayHaveRequiredGlue || hasFoldedSuffix(reader.data, cut)
		}
	}
	if a.isProving {
		a.writeCutProof(cut, stripe, route)
	}
	if a.checkFormat(reader.IsInvalid()); a.isOverflowed || !mayHaveGlue {
		return
	}
	hasSiblings, fits := true, true
	if mayHaveRequiredGlue {
		hasSiblings, fits = a.writeGlue(cut, stripe, servers, Required)
	}
	if !fits {
		a.flags |= flagTC
	} else if hasSiblings {
		a.writeGlue(cut, stripe, servers, Optional)
	}
}

// writeGlue writes the addresses of the in-zone servers of one kind until the message is full.
// It also reports whether it met a server of the other kind.
func (a *Answerer) writeGlue(cut []byte, stripe *stripeView, servers *rrset, need Need) (hasOthers, fits bool) {
	serverCount := 0
	for reader := servers.readData(); reader.next(stripe, &a.serverBuffer); {
		server := dnswire.AppendLower(a.glueBuffer[:0], reader.data)
		switch {
		case !IsSubdomain(server, a.query.Apex):
		case IsSubdomain(server, cut) != (need == Required):
			hasOthers = true
		case need == Optional && serverCount == maxSiblingGlueCount:
		case !a.writeAddresses(server, stripe, need):
			return hasOthers, false
		default:
			serverCount++
		}
	}
	return hasOthers, true
}

// writeAddresses writes all addresses of server, or none if they do not fit.
func (a *Answerer) writeAddresses(server []byte, cutStripe *stripeView, need Need) (fits bool) {
	stripe := *cutStripe
	// A nested zone does not replace the glue that this zone stores below the cut.
	if route, isInZone := a.source.Route(server); isInZone || need == Required && len(route.Stripe) > 0 {
		if string(route.Stripe) != string(stripe.name) {
			stripe = a.loadRoutedStripe(&route, need)
		}
	} else if !IsSubdomain(server, stripe.name) {
		return true
	}
	before, node := a.writer.getCheckpoint(), a.findGlueNode(&stripe, server)
	fits = a.writeSigned(sectionAdditional, server, &stripe, node, typeA) && a.writeSigned(sectionAdditional, server, &stripe, node, typeAAAA)
	if !fits {
		a.writer.rollBack(before)
	}
	return fits
}

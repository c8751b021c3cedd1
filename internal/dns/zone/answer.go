package zone

import (
	"bytes"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// MaxChainLength is the number of CNAME and DNAME redirections that one response follows.
// A longer chain ends with NOERROR, and the resolver continues from its last target.
const MaxChainLength = 16

// Need says how much an answer depends on a stripe.
type Need uint8

const (
	// Required stripes must be read before the response is sent.
	Required Need = iota
	// Optional stripes hold sibling glue.
	Optional
	// Proof pages must be read unless they are interior. They need not show the same instant as the stripes
	// unless the status is Unproven.
	Proof
	// Shared values are needed by many answers. They may be about a second old, or older during an outage,
	// unless the status is Unproven.
	Shared
	// SharedOptional is like Shared, for a value that the answer can do without.
	SharedOptional
)

// Source gives Answer the stripes of one zone. Its arguments are valid only during the call.
type Source interface {
	// Route returns the route of a name at or below the apex, and false if the answer must not follow it. The route
	// is then empty, unless the reason is that a nested zone holds the name.
	Route(name []byte) (Route, bool)
	// GetStripe returns the value of a stripe or page that has been read, empty if it does not exist.
	// Otherwise it notes the name and returns false.
	GetStripe(name []byte, need Need) (value []byte, isRead bool)
}

// Query is a question of class IN, routed to a zone.
type Query struct {
	// Name is the question's name in lower case.
	Name []byte
	Type uint16
	Apex []byte
	// Route is the route of Name.
	Route Route
	// SOA is the cached SOA record. If it is nil, negative answers need the apex stripe.
	SOA *SOA
	// Chain is nil unless the zone is signed. IsDNSSECOK is the query's DO flag.
	Chain      *nsec.Chain
	IsDNSSECOK bool
	// StripeKey, unless empty, is the key of Route.Stripe in a hashed chain.
	StripeKey []byte
	// Templates, unless nil, belongs to this zone. Answer uses it, and adds to it.
	Templates *DenialTemplates
	// SizeLimit is the largest message, without the space that the caller reserves for EDNS and TSIG.
	SizeLimit int
	// Now is the Unix time in seconds.
	Now int64
}

// Status is the outcome of Answer.
type Status uint8

const (
	// Complete means that the response is ready.
	Complete Status = iota
	// CompleteWithoutOptional means that the response is ready, but lacks an Optional stripe.
	CompleteWithoutOptional
	// Unproven means that the response is ready, but that its proof contradicts it. Either the values
	// show different instants, or the zone is badly signed.
	Unproven
	// Incomplete means that a Required stripe has not been read. No record was added.
	Incomplete
	// Corrupt means that a stripe is malformed or the apex has no SOA record. No record was added.
	Corrupt
)

// Answerer implements the authoritative algorithm of RFC 1034, section 4.3.2, with wildcards
// (RFC 4592) and DNAME (RFC 6672). It holds only scratch space, so one serves any number of lookups
// of one goroutine. The zero value is ready to use.
type Answerer struct {
	writer messageWriter
	query  Query
	source Source
	status Status
	rcode  byte
	flags  byte
	// isOverflowed says that the answer or authority section exceeds the size limit.
	isOverflowed bool

	// matchedName is the result of GetMatchedName.
	matchedName []byte
	// markedName and split record are the result of GetUnknownSplitRecord.
	markedName  []byte
	splitRecord SplitRecord

	// chain holds the query name and the targets followed so far; dnames the owners of the DNAMEs written.
	chain, dnames [][]byte
	chainBuffers  [MaxChainLength + 1]nameBuffer
	splitPoints   [][]byte
	glue          glueIndex

	dataBuffer, wildcardBuffer, serverBuffer, glueBuffer nameBuffer
	prover
}

// Answer appends the response sections to message, which holds a header and one uncompressed
// question. It sets AA, TC, the RCODE and the three record counts. After Incomplete, the caller reads
// the stripes that source has noted and calls Answer again.
//
// It does not allocate once warm, if the capacity of message exceeds the size limit by 1,024 bytes.
func (a *Answerer) Answer(message []byte, query *Query, source Source) ([]byte, Status) {
	a.query, a.source = *query, source
	a.status, a.rcode, a.flags, a.isOverflowed = Complete, dns.RcodeSuccess, flagAA, false
	a.chain, a.dnames = a.chain[:0], a.dnames[:0]
	a.matchedName, a.markedName, a.glue.scannedSize = nil, a.markedName[:0], 0
	a.writer.reset(message, query.Name, query.SizeLimit)
	empty := a.writer.getCheckpoint()
	a.isProving, a.proofs, a.signedOwners = query.IsDNSSECOK && query.Chain != nil, a.proofs[:0], a.signedOwners[:0]
	a.usage, a.stripeMatch.isFound, a.entryBodies, a.deniedNames = ProofUsage{}, false, a.entryBodies[:0], a.deniedNames[:0]

	if a.followChain(); len(a.proofs) > 0 {
		a.writeProofs()
	}
	a.glue.nodes = nil

	if a.isOverflowed || a.status >= Incomplete {
		a.writer.rollBack(empty)
	}
	message = a.writer.message
	if a.status < Incomplete {
		if a.isOverflowed {
			a.flags |= flagTC
		}
		message[flagsOffset] = message[flagsOffset]&^(flagAA|flagTC) | a.flags
		message[rcodeOffset] = message[rcodeOffset]&^rcodeMask | a.rcode
	}
	return message, a.status
}

// GetMatchedName returns the query name of the last Answer if that name exists, or else the zone cut
// or DNAME owner above it. It is nil for NXDOMAIN and for a wildcard answer.
func (a *Answerer) GetMatchedName() []byte { return a.matchedName }

func (a *Answerer) recordMatch(name []byte) {
	if len(a.chain) == 1 {
		a.matchedName = name
	}
}

func (a *Answerer) followChain() {
	name, route := a.query.Name, a.query.Route
	for {
		a.chain = append(a.chain, name)
		target := a.resolveName(name, &route)
		if target == nil || a.isOverflowed || a.status >= Incomplete || len(a.chain) > MaxChainLength {
			return
		}
		name = dnswire.AppendLower(target[:0], target)
		if !IsSubdomain(name, a.query.Apex) || containsName(a.chain, name) {
			return
		}
		var isInZone bool
		if route, isInZone = a.source.Route(name); !isInZone {
			return
		}
	}
}

func containsName(names [][]byte, name []byte) bool {
	return slices.ContainsFunc(names, func(candidate []byte) bool { return bytes.Equal(candidate, name) })
}

func (a *Answerer) raiseStatus(status Status) { a.status = max(a.status, status) }

func (a *Answerer) checkFormat(isMalformed bool) {
	if isMalformed {
		a.status = Corrupt
	}
}

// loadStripe returns an empty view, and raises the status, if the stripe is unread or malformed.
func (a *Answerer) loadStripe(name []byte, need Need) stripeView {
	value, isRead := a.source.GetStripe(name, need)
	view, isValid := openStripe(value, name, a.query.Apex)
	switch {
	case !isRead && need == Optional:
		a.raiseStatus(CompleteWithoutOptional)
	case !isRead:
		a.raiseStatus(Incomplete)
	case !isValid:
		a.raiseStatus(Corrupt)
	default:
		return view
	}
	return stripeView{name: name, apex: a.query.Apex}
}

// loadRoutedStripe is loadStripe for the stripe of route, which counts as unread if it has a split record that the route ignores.
func (a *Answerer) loadRoutedStripe(route *Route, need Need) stripeView {
	view := a.loadStripe(route.Stripe, need)
	if len(view.splitRecord) > 0 && !route.IsSplitPoint() {
		a.markedName, a.splitRecord = append(a.markedName[:0], route.Stripe...), parseSplitRecord(view.splitRecord)
		a.raiseStatus(Incomplete)
	}
	return view
}

// GetUnknownSplitRecord returns a split point that a route of the last Answer has ignored, or an empty name.
// The caller records the split record, routes again and repeats the Answer, which was Incomplete.
func (a *Answerer) GetUnknownSplitRecord() (name []byte, splitRecord SplitRecord) {
	return a.markedName, a.splitRecord
}

// resolveName writes the records for one name of the chain and returns the next name, if any.
func (a *Answerer) resolveName(name []byte, route *Route) (target []byte) {
	// An unread split point does not end the loop, so that the caller can read all stripes in parallel.
	a.splitPoints = route.AppendFlagged(a.splitPoints[:0])
	for _, splitPointName := range a.splitPoints {
		splitPoint := a.loadStripe(splitPointName, Required)
		result := a.matchName(&splitPoint, splitPoint.getLabels(name))
		if a.status < Incomplete && result.redirection.recordType != 0 {
			return a.redirect(name, &splitPoint, &result.redirection, route)
		}
	}
	stripe := a.loadRoutedStripe(route, Required)
	if a.status >= Incomplete {
		return nil
	}
	switch {
	case len(stripe.rrsets) > 0 && (a.query.Chain == nil || !stripe.isChainOnly()):
		return a.searchStripe(name, &stripe, route)
	case len(route.Stripe) == len(a.query.Apex):
		a.raiseStatus(Corrupt)
		return nil
	case route.IsSplitPoint() && !stripe.isChildless:
		return a.searchStripe(name, &stripe, route)
	default:
		return a.answerAbsent(name, route)
	}
}

// answerAbsent answers for a name whose stripe's name does not exist. The split points above it may not exist
// either, which changes the answer only if a wildcard lies above them.
func (a *Answerer) answerAbsent(name []byte, route *Route) (target []byte) {
	// The closest encloser is a split point between these two.
	lowest, highest := TrimLabel(route.Stripe), a.query.Apex
	for _, splitPointName := range slices.Backward(a.splitPoints) {
		splitPoint := a.loadStripe(splitPointName, Required)
		if len(splitPoint.rrsets) == 0 {
			continue
		}
		if highest = splitPointName; len(highest) == len(lowest) {
			return a.expandWildcard(name, &splitPoint, nil, route)
		}
		if a.matchName(&splitPoint, []byte(wildcardLabel)).exists {
			highest = getChildToward(name, splitPointName)
			if child := a.loadStripe(highest, Required); a.status >= Incomplete {
				return nil
			} else if len(child.rrsets) == 0 && child.isChildless {
				return a.expandWildcard(name, &splitPoint, nil, route)
			}
		}
		break
	}
	a.rcode = dns.RcodeNameError
	a.writeDenial(denyName, func() {
		if a.writeNegative(dns.RcodeNameError); a.isProving {
			a.proveNameError(name, a.findEncloser(lowest, highest), route)
		}
	})
	return nil
}

func (a *Answerer) matchName(stripe *stripeView, labels []byte) match {
	result := stripe.matchName(labels, a.query.Type)
	a.checkFormat(result.isMalformed)
	return result
}

func (a *Answerer) searchStripe(name []byte, stripe *stripeView, route *Route) (target []byte) {
	labels := stripe.getLabels(name)
	switch result := a.matchName(stripe, labels); {
	case result.redirection.recordType != 0:
		return a.redirect(name, stripe, &result.redirection, route)
	case result.exists:
		a.recordMatch(name)
		return a.writeNode(name, name, stripe, &result, route)
	default:
		return a.expandWildcard(name, stripe, labels[len(labels)-result.encloserLength:], route)
	}
}

// expandWildcard answers for a name that does not exist, given the labels of its closest encloser.
func (a *Answerer) expandWildcard(name []byte, stripe *stripeView, encloserLabels []byte, route *Route) (target []byte) {
	encloser := name[len(name)-len(stripe.name)-len(encloserLabels):]
	wildcard := AppendWildcard(a.wildcardBuffer[:0], encloser)
	result := a.matchName(stripe, stripe.getLabels(wildcard))
	if !result.exists {
		if a.writeNegative(dns.RcodeNameError); a.isProving {
			a.proveNameError(name, encloser, route)
		}
		return nil
	}
	switch {
	case !a.isProving:
	case result.answerType == 0 && result.cname.recordType == 0:
		a.proveEncloser(name, encloser, route)
	default:
		a.proveExpansion(name, encloser)
	}
	return a.writeNode(name, wildcard, stripe, &result, route)
}

// writeNode answers for name with the records of a match for source, which is name or a wildcard.
func (a *Answerer) writeNode(name, source []byte, stripe *stripeView, result *match, route *Route) (target []byte) {
	switch {
	case result.answerType == typeSOA && a.query.Chain == nil:
		soa, isFound := stripe.findSOA()
		if a.checkFormat(!isFound); isFound {
			a.writeSOA(sectionAnswer, &soa, soa.TTL, soa.GetSerial(a.query.Now))
		}
	case result.answerType != 0:
		a.addSignedOwner(source)
		a.checkFit(a.writeSigned(sectionAnswer, name, stripe, result.node, result.answerType))
	case result.cname.recordType != 0 && a.followsCNAME():
		a.addSignedOwner(source)
		a.checkFit(a.writeSigned(sectionAnswer, name, stripe, result.node, typeCNAME))
		return a.readTarget(stripe, &result.cname, &a.chainBuffers[len(a.chain)-1])
	default:
		if a.writeNegative(dns.RcodeSuccess); a.isProving {
			isCut := len(source) > len(a.query.Apex) && stripe.matchName(stripe.getLabels(source), typeNS).answerType != 0
			a.proveNoData(source, a.query.Type, isCut, route)
		}
	}
	return nil
}

// followsCNAME is false for the types that DNSSEC puts beside a CNAME record, because BIND's resolver rejects a CNAME in their
// place. A zone with NSEC3 has no choice: the proof of NODATA must not list CNAME (RFC 5155, section 7.2.3).
func (a *Answerer) followsCNAME() bool {
	return a.query.Chain != nil || a.query.Type != dns.TypeRRSIG && a.query.Type != dns.TypeNSEC
}

func (a *Answerer) readTarget(stripe *stripeView, set *rrset, buffer *nameBuffer) []byte {
	reader := set.readData()
	a.checkFormat(!reader.next(stripe, buffer))
	return reader.data
}

func (a *Answerer) redirect(name []byte, stripe *stripeView, set *rrset, route *Route) (target []byte) {
	owner := stripe.getOwner(set, name)
	a.recordMatch(owner)
	if set.recordType == typeNS {
		a.writeReferral(owner, stripe, set, route)
		return nil
	}
	if !containsName(a.dnames, owner) {
		a.dnames = append(a.dnames, owner)
		a.addSignedOwner(owner)
		a.checkFit(a.writeSigned(sectionAnswer, owner, stripe, a.matchName(stripe, stripe.getLabels(owner)).node, typeDNAME))
	}
	labels, suffix := name[:len(name)-len(owner)], a.readTarget(stripe, set, &a.dataBuffer)
	if suffix == nil {
		return nil
	}
	if len(labels)+len(suffix) > MaxNameLength {
		a.rcode = dns.RcodeYXDomain
		return nil
	}
	target = append(append(a.chainBuffers[len(a.chain)-1][:0], labels...), suffix...)
	a.checkFit(a.writer.writeRecord(sectionAnswer, &Record{Name: name, Type: typeCNAME, TTL: set.ttl, Data: target}))
	if a.query.Type == typeCNAME || a.query.Type == dns.TypeANY {
		return nil
	}
	return target
}

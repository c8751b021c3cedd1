package zone

import (
	"bytes"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// This file adds the signatures and the proofs of nonexistence to the answers of a signed zone
// (RFC 4035, section 3.1; RFC 5155, section 7.2). The stripes decide the answer, and the pages supply
// the proof. A proof that contradicts the answer raises the status to Unproven.

// prover holds the scratch space of the proofs.
type prover struct {
	// isProving says that the zone is signed and the query has the DO flag.
	isProving bool
	usage     ProofUsage
	// proofs holds the chain records for the authority section, which follows all answers of a chain.
	proofs []chainMatch
	// signedOwners concatenates the names whose records the response shows, or their wildcards.
	signedOwners []byte
	// deniedNames concatenates the names whose nonexistence the response shows only through that of an ancestor.
	deniedNames []byte
	// stripeMatch is what the chain says about the name of the query's stripe, once that is found. A referral needs it twice.
	stripeMatch chainMatch
	// splitPointKeys outlasts an answer. It is indexed by the length of the name, modulo its own.
	splitPointKeys [8]splitPointKey
	// entryBodies holds the entries of this answer that their pages store as deltas.
	entryBodies []byte
	// The buffers grow on first use.
	key, nextKey, pageName  []byte
	ownerBuffer, starBuffer nameBuffer
}

// splitPointKey holds the hash of a split point or its wildcard, which most answers of the zone need.
type splitPointKey struct {
	chain     *nsec.Chain
	name, key []byte
}

// getSplitPointKey returns the key of name in a hashed chain. The result is valid until the next call.
func (a *Answerer) getSplitPointKey(name []byte) []byte {
	entry, chain := &a.splitPointKeys[len(name)%len(a.splitPointKeys)], a.query.Chain
	if entry.chain != chain || string(entry.name) != string(name) {
		entry.chain, entry.name, entry.key = chain, append(entry.name[:0], name...), chain.AppendKey(entry.key[:0], name, a.query.Apex)
	}
	return entry.key
}

// ProofKind says which chain records an answer has.
type ProofKind uint8

const (
	// NoProof is the kind of positive answers, and of referrals with DS records.
	NoProof ProofKind = iota
	// OwnProof is the kind of the answers whose records concern no split point.
	OwnProof
	// SplitPointProofs is the kind of the answers with a record about a split point or its wildcard.
	SplitPointProofs
)

// ProofUsage describes the proofs of an answer, so that later lookups can read the right pages ahead.
type ProofUsage struct {
	Kind ProofKind
	// LacksOptOut says that a record about a split point has no opt-out flag, and so was needed as Proof.
	LacksOptOut bool
}

// GetProofUsage describes the last Answer.
func (a *Answerer) GetProofUsage() ProofUsage { return a.usage }

// chainMatch is what the chain says about one name.
type chainMatch struct {
	nsec.ChainEntry
	nsec.Link
	// isFound is false if a page is unread or has no entry. The status is then raised.
	isFound bool
	// isExact says that the record belongs to the name. Otherwise it covers the name.
	isExact bool
	// hasDescendant says that an NSEC record covers the name, and that its next name lies below it.
	hasDescendant bool
	// startOffset and endOffset locate the record and its signatures in the message, once they are written.
	startOffset, endOffset int
}

func (a *Answerer) checkProof(isConsistent bool) {
	if !isConsistent {
		a.raiseStatus(Unproven)
	}
}

// searchChain finds the record that matches or covers name. need is Proof or Shared.
func (a *Answerer) searchChain(name []byte, need Need) (result chainMatch) {
	chain := a.query.Chain
	a.usage.Kind = max(a.usage.Kind, OwnProof)
	isStripe := len(a.query.StripeKey) > 0 && string(name) == string(a.query.Route.Stripe)
	switch {
	case isStripe && need == Proof:
		return *a.searchStripeKey()
	case need == Shared && chain.IsHashed:
		// From an outdated record without opt-out, a resolver could deny a new name (RFC 8198, section 5).
		key := a.getSplitPointKey(name)
		result = a.searchPages(key, Shared)
		a.usage = ProofUsage{Kind: SplitPointProofs, LacksOptOut: a.usage.LacksOptOut || result.isFound && !result.IsOptOut}
		if !result.isFound || result.IsOptOut {
			return result
		}
		return a.searchPages(key, Proof)
	}
	a.key = chain.AppendKey(a.key[:0], name, a.query.Apex)
	result = a.searchPages(a.key, Proof)
	if result.isFound && !result.isExact && !chain.IsHashed {
		result.hasDescendant = IsSubdomain(dnswire.AppendLower(a.ownerBuffer[:0], result.Next), name)
	}
	return result
}

// searchStripeKey is searchChain for Query.StripeKey.
func (a *Answerer) searchStripeKey() *chainMatch {
	if !a.stripeMatch.isFound {
		a.stripeMatch = a.searchPages(a.query.StripeKey, Proof)
	}
	return &a.stripeMatch
}

func (a *Answerer) searchPages(key []byte, need Need) (result chainMatch) {
	a.pageName = a.query.Chain.AppendRootName(a.pageName[:0], key)
	for range nsec.MaxPageVisits {
		value, isRead := a.source.GetStripe(a.pageName, need)
		if !isRead {
			a.raiseStatus(Incomplete)
			return chainMatch{}
		}
		var isValid bool
		result.ChainEntry, a.pageName, isValid = nsec.SearchPage(value, key, a.pageName[:0], &a.entryBodies)
		if !isValid {
			break
		}
		if len(a.pageName) == 0 {
			result.isExact = bytes.Equal(result.Key, key)
			result.Link, result.isFound = a.query.Chain.GetLink(result.ChainEntry)
			break
		}
	}
	a.checkProof(result.isFound)
	return result
}

// addProof notes a record for the authority section. Two versions of one record would not validate.
func (a *Answerer) addProof(found *chainMatch) {
	if !found.isFound {
		return
	}
	for _, earlier := range a.proofs {
		if bytes.Equal(earlier.Key, found.Key) {
			// Each page may have its own signatures.
			a.checkProof(bytes.Equal(earlier.Next, found.Next) && bytes.Equal(earlier.Bitmap, found.Bitmap) && earlier.IsOptOut == found.IsOptOut)
			return
		}
	}
	a.proofs = append(a.proofs, *found)
}

// addSignedOwner notes that the response shows that name exists.
func (a *Answerer) addSignedOwner(name []byte) {
	if a.isProving {
		a.signedOwners = append(a.signedOwners, name...)
	}
}

// checkProofsAgree verifies that one chain can hold all the records of the response, which may have been read at different
// instants: none may cover the owner of another, or a name that the response shows to exist, and none may belong to a denied name.
func (a *Answerer) checkProofsAgree() {
	for rest := a.deniedNames; len(rest) > 0 && len(a.proofs) > 0; rest = rest[MeasureName(rest):] {
		a.key = a.query.Chain.AppendKey(a.key[:0], rest[:MeasureName(rest)], a.query.Apex)
		for index := range a.proofs {
			a.checkProof(!bytes.Equal(a.proofs[index].Key, a.key))
		}
	}
	for index := range a.proofs {
		a.checkNotCovered(a.proofs[index].Key)
	}
	for rest := a.signedOwners; len(rest) > 0 && len(a.proofs) > 0; rest = rest[MeasureName(rest):] {
		for name := rest[:MeasureName(rest)]; len(name) > len(a.query.Apex); name = TrimLabel(name) {
			a.key = a.query.Chain.AppendKey(a.key[:0], name, a.query.Apex)
			a.checkNotCovered(a.key)
			if !a.query.Chain.IsHashed {
				break // An NSEC record does cover an empty non-terminal.
			}
		}
	}
}

func (a *Answerer) checkNotCovered(key []byte) {
	for index := range a.proofs {
		next := a.proofs[index].Next
		if !a.query.Chain.IsHashed {
			a.nextKey = a.query.Chain.AppendKey(a.nextKey[:0], next, a.query.Apex)
			next = a.nextKey
		}
		a.checkProof(!nsec.IsBetween(a.proofs[index].Key, key, next))
	}
}

// getSharedNeed returns the need for the proofs about encloser and its wildcard, which the answers
// for all absent children of a split point share.
func getSharedNeed(encloser []byte, route *Route) Need {
	if len(encloser) <= len(route.SplitPoint) {
		return Shared
	}
	return Proof
}

// isRedirecting reports whether the record shows a zone cut or a DNAME, below which it proves nothing.
func (m *chainMatch) isRedirecting() bool {
	return m.HasType(typeDNAME) || m.HasType(typeNS) && !m.HasType(typeSOA)
}

// proveCover adds the record that covers name, whose closest encloser in the chain is encloser. A record that is cached
// or read at another instant may deny the encloser too, which validators reject.
func (a *Answerer) proveCover(name, encloser []byte, need Need) chainMatch {
	chain, cover := a.query.Chain, a.searchChain(name, need)
	if !cover.isFound {
		return cover
	}
	a.checkProof(!cover.isExact && !cover.hasDescendant)
	a.addProof(&cover)
	if chain.IsHashed {
		for ; len(encloser) > len(a.query.Apex); encloser = TrimLabel(encloser) {
			a.checkProof(!nsec.IsBetween(cover.Key, a.getSplitPointKey(encloser), cover.Next))
		}
		return cover
	}
	// A validator takes the closest encloser from the two names of an NSEC record.
	nextShared := measureCommonSuffix(name, dnswire.AppendLower(a.ownerBuffer[:0], cover.Next))
	owner := chain.AppendOwner(a.ownerBuffer[:0], cover.Key, a.query.Apex)
	ownerShared := measureCommonSuffix(name, owner)
	a.checkProof(max(ownerShared, nextShared) == len(encloser) && (ownerShared < len(owner) || !cover.isRedirecting()))
	return cover
}

// proveEncloser shows that no name exists below encloser on the path to name. It returns the closest
// provable encloser, which is higher if opt-out has left encloser out of the chain.
func (a *Answerer) proveEncloser(name, encloser []byte, route *Route) []byte {
	if !a.query.Chain.IsHashed {
		a.proveCover(name, encloser, Proof)
		return encloser
	}
	provable := encloser
	found := a.searchChain(provable, getSharedNeed(provable, route))
	for found.isFound && !found.isExact && len(provable) > len(a.query.Apex) {
		provable = TrimLabel(provable)
		found = a.searchChain(provable, getSharedNeed(provable, route))
	}
	a.checkProof(found.isExact && !found.isRedirecting())
	a.addProof(&found)
	cover := a.proveCover(getChildToward(name, provable), provable, Proof)
	a.checkProof(cover.IsOptOut || len(provable) == len(encloser))
	// A validator takes the longest name with a record for the closest encloser (RFC 5155, section 8.3).
	for ; len(TrimLabel(name)) > len(provable); name = TrimLabel(name) {
		a.deniedNames = append(a.deniedNames, name...)
	}
	return provable
}

// getChildToward returns the child of ancestor that is at or above name: the "next closer" name.
func getChildToward(name, ancestor []byte) []byte {
	for len(TrimLabel(name)) > len(ancestor) {
		name = TrimLabel(name)
	}
	return name
}

// proveNameError shows that neither name nor the wildcard of its closest encloser exists.
func (a *Answerer) proveNameError(name, encloser []byte, route *Route) {
	provable := a.proveEncloser(name, encloser, route)
	a.proveCover(AppendWildcard(a.starBuffer[:0], provable), provable, getSharedNeed(provable, route))
}

// proveExpansion shows that the wildcard of encloser applies to name.
func (a *Answerer) proveExpansion(name, encloser []byte) {
	if a.query.Chain.IsHashed {
		name = getChildToward(name, encloser)
	}
	a.proveCover(name, encloser, Proof)
}

// proveNoData shows that name exists without recordType. isCut says that it is a zone cut.
func (a *Answerer) proveNoData(name []byte, recordType uint16, isCut bool, route *Route) {
	switch found := a.searchChain(name, Proof); {
	case !found.isFound:
	case found.isExact:
		isDelegation := found.HasType(typeNS) && !found.HasType(typeSOA)
		a.checkProof(!found.HasType(recordType) && !found.HasType(typeCNAME) && isDelegation == isCut)
		a.addProof(&found)
	case a.query.Chain.IsHashed && len(name) > len(a.query.Apex):
		a.checkProof(len(a.proveEncloser(name, name, route)) < len(name))
	default:
		a.checkProof(found.hasDescendant && !isCut)
		a.addProof(&found)
	}
}

// findEncloser returns the lowest split point from lowest up to highest that the chain does not deny. The chain's records
// about split points are cached, whereas their stripes would take a read each.
func (a *Answerer) findEncloser(lowest, highest []byte) []byte {
	for ; len(lowest) > len(highest); lowest = TrimLabel(lowest) {
		if found := a.searchChain(lowest, Shared); !found.isFound || found.isExact || found.IsOptOut || found.hasDescendant {
			break
		}
	}
	return lowest
}

// isChainOnly reports whether the stripe holds nothing but an NSEC3 record and its signatures.
// Such a name does not exist (RFC 5155, section 7.2.8).
func (v *stripeView) isChainOnly() bool {
	if !nsec.IsHashedOwner(v.name, v.apex) {
		return false
	}
	for reader := newRRsetReader(v.rrsets); reader.next(); {
		if len(reader.owner) > 0 || reader.recordType != dns.TypeNSEC3 && reader.recordType != dns.TypeRRSIG {
			return false
		}
	}
	return true
}

// writeSignatures writes the RRSIG records of node that cover recordType, with a TTL of at most maxTTL.
// It reports whether they fit.
func (a *Answerer) writeSignatures(to section, owner, node []byte, recordType uint16, maxTTL uint32) bool {
	for reader := newRRsetReader(node); reader.next(); {
		for signatures := wire.MakeReader(reader.body); reader.recordType == dns.TypeRRSIG && signatures.HasMore(); {
			record := Record{Name: owner, Type: dns.TypeRRSIG, TTL: min(reader.ttl, maxTTL), Data: signatures.ReadField()}
			if len(record.Data) >= 2 && record.GetCoveredType() == recordType && !a.writer.writeRecord(to, &record) {
				return false
			}
		}
	}
	return true
}

// writeCutProof writes the DS records of a zone cut, or notes the proof that it has none.
func (a *Answerer) writeCutProof(cut []byte, stripe *stripeView, route *Route) {
	result := stripe.matchName(stripe.getLabels(cut), dns.TypeDS)
	switch {
	case result.answerType != 0:
		a.addSignedOwner(cut)
		a.checkFit(a.writeSigned(sectionAuthority, cut, stripe, result.node, dns.TypeDS))
	case len(cut) == len(route.Stripe):
		a.writeDenial(denyDS, func() { a.proveNoData(cut, dns.TypeDS, true, route) })
	default:
		a.proveNoData(cut, dns.TypeDS, true, route)
	}
	a.writeProofs()
}

// writeProofs writes the chain records that were noted.
func (a *Answerer) writeProofs() {
	a.checkProofsAgree()
	for index := 0; index < len(a.proofs) && !a.isOverflowed; index++ {
		a.checkFit(a.writeProof(&a.proofs[index]))
	}
	a.proofs = a.proofs[:0]
}

// writeProof writes a chain record and its signatures with at most the negative TTL (RFC 9077), and reports whether they fit. The stored
// TTL is higher if another signer has ignored that rule, or until the next signature after a change of the SOA record.
func (a *Answerer) writeProof(entry *chainMatch) (fits bool) {
	maxTTL := uint32(MaxTTL)
	if a.query.SOA != nil {
		maxTTL = a.query.SOA.GetNegativeTTL()
	}
	entry.startOffset, fits = len(a.writer.message), true
	record := Record{Name: a.query.Chain.AppendOwner(a.ownerBuffer[:0], entry.Key, a.query.Apex), Type: a.query.Chain.GetType()}
	for reader := wire.MakeReader(entry.Body); reader.HasMore() && fits; record.Type = dns.TypeRRSIG {
		record.TTL, record.Data = min(uint32(reader.ReadNumber()), maxTTL), reader.ReadField()
		if record.Type == dns.TypeRRSIG {
			fits = a.writer.writeWithSameOwner(sectionAuthority, &record)
		} else {
			fits = a.writer.writeRecord(sectionAuthority, &record)
		}
	}
	entry.endOffset = len(a.writer.message)
	return fits
}

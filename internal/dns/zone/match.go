package zone

import "github.com/miekg/dns"

// match is what one stripe says about a name. An RRset that was not found has the type 0.
type match struct {
	// encloserLength is the length of the closest encloser's labels before the stripe's name.
	encloserLength int
	// exists says whether the name has records or descendants.
	exists bool
	// redirection is the highest zone cut at or above the name, or DNAME above it.
	redirection rrset
	// node holds the encoded RRsets of the name itself.
	node  []byte
	cname rrset
	// answerType is the type to return, if the name has data for the query type.
	answerType  uint16
	isMalformed bool
}

// matchName scans the stripe for the name whose labels before the stripe's name are labels.
func (v *stripeView) matchName(labels []byte, queryType uint16) match {
	var result match
	reader := newRRsetReader(v.rrsets)
	var nodeStart []byte
	for rest := reader.GetRest(); reader.next(); rest = reader.GetRest() {
		// Most owners are neither an ancestor nor a closer encloser, which their last bytes show.
		shared := countCommonBytes(reader.owner, labels)
		if shared > result.encloserLength || shared == len(reader.owner) {
			shared = measureCommonSuffix(reader.owner, labels)
		}
		isExact := shared == len(labels) && shared == len(reader.owner)
		if nodeStart != nil && !isExact {
			break // Ancestors are stored first, so nothing later concerns the name.
		}
		if result.encloserLength = max(result.encloserLength, shared); shared < len(reader.owner) {
			continue
		}
		if result.redirection.recordType == 0 && v.isRedirection(&reader.rrset, isExact, queryType) {
			result.redirection = reader.rrset
		}
		if isExact {
			if nodeStart == nil {
				nodeStart = rest
			}
			result.node = nodeStart[:len(nodeStart)-len(reader.GetRest())]
			result.addRRset(&reader.rrset, queryType)
		}
	}
	result.exists, result.isMalformed = result.encloserLength == len(labels), reader.IsInvalid()
	return result
}

// addRRset notes an RRset of the name itself.
func (m *match) addRRset(set *rrset, queryType uint16) {
	switch {
	case set.recordType == queryType, queryType == dns.TypeANY && (m.answerType == 0 || m.answerType == dns.TypeRRSIG):
		m.answerType = set.recordType // RFC 8482, section 4.1: ANY gets one RRset.
	case set.recordType == typeCNAME:
		m.cname = *set
	}
}

// isRedirection reports whether set, at the query name or an ancestor, ends the search in this zone.
func (v *stripeView) isRedirection(set *rrset, isExact bool, queryType uint16) bool {
	switch set.recordType {
	case typeNS:
		isApex := len(set.owner) == 0 && len(v.name) == len(v.apex)
		return !isApex && (!isExact || queryType != dns.TypeDS)
	case typeDNAME:
		return !isExact
	default:
		return false
	}
}

// getLabels returns the labels of name before the stripe's name.
func (v *stripeView) getLabels(name []byte) []byte { return name[:len(name)-len(v.name)] }

// getOwner returns the owner of set, which is name or one of its ancestors.
func (v *stripeView) getOwner(set *rrset, name []byte) []byte {
	return name[len(name)-len(v.name)-len(set.owner):]
}

package zone

import (
	"bytes"
	"slices"

	"github.com/miekg/dns"
)

// RestrictToUnsigned returns operations that fail with ReasonNeedsSigner, after all other checks, unless they
// leave every signature and chain record of a signed zone valid.
func RestrictToUnsigned(operations []Operation, isOptOut bool) []Operation {
	flags := byte(flagSigned)
	if isOptOut {
		flags |= flagOptOut
	}
	restricted := slices.Clone(operations)
	for index := range restricted {
		restricted[index].Data = slices.Clone(restricted[index].Data)
		restricted[index].Data[1] = restricted[index].Data[1]&^flagNoChain | flags
	}
	return restricted
}

// listSecured returns the DNSSEC records of a stripe that is one delegation. It reports false for other
// content, except that under opt-out no records at all equal an unsigned delegation.
func (e *editor) listSecured() (secured []Record, isDelegation bool) {
	for _, record := range e.Records {
		if record.Type == dns.TypeDS || record.Type == dns.TypeRRSIG || record.Type == dns.TypeNSEC || record.Type == dns.TypeNSEC3 {
			secured = append(secured, record)
		}
	}
	start, end := e.findRRset(&Record{Name: e.stripe, Type: typeNS})
	return secured, !e.isSplitPoint && !e.isApex(e.stripe) && (start < end || e.isOptOut && len(e.Records) == 0)
}

// applyUnsigned is applyChanges for an operation of RestrictToUnsigned.
func (e *editor) applyUnsigned(changes []Change, value []byte) ([]byte, Verdict) {
	before, wasDelegation := e.listSecured()
	newValue, reason := e.applyChanges(changes, len(value) > 0)
	after, isDelegation := e.listSecured()
	isSame := slices.EqualFunc(before, after, func(a, b Record) bool { return a.TTL == b.TTL && areEqual(a, b) })
	if reason == Accepted && (!wasDelegation || !isDelegation || !isSame) && !bytes.Equal(newValue, value) {
		return nil, newVerdict(ReasonNeedsSigner, rankNeedsFrontEnd)
	}
	return newValue, newVerdict(reason, rankChange)
}

// Package benchtest builds the responses of a correct server for a generated zone, for tests.
package benchtest

import (
	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/registry"
)

// BuildResponse returns the response to a query of type A for the name at index, after the update
// with stamp.
func BuildResponse(zone *registry.Zone, index uint32, stamp registry.Stamp) *dns.Msg {
	response := new(dns.Msg).SetReply(new(dns.Msg).SetQuestion(zone.FormatName(index), dns.TypeA))
	response.Compress = true
	rrset, glue := zone.NewBuilder().BuildAnswer(index, stamp)
	switch zone.GetKind(index) {
	case registry.Nonexistent:
		response.Authoritative, response.Rcode = true, dns.RcodeNameError
	case registry.Host:
		response.Authoritative, response.Answer = true, convertRecords(rrset)
	default:
		response.Ns, response.Extra = convertRecords(rrset), convertRecords(glue)
	}
	return response
}

func convertRecords(records []registry.Record) (converted []dns.RR) {
	for _, record := range records {
		// Generated names and data are well formed.
		owner, _, _ := dns.UnpackDomainName(record.Owner, 0)
		header := dns.RR_Header{Name: owner, Rrtype: record.Type, Class: dns.ClassINET, Ttl: registry.TTL, Rdlength: uint16(len(record.Data))}
		unpacked, _, _ := dns.UnpackRRWithHeader(header, record.Data, 0)
		converted = append(converted, unpacked)
	}
	return converted
}

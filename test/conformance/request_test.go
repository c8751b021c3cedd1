package conformance

import (
	"fmt"
	"strings"

	"github.com/miekg/dns"
)

func (q *query) makeRequest() *dns.Msg {
	request := new(dns.Msg).SetQuestion(q.Name, parseType(q.Type))
	request.RecursionDesired = q.RD
	if q.EDNS != nil {
		opt := request.SetEdns0(q.EDNS.UDPSize, q.EDNS.DO).IsEdns0()
		opt.SetVersion(q.EDNS.Version)
		opt.Hdr.Ttl |= uint32(q.EDNS.Z)
		if q.EDNS.OptionCode != 0 {
			opt.Option = append(opt.Option, &dns.EDNS0_LOCAL{Code: q.EDNS.OptionCode, Data: []byte{1, 2, 3, 4}})
		}
	}
	return request
}

func parseType(text string) (recordType uint16) {
	if _, err := fmt.Sscanf(text, "TYPE%d", &recordType); err != nil {
		return dns.StringToType[strings.ToUpper(text)]
	}
	return recordType
}

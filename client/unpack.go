package client

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// unpackResponse is dns.Msg.Unpack, except that a record is a *dns.RFC3597 if package dns cannot unpack its data, or would pack
// it to other bytes. An update that is built from the result therefore names the records that are stored.
func unpackResponse(message []byte) (*dns.Msg, error) {
	const questionCountOffset, questionFieldsSize = 4, 4
	getCount := func(sectionIndex int) uint16 {
		return binary.BigEndian.Uint16(message[questionCountOffset+2*sectionIndex:])
	}
	offset := dnswire.HeaderSize
	for range getCount(0) {
		_, next, err := dns.UnpackDomainName(message, offset)
		if err != nil {
			return nil, err
		}
		offset = min(next+questionFieldsSize, len(message))
	}
	response := new(dns.Msg)
	if err := response.Unpack(message[:offset]); err != nil {
		return nil, err
	}
	for index, section := range []*[]dns.RR{&response.Answer, &response.Ns, &response.Extra} {
		for range getCount(index + 1) {
			record, next, err := unpackRecord(message, offset)
			if err != nil {
				return nil, err
			}
			*section, offset = append(*section, record), next
		}
	}
	if opt := response.IsEdns0(); opt != nil {
		response.Rcode |= opt.ExtendedRcode()
	}
	return response, nil
}

func unpackRecord(message []byte, offset int) (_ dns.RR, next int, err error) {
	raw, next, err := dnswire.ReadRecord(message, offset)
	if err != nil {
		return nil, 0, err
	}
	record, _, err := dns.UnpackRR(message[:next], offset)
	if raw.Type == dns.TypeOPT || err == nil && (mayBeCompressed(raw.Type) || packsTo(record, raw.Data)) {
		return record, next, err
	}
	name, _, err := dns.UnpackDomainName(message, offset)
	header := dns.RR_Header{Name: name, Rrtype: raw.Type, Class: raw.Class, Ttl: raw.TTL, Rdlength: uint16(len(raw.Data))}
	return &dns.RFC3597{Hdr: header, Rdata: hex.EncodeToString(raw.Data)}, next, err
}

// mayBeCompressed reports whether the data of recordType can point into its message (RFC 3597, section 4). NXT and SIG
// are left out, because a front end does not compress them, and package dns alters some of their data.
func mayBeCompressed(recordType uint16) bool {
	switch recordType {
	case dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeSOA, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeMINFO,
		dns.TypeMX, dns.TypeRP, dns.TypeAFSDB, dns.TypeRT, dns.TypePX, dns.TypeNAPTR, dns.TypeSRV:
		return true
	default:
		return false
	}
}

func packsTo(record dns.RR, data []byte) bool {
	// PackRR sets Rdlength, and needs a spare byte after an empty string.
	buffer := make([]byte, dns.Len(record)+1)
	size, err := dns.PackRR(record, buffer, 0, nil, false)
	return err == nil && int(record.Header().Rdlength) == len(data) && bytes.HasSuffix(buffer[:size], data)
}

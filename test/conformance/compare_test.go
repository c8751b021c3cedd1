package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// checkResponse applies every rule except those for TSIG and the size of a datagram.
func (e *expectation) checkResponse(request, response *dns.Msg) error {
	var failures []error
	if !response.Response || response.Id != request.Id || response.Opcode != request.Opcode {
		failures = append(failures, errors.New("QR, ID or opcode does not match the request"))
	}
	if request.Opcode == dns.OpcodeQuery && !slices.Equal(request.Question, response.Question) {
		failures = append(failures, errors.New("the question differs from the request's"))
	}
	rcode := dns.RcodeToString[response.Rcode]
	if response.Rcode == dns.RcodeBadVers {
		rcode = "BADVERS"
	}
	if e.RCode != "" && !slices.Contains(strings.Split(e.RCode, "|"), rcode) {
		failures = append(failures, fmt.Errorf("RCODE = %s, expected %s", rcode, e.RCode))
	}
	err := errors.Join(append(failures,
		checkOptional("AA", response.Authoritative, e.AA),
		checkOptional("TC", response.Truncated, e.TC),
		checkOptional("RD", response.RecursionDesired, e.RD),
		checkOptional("RA", response.RecursionAvailable, e.RA),
		checkOptional("answer count", len(response.Answer), e.AnswerCount),
		e.checkRecords("answer", response.Answer, e.Answer, false),
		e.checkRecords("authority", response.Ns, e.Authority, false),
		e.checkRecords("additional", response.Extra, e.Glue, true),
		e.checkOPT(request.IsEdns0(), response.IsEdns0()),
	)...)
	if err != nil {
		return fmt.Errorf("%w\n%v", err, response)
	}
	return nil
}

func checkOptional[T comparable](field string, actual T, expected *T) error {
	if expected != nil && actual != *expected {
		return fmt.Errorf("%s = %v, expected %v", field, actual, *expected)
	}
	return nil
}

func (e *expectation) checkRecords(section string, actual []dns.RR, expectedTexts []string, mayHoldMore bool) error {
	if expectedTexts == nil {
		return nil
	}
	expected, err := parseRecords(strings.Join(expectedTexts, "\n"))
	if err != nil {
		return err
	}
	if missing := e.subtractRecords(expected, actual); len(missing) > 0 {
		return fmt.Errorf("%s lacks %v", section, missing)
	}
	if extra := e.subtractRecords(actual, expected); len(extra) > 0 && !mayHoldMore {
		return fmt.Errorf("%s has unexpected %v", section, extra)
	}
	return nil
}

func (e *expectation) subtractRecords(records, others []dns.RR) []dns.RR {
	return slices.DeleteFunc(slices.Clone(records), func(record dns.RR) bool {
		return slices.ContainsFunc(others, func(other dns.RR) bool {
			return (e.IgnoreTTL || record.Header().Ttl == other.Header().Ttl) && dns.IsDuplicate(clearSerial(record), clearSerial(other))
		})
	})
}

func clearSerial(record dns.RR) dns.RR {
	if soa, isSOA := record.(*dns.SOA); isSOA {
		cleared := *soa
		cleared.Serial = 0
		return &cleared
	}
	return record
}

// parseRecords passes the records through wire format, so that equal data has equal fields.
func parseRecords(text string) ([]dns.RR, error) {
	var message dns.Msg
	parser := dns.NewZoneParser(strings.NewReader(text+"\n"), "", "")
	for record, isParsed := parser.Next(); isParsed; record, isParsed = parser.Next() {
		message.Answer = append(message.Answer, record)
	}
	packed, err := message.Pack()
	err = errors.Join(parser.Err(), err, message.Unpack(packed))
	return message.Answer, err
}

func (e *expectation) checkOPT(request, response *dns.OPT) error {
	if e.OPT == nil {
		return nil
	}
	var expected struct {
		Present, DO  *bool
		Version      *uint8
		Z            *uint16
		EchoesOption *bool `json:"option_echoed"`
	}
	if err := json.Unmarshal(e.OPT, &expected); err != nil {
		return err
	}
	if err := checkOptional("presence of OPT", response != nil, expected.Present); err != nil || response == nil {
		return err
	}
	echoesOption := request != nil && len(request.Option) > 0 && slices.ContainsFunc(response.Option, func(option dns.EDNS0) bool {
		return option.Option() == request.Option[0].Option()
	})
	return errors.Join(
		checkOptional("EDNS version", response.Version(), expected.Version),
		checkOptional("DO", response.Do(), expected.DO),
		checkOptional("reserved EDNS bits", uint16(response.Hdr.Ttl&0x7fff), expected.Z),
		checkOptional("echo of the option", echoesOption, expected.EchoesOption),
	)
}

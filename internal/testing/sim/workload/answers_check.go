package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
)

// zoneContent is the unsigned and unsplit parent zone at one instant. It is a zone.Source.
type zoneContent struct {
	// records maps a relative name to the type and data of each record.
	records map[string][]string
	// stripes is filled on first use.
	stripes map[string][]byte
}

func (*zoneContent) Route(name []byte) (zone.Route, bool) {
	apex := string(getApex(history.ParentZone))
	return (&zone.Layout{Apex: []byte(apex), SplitPoints: map[string]bool{apex: true}}).Route(name), true
}

func (c *zoneContent) GetStripe(name []byte, _ zone.Need) ([]byte, bool) {
	if c.stripes == nil {
		c.encodeStripes()
	}
	return c.stripes[string(name)], true
}

func (c *zoneContent) encodeStripes() {
	lines := []string{soaLine}
	for name, records := range c.records {
		for _, record := range records {
			lines = append(lines, name+" 60 "+record+"\n")
		}
	}
	grouped := map[string][]zone.Record{}
	parser := dns.NewZoneParser(strings.NewReader(strings.Join(lines, "")), apexes[history.ParentZone], "")
	for parsed, isParsed := parser.Next(); isParsed; parsed, isParsed = parser.Next() {
		record := require(zone.NewRecord(parsed))
		route, _ := c.Route(record.Name)
		grouped[string(route.Stripe)] = append(grouped[string(route.Stripe)], record)
	}
	c.stripes = map[string][]byte{}
	for name, records := range require(grouped, parser.Err()) {
		slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		c.stripes[name] = require((&zone.Stripe{Name: []byte(name), Records: records}).AppendValue(nil, []byte(getApex(history.ParentZone))))
	}
}

// hasResponse reports whether actual is the zone's response. It may lack sibling glue, and its CNAME chain may end early.
func (c *zoneContent) hasResponse(actual *dns.Msg) bool {
	name := require(zone.ParseName(actual.Question[0].Name))
	question := zone.Query{Name: name, Type: dns.TypeA, Apex: []byte(getApex(history.ParentZone)), SizeLimit: dns.DefaultMsgSize}
	question.Route, _ = c.Route(name)
	message, _ := new(zone.Answerer).Answer(dnswire.AppendStart(nil, 1, dnswire.FlagResponse, name, dns.TypeA, dns.ClassINET), &question, c)
	expected := new(dns.Msg)
	expected = require(expected, expected.Unpack(message))
	answer, expectedAnswer := formatData(actual.Answer), formatData(expected.Answer)
	if len(answer) > 0 && actual.Rcode == dns.RcodeSuccess && len(formatData(actual.Ns)) == 0 {
		return slices.Equal(answer, expectedAnswer[:min(len(answer), len(expectedAnswer))])
	}
	isUnexpectedGlue := func(line string) bool { return !slices.Contains(formatData(expected.Extra), line) }
	return actual.Rcode == expected.Rcode && slices.Equal(answer, expectedAnswer) &&
		slices.Equal(formatData(actual.Ns), formatData(expected.Ns)) && !slices.ContainsFunc(formatData(actual.Extra), isUnexpectedGlue)
}

// formatData returns the records other than SOA and those that only a signed response has.
func formatData(section []dns.RR) (lines []string) {
	for _, record := range section {
		if !slices.Contains([]uint16{dns.TypeSOA, dns.TypeDS, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3}, record.Header().Rrtype) {
			lines = append(lines, record.String())
		}
	}
	return lines
}

// getCanonicalKey orders names whose labels have only printable characters (RFC 4034, section 6.1).
func getCanonicalKey(name string) []byte {
	labels := dns.SplitDomainName(name)
	slices.Reverse(labels)
	return []byte(strings.Join(labels, "\x00"))
}

// deniesName reports whether a resolver may conclude from record that name does not exist (RFC 8198).
func deniesName(record dns.RR, name string) bool {
	switch record := record.(type) {
	case *dns.NSEC:
		return !dns.IsSubDomain(record.Hdr.Name, name) &&
			nsec.IsBetween(getCanonicalKey(record.Hdr.Name), getCanonicalKey(name), getCanonicalKey(record.NextDomain))
	case *dns.NSEC3:
		return record.Flags == 0 && record.Cover(name) && !record.Match(name)
	default:
		return false
	}
}

// hasDeniedName reports whether record denies an authoritative name of the zone.
func (c *zoneContent) hasDeniedName(record dns.RR) bool {
	for name, records := range c.records {
		if len(records) > 0 && !strings.HasSuffix(name, ".provider") && deniesName(record, name+"."+apexes[history.ParentZone]) {
			return true
		}
	}
	return false
}

// checkResponse verifies a response against the contents that the zone may have had during its lookup.
func checkResponse(response *Response, contents []*zoneContent) error {
	if response.IsUnproven {
		return errors.New("the proof contradicts the answer")
	}
	if !slices.ContainsFunc(contents, func(content *zoneContent) bool { return content.hasResponse(&response.Msg) }) {
		return errors.New("the zone had these records at no instant of the lookup")
	}
	for _, record := range response.Ns {
		if !slices.ContainsFunc(contents, func(content *zoneContent) bool { return !content.hasDeniedName(record) }) {
			return fmt.Errorf("the chain record at %s denies a name that existed throughout the lookup", record.Header().Name)
		}
	}
	return nil
}

package history

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// shape selects the records of a register.
type shape int

const (
	singleName shape = iota
	// multiName has three names in different stripes.
	multiName
	// delegation has NS, DS and glue records.
	delegation
	// largeName has a value that does not fit one datagram between servers.
	largeName
	wildcard
	// shapeCount counts the shapes above, which every load has. The next two need Options.ChangesStructure.
	shapeCount
	splitPoint
	varyingDelegation
	// These need Options.ChangesReferences.
	alias
	hostedDelegation
)

type register struct {
	// name is the first owner name. That of a wildcard starts with "*.".
	name, zone string
	shape      shape
	// owners is the result of listOwners.
	owners []string

	// The Recorder's mutex guards these fields.
	lastSeen                 Value
	lookupCount, updateCount int
}

func newRegister(label, zone string, shape shape) *register {
	name := label + "." + zone
	if shape == wildcard && label != "*" {
		name = "*." + name
	}
	created := &register{name: name, zone: zone, shape: shape}
	created.owners = created.listOwners()
	return created
}

func (v Value) newHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: uint32(v)}
}

func (v Value) newAddress(name string) dns.RR {
	return &dns.A{Hdr: v.newHeader(name, dns.TypeA), A: net.IPv4(10, byte(v>>16), byte(v>>8), byte(v))}
}

func (v Value) newNameServer(name string) dns.RR {
	return &dns.NS{Hdr: v.newHeader(name, dns.TypeNS), Ns: fmt.Sprintf("ns%d.invalid.", v)}
}

func (v Value) newDigest(name string) dns.RR {
	return &dns.DS{Hdr: v.newHeader(name, dns.TypeDS), KeyTag: 1, Algorithm: dns.ED25519, DigestType: dns.SHA256, Digest: fmt.Sprintf("%064d", v)}
}

// buildRecords returns the records of value. The first is the only one of its RRset.
func (r *register) buildRecords(value Value) []dns.RR {
	newHeader, newAddress := value.newHeader, value.newAddress
	switch r.shape {
	case multiName:
		return []dns.RR{newAddress(r.name), newAddress("second-" + r.name), newAddress("third-" + r.name)}
	case delegation:
		return []dns.RR{
			value.newDigest(r.name),
			&dns.NS{Hdr: newHeader(r.name, dns.TypeNS), Ns: "ns." + r.name},
			value.newNameServer(r.name),
			newAddress("ns." + r.name),
		}
	case largeName:
		text := slices.Repeat([]string{strings.Repeat(fmt.Sprintf("%010d", value), 25)}, 1+int(value%40))
		return []dns.RR{newAddress(r.name), &dns.TXT{Hdr: newHeader(r.name, dns.TypeTXT), Txt: text}}
	case singleName, wildcard:
		return []dns.RR{newAddress(r.name)}
	case splitPoint:
		return r.buildSplitPointRecords(value)
	case varyingDelegation:
		return r.buildDelegationRecords(value)
	case alias:
		return r.buildAliasRecords(value)
	case hostedDelegation:
		return r.buildHostedRecords(value)
	default:
		panic(fmt.Sprintf("shape of %s is %d", r.name, r.shape))
	}
}

// listOwners returns the owner names of the register's records.
func (r *register) listOwners() []string {
	if r.shape == alias {
		owners := []string{r.name}
		for value := range Value(aliasTargetCount) {
			owners = append(owners, r.getAliasTarget(value))
		}
		return owners
	}
	var owners []string
	for _, record := range r.buildRecords(1) {
		owners = append(owners, record.Header().Name)
	}
	return slices.Compact(owners)
}

// view is a question that reads a register, and the range of buildRecords that answers it.
type view struct {
	name       string
	queryType  uint16
	start, end int
}

func (r *register) listViews() []view {
	switch r.shape {
	case multiName:
		owners := r.listOwners()
		return []view{{owners[0], dns.TypeA, 0, 1}, {owners[1], dns.TypeA, 1, 2}, {owners[2], dns.TypeA, 2, 3}}
	case delegation:
		return []view{{r.name, dns.TypeDS, 0, 1}, {"www." + r.name, dns.TypeA, 1, 4}}
	case largeName:
		return []view{{r.name, dns.TypeA, 0, 1}, {r.name, dns.TypeTXT, 1, 2}}
	case wildcard:
		return []view{{"a" + r.name[1:], dns.TypeA, 0, 1}, {"b.c" + r.name[1:], dns.TypeA, 0, 1}}
	case splitPoint:
		name := r.getSplitPoint()
		return []view{{name, dns.TypeA, 0, 0}, {"child0." + name, dns.TypeA, 0, 0}, {"other." + name, dns.TypeA, 0, 0}}
	case varyingDelegation:
		return []view{{"www." + r.name, dns.TypeA, 0, 0}}
	case alias:
		return []view{{r.name, dns.TypeA, 0, 2}}
	case hostedDelegation:
		return []view{{"www." + r.name, dns.TypeA, 0, 0}, {r.getHost(0), dns.TypeA, 0, 0}}
	default:
		return []view{{r.name, dns.TypeA, 0, 1}}
	}
}

func (r *register) buildUpdate(operation Operation) *dns.Msg {
	update := new(dns.Msg).SetUpdate(r.zone)
	if operation.Kind == CompareAndSwap {
		if prerequisite := r.buildRecords(operation.Expected)[:1]; operation.Expected == Absent {
			update.NameNotUsed(prerequisite)
		} else {
			update.Used(r.buildUniqueRRset(operation.Expected))
		}
	}
	for _, owner := range r.listOwners() {
		update.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: owner}}})
	}
	if operation.Value != Absent {
		update.Insert(r.buildRecords(operation.Value))
	}
	return update
}

// decodeResponse returns the value in a response whose RCODE is not SERVFAIL.
func (r *register) decodeResponse(question view, response *dns.Msg) (Value, error) {
	if response.Rcode == dns.RcodeNameError && len(response.Answer) == 0 {
		return Absent, nil
	}
	isSigned := slices.ContainsFunc(response.Ns, isProof)
	records := slices.DeleteFunc(slices.Concat(response.Answer, response.Ns, response.Extra), func(record dns.RR) bool {
		return record.Header().Rrtype == dns.TypeOPT || isProof(record)
	})
	if response.Rcode != dns.RcodeSuccess || len(records) == 0 {
		return Absent, fmt.Errorf("unexpected response: %v", response)
	}
	if question.start == 1 && r.shape == delegation && isSigned {
		question.start = 0 // A signed referral has the DS record too.
	}
	value := Value(records[0].Header().Ttl)
	if r.shape == hostedDelegation {
		return value, compareRecords(records, r.buildHostedAnswer(question.name, value, records))
	}
	if r.shape == splitPoint || r.shape == varyingDelegation {
		return value, compareRecords(records, r.buildStructureAnswer(question.name, value, isSigned))
	}
	expected := r.buildRecords(value)[question.start:question.end]
	if r.shape == wildcard {
		expected[0].Header().Name = question.name
	}
	return value, compareRecords(records, expected)
}

// decodeSnapshot returns the value in a zone's records, which are indexed by owner name.
func (r *register) decodeSnapshot(recordsByOwner map[string][]dns.RR) (Value, error) {
	var records []dns.RR
	for _, owner := range r.listOwners() {
		records = append(records, recordsByOwner[owner]...)
	}
	if records = slices.DeleteFunc(records, isProof); len(records) == 0 {
		return Absent, nil
	}
	value := Value(records[0].Header().Ttl)
	return value, compareRecords(records, r.buildRecords(value))
}

// isProof reports whether record is a signature or a part of the chain.
func isProof(record dns.RR) bool {
	return slices.Contains([]uint16{dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3}, record.Header().Rrtype)
}

func groupByOwner(records []dns.RR) map[string][]dns.RR {
	recordsByOwner := map[string][]dns.RR{}
	for _, record := range records {
		recordsByOwner[record.Header().Name] = append(recordsByOwner[record.Header().Name], record)
	}
	return recordsByOwner
}

func compareRecords(actual, expected []dns.RR) error {
	if actualText, expectedText := formatRecords(actual), formatRecords(expected); actualText != expectedText {
		return fmt.Errorf("records are %.500q, expected %.500q", actualText, expectedText)
	}
	return nil
}

func formatRecords(records []dns.RR) string {
	lines := make([]string, len(records))
	for i, record := range records {
		lines[i] = record.String()
	}
	slices.Sort(lines)
	return strings.Join(lines, "; ")
}

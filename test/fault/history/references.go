package history

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"
)

// An answer for a register of this file needs several stripes, and each value names other ones than the last. The hint
// that a front end has followed is therefore often outdated.
const (
	referenceRegisterCount = 4
	aliasTargetCount       = 3
	// hostCount hosts with labels of 63 bytes exceed zone.SplitSize, and so split their delegation.
	hostCount = 48
)

// newReferenceRegisters returns registers of the shapes alias and hostedDelegation.
func newReferenceRegisters(prefix, zone string) (registers []*register) {
	for index := range referenceRegisterCount {
		registers = append(registers, newRegister(fmt.Sprintf("%salias%d", prefix, index), zone, alias))
		if index%2 == 0 {
			registers = append(registers, newRegister(fmt.Sprintf("%shosted%d", prefix, index), zone, hostedDelegation))
		}
	}
	return registers
}

func (r *register) getAliasTarget(value Value) string {
	return fmt.Sprintf("target%d-%s", value%aliasTargetCount, r.name)
}

// buildAliasRecords returns a CNAME record and its target. The other targets do not exist.
func (r *register) buildAliasRecords(value Value) []dns.RR {
	target := r.getAliasTarget(value)
	return []dns.RR{&dns.CNAME{Hdr: value.newHeader(r.name, dns.TypeCNAME), Target: target}, value.newAddress(target)}
}

// getProvider returns the name of the delegation that holds the hosts.
func (r *register) getProvider() string { return "provider-" + r.name }

func (r *register) getHost(value Value) string {
	return fmt.Sprintf("host%059d.%s", value%hostCount, r.getProvider())
}

// buildHostedRecords returns a delegation with sibling glue, the provider's delegation and its glue, and then all hosts.
func (r *register) buildHostedRecords(value Value) []dns.RR {
	provider := r.getProvider()
	records := []dns.RR{
		&dns.NS{Hdr: value.newHeader(r.name, dns.TypeNS), Ns: r.getHost(value)},
		&dns.NS{Hdr: value.newHeader(provider, dns.TypeNS), Ns: "ns." + provider},
		value.newAddress("ns." + provider),
	}
	for index := range Value(hostCount) {
		records = append(records, value.newAddress(r.getHost(index)))
	}
	return records
}

// buildHostedAnswer returns the referral for name. Sibling glue is expected only if actual has an address, since it may be left out.
func (r *register) buildHostedAnswer(name string, value Value, actual []dns.RR) []dns.RR {
	records := r.buildHostedRecords(value)
	switch {
	case dns.IsSubDomain(r.getProvider(), name):
		return records[1:3]
	case slices.ContainsFunc(actual, func(record dns.RR) bool { return record.Header().Rrtype == dns.TypeA }):
		return []dns.RR{records[0], value.newAddress(r.getHost(value))}
	default:
		return records[:1]
	}
}

// buildUniqueRRset returns an RRset whose data only value has. The names in the records of this file repeat between values.
func (r *register) buildUniqueRRset(value Value) []dns.RR {
	index := map[shape]int{alias: 1, hostedDelegation: 2}[r.shape]
	return r.buildRecords(value)[index : index+1]
}

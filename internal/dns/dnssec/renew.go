package dnssec

import (
	"context"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// RenewRecords returns records with new signatures in place of those that are due or by an inactive key. The records
// of one name must be adjacent and sorted, and stay so. It signs only RRsets that have a signature, and changes no other
// record, so unlike an Editor it needs no further value of the zone.
func (k *Keys) RenewRecords(ctx context.Context, records []zone.Record) ([]zone.Record, error) {
	nodes := slices.Collect(groupRecords(records, haveSameName))
	pending, renewed := batch{Keys: k}, make([][]zone.Record, len(nodes))
	for index, node := range nodes {
		output := &renewed[index]
		for rrset := range groupRecords(node, haveSameRRset) {
			if rrset[0].Type == dns.TypeRRSIG {
				continue
			}
			*output = append(*output, rrset...)
			existing := filterRecords(node, func(record *zone.Record) bool {
				return record.Type == dns.TypeRRSIG && record.GetCoveredType() == rrset[0].Type
			})
			if len(existing) > 0 && k.isSignable(rrset) {
				pending.addRRset(output, rrset, existing)
			} else {
				*output = append(*output, existing...)
			}
		}
	}
	if err := pending.finish(ctx); err != nil {
		return nil, err
	}
	for _, node := range renewed {
		sortRecords(node)
	}
	return slices.Concat(renewed...), nil
}

// isSignable is false for key records that the catalog has replaced, which AuthorizeMessage refuses.
func (k *Keys) isSignable(rrset []zone.Record) bool {
	member := &rrset[0]
	return len(member.Name) > len(k.Apex) || !IsKeyType(member.Type) ||
		areIdentical(rrset, findRRset(ListKeyRecords(k.Signing, k.Apex), k.Apex, member.Type))
}

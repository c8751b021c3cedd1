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
	renewed, err := k.RenewValues(ctx, [][]zone.Record{records}, nil)
	if err != nil {
		return nil, err
	}
	return renewed[0], nil
}

// RenewValues is RenewRecords for the records of several values, with one call of the Signer for each key. Unless soa is nil,
// it gives its negative TTL to the chain records that are due (RFC 9077).
func (k *Keys) RenewValues(ctx context.Context, values [][]zone.Record, soa *zone.SOA) ([][]zone.Record, error) {
	distinct := *k
	distinct.Signer = distinctSigner{k.Signer}
	pending, nodes := batch{Keys: &distinct}, make([][]*[]zone.Record, len(values))
	for index, records := range values {
		for node := range groupRecords(records, haveSameName) {
			output := new(make([]zone.Record, 0, len(node)))
			pending.addRenewedNode(output, node, soa)
			nodes[index] = append(nodes[index], output)
		}
	}
	if err := pending.finish(ctx); err != nil {
		return nil, err
	}
	renewed := make([][]zone.Record, len(values))
	for index := range values {
		renewed[index] = make([]zone.Record, 0, len(values[index]))
		for _, node := range nodes[index] {
			sortRecords(*node)
			renewed[index] = append(renewed[index], *node...)
		}
	}
	return renewed, nil
}

// addRenewedNode appends the records of one name to output, now or in finish.
func (b *batch) addRenewedNode(output *[]zone.Record, node []zone.Record, soa *zone.SOA) {
	for rrset := range groupRecords(node, haveSameRRset) {
		if rrset[0].Type == dns.TypeRRSIG {
			continue
		}
		existing := filterRecords(node, func(record *zone.Record) bool {
			return record.Type == dns.TypeRRSIG && record.GetCoveredType() == rrset[0].Type
		})
		if len(existing) == 0 || !b.isSignable(rrset) {
			*output = append(append(*output, rrset...), existing...)
			continue
		}
		if soa != nil && isChainType(rrset[0].Type) && rrset[0].TTL != soa.GetNegativeTTL() && len(b.NewScan().AddRecords(existing)) > 0 {
			rrset, existing = slices.Clone(rrset), nil
			for index := range rrset {
				rrset[index].TTL = soa.GetNegativeTTL()
			}
		}
		*output = append(*output, rrset...)
		b.addRRset(output, rrset, existing)
	}
}

// distinctSigner signs equal messages once. Adjacent leaves share a chain record.
type distinctSigner struct{ Signer }

func (s distinctSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	var distinct [][]byte
	indexes := make(map[string]int, len(messages))
	for _, message := range messages {
		if _, isKnown := indexes[string(message)]; !isKnown {
			indexes[string(message)], distinct = len(distinct), append(distinct, message)
		}
	}
	fields, err := s.Signer.Sign(ctx, apex, key, distinct)
	if err != nil || len(fields) != len(distinct) {
		return nil, err // batch.finish reports a wrong count.
	}
	signatures := make([][]byte, len(messages))
	for index, message := range messages {
		signatures[index] = fields[indexes[string(message)]]
	}
	return signatures, nil
}

// isSignable is false for key records that the catalog has replaced, which AuthorizeMessage refuses.
func (k *Keys) isSignable(rrset []zone.Record) bool {
	member := &rrset[0]
	return len(member.Name) > len(k.Apex) || !IsKeyType(member.Type) ||
		areIdentical(rrset, findRRset(ListKeyRecords(k.Signing, k.Apex), k.Apex, member.Type))
}

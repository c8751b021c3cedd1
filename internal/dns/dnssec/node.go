package dnssec

import (
	"bytes"
	"iter"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// IsManagedType reports whether the cluster maintains the records of this type, so that no update may name them.
// The cluster removes a ZONEMD record, whose digest every new signature would invalidate.
func IsManagedType(recordType uint16, isApex bool) bool {
	return recordType == dns.TypeRRSIG || isChainType(recordType) ||
		isApex && (IsKeyType(recordType) || recordType == dns.TypeNSEC3PARAM || recordType == dns.TypeZONEMD)
}

// RemoveManaged returns, in a new slice, the records that are not of a managed type.
func RemoveManaged(records []zone.Record, apex []byte) []zone.Record {
	return filterRecords(records, func(record *zone.Record) bool { return !IsManagedType(record.Type, len(record.Name) == len(apex)) })
}

func isChainType(recordType uint16) bool {
	return recordType == dns.TypeNSEC || recordType == dns.TypeNSEC3
}

func sortRecords(records []zone.Record) {
	slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
}

// filterRecords returns a new slice.
func filterRecords(records []zone.Record, isKept func(*zone.Record) bool) (kept []zone.Record) {
	for index := range records {
		if isKept(&records[index]) {
			kept = append(kept, records[index])
		}
	}
	return kept
}

// groupRecords yields the runs of sorted records whose members all satisfy isSame with the first.
func groupRecords(records []zone.Record, isSame func(a, b *zone.Record) bool) iter.Seq[[]zone.Record] {
	return func(yield func([]zone.Record) bool) {
		for len(records) > 0 {
			count := 1
			for count < len(records) && isSame(&records[0], &records[count]) {
				count++
			}
			if !yield(records[:count]) {
				return
			}
			records = records[count:]
		}
	}
}

func haveSameName(a, b *zone.Record) bool  { return bytes.Equal(a.Name, b.Name) }
func haveSameRRset(a, b *zone.Record) bool { return a.Type == b.Type && haveSameName(a, b) }

// findRRset returns the part of the sorted records that has this name and type.
func findRRset(records []zone.Record, name []byte, recordType uint16) []zone.Record {
	first := zone.Record{Name: name, Type: recordType}
	start, _ := slices.BinarySearchFunc(records, &first, func(a zone.Record, b *zone.Record) int { return zone.CompareRecords(&a, b) })
	end := start
	for end < len(records) && haveSameRRset(&records[end], &first) {
		end++
	}
	return records[start:end]
}

func areIdentical(a, b []zone.Record) bool {
	return slices.EqualFunc(a, b, func(a, b zone.Record) bool { return a.TTL == b.TTL && bytes.Equal(a.Data, b.Data) })
}

// node is a name with records for which the zone is authoritative, or a zone cut.
type node struct {
	name    []byte
	records []zone.Record
	isCut   bool
}

func (n *node) hasType(recordType uint16) bool {
	return len(findRRset(n.records, n.name, recordType)) > 0
}

// isSigned reports whether the node's RRset of this type has signatures (RFC 4035, section 2.2).
func (n *node) isSigned(recordType uint16) bool {
	return recordType != dns.TypeRRSIG && (!n.isCut || recordType == dns.TypeDS || isChainType(recordType))
}

// occludes reports whether the names below the node are outside the zone's authority.
func (n *node) occludes() bool { return n.isCut || n.hasType(dns.TypeDNAME) }

// listNodes yields the nodes of the sorted records of one stripe, without the names that one of them occludes.
func listNodes(records []zone.Record, apex []byte) iter.Seq[node] {
	return func(yield func(node) bool) {
		var occluders map[string]bool
		for run := range groupRecords(records, haveSameName) {
			current := node{name: run[0].Name, records: run}
			if zone.IsBelowAny(current.name, occluders) {
				continue
			}
			current.isCut = len(current.name) > len(apex) && current.hasType(dns.TypeNS)
			if len(run) < len(records) && current.occludes() {
				if occluders == nil {
					occluders = map[string]bool{}
				}
				occluders[string(current.name)] = true
			}
			if !yield(current) {
				return
			}
		}
	}
}

// occludesChildren reports whether the records of a split point's stripe put the stripes below it outside the zone's authority.
func occludesChildren(records []zone.Record, splitPoint, apex []byte) bool {
	for first := range listNodes(records, apex) {
		return len(first.name) == len(splitPoint) && first.occludes()
	}
	return false
}

// addStripe appends to output the signatures for the sorted records of one stripe. It keeps those in old that are still good.
func (b *batch) addStripe(output *[]zone.Record, records, old []zone.Record) {
	for current := range listNodes(records, b.Apex) {
		for rrset := range groupRecords(current.records, haveSameRRset) {
			if !current.isSigned(rrset[0].Type) {
				continue
			}
			var existing []zone.Record
			if areIdentical(rrset, findRRset(old, current.name, rrset[0].Type)) {
				existing = findRRset(old, current.name, dns.TypeRRSIG)
			}
			b.addRRset(output, rrset, existing)
		}
	}
}

// listDataTypes returns the types in the bitmap of the node's chain record, other than RRSIG and NSEC.
func (n *node) listDataTypes() (types []uint16) {
	for rrset := range groupRecords(n.records, haveSameRRset) {
		if recordType := rrset[0].Type; !isChainType(recordType) && (n.isSigned(recordType) || recordType == dns.TypeNS) {
			types = append(types, recordType)
		}
	}
	return types
}

// makeBitmap returns the type bitmap of the node's chain record; nil if it is to have none.
func (n *node) makeBitmap(chain *nsec.Chain, isOptOut bool) []byte {
	types := n.listDataTypes()
	hasSignatures := !chain.IsHashed || slices.ContainsFunc(types, n.isSigned)
	if len(types) == 0 || isOptOut && !hasSignatures {
		return nil
	}
	if hasSignatures {
		types = append(types, dns.TypeRRSIG)
	}
	if !chain.IsHashed {
		types = append(types, dns.TypeNSEC)
	}
	slices.Sort(types)
	return encodeBitmap(types)
}

// encodeBitmap implements RFC 4034, section 4.1.2, for sorted types.
func encodeBitmap(types []uint16) (bitmap []byte) {
	windowStart := 0
	for index, recordType := range types {
		if index == 0 || recordType>>8 != types[index-1]>>8 {
			windowStart, bitmap = len(bitmap), append(bitmap, byte(recordType>>8), 0)
		}
		for int(bitmap[windowStart+1]) <= int(recordType&0xff)/8 {
			bitmap = append(bitmap, 0)
			bitmap[windowStart+1]++
		}
		bitmap[len(bitmap)-1] |= 0x80 >> (recordType % 8)
	}
	return bitmap
}

// visitChainNames calls visit with each name that the sorted records of one stripe put into the chain.
// With NSEC3, each is followed by its ancestors below the apex, with an empty bitmap. These need a chain
// record even if they are empty non-terminals, and may repeat. Opt-out could omit the ancestors of an
// unsigned delegation too, but a wildcard above would then make their NXDOMAIN answers unprovable.
func visitChainNames(records []zone.Record, layout *zone.Layout, isOptOut bool, visit func(name, bitmap []byte)) {
	for current := range listNodes(records, layout.Apex) {
		bitmap := current.makeBitmap(layout.Chain, isOptOut)
		if bitmap != nil {
			visit(current.name, bitmap)
		} else if !current.isCut {
			continue
		}
		for name := zone.TrimLabel(current.name); layout.Chain.IsHashed && len(name) > len(layout.Apex); name = zone.TrimLabel(name) {
			visit(name, nil)
		}
	}
}

// makeChainRecord returns the chain record that has key and whose successor has nextKey.
func makeChainRecord(layout *zone.Layout, key, nextKey, bitmap []byte, isOptOut bool, ttl uint32) zone.Record {
	chain, link := layout.Chain, nsec.Link{Next: nextKey, Bitmap: bitmap, IsOptOut: isOptOut}
	if !chain.IsHashed {
		link.Next = chain.AppendOwner(nil, nextKey, layout.Apex)
	}
	return zone.Record{Name: chain.AppendOwner(nil, key, layout.Apex), Type: chain.GetType(), TTL: ttl, Data: chain.AppendLink(nil, link)}
}

package zone

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/kv"
)

// This file converts between records and the entries of package nsec.

// FindChain returns the chain, without its RootCount, that the records of an apex stripe announce.
// It returns nil for an unsigned zone, which is one whose SOA record has no signature.
func FindChain(records []Record, apex []byte) (*nsec.Chain, error) {
	var isSigned, hasNSEC bool
	var chain *nsec.Chain
	for index := 0; index < len(records) && len(records[index].Name) == len(apex); index++ {
		switch record := &records[index]; {
		case record.Type == dns.TypeRRSIG:
			isSigned = isSigned || record.GetCoveredType() == typeSOA
		case record.Type == dns.TypeNSEC:
			hasNSEC = true
		case record.Type == dns.TypeNSEC3PARAM && chain == nil:
			chain = nsec.ParseParameters(record.Data)
		}
	}
	switch {
	case !isSigned:
		return nil, nil
	case chain != nil:
		return chain, nil
	case hasNSEC:
		return &nsec.Chain{}, nil
	default:
		return nil, errors.New("the SOA record is signed (DNSSEC), but the apex has neither an NSEC record nor NSEC3PARAM with algorithm 1 and flags 0")
	}
}

// SkipsDescendants reports whether the owner of the first of the sorted records is a zone cut or has a DNAME record, and has an NSEC record whose
// next name is not below it. Knot DNS leaves NSEC records below a new zone cut, although its chain skips them. PowerDNS links to
// nested zone cuts, also below an occluded DNAME record, whose owner has no NSEC record.
func SkipsDescendants(c *nsec.Chain, records []Record, apex []byte) bool {
	isOccluding := false
	for index := 0; !c.IsHashed && index < len(records) && bytes.Equal(records[index].Name, records[0].Name); index++ {
		switch record := &records[index]; {
		case record.Type == typeDNAME || record.Type == typeNS && len(record.Name) > len(apex):
			isOccluding = true
		case record.Type == dns.TypeNSEC && isOccluding:
			link, isValid := c.ParseLink(record.Data)
			return !isValid || len(link.Next) <= len(record.Name) || !IsSubdomain(dnswire.AppendLower(nil, link.Next), record.Name)
		}
	}
	return false
}

// AppendChainEntries appends the entries that the sorted records of one stripe contribute to the chain. It cannot know whether
// SkipsDescendants holds for a split point above the stripe.
func AppendChainEntries(entries []nsec.ChainEntry, c *nsec.Chain, records []Record, apex []byte) []nsec.ChainEntry {
	var occluders map[string]bool
	for index := range records {
		record := &records[index]
		if !c.IsHashed && len(record.Name) < len(records[len(records)-1].Name) &&
			(index == 0 || !bytes.Equal(record.Name, records[index-1].Name)) && SkipsDescendants(c, records[index:], apex) {
			if occluders == nil {
				occluders = map[string]bool{}
			}
			occluders[string(record.Name)] = true
		}
		if record.Type != c.GetType() || IsBelowAny(record.Name, occluders) {
			continue
		}
		key, isInChain := getRecordKey(c, record, apex)
		if !isInChain || len(entries) > 0 && bytes.Equal(entries[len(entries)-1].Key, key) {
			continue
		}
		body := wire.AppendField(binary.AppendUvarint(nil, uint64(record.TTL)), record.Data)
		// RRSIG sorts before NSEC and NSEC3.
		for other := index - 1; other >= 0 && bytes.Equal(records[other].Name, record.Name); other-- {
			if signature := &records[other]; signature.Type == dns.TypeRRSIG && signature.GetCoveredType() == record.Type {
				body = wire.AppendField(binary.AppendUvarint(body, uint64(signature.TTL)), signature.Data)
			}
		}
		entries = append(entries, nsec.ChainEntry{Key: key, Body: body})
	}
	return entries
}

// IsBelowAny reports whether name is strictly below one of ancestors.
func IsBelowAny(name []byte, ancestors map[string]bool) bool {
	for len(ancestors) > 0 && len(name) > 1 {
		if name = TrimLabel(name); ancestors[string(name)] {
			return true
		}
	}
	return false
}

// getRecordKey reports false for a record of another chain, as exists while a zone changes its parameters.
func getRecordKey(c *nsec.Chain, record *Record, apex []byte) (key []byte, isInChain bool) {
	link, isValid := c.ParseLink(record.Data)
	if !isValid || !c.IsHashed && !IsSubdomain(dnswire.AppendLower(nil, link.Next), apex) {
		return nil, false
	}
	return c.AppendKeyOfOwner(nil, record.Name, apex)
}

// appendEntryRecords appends the records in the body of an entry, sorted by CompareRecords. They refer to owner and body.
func appendEntryRecords(records []Record, recordType uint16, owner, body []byte) (_ []Record, isValid bool) {
	start, record, reader := len(records), Record{Name: owner, Type: recordType}, wire.MakeReader(body)
	for ; reader.HasMore(); record.Type = dns.TypeRRSIG {
		record.TTL, record.Data = uint32(reader.ReadNumber()), reader.ReadField()
		records = append(records, record)
	}
	slices.SortFunc(records[start:], func(a, b Record) int { return CompareRecords(&a, &b) })
	return records, !reader.IsInvalid()
}

// decodeLeaf is Decode for an owning leaf.
func (d *Decoder) decodeLeaf(value, apex []byte) (Stripe, error) {
	entries, isValid := nsec.ListOwnedEntries(value)
	start := len(d.records)
	for index := 0; index < len(entries) && isValid; index++ {
		nameStart := len(d.names)
		d.names = nsec.AppendHashedOwner(d.names, entries[index].Key, apex)
		d.records, isValid = appendEntryRecords(d.records, dns.TypeNSEC3, slices.Clip(d.names[nameStart:]), entries[index].Body)
		isValid = isValid && len(entries[index].Key) == sha1.Size && len(d.names)-nameStart <= MaxNameLength
	}
	if !isValid {
		return Stripe{}, nsec.NewCorruptPageError(value, apex)
	}
	return Stripe{Records: d.records[start:]}, nil
}

// HoldsRecords reports whether a stored value is a stripe or an owning leaf. Each record of a zone is in exactly one such value.
func HoldsRecords(value []byte) bool { return len(value) > 0 && kv.ValueTag(value[0]).HoldsRecords() }

// RemoveNSEC3 returns the value of a stripe without its NSEC3 record and that record's signatures. It is empty if nothing remains.
func RemoveNSEC3(value, name, apex []byte) ([]byte, error) {
	if !IsStripe(value) || !nsec.IsHashedOwner(name, apex) {
		return value, nil
	}
	stripe, err := DecodeStripe(value, name, apex)
	if err != nil {
		return nil, err
	}
	recordCount := len(stripe.Records)
	stripe.Records = slices.DeleteFunc(stripe.Records, func(record Record) bool { return record.GetCoveredType() == dns.TypeNSEC3 })
	switch {
	case len(stripe.Records) == recordCount:
		return value, nil
	case len(stripe.Records) == 0 && !stripe.SplitRecord.Exists && !stripe.IsChildless:
		return nil, nil
	default:
		return stripe.AppendValue(nil, apex)
	}
}

// listPageRecords returns the chain records and signatures of a page, which may refer to value. Those of one name
// are adjacent, and sorted by CompareRecords.
func (l *Layout) listPageRecords(value []byte) (records []Record, err error) {
	entries, isValid := nsec.ListEntries(value)
	for index := 0; index < len(entries) && isValid; index++ {
		entry := entries[index]
		records, isValid = appendEntryRecords(records, l.Chain.GetType(), l.Chain.AppendOwner(nil, entry.Key, l.Apex), entry.Body)
	}
	if !isValid {
		return nil, nsec.NewCorruptPageError(value, l.Apex)
	}
	return records, nil
}

// replacePageRecords returns the page with records, which are the result of listPageRecords with other signatures.
func (l *Layout) replacePageRecords(value []byte, records []Record) ([]byte, error) {
	return l.Chain.ReplaceEntries(value, AppendChainEntries(nil, l.Chain, records, l.Apex), l.Apex)
}

// ListOwnedRecords returns the NSEC3 record and the signatures in a result of nsec.PageEditor.FindOwnedEntry.
func ListOwnedRecords(entry nsec.ChainEntry, apex []byte) []Record {
	records, _ := appendEntryRecords(nil, dns.TypeNSEC3, nsec.AppendHashedOwner(nil, entry.Key, apex), entry.Body)
	return records
}

package zone

import (
	"bytes"
	"crypto/sha1"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// In an NSEC3 chain that the cluster signs, a leaf *owns* the entries whose keys lie in its range: no stripe has those records.
// Scans and the journal then treat the leaf as a stripe with them. Its one further entry, the predecessor, is a copy.
// The tag of each leaf says whether it owns its entries, so a zone converts one leaf at a time. It needs kv.Format4.

// hashedChain encodes and names the entries of every leaf that owns them. Neither depends on the salt or the iterations.
var hashedChain = Chain{IsHashed: true, HasDeltas: true}

// IsOwningLeaf reports whether a stored value is a leaf that owns its entries.
func IsOwningLeaf(value []byte) bool {
	return len(value) > 0 && kv.ValueTag(value[0]) == kv.TagOwningLeaf
}

// HoldsRecords reports whether a stored value is a stripe or an owning leaf. Each record of a zone is in exactly one such value.
func HoldsRecords(value []byte) bool { return len(value) > 0 && kv.ValueTag(value[0]).HoldsRecords() }

func (p *page) isInRange(key []byte) bool {
	return bytes.Compare(key, p.lower) >= 0 && isBelowBound(key, p.upper)
}

// IsCopiedEntry reports whether value is an owning leaf that does not own the record of owner.
func (l *Layout) IsCopiedEntry(value, owner []byte) bool {
	if !IsOwningLeaf(value) {
		return false
	}
	view, _ := openPage(value)
	key, _ := hashedChain.AppendKeyOfOwner(nil, owner, l.Apex)
	return !(&page{lower: view.lower, upper: view.upper}).isInRange(key)
}

// listOwnedEntries returns none for a value other than an owning leaf.
func listOwnedEntries(value []byte) (entries []ChainEntry, isValid bool) {
	if !IsOwningLeaf(value) {
		return nil, true
	}
	leaf, isValid := decodePage(value)
	return slices.DeleteFunc(leaf.entries, func(entry ChainEntry) bool { return !leaf.isInRange(entry.Key) }), isValid
}

// decodeLeaf is Decode for an owning leaf.
func (d *Decoder) decodeLeaf(value, apex []byte) (Stripe, error) {
	entries, isValid := listOwnedEntries(value)
	start := len(d.records)
	for index := 0; index < len(entries) && isValid; index++ {
		nameStart := len(d.names)
		d.names = hashedChain.AppendOwner(d.names, entries[index].Key, apex)
		d.records, isValid = hashedChain.appendEntryRecords(d.records, slices.Clip(d.names[nameStart:]), entries[index].Body)
		isValid = isValid && len(entries[index].Key) == sha1.Size && len(d.names)-nameStart <= MaxNameLength
	}
	if !isValid {
		return Stripe{}, newCorruptPageError(value, apex)
	}
	return Stripe{Records: d.records[start:]}, nil
}

// appendEntryRecords appends the records in the body of an entry, sorted by CompareRecords. They refer to owner and body.
func (c *Chain) appendEntryRecords(records []Record, owner, body []byte) (_ []Record, isValid bool) {
	start, record, reader := len(records), Record{Name: owner, Type: c.GetType()}, wire.MakeReader(body)
	for ; reader.HasMore(); record.Type = dns.TypeRRSIG {
		record.TTL, record.Data = uint32(reader.ReadNumber()), reader.ReadField()
		records = append(records, record)
	}
	slices.SortFunc(records[start:], func(a, b Record) int { return CompareRecords(&a, &b) })
	return records, !reader.IsInvalid()
}

// OmitCommonEntries takes two values of one page, and returns two owning leaves with the owned entries that differ. Each is
// empty if it would have no entry.
func OmitCommonEntries(oldValue, newValue []byte) (oldPart, newPart []byte) {
	before, isOldValid := listOwnedEntries(oldValue)
	after, isNewValid := listOwnedEntries(newValue)
	if !isOldValid || !isNewValid {
		return oldValue, newValue
	}
	return encodeMissingEntries(before, after), encodeMissingEntries(after, before)
}

// encodeMissingEntries returns an owning leaf of infinite range with those of entries that others lacks.
func encodeMissingEntries(entries, others []ChainEntry) []byte {
	missing := page{isOwner: true}
	for _, entry := range entries {
		if !slices.ContainsFunc(others, entry.isEqual) {
			missing.entries = append(missing.entries, entry)
		}
	}
	if len(missing.entries) == 0 {
		return nil
	}
	return missing.appendValue(nil, &hashedChain)
}

func (e ChainEntry) isEqual(other ChainEntry) bool {
	return bytes.Equal(e.Key, other.Key) && bytes.Equal(e.Body, other.Body)
}

// RemoveNSEC3 returns the value of a stripe without its NSEC3 record and that record's signatures. It is empty if nothing remains.
func RemoveNSEC3(value, name, apex []byte) ([]byte, error) {
	if !IsStripe(value) || !isHashedOwner(name, apex) {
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

// FindOwnedRecords returns the NSEC3 record with key and its signatures, or none, if the leaf of key owns its entries.
// isRead is false if a page is unread.
func (e *PageEditor) FindOwnedRecords(key []byte) (records []Record, isOwned, isRead bool) {
	leaf := e.findPage(key, 0)
	if leaf == nil || !leaf.isOwner {
		return nil, false, leaf != nil
	}
	if index, isFound := leaf.searchKey(key); isFound {
		var isValid bool
		if records, isValid = e.chain.appendEntryRecords(nil, e.chain.AppendOwner(nil, key, e.apex), leaf.entries[index].Body); !isValid {
			e.err = newCorruptPageError(leaf.stored, e.apex)
			return nil, false, false
		}
	}
	return records, true, true
}

// GetError returns an error if a page that was read is malformed. The other methods treat such a page as unread.
func (e *PageEditor) GetError() error { return e.err }

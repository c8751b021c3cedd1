package zone

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// SplitSize is the size of the records below a name, in bytes, above which its children get stripes of
	// their own. It keeps a fragment, which is a third of its stripe, within one datagram.
	SplitSize = 3 << 10
	// MinSplitSize is the size from which a stripe is also split if more than maxUnsplitNames names lie below it, since a lookup
	// then uses a small part of what it reads. A few names with large records, such as signed ones, stay together.
	MinSplitSize    = 768
	maxUnsplitNames = 16
)

// SplitRecord says that a stripe's name is a split point that the catalog does not list. It is permanent
// within a zone ID, and none of its fields ever changes.
type SplitRecord struct {
	Exists bool
	// IsFlagged says that the split point had a wildcard, DNAME or zone cut when it was split. If it gains
	// one later, the catalog flags it.
	IsFlagged bool
	// ReceiptExpiry is at least the expiry of every signed update that was applied to the unsplit stripe.
	ReceiptExpiry int64
}

// A split record precedes the RRsets of its stripe, in the form of an RRset of the reserved type 0:
//
//	splitRecordPrefix is_flagged receipt_expiry:i64
const (
	splitRecordPrefix = "\x00\x00\x00\x09"
	splitRecordSize   = len(splitRecordPrefix) + 9
)

func (m *SplitRecord) appendTo(dst []byte) []byte {
	if !m.Exists {
		return dst
	}
	if dst = append(append(dst, splitRecordPrefix...), 0); m.IsFlagged {
		dst[len(dst)-1] = 1
	}
	return binary.BigEndian.AppendUint64(dst, uint64(m.ReceiptExpiry))
}

func hasSplitRecord(rrsets []byte) bool {
	return len(rrsets) >= splitRecordSize && string(rrsets[:len(splitRecordPrefix)]) == splitRecordPrefix
}

// parseSplitRecord takes stripeView.splitRecord.
func parseSplitRecord(encoded []byte) SplitRecord {
	if len(encoded) == 0 {
		return SplitRecord{}
	}
	fields := encoded[len(splitRecordPrefix):]
	return SplitRecord{Exists: true, IsFlagged: fields[0] != 0, ReceiptExpiry: int64(binary.BigEndian.Uint64(fields[1:]))}
}

// GetSplitRecord returns the split record of a value, which does not exist unless that is the stripe of such a split point.
func GetSplitRecord(value []byte) SplitRecord {
	if _, view, isValid := parseHeader(value); isValid {
		return parseSplitRecord(view.splitRecord)
	}
	return SplitRecord{}
}

// CopyWithReceiptExpiry returns value with that field of its split record, if it has one, set to expiry.
func CopyWithReceiptExpiry(value []byte, expiry int64) []byte {
	value = bytes.Clone(value)
	if _, view, isValid := parseHeader(value); isValid && len(view.splitRecord) > 0 {
		binary.BigEndian.PutUint64(view.splitRecord[splitRecordSize-8:], uint64(expiry))
	}
	return value
}

// ShouldSplit reports whether a stripe that is no split point should become one, given its encoded size. A splitSize other
// than 0 replaces SplitSize, and is then the only criterion. The glue of a delegation's own name servers does not
// count until the stripe nears MaxStripeSize, because each referral needs all of it. A split moves that glue to other groups, so only
// the size of the other names splits such a delegation, and not their number.
func (s *Stripe) ShouldSplit(size, splitSize int) bool {
	if size <= cmp.Or(splitSize, MinSplitSize) {
		return false
	}
	isOwnServer := map[string]bool{}
	hasChildren, needsGlue, movedSize, nameCount := false, false, 0, 0
	for index := range s.Records {
		record := &s.Records[index]
		if len(GetStripeName(record.Name, len(s.Name))) == len(s.Name) {
			if record.Type == typeNS {
				isOwnServer[string(dnswire.AppendLower(nil, record.Data))] = true
				needsGlue = needsGlue || hasFoldedSuffix(record.Data, s.Name)
			}
			continue
		}
		if hasChildren = true; isOwnServer[string(record.Name)] {
			continue
		}
		if movedSize += len(record.Name) - len(s.Name) + len(record.Data); index == 0 || !bytes.Equal(record.Name, s.Records[index-1].Name) {
			nameCount++
		}
	}
	isLarge := min(size, movedSize) > cmp.Or(splitSize, SplitSize) || splitSize == 0 && !needsGlue && nameCount > maxUnsplitNames
	// One message can add 64 KiB.
	return size > MaxStripeSize/2 && hasChildren || isLarge
}

// HasFlaggedRecord reports whether the stripe, as a split point, affects names in other stripes.
func (s *Stripe) HasFlaggedRecord(apex []byte) bool {
	return slices.ContainsFunc(s.Records, func(record Record) bool { return NeedsFlag(&record, s.Name, apex) })
}

// Partition yields the stripes that the records form once the name is a split point: first its own, even
// if that has no record, and then those of its children. It reorders the records.
func (s *Stripe) Partition() iter.Seq[Stripe] {
	getStripe := func(record *Record) []byte { return GetStripeName(record.Name, len(s.Name)) }
	slices.SortStableFunc(s.Records, func(a, b Record) int {
		first, second := getStripe(&a), getStripe(&b)
		return cmp.Or(cmp.Compare(len(first), len(second)), bytes.Compare(first, second))
	})
	return func(yield func(Stripe) bool) {
		for name, records := s.Name, s.Records; ; name = getStripe(&records[0]) {
			count := 0
			for count < len(records) && bytes.Equal(getStripe(&records[count]), name) {
				count++
			}
			if !yield(Stripe{Name: name, Records: records[:count]}) || count == len(records) {
				return
			}
			records = records[count:]
		}
	}
}

// SplitValue returns the changes that give a stripe a split record and its children stripes of their own, which
// it splits in turn. The first is that of the stripe itself. It returns none unless ShouldSplit.
func SplitValue(value, apex []byte) (changes []ValueChange, err error) {
	if len(value) <= MinSplitSize {
		return nil, nil
	}
	root, err := new(Decoder).Decode(value, apex)
	if err != nil || root.SplitRecord.Exists || !root.ShouldSplit(len(value), 0) {
		return nil, err
	}
	for queue := []Stripe{root}; len(queue) > 0; queue = queue[1:] {
		for part := range queue[0].Partition() {
			isOwn := len(part.Name) == len(queue[0].Name)
			part.SplitRecord = SplitRecord{Exists: isOwn, IsFlagged: isOwn && part.HasFlaggedRecord(apex)}
			encoded, err := part.AppendValue(nil, apex)
			if err != nil {
				return nil, err
			}
			if !isOwn && part.ShouldSplit(len(encoded), 0) {
				queue = append(queue, part)
			} else {
				changes = append(changes, ValueChange{Name: part.Name, New: encoded})
			}
		}
	}
	changes[0].Old = value
	return changes, nil
}

package zone

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// OmitCommonRRsets returns two values of one stripe without the RRsets that they share. The results
// decode like stripes, and differ by the same records as the arguments. It needs no apex and decodes
// no record, because a shard's leader calls it for each change.
func OmitCommonRRsets(oldValue, newValue []byte) (oldPart, newPart []byte) {
	before, isOldValid := newRRsetFilter(oldValue)
	after, isNewValid := newRRsetFilter(newValue)
	if !isOldValid || !isNewValid {
		return oldValue, newValue
	}
	for before.current != nil || after.current != nil {
		switch order := before.compare(&after); {
		case order < 0:
			before.keep()
		case order > 0:
			after.keep()
		case before.ttl == after.ttl && bytes.Equal(before.body, after.body):
			before.advance()
			after.advance()
		default:
			before.keep()
			after.keep()
		}
	}
	return before.output, after.output
}

// rrsetFilter copies some of the RRsets of a stripe.
type rrsetFilter struct {
	rrsetReader
	// current is the encoded RRset that the reader has parsed; nil at the end.
	current []byte
	output  []byte
	// outputOwner is the owner of the last RRset in output.
	outputOwner []byte
}

func newRRsetFilter(value []byte) (filter rrsetFilter, isValid bool) {
	if len(value) == 0 {
		return filter, false
	}
	_, view, isValid := parseHeader(value)
	filter.rrsetReader = newRRsetReader(view.rrsets)
	filter.output = append(make([]byte, 0, min(len(value), 256)), value[:len(value)-len(view.rrsets)]...)
	filter.advance()
	return filter, isValid
}

func (f *rrsetFilter) advance() {
	start := f.GetRest()
	if f.current = nil; f.next() {
		f.current = start[:len(start)-len(f.GetRest())]
	}
}

func (f *rrsetFilter) keep() {
	if head := f.current[0]; head&headHasOwner == 0 && !bytes.Equal(f.owner, f.outputOwner) {
		f.output = append(append(append(append(f.output, head|headHasOwner), f.owner...), 0), f.current[1:]...)
	} else {
		f.output = append(f.output, f.current...)
	}
	f.outputOwner = f.owner
	f.advance()
}

// compare orders the current RRsets as a stripe does, with the end after all of them.
func (f *rrsetFilter) compare(other *rrsetFilter) int {
	switch {
	case f.current == nil:
		return 1
	case other.current == nil:
		return -1
	case bytes.Equal(f.owner, other.owner):
		return cmp.Compare(f.recordType, other.recordType)
	}
	var name, otherName nameBuffer
	return compareNames(append(append(name[:0], f.owner...), 0), append(append(otherName[:0], other.owner...), 0))
}

// AppendIdentity appends bytes that are equal for two records if and only if all their fields are.
func (r *Record) AppendIdentity(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, r.Name...), r.Type)
	return append(binary.BigEndian.AppendUint32(dst, r.TTL), r.Data...)
}

// SumHashes returns a digest of records that does not depend on their order or on an SOA serial. The
// digest of a union is the sum of the digests.
func SumHashes(records []Record) (sum uint64) {
	buffer := make([]byte, 0, 256)
	for index := range records {
		if buffer = records[index].AppendIdentity(buffer[:0]); records[index].Type == typeSOA {
			writeSerial(buffer, 0)
		}
		sum += xxhash.Sum64(buffer)
	}
	return sum
}

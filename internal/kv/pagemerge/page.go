// Package pagemerge reassembles a key range from the pages that a shard's members hold of it.
// Rebuild, scrub, repair, export and recovery all use it. It performs no I/O.
package pagemerge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// PageRecords and PageBytes end a page. A page costs its source about half a millisecond, which
	// is the longest that it can delay a lookup on the same core.
	PageRecords = 1024
	// PageBytes is passed by at most one record.
	PageBytes = 128 << 10
)

// typicalRecordSize is the packed size of a small fragment. It only sizes an allocation.
const typicalRecordSize = 32

// ErrMalformed means that packed records cannot be parsed.
var ErrMalformed = errors.New("malformed records")

// Page holds one member's records from a requested key up to and including Last, in key order.
type Page struct {
	_       struct{} `cbor:",toarray"`
	Records Packed
	Last    kv.Key
	// CatalogFloor is the catalog version by which the member has purged deleted zones.
	CatalogFloor kv.CatalogVersion
	// LookupLateness is how long the member's lookups currently wait for a processor.
	LookupLateness time.Duration
}

// Packed is a sequence of records, each encoded as its key, its length and AppendRecord's bytes.
type Packed []byte

// Append adds record to the sequence.
func (p Packed) Append(key kv.Key, record kv.Record) Packed {
	var buffer [1 + binary.MaxVarintLen64]byte
	header := AppendRecord(buffer[:0], kv.Record{Kind: record.Kind, Version: record.Version})
	p = append(p, key[:]...)
	p = binary.AppendUvarint(p, uint64(len(header)+len(record.Data)))
	return append(append(p, header...), record.Data...)
}

func (p Packed) estimateCount() int { return len(p) / typicalRecordSize }

// Unpack parses the sequence. The data of the results aliases p.
func (p Packed) Unpack() (records []kv.KeyedRecord, err error) {
	return p.AppendUnpacked(make([]kv.KeyedRecord, 0, p.estimateCount()))
}

// AppendUnpacked appends the result of Unpack to records.
func (p Packed) AppendUnpacked(records []kv.KeyedRecord) (_ []kv.KeyedRecord, err error) {
	for len(p) > 0 {
		var record kv.KeyedRecord
		if p, err = p.parseFirst(&record); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// All yields the records of a sequence that is known to be well-formed. Their data aliases p.
func (p Packed) All(yield func(kv.KeyedRecord) bool) {
	for len(p) > 0 {
		var record kv.KeyedRecord
		var err error
		if p, err = p.parseFirst(&record); err != nil {
			panic(fmt.Sprintf("pagemerge: broken invariant: %v", err))
		}
		if !yield(record) {
			return
		}
	}
}

// parseFirst fills record, whose data aliases p, and returns the records after it.
func (p Packed) parseFirst(record *kv.KeyedRecord) (rest Packed, err error) {
	if len(p) <= kv.KeySize {
		return nil, fmt.Errorf("%w: %d trailing bytes", ErrMalformed, len(p))
	}
	record.Key, rest = kv.Key(p), p[kv.KeySize:]
	length, size := binary.Uvarint(rest)
	if size <= 0 || length > uint64(len(rest)-size) {
		return nil, fmt.Errorf("%w: length of key %s exceeds the %d remaining bytes", ErrMalformed, record.Key, len(rest))
	}
	end := size + int(length)
	if record.Record, err = ParseRecord(rest[size:end:end]); err != nil {
		return nil, fmt.Errorf("key %s: %w", record.Key, err)
	}
	return rest[end:], nil
}

// AppendRecord appends the disk and wire form of record: kind, version, data.
func AppendRecord(buffer []byte, record kv.Record) []byte {
	buffer = append(buffer, byte(record.Kind))
	buffer = binary.AppendUvarint(buffer, uint64(record.Version))
	return append(buffer, record.Data...)
}

// ParseRecord is the inverse of AppendRecord. The data of the result aliases encoded.
func ParseRecord(encoded []byte) (kv.Record, error) {
	if len(encoded) < 2 || kv.Kind(encoded[0]) > kv.Fragment {
		return kv.Record{}, fmt.Errorf("%w: no valid kind in a record of %d bytes", ErrMalformed, len(encoded))
	}
	version, size := binary.Uvarint(encoded[1:])
	if size <= 0 {
		return kv.Record{}, fmt.Errorf("%w: invalid version", ErrMalformed)
	}
	return kv.Record{Kind: kv.Kind(encoded[0]), Version: kv.Index(version), Data: encoded[1+size:]}, nil
}

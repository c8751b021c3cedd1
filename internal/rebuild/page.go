// Package rebuild reassembles a key range from the pages that a shard's members hold of it.
// Rebuild, scrub, repair, export and recovery all use it. It performs no I/O.
package rebuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/model"
)

// typicalRecordSize is the packed size of a small fragment. It only sizes an allocation.
const typicalRecordSize = 32

// ErrMalformed means that packed records cannot be parsed.
var ErrMalformed = errors.New("malformed records")

// Page holds one member's records from a requested key up to and including Last, in key order.
type Page struct {
	_       struct{} `cbor:",toarray"`
	Records Packed
	Last    model.Key
	// CatalogFloor is the catalog version by which the member has purged deleted zones.
	CatalogFloor model.CatalogVersion
	// LookupDelay is how long lookups currently wait at the member.
	LookupDelay time.Duration
}

// Packed is a sequence of records, each encoded as its key, its length and AppendRecord's bytes.
type Packed []byte

// Append adds record to the sequence.
func (p Packed) Append(key model.Key, record model.Record) Packed {
	var buffer [1 + binary.MaxVarintLen64]byte
	header := AppendRecord(buffer[:0], model.Record{Kind: record.Kind, Version: record.Version})
	p = append(p, key[:]...)
	p = binary.AppendUvarint(p, uint64(len(header)+len(record.Data)))
	return append(append(p, header...), record.Data...)
}

func (p Packed) estimateCount() int { return len(p) / typicalRecordSize }

// Unpack parses the sequence. The data of the results aliases p.
func (p Packed) Unpack() (records []model.KeyedRecord, err error) {
	records = make([]model.KeyedRecord, 0, p.estimateCount())
	for len(p) > 0 {
		var record model.KeyedRecord
		if p, err = p.parseFirst(&record); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// parseFirst fills record, whose data aliases p, and returns the records after it.
func (p Packed) parseFirst(record *model.KeyedRecord) (rest Packed, err error) {
	if len(p) <= model.KeySize {
		return nil, fmt.Errorf("%w: %d trailing bytes", ErrMalformed, len(p))
	}
	record.Key, rest = model.Key(p), p[model.KeySize:]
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
func AppendRecord(buffer []byte, record model.Record) []byte {
	buffer = append(buffer, byte(record.Kind))
	buffer = binary.AppendUvarint(buffer, uint64(record.Version))
	return append(buffer, record.Data...)
}

// ParseRecord is the inverse of AppendRecord. The data of the result aliases encoded.
func ParseRecord(encoded []byte) (model.Record, error) {
	if len(encoded) < 2 || model.Kind(encoded[0]) > model.Fragment {
		return model.Record{}, fmt.Errorf("%w: no valid kind in a record of %d bytes", ErrMalformed, len(encoded))
	}
	version, size := binary.Uvarint(encoded[1:])
	if size <= 0 {
		return model.Record{}, fmt.Errorf("%w: invalid version", ErrMalformed)
	}
	return model.Record{Kind: model.Kind(encoded[0]), Version: model.Index(version), Data: encoded[1+size:]}, nil
}

package reconcile

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// The entries of a nameSorter:
//
//	key   = hash:u32 name
//	value = side sum:u64 record_count:uvarint [(type ttl data)... | type...]
//
// The input has the records, and the served side their types.
const hashSize = 4

// side says where an entry comes from.
type side byte

const (
	sideInput side = iota
	sideServed
	sideChanged
)

// digest stands for the records of a name. The digest of a union is the sum of the digests.
type digest struct {
	sum         uint64
	recordCount int64
}

// hasher computes digests. Its seed is random, so nobody can prepare records that collide.
type hasher struct {
	seed   maphash.Seed
	served *catalog.Zone
}

func newHasher(served *catalog.Zone) hasher { return hasher{maphash.MakeSeed(), served} }

// isMaintained reports whether the cluster decides about the record.
func (h *hasher) isMaintained(record *zone.Record) bool {
	apex := h.served.Layout.Apex
	return record.IsZoneDigest(apex) || h.served.Signing != nil && dnssec.IsManagedType(record.Type, len(record.Name) == len(apex))
}

func (h *hasher) hashRecord(record *zone.Record) uint64 {
	var buffer [256]byte
	return maphash.Bytes(h.seed, record.AppendFoldedIdentity(buffer[:0]))
}

func (h *hasher) digestRecords(records []zone.Record) (result digest) {
	for index := range records {
		if !h.isMaintained(&records[index]) {
			result = digest{result.sum + h.hashRecord(&records[index]), result.recordCount + 1}
		}
	}
	return result
}

// nameDifference is what the plan knows of one name.
type nameDifference struct {
	name          []byte
	input, served digest
	// isChanged says that an update has written the name after Plan.Since.
	isChanged bool
	// rootSize is the size of the suffix of name that all names of its group share.
	rootSize int
	// encodedRecords holds those of the input.
	encodedRecords []byte
	// servedTypes holds the type of each served record. encode omits it.
	servedTypes []byte
}

func (d *nameDifference) encode() []byte {
	var w wire.Writer
	w.PutBytes(d.name)
	w.PutNumbers(d.input.sum, uint64(d.input.recordCount), d.served.sum, uint64(d.served.recordCount), uint64(d.rootSize))
	w.PutFlags(d.isChanged)
	w.PutBytes(d.encodedRecords)
	return w
}

func decodeDifference(encoded []byte) (d nameDifference) {
	r := wire.MakeReader(encoded)
	d.name, d.input, d.served = r.ReadBytes(), digest{r.ReadNumber(), int64(r.ReadNumber())}, digest{r.ReadNumber(), int64(r.ReadNumber())}
	d.rootSize = int(r.ReadNumber())
	r.ReadFlags(&d.isChanged)
	d.encodedRecords = r.ReadBytes()
	return d
}

func (d *nameDifference) listRecords() (records []zone.Record) {
	for r := wire.MakeReader(d.encodedRecords); r.HasMore(); {
		records = append(records, zone.Record{Name: d.name, Type: uint16(r.ReadNumber()), TTL: uint32(r.ReadNumber()), Data: r.ReadBytes()})
	}
	return records
}

// countDeleted returns by how many records the RRsets shrink. A record that is added to one RRset offsets no deletion from another.
func (d *nameDifference) countDeleted() (deletedCount int64) {
	sizes := map[uint16]int{}
	for _, record := range d.listRecords() {
		sizes[record.Type]++
	}
	for r := wire.MakeReader(d.servedTypes); r.HasMore(); {
		recordType := uint16(r.ReadNumber())
		if sizes[recordType]--; sizes[recordType] < 0 {
			deletedCount++
		}
	}
	return deletedCount
}

// nameSorter brings together the entries of each name. add is safe for concurrent use.
type nameSorter struct {
	*zonefile.Sorter
	hasher *hasher

	mutex       sync.Mutex
	idleWriters []*zonefile.SortWriter
}

func newNameSorter(content *zonefile.Zone, hasher *hasher) *nameSorter {
	return &nameSorter{Sorter: content.NewSorter(true), hasher: hasher}
}

func (s *nameSorter) takeWriter() *zonefile.SortWriter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idleWriters) == 0 {
		return s.NewWriter()
	}
	writer := s.idleWriters[len(s.idleWriters)-1]
	s.idleWriters = s.idleWriters[:len(s.idleWriters)-1]
	return writer
}

func (s *nameSorter) returnWriter(writer *zonefile.SortWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleWriters = append(s.idleWriters, writer)
}

// add writes an entry for each run of records with one name.
func (s *nameSorter) add(ctx context.Context, from side, records []zone.Record) error {
	writer := s.takeWriter()
	defer s.returnWriter(writer)
	var key []byte
	var value wire.Writer
	for len(records) > 0 {
		name, count := records[0].Name, 1
		for count < len(records) && bytes.Equal(records[count].Name, name) {
			count++
		}
		run := records[:count]
		var sum digest
		if from != sideChanged {
			sum = s.hasher.digestRecords(run)
		} else if slices.ContainsFunc(run, func(record zone.Record) bool { return !s.hasher.isMaintained(&record) }) {
			sum.recordCount = 1 // A written record may have no data.
		}
		if records = records[count:]; sum.recordCount == 0 {
			continue
		}
		key = append(binary.BigEndian.AppendUint32(key[:0], uint32(maphash.Bytes(s.hasher.seed, name))), name...)
		value = binary.BigEndian.AppendUint64(append(value[:0], byte(from)), sum.sum)
		value.PutNumbers(uint64(sum.recordCount))
		for index := range run {
			switch record := &run[index]; {
			case s.hasher.isMaintained(record):
			case from == sideInput:
				value.PutNumbers(uint64(record.Type), uint64(record.TTL))
				value.PutBytes(record.Data)
			case from == sideServed:
				value.PutNumbers(uint64(record.Type))
			}
		}
		if err := writer.Add(ctx, key, value); err != nil {
			return err
		}
	}
	return nil
}

// visitNames follows the last add, and calls visit once for each name. The argument is valid only during the call.
func (s *nameSorter) visitNames(ctx context.Context, visit func(*nameDifference) error) error {
	for _, writer := range s.idleWriters {
		if err := writer.Flush(ctx); err != nil {
			return err
		}
	}
	s.idleWriters = nil
	var name nameDifference
	return s.Visit(ctx, func(entries []zonefile.Entry) error {
		for len(entries) > 0 {
			key := entries[0].Key
			for name = (nameDifference{name: key[hashSize:], servedTypes: name.servedTypes[:0]}); len(entries) > 0 && bytes.Equal(entries[0].Key, key); entries = entries[1:] {
				name.addEntry(entries[0].Value)
			}
			if err := visit(&name); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *nameDifference) addEntry(value []byte) {
	sum := binary.BigEndian.Uint64(value[1:])
	count, size := binary.Uvarint(value[9:])
	switch side(value[0]) {
	case sideInput:
		d.input, d.encodedRecords = digest{sum, int64(count)}, value[9+size:]
	case sideServed:
		d.served = digest{d.served.sum + sum, d.served.recordCount + int64(count)}
		d.servedTypes = append(d.servedTypes, value[9+size:]...)
	case sideChanged:
		d.isChanged = true
	}
}

package cellwire

import (
	"encoding/binary"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// sharedPrefixSize covers the zone of a key and the first byte of its hash, which nearly all keys of a shard share in a large cluster.
const sharedPrefixSize = 5

// Fragments is a sequence of records of kind kv.Fragment. Each is the size of its data, doubled and plus 1 if its key starts with the
// sharedPrefixSize bytes of the previous one, and then the rest of its key, its version and its data.
type Fragments []byte

// FragmentWriter builds Fragments. The zero value is ready.
type FragmentWriter struct {
	Fragments Fragments
	prefix    [sharedPrefixSize]byte
}

// Add appends one record.
func (w *FragmentWriter) Add(key kv.Key, version kv.Index, data []byte) {
	header, rest := uint64(len(data))<<1, key[:]
	if prefix := [sharedPrefixSize]byte(rest); prefix == w.prefix {
		header, rest = header|1, rest[sharedPrefixSize:]
	} else {
		w.prefix = prefix
	}
	encoded := append(binary.AppendUvarint(w.Fragments, header), rest...)
	w.Fragments = append(binary.AppendUvarint(encoded, uint64(version)), data...)
}

// AppendUnpacked appends the records to records. Their data aliases f.
func (f Fragments) AppendUnpacked(records []kv.KeyedRecord) ([]kv.KeyedRecord, error) {
	r, record := wire.MakeReader(f), kv.KeyedRecord{Record: kv.Record{Kind: kv.Fragment}}
	for r.HasMore() {
		header := r.ReadNumber()
		r.ReadFixed(record.Key[header&1*sharedPrefixSize:])
		record.Version = kv.Index(r.ReadNumber())
		if record.Data = r.ReadSlice(header >> 1); len(record.Data) == 0 {
			record.Data = nil
		}
		records = append(records, record)
	}
	if !r.IsComplete() {
		return nil, ErrMalformed
	}
	return records, nil
}

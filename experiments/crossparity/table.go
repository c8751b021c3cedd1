package main

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

const (
	// recordsPerCell is the mean. A cell is a hash bucket, so a front end computes the row of a name
	// without an index, and a degraded read takes one round trip and also proves nonexistence.
	recordsPerCell = 4
	// entryHeaderSize covers the key and the value's length.
	entryHeaderSize = 8 + 2
)

// location addresses a record. A row has 3 data cells and 2 parity cells, one on each server.
type location struct {
	key    uint64
	row    uint32
	column int
}

// getServer returns the server that holds a column of row. Columns rotate, as in RAID 6.
func getServer(row uint32, column int) int { return (int(row) + column) % kv.GroupSize }

// getColumn is the inverse of getServer.
func getColumn(row uint32, server int) int {
	return (server + kv.GroupSize - int(row%kv.GroupSize)) % kv.GroupSize
}

// versionVector counts the updates of each data column of a row.
type versionVector [kv.DataFragments]uint32

// cell holds a list of entries, or the parity of 3 lists that are padded with zeros.
type cell struct {
	data     []byte
	versions versionVector
	// isUpdating is set on a data cell while its parity cells may be newer.
	isUpdating bool
}

// table holds one server's cell of every row.
type table struct {
	layout zone.Layout
	mutex  sync.RWMutex
	cells  []cell
}

func (t *table) locateName(stripeName []byte) location { return t.locateKey(xxhash.Sum64(stripeName)) }

func (t *table) locateKey(key uint64) location {
	return location{key, uint32(key>>32) % uint32(len(t.cells)), int(uint32(key) % kv.DataFragments)}
}

// loadTable computes the cells of server from the generated zone.
func loadTable(source *registry.Zone, server int) (*table, error) {
	apex, err := zone.ParseName(source.Spec().Origin)
	if err != nil {
		return nil, err
	}
	rowCount := source.Spec().NameCount/(recordsPerCell*kv.DataFragments) + 1
	t := &table{layout: zone.Layout{Apex: apex}, cells: make([]cell, rowCount)}
	rows := make([][kv.DataFragments][]byte, rowCount)
	builder := source.NewBuilder()
	for index := range uint32(source.Spec().NameCount) {
		content := zone.Stripe{Name: source.AppendName(nil, index)}
		for _, record := range builder.BuildSubtree(index) {
			content.Records = append(content.Records, zone.Record{Name: record.Owner, Data: record.Data, TTL: registry.TTL, Type: record.Type})
		}
		slices.SortFunc(content.Records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		value, err := content.AppendValue(nil, apex)
		if err != nil {
			return nil, err
		}
		at := t.locateName(content.Name)
		rows[at.row][at.column] = appendEntry(rows[at.row][at.column], at.key, value)
	}
	// One allocation holds all cells, so that the memory of rows is returned whole.
	var arena []byte
	ends := make([]int, rowCount+1)
	for row, lists := range rows {
		arena = append(arena, encodeCell(lists, getColumn(uint32(row), server))...)
		ends[row+1] = len(arena)
	}
	arena = slices.Clone(arena)
	for row := range t.cells {
		t.cells[row].data = arena[ends[row]:ends[row+1]:ends[row+1]]
	}
	return t, nil
}

func appendEntry(list []byte, key uint64, value []byte) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(list, key), uint16(len(value))), value...)
}

// findEntry returns the value of key and the offsets of its entry. If there is none, value is nil
// and both offsets are the end of the list without its padding.
func findEntry(list []byte, key uint64) (value []byte, start, end int) {
	for ; len(list)-start > entryHeaderSize; start = end {
		end = start + entryHeaderSize + int(binary.BigEndian.Uint16(list[start+8:]))
		if end == start+entryHeaderSize || end > len(list) {
			break
		}
		if binary.BigEndian.Uint64(list[start:]) == key {
			return list[start+entryHeaderSize : end], start, end
		}
	}
	return nil, start, start
}

// replaceEntry returns a copy of list in which key has value. An empty value deletes the entry.
func replaceEntry(list []byte, key uint64, value []byte) []byte {
	_, start, end := findEntry(list, key)
	replaced := slices.Concat(list[:start], list[end:])
	if len(value) == 0 {
		return replaced
	}
	return appendEntry(replaced, key, value)
}

func padBytes(data []byte, length int) []byte {
	return append(data, make([]byte, max(0, length-len(data)))...)
}

// xorBytes returns a new slice with the XOR of a and b, of which the shorter is padded with zeros.
func xorBytes(a, b []byte) []byte {
	result := padBytes(slices.Clone(a), len(b))
	subtle.XORBytes(result, result[:len(b)], b)
	return result
}

// encodeCell returns a column of the row with the given data cells. The code is linear, so the
// encoding of a change to one list is the change to the parity.
func encodeCell(lists [kv.DataFragments][]byte, column int) []byte {
	if column < kv.DataFragments {
		return lists[column]
	}
	length := max(len(lists[0]), len(lists[1]), len(lists[2]))
	var joined []byte
	for i, list := range lists {
		joined = padBytes(append(joined, list...), (i+1)*length)
	}
	return erasure.AppendRawFragment(nil, joined, column)
}

// rowDecoder collects the cells of a degraded read. Its buffers are reused.
type rowDecoder struct {
	cells   [kv.GroupSize]cell
	decoded []byte
}

// decodeColumn returns the list in a data column from the 3 cells in columns. ok is false if their
// versions differ, as they do during an update.
func (d *rowDecoder) decodeColumn(columns []int, target int) (list []byte, ok bool) {
	parity, length := &d.cells[slices.Max(columns)], 1
	for _, column := range columns {
		source := &d.cells[column]
		if column < kv.DataFragments && source.versions[column] != parity.versions[column] ||
			column >= kv.DataFragments && source.versions != parity.versions {
			return nil, false
		}
		length = max(length, len(source.data))
	}
	var fragments [kv.GroupSize][]byte
	for _, column := range columns {
		d.cells[column].data = padBytes(d.cells[column].data, length)
		fragments[column] = d.cells[column].data
	}
	var err error
	if d.decoded, err = erasure.DecodeRaw(d.decoded[:0], &fragments); err != nil {
		return nil, false
	}
	return d.decoded[target*length:][:length], true
}

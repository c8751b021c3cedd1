package zone

import "encoding/binary"

// recordFieldsSize covers the type, class, TTL and data length that follow the owner of a record.
const recordFieldsSize = 10

// wireRecords holds encoded records that can be copied to another offset of another message.
type wireRecords struct {
	data        []byte
	recordCount uint16
	pointers    []relativePointer
}

// relativePointer is a compression pointer at offset in wireRecords.data.
type relativePointer struct {
	offset int
	// target is relative to the end of the question if it is negative, and otherwise to the start of the records.
	target int
}

// cutWireRecords copies the records between the offsets start and end, in which only owners and SOA data may be compressed. It
// reports false if a name points elsewhere than into these records or the last suffixLength bytes of the question's name.
func (w *messageWriter) cutWireRecords(records *wireRecords, start, end, suffixLength int) (isRelocatable bool) {
	*records, isRelocatable = wireRecords{data: append(records.data[:0], w.message[start:end]...), pointers: records.pointers[:0]}, true
	data, suffixOffset := records.data, headerSize+len(w.queryName)-suffixLength
	scanName := func(offset int) (nameEnd int) {
		for ; data[offset] <= MaxLabelLength; offset += 1 + int(data[offset]) {
			if data[offset] == 0 {
				return offset + 1
			}
		}
		target, origin := int(binary.BigEndian.Uint16(data[offset:])&^pointerMark), start
		if target < start {
			origin, isRelocatable = w.questionEnd, isRelocatable && suffixOffset <= target && target < w.questionEnd
		}
		records.pointers = append(records.pointers, relativePointer{offset, target - origin})
		return offset + 2
	}
	for offset := 0; offset < len(data); records.recordCount++ {
		fieldsOffset := scanName(offset)
		if offset = fieldsOffset + recordFieldsSize; binary.BigEndian.Uint16(data[fieldsOffset:]) == typeSOA {
			scanName(scanName(offset))
		}
		offset += int(binary.BigEndian.Uint16(data[offset-2:]))
	}
	return isRelocatable
}

// writeWireRecords is writeRecord for the result of cutWireRecords. The question must have the same suffix.
// It also reports false if the records would end beyond the reach of a pointer.
func (w *messageWriter) writeWireRecords(to section, records *wireRecords) bool {
	start := len(w.message)
	if start+len(records.data) > min(w.sizeLimit, maxPointerOffset) {
		return false
	}
	w.message = append(w.message, records.data...)
	for _, pointer := range records.pointers {
		origin := start
		if pointer.target < 0 {
			origin = w.questionEnd
		}
		binary.BigEndian.PutUint16(w.message[start+pointer.offset:], pointerMark|uint16(origin+pointer.target))
	}
	binary.BigEndian.PutUint16(w.message[to:], binary.BigEndian.Uint16(w.message[to:])+records.recordCount)
	return true
}

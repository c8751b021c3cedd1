// Package wire writes and reads sequences of varints and length-prefixed bytes, without reflection or copying.
package wire

import "encoding/binary"

// Writer appends fields to an encoding.
type Writer []byte

// PutNumbers appends each number as an unsigned varint.
func (w *Writer) PutNumbers(numbers ...uint64) {
	for _, number := range numbers {
		*w = binary.AppendUvarint(*w, number)
	}
}

// PutFixed appends data, whose length the reader must know.
func (w *Writer) PutFixed(data []byte) { *w = append(*w, data...) }

// PutBytes appends the length of data, and then data.
func (w *Writer) PutBytes(data []byte) {
	*w = append(binary.AppendUvarint(*w, uint64(len(data))), data...)
}

// PutFlags appends up to 8 flags as one byte.
func (w *Writer) PutFlags(flags ...bool) {
	var bits byte
	for position, isSet := range flags {
		if isSet {
			bits |= 1 << position
		}
	}
	*w = append(*w, bits)
}

// Reader reads the fields of an encoding. After a malformed field it returns zeros, and nothing remains.
type Reader struct {
	rest      []byte
	isInvalid bool
}

// MakeReader returns a reader of encoded.
func MakeReader(encoded []byte) Reader { return Reader{rest: encoded} }

// Invalidate marks the encoding as malformed.
func (r *Reader) Invalidate() { r.rest, r.isInvalid = nil, true }

// HasMore reports whether any bytes remain.
func (r *Reader) HasMore() bool { return len(r.rest) > 0 }

// IsInvalid reports whether a field was malformed.
func (r *Reader) IsInvalid() bool { return r.isInvalid }

// IsComplete reports whether the whole encoding was read without a malformed field.
func (r *Reader) IsComplete() bool { return !r.isInvalid && len(r.rest) == 0 }

// ReadNumber reads an unsigned varint.
func (r *Reader) ReadNumber() uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Invalidate()
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

// ReadCount reads a number of elements that follow, and that take at least minSize bytes each.
func (r *Reader) ReadCount(minSize int) int {
	count := r.ReadNumber()
	if count > uint64(len(r.rest)/minSize) {
		r.Invalidate()
		return 0
	}
	return int(count)
}

// ReadFixed fills destination.
func (r *Reader) ReadFixed(destination []byte) {
	if len(r.rest) < len(destination) {
		r.Invalidate()
	}
	r.rest = r.rest[copy(destination, r.rest):]
}

// ReadBytes reads a field of PutBytes, and returns nil for an empty one. The result aliases the encoding.
func (r *Reader) ReadBytes() []byte { return r.ReadSlice(r.ReadNumber()) }

// ReadSlice is ReadBytes for a field whose size is known.
func (r *Reader) ReadSlice(size uint64) (data []byte) {
	if size > uint64(len(r.rest)) {
		r.Invalidate()
	} else if size > 0 {
		data, r.rest = r.rest[:size:size], r.rest[size:]
	}
	return data
}

// ReadFlags reads a field of PutFlags. A set bit beyond flags is malformed.
func (r *Reader) ReadFlags(flags ...*bool) {
	var bits [1]byte
	if r.ReadFixed(bits[:]); bits[0]>>len(flags) != 0 {
		r.Invalidate()
	}
	for position, flag := range flags {
		*flag = bits[0]&(1<<position) != 0
	}
}

// ReadList reads a count as ReadCount does, and then calls readElement for each element. It returns nil for a count of 0.
func ReadList[T any](r *Reader, minSize int, readElement func(*T)) (list []T) {
	if count := r.ReadCount(minSize); count > 0 {
		list = make([]T, count)
	}
	for index := range list {
		readElement(&list[index])
	}
	return list
}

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
func (w *Writer) PutBytes(data []byte) { *w = AppendField(*w, data) }

// AppendField is Writer.PutBytes for a slice.
func AppendField(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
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

// GetRest returns the bytes that remain.
func (r *Reader) GetRest() []byte { return r.rest }

// Skip consumes size bytes, which must remain.
func (r *Reader) Skip(size int) { r.rest = r.rest[size:] }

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

// ReadSigned reads a varint of binary.AppendVarint.
func (r *Reader) ReadSigned() int64 {
	number := r.ReadNumber()
	return int64(number>>1) ^ -int64(number&1)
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

// ReadBytes is ReadField, but returns nil for an empty field.
func (r *Reader) ReadBytes() []byte {
	if data := r.ReadField(); len(data) > 0 {
		return data
	}
	return nil
}

// ReadField reads a field of PutBytes. The result aliases the encoding.
func (r *Reader) ReadField() []byte {
	if data := r.rest; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		r.rest = data[end:]
		return data[1:end:end]
	}
	return r.ReadSlice(r.ReadNumber())
}

// ReadSlice is ReadField for a field whose size is known.
func (r *Reader) ReadSlice(size uint64) (data []byte) {
	if size > uint64(len(r.rest)) {
		r.Invalidate()
		return nil
	}
	data, r.rest = r.rest[:size:size], r.rest[size:]
	return data
}

// ReadOctet reads one byte.
func (r *Reader) ReadOctet() byte {
	if data := r.ReadSlice(1); data != nil {
		return data[0]
	}
	return 0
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

// PutNumberList appends the length of numbers, and then each.
func PutNumberList[T ~uint32](w *Writer, numbers []T) {
	w.PutNumbers(uint64(len(numbers)))
	for _, number := range numbers {
		w.PutNumbers(uint64(number))
	}
}

// ReadNumberList reads a field of PutNumberList.
func ReadNumberList[T ~uint32](r *Reader) []T {
	return ReadList(r, 1, func(number *T) { *number = T(r.ReadNumber()) })
}

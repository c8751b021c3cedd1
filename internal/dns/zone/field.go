package zone

import "encoding/binary"

// appendField appends data after its length.
func appendField(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// fieldReader consumes the fields of a stripe or an operation. After a fault it is empty, and
// returns zero values.
type fieldReader struct {
	rest        []byte
	isMalformed bool
}

func (r *fieldReader) fail() { r.rest, r.isMalformed = nil, true }

func (r *fieldReader) readBytes(length int) []byte {
	if length < 0 || length > len(r.rest) {
		r.fail()
		return nil
	}
	data := r.rest[:length:length]
	r.rest = r.rest[length:]
	return data
}

func (r *fieldReader) readByte() byte {
	if data := r.readBytes(1); data != nil {
		return data[0]
	}
	return 0
}

func (r *fieldReader) readVarint() uint64 {
	value, length := binary.Uvarint(r.rest)
	if length <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[length:]
	return value
}

func (r *fieldReader) readField() []byte {
	if data := r.rest; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		r.rest = data[end:]
		return data[1:end:end]
	}
	return r.readBytes(int(r.readVarint()))
}

// readName returns the root after a fault.
func (r *fieldReader) readName() []byte {
	length := MeasureName(r.rest)
	if length == 0 {
		r.fail()
		return rootName
	}
	return r.readBytes(length)
}

// readLabels reads what appendRelativeName wrote, without the terminator.
func (r *fieldReader) readLabels() []byte {
	name := r.readName()
	return name[:len(name)-1]
}

var rootName = []byte{0}

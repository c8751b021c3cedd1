package zone

import (
	"encoding/binary"

	"github.com/miekg/dns"
)

// Offsets and bits of the message header (RFC 1035, section 4.1.1).
const (
	headerSize  = 12
	flagsOffset = 2
	rcodeOffset = 3
	flagAA      = 0x04
	flagTC      = 0x02
	rcodeMask   = 0x0f

	pointerMark      = 0xc000
	maxPointerOffset = 0x3fff
)

// section is the header offset of a section's record count.
type section int

const (
	sectionQuestion   section = 4
	sectionAnswer     section = 6
	sectionAuthority  section = 8
	sectionAdditional section = 10
)

// compressionTarget is a name in the message that later names can point to.
type compressionTarget struct {
	offset uint16
	// length is the uncompressed length.
	length uint8
}

// messageWriter appends records to a message, with name compression.
type messageWriter struct {
	message     []byte
	sizeLimit   int
	questionEnd int
	// ownerOffset locates the owner of the last record.
	ownerOffset int
	// queryName is the name of the question in lower case.
	queryName []byte
	// targets fills up in large responses, whose later names are then compressed against these only.
	targets     [64]compressionTarget
	targetCount int
	// targetLengths has the bit length%64 of every target, so that most suffixes need no search.
	targetLengths uint64
}

// checkpoint is a state of a messageWriter to which it can roll back.
type checkpoint struct {
	length, targetCount int
	counts              [headerSize - sectionAnswer]byte
}

func (w *messageWriter) reset(message, queryName []byte, sizeLimit int) {
	w.message, w.queryName, w.sizeLimit, w.questionEnd, w.targetCount = message, queryName, sizeLimit, len(message), 0
	w.targetLengths = 0
	clear(message[sectionAnswer:headerSize])
	w.addTargets(headerSize, queryName, len(queryName)-1)
}

func (w *messageWriter) getCheckpoint() checkpoint {
	return checkpoint{len(w.message), w.targetCount, [headerSize - sectionAnswer]byte(w.message[sectionAnswer:])}
}

func (w *messageWriter) rollBack(to checkpoint) {
	w.message, w.targetCount = w.message[:to.length], to.targetCount
	copy(w.message[sectionAnswer:], to.counts[:])
}

// addTargets registers the suffixes of name that start in its first literalLength bytes, written at offset.
func (w *messageWriter) addTargets(offset int, name []byte, literalLength int) {
	for index := 0; index < literalLength; index += 1 + int(name[index]) {
		if w.targetCount == len(w.targets) || offset+index > maxPointerOffset {
			return
		}
		w.targets[w.targetCount] = compressionTarget{uint16(offset + index), uint8(len(name) - index)}
		w.targetCount++
		w.targetLengths |= 1 << (uint(len(name)-index) % 64)
	}
}

// matchesTarget compares name with the name at offset. Only the question matches in any letter case,
// so that owners repeat the case of the query and record data otherwise keeps its own.
func (w *messageWriter) matchesTarget(name []byte, offset int) bool {
	if offset < w.questionEnd && string(name) == string(w.queryName[offset-headerSize:]) {
		return true
	}
	for len(name) > 1 {
		if w.message[offset] > MaxLabelLength {
			offset = int(binary.BigEndian.Uint16(w.message[offset:]) &^ pointerMark)
		}
		size := 1 + int(name[0])
		if w.message[offset] != name[0] {
			return false
		}
		label := w.message[offset : offset+size]
		if string(label) != string(name[:size]) && (offset >= w.questionEnd || compareFolded(label, name[:size]) != 0) {
			return false
		}
		name, offset = name[size:], offset+size
	}
	return true
}

func (w *messageWriter) writeName(name []byte) {
	start := len(w.message)
	for suffix := name; len(suffix) > 1; suffix = TrimLabel(suffix) {
		if w.targetLengths>>(uint(len(suffix))%64)&1 == 0 {
			continue
		}
		for _, target := range w.targets[:w.targetCount] {
			if int(target.length) == len(suffix) && w.matchesTarget(suffix, int(target.offset)) {
				literalLength := len(name) - len(suffix)
				w.message = binary.BigEndian.AppendUint16(append(w.message, name[:literalLength]...), pointerMark|target.offset)
				w.addTargets(start, name, literalLength)
				return
			}
		}
	}
	w.message = append(w.message, name...)
	w.addTargets(start, name, len(name)-1)
}

// writeRecord appends a record and reports whether the message still fits. If not, the caller rolls back.
func (w *messageWriter) writeRecord(to section, record *Record) bool {
	w.ownerOffset = len(w.message)
	w.writeName(record.Name)
	return w.writeFields(to, record)
}

// writeWithSameOwner is writeRecord for a record with the owner of the preceding one, which needs no search.
func (w *messageWriter) writeWithSameOwner(to section, record *Record) bool {
	switch firstByte := w.message[w.ownerOffset]; {
	case firstByte > MaxLabelLength:
		w.message = append(w.message, firstByte, w.message[w.ownerOffset+1])
	case firstByte > 0 && w.ownerOffset <= maxPointerOffset:
		w.message = binary.BigEndian.AppendUint16(w.message, pointerMark|uint16(w.ownerOffset))
	default:
		w.writeName(record.Name)
	}
	return w.writeFields(to, record)
}

// writeFields appends what follows the owner of a record.
func (w *messageWriter) writeFields(to section, record *Record) bool {
	w.message = append(binary.BigEndian.AppendUint64(w.message, uint64(record.Type)<<48|dns.ClassINET<<32|uint64(record.TTL)), 0, 0)
	dataStart := len(w.message)
	data := w.writeDataNames(record)
	if len(w.message)+len(data) > w.sizeLimit {
		return false
	}
	w.message = append(w.message, data...)
	binary.BigEndian.PutUint16(w.message[dataStart-2:], uint16(len(w.message)-dataStart))
	binary.BigEndian.PutUint16(w.message[to:], binary.BigEndian.Uint16(w.message[to:])+1)
	return true
}

// writeDataNames appends the data up to the end of its compressible names (RFC 3597, section 4), and
// returns the rest.
func (w *messageWriter) writeDataNames(record *Record) []byte {
	data := record.Data
	switch record.Type {
	case typeNS, typeCNAME, dns.TypePTR:
		w.writeName(data)
		return nil
	case typeSOA, dns.TypeMX:
		start, end, isValid := getDataLayout(record.Type).findNames(data)
		if !isValid {
			return data
		}
		w.message = append(w.message, data[:start]...)
		for start < end {
			length := MeasureName(data[start:])
			w.writeName(data[start : start+length])
			start += length
		}
		return data[end:]
	default:
		return data
	}
}

package zone

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// The operation format. Integers are unsigned varints.
//
//	operation    = version flags now apex labels(stripe) 0 (prerequisite | change)...
//	prerequisite = kind record rank version
//	change       = 0x80+kind record
//	record       = labels(owner) 0 type ttl data_length data
const (
	operationVersion = 1
	changeMark       = 0x80

	flagStrict     = 1 << 0
	flagSplitPoint = 1 << 1
	flagSplits     = 1 << 2
	flagMirror     = 1 << 3
	// flagSplitsDelegations accompanies flagSplits. Without it, a leader of the previous release would not split a delegation.
	flagSplitsDelegations = 1 << 4
	// flagTransferable is Update.KeepsTransferable. A leader of an earlier release ignores it.
	flagTransferable = 1 << 5
	// flagSigned and flagOptOut are those of RestrictToUnsigned.
	flagSigned = 1 << 6
	flagOptOut = 1 << 7
	// flagNoChain says that the zone is unsigned. It is valid only without flagSigned, so it can share a bit.
	flagNoChain = flagOptOut
)

type operationHeader struct {
	isStrict, isSplitPoint bool
	allowsSplits           bool
	keepsTransferable      bool
	isSigned, isOptOut     bool
	hasNoChain             bool
	now                    int64
	apex, stripe           []byte
}

// rankedPrerequisite has its position in the whole update.
type rankedPrerequisite struct {
	Prerequisite
	index uint32
}

type decodedOperation struct {
	operationHeader
	prerequisites []rankedPrerequisite
	changes       []Change
}

func (h *operationHeader) encode() []byte {
	data := append(make([]byte, 0, 128), operationVersion, 0)
	if h.isStrict {
		data[1] |= flagStrict
	}
	if h.isSplitPoint {
		data[1] |= flagSplitPoint
	}
	if h.keepsTransferable {
		data[1] |= flagTransferable
	}
	if h.hasNoChain {
		data[1] |= flagNoChain
	}
	if h.allowsSplits {
		data[1] |= flagSplits
	}
	if h.allowsSplits {
		data[1] |= flagSplitsDelegations
	}
	data = append(binary.AppendUvarint(data, uint64(h.now)), h.apex...)
	return appendRelativeName(data, h.stripe, h.apex)
}

func appendOperationRecord(dst []byte, kind byte, record *Record, stripe []byte) []byte {
	dst = appendRelativeName(append(dst, kind), record.Name, stripe)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(record.Type)), uint64(record.TTL))
	return wire.AppendField(dst, record.Data)
}

func appendPrerequisite(dst []byte, prerequisite *Prerequisite, index int, stripe []byte) []byte {
	dst = appendOperationRecord(dst, byte(prerequisite.Kind), &prerequisite.Record, stripe)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(index)), uint64(prerequisite.Version))
}

func appendChange(dst []byte, change *Change, stripe []byte) []byte {
	return appendOperationRecord(dst, changeMark+byte(change.Kind), &change.Record, stripe)
}

// decodeOperation validates the records again, so that no peer can make a leader store a malformed stripe.
func decodeOperation(data []byte) (operation decodedOperation, isValid bool) {
	reader := wire.MakeReader(data)
	if reader.ReadOctet() != operationVersion {
		return operation, false
	}
	flags := reader.ReadOctet()
	operation.isStrict, operation.isSplitPoint = flags&flagStrict != 0, flags&flagSplitPoint != 0
	operation.keepsTransferable = flags&flagTransferable != 0
	if operation.isSigned = flags&flagSigned != 0; operation.isSigned {
		operation.isOptOut = flags&flagOptOut != 0
	} else {
		operation.hasNoChain = flags&flagNoChain != 0
	}
	operation.allowsSplits = flags&flagSplits != 0
	operation.now, operation.apex = int64(reader.ReadNumber()), readName(&reader)
	operation.stripe = readNameBelow(&reader, operation.apex)
	for reader.HasMore() {
		kind := reader.ReadOctet()
		record := Record{
			Name: readNameBelow(&reader, operation.stripe),
			Type: uint16(reader.ReadNumber()), TTL: uint32(reader.ReadNumber()), Data: reader.ReadField(),
		}
		switch {
		case kind >= byte(NameInUse) && kind <= byte(VersionEquals):
			index, version := uint32(reader.ReadNumber()), kv.Index(reader.ReadNumber())
			operation.prerequisites = append(operation.prerequisites, rankedPrerequisite{Prerequisite{PrerequisiteKind(kind), record, version}, index})
		case kind >= changeMark+byte(AddRecord) && kind <= changeMark+byte(DeleteName):
			operation.changes = append(operation.changes, Change{ChangeKind(kind - changeMark), record})
		default:
			reader.Invalidate()
		}
		if (kind == byte(RRsetEquals) || kind == changeMark+byte(AddRecord)) && record.Validate() != nil {
			reader.Invalidate()
		}
	}
	return operation, !reader.IsInvalid()
}

func readNameBelow(r *wire.Reader, ancestor []byte) []byte {
	labels := readLabels(r)
	if len(labels)+len(ancestor) > MaxNameLength {
		r.Invalidate()
	} else if len(labels) > 0 {
		return slices.Concat(labels, ancestor)
	}
	return ancestor
}

// GetOperationStripe returns the name of the stripe that an Operation.Data concerns.
func GetOperationStripe(data []byte) []byte {
	operation, _ := decodeOperation(data)
	return operation.stripe
}

// ListVersionedNames returns the names of the VersionEquals prerequisites in an Operation.Data.
func ListVersionedNames(data []byte) (names [][]byte) {
	operation, _ := decodeOperation(data)
	for _, prerequisite := range operation.prerequisites {
		if prerequisite.Kind == VersionEquals {
			names = append(names, prerequisite.Name)
		}
	}
	return names
}

package evaluation

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// errMalformedResult means that the output of an Effect cannot be parsed.
var errMalformedResult = errors.New("malformed write result")

const (
	repetitionSize  = 3
	publicationSize = 16
)

// The flags of an encoded kv.Repetition.
const (
	flagWouldDiffer = 1 << iota
	flagSameArrival
)

// EncodePublication returns the output of a WritePublish.
func (e *Entry) EncodePublication() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, publicationSize), uint64(e.GetLastReceiptExpiry()))
	return binary.BigEndian.AppendUint64(encoded, uint64(e.Now().UnixNano()))
}

func encodeRepetition(repetition kv.Repetition) []byte {
	encoded := []byte{repetition.Code, repetition.AgeSeconds, 0}
	if repetition.WouldDiffer {
		encoded[2] |= flagWouldDiffer
	}
	if repetition.IsSameArrival {
		encoded[2] |= flagSameArrival
	}
	return encoded
}

func appendItemResult(buffer []byte, version kv.Index, output []byte) []byte {
	return append(append(binary.AppendUvarint(buffer, uint64(version)), byte(len(output))), output...)
}

// ParseResult completes result, whose Outcome, Version and Output are those of the Effect of a
// write of the given kind. The outputs of the items alias result.Output.
func ParseResult(kind kv.WriteKind, result kv.WriteResult) kv.WriteResult {
	encoded := result.Output
	switch {
	case result.Outcome == kv.Repeated:
		if len(encoded) != repetitionSize {
			return kv.WriteResult{Err: errors.Join(errMalformedResult, kv.ErrUnknownOutcome)}
		}
		result.Output, result.Repetition = nil, kv.Repetition{
			Code: encoded[0], AgeSeconds: encoded[1], WouldDiffer: encoded[2]&flagWouldDiffer != 0, IsSameArrival: encoded[2]&flagSameArrival != 0,
		}
	case kind == kv.WritePublish && len(encoded) == publicationSize:
		result.Output, result.Publication = nil, kv.Publication{
			ReceiptExpiry: int64(binary.BigEndian.Uint64(encoded)), Time: time.Unix(0, int64(binary.BigEndian.Uint64(encoded[8:]))),
		}
	case kind == kv.WriteBatch:
		reader := wire.MakeReader(encoded)
		for result.Output = nil; reader.HasMore(); {
			item := kv.ItemResult{Version: kv.Index(reader.ReadNumber()), Output: reader.ReadSlice(uint64(reader.ReadOctet()))}
			result.Items = append(result.Items, item)
		}
		if reader.IsInvalid() {
			return kv.WriteResult{Err: errors.Join(errMalformedResult, kv.ErrUnknownOutcome)}
		}
	}
	return result
}

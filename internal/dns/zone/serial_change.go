package zone

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"github.com/stripedns/stripedns/internal/kv"
)

// SumSOASignatures is SumHashes for the signatures of the SOA record among records.
func SumSOASignatures(records []Record) (sum uint64) {
	for index := range records {
		if records[index].IsSOASignature() {
			sum += SumHashes(records[index : index+1])
		}
	}
	return sum
}

// EncodeSerialChange returns the operation of EvaluateSerialChange. expected holds the present SOA record and its signatures, and
// records the new ones. If needsOnlyNewSerial is set, the operation also requires HasOnlyNewSerial.
func EncodeSerialChange(expected, records []Record, needsOnlyNewSerial bool) []byte {
	appendData := func(dst, data []byte) []byte {
		return append(binary.BigEndian.AppendUint16(dst, uint16(len(data))), data...)
	}
	operation := appendData(append([]byte{byte(len(records[0].Name))}, records[0].Name...), FindSOA(expected).Data)
	operation = append(binary.BigEndian.AppendUint64(operation, SumSOASignatures(expected)), 0)
	if needsOnlyNewSerial {
		operation[len(operation)-1] = 1
	}
	for _, record := range records {
		operation = appendData(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(operation, record.Type), record.TTL), record.Data)
	}
	return operation
}

// EvaluateSerialChange is ReplaceSerial on the condition that the SOA record and its signatures are the expected ones, whatever else
// has changed in the apex stripe. It returns nil if the condition fails or operation is malformed.
func EvaluateSerialChange(value []byte, version kv.Index, operation []byte) []byte {
	input := cryptobyte.String(operation)
	var apex, expected cryptobyte.String
	var signatureSum uint64
	var needsOnlyNewSerial uint8
	if !input.ReadUint8LengthPrefixed(&apex) || !input.ReadUint16LengthPrefixed(&expected) || !input.ReadUint64(&signatureSum) ||
		!input.ReadUint8(&needsOnlyNewSerial) || needsOnlyNewSerial != 0 && !HasOnlyNewSerial(value) {
		return nil
	}
	var records []Record
	for !input.Empty() {
		record := Record{Name: apex}
		if !input.ReadUint16(&record.Type) || !input.ReadUint32(&record.TTL) || !input.ReadUint16LengthPrefixed((*cryptobyte.String)(&record.Data)) {
			return nil
		}
		records = append(records, record)
	}
	present, err := ListRecords(value, apex)
	if soa, next := FindSOA(present), FindSOA(records); err != nil || soa == nil || !bytes.Equal(soa.Data, expected) ||
		SumSOASignatures(present) != signatureSum || next == nil || len(next.Data) != len(expected) {
		return nil
	}
	replaced, err := ReplaceSerial(value, version, apex, records)
	if err != nil {
		return nil
	}
	return replaced
}

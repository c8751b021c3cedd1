package journal

import (
	"encoding/binary"

	"github.com/stripedns/stripedns/internal/kv"
)

// A deleted record leaves a tombstone until all five members have applied the deletion. A shard therefore
// stores its records in a ring of keys, so that the tombstones of an outage are bounded. The ring holds the ringSize records from
// the counter's ring_start on. A record beyond them, which only a backlog produces, has its number as the key suffix, like
// every record of a counter in counterFormat. The first trim converts such a counter.

const (
	// ringSize is about 10,000 updates of one shard.
	ringSize        = 1024
	firstRingSuffix = 1 << 63
	// OperationTrim is the first byte of the operation that EvaluateTrim handles. It is followed by first:u64 and end:u64.
	OperationTrim byte = 0xfe
)

func getRingSuffix(number uint64) uint64 { return firstRingSuffix + number%ringSize }

// parseRingStart takes a valid counter. The ring of one in counterFormat would start at its open record.
func parseRingStart(counter []byte) (ringStart uint64, headerSize int) {
	if counter[1] == counterFormat {
		return binary.BigEndian.Uint64(counter[2:]) / recordCapacity, counterHeaderSize
	}
	return binary.BigEndian.Uint64(counter[counterHeaderSize:]), ringCounterHeaderSize
}

// mayBeInRing reports whether the ring of a valid counter can hold the record with that number.
func mayBeInRing(counter []byte, number uint64) bool {
	ringStart, headerSize := parseRingStart(counter)
	return headerSize == ringCounterHeaderSize && number-ringStart < ringSize
}

// isRingRecord reports whether value is the record with that number, and not another user of its key.
func isRingRecord(value []byte, number uint64) bool {
	return hasHeader(value, ringRecordFormat, counterHeaderSize) && binary.BigEndian.Uint64(value[2:]) == number
}

// EvaluateTrim evaluates an OperationTrim on a counter. It deletes the records from first up to end, and is idempotent.
func EvaluateTrim(entry kv.Entry, counter, operation []byte) kv.Evaluation {
	position, isValid := parseCounter(counter)
	if !isValid || len(operation) != 17 || entry.GetKey() != entry.MakeKey(kv.JournalZone, counterSuffix) {
		return kv.Evaluation{CancelsWrite: true}
	}
	first := max(binary.BigEndian.Uint64(operation[1:]), FirstRecord)
	end := min(binary.BigEndian.Uint64(operation[9:]), position/recordCapacity, first+maxTrimCount)
	for number := first; number < end; number++ {
		entry.Put(entry.GetKey().WithSuffix(number), nil)
	}
	ringStart, headerSize := parseRingStart(counter)
	for number := ringStart; number < min(end, ringStart+ringSize); number++ {
		entry.Put(entry.GetKey().WithSuffix(getRingSuffix(number)), nil)
	}
	return kv.Evaluation{Changed: true, Value: append(makeRingCounter(position, max(ringStart, end)), counter[headerSize:]...)}
}

// makeRingCounter returns a counter without events.
func makeRingCounter(end, ringStart uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(kv.TagJournal), ringCounterFormat}, end), ringStart)
}

// newTrim returns the write that deletes the records of shard from first up to end.
func (j Journals) newTrim(shard kv.ShardID, first, end uint64) kv.Write {
	return kv.Write{
		Kind: kv.WriteEvaluate, Class: kv.ClassSystem, CatalogVersion: kv.AnyCatalog, Shard: shard, Key: j.MakeKey(shard, counterSuffix),
		Data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{OperationTrim}, first), end), SkipsArbiter: true,
	}
}

// Package evaluation turns a conditional write into the values and the result of one log entry.
//
// Only a shard's leader evaluates. The other members hold fragments, and so could not repeat the
// computation; they store the whole values that the entry carries. The leader may lack a value too.
// An evaluation is then incomplete and has no effect, and it is repeated when the fragments have
// arrived. The package performs no I/O, and the in-memory store of the tests uses it as well.
package evaluation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// linearSearchLimit is the number of changes up to which an Entry needs no index of them.
const linearSearchLimit = 8

// State is a shard's state after the entry that precedes the evaluated one.
type State interface {
	// GetVersion returns 0 if key does not exist. size estimates the length of its value.
	GetVersion(key kv.Key) (version kv.Index, size int)
	// GetValue returns the value that key has at version, which is its latest and not 0. If it
	// returns nil, it has started to fetch the value.
	GetValue(key kv.Key, version kv.Index) []byte
	// FindReceipt returns the receipt of an earlier copy of once.
	FindReceipt(idempotencyKey *kv.IdempotencyKey) (receipt Receipt, found bool)
	// GetAcknowledgedIndex is that of kv.Entry.
	GetAcknowledgedIndex() kv.Index
	// GetLastReceiptExpiry is that of kv.Entry.
	GetLastReceiptExpiry() int64
}

// Receipt is what a shard remembers of a message that it has applied.
type Receipt struct {
	// ReceivedAt is the low 16 bits of the Unix second in which the message arrived.
	ReceivedAt uint16
	Code       uint8
}

// MessageID identifies a message that is applied once. Its fields are those of kv.IdempotencyKey.
type MessageID struct {
	Fingerprint uint64
	Expiry      int64
}

// GetMessageID returns the identity that all copies of a message share.
func GetMessageID(idempotencyKey *kv.IdempotencyKey) MessageID {
	return MessageID{idempotencyKey.Fingerprint, idempotencyKey.Expiry}
}

// GetArrivalID returns the identity of the second receipt of once.
func GetArrivalID(idempotencyKey *kv.IdempotencyKey) MessageID {
	return MessageID{idempotencyKey.ArrivalID, idempotencyKey.Expiry}
}

// NewReceipt is a Receipt that a log entry stores.
type NewReceipt struct {
	MessageID
	Receipt
}

// Effect is the content of a log entry. Changes and Receipts are valid until the next call of Entry.Evaluate.
type Effect struct {
	Outcome kv.Outcome
	// Version and Output are the arguments of ParseResult.
	Version kv.Index
	Output  []byte
	// Changes lists each changed key once; an empty value is a deletion.
	Changes  []kv.Item
	Receipts []NewReceipt
}

// Entry evaluates writes, one at a time. It implements kv.Entry.
type Entry struct {
	State      State
	Evaluator  kv.Evaluator
	ShardCount int
	Now        func() time.Time

	key      kv.Key
	index    kv.Index
	changes  []kv.Item
	receipts []NewReceipt
	// positions indexes changes once there are more than linearSearchLimit.
	positions               map[kv.Key]int
	readSize, producedSize  int
	isIncomplete, isBlocked bool
	isCanceled              bool
	code                    uint8
}

// Evaluate returns the effect of a WriteEvaluate, WriteCompareAndSwap or WriteBatch as the entry at
// index. isComplete is false if the State lacked a value.
func (e *Entry) Evaluate(write *kv.Write, index kv.Index) (effect Effect, isComplete bool) {
	clear(e.changes)
	*e = Entry{
		State: e.State, Evaluator: e.Evaluator, ShardCount: e.ShardCount, Now: e.Now,
		index: index, changes: e.changes[:0], receipts: e.receipts[:0],
	}
	var outputs [][]byte
	switch effect.Outcome = kv.Applied; write.Kind {
	case kv.WriteCompareAndSwap:
		if e.getVersion(write.Key) == write.ExpectedVersion {
			e.Put(write.Key, write.Data)
		} else {
			effect.Outcome = kv.VersionMismatch
		}
	case kv.WriteEvaluate:
		effect.Output = e.evaluateKey(write.Key, write.Data)
	default:
		if outputs = e.evaluateItems(write.Items); write.IsAtomic && len(outputs) < len(write.Items) {
			effect.Outcome, outputs = kv.TooLarge, nil
		}
	}
	if e.isIncomplete {
		for _, key := range write.ReadKeys {
			e.Get(key)
		}
		return Effect{}, false
	}
	if e.isCanceled && effect.Outcome == kv.Applied {
		effect.Outcome = kv.Canceled
	}
	for idempotencyKey := range write.AllIdempotencyKeys {
		if e.checkReceipt(idempotencyKey, &effect) {
			return effect, true
		}
	}
	if effect.Outcome != kv.Applied {
		e.changes, e.positions = e.changes[:0], nil
	}
	if effect.Changes = e.changes; write.Kind != kv.WriteBatch {
		effect.Version = e.getVersion(write.Key)
	}
	for position, output := range outputs {
		effect.Output = appendItemResult(effect.Output, e.getVersion(write.Items[position].Key), output)
	}
	return effect, true
}

func (e *Entry) evaluateItems(items []kv.Item) (outputs [][]byte) {
	for _, item := range items {
		if max(e.readSize, e.producedSize) >= kv.MaxValueSize {
			break
		}
		outputs = append(outputs, e.evaluateKey(item.Key, item.Value))
	}
	return outputs
}

func (e *Entry) evaluateKey(key kv.Key, operation []byte) (output []byte) {
	value, version := e.Get(key)
	if e.isIncomplete {
		return nil
	}
	e.key = key
	result := e.Evaluator(e, value, version, operation)
	if len(result.Output) > kv.MaxOutputSize {
		panic(fmt.Sprintf("the evaluator returned an output of %d bytes for key %s, limit %d", len(result.Output), key, kv.MaxOutputSize))
	}
	if result.Changed {
		e.Put(key, result.Value)
	}
	if e.code == 0 {
		e.code = result.Code
	}
	e.isBlocked = e.isBlocked || result.IsBlocked
	e.isCanceled = e.isCanceled || result.CancelsWrite
	return result.Output
}

// checkReceipt replaces effect if once has a receipt. Otherwise it adds a receipt if one is due.
func (e *Entry) checkReceipt(idempotencyKey *kv.IdempotencyKey, effect *Effect) (isRepeated bool) {
	if first, found := e.State.FindReceipt(idempotencyKey); found {
		age := min(max(int16(uint16(idempotencyKey.ReceivedAt)-first.ReceivedAt), 0), 255)
		// The journal also records a write that changes no value.
		isChanged := slices.ContainsFunc(e.changes, func(change kv.Item) bool { return change.Key.Zone() != kv.JournalZone })
		repetition := kv.Repetition{Code: first.Code, AgeSeconds: uint8(age), WouldDiffer: isChanged || e.isBlocked || e.isCanceled || e.code != 0}
		if idempotencyKey.ArrivalID != 0 {
			_, repetition.IsSameArrival = e.State.FindReceipt(&kv.IdempotencyKey{Fingerprint: idempotencyKey.ArrivalID, Expiry: idempotencyKey.Expiry})
		}
		*effect = Effect{Outcome: kv.Repeated, Output: encodeRepetition(repetition)}
		return true
	}
	if effect.Outcome == kv.Applied && !e.isBlocked && !idempotencyKey.IsCheck {
		receipt := Receipt{uint16(idempotencyKey.ReceivedAt), cmp.Or(e.code, idempotencyKey.Code)}
		if e.receipts = append(e.receipts, NewReceipt{GetMessageID(idempotencyKey), receipt}); idempotencyKey.ArrivalID != 0 {
			e.receipts = append(e.receipts, NewReceipt{GetArrivalID(idempotencyKey), receipt})
		}
		effect.Receipts = e.receipts
	}
	return false
}

// GetKey implements kv.Entry.
func (e *Entry) GetKey() kv.Key { return e.key }

// GetIndex implements kv.Entry.
func (e *Entry) GetIndex() kv.Index { return e.index }

// GetAcknowledgedIndex implements kv.Entry.
func (e *Entry) GetAcknowledgedIndex() kv.Index { return e.State.GetAcknowledgedIndex() }

// GetLastReceiptExpiry implements kv.Entry.
func (e *Entry) GetLastReceiptExpiry() int64 { return e.State.GetLastReceiptExpiry() }

// MakeKey implements kv.Entry.
func (e *Entry) MakeKey(zone kv.ZoneID, suffix uint64) kv.Key {
	return kv.MakeShardKey(zone, e.key.Shard(e.ShardCount), e.ShardCount, suffix)
}

// Get implements kv.Entry.
func (e *Entry) Get(key kv.Key) (value []byte, version kv.Index) {
	if change := e.findChange(key); change != nil {
		return change.Value, e.getVersion(key)
	}
	version, size := e.State.GetVersion(key)
	if version == 0 {
		return nil, 0
	}
	e.readSize += size
	if value = e.State.GetValue(key, version); value == nil {
		e.isIncomplete = true
		return nil, 0
	}
	return key.RemoveHint(value), version
}

// Put implements kv.Entry.
func (e *Entry) Put(key kv.Key, value []byte) {
	if len(value) > kv.MaxValueSize {
		panic(fmt.Sprintf("the evaluator produced %d bytes for key %s, limit %d", len(value), key, kv.MaxValueSize))
	}
	if len(value) == 0 {
		if value = nil; e.getVersion(key) == 0 {
			return
		}
	}
	e.producedSize += kv.KeySize + len(value)
	if change := e.findChange(key); change != nil {
		e.producedSize -= kv.KeySize + len(change.Value)
		change.Value = value
		return
	}
	if e.changes = append(e.changes, kv.Item{Key: key, Value: value}); len(e.changes) > linearSearchLimit {
		if e.positions == nil {
			e.positions = map[kv.Key]int{}
		}
		for position := len(e.positions); position < len(e.changes); position++ {
			e.positions[e.changes[position].Key] = position
		}
	}
}

func (e *Entry) findChange(key kv.Key) *kv.Item {
	if e.positions != nil {
		if position, found := e.positions[key]; found {
			return &e.changes[position]
		}
		return nil
	}
	for position := range e.changes {
		if e.changes[position].Key == key {
			return &e.changes[position]
		}
	}
	return nil
}

// getVersion returns the version of key with the changes so far.
func (e *Entry) getVersion(key kv.Key) kv.Index {
	switch change := e.findChange(key); {
	case change == nil:
		version, _ := e.State.GetVersion(key)
		return version
	case len(change.Value) == 0:
		return 0
	default:
		return e.index
	}
}

package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	valueIDSize  = 8
	registerZone = kv.ZoneID(1)
	// invalidValueID stands for bytes that no client wrote. No history that contains it is linearizable.
	invalidValueID history.ValueID = math.MaxUint64
)

// ErrInexactScan means that a pinned scan returned a state that the shard never had.
var ErrInexactScan = errors.New("pinned scan is not a point-in-time view")

// Scenarios use values above maxCompressibleValueSize to fill logs and links, so those must keep their size in a compressed entry.
const maxCompressibleValueSize = 16 << 10

// makeValue returns the bytes of id. The upper half of an ID is the size of its padding.
func makeValue(id history.ValueID) []byte {
	if id == 0 {
		return nil
	}
	size := valueIDSize + int(id>>32)
	value := bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(id)), size/valueIDSize+1)[:size]
	if size > maxCompressibleValueSize {
		_, _ = rand.NewChaCha8([32]byte(value)).Read(value[valueIDSize:]) // It never fails.
	}
	return value
}

// MakeRegisterHint is a kv.HintMaker. An odd ID is its value's hint.
func MakeRegisterHint(value []byte) []byte {
	if len(value) < valueIDSize || value[valueIDSize-1]%2 == 0 {
		return nil
	}
	return value[:valueIDSize]
}

func parseValue(value []byte) history.ValueID {
	if len(value) == 0 {
		return 0
	}
	if len(value) >= valueIDSize {
		id := history.ValueID(binary.BigEndian.Uint64(value))
		if len(value) == valueIDSize+int(id>>32) && bytes.Equal(value, makeValue(id)) {
			return id
		}
	}
	return invalidValueID
}

// EvaluateRegister outputs the ID of the old value. operation is the new ID, or empty for a read.
func EvaluateRegister(_ kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
	evaluation := kv.Evaluation{Output: binary.BigEndian.AppendUint64(nil, uint64(parseValue(value)))}
	if len(operation) > 0 {
		evaluation.Changed, evaluation.Value = true, makeValue(history.ValueID(binary.BigEndian.Uint64(operation)))
	}
	return evaluation
}

// Registers uses the cluster as a key-value store, and records each key's history.
// Its operations must be called in a task of the front end that they are given.
type Registers struct {
	world *world.World
	// Keys lists the registers whose load is acknowledged.
	Keys            []kv.Key
	initialKeyCount int
	maxPaddingSize  int
	valueCount      uint32
	operations      map[kv.Key][]*history.Operation
	scans           []map[kv.Key]history.ValueID
	// messages lists the acknowledged writes that have a kv.IdempotencyKey.
	messages []kv.Write
}

// NewRegisters returns a workload that starts with keyCount keys in each data shard. The world must
// evaluate with EvaluateRegister.
func NewRegisters(w *world.World, keyCount, maxPaddingSize int) *Registers {
	return &Registers{world: w, initialKeyCount: keyCount, maxPaddingSize: maxPaddingSize, operations: map[kv.Key][]*history.Operation{}}
}

// NewValueID returns an ID that no write has used.
func (r *Registers) NewValueID() history.ValueID {
	r.valueCount++
	return history.ValueID(r.world.Random.IntN(r.maxPaddingSize+1))<<32 | history.ValueID(r.valueCount)
}

func (r *Registers) listKeys(id kv.ShardID) []kv.Key {
	return slices.DeleteFunc(slices.Clone(r.Keys), func(key kv.Key) bool { return key.Shard(r.world.GetShardCount()) != id })
}

func (r *Registers) record(key kv.Key, operation *history.Operation) {
	r.operations[key] = append(r.operations[key], operation)
}

func (r *Registers) complete(f *world.FrontEnd, key kv.Key, operation *history.Operation) {
	operation.Return = r.world.NextSequence()
	r.world.Counts["completed "+string(operation.Kind)]++
	if r.world.IsTracing() {
		r.world.Tracef("node %d: key %s %+v", f.Node, key, *operation)
	}
}

// Read returns nil if the read fails.
func (r *Registers) Read(f *world.FrontEnd, key kv.Key) *history.Operation {
	operation := &history.Operation{Kind: history.Read, Interval: history.Interval{Call: r.world.NextSequence()}}
	results, err := f.Read(context.Background(), key)
	if err != nil {
		r.world.Counts["failed reads"]++
		return nil
	}
	operation.Observed, operation.Version = parseValue(results[0].Value), results[0].Version
	r.record(key, operation)
	r.complete(f, key, operation)
	return operation
}

// write submits the write that performs operations on keys, and reports whether it was acknowledged.
func (r *Registers) write(f *world.FrontEnd, write kv.Write, keys []kv.Key, operations ...*history.Operation) bool {
	for index, operation := range operations {
		operation.Call = r.world.NextSequence()
		r.record(keys[index], operation)
	}
	write.CatalogVersion = kv.AnyCatalog
	result := f.Write(context.Background(), write)[0]
	for index, operation := range operations {
		switch key := keys[index]; {
		case errors.Is(result.Err, kv.ErrOverloaded):
			// The write has had no effect.
			r.operations[key] = slices.DeleteFunc(r.operations[key], func(other *history.Operation) bool { return other == operation })
		case result.Err != nil || result.Outcome == kv.Repeated:
			// A resend is Repeated if its request ID has expired.
			r.world.Counts["writes with an unknown outcome"]++
		default:
			if write.Kind == kv.WriteBatch {
				result.Version, result.Output = result.Items[index].Version, result.Items[index].Output
			}
			if write.Kind == kv.WriteEvaluate || write.Kind == kv.WriteBatch {
				operation.Observed = history.ValueID(binary.BigEndian.Uint64(result.Output))
			}
			operation.IsRejected, operation.Version = result.Outcome == kv.VersionMismatch, result.Version
			r.complete(f, key, operation)
		}
	}
	return result.Err == nil
}

// Swap replaces the value of key at the leader; an id of 0 deletes it.
func (r *Registers) Swap(f *world.FrontEnd, key kv.Key, id history.ValueID) bool {
	write := kv.Write{Kind: kv.WriteEvaluate, Key: key, Data: binary.BigEndian.AppendUint64(nil, uint64(id))}
	return r.write(f, write, []kv.Key{key}, &history.Operation{Kind: history.Swap, New: id})
}

func (r *Registers) compareAndSwap(f *world.FrontEnd, key kv.Key, id history.ValueID) {
	if before := r.Read(f, key); before != nil {
		write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, ExpectedVersion: before.Version, Data: makeValue(id)}
		r.write(f, write, []kv.Key{key}, &history.Operation{Kind: history.CompareAndSwap, Observed: before.Observed, New: id})
	}
}

// load stores keyCount new keys of shard id in one log entry. As in an import, they are used only
// after the acknowledgement, because until then a load may be applied more than once.
func (r *Registers) load(f *world.FrontEnd, id kv.ShardID, keyCount int) bool {
	write := kv.Write{Kind: kv.WriteLoad, Shard: id}
	var keys []kv.Key
	var operations []*history.Operation
	for len(keys) < keyCount {
		var secret kv.HashSecret
		if key := secret.MakeKey(registerZone, binary.BigEndian.AppendUint64(nil, r.world.Random.Uint64())); key.Shard(r.world.GetShardCount()) == id {
			operation := &history.Operation{Kind: history.Store, New: r.NewValueID()}
			keys, operations = append(keys, key), append(operations, operation)
			write.Items = append(write.Items, kv.Item{Key: key, Value: makeValue(operation.New)})
		}
	}
	if !r.write(f, write, keys, operations...) {
		return false
	}
	r.Keys = slices.Insert(r.Keys, r.world.Random.IntN(len(r.Keys)+1), keys...)
	return true
}

// scan pins shard id, and records the scan as a read of each key during the write of the pin.
func (r *Registers) scan(f *world.FrontEnd, id kv.ShardID) {
	ctx, pin := context.Background(), kv.PinID(r.world.Random.Uint64()|1)
	keys, interval := r.listKeys(id), history.Interval{Call: r.world.NextSequence()}
	if f.Write(ctx, kv.Write{Kind: kv.WritePin, Shard: id, Pin: pin})[0].Err != nil {
		return
	}
	interval.Return = r.world.NextSequence()
	scanned := map[kv.Key]history.ValueID{}
	err := f.ScanPinned(ctx, id, pin, registerZone, func(items []kv.Item) error {
		for _, item := range items {
			if slices.Contains(keys, item.Key) {
				scanned[item.Key] = parseValue(item.Value)
			}
		}
		return nil
	})
	if err == nil {
		r.world.Counts["pinned scans"]++
		r.scans = append(r.scans, scanned)
		for _, key := range keys {
			r.record(key, &history.Operation{Kind: history.Read, Interval: interval, Observed: scanned[key]})
		}
	}
}

// Prepare implements Workload.
func (r *Registers) Prepare(f *world.FrontEnd) bool {
	for index := range r.world.GetShardCount() {
		if !r.load(f, kv.ShardID(index+1), r.initialKeyCount) {
			return false
		}
	}
	return true
}

// RunOperation implements Workload.
func (r *Registers) RunOperation(f *world.FrontEnd, isWrite bool) {
	random := r.world.Random
	// The first keys are the busiest.
	key := r.Keys[random.IntN(1+random.IntN(1+random.IntN(len(r.Keys))))]
	if !isWrite && random.IntN(3) == 0 {
		r.readAfterPause(f, key)
		return
	}
	if !isWrite {
		r.Read(f, key)
		return
	}
	id := event.Choose(random, r.NewValueID(), r.NewValueID(), r.NewValueID(), 0)
	switch choice, shardID := random.IntN(16), key.Shard(r.world.GetShardCount()); {
	case choice == 0:
		r.scan(f, shardID)
	case choice == 1:
		r.load(f, shardID, 1+random.IntN(3))
	case choice == 2:
		r.write(f, kv.Write{Kind: kv.WriteEvaluate, Key: key}, []kv.Key{key}, &history.Operation{Kind: history.Read})
	case choice < 6:
		r.compareAndSwap(f, key, id)
	case choice == 6:
		r.swapBatch(f, shardID, 2+random.IntN(3))
	case choice < 9:
		r.Repeat(f)
	case choice < 12:
		r.SwapOnce(f, key, id, r.world.DrawDuration(30*time.Second))
	default:
		r.Swap(f, key, id)
	}
}

// Probe implements Workload.
func (r *Registers) Probe(f *world.FrontEnd) bool {
	for _, key := range r.Keys {
		if r.Read(f, key) == nil {
			return false
		}
	}
	for index := range r.world.GetShardCount() {
		if keys := r.listKeys(kv.ShardID(index + 1)); len(keys) > 0 && !r.Swap(f, keys[0], r.NewValueID()) {
			return false
		}
	}
	return true
}

// Check implements Workload.
func (r *Registers) Check() error {
	versions := map[history.ValueID]kv.Index{}
	for _, key := range r.Keys {
		if err := history.CheckRegister(r.operations[key]); err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
		for _, operation := range r.operations[key] {
			if operation.Version != 0 && operation.Kind == history.Read {
				versions[operation.Observed] = operation.Version
			} else if operation.Version != 0 && !operation.IsRejected {
				versions[operation.New] = operation.Version
			}
		}
	}
	for _, scanned := range r.scans {
		if err := r.checkScan(scanned, versions); err != nil {
			return err
		}
	}
	return nil
}

// checkScan verifies that no scanned value was overwritten before another scanned value was written.
func (r *Registers) checkScan(scanned map[kv.Key]history.ValueID, versions map[history.ValueID]kv.Index) error {
	var newest kv.Index
	for _, id := range scanned {
		newest = max(newest, versions[id])
	}
	for _, key := range r.Keys {
		version := versions[scanned[key]]
		for _, operation := range r.operations[key] {
			if version != 0 && version < operation.Version && operation.Version <= newest {
				return fmt.Errorf("%w: it has version %d of another key, but version %d and not %d of key %s", ErrInexactScan, newest, version, operation.Version, key)
			}
		}
	}
	return nil
}

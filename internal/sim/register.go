package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/sim/event"
	"github.com/stripedns/stripedns/internal/sim/history"
	"github.com/stripedns/stripedns/internal/sim/world"
)

const (
	registerZone model.ZoneID = 1
	valueIDSize               = 8
	// invalidValueID stands for bytes that no client wrote. No history that contains it is linearizable.
	invalidValueID history.ValueID = math.MaxUint64
)

// ErrInexactScan means that a pinned scan returned a state that the shard never had.
var ErrInexactScan = errors.New("pinned scan is not a point-in-time view")

// makeValue returns the bytes of id. The upper half of an ID is the size of its padding.
func makeValue(id history.ValueID) []byte {
	if id == 0 {
		return nil
	}
	size := valueIDSize + int(id>>32)
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(id)), size/valueIDSize+1)[:size]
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

// evaluateRegister outputs the ID of the old value. operation is the new ID, or empty for a read.
func evaluateRegister(value []byte, _ model.Index, operation []byte) model.Evaluation {
	evaluation := model.Evaluation{Output: binary.BigEndian.AppendUint64(nil, uint64(parseValue(value)))}
	if len(operation) > 0 {
		evaluation.Changed, evaluation.Value = true, makeValue(history.ValueID(binary.BigEndian.Uint64(operation)))
	}
	return evaluation
}

// registerWorkload uses the cluster as a key-value store, and records each key's history.
// Its operations must be called in a task of the front end that they are given.
type registerWorkload struct {
	world          *world.World
	keys           []model.Key
	maxPaddingSize int
	valueCount     uint32
	operations     map[model.Key][]*history.Operation
	scans          []map[model.Key]history.ValueID
}

func newRegisterWorkload(w *world.World, keyCount, maxPaddingSize int) *registerWorkload {
	r := &registerWorkload{world: w, maxPaddingSize: maxPaddingSize, operations: map[model.Key][]*history.Operation{}}
	var secret model.HashSecret
	for range keyCount {
		r.keys = append(r.keys, secret.MakeKey(registerZone, binary.BigEndian.AppendUint64(nil, w.Random.Uint64())))
	}
	return r
}

func (r *registerWorkload) newValueID() history.ValueID {
	r.valueCount++
	return history.ValueID(r.world.Random.IntN(r.maxPaddingSize+1))<<32 | history.ValueID(r.valueCount)
}

func (r *registerWorkload) listKeys(id model.ShardID) []model.Key {
	return slices.DeleteFunc(slices.Clone(r.keys), func(key model.Key) bool { return key.Shard(r.world.GetShardCount()) != id })
}

func (r *registerWorkload) record(key model.Key, operation *history.Operation) {
	r.operations[key] = append(r.operations[key], operation)
}

func (r *registerWorkload) complete(f *world.FrontEnd, key model.Key, operation *history.Operation) {
	operation.Return = r.world.NextSequence()
	r.world.Counts["completed "+string(operation.Kind)]++
	if r.world.IsTracing() {
		r.world.Tracef("node %d: key %s %+v", f.Node, key, *operation)
	}
}

// read returns nil if the read fails.
func (r *registerWorkload) read(f *world.FrontEnd, key model.Key) *history.Operation {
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
func (r *registerWorkload) write(f *world.FrontEnd, write model.Write, keys []model.Key, operations ...*history.Operation) bool {
	for index, operation := range operations {
		operation.Call = r.world.NextSequence()
		r.record(keys[index], operation)
	}
	write.CatalogVersion = model.AnyCatalog
	result := f.Write(context.Background(), write)[0]
	for index, operation := range operations {
		switch key := keys[index]; {
		case errors.Is(result.Err, model.ErrOverloaded):
			// The write has had no effect.
			r.operations[key] = slices.DeleteFunc(r.operations[key], func(other *history.Operation) bool { return other == operation })
		case result.Err != nil:
			r.world.Counts["writes with an unknown outcome"]++
		default:
			if write.Kind == model.WriteEvaluate {
				operation.Observed = history.ValueID(binary.BigEndian.Uint64(result.Output))
			}
			operation.IsRejected, operation.Version = result.Outcome == model.VersionMismatch, result.Version
			r.complete(f, key, operation)
		}
	}
	return result.Err == nil
}

// swap replaces the value of key at the leader; an id of 0 deletes it.
func (r *registerWorkload) swap(f *world.FrontEnd, key model.Key, id history.ValueID) bool {
	write := model.Write{Kind: model.WriteEvaluate, Key: key, Data: binary.BigEndian.AppendUint64(nil, uint64(id))}
	return r.write(f, write, []model.Key{key}, &history.Operation{Kind: history.Swap, New: id})
}

func (r *registerWorkload) compareAndSwap(f *world.FrontEnd, key model.Key, id history.ValueID) {
	if before := r.read(f, key); before != nil {
		write := model.Write{Kind: model.WriteCompareAndSwap, Key: key, ExpectedVersion: before.Version, Data: makeValue(id)}
		r.write(f, write, []model.Key{key}, &history.Operation{Kind: history.CompareAndSwap, Observed: before.Observed, New: id})
	}
}

// load stores keys, which belong to one shard, in one log entry.
func (r *registerWorkload) load(f *world.FrontEnd, keys []model.Key) bool {
	write := model.Write{Kind: model.WriteLoad, Shard: keys[0].Shard(r.world.GetShardCount())}
	operations := make([]*history.Operation, len(keys))
	for index, key := range keys {
		operations[index] = &history.Operation{Kind: history.Store, New: r.newValueID()}
		write.Items = append(write.Items, model.Item{Key: key, Value: makeValue(operations[index].New)})
	}
	return r.write(f, write, keys, operations...)
}

// scan pins shard id, and records the scan as a read of each key during the write of the pin.
func (r *registerWorkload) scan(f *world.FrontEnd, id model.ShardID) {
	ctx, pin := context.Background(), model.PinID(r.world.Random.Uint64()|1)
	interval := history.Interval{Call: r.world.NextSequence()}
	if f.Write(ctx, model.Write{Kind: model.WritePin, Shard: id, Pin: pin})[0].Err != nil {
		return
	}
	interval.Return = r.world.NextSequence()
	scanned := map[model.Key]history.ValueID{}
	err := f.ScanPinned(ctx, id, pin, registerZone, func(items []model.Item) error {
		for _, item := range items {
			scanned[item.Key] = parseValue(item.Value)
		}
		return nil
	})
	if err == nil {
		r.world.Counts["pinned scans"]++
		r.scans = append(r.scans, scanned)
		for _, key := range r.listKeys(id) {
			r.record(key, &history.Operation{Kind: history.Read, Interval: interval, Observed: scanned[key]})
		}
	}
}

func (r *registerWorkload) prepare(f *world.FrontEnd) bool {
	for index := range r.world.GetShardCount() {
		for keys := range slices.Chunk(r.listKeys(model.ShardID(index+1)), 8) {
			if !r.load(f, keys) {
				return false
			}
		}
	}
	return true
}

func (r *registerWorkload) runOperation(f *world.FrontEnd, isWrite bool) {
	random := r.world.Random
	// The first keys are the busiest.
	key := r.keys[random.IntN(1+random.IntN(1+random.IntN(len(r.keys))))]
	if !isWrite {
		r.read(f, key)
		return
	}
	id := event.Choose(random, r.newValueID(), r.newValueID(), r.newValueID(), 0)
	switch choice, shardID := random.IntN(16), key.Shard(r.world.GetShardCount()); {
	case choice == 0:
		r.scan(f, shardID)
	case choice == 1:
		keys := r.listKeys(shardID)
		r.load(f, keys[random.IntN(len(keys)):])
	case choice == 2:
		r.write(f, model.Write{Kind: model.WriteEvaluate, Key: key}, []model.Key{key}, &history.Operation{Kind: history.Read})
	case choice < 6:
		r.compareAndSwap(f, key, id)
	default:
		r.swap(f, key, id)
	}
}

func (r *registerWorkload) probe(f *world.FrontEnd) bool {
	for _, key := range r.keys {
		if r.read(f, key) == nil {
			return false
		}
	}
	for index := range r.world.GetShardCount() {
		if keys := r.listKeys(model.ShardID(index + 1)); len(keys) > 0 && !r.swap(f, keys[0], r.newValueID()) {
			return false
		}
	}
	return true
}

func (r *registerWorkload) check() error {
	versions := map[history.ValueID]model.Index{}
	for _, key := range r.keys {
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
func (r *registerWorkload) checkScan(scanned map[model.Key]history.ValueID, versions map[history.ValueID]model.Index) error {
	var newest model.Index
	for _, id := range scanned {
		newest = max(newest, versions[id])
	}
	for _, key := range r.keys {
		version := versions[scanned[key]]
		for _, operation := range r.operations[key] {
			if version != 0 && version < operation.Version && operation.Version <= newest {
				return fmt.Errorf("%w: it has version %d of another key, but version %d and not %d of key %s", ErrInexactScan, newest, version, operation.Version, key)
			}
		}
	}
	return nil
}

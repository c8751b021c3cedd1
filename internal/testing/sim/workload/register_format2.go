package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// ErrAppliedTwice means that a copy of an acknowledged message was applied.
var ErrAppliedTwice = errors.New("a message was applied twice")

func (r *Registers) makeMessage(key kv.Key, id history.ValueID, lifetime time.Duration) kv.Write {
	now := r.world.Now()
	return kv.Write{
		Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: key, Data: binary.BigEndian.AppendUint64(nil, uint64(id)),
		IdempotencyKey: kv.IdempotencyKey{Fingerprint: r.world.Random.Uint64(), Expiry: int64((now+lifetime)/time.Second) + 1, ReceivedAt: int64(now / time.Second)},
	}
}

// SwapOnce is Swap for a signed message that is valid for lifetime. Repeat sends copies of it.
func (r *Registers) SwapOnce(f *world.FrontEnd, key kv.Key, id history.ValueID, lifetime time.Duration) bool {
	write := r.makeMessage(key, id, lifetime)
	isAcknowledged := r.write(f, write, []kv.Key{key}, &history.Operation{Kind: history.Swap, New: id})
	if isAcknowledged {
		r.messages = append(r.messages, write)
	}
	return isAcknowledged
}

// SwapJointly is SwapOnce for count messages with the same content, which one write of shard applies.
// Each message expires in another second.
func (r *Registers) SwapJointly(f *world.FrontEnd, shard kv.ShardID, key kv.Key, lifetime time.Duration, count int) bool {
	id, messages, write := r.NewValueID(), make([]kv.Write, count), kv.Write{Kind: kv.WriteBatch, Shard: shard}
	for index := range messages {
		messages[index] = r.makeMessage(key, id, lifetime+time.Duration(index)*time.Second)
		write.JoinedIdempotencyKeys = append(write.JoinedIdempotencyKeys, messages[index].IdempotencyKey)
	}
	write.Items = []kv.Item{{Key: key, Value: messages[0].Data}}
	isAcknowledged := r.write(f, write, []kv.Key{key}, &history.Operation{Kind: history.Swap, New: id})
	if isAcknowledged {
		r.messages = append(r.messages, messages...)
	}
	return isAcknowledged
}

// Repeat sends a copy of a random acknowledged message, expired or not, and reports whether the
// shard has recognized it.
func (r *Registers) Repeat(f *world.FrontEnd) bool {
	if len(r.messages) == 0 {
		return false
	}
	write := r.messages[r.world.Random.IntN(len(r.messages))]
	switch result := f.Write(context.Background(), write)[0]; {
	case result.Err != nil:
		return false
	case result.Outcome != kv.Repeated:
		r.world.Fail(fmt.Errorf("%w: key %s, %+v", ErrAppliedTwice, write.Key, write.IdempotencyKey))
	}
	r.world.Counts["recognized copies of messages"]++
	return true
}

// swapBatch replaces the values of up to count keys of shard id in one write.
func (r *Registers) swapBatch(f *world.FrontEnd, id kv.ShardID, count int) {
	keys := r.listKeys(id)
	r.world.Random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	keys = slices.Clip(keys[:min(count, len(keys))])
	write := kv.Write{Kind: kv.WriteBatch, Shard: id, IsAtomic: true}
	var operations []*history.Operation
	for _, key := range keys {
		operation := &history.Operation{Kind: history.Swap}
		if r.world.Random.IntN(4) > 0 {
			operation.New = r.NewValueID()
		}
		operations = append(operations, operation)
		write.Items = append(write.Items, kv.Item{Key: key, Value: binary.BigEndian.AppendUint64(nil, uint64(operation.New))})
	}
	r.write(f, write, keys, operations...)
}

package transaction

import (
	"context"
	"slices"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func FuzzEvaluate(f *testing.F) {
	ref := transactionRef{id: kv.RequestID{1}}
	apply, resolve := EncodeApply([]byte{9}), append(ref.appendTo([]byte{operationResolve}), 1)
	key := kv.FirstKey(kv.TransactionZone).WithSuffix(1)
	owner := &Owner{statusKey: key, sequence: 1}
	acquire, record := encodeAcquire(
		owner,
		lockExclusive,
		apply,
		nil,
	), (&participant{owner: *owner, phase: phasePending, keys: []kv.Key{key}}).encode()
	// evaluate returns nil if the store refuses value, which it must do exactly for the tag of a hint.
	evaluate := func(t testing.TB, value, operation []byte) []byte {
		store := kvtest.NewStore(1, testEvaluator.Evaluate)
		err := store.Write(context.Background(), kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, Data: value})[0].Err
		if (err != nil) != kv.HasHintTag(value) {
			t.Fatalf("storing the value %x: error %v, expected one exactly for the tag %d", value, err, kv.TagHinted)
		}
		if err != nil {
			return nil
		}
		store.Write(context.Background(), kv.Write{Kind: kv.WriteEvaluate, Key: key, Data: operation})
		results, _ := store.Read(context.Background(), key)
		return results[0].Value
	}
	stripe := evaluate(f, nil, apply)
	status := slices.Concat([]byte{byte(kv.TagStatus), recordFormat, byte(phasePending)}, make([]byte, statusHeaderSize-3+kv.KeySize))
	held := slices.Concat(ref.appendTo([]byte{byte(kv.TagIntent), recordFormat}), []byte{1}, make([]byte, 8+4), stripe)
	for _, value := range [][]byte{nil, stripe, held, evaluate(f, stripe, acquire), status, record} {
		for _, operation := range [][]byte{
			apply, resolve, acquire, encodeRelease(owner, true),
			encodeOwned(operationJoin, owner, 0, record), encodeOwned(operationAbort, owner, 0, nil),
			encodeAcquire(owner, lockExclusive, nil, nil), encodeAcquire(owner, lockShared, []byte{OperationReserve, 2}, nil),
		} {
			f.Add(value, operation)
		}
	}
	f.Fuzz(func(t *testing.T, value, operation []byte) {
		_ = new(Snapshot).Add(kv.Item{Value: value})
		stored := evaluate(t, value, operation)
		if !IsIntent(value) && IsIntent(stored) && operation[0] == operationAcquire {
			if oldValue, err := GetOldValue(stored); err != nil || string(oldValue) != string(value) {
				t.Fatalf("the lock %x (%v) does not hold the old value", stored, err)
			}
		}
	})
}

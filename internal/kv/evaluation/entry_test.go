package evaluation_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const shard = 1

var counterKey = kv.MakeShardKey(9, shard, 1, 0)

func makeKey(zone kv.ZoneID, suffix int) kv.Key {
	return kv.MakeShardKey(zone, shard, 1, uint64(suffix))
}

// evaluate appends operation to the value, and one byte to counterKey. Two operations do otherwise.
func evaluate(entry kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
	switch string(operation) {
	case "cancel":
		return kv.Evaluation{CancelsWrite: true, Output: operation}
	case "blocked":
		return kv.Evaluation{IsBlocked: true}
	}
	counter, _ := entry.Get(counterKey)
	entry.Put(counterKey, append(bytes.Clone(counter), 1))
	return kv.Evaluation{Changed: true, Value: append(bytes.Clone(value), operation...), Output: []byte{byte(len(counter))}, Code: 7}
}

func makeBatch(operations ...[]byte) kv.Write {
	write := kv.Write{Kind: kv.WriteBatch, Shard: shard}
	for index, operation := range operations {
		write.Items = append(write.Items, kv.Item{Key: makeKey(1, index), Value: operation})
	}
	return write
}

func TestItemsOfABatchSeeEarlierOnes(t *testing.T) {
	store, write := kvtest.NewStore(1, evaluate), makeBatch(bytes.Fields(bytes.Repeat([]byte("a "), 20))...)
	write.Items = append(write.Items, kv.Item{Key: makeKey(1, 0), Value: []byte("b")})
	result := store.Write(t.Context(), write)[0]
	require.Len(t, result.Items, 21)
	require.Equal(t, kv.ItemResult{Version: 1, Output: []byte{20}}, result.Items[20])
	stored, err := store.Read(t.Context(), makeKey(1, 0), counterKey)
	require.NoError(t, err)
	require.Equal(t, "ab", string(stored[0].Value))
	require.Len(t, stored[1].Value, 21)
}

func TestCanceledAndOversizedBatchesStoreNothing(t *testing.T) {
	store, large := kvtest.NewStore(1, evaluate), make([]byte, kv.MaxValueSize/2)
	result := store.Write(t.Context(), makeBatch([]byte("a"), []byte("cancel")))[0]
	require.Equal(t, kv.Canceled, result.Outcome)
	require.Equal(t, []kv.ItemResult{{Output: []byte{0}}, {Output: []byte("cancel")}}, result.Items)

	oversized := makeBatch(large, large, large)
	oversized.IsAtomic = true
	require.Equal(t, kv.TooLarge, store.Write(t.Context(), oversized)[0].Outcome)
	require.Empty(t, append(store.ListItems(1), store.ListItems(9)...))

	oversized.IsAtomic = false
	require.Len(t, store.Write(t.Context(), oversized)[0].Items, 2)
	require.Len(t, store.ListItems(1), 2)
}

func TestOnlyAFinalEvaluationStoresAReceipt(t *testing.T) {
	store, idempotencyKey := kvtest.NewStore(1, evaluate), kv.IdempotencyKey{Fingerprint: 5, Expiry: 400, ReceivedAt: 100}
	write := func(operation string, idempotencyKey kv.IdempotencyKey) kv.WriteResult {
		return store.Write(t.Context(), kv.Write{Kind: kv.WriteEvaluate, Key: makeKey(1, 0), Data: []byte(operation), IdempotencyKey: idempotencyKey})[0]
	}
	check := idempotencyKey
	check.IsCheck = true
	require.Equal(t, kv.Applied, write("blocked", idempotencyKey).Outcome)
	require.Equal(t, kv.Canceled, write("cancel", idempotencyKey).Outcome)
	require.Equal(t, kv.Applied, write("a", check).Outcome)
	require.Equal(t, kv.Applied, write("b", idempotencyKey).Outcome)
	idempotencyKey.ReceivedAt += 4
	result := write("c", idempotencyKey)
	require.Equal(t, kv.Repeated, result.Outcome)
	require.Equal(t, kv.Repetition{Code: 7, AgeSeconds: 4, WouldDiffer: true}, result.Repetition)
	require.Equal(t, "ab", string(store.ListItems(1)[0].Value))
}

func TestPublicationMakesOnlyItsScopeStale(t *testing.T) {
	store := kvtest.NewStore(1, evaluate)
	publish := func(version kv.CatalogVersion, scope *kv.CatalogScope) {
		store.Write(t.Context(), kv.Write{Kind: kv.WritePublish, Shard: shard, CatalogVersion: version, Scope: scope})
	}
	getOutcome := func(zone kv.ZoneID, version kv.CatalogVersion) kv.Outcome {
		return store.Write(t.Context(), kv.Write{Kind: kv.WriteEvaluate, Key: makeKey(zone, 0), CatalogVersion: version})[0].Outcome
	}
	publish(3, nil)
	publish(5, &kv.CatalogScope{Since: 3, Zones: []kv.ZoneID{1}})
	require.Equal(t, kv.StaleCatalog, getOutcome(1, 4))
	require.Equal(t, kv.Applied, getOutcome(1, 5))
	require.Equal(t, kv.Applied, getOutcome(2, 3))
	require.Equal(t, kv.StaleCatalog, getOutcome(2, 2))
	// Version 6 is missing, and may have changed any zone.
	publish(8, &kv.CatalogScope{Since: 6, Zones: []kv.ZoneID{1}})
	require.Equal(t, kv.StaleCatalog, getOutcome(2, 5))
}

package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// A transaction that precedes the conversion may be acknowledged although the journals have only its locks.
func TestTransactionWithoutACommitHoldsItsZoneUntilItIsFinished(t *testing.T) {
	key, id := kv.FirstKey(100), kv.RequestID{1}
	events := []Event{
		{Kind: Lock, Key: key, Transaction: id, Shard: 1, Position: 1, Instant: 2},
		{Kind: Change, Key: key, Shard: 2, Position: 1, Instant: 2},
		{Kind: Change, Key: key, Transaction: id, Shard: 2, Position: 2, Instant: 4},
		{Kind: Release, Key: key, Transaction: id, Shard: 2, Position: 3, Instant: 4},
	}
	for count := range events {
		published, _ := Select(events[:count+1])
		require.Empty(t, published, "%d events", count+1)
	}
	events[0].IsFinished = true
	published, _ := Select(events)
	require.Equal(t, events, published)
}

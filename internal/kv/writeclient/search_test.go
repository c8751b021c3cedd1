package writeclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// The leader, server 2, is silent for a second, in which a write starts every 10 ms.
func TestWritesOfAShardShareTheSearchForItsLeader(t *testing.T) {
	const writeCount, gap = 100, 10 * time.Millisecond
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Acknowledged, Applied: 10, Result: shard.Result{Outcome: kv.Applied}})
	for range writeCount {
		f.now += gap
		f.forwarder.Tick(f.now)
		f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1), IdempotencyKey: kv.IdempotencyKey{Expiry: 1}}, func(kv.WriteResult) {})
	}
	searches := slices.DeleteFunc(f.sent, func(request sentRequest) bool { return request.to == 2 })
	require.NotEmpty(t, searches)
	require.LessOrEqual(t, len(searches), kv.ParityFragments*int(writeCount*gap/firstResendDelay))

	f.sent = []sentRequest{{4, searches[0].Request}}
	f.respond(shard.Response{Kind: shard.Leading, Leader: 4, Applied: 11})
	redirectedIDs := map[kv.RequestID]bool{}
	for _, request := range f.sent[1:] {
		require.EqualValues(t, 4, request.to)
		redirectedIDs[request.ID] = true
	}
	require.Len(t, redirectedIDs, writeCount)
}

// Servers 2 and 4 both take themselves for the leader, and confirm each copy of a write that they cannot commit.
func TestTwoLeadersCauseBoundedResends(t *testing.T) {
	const writeCount, maxRequestCount = 10, 1000
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Acknowledged, Applied: 10, Result: shard.Result{Outcome: kv.Applied}})
	f.sent = nil
	for range writeCount {
		f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1)}, func(kv.WriteResult) {})
	}
	f.sent = slices.Insert(f.sent, 1, sentRequest{4, f.sent[0].Request})
	for requestCount := 0; len(f.sent) > 0; requestCount++ {
		require.Less(t, requestCount, maxRequestCount)
		request := f.sent[0]
		f.sent = f.sent[1:]
		response := shard.Response{ID: request.ID, Kind: shard.Leading, Leader: request.to, Applied: 10}
		require.NoError(t, f.forwarder.Receive(f.now, request.to, response.Encode()))
	}
}

package writeclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// A leader acknowledges each write 1.5 s after its first copy has arrived. The first copy of every hundredth write is lost.
func TestWritesInTheQueueOfASlowLeaderAreNotResent(t *testing.T) {
	const latency, gap, writeCount = 1500 * time.Millisecond, 10 * time.Millisecond, 2000
	// Until its first acknowledgement the leader counts as silent.
	const warmUpCount = 200
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	leader, copyCounts, dueAt := f.getLast().to, map[kv.RequestID]int{}, map[time.Duration][]kv.RequestID{}
	var requestCount, successCount int
	for step := 0; step < writeCount || f.forwarder.GetDeadline() < time.Hour; step, f.now = step+1, f.now+gap {
		if step < writeCount {
			write := kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1), IdempotencyKey: kv.IdempotencyKey{Expiry: 1}}
			f.forwarder.Submit(f.now, write, func(result kv.WriteResult) {
				require.NoError(t, result.Err)
				successCount++
			})
		}
		if f.forwarder.Tick(f.now); step == warmUpCount {
			requestCount = 0
		}
		for _, request := range f.sent {
			if requestCount++; request.to == leader && request.Write != nil {
				copyCounts[request.ID]++
				if isLost := copyCounts[request.ID] == 1 && len(copyCounts)%100 == 0; !isLost {
					dueAt[f.now+latency] = append(dueAt[f.now+latency], request.ID)
				}
			}
		}
		f.sent = nil
		for _, id := range dueAt[f.now] {
			response := shard.Response{ID: id, Kind: shard.Acknowledged, Applied: 10, Result: shard.Result{Outcome: kv.Applied}}
			require.NoError(t, f.forwarder.Receive(f.now, leader, response.Encode()))
		}
	}
	t.Logf("%.2f requests for each write", float64(requestCount)/(writeCount-warmUpCount))
	require.Equal(t, writeCount, successCount)
	require.Less(t, requestCount, (writeCount-warmUpCount)*11/10)
}

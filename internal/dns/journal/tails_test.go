package journal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// No resumption arrives for 2 s. A counter is read shortly before the next one, whose timestamps still date the earlier events.
func TestTimestampsDateTheEventsBetweenTwoResumptions(t *testing.T) {
	orderer, journals, start := NewOrderer(PauseOptions{}), &Journals{}, time.Unix(1000, 0)
	addTail := func(offset time.Duration, tail kv.JournalTail) {
		orderer.pauser.tails.addTail(journals, 1, kv.ParseJournalTail(tail.Encode()), moment{}, start.Add(offset))
	}
	requireOffsets := func(expected map[kv.Index]time.Duration) {
		for version, offset := range expected {
			require.Equal(t, start.Add(offset), orderer.GetEarliestTime(&Event{Shard: 1, Version: version}), "version %d", version)
		}
	}
	addTail(0, kv.JournalTail{Version: 10})
	addTail(1900*time.Millisecond, kv.JournalTail{Version: 40})
	addTail(2*time.Second, kv.JournalTail{
		Version: 41, Timestamps: []kv.AcknowledgementAge{{Index: 20, Age: 1500 * time.Millisecond}, {Index: 30, Age: time.Second}},
	})
	require.Zero(t, orderer.GetEarliestTime(&Event{Shard: 1, Version: 10}))
	requireOffsets(map[kv.Index]time.Duration{
		11: 0, 19: 0, 20: 500 * time.Millisecond, 30: time.Second, 40: time.Second, 41: 1900 * time.Millisecond, 42: 2 * time.Second,
	})

	// The log has become shorter after a loss of data.
	addTail(3*time.Second, kv.JournalTail{Version: 15})
	requireOffsets(map[kv.Index]time.Duration{16: 3 * time.Second, 42: 3 * time.Second})
}

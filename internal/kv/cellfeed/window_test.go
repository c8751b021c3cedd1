package cellfeed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// returnResult is what runReturn has measured in virtual time, from the return on.
type returnResult struct {
	// maxLag is the longest time until every quorum has reported a value, and maxQueueDelay the longest wait for the link.
	maxLag, maxQueueDelay time.Duration
	// duration ends when no member lacks more than the last entry, and is 0 if that never happens.
	duration time.Duration
}

// runReturn streams 100 KB/s of 3 shards to 18 cells over a link of 15 MB/s. Two members of each cell are paused for the first 30 s.
func runReturn(t *testing.T, entryInterval time.Duration) (result returnResult) {
	const returnAt, endAt, timePerByte, roundTrip = 30 * time.Second, 120 * time.Second, time.Second / 15e6, 2 * time.Millisecond
	type delivery struct {
		at     time.Duration
		from   kv.ServerID
		report cellwire.Held
	}
	type stream struct {
		server kv.ServerID
		shard  kv.ShardID
	}
	var (
		now, linkFreeAt time.Duration
		deliveries      []delivery
		feeds           []*Feed
	)
	isPaused := func(server kv.ServerID) bool { return (server-1)%kv.GroupSize >= kv.Quorum }
	tuning, groups, asOf := GetDefaultTuning(), makeTestGroups(18), map[stream]kv.Index{}
	sender := NewSender(&tuning, func(to kv.ServerID, payload []byte) {
		if now > returnAt {
			result.maxQueueDelay = max(result.maxQueueDelay, linkFreeAt-now)
		}
		linkFreeAt = max(linkFreeAt, now) + time.Duration(len(payload))*timePerByte
		messages, err := cellwire.Decode(payload)
		require.NoError(t, err)
		for _, message := range messages {
			key := stream{to, message.GetLog().Shard}
			if values, isValues := message.(*cellwire.Values); isValues && values.After <= max(asOf[key], testStart) {
				asOf[key] = max(asOf[key], values.Last.Index)
			}
			d := delivery{linkFreeAt + roundTrip, to, cellwire.Held{Log: message.GetLog(), Nonce: 1, AsOf: max(asOf[key], testStart), Echo: now}}
			if isPaused(to) && now > time.Second {
				d.at = max(d.at, returnAt)
			}
			deliveries = append(deliveries, d)
		}
	})
	for shard := range kv.ShardID(3) {
		buffer := &Buffer{}
		buffer.Reset(kv.Position{Term: testTerm, Index: testStart}, groups)
		start := Start{Log: cellwire.Log{Shard: shard + 1}, Term: testTerm, Index: testStart, State: State{Groups: groups}}
		feeds = append(feeds, sender.NewFeed(buffer, start, kv.CellPlan{Groups: groups}))
	}
	key := kv.FirstKey(2)
	value := erasure.Seal(key, 1, make([]byte, 100e3*entryInterval/time.Second))
	for now = roundTrip; now < endAt && result.duration == 0; now += roundTrip {
		deliveries = slices.DeleteFunc(deliveries, func(d delivery) bool {
			if d.at <= now {
				feeds[d.report.Shard-1].HandleHeld(now, d.from, &d.report)
			}
			return d.at <= now
		})
		isCurrent := now > returnAt
		for _, f := range feeds {
			if index := f.last + 1; now%entryInterval == 0 {
				f.AddProposed(Entry{Index: index})
				f.SetCommitted(index)
				f.buffer.AddApplied(now, kv.Position{Term: testTerm, Index: index}, groups, []kv.KeyedRecord{{Key: key, Record: kv.Record{Kind: kv.Full, Version: 1, Data: value}}})
				f.SetStable(index, 0)
			}
			if streamed := f.GetStreamedIndex(); streamed < f.stable && now > returnAt {
				result.maxLag = max(result.maxLag, now-f.buffer.getEntry(streamed+1).addedAt)
			}
			isCurrent = isCurrent && !slices.ContainsFunc(f.members, func(m *member) bool { return m.asOf+1 < f.stable })
		}
		if isCurrent {
			result.duration = now - returnAt
		}
		sender.Flush(now)
	}
	return result
}

func TestBacklogOfReturnedMembersDelaysNoQuorum(t *testing.T) {
	// Only the entries of the longer interval exceed smallChunkSize.
	for _, entryInterval := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		result := runReturn(t, entryInterval)
		t.Logf("%v: %+v", entryInterval, result)
		require.Less(t, result.maxLag, 300*time.Millisecond)
		require.Less(t, result.maxQueueDelay, 150*time.Millisecond)
		require.Positive(t, result.duration)
	}
}

func TestFillingOrSilentMemberReplacesNoOther(t *testing.T) {
	f, now := newTestFeed(firstGroup), time.Minute
	members := f.gates[0].members
	listSpares := func() (slots []kv.Slot) {
		f.markSpareMembers(now)
		for _, m := range members {
			if m.isSpare {
				slots = append(slots, m.slot)
			}
		}
		return slots
	}
	for slot, m := range members {
		m.asOf = testStart + kv.Index(slot)
	}
	require.Equal(t, []kv.Slot{0, 1}, listSpares())
	f.HandleHeld(now, members[4].server, &cellwire.Held{Log: f.log, AsOf: testStart + 4, IsFilling: true})
	require.Equal(t, []kv.Slot{0}, listSpares())
	members[3].peer.unansweredSince = 0
	require.Empty(t, listSpares())
}

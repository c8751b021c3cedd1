package cellfeed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// importResult is what runImport has measured in virtual time.
type importResult struct {
	// usedShare is the part of the time in which the leader's link was sending, and maxQueueDelay the longest wait for it.
	usedShare     float64
	maxQueueDelay time.Duration
}

// runImport streams large entries to 18 cells for 20 s over a link of 15 MB/s. getDelay returns the further time until a member's
// report of a payload of that size arrives.
func runImport(t *testing.T, getDelay func(kv.ServerID, int) time.Duration) (result importResult) {
	const duration, timePerByte = 20 * time.Second, time.Second / 15e6
	type delivery struct {
		at     time.Duration
		from   kv.ServerID
		report cellwire.Held
	}
	var (
		now, linkFreeAt, usedTime time.Duration
		deliveries                []delivery
	)
	groups := makeTestGroups(18)
	f, asOf := newTestFeed(groups...), map[kv.ServerID]kv.Index{}
	f.sender.send = func(to kv.ServerID, payload []byte) {
		sendTime := time.Duration(len(payload)) * timePerByte
		result.maxQueueDelay, linkFreeAt, usedTime = max(result.maxQueueDelay, linkFreeAt-now), max(linkFreeAt, now)+sendTime, usedTime+sendTime
		messages, err := cellwire.Decode(payload)
		require.NoError(t, err)
		for _, message := range messages {
			if values, isValues := message.(*cellwire.Values); isValues && values.After <= max(asOf[to], testStart) {
				asOf[to] = max(asOf[to], values.Last.Index)
			}
		}
		report := cellwire.Held{Log: f.log, Nonce: 1, AsOf: max(asOf[to], testStart), Echo: now}
		deliveries = append(deliveries, delivery{linkFreeAt + getDelay(to, len(payload)), to, report})
	}
	key := kv.FirstKey(2)
	records := []kv.KeyedRecord{{Key: key, Record: kv.Record{Kind: kv.Full, Version: 1, Data: erasure.Seal(key, 1, make([]byte, 160<<10))}}}
	for now = time.Millisecond; now < duration; now += time.Millisecond {
		deliveries = slices.DeleteFunc(deliveries, func(d delivery) bool {
			if d.at <= now {
				f.HandleHeld(now, d.from, &d.report)
			}
			return d.at <= now
		})
		if index := f.last + 1; f.GetAllowance() > 0 {
			f.AddProposed(Entry{Index: index})
			f.SetCommitted(index)
			f.buffer.AddApplied(now, kv.Position{Term: testTerm, Index: index}, groups, records)
			f.SetStable(index, 0)
		}
		f.sender.Flush(now)
	}
	result.usedShare = float64(usedTime) / float64(duration)
	return result
}

func TestImportFillsTheLinkWithoutALongQueue(t *testing.T) {
	for name, getDelay := range map[string]func(kv.ServerID, int) time.Duration{
		"near cells": func(kv.ServerID, int) time.Duration { return 2 * time.Millisecond },
		"far cells":  func(kv.ServerID, int) time.Duration { return 200 * time.Millisecond },
		"a slow member in each cell": func(server kv.ServerID, size int) time.Duration {
			if server%kv.GroupSize == 0 {
				return 2*time.Millisecond + time.Duration(size)*4*time.Microsecond
			}
			return 2 * time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			result := runImport(t, getDelay)
			require.Greater(t, result.usedShare, 0.7)
			require.Less(t, result.maxQueueDelay, 500*time.Millisecond)
		})
	}
}

func TestWindowCountsOnlyTheValuesThatAreSent(t *testing.T) {
	const lastIndex = testStart + 10_000
	f := newTestFeed(firstGroup)
	f.HandleHeld(1, 11, &cellwire.Held{Log: f.log, Nonce: 1, AsOf: testStart})
	for index := kv.Index(testStart + 1); index <= lastIndex; index++ {
		record := kv.KeyedRecord{Key: kv.FirstKey(kv.JournalZone), Record: kv.Record{Kind: kv.Full, Version: index}}
		if index >= lastIndex-1 {
			record.Key = kv.FirstKey(2)
			record.Data = erasure.Seal(record.Key, index, make([]byte, f.sender.tuning.WindowBytes))
		}
		f.AddProposed(Entry{Index: index})
		f.buffer.AddApplied(1, kv.Position{Term: testTerm, Index: index}, []kv.Group{firstGroup}, []kv.KeyedRecord{record})
	}
	f.SetCommitted(lastIndex)
	f.SetStable(lastIndex, 0)
	f.sender.Flush(time.Millisecond)
	require.EqualValues(t, lastIndex-1, f.gates[0].members[0].streamed, "the first value fills the window")
}

func makeTestGroups(cellCount kv.ServerID) (groups []kv.Group) {
	for cell := range cellCount {
		groups = append(groups, kv.Group{Epoch: kv.Generation(cell + 1), Servers: [kv.GroupSize]kv.ServerID{5*cell + 1, 5*cell + 2, 5*cell + 3, 5*cell + 4, 5*cell + 5}})
	}
	return groups
}

// Each feed always has large values for its cell, and the shared window opens after a varying number of flushes.
func TestFeedsTakeTheSharedWindowInTurn(t *testing.T) {
	const feedCount, turnCount = 8, 400
	tuning := GetDefaultTuning()
	tuning.SharedWindowBytes, tuning.RetryDelay, tuning.MaxRetryDelay = 1, time.Hour, time.Hour
	sender := NewSender(&tuning, func(kv.ServerID, []byte) {})
	key, groups := kv.FirstKey(2), makeTestGroups(1)
	records := []kv.KeyedRecord{{Key: key, Record: kv.Record{Kind: kv.Full, Version: 1, Data: erasure.Seal(key, 1, make([]byte, 4*smallChunkSize))}}}
	var feeds []*Feed
	for shard := range kv.ShardID(feedCount) {
		buffer := &Buffer{}
		buffer.Reset(kv.Position{Term: testTerm, Index: testStart}, groups)
		f := sender.NewFeed(buffer, Start{Log: cellwire.Log{Shard: shard + 1}, Term: testTerm, Index: testStart, State: State{Groups: groups}}, kv.CellPlan{Groups: groups})
		for index := kv.Index(testStart + 1); index < testStart+turnCount/feedCount; index++ {
			f.AddProposed(Entry{Index: index})
			f.SetCommitted(index)
			buffer.AddApplied(0, kv.Position{Term: testTerm, Index: index}, groups, records)
			f.SetStable(index, 0)
		}
		for _, m := range f.members {
			f.HandleHeld(0, m.server, &cellwire.Held{Log: f.log, Nonce: 1, AsOf: testStart})
		}
		feeds = append(feeds, f)
	}
	random, turnCounts := rand.New(rand.NewPCG(1, 1)), make([]int, feedCount)
	now := time.Duration(0)
	for range turnCount {
		for range 1 + random.IntN(2*feedCount) {
			now += time.Millisecond
			feeds[0].dueAt = 0
			sender.Flush(now)
		}
		for index, f := range feeds {
			for _, m := range f.members {
				if m.streamed > m.asOf {
					turnCounts[index]++
					f.HandleHeld(now, m.server, &cellwire.Held{Log: f.log, Nonce: 1, AsOf: m.streamed})
				}
			}
		}
		require.LessOrEqual(t, slices.Max(turnCounts)-slices.Min(turnCounts), 1, "turns of each feed: %v", turnCounts)
	}
	require.Greater(t, slices.Min(turnCounts), turnCount/feedCount/2)
}

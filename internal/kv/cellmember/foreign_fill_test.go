package cellmember

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// The members in slot 0 of the first cell, of a foreign cell, and of the core.
const receiverID, foreignID, homeID kv.ServerID = 1, 6, 11

const foreignKeyCount = 6000

// newForeignFleet returns a fleet whose receiver is empty, and has no other member in its group.
func newForeignFleet(t *testing.T) *fillFleet {
	t.Helper()
	f := newFillFleet(t, 3, 1, foreignKeyCount)
	f.makeHome()
	f.realmSize = 1
	for _, id := range f.groups[0].Servers[1:] {
		f.members[id].Close()
	}
	f.restart(receiverID)
	return f
}

func (f *fillFleet) getReplica(id kv.ServerID) *replica { return f.members[id].replicas[0] }

func (f *fillFleet) runUntilFilled() *Counters {
	for !f.getReplica(receiverID).isExact() {
		f.step()
	}
	return &f.members[receiverID].Counters
}

func (f *fillFleet) requireRecordsOfCore() {
	actual, expected := f.getReplica(receiverID).table, f.getReplica(homeID).table
	require.Equal(f.tb, expected.Len(), actual.Len())
	for _, key := range expected.ListKeys() {
		if record := actual.Get(key); record.Version != expected.Get(key).Version || !bytes.Equal(record.Data, expected.Get(key).Data) {
			require.Equal(f.tb, expected.Get(key), record, "key %s", key)
		}
	}
}

// alterRecords applies change to the first page of the foreign source.
func alterRecords(change func([]kv.KeyedRecord) []kv.KeyedRecord) func(*cellwire.FillReply, int) {
	return func(reply *cellwire.FillReply, pageIndex int) {
		if pageIndex == 0 {
			records, _ := reply.Records.AppendUnpacked(nil)
			var page cellwire.FragmentWriter
			for _, record := range change(records) {
				page.Add(record.Key, record.Version, record.Data)
			}
			reply.Records = page.Fragments
		}
	}
}

func TestFillFromAForeignCellEndsWithTheRecordsOfTheCore(t *testing.T) {
	type records = []kv.KeyedRecord
	placeholder := kv.Record{Kind: kv.Fragment, Version: 200}
	for name, c := range map[string]struct {
		alter                          func(reply *cellwire.FillReply, pageIndex int)
		verifiedCount, mismatchedCount uint64
	}{
		"honest":         {func(*cellwire.FillReply, int) {}, 1, 0},
		"repeated key":   {alterRecords(func(r records) records { return append(r, r[0]) }), 1, 0},
		"placeholder":    {alterRecords(func(r records) records { r[0].Record = placeholder; return r }), 1, 0},
		"catalog floor":  {func(reply *cellwire.FillReply, _ int) { reply.CatalogFloor = 99 }, 1, 0},
		"changed byte":   {alterRecords(func(r records) records { r[0].Data[0] ^= 1; return r }), 0, 1},
		"older version":  {alterRecords(func(r records) records { r[0].Version--; return r }), 0, 1},
		"future version": {alterRecords(func(r records) records { r[0].Version = 1 << 40; return r }), 0, 1},
		"swapped keys":   {alterRecords(func(r records) records { r[0].Key, r[1].Key = r[1].Key, r[0].Key; return r }), 0, 1},
		"omitted key":    {alterRecords(func(r records) records { return r[1:] }), 0, 1},
		"further key":    {alterRecords(func(r records) records { return append(r, kv.KeyedRecord{Key: r[0].Key.Next(), Record: r[0].Record}) }), 0, 1},
		"placeholder and value": {alterRecords(func(r records) records {
			r[0].Data[0] ^= 1
			return append(r, kv.KeyedRecord{Key: r[0].Key, Record: placeholder})
		}), 0, 1},
		"early end":     {func(reply *cellwire.FillReply, _ int) { reply.IsLast = true }, 0, 1},
		"endless pages": {func(reply *cellwire.FillReply, _ int) { reply.Next = cellwire.Cursor{} }, 0, 1},
		"endless scan": {func(reply *cellwire.FillReply, _ int) {
			reply.Next, reply.Records, reply.Pause = cellwire.Cursor{}, nil, time.Hour
		}, 0, 0},
		"future index": {func(reply *cellwire.FillReply, _ int) { reply.Applied = 1 << 40 }, 0, 0},
		"refusal": {func(reply *cellwire.FillReply, pageIndex int) {
			if reply.Records[len(reply.Records)-1] ^= 1; pageIndex > 0 {
				reply.Status = cellwire.FillRefused
			}
		}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, pageCount := newForeignFleet(t), 0
			f.alter = func(from kv.ServerID, message cellwire.Message) {
				if reply, isReply := message.(*cellwire.FillReply); isReply && from == foreignID && len(reply.Records) > 0 {
					c.alter(reply, pageCount)
					pageCount++
				}
			}
			counters := f.runUntilFilled()
			f.requireRecordsOfCore()
			require.Equal(t, c.verifiedCount, counters.VerifiedFills.Load())
			require.Equal(t, c.mismatchedCount, counters.MismatchedFills.Load())
			require.Zero(t, f.members[receiverID].options.Tables.GetCatalogFloor())
			require.Equal(t, c.verifiedCount == 1, f.sentBytes[homeID] < foreignKeyCount, "the core has sent %d bytes", f.sentBytes[homeID])
		})
	}
}

// The three members get the same writes, each with its own lag. The digests are thereby behind the receiver or ahead of it.
func TestDigestMatchesATableThatChanges(t *testing.T) {
	const writeCount, writeInterval, maxLag = 1200, 500 * time.Microsecond, 60 * time.Millisecond
	for seed := range uint64(12) {
		f, random := newForeignFleet(t), rand.New(rand.NewPCG(seed, 0))
		f.latency = func() time.Duration { return 25 * time.Millisecond }
		keys := f.getReplica(homeID).table.ListKeys()
		slices.SortFunc(keys, kv.Key.Compare)
		lags := map[kv.ServerID]time.Duration{}
		for _, id := range []kv.ServerID{receiverID, foreignID, homeID} {
			lags[id] = time.Duration(random.Int64N(int64(maxLag)))
		}
		for offset := range writeCount {
			index := kv.Index(301 + offset)
			record := []kv.Record{{Kind: kv.Tombstone, Version: index}, {Kind: kv.Fragment, Version: index, Data: []byte("new")}}[random.IntN(2)]
			values := &cellwire.Values{Log: cellwire.Log{Shard: 1}, After: index - 1, Last: kv.Position{Term: 1, Index: index}}
			values.Records = pagemerge.Packed{}.Append(keys[random.IntN(len(keys))], record)
			for id, lag := range lags {
				f.inFlight = append(f.inFlight, fillPayload{0, id, cellwire.Append(nil, values), time.Duration(offset)*writeInterval + lag, true})
			}
		}
		counters := f.runUntilFilled()
		require.Less(t, f.now, writeCount*writeInterval, "the writes have outlasted the fill of seed %d", seed)
		for len(f.inFlight) > 0 {
			f.step()
		}
		f.requireRecordsOfCore()
		require.EqualValues(t, 1, counters.VerifiedFills.Load(), "seed %d", seed)
	}
}

// streamEntry delivers records, as the entry at index 301, to server id at arrivesAt.
func (f *fillFleet) streamEntry(id kv.ServerID, arrivesAt time.Duration, keys []kv.Key, record kv.Record) {
	values := &cellwire.Values{Log: cellwire.Log{Shard: 1}, After: 300, Last: kv.Position{Term: 1, Index: 301}}
	record.Version = values.Last.Index
	for _, key := range keys {
		values.Records = values.Records.Append(key, record)
	}
	f.inFlight = append(f.inFlight, fillPayload{0, id, cellwire.Append(nil, values), arrivesAt, true})
}

func TestLaggingMemberCausesNoMismatch(t *testing.T) {
	const lag = 300 * time.Millisecond
	for name, c := range map[string]struct {
		leading  kv.ServerID
		keyCount int
		record   kv.Record
	}{
		"the receiver overwrites a key before it chooses its source": {receiverID, 1, kv.Record{Kind: kv.Fragment, Data: []byte("new")}},
		"the core deletes most keys before the source does":          {homeID, foreignKeyCount * 5 / 6, kv.Record{Kind: kv.Tombstone}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForeignFleet(t)
			f.members[receiverID].fills.PageBytes = 1 << 10
			keys := f.getReplica(homeID).table.ListKeys()
			slices.SortFunc(keys, kv.Key.Compare)
			for _, id := range []kv.ServerID{receiverID, foreignID, homeID} {
				arrivesAt := lag
				if id == c.leading {
					arrivesAt = 0
				}
				f.streamEntry(id, arrivesAt, keys[:c.keyCount], c.record)
			}
			counters := f.runUntilFilled()
			for len(f.inFlight) > 0 {
				f.step()
			}
			f.requireRecordsOfCore()
			require.Zero(t, counters.MismatchedFills.Load())
			require.EqualValues(t, 1, counters.VerifiedFills.Load())
		})
	}
}

func TestForeignCellIsNoSourceWithoutItsVerifier(t *testing.T) {
	f := newForeignFleet(t)
	f.members[homeID].Close()
	require.Zero(t, f.runUntilFilled().VerifiedFills.Load())
	require.Less(t, f.sentBytes[foreignID], foreignKeyCount)
}

func TestRequestThatRepeatsItsKeysIsRefused(t *testing.T) {
	r := newFillFleet(t, 1, 1, 10).getReplica(1)
	request := &cellwire.FillRequest{Log: r.log, Base: 300, Keys: slices.Repeat(r.table.ListKeys(), 100)}
	require.Equal(t, cellwire.FillRefused, cellfill.Serve(&cellfill.Source{Log: r.log, Table: r.table, Applied: 300}, request).Status)
}

func TestCellsShareTheCopiesFromTheCore(t *testing.T) {
	const cellCount, shardCount, keyCount = 4, 12, 6000
	f := newFillFleet(t, cellCount+1, shardCount, keyCount)
	f.makeHome()
	f.realmSize, f.bytesPerSecond = 1, 15e6
	restarted, survivors := f.listDomains()
	f.refill(restarted...)
	require.Less(t, f.getMeanSentBytes(survivors), f.getMeanSentBytes(restarted)/5, "the members that carry the lookups are rarely sources")
	require.Less(t, f.getMeanSentBytes(f.home.Servers[kv.Quorum:]), cellCount*f.getMeanSentBytes(restarted))
}

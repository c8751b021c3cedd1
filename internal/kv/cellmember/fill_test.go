package cellmember

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// fillValueSize gives the mean fragment of a signed registry zone.
const fillValueSize = 100

type fillPayload struct {
	from, to  kv.ServerID
	data      []byte
	arrivesAt time.Duration
	// isQueued says that arrivesAt includes the queue of the receiver's link.
	isQueued bool
}

// fillFleet is cells of one group each, in virtual time. Each server has a link of its own, with one queue. With a core, it has another for receiving.
type fillFleet struct {
	tb                   testing.TB
	shardCount, keyCount int
	now                  time.Duration
	// latency is the delay of each payload, and bytesPerSecond the rate of each link.
	latency        func() time.Duration
	bytesPerSecond int
	groups         []kv.Group
	members        []*Member
	flushAt        []time.Duration
	idleAt         []time.Duration
	sentBytes      []int
	inFlight       []fillPayload
	receivedAt     []time.Duration
	// home is the group of the core, if there is one. A realm has realmSize consecutive groups.
	home      kv.Group
	realmSize int
	isIdle    bool
	// alter, unless nil, may change each message.
	alter func(from kv.ServerID, message cellwire.Message)
}

func newFillFleet(tb testing.TB, cellCount, shardCount, keyCount int) *fillFleet {
	tb.Helper()
	count := cellCount*kv.GroupSize + 1
	f := &fillFleet{
		tb: tb, shardCount: shardCount, keyCount: keyCount, bytesPerSecond: 1 << 30, latency: func() time.Duration { return 50 * time.Microsecond },
		members: make([]*Member, count), flushAt: make([]time.Duration, count), idleAt: make([]time.Duration, count), sentBytes: make([]int, count),
		receivedAt: make([]time.Duration, count), realmSize: cellCount,
	}
	for cell := range cellCount {
		group := kv.Group{Epoch: kv.Epoch(cell + 1)}
		for slot := range group.Servers {
			group.Servers[slot] = kv.ServerID(cell*kv.GroupSize + slot + 1)
		}
		f.groups = append(f.groups, group)
	}
	for id := 1; id < count; id++ {
		f.restart(kv.ServerID(id))
		for _, r := range f.members[id].replicas {
			r.fill = nil
			random, value := rand.New(rand.NewPCG(uint64(r.log.Shard), 0)), make([]byte, fillValueSize)
			r.table.Lock()
			if cellCount > 1 && id >= count-kv.GroupSize {
				// The last group may become the core, whose tables have no seed.
				r.table.Clear(0)
			}
			for range keyCount {
				key := kv.MakeShardKey(2, r.log.Shard, 1200, random.Uint64())
				binary.BigEndian.PutUint64(key[8:], random.Uint64())
				fragment := erasure.AppendFragment(nil, erasure.Seal(key, 200, value), key.FragmentIndex(r.member.options.Slot))
				r.table.Put(key, kv.Record{Kind: kv.Fragment, Version: 200, Data: fragment})
			}
			r.table.Unlock()
		}
	}
	tb.Cleanup(func() {
		for _, m := range f.members[1:] {
			m.Close()
		}
	})
	return f
}

// makeHome turns the last group into the core.
func (f *fillFleet) makeHome() {
	f.groups, f.home = f.groups[:len(f.groups)-1], f.groups[len(f.groups)-1]
}

func (f *fillFleet) isHome(id kv.ServerID) bool { return slices.Contains(f.home.Servers[:], id) }

func (f *fillFleet) getRealm(id kv.ServerID) int { return int(id-1) / kv.GroupSize / f.realmSize }

// getTransferTime counts the links of two servers for a member of the core, which is twice the size of a cell in the target fleet.
func (f *fillFleet) getTransferTime(id kv.ServerID, payload []byte) time.Duration {
	duration := time.Duration(len(payload)) * time.Second / time.Duration(f.bytesPerSecond)
	if f.isHome(id) {
		return duration / 2
	}
	return duration
}

// restart leaves server id with empty tables that have joined their streams.
func (f *fillFleet) restart(id kv.ServerID) {
	if f.members[id] != nil {
		f.members[id].Close()
	}
	groups := map[kv.ShardID][]kv.Group{}
	for shard := range kv.ShardID(f.shardCount) {
		groups[shard+1] = []kv.Group{f.groups[(id-1)/kv.GroupSize]}
	}
	m := New(Options{
		Server: id, Slot: kv.Slot((id - 1) % kv.GroupSize), Tables: ramtable.NewTables(), Groups: groups, Tuning: GetDefaultTuning(),
		GetHomeGroup: func(kv.ShardID) kv.Group { return f.home }, GetCellPlan: func(kv.ShardID) kv.CellPlan { return kv.CellPlan{Groups: f.groups} },
		GetFormat: func() kv.Format { return kv.LatestFormat },
		IsLoaded:  func() bool { return !f.isIdle && !f.isHome(id) },
		IsForeign: func(other kv.ServerID) bool { return !f.isHome(other) && f.getRealm(other) != f.getRealm(id) },
		Now:       func() time.Duration { return f.now }, Random: rand.New(rand.NewPCG(uint64(id), uint64(f.now))), Logger: slog.New(slog.DiscardHandler),
		Send: func(to kv.ServerID, payload []byte) {
			if to != 0 {
				f.sentBytes[id] += len(payload)
				f.idleAt[id] = max(f.idleAt[id], f.now) + f.getTransferTime(id, payload)
				f.inFlight = append(f.inFlight, fillPayload{id, to, bytes.Clone(payload), f.idleAt[id] + f.latency(), false})
			}
		},
	})
	for _, r := range m.replicas {
		require.NoError(f.tb, m.Receive(0, cellwire.Append(nil, &cellwire.Values{
			Log: r.log, After: 300, Last: kv.Position{Term: 1, Index: 300}, Floor: 300, Fence: r.nonce, Active: []kv.Generation{r.group.Epoch},
		})))
	}
	f.members[id], f.flushAt[id] = m, f.now
}

// refill restarts servers, and returns the time until they are filled.
func (f *fillFleet) refill(servers ...kv.ServerID) time.Duration {
	startedAt := f.now
	clear(f.sentBytes)
	for _, id := range servers {
		f.restart(id)
	}
	for _, id := range servers {
		for _, r := range f.members[id].replicas {
			for !r.isExact() {
				f.step()
			}
			require.Equal(f.tb, f.keyCount, r.table.Len())
		}
	}
	return f.now - startedAt
}

func (f *fillFleet) step() {
	id, first := kv.ServerID(1), -1
	for other := range f.members[1:] {
		if f.flushAt[other+1] < f.flushAt[id] {
			id = kv.ServerID(other + 1)
		}
	}
	f.now = f.flushAt[id]
	for index, payload := range f.inFlight {
		if payload.arrivesAt < f.now {
			f.now, id, first = payload.arrivesAt, payload.to, index
		}
	}
	if f.now > time.Hour {
		f.tb.Fatal("the fills have not ended in an hour")
	}
	if first >= 0 {
		payload := f.inFlight[first]
		f.inFlight = append(f.inFlight[:first], f.inFlight[first+1:]...)
		if !payload.isQueued && f.home != (kv.Group{}) {
			f.receivedAt[id] = max(f.now, f.receivedAt[id]+f.getTransferTime(id, payload.data))
			payload.arrivesAt, payload.isQueued = f.receivedAt[id], true
			f.inFlight = append(f.inFlight, payload)
			return
		}
		require.NoError(f.tb, f.members[id].Receive(payload.from, f.applyAlter(payload)))
	}
	f.flushAt[id] = max(f.members[id].Flush(), f.now+time.Microsecond)
}

func (f *fillFleet) applyAlter(payload fillPayload) (altered []byte) {
	if f.alter == nil {
		return payload.data
	}
	messages, err := cellwire.Decode(payload.data)
	require.NoError(f.tb, err)
	for _, message := range messages {
		f.alter(payload.from, message)
		altered = cellwire.Append(altered, message)
	}
	return altered
}

// listDomains returns the servers of the last two domains of every cell, and the others.
func (f *fillFleet) listDomains() (restarted, survivors []kv.ServerID) {
	for _, group := range f.groups {
		restarted, survivors = append(restarted, group.Servers[kv.Quorum:]...), append(survivors, group.Servers[:kv.Quorum]...)
	}
	return restarted, survivors
}

// getMeanSentBytes returns the bytes that each of servers has sent, for each key of one member.
func (f *fillFleet) getMeanSentBytes(servers []kv.ServerID) float64 {
	total := 0
	for _, id := range servers {
		total += f.sentBytes[id]
	}
	return float64(total) / float64(len(servers)*f.shardCount*f.keyCount)
}

// addJitter gives each payload a latency of 0.2 ms and an exponential delay with the given mean, as between busy machines.
func (f *fillFleet) addJitter(mean time.Duration, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	f.latency = func() time.Duration { return 200*time.Microsecond + time.Duration(random.ExpFloat64()*float64(mean)) }
}

func TestCellsCopyMostShardsFromEachOther(t *testing.T) {
	f := newFillFleet(t, 8, 64, 50)
	f.addJitter(2*time.Millisecond, 1)
	restarted, survivors := f.listDomains()
	f.refill(restarted...)
	require.Less(t, f.getMeanSentBytes(survivors), f.getMeanSentBytes(restarted)/2)
}

func TestFillsYieldToQueuesAndStillEnd(t *testing.T) {
	measureSourceRate := func(jitter time.Duration, seed uint64, isIdle bool) float64 {
		f := newFillFleet(t, 1, 4, 10_000)
		f.isIdle = isIdle
		f.addJitter(jitter, seed)
		restarted, survivors := f.listDomains()
		duration := f.refill(restarted...)
		return float64(f.sentBytes[survivors[0]]) / duration.Seconds()
	}
	require.Greater(t, measureSourceRate(0, 1, false), 40e6)
	// The rate of one seed varies by 30%.
	const seedCount = 6
	meanRate := 0.0
	for seed := range uint64(seedCount) {
		meanRate += measureSourceRate(3*time.Millisecond, 1+seed, false) / seedCount
	}
	require.InDelta(t, 7e6, meanRate, 3e6)
	require.Greater(t, measureSourceRate(3*time.Millisecond, 1, true), 20e6)
}

func TestRepairRestoresALostKeyAndAWrongVersion(t *testing.T) {
	f := newFillFleet(t, 1, 1, 10)
	m := f.members[1]
	table := m.replicas[0].table
	keys := table.ListKeys()[:2]
	var expected []kv.Record
	for _, key := range keys {
		record := table.Get(key)
		record.Data = bytes.Clone(record.Data)
		expected = append(expected, record)
		m.Repair(1, key)
	}
	table.Lock()
	table.Delete(keys[0])
	table.Put(keys[1], kv.Record{Kind: kv.Fragment, Version: 1 << 30, Data: expected[1].Data})
	table.Unlock()
	for f.now < time.Second {
		f.step()
	}
	require.Equal(t, expected, []kv.Record{table.Get(keys[0]), table.Get(keys[1])})
	require.EqualValues(t, 2, m.Counters.RepairedValues.Load())
}

func TestPurgedKeyIsNotReportedAsDamaged(t *testing.T) {
	f := newFillFleet(t, 1, 1, 10)
	m, log := f.members[1], &bytes.Buffer{}
	m.options.Logger = slog.New(slog.NewTextHandler(log, nil))
	key := m.replicas[0].table.ListKeys()[0]
	m.Repair(1, key)
	m.PurgeZones(3, func(zone kv.ZoneID) bool { return zone == key.Zone() })
	m.purgeZone(key.Zone())
	for f.now < time.Second {
		f.step()
	}
	require.Empty(t, log.String())
	require.False(t, m.replicas[0].table.Get(key).HasValue())
}

func TestScrubFillsATableWithADamagedKeyAgain(t *testing.T) {
	f := newFillFleet(t, 1, 1, 10)
	r := f.members[1].replicas[0]
	key := r.table.ListKeys()[0]
	// In the table's memory, the last byte of the key precedes the zone and a version of 2 bytes.
	*(*byte)(unsafe.Add(unsafe.Pointer(&r.table.Get(key).Data[0]), -4)) ^= 1
	require.False(t, r.table.Get(key).HasValue())
	for f.now < 3*GetDefaultTuning().ScrubPause {
		f.step()
	}
	require.True(t, r.isExact() && r.table.Get(key).HasValue())
}

// BenchmarkFill reports the CPU time of the sources and the receiver, without the network, for tables of the size of the target fleet's.
func BenchmarkFill(b *testing.B) {
	for name, cellCount := range map[string]int{"decode": 1, "copy": 2} {
		b.Run(name, func(b *testing.B) {
			f := newFillFleet(b, cellCount, 10, 40_000)
			if cellCount > 1 {
				// Only the other cell can serve.
				f.members[2].Close()
				f.members[3].Close()
			}
			for b.Loop() {
				f.refill(1)
			}
			total := 0
			for _, size := range f.sentBytes {
				total += size
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*f.shardCount*f.keyCount), "ns/key")
			b.ReportMetric(float64(total)/float64(f.shardCount*f.keyCount), "bytes/key")
		})
	}
}

// BenchmarkFleetFill models one group of the core and of each of 18 cells, whose servers have links of 15 MB/s and jitter. It scales the
// virtual time to the 8 M keys of a member of the target fleet.
func BenchmarkFleetFill(b *testing.B) {
	const shardCount, keyCount, fullKeyCount = 20, 8000, 8e6
	f := newFillFleet(b, 19, shardCount, keyCount)
	f.makeHome()
	f.bytesPerSecond = 15e6
	f.addJitter(2*time.Millisecond, 1)
	restarted, survivors := f.listDomains()
	for _, c := range []struct {
		name    string
		servers []kv.ServerID
		isIdle  bool
	}{{"all-idle", slices.Concat(restarted, survivors), true}, {"two-domains-loaded", restarted, false}} {
		for _, realmSize := range []int{1, 3} {
			b.Run(fmt.Sprintf("%s/realm=%d", c.name, realmSize), func(b *testing.B) {
				f.isIdle, f.realmSize = c.isIdle, realmSize
				for b.Loop() {
					b.ReportMetric(f.refill(c.servers...).Seconds()*fullKeyCount/(shardCount*keyCount), "projected-s")
				}
				b.ReportMetric(f.getMeanSentBytes(survivors), "first-domains-bytes/key")
				b.ReportMetric(f.getMeanSentBytes(restarted), "last-domains-bytes/key")
				b.ReportMetric(f.getMeanSentBytes(f.home.Servers[:]), "core-bytes/key")
			})
		}
	}
}

package changelog_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

var (
	fleetRate       = flag.Int("fleet-rate", 4000, "updates a second in TestSerialsOfABusyFleet")
	fleetSeconds    = flag.Int("fleet-seconds", 8, "virtual duration of its load")
	fleetRoundTrip  = flag.Duration("fleet-round-trip", 70*time.Millisecond, "duration of its reads and of its writes without a log entry")
	fleetFailures   = flag.Int("fleet-failures", 25, "percentage of its pauses that fail")
	fleetStrings    = flag.Int("fleet-strings", 7, "strings of 80 bytes in each of its changes; 7 fill a journal record, and 1 resembles a registry")
	fleetStalls     = flag.Int("fleet-stalls", 0, "percentage of the sequencer's logged writes that take up to 600 ms longer")
	fleetDelegation = flag.Int("fleet-delegation", 0, "its changelog.Options.DelegationRate")
	fleetSeed       = flag.Uint64("fleet-seed", 1, "its seed")
)

// keysPerReadStep is the number of keys that readclient.Client.Read requests at once.
const keysPerReadStep = 512

// fleetStore delays each call as a busy core does, in which a tenth of the leaders are slow.
type fleetStore struct {
	// The mutex of leaderStore also guards the fields below.
	*leaderStore
	// durations lists those of each kind of call.
	durations map[string][]time.Duration
}

// drawWriteDuration returns 50 to 150 ms, or 150 to 300 ms for a slow leader.
func drawWriteDuration(random *rand.Rand, shard kv.ShardID) time.Duration {
	if shard%10 == 0 {
		return 150*time.Millisecond + time.Duration(random.Int64N(int64(150*time.Millisecond)))
	}
	return 50*time.Millisecond + time.Duration(random.Int64N(int64(100*time.Millisecond)))
}

// newCallRandom returns a generator that depends only on the seed, the virtual time and callID. Concurrent calls that shared one
// would draw in the order in which they are scheduled.
func newCallRandom(callID []byte) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(callID, " %d %d", *fleetSeed, time.Now().UnixNano()))))
}

// drawJitter keeps two calls from ending at the same virtual time, at which their order would be random.
func drawJitter(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(time.Millisecond)))
}

func (s *fleetStore) recordDuration(kind string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations[kind] = append(s.durations[kind], duration)
}

func (s *fleetStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	kind, duration := "read other values", *fleetRoundTrip*time.Duration(1+(len(keys)-1)/keysPerReadStep)
	if keys[0] == kv.MakeShardKey(kv.JournalZone, 1, s.GetShardCount(), 0) {
		kind, duration = "read counters", 2*duration // Some counter needs a write-back.
	} else if keys[0].Zone() == kv.JournalZone {
		kind = "read records"
	}
	s.recordDuration(kind, duration)
	time.Sleep(*fleetRoundTrip/2 + drawJitter(newCallRandom(fmt.Append(nil, keys[0], len(keys)))))
	defer time.Sleep(duration - *fleetRoundTrip/2)
	return s.Store.Read(ctx, keys...)
}

// drawDuration returns that of the slowest of writes.
func (s *fleetStore) drawDuration(writes []kv.Write) (duration time.Duration) {
	random := newCallRandom(fmt.Append(nil, writes[0].Kind, writes[0].GetShard(s.GetShardCount()), len(writes)))
	for index := range writes {
		current := drawWriteDuration(random, writes[index].GetShard(s.GetShardCount()))
		if !writes[index].IsLogged() {
			current /= 3
		} else if random.IntN(100) < *fleetStalls {
			current += time.Duration(random.Int64N(int64(600 * time.Millisecond)))
		}
		duration = max(duration, current, *fleetRoundTrip)
	}
	return duration + drawJitter(random)
}

func (s *fleetStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if len(writes) == 0 {
		return nil
	}
	duration := s.drawDuration(writes)
	kinds := map[kv.WriteKind]string{
		kv.WritePause: "pause", kv.WriteAdvanceArbiter: "advance the arbiter", kv.WriteResume: "resume", kv.WriteFetch: "fetch",
		kv.WriteEvaluate: "trim or copy",
	}
	s.recordDuration(cmp.Or(kinds[writes[0].Kind], "write other values"), duration)
	time.Sleep(duration - *fleetRoundTrip/2)
	defer time.Sleep(*fleetRoundTrip / 2)
	return s.leaderStore.Write(ctx, writes...)
}

// sendUpdates returns the time of each acknowledgement. A quarter of the updates are transactions of three names, which release
// their locks after the slowest of three further writes. One in a thousand takes half a second longer.
func (s *fleetStore) sendUpdates(c *changelogtest.Cluster) (times []time.Time) {
	const tickCount = 100
	random := rand.New(rand.NewPCG(*fleetSeed, 1))
	for range *fleetSeconds * tickCount {
		time.Sleep(time.Second/tickCount + time.Microsecond)
		s.mutex.Lock()
		for range *fleetRate / tickCount {
			number := strconv.Itoa(len(times))
			text := number + "." + strings.TrimSpace(strings.Repeat(strings.Repeat("x", 80)+" ", *fleetStrings))
			if times = append(times, time.Now()); len(times)%4 != 0 {
				c.SetText(text, "a"+number)()
				continue
			}
			var delay time.Duration
			for range 3 {
				delay = max(delay, drawWriteDuration(random, kv.ShardID(random.IntN(10))))
			}
			if random.IntN(1000) == 0 {
				delay += 500 * time.Millisecond
			}
			finish := c.SetText(text, "a"+number, "b"+number, "c"+number)
			time.AfterFunc(delay, func() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				finish()
			})
		}
		s.mutex.Unlock()
	}
	return times
}

// recordCountingStore counts the journal records that are read from a quorum, and those that are fetched from a leader.
type recordCountingStore struct {
	kv.Store
	readCount, fetchCount atomic.Int64
}

func (s *recordCountingStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	for _, key := range keys {
		if key.Zone() == kv.JournalZone && key.Compare(key.WithSuffix(journal.FirstRecord)) >= 0 {
			s.readCount.Add(1)
		}
	}
	return s.Store.Read(ctx, keys...)
}

func (s *recordCountingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	for index := range writes {
		s.fetchCount.Add(int64(len(writes[index].ReadKeys)))
	}
	return s.Store.Write(ctx, writes...)
}

// startTransfer does what precedes the scan of a full transfer. Each of its two steps must leave most of the backlog to the sequencer.
func (s *fleetStore) startTransfer(t *testing.T, c *changelogtest.Cluster) {
	time.Sleep(3 * time.Second)
	log, store, startedAt := c.GetLog(), &recordCountingStore{Store: s}, time.Now()
	log.Store = store
	start, err := log.WaitForViewStart(t.Context(), c.Zone.ID, 8*time.Second)
	sealDelay := time.Since(startedAt)
	if assert.NoError(t, err) {
		_, err = log.OpenViewAt(t.Context(), c.Zone, &start, func(*zone.Record) error { return nil })
		assert.NoError(t, err)
	}
	recordCount := store.readCount.Load() + store.fetchCount.Load()
	t.Logf("a full transfer has its serial after %v and its view after %v, and reads %d records", sealDelay, time.Since(startedAt), recordCount)
	assert.Less(t, recordCount, int64(max(6000, *fleetRate/2)))
}

// The time is virtual, so the sequencer's computation takes none. journal/pause-series.md has the results at 20,000 updates a second.
func TestSerialsOfABusyFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewClusterOfSize(t, 60)
		c.SetText("first", "first")()
		c.RunRounds(3)
		store := &fleetStore{leaderStore: newLeaderStore(c.Memory.NewView()), durations: map[string][]time.Duration{}}
		failures := rand.New(rand.NewPCG(*fleetSeed, 2))
		store.onPeriodEnd = func(resumptions []kv.WriteResult) {
			if failures.IntN(100) < *fleetFailures {
				resumptions[failures.IntN(len(resumptions))] = kv.WriteResult{Outcome: kv.VersionMismatch}
			}
		}
		var sealTimes []time.Time
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
				time.Sleep(store.drawDuration([]kv.Write{{Kind: kv.WriteEvaluate, Shard: kv.ShardID(10 - *fleetSeed%2)}}))
				store.mutex.Lock()
				defer store.mutex.Unlock()
				return c.Coordinator.Commit(ctx, transaction)
			},
			DelegationRate: *fleetDelegation,
			OnSeal:         func(kv.ZoneID) { sealTimes = append(sealTimes, time.Now()) },
		}}
		runner.Log.Store = store
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*fleetSeconds+30)*time.Second)
		defer cancel()
		var tasks sync.WaitGroup
		tasks.Go(func() { runner.Run(ctx) })
		tasks.Go(func() { store.startTransfer(t, c) })
		updateTimes := store.sendUpdates(c)
		store.mutex.Lock()
		durations := maps.Clone(store.durations)
		store.mutex.Unlock()
		tasks.Wait()

		history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(2)), nil)
		require.NoError(t, err)
		var delays []time.Duration
		for _, delta := range history {
			index, _ := slices.BinarySearchFunc(sealTimes, delta.Time, time.Time.Compare)
			recordCounts := map[int]int{}
			for _, record := range delta.Added[1:] {
				text, _, _ := strings.Cut(string(record.Data[1:]), ".")
				number, err := strconv.Atoi(text)
				require.NoError(t, err)
				recordCounts[number]++
			}
			for _, number := range slices.Sorted(maps.Keys(recordCounts)) {
				require.Equal(t, len(delays), number, "an update precedes an earlier one")
				require.Equal(t, 1+number%4/3*2, recordCounts[number], "records of update %d in its serial", number)
				delays = append(delays, sealTimes[index].Sub(updateTimes[number]))
			}
		}
		require.Len(t, delays, len(updateTimes))
		for _, kind := range slices.Sorted(maps.Keys(durations)) {
			var sum time.Duration
			for _, duration := range durations[kind] {
				sum += duration
			}
			t.Logf("%s: %d calls, %.1f s", kind, len(durations[kind]), sum.Seconds())
		}
		slices.Sort(delays)
		timelyCount, _ := slices.BinarySearch(delays, 2*time.Second)
		p99 := delays[len(delays)*99/100]
		t.Logf("%d shards, %d serials; until a transfer can have an update: median %.2f s, p99 %.2f s, %.1f%% within 2 s", store.GetShardCount(),
			len(history), delays[len(delays)/2].Seconds(), p99.Seconds(), 100*float64(timelyCount)/float64(len(delays)))
		require.Less(t, p99, 4*time.Second)

		registry := prometheus.NewRegistry()
		registry.MustRegister(metrics.NewCollector(&runner))
		families, err := registry.Gather()
		require.NoError(t, err)
		var delaySum time.Duration
		for _, delay := range delays {
			delaySum += delay
		}
		histogram := families[len(families)-1].GetMetric()[0].GetHistogram()
		require.EqualValues(t, len(delays), histogram.GetSampleCount(), families[len(families)-1].GetName())
		require.InDelta(t, 0.1, (histogram.GetSampleSum()-delaySum.Seconds())/float64(len(delays)), 0.2, "mean error of the histogram in seconds")
	})
}

package changelog_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

// periodicStallStore is a distantStore whose logged writes wait during the first stallDuration of each stallPeriod, as they do
// when two domains are down and a member of a third loses its processor.
type periodicStallStore struct {
	distantStore
	startedAt     time.Time
	stallDuration time.Duration
	// slowRoundDuration delays the first compare-and-swap after warmupDuration.
	slowRoundDuration atomic.Int64
}

const stallPeriod, warmupDuration = 2900 * time.Millisecond, 5 * time.Second

func (s *periodicStallStore) waitForEndOfStall() {
	time.Sleep(s.stallDuration - time.Since(s.startedAt)%stallPeriod)
}

func (s *periodicStallStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if len(writes) > 0 && writes[0].IsLogged() {
		s.waitForEndOfStall()
		if writes[0].Kind == kv.WriteCompareAndSwap && time.Since(s.startedAt) > warmupDuration {
			time.Sleep(time.Duration(s.slowRoundDuration.Swap(0)))
		}
	}
	return s.distantStore.Write(ctx, writes...)
}

func (s *periodicStallStore) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// busyZoneRun is a sequencer beside a transaction of two names every 50 ms, in virtual time.
type busyZoneRun struct {
	updateCount, maxEventMemory      int
	stallDuration, slowRoundDuration time.Duration
	// abandonedNameCounts maps each transaction whose front end stops after the commit to its number of names.
	abandonedNameCounts map[int]int

	// releasedCount is the number of transactions that the sequencer has passed to Options.ReleaseCommitted after warmupDuration, and
	// rereadCount that of the journal records that it has read or fetched since then.
	releasedCount, rereadCount int
}

// measureDelays returns the sorted times from the commit of each update after warmupDuration until its seal.
func (r *busyZoneRun) measureDelays(t *testing.T) (delays []time.Duration) {
	const updateInterval = 50*time.Millisecond + time.Microsecond
	const warmupCount = int(warmupDuration / updateInterval)
	c := changelogtest.NewCluster(t)
	store := &periodicStallStore{distantStore: distantStore{newLeaderStore(c.Memory.NewView())}, startedAt: time.Now(), stallDuration: r.stallDuration}
	store.slowRoundDuration.Store(int64(r.slowRoundDuration))
	var sealTimes, commitTimes []time.Time
	runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
		Commit: func(ctx context.Context, transaction update.Transaction) (versions []kv.Index, err error) {
			store.waitForEndOfStall()
			time.Sleep(2*roundTrip + time.Nanosecond)
			defer time.Sleep(roundTrip)
			store.runLocked(func() { versions, err = c.Coordinator.Commit(ctx, transaction) })
			return versions, err
		},
		ReleaseCommitted: func(ctx context.Context, ids []kv.RequestID) (err error) {
			time.Sleep(3*roundTrip + 2*time.Nanosecond)
			store.runLocked(func() {
				if err = c.Coordinator.ReleaseCommitted(ctx, ids); time.Since(store.startedAt) > warmupDuration {
					r.releasedCount += len(ids)
				}
			})
			return err
		},
		OnSeal: func(kv.ZoneID) { sealTimes = append(sealTimes, time.Now()) }, MaxEventMemory: r.maxEventMemory,
	}}
	counter := &recordCountingStore{Store: store}
	runner.Log.Store = counter
	time.AfterFunc(warmupDuration, func() {
		counter.readCount.Store(0)
		counter.fetchCount.Store(0)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(r.updateCount)*updateInterval+10*time.Second)
	defer cancel()
	var tasks sync.WaitGroup
	tasks.Go(func() { runner.Run(ctx) })
	var nameCounts []int
	for number := range r.updateCount {
		time.Sleep(updateInterval)
		labels, releaseDelay := make([]string, max(r.abandonedNameCounts[number], 2)), 2*roundTrip+time.Nanosecond
		for index := range labels {
			labels[index] = fmt.Sprint("n", number, "-", index)
		}
		if r.abandonedNameCounts[number] > 0 {
			releaseDelay = 8 * time.Second // The front end resumes, and repeats the release.
		}
		store.runLocked(func() {
			finish := c.SetText(strconv.Itoa(number), labels...)
			time.AfterFunc(releaseDelay, func() { store.runLocked(finish) })
		})
		commitTimes, nameCounts = append(commitTimes, time.Now()), append(nameCounts, len(labels))
	}
	tasks.Wait()
	r.rereadCount = int(counter.readCount.Load() + counter.fetchCount.Load())

	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, nil, nil)
	require.NoError(t, err)
	sealedCount := 0
	for _, delta := range deltas {
		recordCounts := map[string]int{}
		for _, record := range delta.Added[1:] {
			recordCounts[string(record.Data[1:])]++
		}
		index, _ := slices.BinarySearchFunc(sealTimes, delta.Time, time.Time.Compare)
		for range len(recordCounts) {
			require.Equal(t, nameCounts[sealedCount], recordCounts[strconv.Itoa(sealedCount)], "records of update %d in its serial", sealedCount)
			if sealedCount++; sealedCount > warmupCount {
				delays = append(delays, sealTimes[index].Sub(commitTimes[sealedCount-1]))
			}
		}
	}
	require.Equal(t, r.updateCount, sealedCount)
	slices.Sort(delays)
	t.Logf("%d serials; delay: median %v, maximum %v", len(deltas), delays[len(delays)/2], delays[len(delays)-1])
	return delays
}

// The status record of the small transaction lists its keys, and that of the large one lists other records.
func TestSequencerReleasesTheLocksOfAStoppedFrontEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := busyZoneRun{updateCount: 400, abandonedNameCounts: map[int]int{150: 3, 300: 40}}
		require.Less(t, slices.Max(run.measureDelays(t)), 26*roundTrip)
		require.Equal(t, len(run.abandonedNameCounts), run.releasedCount)
	})
}

// A serial that its round does not wait for must pass through the journal, which takes two further rounds.
func TestStallOfTheShardsDelaysASerialOnlyByItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := busyZoneRun{updateCount: 800, stallDuration: 900 * time.Millisecond}
		require.Less(t, slices.Max(run.measureDelays(t)), 20*roundTrip+run.stallDuration)
	})
}

// The events of the slow round's 12 s exceed the memory limit about twice. One round in chunks would read all their records again.
func TestBacklogOfASlowRoundIsPublishedFromTheTails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := busyZoneRun{updateCount: 600, maxEventMemory: 48 << 10, slowRoundDuration: 12 * time.Second}
		require.Less(t, slices.Max(run.measureDelays(t)), 25*roundTrip+run.slowRoundDuration)
		require.Zero(t, run.rereadCount)
	})
}

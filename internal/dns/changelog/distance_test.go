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

const roundTrip = 100 * time.Millisecond

// distantStore takes as many round trips for each call as a busy cluster does.
type distantStore struct{ *leaderStore }

func (s *distantStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	if keys[0] == kv.MakeShardKey(kv.JournalZone, 1, s.GetShardCount(), 0) {
		defer time.Sleep(roundTrip) // Some counter needs a write-back.
	}
	time.Sleep(roundTrip/2 + drawJitter(newCallRandom(fmt.Append(nil, keys[0], len(keys)))))
	defer time.Sleep(roundTrip / 2)
	return s.Store.Read(ctx, keys...)
}

func (s *distantStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if len(writes) == 0 {
		return nil
	}
	jitter := drawJitter(newCallRandom(fmt.Append(nil, writes[0].Kind, writes[0].GetShard(s.GetShardCount()), len(writes))))
	if time.Sleep(roundTrip/2 + jitter); writes[0].IsLogged() {
		time.Sleep(2 * roundTrip)
	}
	defer time.Sleep(roundTrip / 2)
	return s.leaderStore.Write(ctx, writes...)
}

// Each transaction releases its locks five round trips after its commit. The time is virtual.
func TestRoundTripsFromACommitToItsSerial(t *testing.T) {
	// No update coincides with a call of the sequencer.
	const updateCount, warmupCount, updateInterval = 600, 100, 50*time.Millisecond + time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
				time.Sleep(2*roundTrip + time.Nanosecond)
				defer time.Sleep(roundTrip - time.Nanosecond)
				return c.Coordinator.Commit(ctx, transaction)
			},
			OnSeal: func(kv.ZoneID) {},
		}}
		runner.Log.Store = &distantStore{newLeaderStore(c.Memory.NewView())}
		ctx, cancel := context.WithTimeout(t.Context(), updateCount*updateInterval+5*time.Second)
		defer cancel()
		var tasks sync.WaitGroup
		tasks.Go(func() { runner.Run(ctx) })
		var commitTimes []time.Time
		for number := range updateCount {
			time.Sleep(updateInterval)
			time.AfterFunc(5*roundTrip, c.SetText(strconv.Itoa(number), fmt.Sprint("a", number), fmt.Sprint("b", number)))
			commitTimes = append(commitTimes, time.Now())
		}
		tasks.Wait()

		history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, nil, nil)
		require.NoError(t, err)
		recordCount, longestDelay := 0, time.Duration(0)
		for _, delta := range history {
			recordCount += len(delta.Added) - 1
			for _, record := range delta.Added[1:] {
				number, err := strconv.Atoi(string(record.Data[1:]))
				require.NoError(t, err)
				require.Less(t, number, recordCount/2, "an update precedes a part of an earlier one, or of itself")
				if number >= warmupCount && number < updateCount-warmupCount {
					longestDelay = max(longestDelay, delta.Time.Sub(commitTimes[number]))
				}
			}
		}
		require.Equal(t, 2*updateCount, recordCount)
		require.Less(t, longestDelay, 19*roundTrip)
	})
}

// slowLeaderStore delays each write to shard 1, whose leader is the first arbiter, by slowLeaderDelay.
type slowLeaderStore struct {
	distantStore
	slowAdvanceCount atomic.Int32
}

const slowLeaderDelay = 600 * time.Millisecond

func (s *slowLeaderStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if slices.ContainsFunc(writes, func(write kv.Write) bool { return write.GetShard(s.GetShardCount()) == 1 }) {
		if time.Sleep(slowLeaderDelay); writes[0].Kind == kv.WriteAdvanceArbiter {
			s.slowAdvanceCount.Add(1)
		}
	}
	return s.distantStore.Write(ctx, writes...)
}

func TestSlowLeaderStopsNoSerialAndDoesNotStayTheArbiter(t *testing.T) {
	const duration, measuredDuration = 30 * time.Second, 12 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		store, sealCount, startedAt := &slowLeaderStore{distantStore: distantStore{newLeaderStore(c.Memory.NewView())}}, 0, time.Now()
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: c.Coordinator.Commit, OnSeal: func(kv.ZoneID) {
				if time.Since(startedAt) > duration-measuredDuration {
					sealCount++
				}
			},
		}}
		runner.Log.Store = store
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var tasks sync.WaitGroup
		tasks.Go(func() { runner.Run(ctx) })
		for number := 0; ctx.Err() == nil; number++ {
			time.Sleep(20*time.Millisecond + time.Microsecond)
			store.mutex.Lock()
			c.SetText("text", fmt.Sprint("a", number))()
			store.mutex.Unlock()
		}
		tasks.Wait()
		require.GreaterOrEqual(t, sealCount, int(measuredDuration/(2*time.Second)))
		require.LessOrEqual(t, store.slowAdvanceCount.Load(), int32(4))
	})
}

// The sequencer of a busy zone does not read the apex. It must still notice a change, which its copy for a recovery needs.
func TestBusyZoneNoticesAChangeOfItsApex(t *testing.T) {
	c, updateCount := changelogtest.NewCluster(t), 0
	store := c.Memory.NewView()
	store.ReadHook = func(key kv.Key) error {
		if key == kv.MakeShardKey(kv.JournalZone, 1, store.GetShardCount(), 0) {
			updateCount++
			c.ClockOffset += time.Second // The next pause is due at once.
			c.SetText(fmt.Sprint("busy", updateCount), "a")()
		}
		return nil
	}
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(8)
	before := readSerial(t, c)
	c.SetText("changed-apex", "@")()
	c.RunRounds(4)
	require.Equal(t, before+4, readSerial(t, c))
	copies, err := c.Memory.Read(t.Context(), c.Catalog.GetState().MakeKey(c.Zone.ID.GetChangelogZone(), []byte("apex")))
	require.NoError(t, err)
	require.Contains(t, string(copies[0].Value), "changed-apex")
}

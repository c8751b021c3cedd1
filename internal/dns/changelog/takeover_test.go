package changelog_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

// measureTakeover stops a sequencer at stopAfter, and starts another 2 s later. It returns the virtual time from that start until every
// earlier update has a serial. Each update is a transaction of two names.
func measureTakeover(t *testing.T, stopAfter time.Duration, delegationRate int) time.Duration {
	const updateInterval, outage = 10*time.Millisecond + time.Microsecond, 2 * time.Second
	c := changelogtest.NewCluster(t)
	c.SetText("first", "first")()
	c.RunRounds(3)
	leaders := newLeaderStore(c.Memory.NewView())
	runLocked := func(action func()) {
		leaders.mutex.Lock()
		defer leaders.mutex.Unlock()
		action()
	}
	var sealTimes []time.Time
	runSequencer := func(duration time.Duration) {
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: func(ctx context.Context, transaction update.Transaction) (versions []kv.Index, err error) {
				time.Sleep(2*roundTrip + time.Nanosecond)
				defer time.Sleep(roundTrip)
				runLocked(func() { versions, err = c.Coordinator.Commit(ctx, transaction) })
				return versions, err
			},
			OnSeal: func(kv.ZoneID) { sealTimes = append(sealTimes, time.Now()) }, DelegationRate: delegationRate,
		}}
		runner.Log.Store = &distantStore{leaders}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		runner.Run(ctx)
	}
	var tasks sync.WaitGroup
	takeoverAt := time.Now().Add(stopAfter + outage)
	tasks.Go(func() {
		runSequencer(stopAfter)
		time.Sleep(time.Until(takeoverAt))
		leaders.forgetTails()
		runSequencer(10 * time.Second)
	})
	updateCount := int((stopAfter + outage + 4*time.Second) / updateInterval)
	for number := range updateCount {
		time.Sleep(updateInterval)
		runLocked(func() {
			finish := c.SetText(fmt.Sprint(number, ".", strings.Repeat("x", 240)), fmt.Sprint("a", number), fmt.Sprint("b", number))
			time.AfterFunc(3*roundTrip+time.Nanosecond, func() { runLocked(finish) })
		})
	}
	tasks.Wait()

	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(2)), nil)
	require.NoError(t, err)
	recordCount, caughtUpAt := 0, time.Time{}
	for _, delta := range deltas {
		recordCount += len(delta.Added) - 1
		for _, record := range delta.Added[1:] {
			text, _, _ := strings.Cut(string(record.Data[1:]), ".")
			number, err := strconv.Atoi(text)
			require.NoError(t, err)
			require.Less(t, number, recordCount/2, "an update precedes a part of an earlier one, or of itself")
			if number <= int((stopAfter+outage)/updateInterval) {
				index, _ := slices.BinarySearchFunc(sealTimes, delta.Time, time.Time.Compare)
				caughtUpAt = sealTimes[index]
			}
		}
	}
	require.Equal(t, 2*updateCount, recordCount)
	return caughtUpAt.Sub(takeoverAt)
}

// The first sequencer stops in each write of a round in turn.
func TestRoundTripsOfATakeover(t *testing.T) {
	for _, delegationRate := range []int{0, 1} {
		for _, offset := range []time.Duration{0, 3 * roundTrip} {
			synctest.Test(t, func(t *testing.T) {
				duration := measureTakeover(t, 5*time.Second+7*time.Millisecond+offset, delegationRate)
				require.Less(t, duration, 23*roundTrip, "delegationRate=%d offset=%v", delegationRate, offset)
			})
		}
	}
}

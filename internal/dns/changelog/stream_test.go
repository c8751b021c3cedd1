package changelog_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// makeSegmentText returns a text whose change fills a segment.
func makeSegmentText(number int) string {
	return strings.TrimSpace(strings.Repeat(fmt.Sprintf("%0250d ", number), 9))
}

func addSerials(c *changelogtest.Cluster, count int) {
	for number := range count {
		c.SetText(makeSegmentText(number), "a")()
		c.RunRounds(2)
	}
}

// findRange is the specification of OpenHistory. It returns indexes of serials, which lists every serial of a zone in order.
func findRange(serials []uint32, first, last uint32) (start, end int, isFound bool) {
	for end = len(serials) - 1; end > 0 && serials[end] != last; end-- {
		if !zone.IsSerialNewer(serials[end], last) {
			return 0, 0, false
		}
	}
	for start = end; start > 0 && zone.IsSerialNewer(serials[start], first); {
		start--
	}
	return start, end, end > 0 && serials[start] == first
}

// The serials wrap and recur, and some deltas are in the tail, share a segment or span several.
func TestRangeEndsAtTheLatestUseOfItsSerials(t *testing.T) {
	for seed := range uint64(4) {
		c, random, serials := changelogtest.NewCluster(t), rand.New(rand.NewPCG(seed, 0)), []uint32{1}
		setSerial := func(serial uint32) {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(fmt.Sprint("add @ 60 SOA ns. admin. ", serial, " 1 1 1 1"))).Err)
			c.RunRounds(2)
			serials = append(serials, serial)
		}
		for number := range 300 {
			switch serial, choice := serials[len(serials)-1], random.IntN(150); {
			case choice == 0:
				setSerial(serial + 3<<29)
				setSerial(serial + 6<<29)
				setSerial(serial - random.Uint32N(100))
				continue
			case choice == 1:
				for index := range 300 {
					c.SetText(makeSegmentText(number), fmt.Sprint("n", index))()
				}
			case choice < 40:
				c.SetText(fmt.Sprint(number), "b")()
			default:
				c.SetText(makeSegmentText(number), "a")()
			}
			c.RunRounds(2)
			serials = append(serials, readSerial(t, c))
		}
		for range 100 {
			first, last := serials[random.IntN(len(serials))], serials[len(serials)-1-random.IntN(2)*random.IntN(len(serials)-1)]
			start, end, isFound := findRange(serials, first, last)
			deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &first, &last)
			if !isFound {
				require.ErrorIs(t, err, changelog.ErrNoHistory, "seed %d, from %d to %d", seed, first, last)
				continue
			}
			require.NoError(t, err, "seed %d, from %d to %d", seed, first, last)
			actual := []uint32{first}
			for _, delta := range deltas {
				actual = append(actual, delta.Added[0].GetSerial())
			}
			require.Equal(t, serials[start:end+1], actual, "seed %d", seed)
		}
	}
}

func TestIncrementalTransferReadsAsItSends(t *testing.T) {
	const serialCount = 1000
	c := changelogtest.NewCluster(t)
	addSerials(c, serialCount)
	var readCount atomic.Int64
	c.Memory.ReadHook = func(kv.Key) error { readCount.Add(1); return nil }
	var readCounts []int64
	require.NoError(t, c.TransferChanges(t.Context(), c.Zone, 2, func([]zone.Record) error {
		readCounts = append(readCounts, readCount.Load())
		return nil
	}))
	require.Len(t, readCounts, serialCount)
	require.Less(t, readCounts[0], int64(100), "reads before the first record")
	require.Less(t, readCounts[serialCount/2], int64(serialCount/2+100), "reads before the middle")
}

func TestTrimEndsARunningRead(t *testing.T) {
	c := changelogtest.NewCluster(t)
	addSerials(c, 600)
	history, err := c.GetLog().OpenHistory(t.Context(), c.Zone, new(uint32(1)), nil)
	require.NoError(t, err)
	require.NoError(t, c.Catalog.SetHistoryRetention(t.Context(), c.Zone.ID, catalog.HistoryRetention{MaxMiB: 1}))
	addSerials(c, 100)
	serial := uint32(1)
	require.ErrorIs(t, history.Visit(t.Context(), func(delta *changelog.Delta) error {
		require.Equal(t, serial, delta.Removed[0].GetSerial())
		serial = delta.Added[0].GetSerial()
		return nil
	}), changelog.ErrNoHistory)
}

func TestRebuildKeepsTheHistoryBeyondItsRetention(t *testing.T) {
	c := changelogtest.NewCluster(t)
	require.NoError(t, c.Catalog.SetHistoryRetention(t.Context(), c.Zone.ID, catalog.HistoryRetention{MaxMiB: 1}))
	staged, err := c.Catalog.StageCopy(t.Context(), c.Zone.Name)
	require.NoError(t, err)
	addSerials(c, 400)
	_, err = c.GetLog().OpenHistory(t.Context(), c.Zone, new(uint32(1)), nil)
	require.NoError(t, err)
	require.NoError(t, staged.Abort(t.Context()))
	addSerials(c, 2)
	_, err = c.GetLog().OpenHistory(t.Context(), c.Zone, new(uint32(1)), nil)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
}

type switchedBudget struct{ isExhausted bool }

func (b *switchedBudget) TryGrow(int) bool { return !b.isExhausted }
func (b *switchedBudget) Release()         {}

func TestOnlyALaterDeltaWaitsForMemory(t *testing.T) {
	c, budget := changelogtest.NewCluster(t), &switchedBudget{isExhausted: true}
	addSerials(c, 3)
	history, err := c.GetLog().OpenHistory(t.Context(), c.Zone, new(uint32(1)), nil)
	require.NoError(t, err)
	var serials []uint32
	visit := func(delta *changelog.Delta) error {
		serials, budget.isExhausted = append(serials, delta.Added[0].GetSerial()), true
		return nil
	}
	history.Budget, c.Memory.SleepHook = budget, func(time.Duration) { budget.isExhausted = false }
	require.ErrorIs(t, history.Visit(t.Context(), visit), changelog.ErrNoHistory)
	budget.isExhausted = false
	require.NoError(t, history.Visit(t.Context(), visit))
	require.Equal(t, []uint32{2, 3, 4}, serials)
}

// Knot DNS waits 5 s for the first message, and a segment of a busy zone takes two round trips. Each delta here fills two of them.
func TestRoundTripsBeforeTheFirstRecordOfABusyZone(t *testing.T) {
	c, text := changelogtest.NewCluster(t), strings.Repeat(makeSegmentText(0)+" ", 20)
	for number := range 40 {
		for index := range 7 {
			c.SetText(text+"end", fmt.Sprint("n", number, "-", index))()
		}
		c.RunRounds(2)
	}
	serial := readSerial(t, c)
	for deltaCount, maxReadCalls := range map[uint32]int64{1: 4, 4: 5, 12: 8, 36: 8} {
		var readCalls int64
		c.Memory.ReadCalls.Store(0)
		err := c.TransferChanges(t.Context(), c.Zone, serial-deltaCount, func([]zone.Record) error {
			readCalls = c.Memory.ReadCalls.Load()
			return io.EOF
		})
		require.ErrorIs(t, err, io.EOF)
		require.LessOrEqual(t, readCalls, maxReadCalls, "deltaCount=%d", deltaCount)
	}
}

//go:build !race

package readclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

func newRegistryModel(serverCount int, isCell bool) *modelFleet {
	f := newModel(serverCount, isCell)
	f.lookupRate, f.drawName, f.isRegistry = 3000*len(f.servers), makeZipfDraw(), true
	f.runFor(400 * time.Millisecond)
	return f
}

// measureCorrectPercent returns the correct answers of one second, in percent of the load.
func (f *modelFleet) measureCorrectPercent() float64 {
	return 100 * (1 - f.runFor(time.Second).failedShare) * float64(len(f.latencies)) / float64(f.lookupRate)
}

func TestOverloadedLinksKeepAnsweringAndRecover(t *testing.T) {
	t.Parallel()
	const linkPercent = 15
	for serverCount, isCell := range map[int]bool{50: false, 30: true} {
		f := newRegistryModel(serverCount, isCell)
		demand := 2 * f.runFor(200*time.Millisecond).meanRate
		f.setLinkRate(demand * linkPercent / 100)
		f.runFor(3 * time.Second)
		require.Greater(t, f.measureCorrectPercent(), linkPercent/2.0, "half of what the links could carry, with %d servers", serverCount)
		f.setLinkRate(modelLinkRate)
		f.runFor(time.Second)
		requireBoundedLoad(t, f.runFor(200*time.Millisecond), 50*time.Millisecond)
	}
}

func TestServersWithAThirdOfTheirTimeCostTheOthersLittle(t *testing.T) {
	t.Parallel()
	for serverCount, isCell := range map[int]bool{40: false, 30: true} {
		f := newRegistryModel(serverCount, isCell)
		healthyP99 := f.runFor(300 * time.Millisecond).p99
		for index := range serverCount / 10 {
			f.servers[index*len(f.groups)+index].pausedPercent = 67
		}
		f.runFor(time.Second)
		requireBoundedLoad(t, f.runFor(time.Second), healthyP99*3/2)
	}
}

// Without longer ticks each read has datagrams of its own, and the links carry 7% of this load.
func TestSmallFleetFillsItsDatagramsOnOverloadedLinks(t *testing.T) {
	t.Parallel()
	f := newModelFleet(10)
	f.lookupRate, f.drawName, f.isRegistry = 200*len(f.servers), func(random *rand.Rand) int { return random.IntN(modelNameCount) }, true
	f.runFor(time.Second)
	f.setLinkRate(1000)
	f.lookupRate = 900 * len(f.servers)
	f.runFor(4 * time.Second)
	require.Greater(t, f.measureCorrectPercent(), 40.0)
}

// The loop and the link of one front end are each stalled for 70% of the time, 50 ms at once on average.
func TestStarvedFrontEndOfACellAnswersEveryLookup(t *testing.T) {
	t.Parallel()
	f := newModel(30, true)
	f.addGateway()
	f.stopTwoDomains()
	starved := f.servers[len(f.servers)-1]
	f.lookupRate, f.drawName, f.isRegistry = 6200, makeZipfDraw(), true
	f.runFor(time.Second)
	drawStall := func(mean time.Duration) time.Duration {
		return min(time.Duration(f.random.ExpFloat64()*float64(mean)), 5*mean)
	}
	runStarved := func(duration time.Duration) (failedCount int) {
		var nextStallAt [2]quorumread.MonotonicTime
		for end := f.now.Add(duration); f.now < end; {
			for index, freeAt := range []*quorumread.MonotonicTime{&starved.busyUntil, &starved.linkFreeAt} {
				if f.now >= nextStallAt[index] {
					*freeAt = max(*freeAt, f.now).Add(drawStall(50 * time.Millisecond))
					nextStallAt[index] = freeAt.Add(drawStall(20 * time.Millisecond))
				}
			}
			f.latencies = f.latencies[:0]
			f.advance(time.Millisecond)
			failedCount += len(slices.DeleteFunc(f.latencies, func(latency time.Duration) bool { return latency != failedLatency }))
		}
		return failedCount
	}
	before := *starved.loop.reader.GetCounters()
	failedCount := runStarved(10 * time.Second)
	after := starved.loop.reader.GetCounters()
	repeatedCount := after[quorumread.CountRetransmissions] - before[quorumread.CountRetransmissions] + after[quorumread.CountHedges] - before[quorumread.CountHedges]
	require.Zero(t, failedCount)
	require.Zero(t, after[quorumread.CountCoreReads])
	require.Less(t, repeatedCount, (after[quorumread.CountReads]-before[quorumread.CountReads])/1000)
}

// A lookup waits half a tick for its own, and about one for those of its members. Without the polls it also waits for its next one.
func TestResponsesInACellWaitForNoTick(t *testing.T) {
	t.Parallel()
	f := newRegistryModel(30, true)
	f.stopTwoDomains()
	f.lookupRate = 6170 * len(f.listUp())
	f.runFor(time.Second)
	result := f.runFor(300 * time.Millisecond)
	require.Less(t, result.p50, 2*modelOneWayDelay+f.listUp()[0].loop.tick*7/4)
	require.Less(t, result.datagramsPerLookup, 0.9)
}

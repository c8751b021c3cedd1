package quorumread

import (
	"fmt"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The members that return have dropped the old requests, so only a new request shows that they work. The core cannot answer instead.
func TestCellReadFindsReturnedMembersWhenAnAttackShifts(t *testing.T) {
	const lookupsPerSecond, maxLatency = 500, 100 * time.Millisecond
	for _, targets := range [][]kv.ServerID{{7, 8}, {7, 9}, {8, 9}, {8, 10}} {
		t.Run(fmt.Sprint(targets), func(t *testing.T) {
			n := newCellNetwork(t, makeTestKey(0))
			n.silence(coreServers...)
			for round := range 6 {
				for _, server := range cellServers[1:] {
					isTarget := server == targets[0] || server == targets[1]
					if n.members[server].lossPercent = 0; isTarget == (round%2 == 0) {
						n.silence(server)
					}
				}
				n.runLoad(lookupsPerSecond, 5*time.Second+time.Duration(round)*130*time.Millisecond, 1<<20, nil)
			}
			n.runFor(DefaultTimeout)
			failedCount, longest := 0, time.Duration(0)
			for _, lookup := range n.lookups {
				if longest = max(longest, lookup.latency); lookup.Err != nil {
					failedCount++
				}
			}
			if failedCount > 0 || longest > maxLatency {
				t.Errorf("%d of %d lookups failed and the longest took %v, expected none and at most %v", failedCount, len(n.lookups), longest, maxLatency)
			}
		})
	}
}

// The member that reads a pending key in the core for its cell says so, and is then paused.
func TestFrontEndLeavesAPendingRelayOnlyOnceItIsSilent(t *testing.T) {
	const relayDelay = 300 * time.Millisecond
	for _, isPaused := range []bool{false, true} {
		key := makeTestKey(1)
		n := newCellNetwork(t, key)
		n.invalidate(key, 6, cellServers...)
		n.reader.cell.findRoute(key).deferringSlot = 2
		relay := n.members[cellServers[2]]
		relay.reportsPending, relay.relayDelay = true, relayDelay
		token := n.startLookup(key)
		if n.runFor(5 * time.Millisecond); isPaused {
			n.silence(cellServers[2])
		}
		n.runFor(100 * time.Millisecond)
		if isDone := n.lookups[token].isDone; isDone != isPaused || n.lookups[token].Err != nil {
			t.Errorf("isPaused = %t: isDone = %t and error %v after 100 ms, expected %t and none", isPaused, isDone, n.lookups[token].Err, isPaused)
		}
		n.runFor(time.Second)
		if counters := n.reader.GetCounters(); !isPaused && counters[CountRelayHedges]+counters[CountRelayFallbacks] > 0 {
			t.Errorf("counters = %v, expected no further relay and no direct read", counters)
		}
		n.checkIdle()
	}
}

package cellfeed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// countPayloads streams an entry in each millisecond to 18 cells. It returns the payloads that server 1 gets in the third second.
// From the second one, the reports of a server take its getDelay.
func countPayloads(getDelay func(kv.ServerID) time.Duration) (count int) {
	type delivery struct {
		at     time.Duration
		from   kv.ServerID
		report cellwire.Held
	}
	var (
		now        time.Duration
		deliveries []delivery
	)
	groups := makeTestGroups(18)
	f := newTestFeed(groups...)
	f.sender.send = func(to kv.ServerID, _ []byte) {
		if to == 1 && now > 2*time.Second {
			count++
		}
		d := delivery{now + time.Millisecond, to, cellwire.Held{Log: f.log, Nonce: 1, AsOf: max(f.findMember(to).streamed, testStart), Echo: now}}
		if now > time.Second {
			d.at += getDelay(to)
		}
		deliveries = append(deliveries, d)
	}
	for now = time.Millisecond; now < 3*time.Second; now += time.Millisecond {
		deliveries = slices.DeleteFunc(deliveries, func(d delivery) bool {
			if d.at <= now {
				f.HandleHeld(now, d.from, &d.report)
			}
			return d.at <= now
		})
		index := f.last + 1
		f.AddProposed(Entry{Index: index})
		f.SetCommitted(index)
		f.buffer.AddApplied(now, kv.Position{Term: testTerm, Index: index}, groups, nil)
		f.SetStable(index, 0)
		f.sender.Flush(now)
	}
	return count
}

func TestOnlyASharedDelayLengthensTheInterval(t *testing.T) {
	const delay = 200 * time.Millisecond
	usualCount := float64(time.Second / GetDefaultTuning().MaxInterval)
	require.InDelta(t, usualCount, countPayloads(func(server kv.ServerID) time.Duration { return time.Duration(server%2) * delay }), 2)
	require.InDelta(t, usualCount/maxSpacingFactor, countPayloads(func(kv.ServerID) time.Duration { return delay }), 2)
}

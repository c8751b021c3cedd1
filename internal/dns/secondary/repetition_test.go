package secondary

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// requireDelay makes one attempt, and checks the delay before the next.
func (f *fixture) requireDelay(refresher *Refresher, followed *followedZone, expected time.Duration) {
	f.t.Helper()
	start := time.Now()
	_ = refresher.refreshZone(f.t.Context(), f.served.Name, followed) // The delay shows the result.
	require.WithinRange(f.t, followed.dueAt, start.Add(expected), time.Now().Add(expected))
	followed.isAnsweringNotify = false
}

// REFRESH and RETRY are 60 s. The other primary confirms the zone's serial, so each attempt succeeds.
func TestNotifyOfAFailingPrimaryIsRetried(t *testing.T) {
	for name, test := range map[string]struct{ isFirst, answersSOA bool }{
		"first": {isFirst: true}, "fallback": {}, "fallback that refuses only transfers": {answersSOA: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var isRepaired atomic.Bool
			ahead := startPrimary(t, func(queryType uint16) int {
				if isRepaired.Load() || test.answersSOA && queryType == dns.TypeSOA {
					return 2
				}
				return 0
			})
			addresses := []netip.AddrPort{startPrimary(t, func(uint16) int { return 1 }), ahead}
			if test.isFirst {
				addresses[0], addresses[1] = ahead, addresses[0]
			}
			require.NoError(t, f.followPrimaries(1, addresses...))
			refresher, followed := f.newRefresher(), &followedZone{isAnsweringNotify: true}
			f.requireDelay(refresher, followed, minInterval)
			f.requireDelay(refresher, followed, 2*minInterval)
			isRepaired.Store(true)
			f.requireDelay(refresher, followed, time.Minute)
			require.Equal(t, "serial 2, 0 old", f.describeZone())
		})
	}
}

func TestPrimaryWithALowerSerialCausesNoRepetition(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(2, startPrimary(t, func(uint16) int { return 1 }), startPrimary(t, func(uint16) int { return 2 })))
	f.requireDelay(f.newRefresher(), &followedZone{isAnsweringNotify: true}, time.Minute)
}

func TestNotifyResetsTheRetryDelay(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { return 0 })))
	refresher, followed := f.newRefresher(), &followedZone{}
	for _, expected := range []time.Duration{minInterval, 2 * minInterval, 4 * minInterval} {
		f.requireDelay(refresher, followed, expected)
	}
	followed.isAnsweringNotify = true
	f.requireDelay(refresher, followed, minInterval)
}

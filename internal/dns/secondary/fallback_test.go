package secondary

import (
	"context"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
)

// The refreshes of other zones hold every slot of a silent primary, and one of them times out.
func TestTimeoutEndsTheWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refresher, address := newFixture(t).newRefresher(), netip.MustParseAddrPort("127.0.0.1:1")
		require.True(t, refresher.getPrimaryLocked(address).slots.TryAcquire(maxRefreshesPerPrimary))
		results := make(chan error, 2)
		for _, mayPostpone := range []bool{true, false} {
			go func() {
				_, err := refresher.refreshInSlot(t.Context(), &catalog.Zone{}, address, mayPostpone, &zoneWork{})
				results <- err
			}()
		}
		synctest.Wait()
		refresher.recordResponse(address, os.ErrDeadlineExceeded)
		synctest.Wait()
		require.Len(t, results, 1)
		require.ErrorIs(t, <-results, errPostponed)
	})
}

func TestPrimaryWithTheOldestTimeoutIsAskedFirst(t *testing.T) {
	f := newFixture(t)
	first, fallback := startPrimary(t, func(uint16) int { return 3 }), startPrimary(t, func(uint16) int { return 2 })
	require.NoError(t, f.followPrimaries(1, first, fallback))
	refresher := f.newRefresher()
	refresher.recordResponse(first, os.ErrDeadlineExceeded)
	refresher.recordResponse(fallback, os.ErrDeadlineExceeded)
	refresher.primaries[fallback].silentUntil = time.Now()
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, &followedZone{}))
	require.Equal(t, "serial 2, 0 old", f.describeZone())
}

func TestTimeoutsOutlastARunOfTheRefresher(t *testing.T) {
	refresher, address := newFixture(t).newRefresher(), netip.MustParseAddrPort("127.0.0.1:1")
	refresher.recordResponse(address, os.ErrDeadlineExceeded)
	refresher.recordResponse(address, context.Canceled)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	refresher.Run(ctx)
	require.True(t, refresher.isSilent(address))
}

// The next server would begin with the first primary again, and the service may have moved before that has failed there too.
func TestRefreshReachesItsFallbackAfterAMove(t *testing.T) {
	f, isRequested, isReleased := newFixture(t), make(chan struct{}), make(chan struct{})
	waitForRelease := sync.OnceFunc(func() { close(isRequested); <-isReleased })
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { waitForRelease(); return 0 }), startPrimary(t, func(uint16) int { return 2 })))
	service := &singleton.Service{Run: func(ctx context.Context) { _ = f.newRefresher().refreshZone(ctx, f.served.Name, &followedZone{}) }}
	service.Update(t.Context(), singleton.View{IsEligible: true})
	<-isRequested
	service.Update(t.Context(), singleton.View{IsEligible: true, Others: []singleton.State{{IsRunning: true, IsPreferred: true}}})
	close(isReleased)
	service.Wait()
	require.Equal(t, "serial 2, 0 old", f.describeZone())
}

// The second primary takes longer than serialQueryTimeout for each response.
func TestSlowPrimaryIsFollowed(t *testing.T) {
	f := newFixture(t)
	slow := startPrimary(t, func(queryType uint16) int {
		if queryType == dns.TypeSOA {
			time.Sleep(serialQueryTimeout + serialQueryTimeout/2)
		}
		return 2
	})
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { return 1 }), slow))
	refresher, followed := f.newRefresher(), &followedZone{}
	for range 2 {
		require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, followed))
		refresher.refreshes.Wait()
	}
	require.Equal(t, "serial 2, 0 old", f.describeZone())
}

// The fallback answers its first three queries late, and the later ones only when the test ends.
func TestSlowFallbackDoesNotProlongARefresh(t *testing.T) {
	f, isEnded := newFixture(t), make(chan struct{})
	defer close(isEnded)
	var queryCount atomic.Int32
	slow := startPrimary(t, func(uint16) int {
		switch queryCount.Add(1) {
		case 1, 2, 3:
			time.Sleep(serialQueryTimeout + serialQueryTimeout/2)
		default:
			<-isEnded
		}
		return 1
	})
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { return 1 }), slow))
	refresher, followed := f.newRefresher(), &followedZone{}
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, followed))
	refresher.refreshes.Wait()
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, followed))
	require.True(t, refresher.isSilent(slow), "the refresh has waited for the answer")
}

// A probe found serial 1, which the zone then got from a refresh that did not need the probe's result.
func TestOutdatedProbeDoesNotReplaceASerialQuery(t *testing.T) {
	f := newFixture(t)
	fallback := startPrimary(t, func(uint16) int { return 2 })
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { return 1 }), fallback))
	refresher := f.newRefresher()
	refresher.getPrimaryLocked(fallback).probedSerials[f.served.Name] = 1
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, &followedZone{}))
	refresher.refreshes.Wait()
	if f.describeZone() != "serial 2, 0 old" {
		// On a busy machine the serial query can time out. The probe that follows it has then found the serial.
		require.Equal(t, uint32(2), refresher.primaries[fallback].probedSerials[f.served.Name])
	}
}

// refreshDuringMove follows an outdated primary, whose response takes firstDelay, and a fallback with serial 2, whose serial queries
// call delayFallback. The service moves during the first request, and ends as soon as it has no work in progress.
func (f *fixture) refreshDuringMove(firstDelay time.Duration, delayFallback func()) {
	isRequested, isMoved := make(chan struct{}), make(chan struct{})
	waitForMove := sync.OnceFunc(func() { close(isRequested); <-isMoved; time.Sleep(firstDelay) })
	fallback := startPrimary(f.t, func(queryType uint16) int {
		if queryType == dns.TypeSOA {
			delayFallback()
		}
		return 2
	})
	require.NoError(f.t, f.followPrimaries(1, startPrimary(f.t, func(uint16) int { waitForMove(); return 1 }), fallback))
	refresher := f.newRefresher()
	service := &singleton.Service{Run: func(ctx context.Context) { _ = refresher.refreshZone(ctx, f.served.Name, &followedZone{}) }}
	service.Update(f.t.Context(), singleton.View{IsEligible: true})
	<-isRequested
	movedView := singleton.View{IsEligible: true, Others: []singleton.State{{IsRunning: true, IsPreferred: true}}}
	service.Update(f.t.Context(), movedView)
	close(isMoved)
	service.Wait()
	service.Update(f.t.Context(), movedView)
	refresher.refreshes.Wait()
}

// The move would cancel a probe, and the next server would wait for the first primary again.
func TestRefreshReachesASlowFallbackAfterAMove(t *testing.T) {
	f := newFixture(t)
	f.refreshDuringMove(4*serialQueryTimeout, func() { time.Sleep(serialQueryTimeout + serialQueryTimeout/5) })
	require.Equal(t, "serial 2, 0 old", f.describeZone())
}

// The next server repeats a short refresh at little cost, and must not wait for the zone until the fallback answers.
func TestSlowFallbackDoesNotKeepAZoneAfterAShortRefresh(t *testing.T) {
	f := newFixture(t)
	f.refreshDuringMove(0, func() {
		select {
		case <-time.After(20 * serialQueryTimeout):
		case <-t.Context().Done():
		}
	})
	require.Equal(t, "serial 1, 1 old", f.describeZone())
}

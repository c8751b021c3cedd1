package secondary

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// startPrimary serves "test." without history, at the result of getSerial for each request. It refuses the request if that is 0.
func startPrimary(t *testing.T, getSerial func(queryType uint16) int) netip.AddrPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
			response, serial := new(dns.Msg).SetReply(request), getSerial(request.Question[0].Qtype)
			soa, _ := dns.NewRR(fmt.Sprintf("test. 60 SOA ns. admin. %d 60 60 600 1", serial))
			text, _ := dns.NewRR("a.test. 60 TXT new")
			switch response.Authoritative = true; {
			case serial == 0:
				response.Rcode = dns.RcodeRefused
			case request.Question[0].Qtype == dns.TypeSOA:
				response.Answer = []dns.RR{soa}
			default:
				response.Answer = []dns.RR{soa, text, soa}
			}
			_ = writer.WriteMsg(response) // The client may have closed the connection.
		}))
	}()
	return netip.MustParseAddrPort(listener.Addr().String())
}

func (f *fixture) newRefresher() *Refresher {
	return &Refresher{
		Zones: f.Cluster, Logger: slog.New(slog.DiscardHandler),
		primaries: map[netip.AddrPort]*primaryState{},
	}
}

// followPrimaries does what `zone import --follow --replace` does.
func (f *fixture) followPrimaries(serial int, addresses ...netip.AddrPort) error {
	source := zoneio.FromReader(strings.NewReader(fmt.Sprintf("test. 60 SOA ns. admin. %d 60 60 600 1\ntest. NS ns.\na.test. TXT old\n", serial)))
	_, err := f.Import(f.t.Context(), source, zoneio.Options{Replace: true, Primary: &catalog.Primary{Addresses: addresses}})
	return err
}

// A load balancer passes the IXFR request to a current primary, and the AXFR request to an outdated one.
func TestFullTransferDoesNotLowerTheSerial(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(20, startPrimary(t, func(queryType uint16) int {
		return map[uint16]int{dns.TypeIXFR: 21, dns.TypeSOA: 21, dns.TypeAXFR: 10}[queryType]
	})))
	err := f.newRefresher().refreshZone(t.Context(), f.served.Name, &followedZone{})
	require.Equal(t, "serial 20, 1 old", f.describeZone())
	require.ErrorIs(t, err, errLowerSerial)
}

func TestFailureOfAFormerPrimaryDoesNotExpireTheZone(t *testing.T) {
	f := newFixture(t)
	moveZone := sync.OnceValue(func() error { return f.followPrimaries(2, startPrimary(t, func(uint16) int { return 2 })) })
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { _ = moveZone(); return 0 })))
	followed := &followedZone{id: f.Catalog.GetState().FindZone(f.served.Name).ID, status: Status{RefreshedAt: time.Now().Add(-time.Hour)}}
	refresher := f.newRefresher()
	refresher.zones = map[catalog.Name]*followedZone{f.served.Name: followed}
	require.Error(t, refresher.refreshZone(t.Context(), f.served.Name, followed))
	require.NoError(t, moveZone())
	require.Empty(t, refresher.runTick(f.Catalog.GetState(), true))
	status, err := ReadStatus(t.Context(), f.Cluster, f.Catalog.GetState().FindZone(f.served.Name))
	require.NoError(t, err)
	require.Empty(t, status.Failure)
}

func TestFallbackOfAFormerPrimaryIsNotFollowed(t *testing.T) {
	f := newFixture(t)
	moveZone := sync.OnceValue(func() error { return f.followPrimaries(2, startPrimary(t, func(uint16) int { return 2 })) })
	first, fallback := startPrimary(t, func(uint16) int { _ = moveZone(); return 1 }), startPrimary(t, func(uint16) int { return 9 })
	require.NoError(t, f.followPrimaries(1, first, fallback))
	require.NoError(t, f.newRefresher().refreshZone(t.Context(), f.served.Name, &followedZone{}))
	require.NoError(t, moveZone())
	require.Equal(t, "serial 2, 1 old", f.describeZone())
}

func TestPrimaryThatHasTimedOutIsAskedLast(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int32
	first, fallback := startPrimary(t, func(uint16) int { requestCount.Add(1); return 2 }), startPrimary(t, func(uint16) int { return 2 })
	require.NoError(t, f.followPrimaries(1, first, fallback))
	refresher := f.newRefresher()
	refresher.recordResponse(first, os.ErrDeadlineExceeded)
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, &followedZone{}))
	require.Equal(t, "serial 2, 0 old", f.describeZone())
	require.Zero(t, requestCount.Load())

	refresher.primaries[first].silentUntil = time.Now()
	require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, &followedZone{}))
	require.Zero(t, refresher.primaries[first].silentUntil, "a serial query has succeeded")
}

func TestNotifyReachesAPrimaryThatHasTimedOut(t *testing.T) {
	for fallbackSerial, expected := range map[int]string{1: "serial 3, 0 old", 2: "serial 2, 0 old"} {
		f := newFixture(t)
		first, fallback := startPrimary(t, func(uint16) int { return 3 }), startPrimary(t, func(uint16) int { return fallbackSerial })
		require.NoError(t, f.followPrimaries(1, first, fallback))
		refresher, followed := f.newRefresher(), &followedZone{isAnsweringNotify: true}
		refresher.recordResponse(first, os.ErrDeadlineExceeded)
		require.NoError(t, refresher.refreshZone(t.Context(), f.served.Name, followed))
		require.Equal(t, expected, f.describeZone())
		if fallbackSerial == 2 {
			require.LessOrEqual(t, time.Until(followed.dueAt), silentInterval, "the first primary was not asked")
		}
	}
}

func TestIncrementalTransferOutlastsAMove(t *testing.T) {
	f, isRequested, isReleased := newFixture(t), make(chan struct{}), make(chan struct{})
	waitForRelease := sync.OnceFunc(func() { close(isRequested); <-isReleased })
	require.NoError(t, f.followPrimaries(1, startPrimary(t, func(uint16) int { waitForRelease(); return 2 })))
	service := &singleton.Service{Run: func(ctx context.Context) { _ = f.newRefresher().refreshZone(ctx, f.served.Name, &followedZone{}) }}
	service.Update(t.Context(), singleton.View{IsEligible: true})
	<-isRequested
	service.Update(t.Context(), singleton.View{IsEligible: true, Others: []singleton.State{{IsRunning: true, IsPreferred: true}}})
	state := service.GetState()
	close(isReleased)
	service.Wait()
	require.False(t, state.IsRunning)
	require.Equal(t, []string{"test."}, state.BusySubjects)
	require.Equal(t, "serial 2, 0 old", f.describeZone())
}

// The stale expiry of this server would otherwise expire the zone.
func TestZoneIsLeftToTheServerThatTransfersIt(t *testing.T) {
	f, contexts := newFixture(t), make(chan context.Context)
	service := &singleton.Service{Run: func(ctx context.Context) { contexts <- ctx }}
	service.Update(t.Context(), singleton.View{IsEligible: true, Others: []singleton.State{{StalledCount: 1, BusySubjects: []string{"test."}}}})
	refresher, followed := f.newRefresher(), &followedZone{id: f.served.ID, dueAt: time.Now().Add(time.Hour), expiresAt: time.Now().Add(-time.Hour)}
	refresher.ctx, refresher.zones = <-contexts, map[catalog.Name]*followedZone{f.served.Name: followed}
	require.Empty(t, refresher.runTick(f.Catalog.GetState(), true))
	refresher.HandleNotify(f.served.Name)
	refresher.refreshes.Wait()
	require.True(t, followed.isNotified, "a refresh has started")

	service.Update(t.Context(), singleton.View{IsEligible: true})
	require.Empty(t, refresher.runTick(f.Catalog.GetState(), false))
	refresher.refreshes.Wait()
	require.False(t, followed.isNotified, "no refresh has started")
}

func TestRefreshThatWaitsForASlotPostponesNoMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, address := newFixture(t), netip.MustParseAddrPort("127.0.0.1:1")
		require.NoError(t, f.followPrimaries(1, address))
		refresher := f.newRefresher()
		require.True(t, refresher.getPrimaryLocked(address).slots.TryAcquire(maxRefreshesPerPrimary))
		service := &singleton.Service{Run: func(ctx context.Context) { _ = refresher.refreshZone(ctx, f.served.Name, &followedZone{}) }}
		service.Update(t.Context(), singleton.View{IsEligible: true})
		synctest.Wait()
		service.Update(t.Context(), singleton.View{IsEligible: true})
		require.Empty(t, service.GetState().BusySubjects)
	})
}

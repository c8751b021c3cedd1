package secondary

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// startScriptedPrimary answers each query type with its records, and reports timeToExpiry in the EXPIRE option.
func startScriptedPrimary(t *testing.T, timeToExpiry uint32, answers map[uint16][]dns.RR) netip.AddrPort {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
			response := new(dns.Msg).SetReply(request).SetEdns0(dns.MinMsgSize, false)
			response.Authoritative, response.Answer = true, answers[request.Question[0].Qtype]
			response.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EXPIRE{Code: dns.EDNS0EXPIRE, Expire: timeToExpiry}}
			_ = writer.WriteMsg(response) // The client may have closed the connection.
		}))
	}()
	return netip.MustParseAddrPort(listener.Addr().String())
}

func parseRecord(text string) dns.RR { return testutil.RequireValue(dns.NewRR(text)) }

func makeSOA(serial, expire int) dns.RR {
	return parseRecord(fmt.Sprintf("test. 60 SOA ns. admin. %d 60 60 %d 1", serial, expire))
}

// startCurrentPrimary has serial 1, as followPrimaries imports it.
func startCurrentPrimary(t *testing.T, timeToExpiry uint32) netip.AddrPort {
	soa := []dns.RR{makeSOA(1, 600)}
	return startScriptedPrimary(t, timeToExpiry, map[uint16][]dns.RR{dns.TypeSOA: soa, dns.TypeIXFR: soa})
}

// refreshOnce returns the state of the zone after its first refresh, and the earliest time of that refresh.
func (f *fixture) refreshOnce() (*followedZone, time.Time) {
	followed, start := &followedZone{}, time.Now()
	require.NoError(f.t, f.tryRefresh(followed))
	return followed, start
}

func (f *fixture) tryRefresh(followed *followedZone) error {
	refresher := f.newRefresher()
	refresher.Coordinator = update.NewCoordinator(f.store, f.Catalog, update.Options{})
	defer refresher.Coordinator.WaitForCleanups()
	return refresher.refreshZone(f.t.Context(), f.served.Name, followed)
}

func requireExpiry(t *testing.T, followed *followedZone, start time.Time, expected time.Duration) {
	t.Helper()
	require.WithinRange(t, followed.expiresAt, start.Add(expected), time.Now().Add(expected))
}

func TestLowerExpireFieldDoesNotExpireTheZone(t *testing.T) {
	f, lowered := newFixture(t), makeSOA(2, 200)
	require.NoError(t, f.followPrimaries(1, startScriptedPrimary(t, 200, map[uint16][]dns.RR{
		dns.TypeIXFR: {lowered, makeSOA(1, 600), lowered, lowered},
	})))
	followed, start := f.refreshOnce()
	requireExpiry(t, followed, start, 200*time.Second)
}

func TestFirstRefreshTakesThePrimarysTimeToExpiry(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 50)))
	followed, start := f.refreshOnce()
	requireExpiry(t, followed, start, 50*time.Second)
	require.True(t, followed.dueAt.Before(followed.expiresAt), "REFRESH exceeds the time to expiry")
}

func TestFallbackWithAnEqualSerialExtendsTheTimeToExpiry(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.followPrimaries(1, startCurrentPrimary(t, 50), startCurrentPrimary(t, 600), startCurrentPrimary(t, 70)))
	followed, start := f.refreshOnce()
	requireExpiry(t, followed, start, 600*time.Second)
}

func TestDNAMEAtAZoneCutIsFollowed(t *testing.T) {
	first, second := makeSOA(1, 600), makeSOA(2, 600)
	added := []dns.RR{parseRecord("cut.test. 60 NS ns."), parseRecord("cut.test. 60 DNAME other.")}
	full := slices.Concat([]dns.RR{second}, added, []dns.RR{second})
	for _, answers := range []map[uint16][]dns.RR{
		{dns.TypeIXFR: slices.Concat([]dns.RR{second, first}, full)},
		{dns.TypeIXFR: full, dns.TypeAXFR: full},
	} {
		f := newFixture(t)
		require.NoError(t, f.followPrimaries(1, startScriptedPrimary(t, 600, answers)))
		f.refreshOnce()
		require.Contains(t, f.describeZone(), "serial 2")
	}
}

package secondary

import (
	"crypto"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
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
	follower, followed, start := f.newFollower(), &followedZone{}, time.Now()
	follower.Coordinator = update.NewCoordinator(f.store, f.Catalog, update.Options{})
	require.NoError(f.t, follower.refreshZone(f.t.Context(), f.served.Name, followed))
	follower.Coordinator.WaitForCleanups()
	return followed, start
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

func TestBogusSerialDoesNotBlockALaterOne(t *testing.T) {
	key := parseRecord("test. 60 DNSKEY 257 3 15 AA==").(*dns.DNSKEY)
	privateKey := testutil.RequireValue(key.Generate(256)).(crypto.Signer)
	sign := func(records ...dns.RR) (signed []dns.RR) {
		for _, record := range records {
			now := uint32(time.Now().Unix())
			signature := &dns.RRSIG{
				Hdr: dns.RR_Header{Ttl: 60}, Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: "test.", Inception: now - 3600, Expiration: now + 3600,
			}
			require.NoError(t, signature.Sign(privateKey, []dns.RR{record}))
			signed = append(signed, record, signature)
		}
		return signed
	}
	others := sign(parseRecord("test. 60 NS ns."), key, parseRecord("test. 60 NSEC test. NS SOA RRSIG NSEC DNSKEY"))
	first, third := sign(makeSOA(1, 600)), sign(makeSOA(3, 600))
	bogus := []dns.RR{makeSOA(2, 600), third[1]}
	// The incremental transfer stalls after the bogus delta, so that it is verified alone.
	primary := startScriptedPrimary(t, 600, map[uint16][]dns.RR{
		dns.TypeIXFR: slices.Concat(third[:1], first, bogus, bogus[:1]),
		dns.TypeAXFR: slices.Concat(third, others, third[:1]),
	})
	var text strings.Builder
	for _, record := range slices.Concat(first, others) {
		fmt.Fprintln(&text, record)
	}
	f := newFixture(t)
	options := zoneio.Options{Replace: true, Primary: &catalog.Primary{Addresses: []netip.AddrPort{primary}}}
	testutil.RequireValue(f.Import(t.Context(), zoneio.FromReader(strings.NewReader(text.String())), options))
	f.refreshOnce()
	served := f.Catalog.GetState().FindZone(f.served.Name)
	soa := testutil.RequireValue(f.ReadSOA(t.Context(), served))
	require.EqualValues(t, 3, soa.GetSerial(0))
}

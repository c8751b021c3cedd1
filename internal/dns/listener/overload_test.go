package listener

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// singleNameSet excludes every key but one.
type singleNameSet struct{ key kv.Key }

func (s *singleNameSet) Excludes(key kv.Key) bool   { return key != s.key }
func (*singleNameSet) Add(kv.Key)                   {}
func (*singleNameSet) RequestRefresh(time.Duration) {}

func (f *fixture) handleBatch(queue admission.Queue, count int, buildRequest func(index int) []byte) *dns.Conn {
	return f.handleBatchFrom("127.0.0.1", queue, count, buildRequest)
}

// handleBatchFrom gives the first worker count requests from a socket of the test at one instant, as if they had waited in queue.
func (f *fixture) handleBatchFrom(address string, queue admission.Queue, count int, buildRequest func(index int) []byte) *dns.Conn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(address)})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	w, client := f.workers[0], netip.MustParseAddrPort(conn.LocalAddr().String())
	w.driver.RunBatch(func() {
		w.startBatch(queue)
		for index := range count {
			w.udpListeners[0].handleDatagram(&udp.Message{Data: buildRequest(index), Remote: client}, nil, w.driver.GetTime(), maxRequestAge)
		}
	})
	return &dns.Conn{Conn: conn}
}

// A resolver that minimizes its queries (RFC 9156) asks for a split point, which has no stripe, before any name below it.
func TestOverloadRefusesOnlyTheSuspectQueries(t *testing.T) {
	names := &singleNameSet{}
	f := startServer(t, Config{RateLimit: RateLimit{Disabled: true}}, func(backend *Backend) { backend.Names = names })
	names.key = f.process.GetKey("www.example.")
	f.process.Import("$ORIGIN test.\n$TTL 1\n@ SOA ns.other. hostmaster 1 1 1 1 1\n@ NS ns.other.\n" + querytest.FormatSplitPoint("co"))
	requests := [][]byte{f.pack(newQuery("co.test.", dns.TypeA)), f.pack(newQuery("a.WWW.example.", dns.TypeA))}
	f.handleBatch(admission.Queue{Fill: 0.5}, 100, func(index int) []byte { return requests[index%2] })
	require.Zero(t, f.getTotals().refusals)
	requests = [][]byte{f.pack(newQuery("absent.example.", dns.TypeA)), requests[0][:20]}
	f.handleBatch(admission.Queue{Fill: 0.5}, 100, func(index int) []byte { return requests[index%2] })
	require.Equal(t, [admission.VerdictCount]uint64{admission.UnknownName: 46, admission.Invalid: 46}, f.getTotals().refusals)
}

func TestSocketFilterDropsAFloodOfNewNetworksUntilItEnds(t *testing.T) {
	const probeCount = 100
	testutil.RequireSocketFilterMemory(t)
	f := startServer(t, Config{UDPWorkers: 1, RateLimit: RateLimit{Disabled: true}})
	w, conn, request := f.workers[0], f.dial("udp"), f.pack(newQuery("www.example.", dns.TypeA))
	f.handleBatch(admission.Queue{Fill: 1}, 10*admission.MinNewcomerQuota, func(int) []byte { return request })
	// The worker's lock keeps the timer from removing the filter.
	w.driver.RunBatch(func() {
		w.updateSampling(admission.Queue{Fill: 1})
		for range probeCount {
			f.write(conn, request)
		}
		testutil.WaitUntil(t, "the drops are counted", func() bool { return f.getTotals().filteredCount > probeCount/2 })
	})
	testutil.WaitUntil(t, "the filter is removed", func() bool { return !w.udpListeners[0].overflow.hasFilter.Load() })
	for range probeCount {
		f.expectRcode("udp", request, dns.RcodeSuccess)
	}
}

// The configured limit would answer the excess with SERVFAIL if the connection were read at once.
func TestConnectionAboveItsQuotaWaitsAndLosesNothing(t *testing.T) {
	const queryCount = 3000
	f := startServer(t, Config{MaxLookupsPerSecond: 5000})
	conn := f.dial("tcp")
	stream := bytes.Repeat(dnswire.AppendFrame(nil, f.pack(newQuery("absent.example.", dns.TypeA))), queryCount)
	go func() { _, _ = conn.Conn.Write(stream) }() // A failure shows as a missing response.
	for range queryCount {
		response, _ := f.read(conn)
		require.Equal(t, dns.RcodeNameError, response.Rcode)
	}
}

func TestResponsesToAnUnprovenNetworkAreBounded(t *testing.T) {
	const queryCount = 200
	f := startServer(t, Config{RateLimit: RateLimit{BytesPerSecond: 200}})
	f.process.Import("$ORIGIN test.\n$TTL 1\n@ SOA ns.other. hostmaster 1 1 1 1 1\n@ NS ns.other.\n$GENERATE 0-199 h$ A 192.0.2.1\n")
	sendQueries := func(client string) totals {
		f.handleBatchFrom(client, admission.Queue{}, queryCount, func(index int) []byte {
			return f.pack(newQuery(fmt.Sprintf("h%d.test.", index), dns.TypeA))
		})
		f.waitUntilIdle()
		return f.getTotals()
	}
	require.Zero(t, sendQueries("127.0.0.1").truncatedCount, "limited responses to this machine")
	unproven := sendQueries("127.0.0.2")
	require.Greater(t, unproven.drops[dropRateLimit], uint64(queryCount*3/4))
	require.Greater(t, unproven.truncatedCount, unproven.drops[dropRateLimit], "some responses have TC")
	f.expectRcode("tcp", f.pack(newQuery("h0.test.", dns.TypeA)), dns.RcodeSuccess)
	require.Equal(t, unproven.truncatedCount, sendQueries("127.0.0.2").truncatedCount, "limited responses after a proof of the address")
}

func TestRepeatedSignedQueryIsLimited(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{ResponsesPerSecond: 1}})
	request, _ := f.sign(newQuery("big.example.", dns.TypeTXT), f.admin.Key, time.Now())
	f.expectRcode("udp", request, dns.RcodeSuccess)
	f.handleBatch(admission.Queue{}, 100, func(int) []byte { return request })
	f.waitUntilIdle()
	require.Greater(t, f.getTotals().truncatedCount, uint64(90))
}

func TestUDPClientThatAProxyForwardsOverTCPIsLimited(t *testing.T) {
	const queryCount = 20
	f := startServer(t, Config{Proxies: ListLoopbackPrefixes(), RateLimit: RateLimit{ResponsesPerSecond: 1}})
	for transport, isLimited := range map[byte]bool{proxyTransportStream: false, maxProxyTransport: true} {
		conn, header, truncatedCount := f.dial("tcp"), makeProxyHeader(netip.MustParseAddr("198.51.100.7")), 0
		header[proxyFamilyOffset] = proxyFamilyIPv4<<4 | transport
		f.writeStream(conn, append(header, bytes.Repeat(dnswire.AppendFrame(nil, f.pack(newQuery("www.example.", dns.TypeA))), queryCount)...))
		for range queryCount {
			if response, _ := f.read(conn); response.Truncated {
				truncatedCount++
			}
		}
		require.Equal(t, isLimited, truncatedCount > 0, "transport %d", transport)
	}
}

func TestDerivedCookieSecretChangesEachDay(t *testing.T) {
	const midnight = 20_000 * 24 * 3600
	secrets, client := newCookieSecrets(nil, kv.HashSecret{1}), netip.MustParseAddr("192.0.2.1")
	yesterday := secrets.list(midnight - 1)[0]
	issued, forged := yesterday.makeCookie([]byte("12345678"), client, midnight-1), yesterday.makeCookie([]byte("12345678"), client, midnight)
	require.True(t, newCookieSecrets(nil, kv.HashSecret{1}).isValid(issued[:], client, midnight+60), "at another front end, after midnight")
	require.False(t, secrets.isValid(forged[:], client, midnight+60))
}

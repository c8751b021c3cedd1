package listener

import (
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	dnstap "github.com/dnstap/golang-dnstap"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/kernelfilter"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/dns/tap"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func (f *fixture) setRule(source rule.Rule) (matchCount *atomic.Uint64) {
	matchCount = new(atomic.Uint64)
	f.SetRules(rule.Set{rule.Compile(source, matchCount)})
	return matchCount
}

func TestRuleDropsOnlyOrdinaryQueries(t *testing.T) {
	f := startServer(t, Config{NSID: "server1"})
	matchCount := f.setRule(rule.Rule{Action: rule.Drop, Suffixes: []string{"."}})
	identity := newQuery("id.server.", dns.TypeTXT)
	identity.Question[0].Qclass = dns.ClassCHAOS
	spared := []*dns.Msg{newQuery("eXample.", dns.TypeSOA), identity, new(dns.Msg).SetUpdate("example."), new(dns.Msg).SetNotify("example."), new(dns.Msg).SetAxfr("example.")}
	for _, network := range []string{"udp", "tcp"} {
		for _, request := range spared {
			conn, dropped := f.dial(network), newQuery("wWw.example.", dns.TypeSOA)
			dropped.Id = request.Id + 1
			f.write(conn, f.pack(dropped))
			f.write(conn, f.pack(request))
			response, _ := f.read(conn)
			require.Equal(t, request.Id, response.Id, "%v", request)
			require.NoError(t, conn.Close())
		}
	}
	require.EqualValues(t, 2*len(spared), matchCount.Load())
	require.EqualValues(t, 2*len(spared), f.getTotals().drops[dropRule])
	require.NoError(t, f.CheckReady())
	require.Contains(t, f.GetTop().Suffixes, "\x03www\x07example\x00")
}

func TestRuleTruncatesOnlyUDP(t *testing.T) {
	f, query := startServer(t, Config{}), newQuery("www.example.", dns.TypeA)
	f.setRule(rule.Rule{Action: rule.Truncate, Networks: []string{"127.0.0.0/8"}})
	response, _ := f.expectRcode("udp", f.pack(query), dns.RcodeSuccess)
	require.True(t, response.Truncated && len(response.Answer) == 0, "%v", response)
	response, _ = f.expectRcode("tcp", f.pack(query), dns.RcodeSuccess)
	require.Len(t, response.Answer, 1)
}

func TestLimitsChangeWhileServing(t *testing.T) {
	f, query := startServer(t, Config{}), newQuery("big.example.", dns.TypeTXT)
	isTruncated := func() bool {
		response, _ := f.expectRcode("udp", f.pack(query), dns.RcodeSuccess)
		return response.Truncated
	}
	require.False(t, isTruncated())
	require.NoError(t, f.SetLimits(Config{Addresses: f.GetAddresses(), MaxUDPSize: dns.MinMsgSize}))
	require.Error(t, f.SetLimits(Config{Addresses: f.GetAddresses(), MaxUDPSize: 1}))
	require.True(t, isTruncated())
	require.NoError(t, f.SetLimits(Config{Addresses: f.GetAddresses(), RateLimit: RateLimit{ResponsesPerSecond: 1}, MaxTCPConnections: 7}))
	testutil.WaitUntil(t, "the rate limit truncates a response", isTruncated)
	require.Equal(t, 7, f.connections.GetMaxCount())
	require.NoError(t, f.SetLimits(Config{Addresses: f.GetAddresses(), RateLimit: RateLimit{Disabled: true}}))
	require.False(t, isTruncated())
}

func TestDnstapChangesItsCollectorWhileServing(t *testing.T) {
	options := tap.Options{Network: "unix", SampleInterval: 1, Logger: slog.New(slog.DiscardHandler)}
	log := tap.New(options)
	go log.Run(t.Context())
	f := startServer(t, Config{}, func(backend *Backend) { backend.Tap = log })
	require.False(t, log.DrawSample())
	for _, name := range []string{"www.example.", "ns.example."} {
		options.Address = filepath.Join(t.TempDir(), "s")
		collector := testutil.RequireValue(net.ListenUnix("unix", &net.UnixAddr{Name: options.Address}))
		t.Cleanup(func() { _ = collector.Close() })
		log.SetOptions(options)
		require.NoError(t, collector.SetDeadline(time.Now().Add(testutil.Timeout)))
		conn := testutil.RequireValue(collector.Accept())
		reader := testutil.RequireValue(dnstap.NewReader(conn, &dnstap.ReaderOptions{Bidirectional: true, Timeout: testutil.Timeout}))
		query := f.pack(newQuery(name, dns.TypeA))
		f.expectRcode("udp", query, dns.RcodeSuccess)
		decoder, logged := dnstap.NewDecoder(reader, 1<<16), &dnstap.Dnstap{}
		for logged.GetMessage().GetQueryMessage() == nil {
			require.NoError(t, decoder.Decode(logged))
		}
		require.Equal(t, query, logged.GetMessage().GetQueryMessage())
		require.NoError(t, conn.Close())
	}
}

// The worker samples few of its own queries, because it has very many.
func TestKernelSamplesAreNotThinnedWithTheQueriesOfTheWorker(t *testing.T) {
	const networkCount, weight = 20, 1000
	f := startServer(t, Config{})
	var drops []kernelfilter.DropSample
	for index := range byte(networkCount) {
		drops = append(drops, kernelfilter.DropSample{Client: netip.AddrFrom4([4]byte{198, 18, index, 1}), Name: []byte{0}, Type: dns.TypeA, Weight: weight})
	}
	w := f.workers[0]
	w.driver.RunBatch(func() {
		now := time.Now()
		w.sampler.Adjust(now)
		for range 1_000_000 {
			w.sampler.CountQuery()
		}
		w.sampler.Adjust(now.Add(time.Second))
		w.countKernelDrops(drops)
	})
	top := f.GetTop()
	require.Len(t, top.Networks, networkCount)
	for network, rate := range top.Networks {
		require.InEpsilon(t, top.QueriesPerSecond/networkCount, rate, 0.01, network)
	}
}

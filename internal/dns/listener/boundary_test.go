package listener

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestIdleServerBecomesReadyWithTheFirstZone(t *testing.T) {
	admin := querytest.NewCluster(t)
	f := startServer(t, Config{}, func(backend *Backend) { backend.Cluster = admin.NewProcess().GetCluster() })
	admin.Import(testZone)
	testutil.WaitUntil(t, "the server is ready", func() bool { return f.CheckReady() == nil })
}

func TestCompressedTSIGNamesDoNotEnlargeAResponse(t *testing.T) {
	f, name := startServer(t, Config{}), strings.Repeat(strings.Repeat("a", 60)+".", 4)+"example."
	request := new(dns.Msg).SetQuestion(name, dns.TypeA).SetTsig(name, dns.HmacSHA256, 300, time.Now().Unix())
	request.Compress = true
	response, raw := f.expectRcode("udp", f.pack(request), dns.RcodeNotAuth)
	require.LessOrEqual(t, len(raw), dnswire.MinUDPSize)
	require.True(t, response.Truncated)
}

func TestLargestRequestFitsBehindAProxyHeader(t *testing.T) {
	f := startServer(t, Config{Proxies: ListLoopbackPrefixes()})
	padding := &dns.EDNS0_PADDING{}
	query := newQuery("www.example.", dns.TypeA, padding)
	padding.Padding = make([]byte, maxConfiguredUDPSize-len(f.pack(query)))
	f.expectRcode("udp", slices.Concat(makeProxyHeader(netip.MustParseAddr("2001:db8::7")), f.pack(query)), dns.RcodeSuccess)
}

func TestProxiedQueryFromAnEchoPortIsDropped(t *testing.T) {
	const ipv4AddressesSize, echoPort = 8, 7
	f, header := startServer(t, Config{Proxies: ListLoopbackPrefixes()}), makeProxyHeader(netip.MustParseAddr("198.51.100.7"))
	binary.BigEndian.PutUint16(header[proxyFixedHeaderSize+ipv4AddressesSize:], echoPort)
	f.write(f.dial("udp"), append(header, f.pack(newQuery("www.example.", dns.TypeA))...))
	testutil.WaitUntil(t, "the query is dropped", func() bool { return f.getTotals().drops[dropNotRequest] == 1 })
}

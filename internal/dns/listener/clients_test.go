package listener

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestAbsentAddressesDoNotStopTheServer(t *testing.T) {
	f := startServer(t, Config{Addresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("192.0.2.53:0")}})
	f.expectRcode("udp", f.pack(newQuery("www.example.", dns.TypeA)), dns.RcodeSuccess)
}

// The kernel counts a datagram that a filter rejects as it does one with a wrong checksum.
func TestRejectedDatagramsAreNotOverload(t *testing.T) {
	f := startServer(t, Config{UDPWorkers: 1})
	require.NoError(t, f.udpListeners[0].conn.SetFilter([]unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}))
	before, conn := f.getTotals(), f.dial("udp")
	for range 10 {
		f.write(conn, []byte("rejected"))
	}
	testutil.WaitUntil(t, "the drops are counted", func() bool { return f.getTotals().drops[dropRejectedByKernel] == 10 })
	after := f.getTotals()
	require.Zero(t, after.compareWith(&before, time.Second).ShedShare)
}

func TestServerWithoutZoneIsNotReady(t *testing.T) {
	f := startServer(t, Config{}, func(backend *Backend) { backend.Cluster = querytest.NewCluster(t).GetCluster() })
	require.ErrorIs(t, f.CheckReady(), errNoZone)
}

func TestIdentityQuery(t *testing.T) {
	f := startServer(t, Config{NSID: "server7"})
	for _, name := range []string{"ID.server.", "hostname.bind."} {
		query := newQuery(name, dns.TypeTXT)
		query.Question[0].Qclass = dns.ClassCHAOS
		response, _ := f.expectRcode("udp", f.pack(query), dns.RcodeSuccess)
		require.Equal(t, name+"\t0\tCH\tTXT\t\"server7\"", response.Answer[0].String())
	}
}

func TestEveryConfiguredSecretValidatesCookies(t *testing.T) {
	f := startServer(t, Config{CookieSecrets: [][16]byte{{1}, {2}}})
	client := netip.MustParseAddr("127.0.0.1")
	for secret, expected := range map[cookieSecret]int{{1}: dns.RcodeSuccess, {2}: dns.RcodeSuccess, {3}: dns.RcodeBadCookie} {
		cookie := secret.makeCookie([]byte("12345678"), client, time.Now().Unix())
		query := newQuery("example.", dns.TypeA, &dns.EDNS0_COOKIE{Cookie: hex.EncodeToString(cookie[:])})
		query.Question = nil
		response, _ := f.expectRcode("udp", f.pack(query), expected)
		renewed, err := hex.DecodeString(findOption[*dns.EDNS0_COOKIE](response).Cookie)
		require.NoError(t, err)
		require.True(t, (&cookieSecret{1}).isValid(renewed, client, time.Now().Unix()), "the first secret must make the new cookie")
	}
}

func TestRateLimitSeparatesTheNamesOfOneStripe(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{ResponsesPerSecond: 1}})
	f.admin.Import(`$ORIGIN test.
$TTL 300
@ SOA ns.other. hostmaster 1 7200 3600 1209600 60
@ NS ns.other.
$GENERATE 0-7 h$.eu A 192.0.2.3
*.wild.eu A 192.0.2.4
cut.eu NS ns.other.
`)
	countTruncated := func(format string) (count int) {
		for index := range 8 {
			if response, _ := f.expectRcode("udp", f.pack(newQuery(fmt.Sprintf(format, index), dns.TypeA)), dns.RcodeSuccess); response.Truncated {
				count++
			}
		}
		return count
	}
	// Two names share a bucket with probability 2^-16, so one collision is tolerated.
	require.LessOrEqual(t, countTruncated("h%d.eu.test."), 1, "existing names")
	require.Greater(t, countTruncated("h%d.wild.eu.test."), 1, "names of one wildcard")
	require.Greater(t, countTruncated("h%d.cut.eu.test."), 1, "names below one zone cut")
}

func makeProxyHeader(client netip.Addr) []byte {
	family := byte(proxyFamilyIPv6)
	if client.Is4() {
		family = proxyFamilyIPv4
	}
	const option = "\xe0\x00\x01x"
	body := slices.Concat(client.AsSlice(), client.AsSlice(), []byte("\x12\x34\x00\x35"+option))
	return slices.Concat([]byte(proxySignature), []byte{proxyCommandProxy, family<<4 | 2, 0, byte(len(body))}, body)
}

func TestProxyHeaderNamesTheClient(t *testing.T) {
	f := startServer(t, Config{Proxies: ListLoopbackPrefixes(), CookieSecrets: [][16]byte{{1}}})
	query := f.pack(newQuery("www.example.", dns.TypeA, &dns.EDNS0_COOKIE{Cookie: "0123456789abcdef"}))
	for _, client := range []netip.Addr{netip.MustParseAddr("198.51.100.7"), netip.MustParseAddr("2001:db8::7")} {
		for network, request := range map[string][]byte{"udp": query, "tcp": dnswire.AppendFrame(nil, query)} {
			conn := f.dial(network)
			_, err := conn.Conn.Write(append(makeProxyHeader(client), request...))
			require.NoError(t, err)
			response, _ := f.read(conn)
			cookie, _ := hex.DecodeString(findOption[*dns.EDNS0_COOKIE](response).Cookie)
			require.True(t, (&cookieSecret{1}).isValid(cookie, client, time.Now().Unix()), "%s: cookie is not that of %s", network, client)
		}
	}
	f.write(f.dial("udp"), query)
	f.write(f.dial("tcp"), query)
	testutil.WaitUntil(t, "requests without a header are dropped", func() bool { return f.getTotals().drops[dropProxyHeader] == 2 })
}

func TestProxyHeaderFromAnotherAddressIsMalformed(t *testing.T) {
	f := startServer(t, Config{Proxies: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}})
	message := append(makeProxyHeader(netip.MustParseAddr("198.51.100.7")), f.pack(newQuery("www.example.", dns.TypeA))...)
	f.expectRcode("udp", message, dns.RcodeNotImplemented)
}

// Such a request would otherwise get the permissions of the load balancer's own address.
func TestProxyHeaderWithUndefinedFamilyOrTransportIsRejected(t *testing.T) {
	header := makeProxyHeader(netip.MustParseAddr("198.51.100.7"))
	for value, expected := range map[byte]error{0x00: nil, 0x11: nil, 0x32: nil, 0x42: errBadProxyHeader, 0x13: errBadProxyHeader} {
		header[proxyFamilyOffset] = value
		_, _, err := cutProxyHeader(header, origin{client: netip.MustParseAddrPort("192.0.2.1:53")})
		require.Equal(t, expected, err, "family and transport %#x", value)
	}
}

func FuzzProxyHeader(f *testing.F) {
	f.Add(makeProxyHeader(netip.MustParseAddr("198.51.100.7")))
	f.Add([]byte(proxySignature + "\x21\x22\x00\x01x"))
	f.Add([]byte(proxySignature + "\x20\x00\x00\x00rest"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if client, rest, err := cutProxyHeader(data, origin{client: netip.MustParseAddrPort("192.0.2.1:53")}); err == nil {
			require.True(t, client.client.IsValid())
			require.LessOrEqual(t, len(rest), len(data)-proxyFixedHeaderSize)
		}
	})
}

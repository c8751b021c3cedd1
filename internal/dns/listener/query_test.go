package listener

import (
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestQueryOnEveryTransport(t *testing.T) {
	addresses := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}
	if probe, err := net.Listen("tcp6", "[::1]:0"); err == nil {
		_ = probe.Close()
		addresses = append(addresses, netip.MustParseAddrPort("[::1]:0"))
	}
	f := startServer(t, Config{Addresses: addresses, UDPWorkers: 2, NSID: "node1"})
	for _, address := range f.GetAddresses() {
		for _, network := range []string{"udp", "tcp"} {
			f.address = address.String()
			query := newQuery("wWw.eXample.", dns.TypeA, &dns.EDNS0_NSID{}, &dns.EDNS0_LOCAL{Code: dnswire.OptionVersion})
			response, _ := f.expectRcode(network, f.pack(query), dns.RcodeSuccess)
			version, _ := dnswire.ParseVersion(findOption[*dns.EDNS0_LOCAL](response).Data)
			if response.Id != query.Id || !response.Authoritative || !response.RecursionDesired || response.RecursionAvailable ||
				response.Answer[0].String() != "wWw.eXample.\t300\tIN\tA\t192.0.2.1" || version.IsZero() ||
				findOption[*dns.EDNS0_NSID](response).Nsid != hex.EncodeToString([]byte("node1")) {
				t.Errorf("%s %s: response = %v", network, address, response)
			}
		}
	}
}

func TestErrorResponses(t *testing.T) {
	f := startServer(t, Config{})
	for name, test := range map[string]struct {
		edit     func(*dns.Msg)
		expected int
	}{
		"NOTIFY":         {func(m *dns.Msg) { m.Opcode = dns.OpcodeNotify }, dns.RcodeRefused},
		"no question":    {func(m *dns.Msg) { m.Question = nil }, dns.RcodeFormatError},
		"EDNS version 1": {func(m *dns.Msg) { m.IsEdns0().SetVersion(1) }, dns.RcodeBadVers},
		"class CH":       {func(m *dns.Msg) { m.Question[0].Qclass = dns.ClassCHAOS }, dns.RcodeRefused},
		"type OPT":       {func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeOPT }, dns.RcodeFormatError},
		"type MAILB":     {func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeMAILB }, dns.RcodeNotImplemented},
		"unsigned AXFR":  {func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeAXFR }, dns.RcodeRefused},
		"other zone":     {func(m *dns.Msg) { m.Question[0].Name = "invalid." }, dns.RcodeRefused},
		"root":           {func(m *dns.Msg) { m.Question[0] = dns.Question{Name: ".", Qtype: dns.TypeDS, Qclass: 1} }, dns.RcodeRefused},
	} {
		query := newQuery("example.", dns.TypeSOA)
		test.edit(query)
		for _, network := range []string{"udp", "tcp"} {
			if response, _ := f.expectRcode(network, f.pack(query), test.expected); response.Opcode != query.Opcode || len(response.Answer) > 0 || response.IsEdns0() == nil {
				t.Errorf("%s: response = %v", name, response)
			}
		}
	}
}

func TestResponsesAreNotAnswered(t *testing.T) {
	f := startServer(t, Config{})
	conn, query := f.dial("udp"), newQuery("www.example.", dns.TypeA)
	f.write(conn, f.pack(&dns.Msg{MsgHdr: dns.MsgHdr{Id: query.Id + 1, Response: true}}))
	f.write(conn, []byte("short"))
	f.write(conn, f.pack(query))
	if response, _ := f.read(conn); response.Id != query.Id || f.getTotals().drops[dropNotRequest] != 2 {
		t.Errorf("first response = %v, expected the answer to the query", response)
	}
}

func TestResponseFitsEverySize(t *testing.T) {
	f := startServer(t, Config{NSID: "node1"})
	query := newQuery("big.example.", dns.TypeTXT, &dns.EDNS0_NSID{}, &dns.EDNS0_LOCAL{Code: dnswire.OptionVersion}, &dns.EDNS0_COOKIE{Cookie: "0123456789abcdef"})
	_, whole := f.expectRcode("tcp", f.pack(query), dns.RcodeSuccess)
	for _, size := range []int{0, 512, len(whole) - 1, len(whole), 65535} {
		query.IsEdns0().SetUDPSize(uint16(size))
		if response, raw := f.expectRcode("udp", f.pack(query), dns.RcodeSuccess); response.Truncated != (size < len(whole)) || len(raw) > max(size, 512) {
			t.Errorf("size %d: TC = %v with %d of %d bytes", size, response.Truncated, len(raw), len(whole))
		}
	}
	if response, _ := f.expectRcode("udp", f.pack(newQuery("huge.example.", dns.TypeTXT)), dns.RcodeSuccess); !response.Truncated {
		t.Error("a response above MaxUDPSize is not truncated")
	}
}

func TestNoQuorum(t *testing.T) {
	f := startServer(t, Config{})
	if err := f.CheckReady(); err != nil {
		t.Fatalf("CheckReady = %v, expected nil", err)
	}
	f.setReadHook(func(kv.Key) error { return kv.ErrNoQuorum })
	response, _ := f.expectRcode("udp", f.pack(newQuery("www.example.", dns.TypeA)), dns.RcodeServerFailure)
	if actual := findOption[*dns.EDNS0_EDE](response); actual.InfoCode != dns.ExtendedErrorCodeNoReachableAuthority {
		t.Errorf("extended error = %v", actual)
	}
	testutil.WaitUntil(t, "the server is not ready", func() bool { return errors.Is(f.CheckReady(), kv.ErrNoQuorum) })
	f.setReadHook(nil)
	testutil.WaitUntil(t, "the server is ready", func() bool { return f.CheckReady() == nil })
}

func TestRateLimitAndCookies(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{ResponsesPerSecond: 1}})
	query := newQuery("first.example.", dns.TypeA, &dns.EDNS0_COOKIE{Cookie: "0123456789abcdef"})
	var limited *dns.Msg
	testutil.WaitUntil(t, "random subdomains are limited together", func() bool {
		query.Question[0].Name = "x" + query.Question[0].Name[:min(len(query.Question[0].Name)-9, 50)] + ".example."
		conn := f.dial("udp")
		f.write(conn, f.pack(query))
		limited, _ = f.read(conn)
		return limited.Truncated
	})
	if len(limited.Ns) > 0 || limited.Rcode != dns.RcodeSuccess {
		t.Errorf("limited response = %v, expected no records and no claim about the name", limited)
	}
	f.expectRcode("tcp", f.pack(query), dns.RcodeNameError)
	query.IsEdns0().Option[0] = findOption[*dns.EDNS0_COOKIE](limited)
	for range 10 {
		f.expectRcode("udp", f.pack(query), dns.RcodeNameError)
	}
}

func TestExemptClientIsNotLimited(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{ResponsesPerSecond: 1, Exempt: ListLoopbackPrefixes()}})
	for range 10 {
		f.expectRcode("udp", f.pack(newQuery("absent.example.", dns.TypeA)), dns.RcodeNameError)
	}
}

func TestDrainFinishesLookups(t *testing.T) {
	f := startServer(t, Config{})
	arrived, release := f.blockReads("slow.example.")
	conns := []*dns.Conn{f.dial("udp"), f.dial("tcp")}
	for _, conn := range conns {
		f.write(conn, f.pack(newQuery("slow.example.", dns.TypeA)))
		<-arrived
	}
	go f.stop()
	testutil.WaitUntil(t, "the server drains", func() bool { return errors.Is(f.CheckReady(), ErrDraining) })
	release()
	for _, conn := range conns {
		if response, _ := f.read(conn); len(response.Answer) != 1 {
			t.Errorf("response = %v, expected one answer", response)
		}
	}
}

func TestMetricsAndSnapshot(t *testing.T) {
	f := startServer(t, Config{})
	f.expectRcode("udp", f.pack(newQuery("absent.example.", dns.TypeA)), dns.RcodeNameError)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(metrics.NewCollector(f.Server))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			values[family.GetName()] += metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	if values["stripedns_dns_responses_total"] != 1 || values["stripedns_dns_lookup_duration_seconds"] != 1 {
		t.Errorf("metrics = %v, expected one response and one latency", values)
	}
	testutil.WaitUntil(t, "a snapshot shows lookups", func() bool {
		f.expectRcode("tcp", f.pack(newQuery("www.example.", dns.TypeA)), dns.RcodeSuccess)
		snapshot := f.GetSnapshot()
		return snapshot.LookupsPerSecond > 0 && snapshot.LookupP50 > 0 && snapshot.LookupP99 >= snapshot.LookupP50 && snapshot.ShedShare == 0
	})
}

func TestListenErrors(t *testing.T) {
	f := startServer(t, Config{UDPWorkers: 2})
	for expected, config := range map[string]Config{
		"address already in use": {Addresses: f.GetAddresses(), UDPWorkers: 2},
		"no DNS listen address":  {},
		"maximum UDP size 100":   {Addresses: f.GetAddresses(), MaxUDPSize: 100},
		"NSID has 65 bytes":      {Addresses: f.GetAddresses(), NSID: strings.Repeat("a", 65)},
		"negative":               {Addresses: f.GetAddresses(), MaxTCPConnections: -1},
	} {
		if _, err := Listen(config, f.backend); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Listen = %v, expected %q", err, expected)
		}
	}
}

// FuzzRequest checks that every request gets one well-formed response within its size limit.
func FuzzRequest(fuzzer *testing.F) {
	// After a stall, a worker would take the invalid requests of a budgeted client for a flood, and drop some.
	f := startServer(fuzzer, Config{NSID: "node1", RateLimit: RateLimit{Disabled: true}, ExemptFromQuotas: ListLoopbackPrefixes()})
	signed, _ := f.sign(f.newAddition("new.example."), f.admin.Key, time.Unix(1, 0))
	fuzzer.Add(signed)
	fuzzer.Add(f.pack(newQuery("big.example.", dns.TypeANY, &dns.EDNS0_NSID{}, &dns.EDNS0_COOKIE{Cookie: "0123456789abcdef"})))
	conn := f.dial("udp")
	fuzzer.Fuzz(func(t *testing.T, message []byte) {
		var request dnswire.Request
		if errors.Is(request.Parse(message), dnswire.ErrNotRequest) || len(message) > maxConfiguredUDPSize {
			return
		}
		client := fixture{t: t}
		_ = conn.SetDeadline(time.Now().Add(testutil.Timeout))
		client.write(conn, message)
		response, raw := client.read(conn)
		sizeLimit := max(min(int(request.EDNS.UDPSize), DefaultMaxUDPSize), dnswire.MinUDPSize, len(message))
		if !response.Response || response.Id != request.ID || len(raw) > sizeLimit {
			t.Fatalf("response to %x has %d bytes: %v", message, len(raw), response)
		}
	})
}

func TestCookieQueryVerifiesTheServerCookie(t *testing.T) {
	f := startServer(t, Config{})
	query := newQuery("example.", dns.TypeA, &dns.EDNS0_COOKIE{Cookie: strings.Repeat("01", cookieSize)})
	query.Question = nil
	response, _ := f.expectRcode("udp", f.pack(query), dns.RcodeBadCookie)
	query.IsEdns0().Option[0] = findOption[*dns.EDNS0_COOKIE](response)
	f.expectRcode("udp", f.pack(query), dns.RcodeSuccess)
}

func TestMalformedOPTGetsAnOPT(t *testing.T) {
	f := startServer(t, Config{})
	query := newQuery("example.", dns.TypeA)
	query.IsEdns0().Hdr.Name = "example."
	if response, _ := f.expectRcode("udp", f.pack(query), dns.RcodeFormatError); response.IsEdns0() == nil {
		t.Errorf("response = %v, expected an OPT record", response)
	}
}

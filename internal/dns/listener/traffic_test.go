package listener

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	dnstap "github.com/dnstap/golang-dnstap"
	"github.com/miekg/dns"
	prometheustest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/tap"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestRefusedNewNetworkIsTruncatedAndSucceedsOverTCP(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{Disabled: true}})
	query := f.pack(newQuery("absent.example.", dns.TypeA))
	conn := f.handleBatch(admission.Queue{Fill: 0.5}, admission.MinNewcomerQuota+2, func(int) []byte { return query })
	var response *dns.Msg
	for response == nil || !response.Truncated {
		response, _ = f.read(conn)
	}
	require.Equal(t, dns.RcodeSuccess, response.Rcode, "a refused query must make no claim about its name")
	require.Empty(t, response.Ns)
	f.expectRcode("tcp", query, dns.RcodeNameError)
	total := f.getTotals()
	require.Positive(t, total.compareWith(&totals{}, time.Second).TruncatedShare)
}

func TestQueriesAreCountedByZoneAndType(t *testing.T) {
	f := startServer(t, Config{})
	f.expectRcode("udp", f.pack(newQuery("www.example.", dns.TypeA)), dns.RcodeSuccess)
	f.expectRcode("tcp", f.pack(newQuery("absent.example.", 4321)), dns.RcodeNameError)
	f.expectRcode("udp", f.pack(newQuery("www.invalid.", dns.TypeMX)), dns.RcodeRefused)
	require.NoError(t, prometheustest.CollectAndCompare(metrics.NewCollector(f.Server), strings.NewReader(`
# HELP stripedns_dns_zone_nxdomain_total Lookups that ended in NXDOMAIN.
# TYPE stripedns_dns_zone_nxdomain_total counter
stripedns_dns_zone_nxdomain_total{zone="example."} 1
stripedns_dns_zone_nxdomain_total{zone="other"} 0
# HELP stripedns_dns_zone_queries_total Queries, answered or not.
# TYPE stripedns_dns_zone_queries_total counter
stripedns_dns_zone_queries_total{type="A",zone="example."} 1
stripedns_dns_zone_queries_total{type="other",zone="example."} 1
stripedns_dns_zone_queries_total{type="MX",zone="other"} 1
stripedns_dns_zone_queries_total{type="other",zone="other"} 0
`), "stripedns_dns_zone_queries_total", "stripedns_dns_zone_nxdomain_total"))
}

func TestDnstapLogsQueriesAndResponsesAfterAReconnect(t *testing.T) {
	collector, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "s")})
	require.NoError(t, err)
	defer collector.Close()
	log := tap.New(tap.Options{Network: "unix", Address: collector.Addr().String(), SampleInterval: 1, Logger: slog.New(slog.DiscardHandler)})
	go log.Run(t.Context())
	f := startServer(t, Config{}, func(backend *Backend) { backend.Tap = log })
	require.NoError(t, collector.SetDeadline(time.Now().Add(testutil.Timeout)))
	first, err := collector.Accept()
	require.NoError(t, err)
	require.NoError(t, first.Close())
	query := f.pack(newQuery("www.example.", dns.TypeA))
	_, response := f.expectRcode("udp", query, dns.RcodeSuccess)

	conn, err := collector.Accept()
	require.NoError(t, err)
	defer conn.Close()
	reader, err := dnstap.NewReader(conn, &dnstap.ReaderOptions{Bidirectional: true, Timeout: testutil.Timeout})
	require.NoError(t, err)
	decoder := dnstap.NewDecoder(reader, 1<<16)
	var logged [2]dnstap.Dnstap
	require.NoError(t, errors.Join(decoder.Decode(&logged[0]), decoder.Decode(&logged[1])))
	require.Equal(t, query, logged[0].GetMessage().GetQueryMessage())
	require.Equal(t, response, logged[1].GetMessage().GetResponseMessage())
	require.Equal(t, f.address, fmt.Sprintf("%s:%d", net.IP(logged[1].GetMessage().GetResponseAddress()), logged[1].GetMessage().GetResponsePort()))
}

package listener

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
)

// scrapeCounters returns the counters of a family that are not 0. Each key holds the values of the labels, in the order of their names.
func (f *fixture) scrapeCounters(name string) map[string]float64 {
	registry, counters := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(metrics.NewCollector(f.Server))
	families, err := registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			var values []string
			for _, label := range metric.GetLabel() {
				values = append(values, label.GetValue())
			}
			if value := metric.GetCounter().GetValue(); family.GetName() == name && value > 0 {
				counters[strings.Join(values, " ")] = value
			}
		}
	}
	return counters
}

func TestCountersHaveTransportFamilyAndRcode(t *testing.T) {
	f := startServer(t, Config{})
	query, newVersion := f.pack(newQuery("www.example.", dns.TypeA)), newQuery("WWW.EXAMPLE.", dns.TypeA)
	newVersion.IsEdns0().SetVersion(1)
	f.expectRcode("udp", query, dns.RcodeSuccess)
	f.expectRcode("udp", f.pack(newVersion), dns.RcodeBadVers)
	f.expectRcode("udp", query[:20], dns.RcodeFormatError)
	f.expectRcode("tcp", f.pack(newQuery("www.invalid.", dns.TypeA)), dns.RcodeRefused)
	f.expectRcode("tcp", f.pack(newQuery("absent.example.", dns.TypeA)), dns.RcodeNameError)
	f.expectRcode("udp", f.pack(new(dns.Msg).SetNotify("example.")), dns.RcodeRefused)
	f.workers[0].driver.RunBatch(func() {
		f.workers[0].countOutcome(&exchange{origin: origin{client: netip.MustParseAddrPort("[2001:db8::1]:53")}, accounting: accounting{isQuery: true}}, nil)
	})
	// No scrape sees the zone under its first ID.
	f.process.Import("$ORIGIN example.\n$TTL 1\n@ SOA ns.other. hostmaster 9 1 1 1 1\n@ NS ns.other.\nwww A 192.0.2.1\n")
	f.expectRcode("udp", query, dns.RcodeSuccess)
	require.Equal(t, map[string]float64{"ipv4 udp example.": 3, "ipv4 tcp example.": 1, "ipv4 udp other": 1, "ipv4 tcp other": 1, "ipv6 udp other": 1},
		f.scrapeCounters("stripedns_dns_zone_requests_total"))
	require.Equal(t, map[string]float64{
		"ipv4 NOERROR udp example.": 2, "ipv4 other udp example.": 1, "ipv4 NXDOMAIN tcp example.": 1, "ipv4 FORMERR udp other": 1, "ipv4 REFUSED tcp other": 1,
	}, f.scrapeCounters("stripedns_dns_zone_responses_total"))
}

func TestDroppedQueriesAreReceivedButNotResponded(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{Disabled: true}})
	query := f.pack(newQuery("www.example.", dns.TypeMAILA))
	f.handleBatch(admission.Queue{Fill: 0.5}, 100, func(int) []byte { return query })
	droppedCount := float64(f.getTotals().refusals[admission.Invalid])
	require.Positive(t, droppedCount)
	require.Equal(t, map[string]float64{"ipv4 udp example.": 100}, f.scrapeCounters("stripedns_dns_zone_requests_total"))
	require.Equal(t, map[string]float64{"ipv4 NOTIMP udp example.": 100 - droppedCount}, f.scrapeCounters("stripedns_dns_zone_responses_total"))
}

func TestBusiestZonesGetTheLabelsAndNoCounterFalls(t *testing.T) {
	const firstID, lateID, topLevelID = 100, 9000, 9001
	formatName := func(id kv.ZoneID) catalog.Name {
		if id == topLevelID {
			return catalogtest.ParseName(t, "test.")
		}
		return catalogtest.ParseName(t, fmt.Sprint(id, ".example."))
	}
	var sums zoneTotals
	var counts zoneCounts
	count := func(first, last kv.ZoneID, queryCount int) {
		for id := first; id <= last; id++ {
			for range queryCount {
				counts.get(id, func(id kv.ZoneID) *catalog.Zone { return &catalog.Zone{Name: formatName(id)} }).recordQuery(dns.TypeA, true)
			}
		}
	}
	scrape := func() {
		require.LessOrEqual(t, len(counts.byZone), maxCountedZones+2)
		sums.add(counts.byZone, func(catalog.Name) bool { return true })
		counts = zoneCounts{}
		require.Len(t, sums.labeled, maxLabeledZones+2)
	}
	for round := range 2 {
		count(lateID, lateID, 10*round)
		count(firstID, lateID-1, 1)
		count(topLevelID, topLevelID, 1)
		scrape()
	}
	require.EqualValues(t, 10, sums.labeled[formatName(lateID)].countQueries())
	count(20_000, 20_000+maxLabeledZones, 1)
	scrape()
	require.Nil(t, sums.labeled[formatName(lateID)])
	count(lateID, lateID, 1)
	scrape()
	require.EqualValues(t, 11, sums.labeled[formatName(lateID)].countQueries())
	require.EqualValues(t, 2, sums.labeled[formatName(topLevelID)].countQueries())
}

func TestHistogramHasTheServiceBounds(t *testing.T) {
	for _, bound := range serviceBounds {
		require.Contains(t, latencyBounds, bound)
	}
	for index, bound := range latencyBounds[:latencyBucketCount-1] {
		counts := CountLatencies(bound-time.Nanosecond, bound+time.Nanosecond)
		require.Equal(t, []uint32{1, 1}, counts[index:index+2], bound)
	}
}

// The cost includes the counter of types, which an answered lookup has besides.
func BenchmarkZoneCounters(b *testing.B) {
	f := startServer(b, Config{})
	w, id := f.workers[0], f.process.GetKey("www.example.").Zone()
	e, response := &exchange{origin: origin{client: netip.MustParseAddrPort("192.0.2.1:53")}}, make([]byte, dnswire.HeaderSize)
	require.NoError(b, e.request.Parse(f.pack(newQuery("www.example.", dns.TypeA))))
	w.driver.RunBatch(func() {
		for e.receivedAt = w.driver.GetTime().UnixNano(); b.Loop(); {
			e.accounting = accounting{isQuery: true, hasName: true}
			w.countLookup(e, id, true)
			w.countOutcome(e, response)
		}
	})
}

func TestEveryRcodeHasASeriesBeforeItsFirstResponse(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics.NewCollector(startServer(t, Config{}).Server))
	count, err := testutil.GatherAndCount(registry, "stripedns_dns_zone_responses_total")
	require.NoError(t, err)
	// The zone "other" has UDP and TCP.
	require.Equal(t, 2*len(familyLabels)*(otherRcode+1), count)
}

package listener

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/catalog"
)

const (
	// maxLabeledZones bounds the values of the label "zone", beside maxTopLevelZones, which a registry must report. The others share otherLabel.
	maxLabeledZones  = 50
	maxTopLevelZones = 500
	// maxRetiredZones bounds the counters that are kept without a label.
	maxRetiredZones = 4096
	// otherLabel is no zone's name, because those end in a dot.
	otherLabel = "other"
)

var (
	transportLabels = [transportCount]string{"udp", "tcp", "tls"}
	familyLabels    = [2]string{"ipv4", "ipv6"}
)

// zoneTotals holds the counters of the zones. One that loses its label is retired, and continues from its value if it returns.
type zoneTotals struct {
	mutex            sync.Mutex
	labeled, retired trafficByZone
}

// add gives labels to the busiest zones of recent. A zone takes over the label of another only with
// more than twice its queries, so that the series are stable. A top-level zone keeps its label while it is served.
func (t *zoneTotals) add(recent trafficByZone, isServed func(catalog.Name) bool) {
	if t.labeled == nil {
		t.labeled, t.retired = trafficByZone{otherZone: {}}, trafficByZone{}
	}
	var quietest []catalog.Name
	topLevelCount := 0
	for name := range t.labeled {
		switch {
		case name == otherZone:
		case recent[name] == nil && !isServed(name):
			t.retire(name)
		case isTopLevel(name):
			topLevelCount++
		default:
			quietest = append(quietest, name)
		}
	}
	compareTraffic := func(a, b catalog.Name) int { return cmp.Compare(recent[a].countQueries(), recent[b].countQueries()) }
	slices.SortFunc(quietest, compareTraffic)
	for _, name := range slices.Backward(slices.SortedFunc(maps.Keys(recent), compareTraffic)) {
		label := name
		switch {
		case t.labeled[name] != nil:
		case isTopLevel(name) && topLevelCount < maxTopLevelZones:
			topLevelCount++
		case isTopLevel(name):
			label = otherZone
		case len(t.labeled)-topLevelCount <= maxLabeledZones:
		case len(quietest) > 0 && recent[name].countQueries() > 2*recent[quietest[0]].countQueries():
			t.retire(quietest[0])
			quietest = quietest[1:]
		default:
			label = otherZone
		}
		if previous := t.retired[label]; previous != nil {
			t.labeled[label] = previous
			delete(t.retired, label)
		}
		t.labeled.getOrAdd(label).add(recent[name])
	}
}

func (t *zoneTotals) retire(name catalog.Name) {
	for other := range t.retired {
		if len(t.retired) < maxRetiredZones {
			break
		}
		delete(t.retired, other)
	}
	t.retired[name] = t.labeled[name]
	delete(t.labeled, name)
}

func (s *Server) writeZoneMetrics(out metrics.Writer) {
	s.zoneTotals.mutex.Lock()
	defer s.zoneTotals.mutex.Unlock()
	recent, state := trafficByZone{}, s.backend.Cluster.Catalog.GetState()
	for _, w := range s.workers {
		var taken zoneCounts
		w.driver.RunBatch(func() { taken, w.zoneCounts = w.zoneCounts, zoneCounts{} })
		for name, traffic := range taken.byZone {
			recent.getOrAdd(name).add(traffic)
		}
	}
	s.zoneTotals.add(recent, func(name catalog.Name) bool { return state.FindZone(name) != nil })
	queries := out.NewFamily("dns_zone_queries_total", "Queries, answered or not.", "zone", "type")
	nameErrors := out.NewFamily("dns_zone_nxdomain_total", "Lookups that ended in NXDOMAIN.", "zone")
	refusals := out.NewFamily("dns_zone_shed_total", "Queries that were not looked up because of a flood or a limit.", "zone")
	channels := channelFamilies{
		out.NewFamily("dns_zone_requests_total", "Queries received.", "zone", "transport", "family"),
		out.NewFamily("dns_zone_responses_total", "Responses to queries.", "zone", "transport", "family", "rcode"),
		out.NewFamily("dns_zone_response_duration_seconds", "Time from the arrival of a query to a response other than SERVFAIL.", "zone", "transport"),
	}
	for name, traffic := range s.zoneTotals.labeled {
		label := otherLabel
		if name != otherZone {
			label = name.String()
		}
		nameErrors.WriteCounter(traffic.nameErrorCount, label)
		refusals.WriteCounter(traffic.refusedCount, label)
		for index, count := range traffic.queryCounts {
			if index == 0 {
				queries.WriteCounter(count, label, otherLabel)
			} else if count > 0 {
				queries.WriteCounter(count, label, dns.TypeToString[labeledTypes[index]])
			}
		}
		for transport := range transportCount {
			if transport != transportTLS || len(s.config.TLSAddresses) > 0 {
				channels.write(label, traffic, transport)
			}
		}
	}
}

type channelFamilies struct{ requests, responses, durations metrics.Family }

// write includes every series while it is 0, because a rate misses the increase that creates a series.
func (f *channelFamilies) write(zone string, traffic *zoneTraffic, transport int) {
	for family, channel := range traffic.channels[transport] {
		f.requests.WriteCounter(channel.requestCount, zone, transportLabels[transport], familyLabels[family])
		for rcode, count := range channel.responses {
			label := otherLabel
			if rcode != otherRcode {
				label = dns.RcodeToString[rcode]
			}
			f.responses.WriteCounter(count, zone, transportLabels[transport], familyLabels[family], label)
		}
	}
	times, buckets, count := &traffic.times[transport], map[float64]uint64{}, uint64(0)
	for index, bound := range serviceBounds {
		count += times.buckets[index]
		buckets[bound.Seconds()] = count
	}
	f.durations.WriteHistogram(count+times.buckets[len(serviceBounds)], times.seconds, buckets, zone, transportLabels[transport])
}

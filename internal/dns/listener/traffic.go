package listener

import (
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxCountedZones bounds the memory of a worker's counts between two scrapes, beside those of top-level zones.
	maxCountedZones = 4096
	// otherZone stands for the zones without a label, and for names outside every zone.
	otherZone catalog.Name = ""
)

// labeledTypes lists the values of the label "type". Its first element stands for all others.
var labeledTypes = [...]uint16{
	dns.TypeNone, dns.TypeA, dns.TypeAAAA, dns.TypeANY, dns.TypeCAA, dns.TypeCNAME, dns.TypeDNSKEY, dns.TypeDS, dns.TypeHTTPS,
	dns.TypeMX, dns.TypeNS, dns.TypePTR, dns.TypeSOA, dns.TypeSRV, dns.TypeTXT,
}

// The indexes of the transports.
const (
	transportUDP = iota
	transportTCP
	transportTLS
	transportCount
)

// otherRcode stands for the RCODEs above REFUSED.
const otherRcode = dns.RcodeRefused + 1

// channelTraffic counts the queries of one transport and address family.
type channelTraffic struct {
	requestCount uint64
	responses    [otherRcode + 1]uint64
}

// responseTimes is a histogram with serviceBounds.
type responseTimes struct {
	buckets [len(serviceBounds) + 1]uint64
	seconds float64
}

type zoneTraffic struct {
	queryCounts                  [len(labeledTypes)]uint64
	nameErrorCount, refusedCount uint64
	// channels is indexed by the transport, and then by 0 for IPv4 and 1 for IPv6.
	channels [transportCount][2]channelTraffic
	// times omits SERVFAIL, which is no answer.
	times [transportCount]responseTimes
}

func addCounts(sums, counts []uint64) {
	for index, count := range counts {
		sums[index] += count
	}
}

func (t *zoneTraffic) add(other *zoneTraffic) {
	addCounts(t.queryCounts[:], other.queryCounts[:])
	t.nameErrorCount += other.nameErrorCount
	t.refusedCount += other.refusedCount
	for transport := range transportCount {
		for family, channel := range other.channels[transport] {
			t.channels[transport][family].requestCount += channel.requestCount
			addCounts(t.channels[transport][family].responses[:], channel.responses[:])
		}
		addCounts(t.times[transport].buckets[:], other.times[transport].buckets[:])
		t.times[transport].seconds += other.times[transport].seconds
	}
}

// countQueries accepts a nil receiver.
func (t *zoneTraffic) countQueries() (total uint64) {
	for index := 0; t != nil && index < len(t.queryCounts); index++ {
		total += t.queryCounts[index]
	}
	return total
}

// trafficByZone is keyed by the name, because a replaced zone gets another ID.
type trafficByZone map[catalog.Name]*zoneTraffic

func (m trafficByZone) getOrAdd(name catalog.Name) *zoneTraffic {
	if m[name] == nil {
		m[name] = &zoneTraffic{}
	}
	return m[name]
}

// zoneCounts holds a worker's queries since the last scrape. The worker's lock guards it.
type zoneCounts struct {
	byZone trafficByZone
	// byID caches elements of byZone. last is that for lastID, which saves the map's lookup while one zone has most queries.
	byID   map[kv.ZoneID]*zoneTraffic
	lastID kv.ZoneID
	last   *zoneTraffic
}

// get calls findZone at the first query of a zone.
func (c *zoneCounts) get(id kv.ZoneID, findZone func(kv.ZoneID) *catalog.Zone) *zoneTraffic {
	if c.last != nil && c.lastID == id {
		return c.last
	}
	if c.lastID, c.last = id, c.byID[id]; c.last != nil {
		return c.last
	}
	if c.byZone == nil {
		c.byZone, c.byID = trafficByZone{}, map[kv.ZoneID]*zoneTraffic{}
	}
	name, hasSpace := otherZone, len(c.byID) < maxCountedZones
	if served := findZone(id); served != nil && (hasSpace || isTopLevel(served.Name) && len(c.byID) < maxCountedZones+maxTopLevelZones) {
		name, hasSpace = served.Name, true
	}
	if c.last = c.byZone.getOrAdd(name); hasSpace {
		c.byID[id] = c.last
	}
	return c.last
}

func isTopLevel(name catalog.Name) bool { return name != otherZone && len(name) <= int(name[0])+2 }

// accounting holds what the counters of the zones need to know about an exchange.
type accounting struct {
	zone kv.ZoneID
	// isQuery says that the opcode is QUERY, and hasName that the question is well-formed.
	isQuery, hasName bool
	// isCounted says that the request is counted, and that zone, transport and family are set.
	isCounted, hasExtendedRcode bool
	transport, family           uint8
}

func (w *worker) getZoneTraffic(id kv.ZoneID) *zoneTraffic {
	if counts := &w.zoneCounts; counts.last != nil && counts.lastID == id {
		return counts.last
	}
	return w.zoneCounts.get(id, w.server.backend.Cluster.Catalog.GetState().FindZoneByID)
}

// countLookup counts a query that the admission has judged.
func (w *worker) countLookup(e *exchange, id kv.ZoneID, isAdmitted bool) {
	w.countRequest(e, id).recordQuery(e.request.Type, isAdmitted)
}

func (t *zoneTraffic) recordQuery(recordType uint16, isAdmitted bool) {
	t.queryCounts[max(slices.Index(labeledTypes[:], recordType), 0)]++
	if !isAdmitted {
		t.refusedCount++
	}
}

func (w *worker) countRequest(e *exchange, id kv.ZoneID) *zoneTraffic {
	a, traffic := &e.accounting, w.getZoneTraffic(id)
	a.zone, a.isCounted = id, true
	if e.tcp != nil && e.tcp.isEncrypted {
		a.transport = transportTLS
	} else if e.tcp != nil {
		a.transport = transportTCP
	}
	if !e.client.Addr().Unmap().Is4() {
		a.family = 1
	}
	traffic.channels[a.transport][a.family].requestCount++
	return traffic
}

// countOutcome counts the response of a query, which is nil if there is none. It also counts a query that has caused no lookup.
func (w *worker) countOutcome(e *exchange, response []byte) {
	a := &e.accounting
	if !a.isQuery {
		return
	}
	if !a.isCounted {
		w.countRequest(e, w.findZoneID(e))
	}
	if response == nil {
		return
	}
	traffic, rcode := w.getZoneTraffic(a.zone), min(dnswire.GetFlags(response).Rcode(), otherRcode)
	if a.hasExtendedRcode {
		rcode = otherRcode
	}
	if traffic.channels[a.transport][a.family].responses[rcode]++; rcode == dns.RcodeServerFailure {
		return
	}
	latency, times, index := max(time.Duration(w.driver.GetTime().UnixNano()-e.receivedAt), 0), &traffic.times[a.transport], 0
	for index < len(serviceBounds) && latency > serviceBounds[index] {
		index++
	}
	times.buckets[index]++
	times.seconds += float64(latency) * (1 / float64(time.Second))
}

func (w *worker) findZoneID(e *exchange) kv.ZoneID {
	if !e.accounting.hasName {
		return kv.ProbeZone
	}
	w.lowerName = dnswire.AppendLower(w.lowerName[:0], e.request.Name())
	if served := w.server.backend.Cluster.Catalog.GetState().Route(w.lowerName).Zone; served != nil {
		return served.ID
	}
	return kv.ProbeZone
}

package transport

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counter int

const (
	datagramsSent counter = iota
	datagramsReceived
	streamBytesSent
	streamBytesReceived
	invalidDrops
	staleSecretDrops
	oversizeDrops
	sendDrops
	queueDrops
	unreachableDrops
	sessionDerivations
	handshakes
	dialFailures
	rejectedConnections
	counterCount
)

type counters [counterCount]atomic.Uint64

func (c *counters) add(name counter, delta uint64) {
	if delta != 0 {
		c[name].Add(delta)
	}
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("stripedns_peer_"+name, help, labels, nil)
}

var (
	datagramsMetric   = describe("datagrams_total", "Sealed datagrams.", "direction")
	streamBytesMetric = describe("stream_bytes_total", "Bytes of frames on TLS connections.", "direction")
	dropsMetric       = describe("drops_total", "Dropped datagrams and messages. Reason kernel is junk, or overflow of the peer port's buffer.", "reason")
	connectionsMetric = describe("connections", "Open TLS connections.", "direction")
	generationMetric  = describe("secret_generation", "Generation of the datagram secret that seals requests.")
	expiryMetric      = describe("certificate_expiry_timestamp_seconds", "End of the validity of this process's certificate.")

	counterMetrics = [counterCount]struct {
		description *prometheus.Desc
		labels      []string
	}{
		datagramsSent:       {datagramsMetric, []string{"out"}},
		datagramsReceived:   {datagramsMetric, []string{"in"}},
		streamBytesSent:     {streamBytesMetric, []string{"out"}},
		streamBytesReceived: {streamBytesMetric, []string{"in"}},
		invalidDrops:        {dropsMetric, []string{"invalid"}},
		staleSecretDrops:    {dropsMetric, []string{"stale_secret"}},
		oversizeDrops:       {dropsMetric, []string{"oversize"}},
		sendDrops:           {dropsMetric, []string{"send_failed"}},
		queueDrops:          {dropsMetric, []string{"queue_full"}},
		unreachableDrops:    {dropsMetric, []string{"unreachable"}},
		sessionDerivations:  {describe("session_derivations_total", "Datagram keys derived on a cache miss."), nil},
		handshakes:          {describe("handshakes_total", "TLS handshakes started, in both directions."), nil},
		dialFailures:        {describe("dial_failures_total", "Failed connection attempts."), nil},
		rejectedConnections: {describe("rejected_connections_total", "Inbound connections closed before they were served."), nil},
	}
)

// Describe implements prometheus.Collector.
func (p *Peer) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(p, descriptions)
}

// Collect implements prometheus.Collector.
func (p *Peer) Collect(metrics chan<- prometheus.Metric) {
	for name, metric := range counterMetrics {
		metrics <- prometheus.MustNewConstMetric(metric.description, prometheus.CounterValue, float64(p.counters[name].Load()), metric.labels...)
	}
	inboundCount, outboundCount := p.countConnections()
	metrics <- prometheus.MustNewConstMetric(dropsMetric, prometheus.CounterValue, float64(p.countKernelDrops()), "kernel")
	metrics <- prometheus.MustNewConstMetric(connectionsMetric, prometheus.GaugeValue, float64(inboundCount), "in")
	metrics <- prometheus.MustNewConstMetric(connectionsMetric, prometheus.GaugeValue, float64(outboundCount), "out")
	metrics <- prometheus.MustNewConstMetric(generationMetric, prometheus.GaugeValue, float64(p.keyring.Load().send.Generation))
	metrics <- prometheus.MustNewConstMetric(expiryMetric, prometheus.GaugeValue, float64(p.credentials.ExpiresAt().Unix()))
}

func (p *Peer) countConnections() (inboundCount, outboundCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.inbound), len(p.outbound)
}

func (p *Peer) countKernelDrops() (dropCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for listener := range p.listeners {
		for _, socket := range listener.sockets {
			dropCount += socket.GetStats().ReceiveDropCount
		}
	}
	return dropCount
}

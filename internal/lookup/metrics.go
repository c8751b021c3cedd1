package lookup

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/stripedns/stripedns/internal/quorum"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("stripedns_"+name, help, labels, nil)
}

var readerDescriptions = [quorum.CounterCount]*prometheus.Desc{
	quorum.CountLookups:             describe("quorum_lookups_total", "Quorum lookups started."),
	quorum.CountShared:              describe("quorum_shared_lookups_total", "Lookups that shared the read of another lookup."),
	quorum.CountReads:               describe("fragment_reads_total", "Read requests to members, including local ones, hedges and retransmissions."),
	quorum.CountHedges:              describe("hedges_total", "Requests to a further member after a timeout or a refusal."),
	quorum.CountRetransmissions:     describe("retransmissions_total", "Repeated requests to a member."),
	quorum.CountProbes:              describe("probes_total", "Probes of unhealthy members."),
	quorum.CountWriteBacks:          describe("write_backs_total", "Write-back requests to members."),
	quorum.CountRereads:             describe("rereads_total", "Quorum reads that started again."),
	quorum.CountStreamRequests:      describe("stream_reads_total", "Requests sent over TLS because their data does not fit a datagram."),
	quorum.CountParityDecodes:       describe("parity_decodes_total", "Values decoded with at least one parity fragment."),
	quorum.CountCorruptions:         describe("corrupt_replies_total", "Replies that were found damaged and reported for repair."),
	quorum.CountPaced:               describe("paced_reads_total", "Reads of a hot name that were delayed because its members are under pressure."),
	quorum.CountDelegations:         describe("delegated_reads_total", "Quorum reads passed to one member."),
	quorum.CountDelegationFallbacks: describe("delegation_fallbacks_total", "Delegated reads that failed or timed out, and were read directly."),
	quorum.CountNoQuorum:            describe("quorum_failures_total", "Lookups that did not hear a quorum in time."),
	quorum.CountShed:                describe("quorum_shed_total", "Lookups shed because the front end's queue was full or too old."),
}

var (
	malformedResponsesDescription = describe("malformed_responses_total", "Authenticated response payloads that could not be decoded.")
	localReadsDescription         = describe("local_reads_total", "Requests that this front end served from its own tables.")
	malformedRequestsDescription  = describe("member_malformed_requests_total", "Authenticated request payloads that could not be decoded.")
	requestsDescription           = describe("member_requests_total", "Requests served for other processes.", "operation")
	shedDescription               = describe("member_shed_datagrams_total", "Request datagrams shed for their age or their sender's share.")
	queueDelayDescription         = describe("member_queue_delay_seconds", "Recent mean wait of requests in the peer port.")
)

var operationNames = [operationCount]string{
	quorum.OperationRead:      "read",
	quorum.OperationWriteBack: "write_back",
	quorum.OperationLookup:    "lookup",
	quorum.OperationProbe:     "probe",
}

func makeCounter(description *prometheus.Desc, value uint64, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
}

// Describe implements prometheus.Collector.
func (e *Engine) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(e, descriptions)
}

// Collect implements prometheus.Collector.
func (e *Engine) Collect(metrics chan<- prometheus.Metric) {
	for counter, description := range readerDescriptions {
		metrics <- makeCounter(description, e.counters[counter].Load())
	}
	metrics <- makeCounter(localReadsDescription, e.localReadCount.Load())
	metrics <- makeCounter(malformedResponsesDescription, e.malformedCount.Load())
}

// Describe implements prometheus.Collector.
func (r *Responder) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(r, descriptions)
}

// Collect implements prometheus.Collector.
func (r *Responder) Collect(metrics chan<- prometheus.Metric) {
	for operation, name := range operationNames {
		metrics <- makeCounter(requestsDescription, r.requestCounts[operation].Load(), name)
	}
	metrics <- makeCounter(shedDescription, r.shedCount.Load())
	metrics <- makeCounter(malformedRequestsDescription, r.malformedCount.Load())
	metrics <- prometheus.MustNewConstMetric(queueDelayDescription, prometheus.GaugeValue, r.GetQueueDelay().Seconds())
}

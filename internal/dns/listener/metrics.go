package listener

import (
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/dns/admission"
)

// rcodeCounters is indexed by the RCODEs that the server sends.
type rcodeCounters [dns.RcodeBadCookie + 1]atomic.Uint64

// The reasons for which a request gets no response.
const (
	dropNotRequest = iota
	dropExpired
	dropFlood
	dropReceiveBuffer
	dropSendBuffer
	dropRejectedByKernel
	dropProxyHeader
	dropRateLimit
	dropUnresolvedNeighbor
	dropRule
	dropReasonCount
)

var dropReasons = [dropReasonCount]string{
	"not_request", "expired", "flood", "receive_buffer", "send_buffer", "checksum", "proxy_header", "rate_limit", "unresolved_neighbor", "rule",
}

// The reasons for which the server ends or refuses a connection, besides the idle timeout.
const (
	closeLimit = iota
	closeEvicted
	closeSlowReader
	closeAcceptError
	closeReasonCount
)

var closeReasons = [closeReasonCount]string{"limit", "evicted", "slow_reader", "accept_error"}

// workerCounters are written by one worker, so their cache lines are not contended.
type workerCounters struct {
	responses                 rcodeCounters
	drops                     [dropReasonCount]atomic.Uint64
	shedCount, truncatedCount atomic.Uint64
	// refusals counts the dropped requests by verdict, and floodTruncatedCount the refused ones that got TC.
	refusals            [admission.VerdictCount]atomic.Uint64
	floodTruncatedCount atomic.Uint64
	ruleTruncatedCount  atomic.Uint64
	latency             latencyHistogram
}

// counters covers the events that are rare or happen outside a worker.
type counters struct {
	fullTransferCount                                   atomic.Uint64
	waitingTransfers                                    atomic.Int64
	updates, transfers                                  rcodeCounters
	updateLatency                                       latencyHistogram
	rejectedCount, shedUpdateCount, replayedUpdateCount atomic.Uint64
	closedConnections                                   [closeReasonCount]atomic.Uint64
	blockedBytes                                        atomic.Int64
}

// totals is the sum over all workers and sockets.
type totals struct {
	responses                                  [len(rcodeCounters{})]uint64
	drops                                      [dropReasonCount]uint64
	shedCount, truncatedCount                  uint64
	refusals                                   [admission.VerdictCount]uint64
	floodTruncatedCount, filteredCount         uint64
	extraReads, blockingSteps, lateGlue        uint64
	ruleTruncatedCount, kernelDropCount        uint64
	xdpResponseCount                           uint64
	multiRoundCount                            uint64
	unprovenCount                              uint64
	acknowledgedUpdateCount, failedUpdateCount uint64
	latency, updateLatency                     latencyTotals
}

func (s *Server) getTotals() (sum totals) {
	for _, w := range s.workers {
		for rcode := range sum.responses {
			sum.responses[rcode] += w.counters.responses[rcode].Load()
		}
		for reason := range sum.drops {
			sum.drops[reason] += w.counters.drops[reason].Load()
		}
		for verdict := range sum.refusals {
			sum.refusals[verdict] += w.counters.refusals[verdict].Load()
		}
		sum.floodTruncatedCount += w.counters.floodTruncatedCount.Load()
		sum.ruleTruncatedCount += w.counters.ruleTruncatedCount.Load()
		sum.shedCount += w.counters.shedCount.Load()
		sum.truncatedCount += w.counters.truncatedCount.Load()
		sum.extraReads += w.driver.Counters.ExtraReads.Load()
		sum.multiRoundCount += w.driver.Counters.MultiRoundLookups.Load()
		sum.blockingSteps += w.driver.Counters.BlockingSteps.Load()
		sum.unprovenCount += w.driver.Counters.UnprovenAnswers.Load()
		sum.lateGlue += w.driver.Counters.LateOptionalReads.Load()
		sum.latency.add(&w.counters.latency)
	}
	sum.drops[dropUnresolvedNeighbor] = s.neighborGuard.dropCount.Load()
	for _, listener := range s.udpListeners {
		dropped, _ := listener.overflow.takeSample(listener.conn)
		sum.drops[dropReceiveBuffer] += dropped.overflowCount
		sum.drops[dropRejectedByKernel] += dropped.rejectedCount
		sum.filteredCount += dropped.filteredCount
		sum.drops[dropSendBuffer] += listener.conn.GetStats().SendDropCount
	}
	for _, listener := range s.xdpListeners {
		stats := listener.socket.GetStats()
		sum.drops[dropReceiveBuffer] += stats.OverflowCount
		sum.drops[dropRejectedByKernel] += stats.InvalidCount
		sum.xdpResponseCount += stats.SentCount
	}
	for verdict, count := range s.backend.KernelFilter.GetDropCounts() {
		sum.refusals[verdict] += count
		sum.kernelDropCount += count
	}
	sum.drops[dropFlood] += sum.filteredCount
	for _, count := range sum.refusals {
		sum.drops[dropFlood] += count
	}
	sum.refusals[admission.UnknownSource] += sum.floodTruncatedCount
	sum.acknowledgedUpdateCount = s.counters.updates[dns.RcodeSuccess].Load()
	sum.failedUpdateCount = s.counters.updates[dns.RcodeServerFailure].Load() + s.counters.shedUpdateCount.Load()
	sum.updateLatency.add(&s.counters.updateLatency)
	return sum
}

// WriteMetrics implements metrics.Source.
func (s *Server) WriteMetrics(out metrics.Writer) {
	out.WriteCounter("dns_stale_answers_total", "Answers of a cell without leases, marked as stale.", s.staleAnswerCount.Load())
	sum := s.getTotals()
	responses := map[string]uint64{"BADVERS": sum.responses[dns.RcodeBadVers], "BADCOOKIE": sum.responses[dns.RcodeBadCookie]}
	updates := map[string]uint64{"BADVERS": s.counters.updates[dns.RcodeBadVers].Load()}
	for rcode := range dns.RcodeNotZone + 1 {
		label := dns.RcodeToString[rcode]
		responses[label], updates[label] = sum.responses[rcode], s.counters.updates[rcode].Load()
	}
	transfers, drops, closes := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, rcode := range []int{dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeRefused, dns.RcodeNotAuth} {
		transfers[dns.RcodeToString[rcode]] = s.counters.transfers[rcode].Load()
	}
	for reason, label := range dropReasons {
		drops[label] = sum.drops[reason]
	}
	for reason, label := range closeReasons {
		closes[label] = s.counters.closedConnections[reason].Load()
	}
	out.WriteCounters("dns_responses_total", "Responses, except those of updates and transfers that were started.", "rcode", responses)
	out.WriteCounters("dns_updates_total", "Authenticated RFC 2136 updates.", "rcode", updates)
	out.WriteCounters("dns_transfers_total", "Authorized outgoing zone transfers.", "rcode", transfers)
	out.WriteCounter("dns_full_transfers_total", "Transfers that sent the whole zone, also in response to IXFR.", s.counters.fullTransferCount.Load())
	out.WriteGauge("dns_waiting_transfers", "Transfers that wait for others to end.", float64(s.counters.waitingTransfers.Load()))
	out.WriteCounters("dns_dropped_total", "Messages that got no response.", "reason", drops)
	out.WriteCounters("dns_tcp_closed_total", "Connections refused or closed early.", "reason", closes)
	out.WriteCounters("dns_flood_queries_total", "Queries that were taken for a flood, and dropped or truncated.", "reason", map[string]uint64{
		"unknown_name": sum.refusals[admission.UnknownName], "unknown_source": sum.refusals[admission.UnknownSource],
		"over_share": sum.refusals[admission.OverShare] + sum.refusals[admission.HotName], "invalid": sum.refusals[admission.Invalid],
		"socket_filter": sum.filteredCount,
	})
	out.WriteCounter("dns_flood_truncated_total", "Queries that were taken for a flood, and got a response with TC.", sum.floodTruncatedCount)
	s.writeZoneMetrics(out)
	s.writeOrdinaryMetrics(out)
	out.WriteCounter("dns_shed_total", "Lookups answered with SERVFAIL because of overload.", sum.shedCount)
	out.WriteCounter("dns_rate_limited_total", "Responses truncated by the rate limit.", sum.truncatedCount)
	out.WriteCounter("dns_rejected_total", "Requests without a valid signature or permission.", s.counters.rejectedCount.Load())
	out.WriteCounter("dns_updates_shed_total", "Updates answered with SERVFAIL at the concurrency limit.", s.counters.shedUpdateCount.Load())
	out.WriteCounter("dns_updates_replayed_total", "Copies of an update that were not applied again.", s.counters.replayedUpdateCount.Load())
	out.WriteCounter("dns_extra_reads_total", "Stripe reads after the first of a lookup.", sum.extraReads)
	out.WriteCounter("dns_multi_round_lookups_total", "Answers that took more than one round of reads.", sum.multiRoundCount)
	out.WriteCounter("dns_blocking_steps_total", "Waits of a lookup for the catalog or an intent.", sum.blockingSteps)
	out.WriteCounter("dns_late_glue_total", "Reads of sibling glue that were too late for their response.", sum.lateGlue)
	out.WriteCounter("dns_xdp_responses_total", "Responses that were sent through AF_XDP.", sum.xdpResponseCount)
	out.WriteCounter("dns_unproven_total", "Signed answers that the NSEC3 or NSEC chain of their zone contradicts.", sum.unprovenCount)
	out.WriteGauge("dns_tcp_connections", "Open connections.", float64(s.connections.Len()))
	sum.latency.writeHistogram(out, "dns_lookup_duration_seconds", "Time from the arrival of a query to its response.")
	sum.updateLatency.writeHistogram(out, "dns_update_duration_seconds", "Time from the arrival of an update to its response.")
}

func (t *latencyTotals) writeHistogram(out metrics.Writer, name, help string) {
	buckets := map[float64]uint64{}
	var cumulative uint64
	for index, count := range t.buckets[:latencyBucketCount-1] {
		cumulative += count
		buckets[getBucketBound(index).Seconds()] = cumulative
	}
	out.WriteHistogram(name, help, t.count, t.seconds, buckets)
}

package listener

import (
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/querystats"
)

// countAnswer records the outcome of a lookup that has found its answer. isSent is false if the rate limit has withheld that.
func (w *worker) countAnswer(e *exchange, rcode int, isSent bool) {
	outcome := querystats.Failed
	switch {
	case rcode == dns.RcodeNameError && isSent:
		outcome = querystats.NameError
	case rcode == dns.RcodeNameError:
		outcome = querystats.NameRefused
	case isSent:
		outcome = querystats.Answered
	}
	w.sampler.CountOutcome(e.client.Addr(), e.isNewcomer, outcome, 1)
}

// classifyRefusal counts a hot name against its source, because ordinary clients ask for that name too.
func classifyRefusal(verdict admission.Verdict) querystats.Outcome {
	if verdict == admission.UnknownName {
		return querystats.NameRefused
	}
	return querystats.SourceRefused
}

// describePeriod takes the result of compareWith for the same arguments.
func (t *totals) describePeriod(earlier *totals, elapsed time.Duration, snapshot *Snapshot) querystats.Period {
	countDrops := func(reason int) float64 { return float64(t.drops[reason] - earlier.drops[reason]) }
	countRefusals := func(verdict admission.Verdict) float64 {
		return float64(t.refusals[verdict] - earlier.refusals[verdict])
	}
	count := snapshot.QueriesPerSecond * elapsed.Seconds()
	// The filters drop a query before it enters a queue.
	queuedCount := count - float64(t.filteredCount-earlier.filteredCount+t.kernelDropCount-earlier.kernelDropCount)
	receiveLoss := min((countDrops(dropExpired)+countDrops(dropReceiveBuffer))/max(queuedCount, 1), 1)
	sendLoss := min(countDrops(dropSendBuffer)/max(float64(t.latency.count-earlier.latency.count), 1), 1)
	return querystats.Period{
		Duration: elapsed, QueryCount: count, UnansweredCount: count * min(snapshot.UnansweredShare+snapshot.TruncatedShare, 1),
		RefusedCount: countDrops(dropFlood) + float64(t.floodTruncatedCount-earlier.floodTruncatedCount),
		SuspectCount: countRefusals(admission.UnknownName) + countRefusals(admission.Invalid),
		BlockedCount: count * snapshot.BlockedShare, RateLimitedCount: float64(t.truncatedCount - earlier.truncatedCount),
		LostShare: 1 - (1-receiveLoss)*(1-sendLoss),
	}
}

func (s *Server) writeOrdinaryMetrics(out metrics.Writer) {
	s.GetSnapshot()
	s.sampler.mutex.Lock()
	ordinaryCount, failedCount := s.sampler.ordinaryCount, s.sampler.ordinaryFailedCount
	s.sampler.mutex.Unlock()
	out.WriteCounter("dns_ordinary_queries_total", "Queries that are no part of an attack; estimated while a limit applies.", uint64(ordinaryCount+0.5))
	out.WriteCounter("dns_ordinary_failures_total", "Ordinary queries that got no response, SERVFAIL, or TC from a limit.", uint64(failedCount+0.5))
}

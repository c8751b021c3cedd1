package quorumread

import (
	"cmp"
	"time"
)

// The estimate of the queueing delay rises fast, before reads time out and are repeated. It falls slowly, because the
// queues are short only for as long as it is high.
const (
	queueingRisePeriod = 50 * time.Millisecond
	queueingFallPeriod = 500 * time.Millisecond
)

const (
	// sharedDelayFactor exceeds the three round trips of a combined read.
	sharedDelayFactor = 4
	// silenceProbeInterval is the time between two retries that do not wait for getSharedDelay. They find the servers that
	// work if all those in use have failed.
	silenceProbeInterval = 10 * time.Millisecond
)

// queueingMeter estimates the delay that the paths to all servers share. A response is a sample only if no later request
// has been answered, so a distant, slow or attacked server adds nothing while any other is fast. Samples are weighted by
// the time between their requests, so one stall of this process adds little.
type queueingMeter struct {
	delay, shortestRoundTrip time.Duration
	answeredSentAt, heardAt  MonotonicTime
	// receivingTime is the time since the last response during which requests have kept arriving, the last one at requestedAt.
	receivingTime time.Duration
	requestedAt   MonotonicTime
}

func (m *queueingMeter) recordRequest(now MonotonicTime) {
	m.receivingTime, m.requestedAt = m.receivingTime+min(now.Sub(m.requestedAt), silenceProbeInterval), now
}

// recordResponse raises the estimate only if hasAskedNearServer. Otherwise the round trip may be the distance between sites.
func (m *queueingMeter) recordResponse(now, sentAt MonotonicTime, hasAskedNearServer bool) {
	m.receivingTime, m.heardAt = 0, now
	if sentAt <= m.answeredSentAt {
		return
	}
	roundTrip := now.Sub(sentAt)
	if m.answeredSentAt == 0 || roundTrip < m.shortestRoundTrip {
		m.shortestRoundTrip = roundTrip
	}
	change, elapsed := min(roundTrip-m.shortestRoundTrip, maxQueueingDelay)-m.delay, sentAt.Sub(m.answeredSentAt)
	if change < 0 {
		m.delay += change * min(elapsed, queueingFallPeriod) / queueingFallPeriod
	} else if hasAskedNearServer {
		m.delay += change * min(elapsed, queueingRisePeriod) / queueingRisePeriod
	}
	m.answeredSentAt = sentAt
}

// GetQueueingDelay returns the time that a round trip to even the nearest server spends in queues.
func (q *Reader) GetQueueingDelay() time.Duration { return cmp.Or(q.cell, q).queueing.delay }

// getSharedDelay returns the age up to which a request is no later than those to all other servers, or 0 if this Reader does
// not exchange datagrams with its own domain all the time. Asking another server before then would only add to the queues.
// It is also 0 for a relay that receives requests and no responses, because that one is cut off and its link has not stalled.
func (q *Reader) getSharedDelay() time.Duration {
	if !q.forwarder.policy.IsEnabled || q.config.LocalServer == 0 || q.queueing.receivingTime > minSilenceLimit {
		return 0
	}
	return sharedDelayFactor * q.now.Sub(q.queueing.answeredSentAt)
}

package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// minHedgeDelay keeps scheduling jitter from causing hedges.
	minHedgeDelay     = 2 * time.Millisecond
	initialHedgeDelay = 8 * time.Millisecond
	// recoveryHedgeDelay lets a read ask every member before it times out, and exceeds the longest supported round trip.
	recoveryHedgeDelay = DefaultTimeout * 2 / 5

	// lossRate is a fraction of lossScale, in which one datagram has the weight 1/lossGain. One loss then
	// costs one hedge delay.
	lossGain  = 8
	lossScale = 1024

	// sampleWeightDivisor is that of a sample in the moving averages of round trips.
	sampleWeightDivisor = 16
	// A delay counts as distance once every round of one whole distancePeriod has had it.
	distancePeriod = time.Second

	// maxRetryInterval is the longest time between two probes of an unhealthy server.
	maxRetryInterval = time.Second
)

// health is what a Reader has measured of one server, or of all servers of one failure domain.
// Requests with the same send time usually share a datagram, so they count as one sample.
type health struct {
	// roundTrip follows the shortest recent samples, and meanRoundTrip includes the usual queueing.
	roundTrip, meanRoundTrip time.Duration
	// tailRoundTrip rises fast and falls slowly, so it stays high for a server that is often paused.
	tailRoundTrip time.Duration
	// shortestRoundTrip is the minimum of all samples.
	shortestRoundTrip time.Duration
	lossRate          int
	// answeredSentAt and lostSentAt are the latest send times with a response and with a timeout.
	answeredSentAt, lostSentAt MonotonicTime
	// silentSince is the send time of the first request that timed out with no later one answered, or 0.
	silentSince MonotonicTime
	// nextDecayAt is the earliest send time whose response lowers lossRate.
	nextDecayAt MonotonicTime
}

func (h *health) recordResponse(now, sentAt MonotonicTime) {
	if sentAt <= h.answeredSentAt {
		return
	}
	// The estimate falls at once, so that one probe ends the effect of a past delay.
	sample := now.Sub(sentAt)
	if h.roundTrip = min(sample, (h.roundTrip+sample)/2); h.answeredSentAt == 0 {
		h.roundTrip, h.shortestRoundTrip, h.tailRoundTrip = sample, sample, sample
	}
	h.shortestRoundTrip = min(h.shortestRoundTrip, sample)
	if change := sample - h.tailRoundTrip; change > 0 {
		h.tailRoundTrip += change / lossGain
	} else {
		// The rarer the probes are, the more each counts.
		h.tailRoundTrip += min(change/(4*lossGain), change*min(sentAt.Sub(h.answeredSentAt), maxRetryInterval)/maxRetryInterval)
	}
	h.meanRoundTrip += (sample - h.meanRoundTrip) / 64
	if sentAt <= h.lostSentAt {
		// The request was late and not lost, and the round trip already shows that.
		h.lossRate = max(h.lossRate-lossScale/lossGain, 0)
	}
	if sentAt >= h.nextDecayAt {
		h.lossRate -= (h.lossRate + lossGain - 1) / lossGain
	}
	h.answeredSentAt, h.silentSince = sentAt, 0
}

func (h *health) recordTimeout(sentAt MonotonicTime) {
	if sentAt <= h.lostSentAt {
		return
	}
	h.lostSentAt = sentAt
	h.lossRate += (lossScale - h.lossRate) / lossGain
	if h.silentSince == 0 && sentAt > h.answeredSentAt {
		h.silentSince = sentAt
	}
}

// getCost estimates the delay of a request.
func (h *health) getCost(hedgeDelay time.Duration) time.Duration {
	return h.roundTrip + hedgeDelay*time.Duration(h.lossRate*lossGain)/lossScale
}

func (h *health) getSilence(now MonotonicTime) time.Duration {
	if h.silentSince == 0 {
		return 0
	}
	return now.Sub(h.silentSince)
}

// peer is a Reader's state for one server.
type peer struct {
	health
	server kv.ServerID
	domain kv.Slot
	// unhealthySince is 0 for a healthy server. retriedAt is the time of the last probe or retransmission.
	unhealthySince, retriedAt MonotonicTime
	// heardAt is the time of the last response, and unansweredSince that of the first request after it, or 0.
	heardAt, unansweredSince MonotonicTime
	// firstAttemptAt is the time of the last request that was no retransmission.
	firstAttemptAt MonotonicTime
	// streamUnansweredSince is the time of the first stream request after the last stream response, or 0.
	streamUnansweredSince MonotonicTime
	pacer                 pacer
	// batches is that of the home groups whose first member is this server.
	batches batchWindow
	// window is that of the groups whose first member is this server.
	window *groupWindow
	// load is used if the server is in the Reader's own domain.
	load groupLoad
}

// takeRetry reports whether a probe or a retransmission may go to an unhealthy server now. The interval
// grows with the age of the failure. Requests at the same instant share a datagram, so all of them may.
func (p *peer) takeRetry(now MonotonicTime, hedgeDelay time.Duration) bool {
	return p.takeRetryWithin(now, hedgeDelay, maxRetryInterval)
}

// takeRetryWithin is takeRetry with an interval that grows only to maxInterval.
func (p *peer) takeRetryWithin(now MonotonicTime, hedgeDelay, maxInterval time.Duration) bool {
	interval := max(min(now.Sub(p.unhealthySince)/4, maxInterval), hedgeDelay)
	if now != p.retriedAt && now.Sub(p.retriedAt) < interval {
		return false
	}
	if now != p.retriedAt && p.roundTrip >= siteDistance && p.answeredSentAt < p.retriedAt {
		// No read waits for a probe, so only the next one notices its loss.
		p.recordTimeout(p.retriedAt)
	}
	p.retriedAt = now
	return true
}

// limitDecay follows a response of an unhealthy server. Hedges complete a read before its retransmissions time out, so
// only their successes are recorded. Across sites, those of one round trip would suffice to reset lossRate.
func (p *peer) limitDecay(sentAt MonotonicTime) {
	if p.roundTrip >= siteDistance && sentAt >= p.nextDecayAt {
		p.nextDecayAt = sentAt.Add(p.roundTrip)
	}
}

func (p *peer) setHealthy(now MonotonicTime, isHealthy bool) {
	if isHealthy {
		p.unhealthySince = 0
	} else if p.unhealthySince == 0 {
		p.unhealthySince = now
	}
}

// hedgeEstimator derives a hedge delay from round trips, as RFC 6298 derives a timeout. It takes only the
// responses that complete a read, over all servers, because a slow server must not extend its own timeout.
type hedgeEstimator struct {
	mean, deviation, delay time.Duration
	lastSentAt             MonotonicTime
	// lowest holds the shortest rounds of the current and the previous distancePeriod.
	lowest    [2]time.Duration
	periodEnd MonotonicTime
}

// getDistance returns the part of a round trip that is the distance between sites and not queueing; 0 at one site.
func (e *hedgeEstimator) getDistance() time.Duration {
	if distance := min(e.lowest[0], e.lowest[1], e.mean); distance >= siteDistance {
		return distance
	}
	return 0
}

// addRound takes the duration of a whole round. The round trip of its last response may be that of a hedge to a near member.
func (e *hedgeEstimator) addRound(now MonotonicTime, duration time.Duration) {
	if e.periodEnd == 0 {
		e.lowest[0] = duration
	}
	if now >= e.periodEnd {
		e.lowest, e.periodEnd = [2]time.Duration{duration, e.lowest[0]}, now.Add(distancePeriod)
	}
	e.lowest[0] = min(e.lowest[0], duration)
}

func (e *hedgeEstimator) addSample(sentAt MonotonicTime, roundTrip time.Duration) {
	if sentAt <= 0 || roundTrip < 0 || sentAt == e.lastSentAt {
		return
	}
	if e.lastSentAt == 0 {
		e.mean = roundTrip
	}
	e.lastSentAt = sentAt
	// The cap keeps one stall of this process from delaying the hedges that follow it.
	difference := min(roundTrip-e.mean, 2*e.delay)
	e.mean += difference / sampleWeightDivisor
	e.deviation += (difference.Abs() - e.deviation) / sampleWeightDivisor
	e.delay = max(2*e.mean+4*e.deviation-min(e.getDistance(), maxQueueingDelay)/2, minHedgeDelay)
}

// limitDelay is called for any response. Only completed reads are samples, so a delay that has outgrown the timeout
// could otherwise keep every read from completing, for good. A fixed limit would add hedges to a congestion.
func (e *hedgeEstimator) limitDelay(roundTrip time.Duration) {
	if limit := max(4*roundTrip, recoveryHedgeDelay); e.delay > limit {
		// From a mean of limit/2, the deviation of the next sample would exceed the limit again, and the delay could never fall.
		e.mean, e.deviation, e.delay = min(e.mean, limit/4), 0, limit
	}
}

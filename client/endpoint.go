package client

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	initialHedgeDelay = 50 * time.Millisecond
	minHedgeDelay     = 3 * time.Millisecond
	maxHedgeDelay     = 500 * time.Millisecond
	// probeInterval is how often an avoided front end gets a copy of a lookup.
	probeInterval = 100 * time.Millisecond
	// maxPenalty is the number of probes that a front end that kept failing must answer in time.
	maxPenalty = 4
	// selectionSampleSize bounds the work of choosing among many front ends.
	selectionSampleSize = 16
)

// endpoint is one front end.
type endpoint struct {
	address  netip.AddrPort
	udp, tcp *transport
	// penalty rises with each late or failed query and falls with each timely answer.
	penalty atomic.Int32
	// lastProbeAt is in Unix nanoseconds.
	lastProbeAt atomic.Int64
}

func newEndpoint(address netip.AddrPort) *endpoint {
	return &endpoint{address: address, udp: newTransport("udp", address), tcp: newTransport("tcp", address)}
}

func (e *endpoint) addPenalty(delta int32) {
	if current := e.penalty.Load(); current+delta >= 0 && current+delta <= maxPenalty {
		e.penalty.CompareAndSwap(current, current+delta)
	}
}

// claimProbe reports whether the caller should probe the front end now.
func (e *endpoint) claimProbe(now time.Time) bool {
	last := e.lastProbeAt.Load()
	return e.penalty.Load() > 0 && time.Duration(now.UnixNano()-last).Abs() >= probeInterval &&
		e.lastProbeAt.CompareAndSwap(last, now.UnixNano())
}

// selectEndpoint returns a random front end among those with the lowest penalty that are not in
// used, or among all if each has been used.
func (c *Client) selectEndpoint(used []*endpoint) *endpoint {
	var best *endpoint
	var bestPenalty, tieCount int32
	start := rand.IntN(len(c.endpoints))
	for offset := range c.endpoints {
		candidate := c.endpoints[(start+offset)%len(c.endpoints)]
		penalty := candidate.penalty.Load()
		if slices.Contains(used[len(used)-len(used)%len(c.endpoints):], candidate) {
			continue
		}
		if best == nil || penalty < bestPenalty {
			best, bestPenalty, tieCount = candidate, penalty, 1
		} else if penalty == bestPenalty {
			if tieCount++; rand.Int32N(tieCount) == 0 {
				best = candidate
			}
		}
		if bestPenalty == 0 && offset >= selectionSampleSize {
			break
		}
	}
	return best
}

// roundTripEstimator derives the hedge delay from the queries that won, as RFC 6298 derives a
// retransmission timeout. A slow front end rarely wins, so it does not raise the delay.
type roundTripEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	hedgeDelay      atomic.Int64
}

func (r *roundTripEstimator) addSample(sample, maxDelay time.Duration) {
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.mean == 0 {
		r.mean, r.deviation = sample, sample/2
	}
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 16
	r.mean += (sample - r.mean) / 32
	r.hedgeDelay.Store(int64(min(max(r.mean+max(4*r.deviation, r.mean/2), minHedgeDelay), maxDelay)))
}

func (c *Client) getHedgeDelay() time.Duration {
	if c.config.HedgeDelay > 0 {
		return c.config.HedgeDelay
	}
	if delay := c.roundTrip.hedgeDelay.Load(); delay > 0 {
		return time.Duration(delay)
	}
	return initialHedgeDelay
}

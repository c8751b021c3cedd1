package quorumread

import (
	"math"
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
)

// pacer spaces datagrams. Requests of one instant share a datagram, and so count once.
type pacer struct {
	bucket ratelimit.Bucket
	sentAt MonotonicTime
}

// take returns 0 and counts a datagram if one may be sent now, or else the time at which one may.
func (p *pacer) take(now MonotonicTime, interval time.Duration, burstCount int) (dueAt MonotonicTime) {
	if now == p.sentAt {
		return 0
	}
	if delay := p.bucket.GetDebt(time.Duration(now)) - time.Duration(burstCount-1)*interval; delay > 0 {
		return now.Add(delay)
	}
	p.sentAt = now
	p.charge(now, interval)
	return 0
}

// charge counts a datagram that has been sent without take.
func (p *pacer) charge(now MonotonicTime, interval time.Duration) {
	p.bucket.Charge(interval, math.MaxInt64, time.Duration(now))
}

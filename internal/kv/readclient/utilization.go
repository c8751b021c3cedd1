package readclient

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// utilizationPeriod is the period of the averages of a utilizationMeter.
const utilizationPeriod = 250 * time.Millisecond

// utilizationMeter shows how much time a loop has to spare.
type utilizationMeter struct {
	// mean is the share of the time in which the loop works or is stalled, and stallShare that in which it is stalled.
	mean, stallShare float64
	// waitingSince is 0 unless the loop waits.
	waitingSince, measuredAt quorumread.MonotonicTime
	// waitTime and its part stallTime are sums since measuredAt. lastWait is the last wait, or 0 once its stall is recorded.
	waitTime, stallTime, lastWait time.Duration
}

// recordWakeUp takes the time at which the loop's timer was due, or 0.
func (m *utilizationMeter) recordWakeUp(now, dueAt quorumread.MonotonicTime) {
	if m.lastWait = 0; m.waitingSince != 0 {
		m.lastWait = now.Sub(m.waitingSince)
	}
	if m.waitingSince, m.waitTime = 0, m.waitTime+m.lastWait; dueAt != 0 {
		m.recordLateness(now.Sub(dueAt))
	}
	if m.measuredAt == 0 {
		m.measuredAt = now
	}
	if elapsed := now.Sub(m.measuredAt); elapsed >= rateInterval {
		weight := float64(elapsed) / float64(elapsed+utilizationPeriod)
		m.mean += (1 - float64(m.waitTime-m.stallTime)/float64(elapsed) - m.mean) * weight
		m.stallShare += (float64(m.stallTime)/float64(elapsed) - m.stallShare) * weight
		m.measuredAt, m.waitTime, m.stallTime = now, 0, 0
	}
}

// recordLateness takes the age of an event that should have ended the last wait at once.
func (m *utilizationMeter) recordLateness(lateness time.Duration) {
	if lateness >= minStall {
		m.stallTime, m.lastWait = m.stallTime+min(lateness, m.lastWait), 0
	}
}

package overload

import (
	"sync/atomic"
	"time"
)

const (
	// TargetDelay is the standing queueing delay at which a process has no spare capacity. A delay is standing if even the
	// shortest wait of an interval reaches it, as in CoDel, so that a burst or one stall does not count.
	TargetDelay = 5 * time.Millisecond
	// decayTime is the time in which the level falls by 1 without further records.
	decayTime = 200 * time.Millisecond
	// maxLevel bounds the time for which one record lasts.
	maxLevel Level = 5
)

// Level is a standing queueing delay, as a multiple of TargetDelay. From 1 on, the process drops queries.
type Level float64

// Meter holds the highest recent Level of a process. It is safe for concurrent use. A nil Meter stays at level 0.
type Meter struct {
	// zeroAt is the time at which the level has decayed to 0, in Unix nanoseconds.
	zeroAt atomic.Int64
}

// Record raises the level to that of standingDelay. Of two concurrent calls, either may prevail.
func (m *Meter) Record(standingDelay time.Duration, now time.Time) {
	level := min(Level(standingDelay)/Level(TargetDelay), maxLevel)
	if m != nil && level > m.GetLevel(now) {
		m.zeroAt.Store(now.UnixNano() + int64(level*Level(decayTime)))
	}
}

// GetLevel returns the current level. A process without lookups has level 0.
func (m *Meter) GetLevel(now time.Time) Level {
	if m == nil {
		return 0
	}
	level := Level(m.zeroAt.Load()-now.UnixNano()) / Level(decayTime)
	if level > 2*maxLevel {
		return 0 // The clock was set back.
	}
	return max(level, 0)
}

package admission

import (
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/overload"
)

// Level is the delay of a queue beyond overload.TargetDelay, in units of which LevelStep make one such delay.
type Level int64

// The scale of the quotas, which the kernel filter repeats.
const (
	// LevelStep halves the quota of a network's cost.
	LevelStep Level = 1 << 8
	// At FullLevel, the kernel filter takes the queues for full. It is also about the number of queries that one queue holds.
	FullLevel = Level(FullDelay/overload.TargetDelay) * LevelStep
	// MaxGateLevel is the highest level that a Gate sets. Every quota has reached its minimum there.
	MaxGateLevel = FullLevel - 2*LevelStep
	// SuspectWeight and NewcomerWeight are the numbers of halvings of those quotas in each step.
	SuspectWeight  = 4
	NewcomerWeight = 2
	// MinQuota lets a network send a few queries a second at any level. All new networks together have MinNewcomerQuota.
	MinQuota         = 8
	MinNewcomerQuota = 256
	// MaxBalance bounds a balance, and so the number of queries that it takes to follow a change of the traffic.
	MaxBalance = 256
	// RefusalsPerLookup is the cost of a lookup, as a multiple of that of a refusal.
	RefusalsPerLookup = 12
	// CountBits is the size of a Counter's count. The quota at level 0 is just above the largest one.
	CountBits = 20
)

func getLevel(delay time.Duration) Level {
	return min(Level(delay-overload.TargetDelay)*LevelStep/Level(overload.TargetDelay), MaxGateLevel)
}

// getQuota halves with each LevelStep, and is linear in between. A load is within the quota if it is smaller.
func getQuota(level Level) uint32 {
	level = max(level, 0)
	return uint32((2*LevelStep - level%LevelStep) << CountBits / (2 * LevelStep) >> (level / LevelStep))
}

// balance compares the recent amounts of two kinds of queries. One kind adds to it, and the other subtracts.
type balance int

func (b *balance) add(delta int) { *b = min(max(*b+balance(delta), 0), MaxBalance) }

// isHigh reports whether the kind that adds prevails.
func (b balance) isHigh() bool { return b > MaxBalance/2 }

// Counter is a count that halves at the start of each second, so a steady rate gives between one and two seconds of it. The
// bits above the count hold the second of its last change. Of two concurrent changes, one may be lost.
type Counter struct{ word atomic.Uint32 }

func (c *Counter) get(second uint32) uint32 {
	word := c.word.Load()
	elapsedSeconds := (second - word>>CountBits) % (1 << (32 - CountBits))
	return word % (1 << CountBits) >> elapsedSeconds
}

func (c *Counter) add(delta int, second uint32) {
	c.word.Store(second<<CountBits | uint32(min(max(int(c.get(second))+delta, 0), 1<<CountBits-1)))
}

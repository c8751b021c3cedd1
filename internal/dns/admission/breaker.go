package admission

import "time"

const (
	// openNameLevel gives a quota of 16 unknown names while the breaker is open.
	openNameLevel = (CountBits - 4) * LevelStep
	// maxOpenTime bounds the time until the breaker lets a flood try the capacity again.
	maxOpenTime = 256 * tick
)

// breaker is a circuit breaker for a flood of unknown names that is over twice the capacity. Such a flood would otherwise get all
// the spare capacity, and pass that load on to the members, where it delays the lookups of other front ends.
type breaker struct {
	// openTime grows fourfold each time that the flood outlasts it, so one stall of the process opens the breaker only briefly.
	openTime, closesAt time.Duration
}

// update takes the counts of the tick that ends at now, and reports whether the breaker is open in the next one.
func (b *breaker) update(queryCount, refusedNameCount int, now time.Duration) (isOpen bool) {
	switch {
	case 2*refusedNameCount <= queryCount:
		*b = breaker{}
	case b.closesAt == 0:
		b.openTime = min(4*max(b.openTime, tick), maxOpenTime)
		b.closesAt = now + b.openTime
	case now >= b.closesAt:
		b.closesAt = 0
	}
	return b.closesAt != 0
}

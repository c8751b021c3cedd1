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
	// floodRate is the refused names per second that opened the breaker. An open breaker also refuses the unknown names
	// of ordinary resolvers, so only a fall of that rate shows the end of the flood if most of their names are unknown.
	floodRate float64
}

// update takes the counts of the tick that lasted from start to now, and reports whether the breaker is open in the next one.
func (b *breaker) update(counts queryCounts, start, now time.Duration) (isOpen bool) {
	switch refusedRate := float64(counts.refusedNames) / (now - start).Seconds(); {
	case 2*counts.refusedNames <= counts.total, b.closesAt != 0 && 2*refusedRate < b.floodRate:
		*b = breaker{}
	case b.closesAt == 0:
		b.openTime = min(4*max(b.openTime, tick), maxOpenTime)
		b.closesAt, b.floodRate = now+b.openTime, refusedRate
	case now >= b.closesAt:
		b.closesAt = 0
	}
	return b.closesAt != 0
}

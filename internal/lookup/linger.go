package lookup

import (
	"time"

	"github.com/stripedns/stripedns/internal/quorum"
)

const (
	// maxLinger is the longest that a read waits for others to share its datagrams.
	maxLinger = time.Millisecond
	// A lane lingers only while it starts at least minLingerLookups per rateInterval (8 per
	// maxLinger); below that, waiting adds latency and saves little.
	rateInterval     = 16 * maxLinger
	minLingerLookups = 16 * 8
	// lingerBatchSize is the queue length at which a larger batch saves under 1% of a lookup's cost.
	lingerBatchSize = 128
)

// linger delays reads under load, because the number of datagrams sets the cost of a lookup.
type linger struct {
	// lookupCount counts the lookups since intervalStart; isLoaded describes the interval before.
	intervalStart quorum.Time
	lookupCount   int
	isLoaded      bool
	// dueAt is when the waiting reads must be sent; 0 if none wait.
	dueAt quorum.Time
}

func (l *linger) recordLookup(now quorum.Time) {
	if elapsed := now - l.intervalStart; elapsed >= rateInterval {
		l.isLoaded = l.lookupCount >= minLingerLookups && elapsed < 2*rateInterval
		l.intervalStart, l.lookupCount = now, 0
	}
	l.lookupCount++
}

func (l *linger) shouldWait(now quorum.Time, queueLength int) bool {
	if !l.isLoaded || queueLength == 0 || queueLength >= lingerBatchSize {
		return false
	}
	if l.dueAt == 0 {
		l.dueAt = now + maxLinger
	}
	return now < l.dueAt
}

func (l *linger) recordFlush() { l.dueAt = 0 }

func (l *linger) getDeadline() quorum.Time { return l.dueAt }

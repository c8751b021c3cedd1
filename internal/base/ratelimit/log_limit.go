package ratelimit

import (
	"sync"
	"time"
)

// logLinesPerSecond is the most lines that a LogLimit allows in any second.
const logLinesPerSecond = 10

// LogLimit bounds the log lines that unauthenticated clients cause. A token bucket would allow its burst on top of its rate.
// The zero value is valid, and it is safe for concurrent use.
type LogLimit struct {
	mutex sync.Mutex
	// allowedAt is a ring of the times of the last lines, of which the one at oldestIndex is the oldest.
	allowedAt   [logLinesPerSecond]time.Time
	oldestIndex int
}

// Allow reports whether a line may be logged now, and counts it if so.
func (l *LogLimit) Allow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.allowedAt[l.oldestIndex]) < time.Second {
		return false
	}
	l.allowedAt[l.oldestIndex], l.oldestIndex = now, (l.oldestIndex+1)%logLinesPerSecond
	return true
}

package overload

import "time"

const (
	// idleLateness is the time in which a lookup gets a processor that nothing else uses.
	idleLateness = 100 * time.Microsecond
	// Each latenessStep beyond that adds one multiple of the work's duration to the pause, up to maxPauseFactor. Background
	// work therefore keeps 5% of a core, and finishes under any load.
	latenessStep   = 10 * time.Microsecond
	maxPauseFactor = 19
)

// GetBackgroundPause returns the pause after background work of workDuration, while lookups wait lateness for a processor.
// The Level would not do: it rises only once queries are about to be dropped.
func GetBackgroundPause(workDuration, lateness time.Duration) time.Duration {
	return workDuration * min(max(lateness-idleLateness, 0)/latenessStep, maxPauseFactor)
}

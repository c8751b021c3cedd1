package shard

import "time"

// Background work is the pages of rebuilds, scrubs and catch-ups, and the reduction of a backlog. While lookups wait, each
// piece is followed by a pause that is a multiple of its duration; see journal/background-pacing.md.
//
// A source answers a request for a page at once, and returns the time until its last pause ends. The receiver keeps the
// page's slot (scanner.go) occupied that long. Several receivers therefore take turns, and no request waits in a queue.

// runBackground runs work, and returns the time until further background work is due.
func (e *environment) runBackground(work func()) (pause time.Duration) {
	start := e.options.Now()
	work()
	end := e.options.Now()
	// The limit keeps a stall of the process from stopping the work for a multiple of its duration.
	e.backgroundAt = min(max(e.backgroundAt, end)+e.getBackgroundPause(end-start), end+e.tuning.getSlowTick())
	return e.backgroundAt - end
}

func (e *environment) getBackgroundPause(workDuration time.Duration) time.Duration {
	if e.options.GetBackgroundPause == nil {
		return 0
	}
	return e.options.GetBackgroundPause(workDuration)
}

// pausePages ignores the pause during an evacuation, which must outpace an attack and copies only one server's share.
func (r *replica) pausePages(pause time.Duration) {
	if !r.scan.isEvacuating() {
		r.scan.resumeAt = max(r.scan.resumeAt, r.host.now+pause)
	}
}

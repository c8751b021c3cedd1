package cellfill

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

const (
	// While a server serves lookups, the rate of the pages that it sends, and that of those it receives, is inversely proportional to the time that pages spend in
	// queues. From maxDelay on it is minBytesPerSecond, so that a fill ends under any load. See journal/cell-fills.md.
	minBytesPerSecond = 8e6
	maxDelay          = 4 * time.Millisecond
	// timePerByte is what a page takes on an idle link of 1 Gbit/s. It does not count as a delay.
	timePerByte = 8 * time.Nanosecond
	// delaySmoothing is the number of pages over which the delay is averaged.
	delaySmoothing = 4
)

// pacer spaces the pages of all fills in one direction.
type pacer struct{ idleAt time.Duration }

// reserve returns the end of a period of the given duration, which starts at now or after the earlier ones. No period ends later than
// horizon after now.
func (p *pacer) reserve(now, duration, horizon time.Duration) time.Duration {
	p.idleAt = min(max(p.idleAt, now)+duration, max(p.idleAt, now+horizon))
	return p.idleAt
}

func getTransferTime(byteCount int, delay time.Duration) time.Duration {
	return time.Duration(float64(byteCount) / minBytesPerSecond * float64(time.Second) * float64(min(max(delay, 0), maxDelay)) / float64(maxDelay))
}

func (e *Environment) isLoaded() bool { return e.IsLoaded != nil && e.IsLoaded() }

// isUrgent reports whether the server gets lookups that its cell cannot answer before the fills end. They overload the core and this
// server, so a pause of either would only prolong that. A cell that serves keeps its pauses as a source.
func (e *Environment) isUrgent() bool { return e.LacksQuorum && e.isLoaded() }

// PaceReply sets the Pause and IsLoaded of a reply that this server sends. processorPause is the pause that its processor needs after it.
func (e *Environment) PaceReply(now time.Duration, request *cellwire.FillRequest, reply *cellwire.FillReply, processorPause time.Duration) {
	if reply.IsLoaded = e.isLoaded(); reply.IsLoaded && !e.isUrgent() && len(reply.Records) > 0 {
		reply.Pause = e.sent.reserve(now, max(processorPause, getTransferTime(len(reply.Records), request.Delay)), e.Timeout) - now
	}
}

// recordPage takes a reply of byteCount bytes that has arrived extraTime later than the fastest one of its source. It returns the time
// of the next request.
func (e *Environment) recordPage(requestedAt, extraTime time.Duration, byteCount int) time.Duration {
	delay := min(max(extraTime-time.Duration(byteCount)*timePerByte, 0), 2*maxDelay)
	e.delay += (delay - e.delay) / delaySmoothing
	if !e.isLoaded() || e.isUrgent() {
		return requestedAt
	}
	return e.received.reserve(requestedAt, getTransferTime(byteCount, e.delay), e.Timeout)
}

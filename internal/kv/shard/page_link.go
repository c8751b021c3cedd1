package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxPageIntervalSlowTicks bounds pageLink.interval. Four pages of 128 KiB take that long at 1 Mbit/s.
	maxPageIntervalSlowTicks = 4
	// pageIntervalSmoothing is the number of pages over which pageLink.interval falls.
	pageIntervalSmoothing = 8
)

// pageLink follows the arrivals of the pages of all shards, which share one link. While they keep arriving, an
// unanswered request is probably queued behind them. Repeating it, or starting a further one, would only lengthen the queue.
type pageLink struct {
	tuning *Tuning
	// deliveredAt is the last arrival of a page, and awaitedSince the first request after it, or 0.
	deliveredAt, awaitedSince time.Duration
	// interval is the time that the link may take for its next page.
	interval time.Duration
	// unanswered has the sources that were sent a request after their last reply.
	unanswered map[kv.ServerID]unansweredRequests
}

type unansweredRequests struct {
	count      int
	lastSentAt time.Duration
}

// admitRequest reports whether to send a request to source, and if so counts it. The requests to a source that is cut off are not lost
// but queued, and it later answers each with a page. After limit of them, it therefore gets only one per slow tick.
func (l *pageLink) admitRequest(now time.Duration, source kv.ServerID, limit int) bool {
	requests := l.unanswered[source]
	if requests.count >= limit && now-requests.lastSentAt < l.tuning.getSlowTick() {
		return false
	}
	l.unanswered[source] = unansweredRequests{requests.count + 1, now}
	return true
}

func (l *pageLink) recordReply(source kv.ServerID) { delete(l.unanswered, source) }

// recordDelivery takes the time of the page's first request, or 0 for a page that is no longer awaited. Such a page occupies the
// link too. A delay above the limit is that of a source that was paused or cut off, and says nothing about the link.
func (l *pageLink) recordDelivery(now, requestedAt time.Duration) {
	if transferTime := now - max(requestedAt, l.deliveredAt); transferTime <= l.getMaxInterval() {
		l.interval = min(max(2*transferTime, l.interval-l.interval/pageIntervalSmoothing), l.getMaxInterval())
	}
	l.deliveredAt, l.awaitedSince = now, 0
}

func (l *pageLink) getMaxInterval() time.Duration {
	return maxPageIntervalSlowTicks * l.tuning.getSlowTick()
}

// isIdle reports whether the link has had time to deliver the answer to a request of sentAt.
func (l *pageLink) isIdle(now, sentAt time.Duration) bool {
	return now-max(sentAt, l.deliveredAt) >= l.tuning.getRetryDelay()+l.interval
}

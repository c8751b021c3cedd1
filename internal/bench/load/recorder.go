package load

import (
	"time"

	"github.com/stripedns/stripedns/internal/bench/report"
)

// recorder accumulates one worker's measurements.
type recorder struct {
	// origin is the start of series.Intervals, as an offset from the start of the run.
	origin time.Duration
	series report.Series
	// waitingSince[s] is the send time of the first request to shard s since its last correct
	// response, or 0 if there is none.
	waitingSince []time.Duration
	maxSendDelay time.Duration
	skippedCount uint64
	unanswered   report.Unanswered
}

func (r *recorder) getInterval(scheduledAt time.Duration) *report.Histogram {
	return r.series.GetInterval(scheduledAt - r.origin)
}

func (r *recorder) recordSkipped(scheduledAt time.Duration) {
	r.getInterval(scheduledAt).Scheduled++
	r.skippedCount++
}

func (r *recorder) recordSent(sent *request) {
	r.getInterval(sent.scheduledAt).Scheduled++
	r.series.GetShard(sent.shard).Scheduled++
	r.maxSendDelay = max(r.maxSendDelay, sent.sentAt-sent.scheduledAt)
	r.waitingSince = append(r.waitingSince, make([]time.Duration, len(r.series.Shards)-len(r.waitingSince))...)
	if r.waitingSince[sent.shard] == 0 {
		r.waitingSince[sent.shard] = sent.sentAt
	}
}

func (r *recorder) recordOutcome(sent *request, result outcome, receivedAt time.Duration) {
	for _, histogram := range [...]*report.Histogram{r.getInterval(sent.scheduledAt), &r.series.Shards[sent.shard]} {
		switch result {
		case outcomeCorrect:
			histogram.RecordLatency(receivedAt - sent.scheduledAt)
		case outcomeFailed:
			histogram.Failed++
		default:
			histogram.Wrong++
		}
	}
	if result == outcomeCorrect {
		r.endPause(int(sent.shard), receivedAt)
	}
}

func (r *recorder) endPause(shard int, now time.Duration) {
	if since := r.waitingSince[shard]; since != 0 {
		r.series.LongestPause = max(r.series.LongestPause, now-since)
	}
	r.waitingSince[shard] = 0
}

// finish counts the pauses that last until the end.
func (r *recorder) finish(now time.Duration) {
	for shard := range r.waitingSince {
		r.endPause(shard, now)
	}
}

package cellfeed

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// Tuning holds timers and limits. They affect speed and availability, never safety.
type Tuning struct {
	// BufferBytes and BufferAge bound the Buffer of one shard. A member that lags further gets the rest by a fill.
	BufferBytes int
	BufferAge   time.Duration
	// WindowBytes bounds the values in flight to one member of one shard, and so the time that they delay an invalidation.
	WindowBytes int
	// SharedWindowBytes bounds the values in flight to the quorums of all generations (window.go), and so the time that they delay Raft on the server's own link.
	SharedWindowBytes int
	// MaxLagBytes is the size of the values that a cell's quorum may lack before large writes wait.
	MaxLagBytes int
	// A flush that has sent to n servers is followed by the next after n times PayloadSpacing, and at most MaxInterval, unless the server is saturated.
	PayloadSpacing, MaxInterval time.Duration
	// A message is repeated after two round trips and RetryDelay, which doubles up to MaxRetryDelay.
	RetryDelay, MaxRetryDelay time.Duration
	// ReportMargin is the time by which the report of a near member is meant to precede that of the farthest group.
	ReportMargin time.Duration
}

// GetDefaultTuning returns the production timers and limits.
func GetDefaultTuning() Tuning {
	return Tuning{
		// A shard of the target fleet logs about 100 KB of values a second.
		BufferBytes: 8 << 20, BufferAge: time.Minute,
		WindowBytes: 256 << 10, SharedWindowBytes: 1200 << 10, MaxLagBytes: 512 << 10,
		// A leader thereby sends about 3,000 payloads a second, until it has more than 50 receivers.
		PayloadSpacing: 300 * time.Microsecond, MaxInterval: 16 * time.Millisecond,
		RetryDelay: 60 * time.Millisecond, MaxRetryDelay: 500 * time.Millisecond, ReportMargin: 50 * time.Millisecond,
	}
}

// never is the deadline of a sender without work.
const never time.Duration = math.MaxInt64

// roundTripSmoothing is the number of reports over which peer.roundTrip averages.
const roundTripSmoothing = 8

// maxSpacingFactor bounds the growth of the time between two flushes of a saturated server.
const maxSpacingFactor = 3

// Counters holds a Sender's totals. Any goroutine may read them.
type Counters struct {
	Payloads, Bytes atomic.Uint64
	// Resends counts the timeouts after which invalidations or values were sent again, and Fills the requests to start a fill.
	Resends, Fills atomic.Uint64
	// Commits counts the committed entries that had an invalidation, and CommitMicroseconds sums the times since their proposals.
	Commits, CommitMicroseconds atomic.Uint64
	// Reports counts the reports that answered a message, and ReportMicroseconds sums those round trips.
	Reports, ReportMicroseconds atomic.Uint64
}

// peer is what a server knows of one server of a cell.
type peer struct {
	roundTrip, shortestRoundTrip time.Duration
	// unansweredSince is when the oldest message without a later report was sent, or never.
	unansweredSince time.Duration
	// resumedAt is the time of the first report after the last silence.
	resumedAt time.Duration
}

// Sender sends the messages of all feeds of one server. A packet costs far more than an invalidation, so it spaces its flushes.
type Sender struct {
	Counters Counters

	tuning *Tuning
	send   func(to kv.ServerID, payload []byte)
	peers  map[kv.ServerID]*peer
	outbox cellwire.Outbox
	// now is the time of the last call of Flush, and flushAt the earliest time at which the next one sends.
	now, flushAt time.Duration
	// Each window has every feed.
	quorums, spares window
	// queueDelay is the delay that all members that lack values have in common, and that is therefore in the server's own link.
	queueDelay time.Duration
}

// NewSender returns a sender without feeds. send must not retain its payload.
func NewSender(tuning *Tuning, send func(to kv.ServerID, payload []byte)) *Sender {
	return &Sender{tuning: tuning, send: send, peers: map[kv.ServerID]*peer{}}
}

// Flush sends what is due, and returns the time by which it must be called again.
func (s *Sender) Flush(now time.Duration) (next time.Duration) {
	if s.now = now; now >= s.flushAt && slices.ContainsFunc(s.quorums.feeds, func(feed *Feed) bool { return now >= feed.dueAt }) {
		s.flushFeeds(now)
	}
	next = never
	for _, feed := range s.quorums.feeds {
		next = min(next, feed.dueAt)
	}
	if payloadCount, byteCount := s.outbox.Flush(s.send); payloadCount > 0 {
		// Fewer, larger payloads drain the queue of a saturated server, and add less than that queue to a commit.
		spacing := min(time.Duration(payloadCount)*s.tuning.PayloadSpacing, s.tuning.MaxInterval)
		s.flushAt = now + min(max(spacing, s.queueDelay/2), maxSpacingFactor*spacing)
		s.Counters.Payloads.Add(uint64(payloadCount))
		s.Counters.Bytes.Add(uint64(byteCount))
	}
	return max(next, s.flushAt)
}

func (s *Sender) getPeer(server kv.ServerID) *peer {
	if s.peers[server] == nil {
		s.peers[server] = &peer{unansweredSince: never}
	}
	return s.peers[server]
}

func (s *Sender) queue(now time.Duration, to *member, message cellwire.Message) {
	to.peer.unansweredSince = min(to.peer.unansweredSince, now)
	s.outbox.Add(to.server, message)
}

func (s *Sender) recordReport(p *peer, now, echo time.Duration) {
	// The messages that have waited for a paused member say nothing of the path. Only the first counts, in case the path has become slow.
	isSample := echo > 0 && echo >= p.resumedAt && echo <= now
	if p.isSilent(now, s.tuning) {
		p.resumedAt = now
	}
	if p.unansweredSince = never; !isSample {
		return
	}
	sample := min(now-echo, 2*s.tuning.MaxRetryDelay)
	s.Counters.Reports.Add(1)
	s.Counters.ReportMicroseconds.Add(uint64(sample.Microseconds()))
	if p.roundTrip == 0 {
		p.roundTrip, p.shortestRoundTrip = sample, sample
	}
	p.shortestRoundTrip = min(p.shortestRoundTrip, sample)
	p.roundTrip += (sample - p.roundTrip) / roundTripSmoothing
}

// isSilent reports whether the server is probably down, so that it gets only the repetitions of its timers.
func (p *peer) isSilent(now time.Duration, tuning *Tuning) bool {
	return now-2*p.roundTrip-tuning.MaxRetryDelay > p.unansweredSince
}

// retryTimer runs while a member owes a report of some progress. The zero value is stopped.
type retryTimer struct{ dueAt, delay time.Duration }

// advance starts or stops the timer, and reports whether it has expired. It then runs again with a longer delay.
func (t *retryTimer) advance(now time.Duration, isWaiting bool, p *peer, tuning *Tuning) (hasExpired bool) {
	if !isWaiting {
		*t = retryTimer{}
		return false
	}
	if hasExpired = t.dueAt != 0 && now >= t.dueAt; hasExpired || t.dueAt == 0 {
		t.delay = timeutil.DoubleDelay(t.delay, tuning.RetryDelay, tuning.MaxRetryDelay)
		if t.dueAt = now + 2*p.roundTrip + t.delay; p.isSilent(now, tuning) {
			// The repetitions of all shards then share a payload.
			t.dueAt = t.dueAt.Truncate(tuning.MaxRetryDelay) + tuning.MaxRetryDelay
		}
	}
	return hasExpired
}

func (t *retryTimer) getDeadline() time.Duration {
	if t.dueAt == 0 {
		return never
	}
	return t.dueAt
}

package load

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// idCount is the number of DNS message IDs, and so of requests in flight on one link.
	idCount = 1 << 16
	// maxBatchSize bounds the requests of one system call.
	maxBatchSize = 64
	// minSleep bounds the sender's wake-ups. It adds up to that much to each latency.
	minSleep = 150 * time.Microsecond
	// maxSleep bounds the time for which a response is not read.
	maxSleep       = 2 * time.Millisecond
	expiryInterval = 10 * time.Millisecond
)

// request is one lookup or update. Times are offsets from the start of the run.
type request struct {
	scheduledAt, sentAt time.Duration
	// sequence counts the requests of a link. Its low 16 bits are the message ID.
	sequence      uint32
	index         uint32
	shard         kv.ShardID
	state         requestState
	pendingUpdate *pendingUpdate
}

type requestState uint8

const (
	stateFree requestState = iota
	stateOutstanding
	// stateExpired is a lost request. A late response is still verified.
	stateExpired
)

type outcome uint8

const (
	outcomeCorrect outcome = iota
	outcomeFailed
	outcomeWrong
	// outcomeUnrelated is a response to an older request with the same ID.
	outcomeUnrelated
)

// protocol builds and checks one worker's messages. checkResponse runs concurrently with the other
// methods, but not with itself.
type protocol interface {
	// planRequest draws the name of the schedule's next request. isOwn is false if another generator sends that request.
	planRequest() (index uint32, isOwn bool)
	// appendRequest completes r and appends its message to dst, which is empty.
	appendRequest(dst []byte, r *request) []byte
	checkResponse(r *request, response []byte, receivedAt time.Duration) outcome
}

// channel is a link with the requests that were sent on it.
type channel struct {
	link link
	// requests is indexed by message ID. It grows to idCount.
	requests []request
	// Requests from oldestSequence up to nextSequence may be outstanding.
	oldestSequence, nextSequence uint32
	nextServer                   int
	outstandingCount             atomic.Int64
}

// worker sends its share of a stream from one goroutine, which also polls for UDP responses.
// Other links deliver responses from their own goroutines.
type worker struct {
	generator   *Generator
	stream      *Stream
	protocol    protocol
	channels    []*channel
	nextChannel int
	batch       [maxBatchSize]request
	messages    [maxBatchSize][]byte
	nextExpiry  time.Duration

	// mutex guards recorder, the channels' requests and calls of protocol.checkResponse.
	mutex    sync.Mutex
	recorder recorder
}

// runOpenLoop sends each request at its scheduled time, whatever happened to the earlier ones.
func (w *worker) runOpenLoop(ctx context.Context, times iter.Seq[time.Duration]) {
	count, now := 0, w.generator.readClock()
	for scheduledAt := range times {
		index, isOwn := w.protocol.planRequest()
		if !isOwn {
			continue
		}
		if count == maxBatchSize || scheduledAt > now {
			w.sendBatch(count)
			count = 0
			if now = w.pollUntil(ctx, scheduledAt); ctx.Err() != nil {
				return
			}
		}
		if now-scheduledAt > w.generator.config.Timeout {
			w.skipRequest(scheduledAt)
			continue
		}
		w.batch[count] = request{scheduledAt: scheduledAt, index: index}
		count++
	}
	w.sendBatch(count)
}

// pollUntil handles responses at least once, and until deadline.
func (w *worker) pollUntil(ctx context.Context, deadline time.Duration) (now time.Duration) {
	w.pollChannels()
	for now = w.generator.readClock(); now < deadline && ctx.Err() == nil; {
		sleepThread(max(min(deadline-now, maxSleep), minSleep, w.generator.config.SendInterval))
		if now = w.generator.readClock(); now < deadline {
			w.pollChannels()
		}
	}
	return now
}

// sleepThread is time.Sleep without the runtime's timers, which round up to a millisecond.
func sleepThread(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timespec, nil) // Callers read the clock afterwards.
}

// pollChannels reads the links that have requests outstanding. Once per expiryInterval it reads
// all, for late responses, and expires requests.
func (w *worker) pollChannels() {
	now := w.generator.readClock()
	isExpiryDue := now >= w.nextExpiry
	for _, c := range w.channels {
		if isExpiryDue || c.outstandingCount.Load() > 0 {
			c.link.poll()
		}
	}
	if isExpiryDue {
		w.expireRequests(now - w.generator.config.Timeout)
		w.nextExpiry = now + expiryInterval
	}
}

func (w *worker) countOutstanding() (count int) {
	for _, c := range w.channels {
		count += int(c.outstandingCount.Load())
	}
	return count
}

// skipRequest counts a request as lost that timed out before the worker could send it.
func (w *worker) skipRequest(scheduledAt time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recorder.recordSkipped(scheduledAt)
}

// runClosedLoop keeps window requests in flight until deadline, or until it has sent requestCount.
func (w *worker) runClosedLoop(ctx context.Context, window int, deadline time.Duration, requestCount int) {
	sleep := minSleep
	for now := w.pollUntil(ctx, 0); now < deadline && requestCount > 0 && ctx.Err() == nil; now = w.pollUntil(ctx, 0) {
		count := min(window-w.countOutstanding(), maxBatchSize, requestCount)
		if count <= 0 {
			// Slow responses, such as those of updates, do not need frequent polling.
			sleepThread(sleep)
			sleep = min(sleep+sleep/2, maxSleep/2)
			continue
		}
		sleep = max(minSleep, sleep/2)
		for i := 0; i < count; {
			if index, isOwn := w.protocol.planRequest(); isOwn {
				w.batch[i] = request{scheduledAt: now, index: index}
				i++
			}
		}
		w.sendBatch(count)
		requestCount -= count
	}
}

// drain waits until every request has a response or has timed out.
func (w *worker) drain(ctx context.Context) {
	for w.pollChannels(); w.countOutstanding() > 0 && ctx.Err() == nil; w.pollChannels() {
		sleepThread(maxSleep)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recorder.finish(w.generator.readClock())
}

// sendBatch sends the first count requests of w.batch on one channel to one server.
func (w *worker) sendBatch(count int) {
	if count == 0 {
		return
	}
	c := w.channels[w.nextChannel%len(w.channels)]
	w.nextChannel++
	sentAt := w.generator.readClock()
	for i := range count {
		r := &w.batch[i]
		r.sentAt, r.sequence, r.state = sentAt, c.nextSequence+uint32(i), stateOutstanding
		w.messages[i] = w.protocol.appendRequest(w.messages[i][:0], r)
	}
	w.mutex.Lock()
	for i := range count {
		if len(c.requests) < idCount {
			c.requests = append(c.requests, request{})
		}
		slot := &c.requests[uint16(w.batch[i].sequence)]
		if slot.state != stateOutstanding {
			c.outstandingCount.Add(1)
		}
		*slot = w.batch[i]
		w.recorder.recordSent(slot)
	}
	c.nextSequence += uint32(count)
	w.mutex.Unlock()
	c.link.send(w.messages[:count], c.nextServer%len(w.stream.Servers))
	c.nextServer++
}

// receiveResponses handles messages that arrived on c.
func (w *worker) receiveResponses(c *channel, responses []response) {
	receivedAt := w.generator.readClock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, received := range responses {
		response := received.message
		if len(response) < dnswire.HeaderSize || int(dnswire.GetID(response)) >= len(c.requests) {
			continue
		}
		r := &c.requests[dnswire.GetID(response)]
		// A request that was sent after receivedAt, while this call waited for the mutex, is unrelated.
		if r.state == stateFree || r.sentAt > receivedAt {
			continue
		}
		result := w.protocol.checkResponse(r, response, receivedAt)
		if result == outcomeUnrelated {
			continue
		}
		// The age comes from the wall clock, so it affects the latency but never the verification.
		arrivedAt := max(r.sentAt, receivedAt-max(0, received.age))
		isLate := result != outcomeWrong && arrivedAt-r.scheduledAt > w.generator.config.Timeout
		if !isLate {
			w.recorder.recordOutcome(r, result, arrivedAt)
		}
		if r.state == stateOutstanding {
			c.outstandingCount.Add(-1)
			if isLate || result == outcomeFailed {
				w.recordUnanswered(r)
			}
		}
		*r = request{}
	}
}

// expireRequests stops waiting for the requests that were scheduled before threshold.
func (w *worker) expireRequests(threshold time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, c := range w.channels {
		if c.nextSequence-c.oldestSequence > idCount {
			c.oldestSequence = c.nextSequence - idCount
		}
		for ; c.oldestSequence != c.nextSequence; c.oldestSequence++ {
			r := &c.requests[uint16(c.oldestSequence)]
			if r.state != stateOutstanding {
				continue
			}
			if r.scheduledAt > threshold {
				break
			}
			w.recordUnanswered(r)
			r.state = stateExpired
			c.outstandingCount.Add(-1)
		}
	}
}

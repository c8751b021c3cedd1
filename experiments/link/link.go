package link

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxAckDelay is the time for which an acknowledgement waits for a frame that it can share.
	maxAckDelay = 5 * time.Millisecond
	// A link is silent once fastProbeCount probes and minSilence have passed without an acknowledgement. A shorter time would give a
	// server that has merely stalled each message twice. After maxProbeTimeout it gets only probes.
	fastProbeCount = 3
	minSilence     = 100 * time.Millisecond
	// maxReplyWait is the age of a flow's oldest reply from which its requests are paused.
	maxReplyWait    = targetDelay / 4
	bulkFramePeriod = 8
)

// sentFrame is a frame that is neither acknowledged nor lost.
type sentFrame struct {
	number uint64
	sentAt time.Duration
	// precedingCount is the number of frames that were in flight at sentAt.
	precedingCount int
	items          []item
}

// link is the state for one other server.
type link struct {
	endpoint *Endpoint
	server   kv.ServerID
	queues   [priorityCount]queue
	window   window
	// inFlight is ordered by number.
	inFlight      []sentFrame
	lastNumber    uint64
	transmittedAt time.Duration
	// An acknowledgement has been due since waitingSince. probeCount probes have followed, the last at probedAt.
	waitingSince, probedAt time.Duration
	probeCount             int
	// pausedFlows holds back their requests until pausedUntil, or until a further frame of the server replaces it.
	pausedFlows flowMask
	pausedUntil time.Duration

	// received describes the server's frames. The newest arrived at receivedAt.
	received   acknowledgement
	receivedAt time.Duration
	// unacknowledgedCount frames have arrived since the last one was sent, the first of them at unacknowledgedSince.
	unacknowledgedCount int
	unacknowledgedSince time.Duration
}

func (l *link) isSilent() bool { return l.isSilentFor(minSilence) }

func (l *link) isSilentFor(duration time.Duration) bool {
	return l.probeCount >= fastProbeCount && l.endpoint.now-l.waitingSince >= duration
}

func (l *link) isIdle() bool {
	return len(l.inFlight) == 0 && l.unacknowledgedCount == 0 && !slices.ContainsFunc(l.queues[:], func(q queue) bool { return !q.isEmpty() })
}

func (l *link) enqueue(added item) bool {
	isQueued := l.queues[added.Priority].push(added)
	if !isQueued {
		l.endpoint.Counters.RefusedCount++
	}
	return isQueued
}

// handleHeader returns false for a frame that has been received before.
func (l *link) handleHeader(h *header) (isNew bool) {
	e := l.endpoint
	if h.acknowledgement.session == e.config.Session {
		l.handleAcknowledgement(h)
	}
	l.pausedFlows, l.pausedUntil = h.backloggedFlows, e.now+l.window.getProbeTimeout(0)+minSilence
	if h.number == 0 {
		return false
	}
	if l.unacknowledgedCount++; l.unacknowledgedCount == 1 {
		l.unacknowledgedSince = e.now
	}
	if h.session != l.received.session {
		l.received = acknowledgement{session: h.session}
	}
	if h.number > l.received.newest {
		l.receivedAt = e.now
	}
	isNew = !l.received.contains(h.number)
	if l.received.add(h.number); l.unacknowledgedCount >= ackBitmapSize/2 {
		l.transmit(0, nil)
	}
	return isNew
}

// handleAcknowledgement takes a frame for lost if one that was sent a quarter of a round trip later has arrived (RFC 8985).
func (l *link) handleAcknowledgement(h *header) {
	e := l.endpoint
	index := slices.IndexFunc(l.inFlight, func(frame sentFrame) bool { return frame.number == h.acknowledgement.newest })
	if index < 0 {
		return
	}
	newest, acknowledgedCount := l.inFlight[index], 0
	l.inFlight = slices.DeleteFunc(l.inFlight, func(frame sentFrame) bool {
		if h.acknowledgement.contains(frame.number) {
			acknowledgedCount++
			return true
		}
		isLost := frame.number < newest.number && (newest.sentAt-frame.sentAt > l.window.path/4 || newest.number-frame.number >= ackBitmapSize/2)
		if isLost {
			l.window.recordLoss(e.now, &frame)
			for _, lost := range frame.items {
				e.Counters.RetransmittedCount++
				l.enqueue(lost)
			}
		}
		return isLost
	})
	l.window.recordAcknowledgement(e.now, max(e.now-newest.sentAt-h.ackDelay, 1), &newest, acknowledgedCount)
	l.waitingSince, l.probeCount = e.now, 0
}

// detourMessages moves the messages of a silent link to that of another server. Those of a detour stay, so that none circles.
func (l *link) detourMessages() {
	e := l.endpoint
	via, ok := e.config.Output.FindDetour(l.server)
	if !ok || via == l.server || e.IsSilent(via) {
		return
	}
	move := func(moved item) bool {
		if moved.destination != 0 {
			return false
		}
		moved.origin, moved.destination = e.config.Self, l.server
		e.Counters.DetouredCount++
		e.getLink(via).enqueue(moved)
		return true
	}
	for i := range l.inFlight {
		l.inFlight[i].items = slices.DeleteFunc(l.inFlight[i].items, move)
	}
	for priority := range l.queues {
		queued := l.queues[priority]
		for l.queues[priority] = (queue{}); !queued.isEmpty(); {
			if next := queued.pop(false); !move(next) {
				l.enqueue(next)
			}
		}
	}
}

func (l *link) flush() {
	e := l.endpoint
	for priority := range l.queues {
		e.Counters.ExpiredCount += l.queues[priority].dropExpired(e.now)
	}
	if e.now >= l.pausedUntil {
		l.pausedFlows = 0
	}
	isDue := e.now-l.transmittedAt >= l.window.getQueueingDelay()
	for !l.isSilentFor(maxProbeTimeout) && (isDue || l.hasFullFrame()) {
		items := l.takeItems()
		if len(items) == 0 {
			break
		}
		l.sendFrame(items)
		isDue = l.window.getQueueingDelay() < maxAckDelay
	}
	switch {
	case len(l.inFlight) > 0 && e.now-max(l.waitingSince, l.probedAt) >= l.window.getProbeTimeout(l.probeCount):
		// A probe is an empty frame. Its acknowledgement shows which others were lost, so a slow server gets no message twice.
		l.inFlight = slices.DeleteFunc(l.inFlight, func(frame sentFrame) bool {
			return e.now-frame.sentAt > 2*maxProbeTimeout && !slices.ContainsFunc(frame.items, func(sent item) bool { return sent.Deadline > e.now })
		})
		l.sendFrame(nil)
		l.probedAt = e.now
		l.probeCount++
	case isDue && l.unacknowledgedCount > 0 && e.now-l.unacknowledgedSince >= maxAckDelay:
		l.transmit(0, nil)
	}
}

func (l *link) hasFullFrame() bool {
	size := 0
	for priority := range priorityCount {
		for _, f := range l.queues[priority].turns {
			if priority != Request || f.getMask()&l.pausedFlows == 0 {
				size += f.size - len(f.items)*maxItemOverhead
			}
		}
	}
	return size >= l.endpoint.GetMaxPayloadSize()
}

// takeItems returns the content of the next frame, or nothing. Urgent messages and replies may use the window twice, so
// that two servers never wait for each other. A frame that they start also carries whatever else fits.
func (l *link) takeItems() (items []item) {
	e, flightCount := l.endpoint, float64(len(l.inFlight))
	hasReserve := flightCount < 2*l.window.size && (!l.queues[Urgent].isEmpty() || !l.queues[Reply].isEmpty())
	if flightCount >= l.window.size && !hasReserve {
		return nil
	}
	order := [priorityCount]Priority{Urgent, Reply, Request, Bulk}
	if l.lastNumber%bulkFramePeriod == 0 {
		order = [priorityCount]Priority{Urgent, Bulk, Reply, Request}
	}
	space := e.config.FrameSize - maxHeaderSize
	for _, priority := range order {
		q, isNewestFirst := &l.queues[priority], priority == Request
		for !q.isEmpty() && (priority != Request || q.skipFlows(l.pausedFlows)) {
			next := q.peek(isNewestFirst)
			if next.Deadline <= e.now {
				q.pop(isNewestFirst)
				e.Counters.ExpiredCount++
				continue
			}
			size := getEncodedSize(next, e.now)
			if size > space {
				break
			}
			items, space = append(items, q.pop(isNewestFirst)), space-size
		}
	}
	return items
}

func (l *link) sendFrame(items []item) {
	if len(l.inFlight) == 0 && l.probeCount == 0 {
		l.waitingSince = l.endpoint.now
	}
	l.lastNumber++
	l.inFlight = append(l.inFlight, sentFrame{number: l.lastNumber, sentAt: l.endpoint.now, precedingCount: len(l.inFlight), items: items})
	l.transmit(l.lastNumber, items)
}

// transmit sends a bare acknowledgement if number is 0.
func (l *link) transmit(number uint64, items []item) {
	e := l.endpoint
	h := header{
		session: e.config.Session, number: number, acknowledgement: l.received, ackDelay: e.now - l.receivedAt,
		backloggedFlows: l.queues[Reply].findFlowsQueuedBefore(e.now - maxReplyWait),
	}
	e.buffer, l.unacknowledgedCount = appendFrame(e.buffer[:0], &h, items, e.now), 0
	l.transmittedAt = e.now
	e.Counters.FrameCount++
	e.config.Output.Transmit(l.server, e.buffer)
}

// Package link carries opaque messages between servers, at least once until their deadline, and in no fixed order.
//
// An Endpoint performs no I/O and reads no clock. It batches the messages for one server into frames, repeats lost ones on that link, and
// limits the frames in flight by the link's queueing delay (window.go). The messages of a silent link go through one other server.
//
// No process uses it: journal/link-layer.md compares it with the windows and ticks of the read loop.
package link

import (
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// Priority orders the messages of one link.
type Priority uint8

// The values are part of the wire format.
const (
	// Urgent messages, such as invalidations, go before all others.
	Urgent Priority = iota
	// Reply messages finish work that has been paid for. Requests cannot take their part of the window.
	Reply
	// Request messages go newest first, and wait while the receiver has a backlog of their flow's replies.
	Request
	// Bulk messages, such as values, go last, but start one frame in bulkFramePeriod.
	Bulk
	priorityCount
)

// Message is one unit of delivery. All times are those of one monotonic clock, and positive.
type Message struct {
	Priority Priority
	// Flow names a queue, such as that of one group. The flows of one priority take turns.
	Flow uint32
	// Deadline is the time from which the message is dropped. The receiver gets the remaining time on its own clock, plus the time in transit.
	Deadline time.Duration
	Payload  []byte
}

// Output receives an Endpoint's actions. Byte slices are valid only during the call.
type Output interface {
	// Transmit sends frame, unreliably. The receiver passes it to Endpoint.Receive, authenticated as from this server.
	Transmit(to kv.ServerID, frame []byte)
	// Deliver may call Endpoint.Send. If message took a detour, only the server that passed it on vouches for origin.
	Deliver(origin kv.ServerID, message Message)
	// FindDetour returns a server that may reach destination, or false. It may call Endpoint.IsSilent.
	FindDetour(destination kv.ServerID) (via kv.ServerID, ok bool)
}

// Config configures an Endpoint.
type Config struct {
	Self kv.ServerID
	// Session differs between the starts of a server, and is not 0.
	Session uint32
	// FrameSize is the size of the largest frame in bytes, on every link.
	FrameSize int
	Output    Output
}

// Counters holds the totals of an Endpoint. FrameCount includes the bare acknowledgements and the probes; the other fields count messages.
type Counters struct {
	FrameCount, RetransmittedCount, DetouredCount, ExpiredCount, RefusedCount uint64
}

// Endpoint holds the links of one read loop. It is not safe for concurrent use. The caller calls Flush once in each tick.
type Endpoint struct {
	Counters Counters

	config Config
	now    time.Duration
	// links holds the values of byServer in a deterministic order.
	links    []*link
	byServer map[kv.ServerID]*link
	buffer   []byte
}

// NewEndpoint returns an Endpoint without links.
func NewEndpoint(config Config) *Endpoint {
	return &Endpoint{config: config, byServer: map[kv.ServerID]*link{}}
}

func (e *Endpoint) getLink(server kv.ServerID) *link {
	l := e.byServer[server]
	if l == nil {
		l = &link{endpoint: e, server: server, window: makeWindow()}
		e.byServer[server], e.links = l, append(e.links, l)
	}
	return l
}

// GetMaxPayloadSize returns the size of the largest Message.Payload.
func (e *Endpoint) GetMaxPayloadSize() int {
	return e.config.FrameSize - maxHeaderSize - maxItemOverhead
}

// Send queues message, and retains its payload. It returns false if the queue of that priority is full.
func (e *Endpoint) Send(now time.Duration, to kv.ServerID, message Message) bool {
	if len(message.Payload) > e.GetMaxPayloadSize() || message.Priority >= priorityCount {
		panic(fmt.Sprintf("send %d bytes with priority %d: the limit is %d bytes", len(message.Payload), message.Priority, e.GetMaxPayloadSize()))
	}
	e.now = now
	return e.getLink(to).enqueue(item{Message: message, queuedAt: now})
}

// Receive handles a frame of server. It returns ErrMalformed, and delivers nothing, if that cannot be decoded.
func (e *Endpoint) Receive(now time.Duration, server kv.ServerID, frame []byte) error {
	header, items, err := decodeFrame(frame, now)
	if err != nil {
		return err
	}
	e.now = now
	if isNew := e.getLink(server).handleHeader(&header); !isNew {
		return nil
	}
	for _, received := range items {
		switch {
		case received.destination == 0:
			e.config.Output.Deliver(server, received.Message)
		case received.destination == e.config.Self:
			e.config.Output.Deliver(received.origin, received.Message)
		case received.origin == server && len(received.Payload) <= e.GetMaxPayloadSize():
			// Only the origin's own frames are passed on, so a detour has one hop.
			received.Payload = append([]byte(nil), received.Payload...)
			e.getLink(received.destination).enqueue(received)
		}
	}
	return nil
}

// Flush sends what the windows allow, and the acknowledgements and probes that are due.
func (e *Endpoint) Flush(now time.Duration) {
	e.now = now
	// A detour may append a link.
	for i := 0; i < len(e.links); i++ { //nolint:intrange // The slice grows during the loop.
		if l := e.links[i]; l.isSilent() {
			l.detourMessages()
		}
	}
	for _, l := range e.links {
		l.flush()
	}
}

// IsIdle reports whether Flush has nothing to do until the next call of Send or Receive.
func (e *Endpoint) IsIdle() bool {
	for _, l := range e.links {
		if !l.isIdle() {
			return false
		}
	}
	return true
}

// IsSilent reports whether server has acknowledged nothing for at least 100 ms, although it was probed.
func (e *Endpoint) IsSilent(server kv.ServerID) bool {
	l := e.byServer[server]
	return l != nil && l.isSilent()
}

// GetRequestWait returns the age of the oldest queued request of flow for server. A caller admits no further work while that is high.
func (e *Endpoint) GetRequestWait(now time.Duration, server kv.ServerID, flow uint32) time.Duration {
	if l := e.byServer[server]; l != nil {
		return l.queues[Request].getWait(now, flow)
	}
	return 0
}

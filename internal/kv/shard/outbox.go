package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxEnvelopeSize starts a new envelope. One message can be larger, up to about 2*kv.MaxWriteSize.
	maxEnvelopeSize = 1 << 20
	// Messages that are not urgent wait for at most lazyTicks, and until they fill maxLazySize.
	lazyTicks   = 4
	maxLazySize = 16 << 10
)

// outbox holds the messages of all shards for each peer, in order. A packet costs both servers far
// more than a message does, so a message that nothing waits for stays here until an urgent one goes
// to the same peer.
type outbox struct {
	queues map[kv.ServerID]*peerQueue
	// urgentPeers lists the peers that the next flush sends to.
	urgentPeers []kv.ServerID
	silent      silentPeers
	buffer      []byte
}

type peerQueue struct {
	messages []message
	size     int
	isUrgent bool
	// queuedAt is when the first message was added.
	queuedAt time.Duration
}

func (o *outbox) add(to kv.ServerID, m *message, isUrgent bool, now time.Duration) {
	if o.silent.isSuppressed(to, m) {
		return
	}
	queue := o.queues[to]
	if queue == nil {
		if queue = (&peerQueue{}); o.queues == nil {
			o.queues = map[kv.ServerID]*peerQueue{}
		}
		o.queues[to] = queue
	}
	if len(queue.messages) == 0 {
		queue.queuedAt = now
	}
	queue.messages = append(queue.messages, *m)
	if queue.size += m.getSize(); isUrgent || queue.size >= maxLazySize {
		o.makeUrgent(to)
	}
}

// makeUrgent makes the next flush send whatever waits for the peer.
func (o *outbox) makeUrgent(to kv.ServerID) {
	if queue := o.queues[to]; queue != nil && len(queue.messages) > 0 && !queue.isUrgent {
		queue.isUrgent, o.urgentPeers = true, append(o.urgentPeers, to)
	}
}

// expire makes the messages urgent that were queued by deadline, and frees the queues that are idle.
// It reports whether any message waits.
func (o *outbox) expire(deadline time.Duration) (hasMessages bool) {
	for to, queue := range o.queues {
		if hasMessages = hasMessages || len(queue.messages) > 0; queue.queuedAt > deadline {
			continue
		}
		if o.makeUrgent(to); len(queue.messages) == 0 {
			delete(o.queues, to)
		}
	}
	return hasMessages
}

func (h *Host) sendOutbox() {
	o := &h.outbox
	slices.Sort(o.urgentPeers)
	for _, to := range o.urgentPeers {
		queue := o.queues[to]
		for messages := queue.messages; len(messages) > 0 && to != h.options.Server && h.err == nil; {
			count, size := 0, 0
			for ; count < len(messages) && size < maxEnvelopeSize; count++ {
				size += messages[count].getSize()
			}
			o.buffer = appendEnvelope(o.buffer[:0], max(h.options.GetFormat(), h.diskFormat, kv.MinFormat), h.getOwnPosition(), messages[:count])
			h.options.Send(to, o.buffer)
			messages = messages[count:]
		}
		clear(queue.messages)
		queue.messages, queue.size, queue.isUrgent = queue.messages[:0], 0, false
	}
	o.urgentPeers = o.urgentPeers[:0]
}

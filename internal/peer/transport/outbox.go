package transport

import (
	"encoding/binary"
	"runtime"
	"sync"
	"time"
)

const (
	// maxOutboxBytes bounds an outbox; at capacity a message is dropped and counted.
	maxOutboxBytes = 8 << 20
	// lengthPrefixSize precedes each message that is packed into a datagram.
	lengthPrefixSize = 2
	// A message that follows the previous one by directSendGap would not share a datagram, so its
	// sender sends it without waking the outbox's goroutine.
	directSendGap = 2 * time.Millisecond
)

// outbox packs the messages that are queued for one destination into shared datagrams. Its
// goroutine sends as soon as it runs, so the messages of add wait only while it is busy.
type outbox[Destination comparable] struct {
	peer   *Peer
	sender datagramSender[Destination]
	wake   chan struct{}
	done   chan struct{}
	// coalescingTimer runs while coalescer holds messages.
	coalescingTimer *time.Timer

	// sending guards sender.
	sending sync.Mutex

	mutex       sync.Mutex // guards the fields below
	queued      map[Destination][]byte
	queuedBytes int
	addedAt     time.Time
	coalescer   coalescer[Destination]
}

// datagramSender is not safe for concurrent use.
type datagramSender[Destination any] struct {
	getPayloadLimit func(Destination) int
	send            func(Destination, []byte)
	flush           func()
}

func newOutbox[Destination comparable](peer *Peer, sender datagramSender[Destination]) *outbox[Destination] {
	o := &outbox[Destination]{peer: peer, sender: sender, wake: make(chan struct{}, 1), done: make(chan struct{}),
		queued: map[Destination][]byte{}, coalescer: newCoalescer[Destination](), coalescingTimer: time.NewTimer(coalescingDelay)}
	o.coalescingTimer.Stop()
	return o
}

// add queues a copy of message and reports whether there was capacity.
func (o *outbox[Destination]) add(to Destination, message []byte) bool {
	if len(message) > MaxPayloadLimit-lengthPrefixSize {
		o.peer.counters.add(oversizeDrops, 1)
		return false
	}
	o.mutex.Lock()
	previous := o.addedAt
	if o.addedAt = time.Now(); o.addedAt.Sub(previous) >= directSendGap && o.queuedBytes == 0 && o.sending.TryLock() {
		o.mutex.Unlock()
		defer o.sending.Unlock()
		o.sender.send(to, appendPacked(nil, message))
		o.sender.flush()
		return true
	}
	defer o.mutex.Unlock()
	if o.queuedBytes > maxOutboxBytes {
		o.peer.counters.add(queueDrops, 1)
		return false
	}
	o.queued[to] = appendPacked(o.queued[to], message)
	o.queuedBytes += lengthPrefixSize + len(message)
	signal(o.wake)
	return true
}

func appendPacked(packed, message []byte) []byte {
	return append(binary.BigEndian.AppendUint16(packed, uint16(len(message))), message...)
}

// signal wakes the receiver of a channel of capacity 1 without blocking.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (o *outbox[Destination]) run() {
	batch := map[Destination][]byte{}
	for {
		select {
		case <-o.done:
			return
		case <-o.wake:
		case <-o.coalescingTimer.C:
			o.queueAllHeld()
		}
		// The runtime runs a woken goroutine next, before the others that are about to add a message.
		runtime.Gosched()
		o.sending.Lock()
		o.mutex.Lock()
		batch, o.queued, o.queuedBytes = o.queued, batch, 0
		o.mutex.Unlock()
		for to, packed := range batch {
			for limit := o.sender.getPayloadLimit(to); len(packed) > 0; {
				size := measurePrefix(packed, limit)
				o.sender.send(to, packed[:size])
				packed = packed[size:]
			}
		}
		o.sender.flush()
		o.sending.Unlock()
		clear(batch)
	}
}

// measurePrefix returns the size of the leading messages that fit in limit bytes, at least one.
func measurePrefix(packed []byte, limit int) int {
	size := 0
	for size < len(packed) {
		next := size + lengthPrefixSize + int(binary.BigEndian.Uint16(packed[size:]))
		if next > limit && size > 0 {
			break
		}
		size = next
	}
	return size
}

// visitPacked calls visit with each message in packed. It returns false if the last is truncated.
func visitPacked(packed []byte, visit func(message []byte)) bool {
	for len(packed) >= lengthPrefixSize {
		end := lengthPrefixSize + int(binary.BigEndian.Uint16(packed))
		if end > len(packed) {
			return false
		}
		visit(packed[lengthPrefixSize:end:end])
		packed = packed[end:]
	}
	return len(packed) == 0
}

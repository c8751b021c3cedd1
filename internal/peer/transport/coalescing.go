package transport

import "time"

const (
	// coalescingDelay is the longest time for which a message waits for others to the same destination.
	coalescingDelay = 16 * time.Millisecond
	// maxCoalescedCount messages leave at once, because a further one would save little.
	maxCoalescedCount = 8
	// With fewer than minCoalescingDestinations, as in a cluster of one group, the messages of a busy process share datagrams without a delay.
	minCoalescingDestinations = 8
	// rateInterval is the period over which the rate of messages is measured.
	rateInterval = 250 * time.Millisecond
)

// coalescer holds back the messages of an outbox that has many destinations, so that they share datagrams. It does so only
// while each destination gets on average at least one message for each coalescingDelay (journal/update-packets.md).
type coalescer[Destination comparable] struct {
	held      map[Destination]heldMessages
	isEnabled bool
	// messageCount and destinations describe the messages since intervalStart.
	intervalStart time.Time
	messageCount  int
	destinations  map[Destination]struct{}
}

type heldMessages struct {
	packed []byte
	count  int
}

func newCoalescer[Destination comparable]() coalescer[Destination] {
	return coalescer[Destination]{held: map[Destination]heldMessages{}, destinations: map[Destination]struct{}{}}
}

// recordMessage counts a message that may be delayed, and updates isEnabled.
func (c *coalescer[Destination]) recordMessage(to Destination, now time.Time) {
	if elapsed := now.Sub(c.intervalStart); elapsed >= rateInterval {
		c.isEnabled = len(c.destinations) >= minCoalescingDestinations && c.messageCount/len(c.destinations) >= int(elapsed/coalescingDelay)
		c.intervalStart, c.messageCount = now, 0
		clear(c.destinations)
	}
	c.messageCount++
	c.destinations[to] = struct{}{}
}

// addDelayable is add for a message that may wait for up to coalescingDelay, and be overtaken by others.
func (o *outbox[Destination]) addDelayable(to Destination, message []byte) bool {
	o.mutex.Lock()
	c := &o.coalescer
	if c.recordMessage(to, time.Now()); !c.isEnabled || len(message) > maxDatagramWriteSize || o.queuedBytes > maxOutboxBytes {
		o.mutex.Unlock()
		return o.add(to, message)
	}
	defer o.mutex.Unlock()
	if len(c.held) == 0 {
		o.coalescingTimer.Reset(coalescingDelay)
	}
	held := c.held[to]
	if c.held[to] = (heldMessages{appendPacked(held.packed, message), held.count + 1}); held.count+1 == maxCoalescedCount {
		o.queueHeldLocked(to)
		signal(o.wake)
	}
	return true
}

func (o *outbox[Destination]) queueHeldLocked(to Destination) {
	packed := o.coalescer.held[to].packed
	o.queued[to] = append(o.queued[to], packed...)
	o.queuedBytes += len(packed)
	delete(o.coalescer.held, to)
}

// queueAllHeld ends the delay of every held message.
func (o *outbox[Destination]) queueAllHeld() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for to := range o.coalescer.held {
		o.queueHeldLocked(to)
	}
}

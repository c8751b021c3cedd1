package transport

import "time"

const (
	// coalescingDelay is the longest time for which a message waits for others to the same destination.
	coalescingDelay = 16 * time.Millisecond
	// maxCoalescedCount messages leave at once, because a further one would save little.
	maxCoalescedCount = 8
	// With fewer than minCoalescingDestinations, as in a cluster of one group, the messages of a busy process share datagrams without a delay.
	minCoalescingDestinations = 7
	// rateInterval is the period over which the rate of messages is measured.
	rateInterval = 250 * time.Millisecond
)

// coalescer holds back the messages of an outbox that has many destinations, so that they share datagrams. It does so only
// while the destination of the average message gets at least one for each coalescingDelay (journal/update-packets.md).
type coalescer[Destination comparable] struct {
	held      map[Destination]heldMessages
	isEnabled bool
	// messageCounts counts the messages since intervalStart.
	messageCounts map[Destination]int
	intervalStart time.Time
}

type heldMessages struct {
	packed []byte
	count  int
}

func newCoalescer[Destination comparable]() coalescer[Destination] {
	return coalescer[Destination]{held: map[Destination]heldMessages{}, messageCounts: map[Destination]int{}}
}

// recordMessage counts a message that may be delayed, and updates isEnabled.
func (c *coalescer[Destination]) recordMessage(to Destination, now time.Time) {
	if elapsed := now.Sub(c.intervalStart); elapsed >= rateInterval {
		var sum, sumOfSquares int
		for _, count := range c.messageCounts {
			sum, sumOfSquares = sum+count, sumOfSquares+count*count
		}
		// The means are weighted by the messages, so that a few resends to other servers change neither.
		c.isEnabled = sum > 0 && sum*sum >= minCoalescingDestinations*sumOfSquares && sumOfSquares/sum >= int(elapsed/coalescingDelay)
		c.intervalStart = now
		clear(c.messageCounts)
	}
	c.messageCounts[to]++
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

package link

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxQueueSize bounds the bytes of one priority on one link. One flow may take half of what the others leave. Beyond that, Send refuses.
const maxQueueSize = 4 << 20

// item is a message in a queue or a frame. origin and destination are 0 unless it takes a detour.
type item struct {
	Message
	origin, destination kv.ServerID
	queuedAt            time.Duration
}

func (i *item) getMemorySize() int { return len(i.Payload) + maxItemOverhead }

// flow holds its items in the order of their arrival, with the lost ones last.
type flow struct {
	id    uint32
	items []item
	size  int
}

// flowMask has the bit of each flow's ID modulo 64.
type flowMask uint64

func (f *flow) getMask() flowMask { return 1 << (f.id % 64) }

// queue holds the messages of one priority. Its flows take turns, one message each.
type queue struct {
	byID map[uint32]*flow
	// turns lists the flows, none of which is empty, starting with the next.
	turns []*flow
	size  int
}

func (q *queue) isEmpty() bool { return len(q.turns) == 0 }

func (q *queue) push(added item) bool {
	f := q.byID[added.Flow]
	if q.size >= maxQueueSize || f != nil && f.size > maxQueueSize-q.size {
		return false
	}
	if f == nil {
		if q.byID == nil {
			q.byID = map[uint32]*flow{}
		}
		f = &flow{id: added.Flow}
		q.byID[f.id], q.turns = f, append(q.turns, f)
	}
	f.items = append(f.items, added)
	f.size, q.size = f.size+added.getMemorySize(), q.size+added.getMemorySize()
	return true
}

// peek returns the next item of q, which is not empty.
func (q *queue) peek(isNewestFirst bool) *item {
	items := q.turns[0].items
	if isNewestFirst {
		return &items[len(items)-1]
	}
	return &items[0]
}

// pop removes the result of peek, and ends the turn of its flow.
func (q *queue) pop(isNewestFirst bool) item {
	f, next := q.turns[0], q.peek(isNewestFirst)
	removed := *next
	if *next = (item{}); isNewestFirst {
		f.items = f.items[:len(f.items)-1]
	} else {
		f.items = f.items[1:]
	}
	f.size, q.size = f.size-removed.getMemorySize(), q.size-removed.getMemorySize()
	q.endTurn()
	return removed
}

func (q *queue) endTurn() {
	f := q.turns[0]
	if q.turns = q.turns[1:]; len(f.items) > 0 {
		q.turns = append(q.turns, f)
	} else {
		delete(q.byID, f.id)
	}
}

// skipFlows ends the turns of the flows in skipped. It returns false if there is no other.
func (q *queue) skipFlows(skipped flowMask) bool {
	for range len(q.turns) {
		if q.turns[0].getMask()&skipped == 0 {
			return true
		}
		q.endTurn()
	}
	return false
}

func (q *queue) findFlowsQueuedBefore(limit time.Duration) (flows flowMask) {
	for _, f := range q.turns {
		if f.items[0].queuedAt < limit {
			flows |= f.getMask()
		}
	}
	return flows
}

// dropExpired removes the expired items at the start of each flow, and returns their number.
func (q *queue) dropExpired(now time.Duration) (count uint64) {
	for range len(q.turns) {
		f := q.turns[0]
		for ; len(f.items) > 0 && f.items[0].Deadline <= now; count++ {
			size := f.items[0].getMemorySize()
			f.items[0] = item{}
			f.items, f.size, q.size = f.items[1:], f.size-size, q.size-size
		}
		q.endTurn()
	}
	return count
}

func (q *queue) getWait(now time.Duration, id uint32) time.Duration {
	if f := q.byID[id]; f != nil {
		return now - f.items[0].queuedAt
	}
	return 0
}

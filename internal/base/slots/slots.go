// Package slots limits the concurrent operations that stream a long response, such as a whole zone.
//
// Such an operation needs CPU while its client keeps up, and only memory while it waits for a slow client. With one
// limit, a few slow clients would hold every slot for hours while the process idles. A [Pool] therefore has a second,
// larger set of slots. An operation moves there once its client proves slow, which admits the next operation.
//
// Memory limits the slow slots too. When they are taken, a further slow client keeps its regular slot only until it
// stalls while another operation waits, and is then disconnected. An operation in a slow slot is never disconnected,
// so the slow clients all finish in turn if they retry.
package slots

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// slowWait is the total duration of an operation's writes from which its client counts as slow.
	slowWait = 250 * time.Millisecond
	// stallWait is the duration of one write from which a client counts as stalled. It spans TCP retransmissions and the
	// pauses of a client on a busy machine.
	stallWait = 1500 * time.Millisecond
)

// Pool admits the clients in turn, and the operations of each in the order of their arrival. It is safe for concurrent use.
type Pool struct {
	regular, slow *semaphore.Weighted
	waitingCount  atomic.Int64

	// mutex guards queues and their counts.
	mutex  sync.Mutex
	queues map[string]*clientQueue
}

// clientQueue lets only one operation of a client wait for a slot.
type clientQueue struct {
	turn         *semaphore.Weighted
	waitingCount int
}

// NewPool returns a Pool that runs regularCount operations, and up to slowCount more whose clients are slow.
func NewPool(regularCount, slowCount int) *Pool {
	return &Pool{regular: semaphore.NewWeighted(int64(regularCount)), slow: semaphore.NewWeighted(int64(slowCount)), queues: map[string]*clientQueue{}}
}

// Slot is the admission of one operation.
type Slot struct {
	pool       *Pool
	disconnect func()

	// mutex guards the fields below.
	mutex  sync.Mutex
	isSlow bool
	// writeStart is zero between writes. writeDuration is the sum over the finished ones.
	writeStart    time.Time
	writeDuration time.Duration
	// timer calls checkWrite during a write.
	timer *time.Timer
}

// Acquire waits for a regular slot, or until ctx is done. The caller must call Release on the result.
// disconnect is called only during a write, from another goroutine, and must make that write fail.
func (p *Pool) Acquire(ctx context.Context, client string, disconnect func()) (*Slot, error) {
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	turn := p.countWaiting(client, 1)
	defer p.countWaiting(client, -1)
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turn.Release(1)
	if err := p.regular.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return &Slot{pool: p, disconnect: disconnect}, nil
}

// countWaiting adds increment to the waiting operations of client, and returns the semaphore of its queue.
func (p *Pool) countWaiting(client string, increment int) *semaphore.Weighted {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[client]
	if queue == nil {
		queue = &clientQueue{turn: semaphore.NewWeighted(1)}
		p.queues[client] = queue
	}
	if queue.waitingCount += increment; queue.waitingCount == 0 {
		delete(p.queues, client)
	}
	return queue.turn
}

// WaitForClient calls write, which blocks while the client does not accept data. Calls must not overlap.
func (s *Slot) WaitForClient(write func()) {
	s.startWrite()
	defer s.finishWrite()
	write()
}

func (s *Slot) startWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeStart, s.timer = time.Now(), time.AfterFunc(slowWait, s.checkWrite)
}

func (s *Slot) finishWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.Stop()
	if s.writeDuration += time.Since(s.writeStart); s.writeDuration >= slowWait {
		s.tryMoveLocked()
	}
	s.writeStart = time.Time{}
}

func (s *Slot) checkWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.writeStart.IsZero() || s.tryMoveLocked():
	case time.Since(s.writeStart) >= stallWait && s.pool.waitingCount.Load() > 0:
		s.disconnect()
	default:
		s.timer.Reset(slowWait)
	}
}

// tryMoveLocked exchanges the regular slot for a slow one, if one is free.
func (s *Slot) tryMoveLocked() (isSlow bool) {
	if !s.isSlow && s.pool.slow.TryAcquire(1) {
		s.pool.regular.Release(1)
		s.isSlow = true
	}
	return s.isSlow
}

// Release frees the slot. It must not overlap with WaitForClient.
func (s *Slot) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSlow {
		s.pool.slow.Release(1)
	} else {
		s.pool.regular.Release(1)
	}
}

package listener

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	steeringInterval = 100 * time.Millisecond
	// Queries are spread above spreadRate a second, which is about a third of what one worker can answer and
	// relay, or once a socket has had a backlog for spreadBacklogTime. A long wait alone is no reason: it means that the
	// processors are busy, and a second worker would add datagrams and wake-ups at this server and at its peers.
	spreadRate        = 16_000
	spreadBacklogTime = 50 * time.Millisecond
	// In a cell each worker sends a datagram to every peer in each tick, so spreading multiplies the packets. There a burst or a backlog must
	// be cellSpreadFactor times as large, which one stall of the machine or of a client does not cause.
	cellSpreadFactor = 4
	// spreadDuration is how long queries stay spread after the last sign of load.
	spreadDuration = 2 * time.Second
)

// steering sends all UDP queries to the first worker while one is enough.
//
// The lookups of one worker share their datagrams and wake-ups. Spread over eight workers, a moderate load
// would look like eight light ones, each of which reads directly and wakes for every datagram.
type steering struct {
	isInCell   bool
	queryCount atomic.Int64

	mutex sync.Mutex // guards the fields below
	// queryCount counts from intervalStart.
	intervalStart, spreadUntil time.Time
	isSpread                   bool
}

// recordBatch counts a batch from a socket that has not been empty for backlogTime, and calls apply if the steering must change.
func (s *steering) recordBatch(queryCount int, backlogTime time.Duration, now time.Time, apply func(isSpread bool)) {
	s.queryCount.Add(int64(queryCount))
	if !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	// The test does not wait for the end of the interval, so a flood is spread before it fills the socket.
	elapsed, interval, maxBacklogTime := now.Sub(s.intervalStart), steeringInterval, spreadBacklogTime
	if s.isInCell {
		interval, maxBacklogTime = cellSpreadFactor*interval, cellSpreadFactor*maxBacklogTime
	}
	if backlogTime > maxBacklogTime || float64(s.queryCount.Load()) > spreadRate*max(elapsed, interval).Seconds() {
		s.spreadUntil = now.Add(spreadDuration)
	}
	if elapsed >= interval {
		s.queryCount.Store(0)
		s.intervalStart = now
	}
	if isSpread := now.Before(s.spreadUntil); isSpread != s.isSpread {
		s.isSpread = isSpread
		apply(isSpread)
	}
}

// steerQueries makes the kernel spread the queries over all workers, or pass them to the first.
func (s *Server) steerQueries(isSpread bool) {
	selector := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}
	if isSpread {
		// For an index that no socket has, the kernel selects by the hash of the addresses and ports.
		selector[0].K = math.MaxUint32
	}
	for _, listener := range s.workers[0].udpListeners {
		if err := listener.conn.SetSocketSelector(selector); err != nil {
			s.backend.Logger.Error("cannot steer the UDP queries", "address", listener.conn.LocalAddress(), "error", err)
		}
	}
}

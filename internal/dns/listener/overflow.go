package listener

import (
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/base/udp"
)

// overflowCounter separates the datagrams that a full receive buffer has lost from the other drops
// of a socket. The kernel has one counter for all, and anyone can raise it with a wrong checksum.
// A drop is an overflow if the buffer is at least half full at the next sample, so the reader takes
// a sample whenever it finds a backlog.
type overflowCounter struct {
	// hasFilter says that the other drops are those of a socket filter.
	hasFilter atomic.Bool
	mutex     sync.Mutex
	// kernelCount is the kernel's counter at the last sample. It wraps, and the totals do not.
	kernelCount uint32
	totals      receiveDrops
}

type receiveDrops struct{ overflowCount, filteredCount, rejectedCount uint64 }

// takeSample returns the totals, and the used part of the buffer.
func (c *overflowCounter) takeSample(conn *udp.Conn) (totals receiveDrops, fill float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := conn.GetStats()
	if stats.CapacityBytes == 0 {
		return c.totals, 0 // The socket is closed.
	}
	addedCount := uint64(uint32(stats.ReceiveDropCount) - c.kernelCount)
	c.kernelCount = uint32(stats.ReceiveDropCount)
	switch {
	case 2*stats.QueuedBytes >= stats.CapacityBytes:
		c.totals.overflowCount += addedCount
	case c.hasFilter.Load():
		c.totals.filteredCount += addedCount
	default:
		c.totals.rejectedCount += addedCount
	}
	return c.totals, float64(stats.QueuedBytes) / float64(stats.CapacityBytes)
}

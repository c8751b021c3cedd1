package tcp

import (
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// sampleInterval bounds the time by which a running process underestimates an arrival.
	sampleInterval = 500 * time.Millisecond
	// maxSampleCount covers a backlog of at least 15 s. Beyond it the newest sample is replaced, which makes later arrivals seem older.
	maxSampleCount = 64
	// minBlockingBacklog is the number of unread bytes from which the receive window may be full.
	minBlockingBacklog = 8 << 10
)

// TimedConn knows since when the bytes that it returns may have been waiting in the kernel, which is long for a paused or
// overloaded process. The kernel records only the arrival of the newest segment, so a TimedConn samples the
// received byte count after each Read and at each sampleInterval, until it is closed.
type TimedConn struct {
	*net.TCPConn
	raw syscall.RawConn

	mutex sync.Mutex
	// readCount is the number of bytes that Read has returned.
	readCount uint64
	// samples is sorted. Its first element is the latest whose byteCount is at most readCount.
	samples []sample
	arrival time.Time
	timer   *time.Timer
	// maxBlockedTime is the result of GetMaxBlockedTime.
	maxBlockedTime time.Duration
}

// sample says that no byte after the first byteCount arrived before takenAt.
type sample struct {
	takenAt      time.Time
	byteCount    uint64
	segmentCount uint32
}

// NewTimedConn takes an accepted connection that has not been read or written.
func NewTimedConn(conn *net.TCPConn) *TimedConn {
	c := &TimedConn{TCPConn: conn}
	c.raw, _ = conn.SyscallConn() // It fails only for a nil connection.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.arrival = time.Now()
	if info := c.readInfo(); info != nil {
		// Until the first write, this is the time since the end of the handshake.
		c.arrival = c.arrival.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
	}
	c.samples, c.timer = []sample{{takenAt: c.arrival}}, time.AfterFunc(sampleInterval, c.sampleAgain)
	return c
}

// GetArrival returns a time before which no byte of the latest Read reached this machine. A buffered reader calls
// Read only for a message that is incomplete, so that time also holds for the end of each message that it returns.
func (c *TimedConn) GetArrival() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.arrival
}

// GetMaxBlockedTime returns the longest time for which a full receive window may have kept bytes in the sender's kernel.
// Nothing tells those bytes from later ones.
func (c *TimedConn) GetMaxBlockedTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxBlockedTime
}

// Read implements net.Conn.
func (c *TimedConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if count == 0 {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	before := c.samples[0]
	c.arrival, c.readCount = before.takenAt, c.readCount+uint64(count)
	// The arrival of a single segment is known exactly.
	if info := c.addSampleLocked(); info != nil && info.Data_segs_in == before.segmentCount+1 {
		c.arrival = c.samples[len(c.samples)-1].takenAt.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
	}
	if last := c.samples[len(c.samples)-1]; last.byteCount+uint64(count) >= c.readCount+minBlockingBacklog {
		c.maxBlockedTime = max(c.maxBlockedTime, last.takenAt.Sub(c.arrival))
	}
	return count, err
}

// Close implements net.Conn.
func (c *TimedConn) Close() error {
	c.timer.Stop()
	return c.TCPConn.Close()
}

func (c *TimedConn) sampleAgain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addSampleLocked() != nil {
		c.timer.Reset(sampleInterval)
	}
}

// addSampleLocked returns nil if the connection is closed.
func (c *TimedConn) addSampleLocked() *unix.TCPInfo {
	takenAt := time.Now()
	info := c.readInfo()
	if info == nil {
		return nil
	}
	if last := len(c.samples) - 1; last+1 == maxSampleCount || last > 1 && c.samples[last].takenAt.Sub(c.samples[last-1].takenAt) < sampleInterval/2 {
		c.samples = c.samples[:last]
	}
	c.samples = append(c.samples, sample{takenAt, info.Bytes_received, info.Data_segs_in})
	first := 0
	for first+1 < len(c.samples) && c.samples[first+1].byteCount <= c.readCount {
		first++
	}
	c.samples = append(c.samples[:0], c.samples[first:]...)
	return info
}

// readInfo returns nil if the connection is closed.
func (c *TimedConn) readInfo() *unix.TCPInfo {
	info, err := ReadInfo(c.raw)
	if err != nil {
		return nil
	}
	return info
}

package listener

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// A connection is not read while it has maxPipelinedRequests requests in progress, or
	// maxOutputBytes of responses that the client has not accepted.
	maxPipelinedRequests = 1024
	maxOutputBytes       = 64 << 10
	// Above maxBlockedBytes of such responses in the server, a connection that adds more is closed.
	maxBlockedBytes = 64 << 20
	tcpBatchSize    = 128
	tcpReadSize     = 4 << 10
	// maxQuotaBackoff bounds the wait of a connection whose network is above its quota, before it asks again.
	maxQuotaBackoff = 500 * time.Millisecond
	// maxRetainedBytes is the largest buffer that a connection keeps between messages.
	maxRetainedBytes = 32 << 10
)

// tcpConnection serves pipelined requests, and responds in the order of completion (RFC 7766).
// One goroutine reads. Responses are written without blocking by whoever completes them, and by a
// second goroutine only while the client is slow.
type tcpConnection struct {
	worker *worker
	conn   *tcp.TimedConn
	raw    syscall.RawConn
	// stream carries the messages: it is conn, or TLS over it. TLS is written only by writeBlocked.
	stream      io.ReadWriter
	isEncrypted bool
	origin
	// isUnflushed is guarded by the worker's lock.
	isUnflushed bool
	// onWritable is bound once, because a method value allocates.
	onWritable func(fd uintptr)

	mutex sync.Mutex
	// changed signals a change of the fields below.
	changed sync.Cond
	// requestCount counts the requests that have no response yet.
	requestCount int
	output       []byte
	// isBlocked says that writeBlocked owns the socket. output then counts in Server.counters.blockedBytes.
	isBlocked bool
	// isStopped says that no more requests are read, and isAborted that nothing more is written.
	isStopped, isAborted bool
	// isEvictionDeferred says that the connection table skips this connection until reportIdleLocked.
	isEvictionDeferred bool
	// minWriteTimeout is set for a zone transfer.
	minWriteTimeout time.Duration
}

func newTCPConnection(owner *worker, conn *net.TCPConn, tlsConfig *tls.Config) (*tcpConnection, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	remote := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	c := &tcpConnection{worker: owner, conn: tcp.NewTimedConn(conn), raw: raw}
	c.origin = origin{client: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), isProven: true}
	if c.stream, c.isEncrypted = c.conn, tlsConfig != nil; c.isEncrypted {
		c.stream = tls.Server(c.conn, tlsConfig)
	}
	c.changed.L, c.onWritable = &c.mutex, c.writeAvailableLocked
	return c, nil
}

// serve reads requests until the client ends, is idle or misbehaves, and then finishes the responses.
func (c *tcpConnection) serve() {
	reader := bufio.NewReaderSize(c.stream, tcpReadSize)
	var message []byte
	var err error
	if server := c.worker.server; containsAddress(server.config.Proxies, c.client.Addr()) && c.waitUntilReadable() {
		if c.origin, err = readProxyHeader(reader, c.origin); errors.Is(err, errBadProxyHeader) {
			c.worker.counters.drops[dropProxyHeader].Add(1)
		}
	}
	for err == nil && c.waitUntilReadable() {
		// A transfer or a slow update keeps the connection open without further requests.
		if _, err = reader.Peek(1); isTimeout(err) && c.isBusy() {
			err = nil
		} else if err == nil {
			if message, err = c.handleBatch(reader, message); cap(message) > maxRetainedBytes {
				message = nil
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isAborted && c.isBusyLocked() {
		c.changed.Wait()
	}
	c.abortLocked()
}

// handleBatch handles the next request and those that are buffered behind it.
func (c *tcpConnection) handleBatch(reader *bufio.Reader, buffer []byte) (message []byte, err error) {
	if message, err = dnswire.ReadFrame(reader, buffer); err != nil {
		return message, err
	}
	w := c.worker
	w.server.connections.MarkActive(c)
	for backoff := overload.TargetDelay; err == nil; backoff = timeutil.DoubleDelay(backoff, overload.TargetDelay, maxQuotaBackoff) {
		isHandled, queuedAt := false, time.Now()
		w.streamTurn <- struct{}{}
		w.yielder.YieldIfDue()
		w.driver.RunBatch(func() { message, isHandled, err = c.handleBuffered(reader, message, queuedAt) })
		<-w.streamTurn
		if isHandled {
			break
		}
		err = timeutil.Sleep(w.server.taskCtx, backoff/2+rand.N(backoff))
	}
	return message, err
}

// handleBuffered handles message and the requests that are buffered in reader, and returns the last one that it has read.
// That is not handled if the client's network has reached its quota. The worker is locked.
func (c *tcpConnection) handleBuffered(reader *bufio.Reader, message []byte, queuedAt time.Time) (_ []byte, isHandled bool, err error) {
	w := c.worker
	w.startBatch(admission.Queue{Delay: w.driver.GetTime().Sub(queuedAt), IsStream: true})
	arrival := c.conn.GetArrival().UnixNano()
	for count := 1; w.gate.MayReadStream(c.client.Addr()); count++ {
		e := &w.current
		e.udp, e.tcp, e.origin, e.receivedAt, e.streamArrival = nil, c, c.origin, queuedAt.UnixNano(), arrival
		c.addRequests(1)
		if !w.handleMessage(message) {
			c.addRequests(-1)
			return message, true, dnswire.ErrNotRequest
		}
		if count == tcpBatchSize || !dnswire.HasFrame(reader) {
			return message, true, nil
		}
		if message, err = dnswire.ReadFrame(reader, message); err != nil {
			return message, true, err
		}
	}
	return message, false, nil
}

func (c *tcpConnection) addRequests(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount += delta
	c.reportIdleLocked()
}

// waitUntilReadable applies back-pressure and starts the idle timeout. It returns false once stopped.
func (c *tcpConnection) waitUntilReadable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isStopped && (c.requestCount >= maxPipelinedRequests || len(c.output) >= maxOutputBytes) {
		c.changed.Wait()
	}
	return !c.isStopped && c.conn.SetReadDeadline(time.Now().Add(c.worker.server.limits.Load().TCPIdleTimeout)) == nil
}

// waitForOutputSpace returns once the client has accepted most of the queued responses.
func (c *tcpConnection) waitForOutputSpace() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isAborted && len(c.output) >= maxOutputBytes {
		c.changed.Wait()
	}
	if c.isAborted {
		return net.ErrClosed
	}
	return nil
}

func (c *tcpConnection) isBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isBusyLocked()
}

func (c *tcpConnection) isBusyLocked() bool {
	return c.requestCount > 0 || len(c.output) > 0 || c.isBlocked
}

// deferEviction is the tcp.Policy.IsBusy.
func (c *tcpConnection) deferEviction() (isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEvictionDeferred = c.isBusyLocked()
	return c.isEvictionDeferred
}

// reportIdleLocked must follow each change after which isBusyLocked may be false.
func (c *tcpConnection) reportIdleLocked() {
	if c.isEvictionDeferred && !c.isBusyLocked() {
		c.isEvictionDeferred = false
		go c.worker.server.connections.MarkActive(c) // The table's lock precedes c.mutex.
	}
}

// enqueue adds a response, unless it is nil, for the next flush. completedCount is 1 for the last one of a request.
func (c *tcpConnection) enqueue(message []byte, completedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount -= completedCount
	if c.isAborted || message == nil {
		c.reportIdleLocked()
		return
	}
	c.output = dnswire.AppendFrame(c.output, message)
	counters := &c.worker.server.counters
	if !c.isBlocked {
		if len(c.output) >= maxOutputBytes {
			c.flushLocked()
		}
	} else if counters.blockedBytes.Add(int64(dnswire.FrameHeaderSize+len(message))) > maxBlockedBytes && len(c.output) > 2*maxOutputBytes {
		counters.closedConnections[closeSlowReader].Add(1)
		c.abortLocked()
	}
}

func (c *tcpConnection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushLocked()
}

func (c *tcpConnection) flushLocked() {
	defer c.changed.Broadcast()
	if c.isBlocked || c.isAborted || len(c.output) == 0 {
		return
	}
	if err := c.raw.Control(c.onWritable); err != nil {
		c.abortLocked()
	} else if len(c.output) > 0 {
		c.isBlocked = true
		c.worker.server.counters.blockedBytes.Add(int64(len(c.output)))
		go c.writeBlocked()
	} else if cap(c.output) > maxRetainedBytes {
		c.output = nil
	}
	c.reportIdleLocked()
}

// writeAvailableLocked removes from output what the socket accepts at once. It leaves errors to writeBlocked.
func (c *tcpConnection) writeAvailableLocked(fd uintptr) {
	if c.isEncrypted {
		return
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&c.output[0])), uintptr(len(c.output)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno == 0 {
		c.output = c.output[:copy(c.output, c.output[count:])]
	}
}

func (c *tcpConnection) writeBlocked() {
	server := c.worker.server
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.output) > 0 && !c.isAborted {
		// Appends to output leave these bytes unchanged.
		chunk := c.output[:min(len(c.output), maxOutputBytes)]
		timeout := max(server.limits.Load().TCPIdleTimeout, c.minWriteTimeout)
		c.mutex.Unlock()
		err := c.conn.SetWriteDeadline(time.Now().Add(timeout))
		if err == nil {
			_, err = c.stream.Write(chunk)
		}
		c.mutex.Lock()
		if isTimeout(err) {
			server.counters.closedConnections[closeSlowReader].Add(1)
		}
		if err != nil {
			c.abortLocked()
		}
		c.output = c.output[len(chunk):]
		server.counters.blockedBytes.Add(-int64(len(chunk)))
		c.changed.Broadcast()
	}
	server.counters.blockedBytes.Add(-int64(len(c.output)))
	c.output, c.isBlocked = nil, false
	c.reportIdleLocked()
	c.changed.Broadcast()
}

// stopReading closes the connection once the requests in progress are answered.
func (c *tcpConnection) stopReading() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped = true
	_ = c.conn.SetReadDeadline(time.Now()) // It fails only if the connection is closed.
	c.changed.Broadcast()
}

func (c *tcpConnection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked()
}

func (c *tcpConnection) abortLocked() {
	if !c.isAborted {
		c.isStopped, c.isAborted = true, true
		_ = c.conn.Close() // There is no one to report to.
		c.changed.Broadcast()
	}
}

package listener

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/base/xdp"
	"github.com/stripedns/stripedns/internal/dns/admission"
)

const (
	// The queries of a batch share their datagrams to each server, so a larger fleet needs a larger
	// batch to fill them. A batch fills only under a backlog. See journal/fleet-scale.md.
	udpBatchSizePerServer            = 4
	minUDPBatchSize, maxUDPBatchSize = 64, 256
	// udpReceiveBufferBytes holds about 10,000 queries, which a saturated worker answers in 100 ms.
	// The kernel drops the excess of an overload, which is cheaper than reading it.
	udpReceiveBufferBytes = 4 << 20
	udpSendBufferBytes    = 1 << 20
	// maxRequestAge is the age at which a request is dropped unread, since its client has retried by then.
	maxRequestAge = time.Second
	// A queue that has been late for lateDuration, although the quotas have reached their minimum, holds more than the worker can answer.
	// Until it is empty, requests above admission.FullDelay are dropped unread, so that the newest are answered in time.
	lateAge, lateDuration = 2 * admission.FullDelay, 200 * time.Millisecond
	// maxExpiredBatchCount bounds the batches of expired requests that one poll skips.
	maxExpiredBatchCount = 16
	// proxyHeaderAllowance is the space for a PROXY header beside the largest request.
	proxyHeaderAllowance = 1 << 10
)

// udpListener is one socket of one worker.
type udpListener struct {
	worker   *worker
	conn     *udp.Conn
	reader   *udp.Reader
	overflow overflowCounter
	// responseCount counts the calls of admitResponse.
	responseCount atomic.Uint32
	// The worker's lock guards the next fields.
	queue   responseQueue
	backlog backlog

	taskMutex sync.Mutex
	taskQueue responseQueue
}

func listenUDP(owner *worker, address netip.AddrPort) (*udpListener, error) {
	conn, err := udp.Listen(address, udp.Options{
		ReusePort: owner.server.config.UDPWorkers > 1, IPv6Only: true, Timestamps: true, Segmentation: true, IgnorePathMTU: true,
		FreeBind: true, Polled: true,
		ReceiveBufferBytes: udpReceiveBufferBytes, SendBufferBytes: udpSendBufferBytes,
	})
	if err != nil {
		return nil, err
	}
	listener := &udpListener{worker: owner, conn: conn, queue: responseQueue{writer: conn.NewWriter()}}
	listener.taskQueue.writer = conn.NewWriter()
	maxSize := maxConfiguredUDPSize
	if len(owner.server.config.Proxies) > 0 {
		maxSize += proxyHeaderAllowance
	}
	listener.reader = conn.NewReader(owner.getBatchSize(), maxSize)
	owner.driver.RunBatch(func() { owner.udpListeners = append(owner.udpListeners, listener) })
	return listener, nil
}

// serveSocket makes the read loop call poll until ctx is done.
func (w *worker) serveSocket(ctx context.Context, socket udp.Pollable, poll func() (isBacklogged bool)) error {
	unwatch, err := w.driver.Watch(socket, poll)
	if err == nil {
		<-ctx.Done()
		unwatch()
	}
	return err
}

// backlog follows the queue of one socket.
type backlog struct {
	// start is zero if the last batch emptied the queue.
	start       time.Time
	stallFilter admission.StallFilter
	// lateSince is the time since which every batch has exceeded lateAge, or zero. dropsLate lasts until the queue is empty.
	lateSince time.Time
	dropsLate bool
	// stallAllowance is the part of a query's age that is no sign of an overload.
	stallAllowance time.Duration
}

// recordDelay takes the admission.Queue.Delay of a batch.
func (b *backlog) recordDelay(delay time.Duration, now time.Time) {
	switch {
	case delay <= lateAge:
		b.lateSince, b.dropsLate = time.Time{}, b.dropsLate && delay > 0
	case b.lateSince.IsZero():
		b.lateSince = now
	case now.Sub(b.lateSince) >= lateDuration:
		b.dropsLate = true
	}
}

func (b *backlog) getMaxAge() time.Duration {
	if b.dropsLate {
		return admission.FullDelay + b.stallAllowance
	}
	return maxRequestAge
}

// update returns the duration of the backlog, records the delay of queue up to that duration, and prepares queue for the gate.
func (b *backlog) update(w *worker, queue *admission.Queue) (duration time.Duration) {
	now := w.driver.GetTime()
	switch {
	case *queue == admission.Queue{}:
		b.start = time.Time{}
	case b.start.IsZero():
		b.start = now
	default:
		duration = now.Sub(b.start)
		w.server.backend.Overload.Record(min(queue.Delay, duration), now)
	}
	if windows := w.driver.GetWindows(); windows != nil {
		b.stallAllowance = windows.GetStallAllowance()
	}
	*queue = b.stallFilter.Apply(queue.Discount(b.stallAllowance), duration, w.server.policy)
	b.recordDelay(queue.Delay, now)
	return duration
}

// poll handles one batch of requests. The worker's read loop calls it, with the worker locked.
func (l *udpListener) poll() (isBacklogged bool) {
	// A socket without a peer reports no error of the network, and it stays open while it is watched.
	messages, _ := l.reader.TryRead()
	if len(messages) == 0 {
		l.backlog = backlog{}
		return false
	}
	w, now := l.worker, l.worker.driver.GetTime()
	for range maxExpiredBatchCount {
		if !l.reader.IsBacklogged() || messages[len(messages)-1].GetAge(now) <= l.backlog.getMaxAge() {
			break
		}
		w.counters.drops[dropExpired].Add(uint64(len(messages)))
		if messages, _ = l.reader.TryRead(); len(messages) == 0 {
			return false
		}
	}
	var queue admission.Queue
	if l.reader.IsBacklogged() {
		queue.Delay = messages[len(messages)-1].GetAge(now)
		_, queue.Fill = l.overflow.takeSample(l.conn)
	}
	backlogTime := l.backlog.update(w, &queue)
	if s := w.server; len(s.workers) > 1 {
		s.steering.recordBatch(len(messages), backlogTime, now, s.steerQueries)
	}
	w.startBatch(queue)
	for index := range messages {
		w.gate.Prefetch(messages[index].Remote.Addr())
	}
	for index := range messages {
		l.handleDatagram(&messages[index], nil, now, l.backlog.getMaxAge())
	}
	w.updateSampling(queue)
	return l.reader.IsBacklogged()
}

func (w *worker) getBatchSize() int {
	return min(max(udpBatchSizePerServer*w.server.config.ServerCount, minUDPBatchSize), maxUDPBatchSize)
}

// handleDatagram takes the neighbor of a datagram that came through AF_XDP.
func (l *udpListener) handleDatagram(message *udp.Message, neighbor *xdp.Neighbor, now time.Time, maxAge time.Duration) {
	w, e, data := l.worker, &l.worker.current, message.Data
	switch {
	case message.GetAge(now) > maxAge:
		w.counters.drops[dropExpired].Add(1)
		return
	case isEchoPort(message.Remote.Port()):
		w.counters.drops[dropNotRequest].Add(1)
		return
	}
	e.udp, e.tcp, e.remote, e.local, e.receivedAt = l, nil, message.Remote, message.Local, message.ReceivedAt
	e.neighbor, e.origin = neighbor, origin{client: message.Remote}
	if containsAddress(w.server.config.Proxies, e.remote.Addr()) {
		var err error
		if e.origin, data, err = cutProxyHeader(data, e.origin); err != nil {
			w.counters.drops[dropProxyHeader].Add(1)
			return
		}
		if !e.isProven && isEchoPort(e.client.Port()) {
			w.counters.drops[dropNotRequest].Add(1)
			return
		}
	}
	w.handleMessage(data) // A truncated datagram ends inside a record, and so gets FORMERR.
}

// isEchoPort reports whether a service on port answers any datagram (echo, daytime, quote of the
// day, chargen, time), so that one forged request would start an endless exchange.
func isEchoPort(port uint16) bool {
	return port <= 37 && (port == 0 || port == 7 || port == 13 || port == 17 || port == 19 || port == 37)
}

// admitResponse reports whether the neighborGuard lets the socket send a response to destination.
func (l *udpListener) admitResponse(destination netip.Addr) bool {
	guard := l.worker.server.neighborGuard
	if l.responseCount.Add(1)%sendQueueCheckInterval == 0 {
		guard.checkSendQueue(l.conn)
	}
	return guard.admitResponse(destination)
}

// sendNow sends one response without the worker's lock. If mayYield, the tasks that are runnable add theirs to the same system call.
func (l *udpListener) sendNow(message []byte, client netip.AddrPort, local netip.Addr, mayYield bool) {
	if !l.admitResponse(client.Addr()) {
		return
	}
	l.taskMutex.Lock()
	defer l.taskMutex.Unlock()
	isFirst := len(l.taskQueue.responses) == 0
	if l.taskQueue.add(message, client, local); !isFirst {
		return
	}
	if mayYield {
		l.taskMutex.Unlock()
		runtime.Gosched()
		l.taskMutex.Lock()
	}
	l.taskQueue.flush()
}

package readclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// Result is the outcome of a lookup. Value is valid only during Handler.Complete.
type Result = quorumread.Result

// Handler receives a loop's results. It is called with the loop's lock held, and must not block.
type Handler interface {
	// Prefetch announces that the lookup of token is probably about to complete.
	Prefetch(token uint64)
	// Complete is called once for each successful Start, unless the loop is closed first. It may call Start.
	Complete(token uint64, result *Result)
	// Flush is called at the end of each critical section, after any Complete.
	Flush()
}

// HintHandler is a Handler that calls StartWithHint.
type HintHandler interface {
	// HandleHint is called at most once for each StartWithHint, before Complete. It may call Start. hint is unverified,
	// may be outdated, and is valid only during the call.
	HandleHint(token uint64, hint []byte)
}

// maxDrainCount bounds the batches of peer datagrams that are handled ahead of one batch of each source.
const maxDrainCount = 8

// maxHeldBytes is quorumread.Config.MaxHeldBytes. It holds about 200 fragments of the largest stripe.
const maxHeldBytes = 32 << 20

// valueCacheSize is quorumread.Config.CacheSize. It holds about 40,000 stripes and pages.
const valueCacheSize = 8 << 20

// source is a socket that starts lookups.
type source struct {
	conn udp.Pollable
	poll func() (isBacklogged bool)
}

// ReadLoop is a quorumread.Reader with sockets and one goroutine, which handles responses, timeouts, the
// requests of other processes and the watched sockets. Any goroutine may start lookups between Lock and Unlock.
type ReadLoop struct {
	client *Client
	// prefetchLookup is bound once, because a method value allocates.
	prefetchLookup func(token uint64)
	scheduler      scheduler
	descriptors    *descriptors
	// origin is time 0 of the reader.
	origin     time.Time
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// handler is nil after Close.
	handler Handler
	sources []source
	// port is this loop's socket of the peer port, and worker serves its requests. Both are nil until Client.Serve.
	// ephemeral sends the requests that port cannot.
	port, ephemeral  peerSocket
	worker           *readserver.Worker
	hasUsedEphemeral bool
	// now is the time of Lock.
	now        quorumread.MonotonicTime
	reader     *quorumread.Reader
	sender     sender
	requesters requesterTable
	offloader  offloader

	load   loadMeter
	stalls stallMeter
	// pollInterval, unless 0, is the time between two reads of the peer port within a tick.
	tick, pollInterval time.Duration
	isBacklogged       bool
	// tickAt is the next tick, flushAt the time of a requested Handler.Flush, and timerAt that of the poller's timer.
	tickAt, flushAt, timerAt quorumread.MonotonicTime
	counters                 loopCounters
	responses                [quorumread.PrefetchBatchSize]quorumread.Response
}

func newReadLoop(client *Client, handler Handler) (*ReadLoop, error) {
	opened := &descriptors{origin: time.Now().Add(-time.Second)}
	if err := opened.open(client.options.Transport); err != nil {
		return nil, errors.Join(fmt.Errorf("open a read loop: %w", err), opened.close(func() {}))
	}
	l := newUnstartedLoop(client, handler, opened, opened.socket, valueCacheSize)
	l.descriptors, l.origin = opened, opened.origin
	l.goroutines.Go(l.run)
	return l, nil
}

func newUnstartedLoop(client *Client, handler Handler, scheduler scheduler, ephemeral peerSocket, cacheSize int) *ReadLoop {
	l := &ReadLoop{client: client, handler: handler, prefetchLookup: handler.Prefetch, scheduler: scheduler, ephemeral: ephemeral}
	l.context, l.cancel = context.WithCancel(context.Background())
	l.sender = sender{loop: l, destinations: make(map[kv.ServerID]*destination)}
	l.requesters.inUse = make(map[uint64]*requester)
	config := quorumread.Config{
		Router:              client.options.Router,
		Output:              &l.sender,
		LocalServer:         client.options.LocalServer,
		Timeout:             client.options.Timeout,
		MaxDatagramDataSize: readwire.GetMaxDataSize(transport.MinPayloadLimit),
		EstimateStreamWait:  l.sender.estimateStreamWait,
	}
	// Client.Read has time to wait, so its reads are never shed.
	if _, isBlocking := handler.(*blockingReader); !isBlocking {
		config.MaxHeldBytes, config.CacheSize = maxHeldBytes, cacheSize
	}
	if getSnapshot := client.options.GetSnapshot; getSnapshot != nil && handler != &client.blocking {
		config.Router = staleRouter{client.options.Router, getSnapshot}
	}
	l.reader = quorumread.NewReader(config)
	return l
}

// stop ends the loop's goroutines and closes its descriptors. The caller holds no lock.
func (l *ReadLoop) stop() error {
	l.mutex.Lock()
	l.handler = nil
	l.cancel()
	l.reader.FreeCache()
	l.mutex.Unlock()
	return l.descriptors.close(l.goroutines.Wait)
}

// Close abandons the handler's unfinished lookups. The loop serves its socket of the peer port until the Client
// is closed. The caller holds no lock.
func (l *ReadLoop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handler = nil
}

// Watch makes the loop's goroutine call poll, with the lock held, whenever conn may have datagrams.
// poll handles one batch without blocking, and reports whether more may be queued.
// After unwatch it is not called again. The caller of either holds no lock.
func (l *ReadLoop) Watch(conn udp.Pollable, poll func() (isBacklogged bool)) (unwatch func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.descriptors.Add(conn); err != nil {
		return nil, err
	}
	l.sources = append(l.sources, source{conn, poll})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.descriptors.Remove(conn)
		l.sources = slices.DeleteFunc(l.sources, func(s source) bool { return s.conn == conn })
	}, nil
}

func (l *ReadLoop) servePort(socket *transport.Socket, worker *readserver.Worker) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.port, l.worker = socket, worker
	return l.descriptors.Add(socket.GetConn())
}

func (l *ReadLoop) readClock() quorumread.MonotonicTime {
	return quorumread.MonotonicTime(l.scheduler.getElapsedTime())
}

// Lock begins a critical section, which should start a whole batch of lookups.
func (l *ReadLoop) Lock() {
	l.mutex.Lock()
	l.now = l.readClock()
}

// Start queues a lookup of key. It returns false, and Complete is not called, if the loop is closed
// or has quorumread.MaxLookups unfinished lookups. The caller holds the lock.
func (l *ReadLoop) Start(key kv.Key, token uint64) bool {
	l.load.countRead()
	return l.handler != nil && l.reader.Start(l.now, key, token)
}

// StartWithHint is Start, and passes the hint of the key's value, if it has one, to HintHandler.HandleHint.
func (l *ReadLoop) StartWithHint(key kv.Key, token uint64) bool {
	l.load.countRead()
	return l.handler != nil && l.reader.StartWithHint(l.now, key, token)
}

// GetSequence returns the argument of Result.HeldSince for a lookup that begins now. The caller holds the lock.
func (l *ReadLoop) GetSequence() quorumread.Sequence { return l.reader.GetSequence() }

// GetWindowFill is quorumread.Reader.GetWindowFill. The caller holds the lock.
func (l *ReadLoop) GetWindowFill() float64 { return l.reader.GetWindowFill(l.now) }

// GetKeyWindowFill is quorumread.Reader.GetKeyWindowFill. The caller holds the lock.
func (l *ReadLoop) GetKeyWindowFill(key kv.Key) float64 { return l.reader.GetKeyWindowFill(l.now, key) }

// ScheduleFlush makes the loop call Handler.Flush once delay has passed, so that the handler can
// enforce its own deadlines. Only the earliest request is kept. The caller holds the lock.
func (l *ReadLoop) ScheduleFlush(delay time.Duration) {
	l.flushAt = quorumread.GetEarlier(l.flushAt, l.now.Add(max(delay, 0)))
}

// Unlock ends the critical section. It calls Handler.Flush, and sends the queued requests unless they wait for a tick.
func (l *ReadLoop) Unlock() {
	defer l.mutex.Unlock()
	if l.context.Err() != nil {
		return
	}
	if l.tick == 0 {
		l.sendDatagrams()
	}
	l.flushHandler()
	l.setTimer()
}

func (l *ReadLoop) flushHandler() {
	if l.flushAt <= l.now {
		l.flushAt = 0
	}
	if l.handler == nil {
		return
	}
	queueLength := l.reader.GetQueueLength()
	if l.handler.Flush(); l.reader.GetQueueLength() != queueLength {
		l.ScheduleFlush(0)
	}
}

func (l *ReadLoop) sendDatagrams() {
	l.flushOffloads()
	if l.reader.GetQueueLength() > 0 {
		// The time since Lock is not part of any round trip.
		l.now = l.readClock()
	}
	l.reader.Flush(l.now)
	l.sender.flush()
	l.publishCounters()
}

// setTimer moves the timer only to an earlier time, or stops it when the loop is idle, which saves most system calls.
func (l *ReadLoop) setTimer() {
	dueAt := l.tickAt
	if l.tick == 0 {
		dueAt = quorumread.GetEarlier(l.reader.GetDeadline(), quorumread.GetEarlier(l.flushAt, l.offloader.hedgeAt))
	} else if l.pollInterval != 0 {
		dueAt = findNextPoll(l.readClock(), l.tickAt, l.pollInterval)
	}
	if dueAt == l.timerAt || dueAt != 0 && l.timerAt != 0 && l.timerAt < dueAt {
		return
	}
	var delay time.Duration
	if l.timerAt = dueAt; dueAt != 0 {
		delay = max(dueAt.Sub(l.readClock()), 1)
	}
	l.scheduler.SetTimer(delay)
}

func (l *ReadLoop) run() {
	for mayWait := true; l.context.Err() == nil; mayWait = l.runIteration() {
		hasBlocked := false
		if mayWait {
			var err error
			if hasBlocked, err = l.descriptors.Wait(); err != nil {
				return
			}
		}
		if hasBlocked {
			l.client.wakeUpCount.Add(1)
		} else {
			l.descriptors.yielder.YieldIfDue()
		}
	}
}

// runIteration handles what has arrived and what is due. It returns false if more is due at once.
//
// Peer datagrams come first. A flood of queries then cannot displace the requests of other servers, and
// a stall of this process does not count as a timeout of its peers.
func (l *ReadLoop) runIteration() (mayWait bool) {
	l.Lock()
	defer l.mutex.Unlock()
	if l.context.Err() != nil {
		return false
	}
	startedAt := l.now
	l.offloader.utilization.recordWakeUp(startedAt, l.timerAt)
	if l.timerAt <= startedAt {
		l.timerAt = 0
	}
	isBacklogged := l.port != nil && l.drainSocket(l.port)
	// A server rarely uses its ephemeral socket, and reading it would cost a system call in every tick.
	isBacklogged = (l.hasUsedEphemeral || l.tick == 0) && l.drainSocket(l.ephemeral) || isBacklogged
	// The reads of a query wait for the tick anyway.
	if startedAt >= l.tickAt || l.pollInterval == 0 || l.isBacklogged {
		for _, s := range l.sources {
			isBacklogged = s.poll() || isBacklogged
		}
	}
	l.isBacklogged = isBacklogged
	if startedAt >= l.tickAt {
		if l.tick != 0 {
			l.load.recordLateness(startedAt.Sub(l.tickAt))
		}
		l.measureStall(startedAt.Sub(l.tickAt))
		if l.updateSchedule(); l.tick != 0 && l.client.options.Router.GetCellSize() != 0 {
			// A key that the local table shows as pending then joins this tick's reads in the core. After a stall, the
			// new requests also keep the old ones from being repeated.
			l.now = l.readClock()
			l.reader.Flush(l.now)
			l.sender.serveAllLocalRequests()
		}
		l.reader.Tick(l.now)
		l.sendDatagrams()
		l.tickAt = startedAt.Add(l.tick)
	}
	l.flushHandler()
	endedAt := l.readClock()
	if isBacklogged || l.tick != 0 && endedAt >= l.tickAt {
		return false
	}
	l.offloader.utilization.waitingSince = endedAt
	l.setTimer()
	return true
}

func (l *ReadLoop) updateSchedule() {
	if !l.load.update(l.now) {
		return
	}
	options := &l.client.options
	fleet := fleetView{
		serverCount: options.Router.GetServerCount(), grid: options.Router.GetGrid(), domain: options.Domain,
		frontEndID: l.client.frontEndID, queueingDelay: l.reader.GetQueueingDelay(),
	}
	if cellSize := options.Router.GetCellSize(); cellSize != 0 {
		fleet.serverCount, fleet.grid, fleet.isCell = cellSize, nil, true
	} else if _, isBlocking := l.handler.(*blockingReader); !isBlocking {
		fleet.inferDomain(l.reader, l.now)
	}
	var policy quorumread.RelayPolicy
	l.tick, policy = chooseSchedule(&l.load, fleet)
	policy.IsInCell, l.pollInterval = fleet.isCell, choosePollInterval(&l.load, fleet, l.tick)
	if fleet.isCell {
		policy.CellCount = options.Router.GetCellServerCount() / fleet.serverCount
	}
	l.reader.SetRelayPolicy(policy)
	l.publishLateness()
	l.scheduler.IgnoreSockets(l.tick != 0)
}

// drainSocket returns true if datagrams remain. A closed socket has none.
func (l *ReadLoop) drainSocket(socket peerSocket) (isBacklogged bool) {
	for range maxDrainCount {
		datagrams, err := socket.TryRead()
		if len(datagrams) > 0 {
			// A response must not seem to precede the time that its sender has added to SentAt.
			if l.now = l.readClock(); l.tick == 0 {
				l.load.recordLateness(datagrams[0].Age)
				l.offloader.utilization.recordLateness(datagrams[0].Age)
			}
		}
		for i := range datagrams {
			l.handleDatagram(&datagrams[i])
		}
		if err != nil || !socket.IsBacklogged() {
			return false
		}
	}
	return true
}

func (l *ReadLoop) handleDatagram(datagram *transport.Datagram) {
	if readwire.IsOffload(datagram.Responses) {
		l.handleOffloadResponses(datagram.Server, datagram.Responses)
	} else if datagram.Responses != nil {
		l.handleResponses(datagram.Server, datagram.Responses)
	}
	// The wait for a tick is no sign of overload.
	path, age := &datagram.ReturnPath, max(datagram.Age-l.tick, 0)
	switch {
	case datagram.Requests == nil || !l.worker.Admit(l.origin.Add(time.Duration(l.now)), path.GetRequester(), len(datagram.Requests), age):
	case readwire.IsOffload(datagram.Requests):
		l.handleOffloadRequests(datagram)
	default:
		r := l.getRequester(datagram)
		r.responses.Version = readwire.GetVersion(datagram.Requests)
		l.worker.ServesCell = path.IsFromCell()
		l.load.itemCount += l.worker.Serve(datagram.Requests, path.GetPayloadLimit(), r)
	}
}

func (l *ReadLoop) handleResponses(server kv.ServerID, payload []byte) {
	items := readwire.MakeDecoder(payload)
	for items.HasMore() {
		responses := readwire.ReadBatch(l.responses[:], items.ReadResponse)
		l.reader.Prefetch(responses, l.prefetchLookup)
		for i := range responses {
			l.handleResponse(server, &responses[i])
		}
	}
	if items.Err() != nil {
		l.client.malformedCount.Add(1)
	}
}

func (l *ReadLoop) handleResponse(server kv.ServerID, response *quorumread.Response) {
	l.client.observeCatalog(response.CatalogVersion, server)
	l.reader.HandleResponse(l.now, server, response)
}

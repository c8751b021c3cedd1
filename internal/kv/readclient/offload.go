package readclient

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A cell's server that is short of CPU time offloads whole lookups to executors: servers of its cell that have lately reported spare time.
// An executor's reads start after the lookup has arrived, so the result is as fresh as a local one. See journal/offloaded-lookups.md.
const (
	// A loop offloads from the utilization saturatedUtilization on, and executes for others below spareUtilization.
	saturatedUtilization, spareUtilization = 0.8, 0.6
	// A loop that is stalled for maxOfferStallShare of its time reports no spare time, however idle it is.
	maxOfferStallShare = 0.15
	// Offloading hides the shortage, so it lasts for a period that doubles if the shortage returns at once.
	minOffloadPeriod, maxOffloadPeriod = 2 * time.Second, 16 * time.Second
	// A loop whose queries arrive more often than once in minOffloadInterval may be flooded, and offloads none.
	minOffloadInterval = 50 * time.Microsecond
	// offloadHedgeDelay is the wait for an executor before the lookup also starts here.
	offloadHedgeDelay = 100 * time.Millisecond
	// offerLifetime is the time for which an executor's report holds, and for which its result is accepted.
	offerLifetime = time.Second
	// itemsPerOffload is about the number of reads and requests that a lookup causes. It keeps the tick of a loop that offloads.
	itemsPerOffload = 8
)

// OffloadHandler is a Handler that calls Offload, and executes the lookups of other servers. Data is valid only during each call.
type OffloadHandler interface {
	// Execute starts a lookup, which must not be offloaded again, and must end with one call of ReadLoop.FinishExecution.
	Execute(execution Execution, request []byte)
	// CompleteOffload is called once for each successful Offload. If result is empty the handler must perform the lookup itself,
	// and a second call may bring the executor's late result.
	CompleteOffload(token uint64, result []byte)
}

// Execution identifies a lookup of another server.
type Execution struct {
	requester *requester
	id        uint64
}

type executor struct {
	server kv.ServerID
	// offeredAt is the time of its last response, which has reported spare time.
	offeredAt quorumread.MonotonicTime
	// unansweredSince is the time of the first datagram after that, or 0.
	unansweredSince quorumread.MonotonicTime
}

type offloadedLookup struct {
	token       uint64
	sentAt      quorumread.MonotonicTime
	server      kv.ServerID
	isCompleted bool
}

// offloader is guarded by the loop's lock.
type offloader struct {
	utilization utilizationMeter
	// until ends the present period.
	until, probedAt quorumread.MonotonicTime
	period          time.Duration
	arrivals        ratelimit.Bucket
	// executors take turns, from the first on.
	executors []executor
	// lookups[i] has the ID firstID + i. The first hedgedCount are past their hedge delay, and the first sentCount have left unsent.
	lookups                []offloadedLookup
	firstID                uint64
	hedgedCount, sentCount int
	// hedgeAt is the end of the next hedge delay, or 0.
	hedgeAt quorumread.MonotonicTime
	unsent  readwire.OffloadItems
	codec   readwire.OffloadCodec
}

// CountQuery must be called for each query, whether or not it is admitted. The caller holds the lock.
func (l *ReadLoop) CountQuery() {
	l.offloader.arrivals.Charge(minOffloadInterval, offerLifetime, time.Duration(l.now))
}

// MayOffload reports whether the lookup of key should be passed to Offload. The caller holds the lock.
func (l *ReadLoop) MayOffload(key kv.Key) bool {
	o := &l.offloader
	if o.utilization.mean < saturatedUtilization && l.now >= o.until {
		return false
	}
	group, isInCell := l.client.options.Router.RouteInCell(key)
	if !isInCell || o.arrivals.GetDebt(time.Duration(l.now)) > offerLifetime/2 {
		return false
	}
	if o.utilization.mean >= saturatedUtilization {
		o.extendPeriod(l.now)
	}
	if l.now.Sub(o.probedAt) >= offloadHedgeDelay/2 {
		o.probedAt = l.now
		o.executors = slices.DeleteFunc(o.executors, func(e executor) bool { return l.now.Sub(e.offeredAt) > offerLifetime })
		for _, server := range group.Servers {
			if server != l.client.options.LocalServer && o.findExecutor(server) < 0 {
				l.sendOffloadRequests(server, new(readwire.OffloadItems))
			}
		}
	}
	return len(o.executors) > 0
}

func (o *offloader) extendPeriod(now quorumread.MonotonicTime) {
	switch {
	case now < o.until:
	case now.Sub(o.until) < o.period:
		o.period = timeutil.DoubleDelay(o.period, minOffloadPeriod, maxOffloadPeriod)
	default:
		o.period = minOffloadPeriod
	}
	o.until = now.Add(o.period)
}

func (o *offloader) findExecutor(server kv.ServerID) int {
	return slices.IndexFunc(o.executors, func(e executor) bool { return e.server == server })
}

// takeExecutor returns the next executor in turn that is not overdue. If all are, the delay is this server's own.
func (o *offloader) takeExecutor(now quorumread.MonotonicTime) kv.ServerID {
	index := max(slices.IndexFunc(o.executors, func(e executor) bool {
		return e.unansweredSince == 0 || now.Sub(e.unansweredSince) < offloadHedgeDelay/2
	}), 0)
	taken := o.executors[index]
	taken.unansweredSince = quorumread.GetEarlier(taken.unansweredSince, now)
	o.executors = append(slices.Delete(o.executors, index, index+1), taken)
	return taken.server
}

// Offload queues a lookup for an executor. request must fit transport.MinPayloadLimit. The caller holds the lock.
func (l *ReadLoop) Offload(token uint64, request []byte) {
	o := &l.offloader
	o.unsent.Append(o.firstID+uint64(len(o.lookups)), request)
	o.lookups = append(o.lookups, offloadedLookup{token: token})
	l.load.itemCount += itemsPerOffload
}

// sendOffloadRequests removes the items that fit one datagram, and sends them.
func (l *ReadLoop) sendOffloadRequests(server kv.ServerID, items *readwire.OffloadItems) {
	d := l.sender.getDestination(server)
	if payload := l.offloader.codec.EncodeRequests(items, max(d.payloadLimit, transport.MinPayloadLimit)); d.address.IsValid() {
		d.socket.SendRequests(d.address, payload)
		l.countDatagram(server)
	}
}

// flushOffloads sends the new lookups, one datagram to each executor in turn, and returns the late ones to the handler.
func (l *ReadLoop) flushOffloads() {
	o := &l.offloader
	if len(o.lookups) == 0 {
		return
	}
	l.now = l.readClock()
	l.client.offloadedCount.Add(uint64(len(o.lookups) - o.sentCount))
	for items := o.unsent; len(items) > 0; {
		server, sent := kv.ServerID(0), items
		if len(o.executors) == 0 {
			// The lookups are hedged at once.
			items = nil
		} else {
			server = o.takeExecutor(l.now)
			l.sendOffloadRequests(server, &items)
		}
		for ; len(sent) > len(items); o.sentCount++ {
			sent.Take()
			o.lookups[o.sentCount].server, o.lookups[o.sentCount].sentAt = server, l.now
		}
	}
	o.unsent = o.unsent[:0]
	l.hedgeOffloads()
	for o.hedgedCount > 0 && (o.lookups[0].isCompleted || l.now.Sub(o.lookups[0].sentAt) > offerLifetime) {
		o.lookups, o.firstID, o.hedgedCount, o.sentCount = o.lookups[1:], o.firstID+1, o.hedgedCount-1, o.sentCount-1
	}
}

func (l *ReadLoop) hedgeOffloads() {
	o := &l.offloader
	for o.hedgeAt = 0; o.hedgedCount < o.sentCount; o.hedgedCount++ {
		lookup := o.lookups[o.hedgedCount]
		if lookup.isCompleted {
			continue
		}
		if delay := lookup.sentAt.Add(offloadHedgeDelay + l.stalls.getAllowance()/2).Sub(l.now); delay > 0 && lookup.server != 0 {
			o.hedgeAt = l.now.Add(delay)
			return
		}
		if index := o.findExecutor(lookup.server); index >= 0 && o.executors[index].offeredAt <= lookup.sentAt {
			o.executors = slices.Delete(o.executors, index, index+1)
		}
		l.completeOffload(lookup.token, nil)
	}
}

func (l *ReadLoop) completeOffload(token uint64, result []byte) {
	if len(result) == 0 {
		l.client.offloadFallbackCount.Add(1)
	}
	if handler, ok := l.handler.(OffloadHandler); ok {
		handler.CompleteOffload(token, result)
	}
}

func (l *ReadLoop) handleOffloadResponses(server kv.ServerID, payload []byte) {
	o := &l.offloader
	items, isAccepting, err := o.codec.DecodeResponses(payload)
	switch index := o.findExecutor(server); {
	case isAccepting && index >= 0:
		o.executors[index] = executor{server: server, offeredAt: l.now}
	case isAccepting:
		o.executors = append(o.executors, executor{server: server, offeredAt: l.now})
	case index >= 0:
		o.executors = slices.Delete(o.executors, index, index+1)
	}
	for id, result, ok := items.Take(); ok; id, result, ok = items.Take() {
		index := id - o.firstID
		if index >= uint64(o.sentCount) || o.lookups[index].isCompleted || o.lookups[index].server != server {
			continue
		}
		if o.lookups[index].isCompleted = true; len(result) > 0 || index >= uint64(o.hedgedCount) {
			l.completeOffload(o.lookups[index].token, result)
		}
	}
	if err != nil || len(items) > 0 {
		l.client.malformedCount.Add(1)
	}
}

// acceptsExecutions reports whether this loop has the time, and its cell the capacity, for the lookups of other servers.
func (l *ReadLoop) acceptsExecutions() bool {
	return l.offloader.utilization.mean < spareUtilization && l.now >= l.offloader.until &&
		l.reader.GetLookupCount() < quorumread.MaxLookups/4 && l.GetWindowFill() == 0
}

// handleOffloadRequests ignores an address that may be that of a third party, because results are far larger than requests.
func (l *ReadLoop) handleOffloadRequests(datagram *transport.Datagram) {
	handler, ok := l.handler.(OffloadHandler)
	if !ok || l.client.options.Router.GetCellSize() == 0 || !datagram.ReturnPath.IsProven() {
		return
	}
	r, items, isAccepting := l.getRequester(datagram), readwire.GetOffloadRequests(datagram.Requests), l.acceptsExecutions()
	r.needsOffloadResponse = r.needsOffloadResponse || len(items) == 0
	for id, request, ok := items.Take(); ok; id, request, ok = items.Take() {
		if r.relayCount++; isAccepting {
			handler.Execute(Execution{r, id}, request)
		} else {
			l.FinishExecution(Execution{r, id}, nil)
		}
	}
}

// FinishExecution returns result to the server that has offloaded the lookup. That server performs the lookup itself if result is empty,
// or does not fit a datagram. The caller holds the lock.
func (l *ReadLoop) FinishExecution(execution Execution, result []byte) {
	r := execution.requester
	if len(result) > readwire.GetMaxOffloadSize(r.path.GetPayloadLimit()) {
		result = nil
	} else if len(result) > 0 {
		l.client.executedCount.Add(1)
	}
	r.results.Append(execution.id, result)
	r.relayCount--
	r.enqueue()
	l.ScheduleFlush(0)
}

func (r *requester) sendOffloadResponses() {
	l := r.loop
	for items := r.results; len(items) > 0 || r.needsOffloadResponse; r.needsOffloadResponse = false {
		hasSpareTime := l.offloader.utilization.stallShare < maxOfferStallShare && l.acceptsExecutions()
		l.port.SendResponses(&r.path, l.offloader.codec.EncodeResponses(&items, hasSpareTime, r.path.GetPayloadLimit()))
		l.countDatagram(r.server)
	}
	r.results = r.results[:0]
}

//go:build !race

package readclient

import (
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// These CPU times apply with modelFleet.coreShare. They are rounded from a profile (journal/cell-lookup-cost.md).
const (
	modelIterationCost = 10 * time.Microsecond
	modelDatagramCost  = 4 * time.Microsecond
	modelByteCost      = 5 * time.Nanosecond
	modelQueryCost     = 1500 * time.Nanosecond
	modelLookupCost    = 12 * time.Microsecond
)

const (
	modelQueryBatchSize = 128
	modelMaxQueryAge    = 200 * time.Millisecond
	// modelPausePeriod is the period of modelServer.pausedPercent.
	modelPausePeriod = 30 * time.Millisecond
)

type modelDatagram struct {
	from, to            *modelServer
	requests, responses []byte
	readyAt             quorumread.MonotonicTime
}

// modelServer runs a ReadLoop in virtual time. It is that loop's peerSocket, scheduler and Handler.
type modelServer struct {
	fleet  *modelFleet
	id     kv.ServerID
	domain kv.Slot
	loop   *ReadLoop
	// path is the one by which other servers respond to this one.
	path transport.ReturnPath

	timerAt, busyUntil, nextLookupAt, linkFreeAt, nextStallAt quorumread.MonotonicTime
	meanLookupGap                                             float64
	ignoresSockets, isBacklogged                              bool
	inbox, outbox                                             []*modelDatagram
	// received and receivedDatagrams are the last result of TryRead.
	received          []*modelDatagram
	receivedDatagrams []transport.Datagram
	// cost is the CPU time of the current iteration.
	cost   time.Duration
	isDown bool
	// isGateway servers are in no group, and reach every server.
	isGateway bool
	// pausedPercent of each modelPausePeriod is withheld from the server, which then gets no queries.
	pausedPercent int
	linkRate      int
	receivedCount int
}

func (f *modelFleet) addProcess(domain kv.Slot, isGateway bool) *modelServer {
	s := &modelServer{fleet: f, id: kv.ServerID(len(f.servers) + 1), domain: domain, isGateway: isGateway, linkRate: modelLinkRate, nextLookupAt: f.now}
	f.servers = append(f.servers, s)
	// The small cache holds under 2% of the model's keys.
	client := NewClient(Options{Router: f, LocalServer: s.id, Tables: f.tables[domain], Domain: &s.domain})
	s.loop = newUnstartedLoop(client, s, s, idleSocket{}, 2*valuecache.MinSize)
	s.loop.port, s.loop.worker, s.loop.origin = s, readserver.NewResponder(f.tables[domain]).NewWorker(), time.Unix(0, 0)
	s.loop.sources = []source{{poll: s.startLookups}}
	return s
}

// idleSocket is the ephemeral socket, which a loop does not use while its port reaches every server.
type idleSocket struct{ peerSocket }

func (idleSocket) TryRead() ([]transport.Datagram, error) { return nil, nil }
func (idleSocket) IsBacklogged() bool                     { return false }
func (idleSocket) Flush()                                 {}

func (s *modelServer) getElapsedTime() time.Duration { return time.Duration(s.fleet.now) }
func (s *modelServer) IgnoreSockets(isIgnoring bool) { s.ignoresSockets = isIgnoring }

func (s *modelServer) SetTimer(delay time.Duration) {
	if s.timerAt = 0; delay != 0 {
		s.timerAt = s.fleet.now.Add(delay)
	}
}

// runStep runs one iteration of the loop if a real one would, and sends its datagrams once its CPU time has passed.
func (s *modelServer) runStep() {
	f := s.fleet
	if f.meanStall != 0 && f.now >= s.nextStallAt {
		s.busyUntil = max(s.busyUntil, f.now.Add(time.Duration(f.random.ExpFloat64()*float64(f.meanStall))))
		s.nextStallAt = s.busyUntil.Add(time.Duration(f.random.ExpFloat64() * 20 * float64(f.meanStall)))
	}
	phase := (time.Duration(f.now) + time.Duration(s.id)*7*time.Millisecond) % modelPausePeriod
	if f.now < s.busyUntil || phase < modelPausePeriod*time.Duration(s.pausedPercent)/100 {
		return
	}
	s.transmit()
	isTimerDue := s.timerAt != 0 && s.timerAt <= f.now
	if !s.isBacklogged && !isTimerDue && (s.ignoresSockets || !s.hasDatagram() && s.nextLookupAt > f.now) {
		return
	}
	if isTimerDue {
		s.timerAt = 0
	}
	s.cost = modelIterationCost
	if s.isBacklogged = !s.loop.runIteration(); f.coreShare == 0 {
		s.transmit()
	} else {
		s.busyUntil = max(s.busyUntil, f.now.Add(-modelStep)).Add(time.Duration(float64(s.cost) / f.coreShare))
	}
}

// useLink queues one datagram, or returns false if the queue is full.
func (s *modelServer) useLink() bool {
	if s.linkFreeAt.Sub(s.fleet.now) > modelMaxLinkQueue {
		return false
	}
	s.linkFreeAt = max(s.linkFreeAt, s.fleet.now).Add(time.Second / time.Duration(s.linkRate))
	return true
}

func (s *modelServer) transmit() {
	f := s.fleet
	for _, d := range s.outbox {
		if s.useLink() && f.isConnected(s, d.to) && (f.lossRate == 0 || f.random.Float64() >= f.lossRate) {
			distance := time.Duration(f.sites[s.domain][d.to.domain]) * time.Millisecond / 2
			arrivals := f.getInFlight(s.linkFreeAt.Add(modelOneWayDelay + distance))
			*arrivals = append(*arrivals, d)
		}
	}
	s.outbox = s.outbox[:0]
}

func (s *modelServer) hasDatagram() bool {
	return len(s.inbox) > 0 && s.inbox[0].readyAt <= s.fleet.now
}

func (s *modelServer) chargeDatagram(d *modelDatagram) {
	s.cost += modelDatagramCost + modelByteCost*time.Duration(len(d.requests)+len(d.responses))
}

func (s *modelServer) TryRead() ([]transport.Datagram, error) {
	f := s.fleet
	f.free, s.received, s.receivedDatagrams = append(f.free, s.received...), s.received[:0], s.receivedDatagrams[:0]
	for ; s.hasDatagram(); s.inbox = s.inbox[1:] {
		d := s.inbox[0]
		s.chargeDatagram(d)
		datagram := transport.Datagram{Server: d.from.id, ReturnPath: d.from.getPath(), Age: f.now.Sub(d.readyAt)}
		if len(d.requests) > 0 {
			datagram.Requests = d.requests
		}
		if len(d.responses) > 0 {
			datagram.Responses = d.responses
		}
		s.received, s.receivedDatagrams = append(s.received, d), append(s.receivedDatagrams, datagram)
	}
	return s.receivedDatagrams, nil
}

func (s *modelServer) getPath() transport.ReturnPath {
	if f := s.fleet; s.path.GetPayloadLimit() != f.payloadLimit {
		address, _ := f.GetAddress(s.id)
		s.path = transport.MakeModeledPath(address, uint64(s.id), f.payloadLimit)
	}
	return s.path
}

func (*modelServer) IsBacklogged() bool                   { return false }
func (*modelServer) CanReach(netip.AddrPort) bool         { return true }
func (s *modelServer) GetPayloadLimit(netip.AddrPort) int { return s.fleet.payloadLimit }
func (*modelServer) Flush()                               {}

func (s *modelServer) send(to kv.ServerID, responses, requests []byte) {
	f := s.fleet
	if len(f.free) == 0 {
		f.free = append(f.free, &modelDatagram{})
	}
	d := f.free[len(f.free)-1]
	*d = modelDatagram{from: s, to: f.servers[to-1], requests: append(d.requests[:0], requests...), responses: append(d.responses[:0], responses...)}
	f.free, s.outbox = f.free[:len(f.free)-1], append(s.outbox, d)
	s.chargeDatagram(d)
}

func (s *modelServer) SendRequests(address netip.AddrPort, requests []byte) {
	s.send(kv.ServerID(address.Port()), nil, requests)
}

func (s *modelServer) SendResponses(to *transport.ReturnPath, responses []byte) {
	s.send(kv.ServerID(to.GetRequester()), responses, nil)
}

func (s *modelServer) TrySendExchange(to *transport.ReturnPath, responses []byte, _ netip.AddrPort, requests []byte) bool {
	if len(responses)+len(requests) > s.fleet.payloadLimit {
		return false
	}
	s.send(kv.ServerID(to.GetRequester()), responses, requests)
	return true
}

// startLookups reads one batch of queries, as the listener does. The socket has dropped those above modelMaxQueryAge.
func (s *modelServer) startLookups() (isBacklogged bool) {
	f := s.fleet
	for count := 0; s.nextLookupAt <= f.now; s.nextLookupAt = s.nextLookupAt.Add(time.Duration(f.random.ExpFloat64() * s.meanLookupGap)) {
		if count == modelQueryBatchSize {
			return true
		}
		if f.now.Sub(s.nextLookupAt) > modelMaxQueryAge+s.loop.GetStallAllowance() {
			f.latencies = append(f.latencies, failedLatency)
			continue
		}
		count++
		s.startLookup()
	}
	return false
}

func (s *modelServer) startLookup() {
	f := s.fleet
	name, token := f.drawName(f.random), 2*uint64(len(f.lookups))
	keys := append(make([]kv.Key, 0, 2), makeModelKey(name))
	if s.cost += modelQueryCost; s.loop.GetKeyWindowFill(keys[0]) >= 1 {
		f.latencies = append(f.latencies, failedLatency)
		return
	}
	s.cost += modelLookupCost
	if f.isRegistry && name%10 != 0 && (f.pageHitShare == 0 || f.random.Float64() >= f.pageHitShare) {
		if keys = append(keys, makeModelKey(modelNameCount+name)); f.hasLocalPages {
			copy(keys[1][:8], keys[0][:])
		}
		keys[1][0] = modelPageZone
	}
	f.lookups = append(f.lookups, modelLookup{arrivedAt: s.nextLookupAt, pendingCount: len(keys), needsSibling: f.hasSibling(keys[0])})
	if name < f.knownHintCount {
		s.HandleHint(token, nil)
	}
	for index, key := range keys {
		s.startRead(key, token+uint64(index))
	}
}

func (s *modelServer) startRead(key kv.Key, token uint64) {
	start := s.loop.Start
	if token%2 == 0 && s.fleet.lookups[token/2].needsSibling {
		start = s.loop.StartWithHint
	}
	if s.fleet.storeValue(key); !start(key, token) {
		s.Complete(token, &Result{Err: kv.ErrOverloaded})
	}
}

func (*modelServer) Prefetch(uint64) {}

func (s *modelServer) Complete(token uint64, result *Result) {
	if token%2 == 0 && result.Err == nil {
		s.HandleHint(token, nil)
	}
	f, lookup := s.fleet, &s.fleet.lookups[token/2]
	lookup.hasFailed = lookup.hasFailed || result.Value == nil
	lookup.pendingCount--
	switch {
	case lookup.pendingCount > 0:
	case lookup.hasFailed:
		f.latencies = append(f.latencies, failedLatency)
	default:
		f.latencies = append(f.latencies, f.now.Sub(lookup.arrivedAt))
	}
}

func (s *modelServer) HandleHint(token uint64, _ []byte) {
	if lookup := &s.fleet.lookups[token/2]; lookup.needsSibling {
		lookup.needsSibling = false
		lookup.pendingCount++
		s.startRead(makeModelKey(2*modelNameCount+s.fleet.random.IntN(modelProviderCount)), token+1)
	}
}

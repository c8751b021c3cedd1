package readclient

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// The model's network is that of virtual machines behind user-space tunnels: each server's link passes a limited
// number of datagrams a second, in both directions together, and has a long queue.
const (
	modelStep           = 250 * time.Microsecond
	modelOneWayDelay    = time.Millisecond
	modelLinkRate       = 36_000
	modelMaxLinkQueue   = 300 * time.Millisecond
	modelShardsPerGroup = 10
	modelNameCount      = 40_000_000
	modelProviderCount  = 1000
	// These sizes are in bytes. Every name counts as existing.
	modelPayloadLimit   = 1400
	modelItemSize       = 28
	modelPlainSize      = 60
	modelDelegationSize = 150
	modelPageSize       = 600
	// modelPageZone is the first byte of a page's key.
	modelPageZone = 1
)

// modelSites holds the round trips between five sites, in milliseconds.
var modelSites = [kv.GroupSize][kv.GroupSize]int{
	{0, 40, 70, 25, 60}, {40, 0, 40, 25, 40}, {70, 40, 0, 50, 25}, {25, 25, 50, 0, 45}, {60, 40, 25, 45, 0},
}

// modelLookup is one query. The read of its name has the token 2 * index, and its other reads 2 * index + 1.
type modelLookup struct {
	arrivedAt    quorumread.MonotonicTime
	pendingCount int
	// needsSibling says that the read of the sibling glue has yet to start.
	needsSibling, hasFailed bool
}

type modelDatagram struct {
	from, to  *modelServer
	requests  []quorumread.Request
	responses []quorumread.Response
	readyAt   quorumread.MonotonicTime
	size      int
}

// modelServer is a ReadLoop without sockets. Its tables hold only the keys for which hasSibling is true.
type modelServer struct {
	fleet  *modelFleet
	id     kv.ServerID
	domain kv.Slot
	reader *quorumread.Reader
	load   loadMeter
	tick   time.Duration

	tickAt, nextLookupAt, linkFreeAt quorumread.MonotonicTime
	nextStallAt                      quorumread.MonotonicTime
	inbox, outbox                    []*modelDatagram
	// outboxByServer is indexed by ServerID.
	outboxByServer []*modelDatagram
	isDown         bool
	// isGateway servers are in no group, and reach every server.
	isGateway bool
	// lacksDomain hides domain from the schedule.
	lacksDomain   bool
	linkRate      int
	receivedCount int
}

// modelFleet runs the Readers and the schedules of many servers in virtual time, with one group per server.
type modelFleet struct {
	random         *rand.Rand
	now            quorumread.MonotonicTime
	lacksCombiners bool
	payloadLimit   int
	grid           *quorumread.Grid
	servers        []*modelServer
	groups         []kv.Group
	// inFlight is a ring that is indexed by the step in which a datagram reaches the link of its destination.
	inFlight [2048][]*modelDatagram
	free     []*modelDatagram
	// lookupRate is the total per second over the servers that are up, and drawName chooses each lookup's name.
	lookupRate int
	drawName   func(random *rand.Rand) int
	latencies  []time.Duration
	lookups    []modelLookup
	// isRegistry adds the page of a proof to nine lookups in ten, and sibling glue to a fifth.
	isRegistry bool
	// pageHitShare is the share of those pages that are cached. hasLocalPages puts the others into the shard of the name.
	pageHitShare  float64
	hasLocalPages bool
	// knownHintCount is the number of popular names whose sibling is read without a hint from the relay.
	knownHintCount int
	// sites is added to the round trips between domains.
	sites [kv.GroupSize][kv.GroupSize]int
	// cutDomainCount domains, from domain 0, exchange no datagram with the servers of the others.
	cutDomainCount kv.Slot
	// A server stalls for meanStall on average, about once in 20 times that. lossRate is the share of datagrams that are lost.
	meanStall time.Duration
	lossRate  float64
}

func newModelFleet(serverCount int) *modelFleet {
	f := &modelFleet{random: rand.New(rand.NewPCG(1, 2)), now: quorumread.MonotonicTime(time.Second),
		groups: make([]kv.Group, serverCount/kv.GroupSize), payloadLimit: modelPayloadLimit}
	for index := range serverCount {
		s := f.addProcess(kv.Slot(index / len(f.groups)))
		f.groups[index%len(f.groups)].Servers[s.domain] = s.id
	}
	f.grid = quorumread.NewGrid(f.groups)
	return f
}

func (f *modelFleet) addProcess(domain kv.Slot) *modelServer {
	s := &modelServer{fleet: f, id: kv.ServerID(len(f.servers) + 1), domain: domain, linkRate: modelLinkRate,
		outboxByServer: make([]*modelDatagram, kv.GroupSize*len(f.groups)+2), nextLookupAt: f.now}
	s.reader = quorumread.NewReader(quorumread.Config{Router: f, Output: s, LocalServer: s.id})
	f.servers = append(f.servers, s)
	return s
}

// addGateway adds the one gateway, in domain 0. It then receives all lookups.
func (f *modelFleet) addGateway() { f.addProcess(0).isGateway = true }

func (f *modelFleet) isConnected(from, to *modelServer) bool {
	return from.isGateway || to.isGateway || (from.domain < f.cutDomainCount) == (to.domain < f.cutDomainCount)
}

func (f *modelFleet) hasSibling(key kv.Key) bool { return f.isRegistry && key[8]%5 == 0 }

// makeZipfDraw approximates a Zipf distribution of ranks by inverting the integral of its density.
func makeZipfDraw() func(*rand.Rand) int {
	const exponent, lowest = 1.001, 0.56
	power := 1 - exponent
	low, high := math.Pow(lowest, power), math.Pow(modelNameCount, power)
	return func(random *rand.Rand) int {
		return int(math.Pow(low+random.Float64()*(high-low), 1/power) + 1 - lowest)
	}
}

func makeModelKey(name int) (key kv.Key) {
	hash := rand.NewPCG(uint64(name), 0)
	binary.BigEndian.PutUint64(key[:], 1<<32|hash.Uint64()>>32)
	binary.BigEndian.PutUint64(key[8:], hash.Uint64())
	return key
}

func (f *modelFleet) Route(key kv.Key) (kv.ShardID, kv.Group, bool) {
	shard := key.Shard(len(f.groups) * modelShardsPerGroup)
	return shard, f.groups[int(shard)%len(f.groups)], true
}

func (*modelFleet) RouteInCell(kv.Key) (kv.Group, bool) { return kv.Group{}, false }

func (f *modelFleet) ReportStaleRoute(kv.ShardID, kv.ServerID, kv.Epoch) {}

func (f *modelFleet) getInFlight(at quorumread.MonotonicTime) *[]*modelDatagram {
	return &f.inFlight[int(time.Duration(at)/modelStep)%len(f.inFlight)]
}

// modelResult describes one period. Rates are datagrams a second that were sent to one server that is up.
type modelResult struct {
	failedShare          float64
	p50, p99, p999       time.Duration
	datagramsPerLookup   float64
	meanRate, maxRate    int
	directReadsPerLookup float64
}

const failedLatency = time.Hour

func (f *modelFleet) sumCounter(counter quorumread.Counter) (sum uint64) {
	for _, s := range f.servers {
		sum += s.reader.GetCounters()[counter]
	}
	return sum
}

// runFor returns the result of the lookups that ended within duration.
func (f *modelFleet) runFor(duration time.Duration) (result modelResult) {
	up := slices.DeleteFunc(slices.Clone(f.servers), func(s *modelServer) bool { return s.isDown })
	meanGap, fallbackCount := float64(time.Second)*float64(len(up))/float64(f.lookupRate), f.sumCounter(quorumread.CountRelayFallbacks)
	hasGateway := up[len(up)-1].isGateway
	if hasGateway {
		meanGap /= float64(len(up))
	}
	f.latencies = f.latencies[:0]
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(modelStep) {
		arrivals := f.getInFlight(f.now)
		for _, d := range *arrivals {
			if d.to.receivedCount++; !d.to.isDown && d.to.useLink() {
				d.readyAt, d.to.inbox = d.to.linkFreeAt, append(d.to.inbox, d)
			}
		}
		*arrivals = (*arrivals)[:0]
		for _, s := range up {
			if hasGateway && !s.isGateway {
				s.nextLookupAt = end
			}
			s.drawStall()
			if f.now >= s.tickAt {
				s.runIteration(meanGap)
			}
		}
	}
	for _, s := range up {
		rate := s.receivedCount * int(time.Second) / int(duration)
		result.meanRate, result.maxRate, s.receivedCount = result.meanRate+rate/len(up), max(result.maxRate, rate), 0
	}
	slices.Sort(f.latencies)
	count := len(f.latencies)
	successCount, _ := slices.BinarySearch(f.latencies, failedLatency)
	result.p50, result.p99, result.failedShare = f.latencies[count/2], f.latencies[count*99/100], float64(count-successCount)/float64(count)
	result.p999 = f.latencies[count*999/1000]
	result.datagramsPerLookup = float64(result.meanRate*len(up)) / float64(f.lookupRate)
	result.directReadsPerLookup = float64(f.sumCounter(quorumread.CountRelayFallbacks)-fallbackCount) / float64(count)
	return result
}

func (s *modelServer) drawStall() {
	if f := s.fleet; f.meanStall != 0 && f.now >= s.nextStallAt {
		s.tickAt = max(s.tickAt, f.now.Add(time.Duration(f.random.ExpFloat64()*float64(f.meanStall))))
		s.nextStallAt = s.tickAt.Add(time.Duration(f.random.ExpFloat64() * 20 * float64(f.meanStall)))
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

// runIteration follows ReadLoop.runIteration.
func (s *modelServer) runIteration(meanLookupGap float64) {
	f := s.fleet
	for ; len(s.inbox) > 0 && s.inbox[0].readyAt <= f.now; s.inbox = s.inbox[1:] {
		s.handleDatagram(s.inbox[0])
	}
	for ; s.nextLookupAt <= f.now; s.nextLookupAt = s.nextLookupAt.Add(time.Duration(f.random.ExpFloat64() * meanLookupGap)) {
		s.startLookup()
	}
	if s.load.update(f.now) {
		var policy quorumread.RelayPolicy
		view := fleetView{serverCount: len(f.servers), grid: f.grid, frontEndID: uint32(s.id), queueingDelay: s.reader.GetQueueingDelay()}
		if !s.lacksDomain {
			view.domain = &s.domain
		}
		view.inferDomain(s.reader, f.now)
		s.tick, policy = chooseSchedule(&s.load, view)
		if f.lacksCombiners {
			policy.Combine = quorumread.CombinePolicy{}
		}
		s.reader.SetRelayPolicy(policy)
	}
	s.reader.Tick(f.now)
	s.reader.Flush(f.now)
	s.tickAt = f.now.Add(s.tick)
	for s.outboxByServer[s.id] != nil {
		local := s.outboxByServer[s.id]
		s.outboxByServer[s.id] = nil
		s.handleDatagram(local)
		s.reader.Flush(f.now)
	}
	for _, d := range s.outbox {
		s.outboxByServer[d.to.id] = nil
		if s.useLink() && f.isConnected(s, d.to) && (f.lossRate == 0 || f.random.Float64() >= f.lossRate) {
			distance := time.Duration(f.sites[s.domain][d.to.domain]) * time.Millisecond / 2
			arrivals := f.getInFlight(s.linkFreeAt.Add(modelOneWayDelay + distance))
			*arrivals = append(*arrivals, d)
		}
	}
	s.outbox = s.outbox[:0]
}

func (s *modelServer) handleDatagram(d *modelDatagram) {
	for i := range d.responses {
		s.reader.HandleResponse(s.fleet.now, d.from.id, &d.responses[i])
	}
	for i := range d.requests {
		request := &d.requests[i]
		if d.from != s {
			s.load.itemCount++
		}
		valueSize := uint64(s.fleet.getValueSize(request.Key))
		if !request.Operation.IsRelayed() {
			response := quorumread.Response{ID: request.ID, SentAt: request.SentAt}
			if request.Operation == quorumread.OperationRead && s.fleet.hasSibling(request.Key) {
				response.Record = kv.Record{Kind: kv.Full, Version: 1, Data: erasure.Seal(request.Key, 1, []byte{byte(kv.TagHinted), 1, 0})}
			}
			s.Respond(valueSize/kv.DataFragments<<32|uint64(d.from.id), &response)
		} else if !s.reader.StartRelay(s.fleet.now, valueSize<<32|uint64(d.from.id), request) {
			s.Respond(uint64(d.from.id), &quorumread.Response{ID: request.ID, SentAt: request.SentAt, Status: quorumread.StatusUnavailable})
		}
	}
	s.fleet.free = append(s.fleet.free, d)
}

// getDatagram returns a datagram with room for an item that has dataSize bytes of data.
func (s *modelServer) getDatagram(to kv.ServerID, dataSize int) *modelDatagram {
	size := modelItemSize + dataSize
	if f := s.fleet; s.outboxByServer[to] == nil || to != s.id && s.outboxByServer[to].size+size > f.payloadLimit {
		if len(f.free) == 0 {
			f.free = append(f.free, &modelDatagram{})
		}
		d := f.free[len(f.free)-1]
		*d = modelDatagram{from: s, to: f.servers[to-1], requests: d.requests[:0], responses: d.responses[:0]}
		f.free, s.outboxByServer[to] = f.free[:len(f.free)-1], d
		if to != s.id {
			s.outbox = append(s.outbox, d)
		}
	}
	s.outboxByServer[to].size += size
	return s.outboxByServer[to]
}

func (s *modelServer) Send(server kv.ServerID, request *quorumread.Request) {
	d := s.getDatagram(server, 0)
	d.requests = append(d.requests, *request)
}

// getValueSize returns the size that the value of key would have in a real zone.
func (f *modelFleet) getValueSize(key kv.Key) int {
	switch {
	case !f.isRegistry:
		return modelPlainSize
	case key[0] == modelPageZone:
		return modelPageSize
	}
	return modelDelegationSize
}

// Respond takes the size of the response's data from the high half of requester.
func (s *modelServer) Respond(requester uint64, response *quorumread.Response) {
	dataSize := int(requester >> 32)
	if response.Status != quorumread.StatusOK {
		dataSize = 0
	}
	d := s.getDatagram(kv.ServerID(requester), dataSize)
	d.responses = append(d.responses, *response)
}

func (s *modelServer) startLookup() {
	f := s.fleet
	if s.reader.GetWindowFill() >= 1 {
		f.latencies = append(f.latencies, failedLatency)
		return
	}
	name, token := f.drawName(f.random), 2*uint64(len(f.lookups))
	keys := []kv.Key{makeModelKey(name)}
	if f.isRegistry && name%10 != 0 && (f.pageHitShare == 0 || f.random.Float64() >= f.pageHitShare) {
		if keys = append(keys, makeModelKey(modelNameCount+name)); f.hasLocalPages {
			copy(keys[1][:8], keys[0][:])
		}
		keys[1][0] = modelPageZone
	}
	f.lookups = append(f.lookups, modelLookup{arrivedAt: s.nextLookupAt, pendingCount: len(keys), needsSibling: f.hasSibling(keys[0])})
	if name < f.knownHintCount {
		s.DeliverHint(token, nil)
	}
	for index, key := range keys {
		s.startRead(key, token+uint64(index))
	}
}

func (s *modelServer) startRead(key kv.Key, token uint64) {
	start := s.reader.Start
	if token%2 == 0 && s.fleet.lookups[token/2].needsSibling {
		start = s.reader.StartWithHint
	}
	s.load.countRead()
	if !start(s.fleet.now, key, token) {
		s.Complete(token, &Result{Err: kv.ErrOverloaded})
	}
}

func (s *modelServer) Complete(token uint64, result *Result) {
	if token%2 == 0 {
		s.DeliverHint(token, nil)
	}
	f, lookup := s.fleet, &s.fleet.lookups[token/2]
	lookup.hasFailed = lookup.hasFailed || result.Err != nil
	lookup.pendingCount--
	switch {
	case lookup.pendingCount > 0:
	case lookup.hasFailed:
		f.latencies = append(f.latencies, failedLatency)
	default:
		f.latencies = append(f.latencies, f.now.Sub(lookup.arrivedAt))
	}
}

func (s *modelServer) DeliverHint(token uint64, _ []byte) {
	if lookup := &s.fleet.lookups[token/2]; lookup.needsSibling {
		lookup.needsSibling = false
		lookup.pendingCount++
		s.startRead(makeModelKey(2*modelNameCount+s.fleet.random.IntN(modelProviderCount)), token+1)
	}
}

func (s *modelServer) ReportCorruption(kv.ShardID, kv.Key, kv.ServerID) {}

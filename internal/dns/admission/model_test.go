package admission

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	shardCount = 120
	// The model is a tenth of a real worker, so that a run is quick.
	lookupTime, refusalTime  = 100 * time.Microsecond, 4 * time.Microsecond
	capacity                 = float64(time.Second / lookupTime)
	queueCapacity, batchSize = 2500, 16
	absentZone               = kv.ZoneID(2)
)

// zoneSet excludes the keys of absentZone.
type zoneSet struct{}

func (zoneSet) Excludes(key kv.Key) bool     { return key.Zone() == absentZone }
func (zoneSet) Add(kv.Key)                   {}
func (zoneSet) RequestRefresh(time.Duration) {}

func makeKey(zone kv.ZoneID, number int) kv.Key {
	return new(kv.HashSecret).MakeKey(zone, binary.BigEndian.AppendUint64(nil, uint64(number)))
}

func makeAddress(network int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(network >> 16), byte(network >> 8), byte(network), 1})
}

// stream is a Poisson process of queries. Its counts cover those that arrive after model.startCounting.
type stream struct {
	rate                       float64
	firstNetwork, networkCount int
	// isSkewed draws the networks from a Zipf distribution.
	isSkewed    bool
	absentShare float64
	// drawKey replaces the Zipf distribution of the existing names.
	drawKey func() kv.Key
	// isRandomBelow gives each existing name a random prefix. Otherwise half of them have one of a few common prefixes.
	isRandomBelow bool
	// isBelowDelegation makes the absent names those below a split delegation.
	isBelowDelegation bool
	// extraCost is the time of a lookup beyond lookupTime, as a multiple of it.
	extraCost int
	isExempt  bool

	nextAt                 time.Duration
	sentCount, timelyCount float64
	verdictCounts          [VerdictCount]int
}

func (s *stream) getTimelyShare() float64 { return s.timelyCount / s.sentCount }

type arrival struct {
	stream *stream
	client netip.Addr
	at     time.Duration
}

// model is one worker with one queue, in virtual time.
type model struct {
	random            *rand.Rand
	gate              *Gate
	streams           []*stream
	queue             []arrival
	now, countedSince time.Duration
	// backlogStart is 0 if the last batch emptied the queue.
	backlogStart time.Duration
	stallFilter  StallFilter
	// timelyCount counts the timely answers that were sent since countedSince.
	timelyCount float64
	// sampling and established are the content of the socket filter.
	sampling    Sampling
	established map[Source]bool
	// isNarrow puts the existing names in a narrow zone.
	isNarrow bool
}

func newModel(seed uint64) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 1))}
	m.restart()
	return m
}

// restart loses the history.
func (m *model) restart() {
	m.gate = NewPolicy(Options{ShardCount: shardCount, HashSeed: m.random.Uint64(), Names: zoneSet{}}).NewGate()
}

// drawBetween draws from a log-uniform distribution.
func (m *model) drawBetween(low, high float64) float64 {
	return low * math.Pow(high/low, m.random.Float64())
}

func (m *model) addStream(added stream) *stream {
	added.nextAt = m.now
	m.streams = append(m.streams, &added)
	return &added
}

func (m *model) startCounting() {
	m.countedSince, m.timelyCount = m.now, 0
	for _, s := range m.streams {
		s.sentCount, s.timelyCount, s.verdictCounts = 0, 0, [VerdictCount]int{}
	}
}

// receive queues the arrivals up to now, and returns the time of the next one.
func (m *model) receive() time.Duration {
	for {
		next := m.streams[0]
		for _, s := range m.streams {
			if s.nextAt < next.nextAt {
				next = s
			}
		}
		if next.nextAt > m.now {
			return next.nextAt
		}
		if client := m.drawClient(next); len(m.queue) < queueCapacity && (next.isExempt || m.passesFilter(client)) {
			m.queue = append(m.queue, arrival{next, client, next.nextAt})
		} else {
			next.sentCount++
		}
		next.nextAt += time.Duration(m.random.ExpFloat64() / next.rate * float64(time.Second))
	}
}

// run first ends the batch of any queries that the test has given to the gate.
func (m *model) run(duration time.Duration) {
	m.updateSampling(Queue{})
	for end := m.now + duration; m.now < end; {
		nextAt := m.receive()
		if len(m.queue) == 0 {
			m.now, m.backlogStart = nextAt, 0
			continue
		}
		batch, queue := m.queue[:min(len(m.queue), batchSize)], Queue{}
		m.queue = m.queue[len(batch):]
		if len(batch) == batchSize {
			m.backlogStart = cmp.Or(m.backlogStart, m.now)
			queue = Queue{Delay: m.now - batch[batchSize-1].at, Fill: float64(len(m.queue)) / queueCapacity}
		} else {
			m.backlogStart = 0
		}
		queue = m.stallFilter.Apply(queue, m.now-cmp.Or(m.backlogStart, m.now), m.gate.policy)
		m.gate.StartBatch(queue, m.now)
		for _, query := range batch {
			m.handleQuery(query)
		}
		m.updateSampling(queue)
	}
}

func (m *model) updateSampling(queue Queue) {
	if sampling, hasChanged := m.gate.UpdateSampling(queue, m.now); hasChanged {
		m.sampling, m.established = maps.Clone(sampling), map[Source]bool{}
		for source := range m.gate.policy.state.VisitEstablishedNetworks {
			m.established[source] = true
		}
	}
}

func (m *model) passesFilter(client netip.Addr) bool {
	source := m.gate.policy.state.hashNetwork(client)
	if m.sampling[source] == 0 && !m.established[source] {
		source = NewNetworks
	}
	return m.sampling[source] == 0 || m.random.IntN(1<<m.sampling[source]) == 0
}

func (m *model) drawClient(s *stream) netip.Addr {
	network := m.random.IntN(s.networkCount)
	if s.isSkewed {
		network = int(m.drawBetween(1, float64(s.networkCount+1))) - 1
	}
	return makeAddress(s.firstNetwork + network)
}

func (m *model) drawQuery(s *stream, client netip.Addr) *Query {
	query := &Query{Client: client, IsExempt: s.isExempt}
	switch {
	case m.random.Float64() < s.absentShare:
		query.Key = makeKey(absentZone, m.random.Int())
	case s.drawKey != nil:
		query.Key = s.drawKey()
	case m.isNarrow:
		query.Key, query.IsNarrow = new(kv.HashSecret).MakeNarrowKey(1, binary.AppendUvarint(nil, uint64(m.drawBetween(1, 1e6)))), true
	default:
		query.Key = makeKey(1, int(m.drawBetween(1, 1e6)))
	}
	if s.isRandomBelow {
		query.Prefix = binary.BigEndian.AppendUint64(nil, m.random.Uint64())
	} else if m.random.IntN(2) == 0 {
		query.Prefix = []byte{byte(m.drawBetween(1, 8))}
	}
	if s.isBelowDelegation {
		query.Prefix, query.SplitPointPrefix = nil, slices.Concat(query.Prefix, []byte{1})
	}
	return query
}

func (m *model) handleQuery(arrived arrival) {
	s, query := arrived.stream, m.drawQuery(arrived.stream, arrived.client)
	verdict, ticket := m.gate.Admit(query)
	if verdict == Admit {
		m.now += lookupTime * time.Duration(1+s.extraCost)
		m.gate.RecordAnswer(query.Key, ticket, false, s.extraCost*bytesPerLookup)
	} else {
		m.now += refusalTime
	}
	isTimely := verdict == Admit && m.now-arrived.at < 200*time.Millisecond
	if isTimely {
		m.timelyCount++
	}
	if arrived.at < m.countedSince {
		return
	}
	s.verdictCounts[verdict]++
	s.sentCount++
	if isTimely {
		s.timelyCount++
	}
}

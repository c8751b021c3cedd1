package link

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	step, tick             = 500 * time.Microsecond, 2 * time.Millisecond
	frameSize              = 1400
	requestSize, replySize = 24, 220
	timeout                = time.Second
	// A caller admits no read while its flow's requests wait for maxRequestWait.
	maxRequestWait = 100 * time.Millisecond
	failedLatency  = time.Hour
)

type packet struct {
	from, to kv.ServerID
	frame    []byte
}

// node replies to every request. Its interface passes packetRate frames a second, in both directions together, and queues for maxQueueTime.
type node struct {
	network    *network
	id         kv.ServerID
	endpoint   *Endpoint
	packetRate int
	freeAt     time.Duration
	inbox      []packet
	// tick is the time between two iterations of its loop.
	tick, tickAt time.Duration
	requestCount int
}

// operation is a read, or one message without a reply.
type operation struct {
	startedAt, latency time.Duration
	flow               uint32
}

// network runs endpoints in virtual time.
type network struct {
	t                       *testing.T
	random                  *rand.Rand
	now                     time.Duration
	roundTrip, maxQueueTime time.Duration
	lossRate                float64
	// cut lists the pairs of a sender and a receiver whose frames are lost.
	cut   map[[2]kv.ServerID]bool
	nodes []*node
	// arriving and arrived hold packets by their step, before and after the interface of the receiver.
	arriving, arrived map[time.Duration][]packet
	operations        []operation
}

func newNetwork(t *testing.T, nodeCount int) *network {
	n := &network{
		t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Minute, roundTrip: 2 * step, maxQueueTime: 300 * time.Millisecond,
		cut: map[[2]kv.ServerID]bool{}, arriving: map[time.Duration][]packet{}, arrived: map[time.Duration][]packet{},
	}
	for id := range kv.ServerID(nodeCount) {
		added := &node{network: n, id: id, packetRate: 1_000_000, tick: tick, tickAt: n.now + time.Duration(id%4)*step}
		added.id++
		added.restart()
		n.nodes = append(n.nodes, added)
	}
	return n
}

func (s *node) restart() {
	s.endpoint = NewEndpoint(Config{Self: s.id, Session: s.network.random.Uint32() | 1, FrameSize: frameSize, Output: s})
}

func (s *node) useInterface() bool {
	if s.freeAt-s.network.now > s.network.maxQueueTime {
		return false
	}
	s.freeAt = max(s.freeAt, s.network.now) + time.Second/time.Duration(s.packetRate)
	return true
}

func (s *node) Transmit(to kv.ServerID, frame []byte) {
	n := s.network
	if len(frame) > frameSize {
		n.t.Fatalf("frame size = %d, expected at most %d", len(frame), frameSize)
	}
	if s.useInterface() && !n.cut[[2]kv.ServerID{s.id, to}] && n.random.Float64() >= n.lossRate {
		at := (s.freeAt + n.roundTrip/2) / step
		n.arriving[at] = append(n.arriving[at], packet{s.id, to, bytes.Clone(frame)})
	}
}

func (s *node) Deliver(origin kv.ServerID, message Message) {
	n, index := s.network, binary.BigEndian.Uint64(message.Payload)
	if message.Priority == Request {
		s.requestCount++
		s.endpoint.Send(n.now, origin, Message{Reply, message.Flow, message.Deadline, makePayload(index, replySize)})
	} else if o := &n.operations[index]; n.now-o.startedAt <= timeout {
		o.latency = min(o.latency, n.now-o.startedAt)
	}
}

func (s *node) FindDetour(destination kv.ServerID) (kv.ServerID, bool) {
	for _, other := range s.network.nodes {
		if other != s && other.id != destination && !s.endpoint.IsSilent(other.id) {
			return other.id, true
		}
	}
	return 0, false
}

func makePayload(index uint64, size int) []byte {
	payload := make([]byte, size)
	binary.BigEndian.PutUint64(payload, index)
	return payload
}

// load is a Poisson stream of operations between two nodes.
type load struct {
	from, to kv.ServerID
	rate     float64
	priority Priority
	flow     uint32
	nextAt   time.Duration
}

func (n *network) startOperation(l *load) {
	s, index, size := n.nodes[l.from-1], uint64(len(n.operations)), requestSize
	n.operations = append(n.operations, operation{l.nextAt, failedLatency, l.flow})
	if l.priority == Bulk {
		size = replySize
	}
	if l.priority != Request || s.endpoint.GetRequestWait(n.now, l.to, l.flow) < maxRequestWait {
		s.endpoint.Send(n.now, l.to, Message{l.priority, l.flow, n.now + timeout, makePayload(index, size)})
	}
}

// run returns the indexes of the first operation that it has started, and of the one after the last.
func (n *network) run(duration time.Duration, loads ...load) (span [2]int) {
	span[0] = len(n.operations)
	for i := range loads {
		loads[i].nextAt = n.now
	}
	for end := n.now + duration; n.now < end; n.now += step {
		for _, p := range n.arriving[n.now/step] {
			if s := n.nodes[p.to-1]; s.useInterface() {
				n.arrived[s.freeAt/step] = append(n.arrived[s.freeAt/step], p)
			}
		}
		for _, p := range n.arrived[n.now/step] {
			n.nodes[p.to-1].inbox = append(n.nodes[p.to-1].inbox, p)
		}
		delete(n.arriving, n.now/step)
		delete(n.arrived, n.now/step)
		for i := range loads {
			for l := &loads[i]; l.nextAt <= n.now; l.nextAt += time.Duration(n.random.ExpFloat64() / l.rate * float64(time.Second)) {
				n.startOperation(l)
			}
		}
		for _, s := range n.nodes {
			if n.now >= s.tickAt {
				s.runIteration()
			}
		}
	}
	span[1] = len(n.operations)
	return span
}

func (s *node) runIteration() {
	n := s.network
	for _, p := range s.inbox {
		require.NoError(n.t, s.endpoint.Receive(n.now, p.from, p.frame))
	}
	s.endpoint.Flush(n.now)
	s.inbox, s.tickAt = s.inbox[:0], n.now+s.tick
}

// result describes operations. A failed one has failedLatency.
type result struct {
	count, successCount       int
	p99, successP99, maxDelay time.Duration
}

func (n *network) summarize(span [2]int, flow uint32) (r result) {
	var latencies []time.Duration
	for _, o := range n.operations[span[0]:span[1]] {
		if o.flow == flow {
			latencies = append(latencies, o.latency)
		}
	}
	slices.Sort(latencies)
	r.count = len(latencies)
	r.successCount, _ = slices.BinarySearch(latencies, failedLatency)
	r.p99, r.successP99, r.maxDelay = latencies[r.count*99/100], latencies[r.successCount*99/100], latencies[r.count-1]
	n.t.Logf("flow %d: %+v", flow, r)
	return r
}

// makeMesh returns reads from every node to every other, at rate for each node.
func (n *network) makeMesh(rate float64) (loads []load) {
	for _, from := range n.nodes {
		for _, to := range n.nodes {
			if from != to {
				loads = append(loads, load{from: from.id, to: to.id, rate: rate / float64(len(n.nodes)-1), priority: Request})
			}
		}
	}
	return loads
}

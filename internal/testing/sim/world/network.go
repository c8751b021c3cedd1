package world

import (
	"encoding/binary"
	"time"
)

// Node is a network address: a server's ID, or a number between those of the core and of the cells for a front end.
type Node int

// MaxNodeCount bounds the number of servers and front ends.
const MaxNodeCount = 32

// Conditions describes the treatment of every message. Independent delays reorder messages.
type Conditions struct {
	// Delay is the longest ordinary delay; the shortest is a tenth of it.
	Delay time.Duration
	// The probabilities that a message is lost, duplicated, and delayed by up to LongDelay.
	LossRate, DuplicationRate, LongDelayRate float64
	LongDelay                                time.Duration
}

// LinkState says what happens to a message when it arrives over a directed link.
type LinkState uint8

const (
	// Connected delivers messages.
	Connected LinkState = iota
	// Disconnected drops messages, including those already in flight.
	Disconnected
	// Buffering keeps messages until the state changes.
	Buffering
)

type link struct {
	state    LinkState
	buffered []func()
}

// downlink passes the messages to one node in order. It is busy until idleAt.
type downlink struct {
	bytesPerSecond int
	idleAt         time.Duration
}

// Network carries messages between nodes.
type Network struct {
	Conditions Conditions

	world *World
	links [MaxNodeCount + 1][MaxNodeCount + 1]link
	// latencies is added to the delay of each directed link.
	latencies [MaxNodeCount + 1][MaxNodeCount + 1]time.Duration
	// downlinks holds the limits of LimitBandwidth.
	downlinks [MaxNodeCount + 1]downlink
}

// SetLink changes the link from one node to another. Buffered messages arrive under the new state.
func (n *Network) SetLink(from, to Node, state LinkState) {
	l := &n.links[from][to]
	for _, arrive := range l.buffered {
		n.world.After(0, arrive)
	}
	*l = link{state: state}
}

// SetRoundTrip adds half of roundTrip to the delay of each direction between two nodes.
func (n *Network) SetRoundTrip(a, b Node, roundTrip time.Duration) {
	n.latencies[a][b], n.latencies[b][a] = roundTrip/2, roundTrip/2
}

func (n *Network) getRoundTrip(a, b Node) time.Duration { return n.latencies[a][b] + n.latencies[b][a] }

// LimitBandwidth queues the messages to node, without any loss. A bytesPerSecond of 0 ends the limit.
func (n *Network) LimitBandwidth(node Node, bytesPerSecond int) {
	n.downlinks[node] = downlink{bytesPerSecond: bytesPerSecond}
}

// Heal connects every link.
func (n *Network) Heal() {
	for from := range n.links {
		for to := range n.links[from] {
			n.SetLink(Node(from), Node(to), Connected)
		}
	}
}

// send calls deliver once for each copy of the message that arrives. content enters the digest.
func (n *Network) send(from, to Node, content []byte, deliver func()) {
	w, c := n.world, &n.Conditions
	if w.DrawChance(c.LossRate) {
		return
	}
	var arrive func()
	arrive = func() {
		switch l := &n.links[from][to]; l.state {
		case Connected:
			var header [10]byte
			_, _ = w.digest.Write(append(binary.LittleEndian.AppendUint64(header[:0], uint64(w.Now())), byte(from), byte(to)))
			_, _ = w.digest.Write(content)
			deliver()
		case Buffering:
			l.buffered = append(l.buffered, arrive)
		case Disconnected:
		}
	}
	latency := n.latencies[from][to]
	if d := &n.downlinks[to]; d.bytesPerSecond > 0 {
		d.idleAt = max(d.idleAt, w.Now()) + time.Duration(len(content))*time.Second/time.Duration(d.bytesPerSecond)
		latency += d.idleAt - w.Now()
	}
	w.After(latency+n.drawDelay(), arrive)
	if w.DrawChance(c.DuplicationRate) {
		w.After(latency+n.drawDelay(), arrive)
	}
}

func (n *Network) drawDelay() time.Duration {
	w, c := n.world, &n.Conditions
	if w.DrawChance(c.LongDelayRate) {
		return w.DrawDuration(w.DrawDuration(c.LongDelay))
	}
	return c.Delay/10 + w.DrawDuration(c.Delay*9/10)
}

package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// A frame holds six replies, and a request frame serves about 45 reads, so one read costs its sender and its receiver 0.19 frames each.
const framesPerRead = 0.19

func makeReads(rate float64) load { return load{from: 1, to: 2, rate: rate, priority: Request} }

func TestDistanceIsNotCongestion(t *testing.T) {
	for _, earlier := range []time.Duration{0, time.Millisecond, 100 * time.Millisecond} {
		n := newNetwork(t, 2)
		if earlier != 0 {
			n.roundTrip = earlier
			n.run(time.Second, makeReads(20_000))
		}
		n.roundTrip = 300 * time.Millisecond
		span := n.run(3*time.Second, makeReads(20_000))
		n.run(timeout)
		require.Less(t, n.summarize(span, 0).p99, n.roundTrip+120*time.Millisecond, "after a round trip of %v", earlier)
		require.True(t, n.nodes[0].endpoint.IsIdle() && n.nodes[1].endpoint.IsIdle())
	}
}

func TestLostFramesAreRepeatedOnTheirLink(t *testing.T) {
	n := newNetwork(t, 2)
	n.lossRate = 0.1
	for _, rate := range []float64{200, 20_000} {
		span := n.run(3*time.Second, makeReads(rate))
		n.run(timeout)
		actual := n.summarize(span, 0)
		require.Equal(t, actual.count, actual.successCount)
		require.Less(t, actual.p99, 50*time.Millisecond)
	}
}

func TestOverloadedInterfacesKeepTheirGoodputAndRecover(t *testing.T) {
	const nodeCount, packetRate, capacity = 8, 1000, 1000 / framesPerRead / 2
	// A small buffer goes on losing frames at half of the capacity, because the links return to one frame in each tick.
	for maxQueueTime, maxP99 := range map[time.Duration]time.Duration{20 * time.Millisecond: 250 * time.Millisecond, 300 * time.Millisecond: 60 * time.Millisecond} {
		for _, factor := range []float64{2, 10} {
			n := newNetwork(t, nodeCount)
			n.maxQueueTime = maxQueueTime
			for _, s := range n.nodes {
				s.packetRate = packetRate
			}
			n.run(time.Second, n.makeMesh(factor*capacity)...)
			overload := n.run(3*time.Second, n.makeMesh(factor*capacity)...)
			n.run(time.Second, n.makeMesh(0.5*capacity)...)
			after := n.run(time.Second, n.makeMesh(0.5*capacity)...)
			n.run(timeout)
			goodput := float64(n.summarize(overload, 0).successCount) / 3 / nodeCount / capacity
			t.Logf("queue %v, load %v: goodput %.2f, %+v", maxQueueTime, factor, goodput, n.nodes[0].endpoint.Counters)
			require.Greater(t, goodput, 0.7)
			require.Less(t, n.summarize(after, 0).p99, maxP99)
		}
	}
}

func TestFloodedFlowLeavesTheOtherFlowsAndPriorities(t *testing.T) {
	const otherFlow, urgentFlow, bulkFlow = 1, 2, 3
	n := newNetwork(t, 2)
	n.nodes[1].packetRate = 2000
	loads := []load{
		makeReads(50_000), {from: 1, to: 2, rate: 500, priority: Request, flow: otherFlow},
		{from: 2, to: 1, rate: 500, priority: Urgent, flow: urgentFlow}, {from: 2, to: 1, rate: 500, priority: Bulk, flow: bulkFlow},
	}
	n.run(2*time.Second, loads...)
	span := n.run(3*time.Second, loads...)
	n.run(timeout)
	n.summarize(span, 0)
	require.Less(t, n.summarize(span, urgentFlow).p99, 200*time.Millisecond)
	require.Less(t, n.summarize(span, bulkFlow).p99, 200*time.Millisecond)
	require.Less(t, n.summarize(span, otherFlow).p99, 200*time.Millisecond)
}

func TestSlowServerGetsEachRequestOnceAndDelaysNoOther(t *testing.T) {
	n := newNetwork(t, 3)
	loads := []load{makeReads(5000), {from: 1, to: 3, rate: 5000, priority: Request, flow: 1}}
	n.run(time.Second, loads...)
	slow := n.nodes[1]
	slow.tick, slow.requestCount = 60*time.Millisecond, 0
	span := n.run(3*time.Second, loads...)
	n.run(timeout)
	actual := n.summarize(span, 0)
	require.Less(t, actual.p99, 3*slow.tick)
	require.Less(t, slow.requestCount, actual.count*105/100)
	require.Less(t, n.summarize(span, 1).p99, 10*time.Millisecond)
}

func TestMessagesGoAroundASilentLinkUntilItReturns(t *testing.T) {
	for _, cut := range []map[[2]kv.ServerID]bool{{{1, 2}: true}, {{2, 1}: true}, {{1, 2}: true, {2, 1}: true}} {
		n := newNetwork(t, 3)
		n.run(time.Second, makeReads(2000))
		n.cut = cut
		span := n.run(2*time.Second, makeReads(2000))
		n.cut = nil
		n.run(2*maxProbeTimeout, makeReads(2000))
		require.Less(t, n.summarize(span, 0).maxDelay, 500*time.Millisecond)
		counters := &n.nodes[0].endpoint.Counters
		detouredCount := counters.DetouredCount
		n.run(time.Second, makeReads(2000))
		require.Equal(t, detouredCount, counters.DetouredCount)
	}
}

func TestMessagesForADeadServerExpire(t *testing.T) {
	n := newNetwork(t, 2)
	n.run(time.Second, makeReads(2000))
	n.cut[[2]kv.ServerID{1, 2}] = true
	n.run(5*time.Second, makeReads(2000))
	sender, receiver := n.nodes[0].endpoint, n.nodes[1]
	frameCount, requestCount := sender.Counters.FrameCount, receiver.requestCount
	n.run(3 * time.Second)
	require.LessOrEqual(t, sender.Counters.FrameCount-frameCount, uint64(3), "probes in 3 s")
	n.cut = nil
	n.run(2 * maxProbeTimeout)
	require.Equal(t, requestCount, receiver.requestCount)
	require.True(t, sender.IsIdle())
}

func TestRestartedServersLoseNoLaterMessage(t *testing.T) {
	n := newNetwork(t, 2)
	for _, s := range n.nodes {
		n.run(time.Second, makeReads(2000))
		s.restart()
		span := n.run(time.Second, makeReads(2000))
		n.run(timeout)
		require.Less(t, n.summarize(span, 0).maxDelay, 20*time.Millisecond)
	}
}

func TestOneFlowCannotFillAQueue(t *testing.T) {
	e := newNetwork(t, 1).nodes[0].endpoint
	message := Message{Priority: Bulk, Deadline: time.Hour, Payload: make([]byte, e.GetMaxPayloadSize())}
	count := 0
	for ; e.Send(1, 2, message); count++ {
		require.Less(t, count*len(message.Payload), maxQueueSize)
	}
	message.Flow = 1
	require.True(t, e.Send(1, 2, message))
}

type discardingOutput struct{}

func (discardingOutput) Transmit(kv.ServerID, []byte)               {}
func (discardingOutput) Deliver(kv.ServerID, Message)               {}
func (discardingOutput) FindDetour(kv.ServerID) (kv.ServerID, bool) { return 0, false }

func FuzzReceive(f *testing.F) {
	items := []item{{Message: Message{Reply, 3, time.Second, []byte("value")}, origin: 2, destination: 3}}
	f.Add(appendFrame(nil, &header{session: 5, number: 70, acknowledgement: acknowledgement{session: 1, newest: 1}}, items, 0))
	f.Fuzz(func(t *testing.T, frame []byte) {
		e := NewEndpoint(Config{Self: 1, Session: 1, FrameSize: frameSize, Output: discardingOutput{}})
		e.Send(1, 2, Message{Deadline: time.Second})
		e.Flush(1)
		if e.Receive(2, 2, frame) != nil {
			return
		}
		e.Flush(time.Second)
		expectedHeader, expectedItems, _ := decodeFrame(frame, 0)
		actualHeader, actualItems, err := decodeFrame(appendFrame(nil, &expectedHeader, expectedItems, 0), 0)
		require.NoError(t, err)
		require.Equal(t, expectedHeader, actualHeader)
		require.Len(t, actualItems, len(expectedItems))
	})
}

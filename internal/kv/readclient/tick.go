package readclient

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

const (
	// rateInterval is the period over which a loop counts its work, and rateAveragingPeriod smooths the counts.
	rateInterval        = 16 * time.Millisecond
	rateAveragingPeriod = 4 * rateInterval

	// maxIntervalItemCount ends an interval early, so that a sudden load is not read directly for a whole one.
	maxIntervalItemCount = 128
	// maxRateExcess bounds the average by the latest count. After a burst, the average alone would keep a loop ticking for 300 ms.
	maxRateExcess = 4

	// A loop reports its lateness from minBusyRate items a second, averaged over sustainedPeriod. The polls of the sequencer stay below
	// that, although each of them makes the loop tick. Background work would otherwise yield in a cluster without lookups.
	minBusyRate     = 6000
	sustainedPeriod = 500 * time.Millisecond

	// A loop ticks once a tick would hold minTickItemCount items, and so saves wake-ups.
	minTickItemCount = 2
	// tickPerRate lengthens the tick with the load, so that latency rises gradually. On an idle machine the
	// first tick, of 0.7 ms, is at 2,900 items a second.
	tickPerRate = 240 * time.Nanosecond
	// maxTick bounds the added latency. A relayed lookup waits for five ticks of three servers, half a tick each.
	maxTick = 2 * time.Millisecond
	// timePerDatagram sets the time between two datagrams to one server, as a multiple of the number of servers
	// that a loop talks to. A loop then sends, and receives, about 16,000 datagrams a second at most, unless they are full.
	timePerDatagram = 64 * time.Microsecond

	// A loop that wakes late shares its processors with other work, much of which its own datagrams cause. Its tick
	// grows by latenessFactor times the mean lateness, up to maxTickGrowth times the longest tick of an idle machine.
	latenessFactor = 2
	maxTickGrowth  = 4
	// The tick also grows with the network's queueing delay. That includes a tick at each end of a round trip, so with
	// fewer than ticksPerQueueingDelay, long ticks would sustain themselves.
	ticksPerQueueingDelay = 3

	// A loop passes every read through a combiner if that saves minSavedRate datagrams a second, which justifies the latency of
	// the hop, and one for every readsPerSavedDatagram reads, which justifies its CPU time.
	minSavedRate          = 2000
	readsPerSavedDatagram = 4
	// retryInterval is quorumread.RelayPolicy.RetryInterval.
	retryInterval = time.Millisecond

	// minRelayServerCount is the fleet size from which a failure domain and the partners are together under
	// half of the fleet, so that a relay saves more datagrams than its hop adds.
	minRelayServerCount = 20
	// A cell of up to maxDirectCellSize servers reads directly, which halves the hops and the bytes (journal/cell-reads.md). A server then sends one
	// datagram in each tick to each server of three domains, or one in timePerCellDatagram. A direct lookup waits for its own tick and for those of its members.
	maxDirectCellSize   = 60
	timePerCellDatagram = 200 * time.Microsecond
	maxCellTick         = 2 * maxTick
	// minPollInterval bounds the wake-ups between the ticks of a cell, which take about 20 µs each (journal/cell-ticks.md).
	minPollInterval = time.Millisecond
	// groupBudgetRate is the rate of datagrams that a server may get from all front ends together before its group is
	// hot. combinedRate bounds what a combiner gets from its front ends, and what a relay gets from its combiners.
	groupBudgetRate = 4000
	combinedRate    = 3000
)

// loadMeter measures a loop's rate of items: the lookups that it starts and the requests that it serves.
type loadMeter struct {
	intervalStart quorumread.MonotonicTime
	// itemCount counts the items since intervalStart; rate is a moving average per second before it.
	itemCount, rate int
	// readCount and readRate are the same for the lookups alone.
	readCount, readRate int
	// sustainedRate is rate over sustainedPeriod.
	sustainedRate int
	// lateness is a moving average of the time by which a wake-up follows its tick or its datagram.
	lateness time.Duration
}

func (m *loadMeter) countRead() {
	m.itemCount++
	m.readCount++
}

func (m *loadMeter) recordLateness(lateness time.Duration) {
	// The cap keeps one stall from lengthening the ticks that follow it.
	m.lateness += (min(max(lateness, 0), 2*maxTickGrowth*maxTick) - m.lateness) / 16
}

// update returns true if the rate has been measured again.
func (m *loadMeter) update(now quorumread.MonotonicTime) bool {
	elapsed := now.Sub(m.intervalStart)
	if elapsed < rateInterval && (m.itemCount < maxIntervalItemCount || elapsed <= 0) {
		return false
	}
	m.rate, m.readRate = averageRate(m.rate, m.itemCount, elapsed), averageRate(m.readRate, m.readCount, elapsed)
	m.sustainedRate += (m.itemCount*int(time.Second)/int(elapsed) - m.sustainedRate) * int(min(elapsed, sustainedPeriod)) / int(sustainedPeriod)
	m.intervalStart, m.itemCount, m.readCount = now, 0, 0
	return true
}

func (m *loadMeter) isBusy() bool { return m.sustainedRate >= minBusyRate }

// averageRate adds an interval with count events to rate. It weighs more the longer it is, so that the rate is low again after a pause.
func averageRate(rate, count int, elapsed time.Duration) int {
	sample := count * int(time.Second) / int(elapsed)
	return min(rate+(sample-rate)*int(min(elapsed, rateAveragingPeriod))/int(rateAveragingPeriod), maxRateExcess*sample)
}

func (l *ReadLoop) publishLateness() {
	if l.tick != 0 && l.load.isBusy() {
		l.client.lateness.Store(int64(l.load.lateness))
		l.client.latenessAt.Store(time.Now().UnixNano())
	}
}

// GetLateness returns the mean time that the lookups of a busy process have lately waited for a processor, or 0 under light load.
func (c *Client) GetLateness() time.Duration {
	if time.Since(time.Unix(0, c.latenessAt.Load())).Abs() > rateAveragingPeriod {
		return 0
	}
	return time.Duration(c.lateness.Load())
}

// fleetView is what a loop knows of the fleet and of its own position in it.
type fleetView struct {
	serverCount int
	grid        *quorumread.Grid
	// domain is nil if it is unknown.
	domain     *kv.Slot
	frontEndID uint32
	// queueingDelay is the result of quorumread.Reader.GetQueueingDelay.
	queueingDelay time.Duration
	// isDomainInferred says that domain is not configured. Only the reads of hot groups are then passed on.
	isDomainInferred bool
	// isCell says that the fleet is this process's cell, which has no grid.
	isCell bool
}

// inferDomain takes a domain at the site of reader if none is configured. A combiner at another site would add a wide-area round trip.
func (v *fleetView) inferDomain(reader *quorumread.Reader, now quorumread.MonotonicTime) {
	if v.domain != nil || v.serverCount < minRelayServerCount {
		return
	}
	if domain, isFound := reader.FindNearDomain(now, kv.Slot(v.frontEndID%kv.GroupSize)); isFound {
		v.domain, v.isDomainInferred = new(domain), true
	}
}

// chooseSchedule is the one rule that trades latency for datagrams and wake-ups.
//
// Under light load tick is 0: the loop wakes for each datagram and reads directly, which is fastest. Otherwise
// it wakes once per tick, and sends at most one datagram to each server unless that is full. In a large fleet it
// then also relays, if its domain is known. In a very large one a busy loop sends only to its row and its column.
// The reads of hot groups are combined at any load.
func chooseSchedule(load *loadMeter, fleet fleetView) (tick time.Duration, policy quorumread.RelayPolicy) {
	domainSize := fleet.serverCount / kv.GroupSize
	if fleet.isCell && fleet.domain != nil && fleet.serverCount <= maxDirectCellSize {
		limit := min(time.Duration(kv.Quorum*domainSize-1)*timePerCellDatagram, maxCellTick)
		return load.chooseTick(limit, fleet.queueingDelay), quorumread.RelayPolicy{Domain: *fleet.domain}
	}
	interval := time.Duration(domainSize+kv.GroupSize-1) * timePerDatagram
	if fleet.domain == nil {
		return load.chooseTick(min(interval, maxTick), 0), policy
	}
	if fleet.serverCount < minRelayServerCount {
		return load.chooseTick(min(interval, maxTick), fleet.queueingDelay), quorumread.RelayPolicy{Domain: *fleet.domain}
	}
	width := quorumread.GetGridWidth(domainSize)
	combine := quorumread.CombinePolicy{
		DomainSize: domainSize, BudgetInterval: time.Duration(domainSize) * time.Second / groupBudgetRate,
		Grid: fleet.grid, FrontEndID: fleet.frontEndID, Interval: time.Duration(width) * time.Second / combinedRate,
	}
	if fleet.isDomainInferred {
		return load.chooseTick(min(interval, maxTick), 0), quorumread.RelayPolicy{Domain: *fleet.domain, Combine: combine}
	}
	tick = load.chooseTick(min(interval, maxTick), fleet.queueingDelay)
	// A loop that waits longer than the longest tick for a processor has large batches anyway, and would wait as long again at the extra hop.
	mayUseGrid := !fleet.isCell && combine.Interval > maxTick && load.lateness < maxTickGrowth*maxTick
	if gridTick := load.chooseTick(combine.Interval, fleet.queueingDelay); gridTick != 0 && mayUseGrid {
		// Each read takes a request and a response, unless every relay gets a datagram as often as it may.
		relayRate := min(2*load.readRate, domainSize*int(time.Second)/int(max(tick+load.lateness, interval)))
		gridRate := 2 * width * int(time.Second) / int(gridTick+load.lateness)
		if relayRate-gridRate >= max(minSavedRate, load.readRate/readsPerSavedDatagram) {
			tick, interval, combine.CombinesAll = gridTick, combine.Interval, true
		}
	}
	return tick, quorumread.RelayPolicy{IsEnabled: tick != 0, Domain: *fleet.domain, Interval: interval, RetryInterval: retryInterval, Combine: combine}
}

// chooseTick returns a tick that exceeds limit only if the machine or the network is busy, or 0.
func (m *loadMeter) chooseTick(limit, queueingDelay time.Duration) time.Duration {
	tick := min(min(time.Duration(m.rate)*tickPerRate, limit)+latenessFactor*m.lateness, maxTickGrowth*limit)
	tick = max(tick, queueingDelay/ticksPerQueueingDelay-max(tick, limit))
	if tick*time.Duration(m.rate) < minTickItemCount*time.Second {
		return 0
	}
	return tick
}

// choosePollInterval divides the tick of a cell. A response then waits for no tick of its receiver, which costs wake-ups but no datagram.
// A loop that wakes late gains little from that, and polls less often.
func choosePollInterval(load *loadMeter, fleet fleetView, tick time.Duration) time.Duration {
	if pollCount := tick / max(minPollInterval, latenessFactor*load.lateness); fleet.isCell && pollCount > 1 {
		return tick / pollCount
	}
	return 0
}

// findNextPoll returns the last time before tickAt, by a multiple of interval, that is at least a quarter of interval after now.
func findNextPoll(now, tickAt quorumread.MonotonicTime, interval time.Duration) quorumread.MonotonicTime {
	return tickAt.Add(-max(tickAt.Sub(now)-interval/4, 0) / interval * interval)
}

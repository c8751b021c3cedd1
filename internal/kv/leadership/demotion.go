package leadership

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A server is slow in a window if its delay is at least minDelayPercent of a slow tick, and slownessFactor times that of most partners.
	minDelayPercent = 3
	slownessFactor  = 3
	// A window lasts windowPercent of a slow tick, and slowWindowCount slow ones in a row cause a demotion.
	windowPercent   = 40
	slowWindowCount = 4
	// expirySlowTicks is the lifetime of a partner's Load.
	expirySlowTicks = 2
	// The first demotion lasts minDemotionSlowTicks. Each further one doubles, unless the server has led for maxDemotionSlowTicks in between.
	minDemotionSlowTicks, maxDemotionSlowTicks = 60, 960
)

// Load is what a server tells its partners with each ping and pong.
type Load struct {
	// Delay is the mean time for which the server's input and timers wait. It excludes the distance to its partners.
	Delay     time.Duration `cbor:"1,keyasint,omitzero"`
	IsDemoted bool          `cbor:"2,keyasint,omitzero"`
	// NeedsComparison asks the receiver to measure its own Delay often, because the sender may soon be demoted.
	NeedsComparison bool `cbor:"3,keyasint,omitzero"`
}

// Demotion finds out whether its server is persistently much slower than its partners, and should therefore lead no shard.
// A leader sends and receives over twice the packets of a follower. See journal/slow-leaders.md.
type Demotion struct {
	slowTick time.Duration
	partners map[kv.ServerID]*partnerLoad

	windowEnd time.Duration
	// delay is the result of the last window with samples, and slowCount the number of consecutive slow ones.
	delay     time.Duration
	slowCount int
	// The last demotion lasts until endsAt, which is duration after the last slow window.
	endsAt, duration time.Duration
}

type partnerLoad struct {
	load       Load
	reportedAt time.Duration
	// queueingSum is that of sampleCount samples in the current window.
	queueingSum, sampleCount time.Duration
}

// NewDemotion returns the state of a server that is not demoted. slowTick is the unit of its periods.
func NewDemotion(slowTick time.Duration) *Demotion {
	return &Demotion{slowTick: slowTick, partners: map[kv.ServerID]*partnerLoad{}}
}

// RecordLoad takes the result of GetLoad at server.
func (d *Demotion) RecordLoad(server kv.ServerID, load Load, now time.Duration) {
	if d.partners[server] == nil {
		d.partners[server] = &partnerLoad{}
	}
	d.partners[server].load, d.partners[server].reportedAt = load, now
}

// AddSample takes the time by which a round trip to server exceeded the lowest recent one.
func (d *Demotion) AddSample(server kv.ServerID, queueing time.Duration) {
	if p := d.partners[server]; p != nil {
		p.queueingSum += min(queueing, d.slowTick)
		p.sampleCount++
	}
}

// Update runs at each tick, and reports whether a demotion starts. lag is the mean lateness of the server's timers.
// Without isComparable the server has other work than its partners, and is not slow.
func (d *Demotion) Update(now, lag time.Duration, isComparable bool) (hasStarted bool) {
	if now < d.windowEnd {
		return false
	}
	d.windowEnd = now + d.slowTick*windowPercent/100
	queueing, found := d.closeWindow(now)
	if !found {
		return false
	}
	if d.delay = queueing + lag; !isComparable || !d.isSlowerThanPartners() {
		d.slowCount = 0
		return false
	}
	if d.slowCount++; d.slowCount < slowWindowCount {
		return false
	}
	if hasStarted = !d.IsDemoted(now); hasStarted {
		if now-d.endsAt >= maxDemotionSlowTicks*d.slowTick {
			d.duration = 0
		}
		d.duration = timeutil.DoubleDelay(d.duration, minDemotionSlowTicks*d.slowTick, maxDemotionSlowTicks*d.slowTick)
	}
	d.endsAt = now + d.duration
	return hasStarted
}

// closeWindow returns the lower median of the partners' mean queueing. A slow partner raises only its own mean, whereas this server
// raises all. It returns false, and keeps the samples, until at least two partners and half of all have one.
func (d *Demotion) closeWindow(now time.Duration) (queueing time.Duration, found bool) {
	var means []time.Duration
	for server, p := range d.partners {
		if now-p.reportedAt >= expirySlowTicks*d.slowTick {
			delete(d.partners, server)
		} else if p.sampleCount > 0 {
			means = append(means, p.queueingSum/p.sampleCount)
		}
	}
	if len(means) < kv.Quorum-1 || 2*len(means) < len(d.partners) {
		return 0, false
	}
	for _, p := range d.partners {
		p.queueingSum, p.sampleCount = 0, 0
	}
	slices.Sort(means)
	return means[(len(means)-1)/2], true
}

func (d *Demotion) isSlowerThanPartners() bool {
	fasterCount := 0
	for _, p := range d.partners {
		if slownessFactor*p.load.Delay <= d.delay {
			fasterCount++
		}
	}
	return d.delay >= d.slowTick*minDelayPercent/100 && fasterCount >= kv.Quorum-1 && 2*fasterCount >= len(d.partners)
}

// IsDemoted reports whether this server should lead no shard.
func (d *Demotion) IsDemoted(now time.Duration) bool { return now < d.endsAt }

// GetDuration returns how long the last demotion lasts after the server's last slow window.
func (d *Demotion) GetDuration() time.Duration { return d.duration }

// GetLoad returns what this server reports to its partners.
func (d *Demotion) GetLoad(now time.Duration) Load {
	return Load{Delay: d.delay, IsDemoted: d.IsDemoted(now), NeedsComparison: d.slowCount > 0 && !d.IsDemoted(now)}
}

// IsPartnerDemoted reports whether server has lately said that it is demoted.
func (d *Demotion) IsPartnerDemoted(server kv.ServerID) bool {
	p := d.partners[server]
	return p != nil && p.load.IsDemoted
}

// GetPartnerDelay returns the Load.Delay that server has lately reported, or 0.
func (d *Demotion) GetPartnerDelay(server kv.ServerID) time.Duration {
	if p := d.partners[server]; p != nil {
		return p.load.Delay
	}
	return 0
}

// CanTakeOver reports whether server has lately reported a Load with which it would lead no worse than this demoted server.
func (d *Demotion) CanTakeOver(server kv.ServerID) bool {
	p := d.partners[server]
	return p != nil && !p.load.IsDemoted && p.load.Delay <= max(d.delay, d.slowTick*minDelayPercent/100)
}

package failuredetector

import (
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// TimeoutSlowTicks is how long a partner may leave pings unanswered before this server suspects it.
const TimeoutSlowTicks = 2

// congestionSlowTicks is how long a partner counts as slow after a round trip of half a slow tick or more.
const congestionSlowTicks = 10

// slowServerSlowTicks is how long a suspect that still sends messages counts as slow and not as failed.
const slowServerSlowTicks = 30

// Detector follows the partners of one server. It is not safe for concurrent use.
type Detector struct {
	self     kv.ServerID
	slowTick time.Duration
	partners map[kv.ServerID]*partner
	// suspects is the sorted list of the partners that this server suspects.
	suspects  []kv.ServerID
	updatedAt time.Duration
	// connectedSince is when this server last started, was paused, had a stalled disk, or suspected most of its partners.
	connectedSince time.Duration
	// accusedAt is when a partner last said that it suspects this server.
	accusedAt time.Duration
	// accusedSince starts the period up to accusedAt in which IsAccused was true.
	accusedSince time.Duration
	// isCongested says that most of the partners that answer, and at least two, are slow. The cause is then the network,
	// the fleet's load or this server, and a rebuild would add load. The server accuses nobody and makes no offer.
	isCongested bool
}

// New returns the Detector of the server self, which starts at now. slowTick is the unit of its timeouts.
func New(self kv.ServerID, slowTick, now time.Duration) *Detector {
	return &Detector{self: self, slowTick: slowTick, partners: map[kv.ServerID]*partner{}, updatedAt: now, connectedSince: now}
}

// pingState follows the pings to one partner over one transport.
type pingState struct {
	// isAwaited says that a ping has had no timely answer. silence is the time for which this server has run since.
	isAwaited bool
	silence   time.Duration
}

func (p *pingState) addTime(elapsed time.Duration) (silence time.Duration) {
	if p.isAwaited {
		p.silence += elapsed
	}
	return p.silence
}

type partner struct {
	stream, datagram pingState
	// isDatagramDue says that the datagram of this round is still to be sent.
	isDatagramDue  bool
	datagramSentAt time.Duration
	// slowUntil ends the time in which the partner counts as slow.
	slowUntil time.Duration
	// contactAt is when the last message of any kind arrived, and suspectedSince when the partner last became a suspect.
	contactAt, suspectedSince time.Duration
	// stoppedRun is the run that has announced its stop, or 0.
	stoppedRun uint64
	// suspects is the partner's own list, which arrived at reportedAt.
	suspects   []kv.ServerID
	reportedAt time.Duration
}

// StartRound records that servers, the present partners, have been sent a ping.
func (d *Detector) StartRound(servers map[kv.ServerID]bool) {
	maps.DeleteFunc(d.partners, func(server kv.ServerID, _ *partner) bool { return !servers[server] })
	for server := range servers {
		p := d.getPartner(server)
		p.stream.isAwaited, p.isDatagramDue = true, true
	}
}

func (d *Detector) getPartner(server kv.ServerID) *partner {
	if d.partners[server] == nil {
		d.partners[server] = &partner{}
	}
	return d.partners[server]
}

// recordRoundTrip reports whether the answer to a ping is timely. One that took a slow tick, as over a saturated link,
// is not: no lookup waits that long.
func (d *Detector) recordRoundTrip(server kv.ServerID, roundTrip, now time.Duration) (isTimely bool) {
	if p := d.partners[server]; p != nil && roundTrip >= d.slowTick/2 {
		p.slowUntil = now + congestionSlowTicks*d.slowTick
	}
	return roundTrip < d.slowTick
}

// RecordPong takes the answer to a ping over the stream, which the run of server has sent.
func (d *Detector) RecordPong(server kv.ServerID, run uint64, roundTrip, now time.Duration) {
	if !d.recordRoundTrip(server, roundTrip, now) {
		return
	}
	p := d.getPartner(server)
	p.stream = pingState{}
	if p.stoppedRun != 0 && p.stoppedRun != run {
		p.stoppedRun, p.datagram = 0, pingState{}
	}
}

// RecordSuspects takes the result of ListAccused at server.
func (d *Detector) RecordSuspects(server kv.ServerID, suspects []kv.ServerID, now time.Duration) {
	p := d.getPartner(server)
	p.suspects, p.reportedAt = suspects, now
	if slices.Contains(suspects, d.self) {
		if !d.IsAccused(now) {
			d.accusedSince = now
		}
		d.accusedAt = now
	}
}

// RecordContact takes the arrival of any message from server.
func (d *Detector) RecordContact(server kv.ServerID, now time.Duration) {
	if p := d.partners[server]; p != nil {
		p.contactAt = now
	}
}

// RecordStop takes the announcement that a run of server ends on purpose. It is not suspected until another run has answered.
func (d *Detector) RecordStop(server kv.ServerID, run uint64) { d.getPartner(server).stoppedRun = run }

// RecordStalledDisk restarts the timeouts of the streams. The cause may be shared storage, and the partners that it has silenced
// would evacuate each other when it recovers.
func (d *Detector) RecordStalledDisk(now time.Duration) {
	for _, p := range d.partners {
		p.stream = pingState{}
	}
	d.connectedSince = now
}

// Update runs at each tick, and reports whether there is a new suspect.
func (d *Detector) Update(now time.Duration) (hasNewSuspect bool) {
	elapsed, timeout := now-d.updatedAt, TimeoutSlowTicks*d.slowTick
	d.updatedAt = now
	if elapsed >= timeout {
		// This server did not run, so the answers may be waiting in its sockets.
		d.connectedSince = now
		return false
	}
	var suspects []kv.ServerID
	slowCount, fastCount := 0, 0
	for server, p := range d.partners {
		isSilent := max(p.stream.addTime(elapsed), p.datagram.addTime(elapsed)) >= timeout
		if now < p.slowUntil {
			slowCount++
		} else if !isSilent {
			fastCount++
		}
		if isSilent && p.stoppedRun == 0 {
			suspects = append(suspects, server)
			if !d.IsSuspected(server) {
				hasNewSuspect, p.suspectedSince = true, now
			}
		}
	}
	slices.Sort(suspects)
	d.suspects, d.isCongested = suspects, slowCount > max(fastCount, 1)
	if d.SuspectsMost() {
		d.connectedSince = now
	}
	return hasNewSuspect
}

// ClearSuspects replaces Update while no member can move.
func (d *Detector) ClearSuspects() { d.suspects = nil }

// ListSuspects returns the suspects in order.
func (d *Detector) ListSuspects() []kv.ServerID { return d.suspects }

// SuspectsMost reports whether over half of the partners are suspects, which points to a failure of this server.
func (d *Detector) SuspectsMost() bool { return 2*len(d.suspects) > len(d.partners) }

// HasStopped reports whether server has announced its stop.
func (d *Detector) HasStopped(server kv.ServerID) bool {
	p := d.partners[server]
	return p != nil && p.stoppedRun != 0
}

// IsAccused reports whether a partner has lately reported this server as a suspect.
func (d *Detector) IsAccused(now time.Duration) bool {
	return d.accusedAt != 0 && now-d.accusedAt < TimeoutSlowTicks*d.slowTick
}

// IsCongested reports whether most of the partners that answer are slow.
func (d *Detector) IsCongested() bool { return d.isCongested }

// GetOwnFailureTime returns when this server last started, was disconnected or was accused.
func (d *Detector) GetOwnFailureTime() time.Duration { return max(d.connectedSince, d.accusedAt) }

// HasBeenConnected reports whether this server has run and reached most of its partners during the last duration.
func (d *Detector) HasBeenConnected(duration, now time.Duration) bool {
	return now-d.connectedSince >= duration && now-d.updatedAt < TimeoutSlowTicks*d.slowTick
}

// IsSuspected reports whether server has left the pings of either transport unanswered.
func (d *Detector) IsSuspected(server kv.ServerID) bool {
	return slices.Contains(d.suspects, server)
}

// ListAccused returns the suspects that this server reports to its partners and votes to replace.
func (d *Detector) ListAccused() []kv.ServerID {
	if d.isCongested {
		return nil
	}
	return d.suspects
}

// HasFailed reports whether a quorum of the voters suspect server, which is this one if it leads without datagrams. One
// server with broken links therefore evicts nobody.
func (d *Detector) HasFailed(server kv.ServerID, group kv.Group, now time.Duration) bool {
	count := 0
	if slices.Contains(d.ListAccused(), server) {
		count++
	} else if d.partners[server] != nil {
		return false
	}
	count += d.CountAccusers(server, group, now)
	return count >= kv.Quorum
}

// IsMerelySlow reports whether server, for which HasFailed is true, still sends messages and has been a suspect for
// less than slowServerSlowTicks.
func (d *Detector) IsMerelySlow(server kv.ServerID, now time.Duration) bool {
	contactAt, suspectedSince := now, d.accusedSince
	if p := d.partners[server]; p != nil {
		contactAt, suspectedSince = p.contactAt, p.suspectedSince
	}
	return now-contactAt < TimeoutSlowTicks*d.slowTick && now-suspectedSince < slowServerSlowTicks*d.slowTick
}

// CountAccusers returns the number of the other voters that have lately reported server as a suspect.
func (d *Detector) CountAccusers(server kv.ServerID, group kv.Group, now time.Duration) (count int) {
	for _, voter := range group.Servers {
		p := d.partners[voter]
		if p != nil && now-p.reportedAt < TimeoutSlowTicks*d.slowTick && slices.Contains(p.suspects, server) {
			count++
		}
	}
	return count
}

package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// failureSlowTicks is how long a partner may leave pings unanswered before this server suspects it.
const failureSlowTicks = 2

// congestionSlowTicks is how long a partner counts as slow after a round trip of half a slow tick or more.
const congestionSlowTicks = 10

// failureDetector follows a server's partners, the other members of its shards. It runs only in a cluster that has
// servers to which members can move. Safety does not depend on it.
type failureDetector struct {
	tuning   *Tuning
	partners map[kv.ServerID]*partner
	// suspects is the sorted list of the partners that this server suspects.
	suspects  []kv.ServerID
	updatedAt time.Duration
	// connectedSince is when this server last started, was paused, had a stalled disk, or suspected most of its partners.
	connectedSince time.Duration
	// accusedAt is when a partner last said that it suspects this server.
	accusedAt time.Duration
	// isCongested says that most of the partners that answer, and at least two, are slow. The cause is then the network,
	// the fleet's load or this server, and a rebuild would add load. The server accuses nobody and makes no offer.
	isCongested bool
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
	// stoppedRun is the run that has announced its stop, or 0.
	stoppedRun uint64
	// suspects is the partner's own list, which arrived at reportedAt.
	suspects   []kv.ServerID
	reportedAt time.Duration
}

// startRound records that servers, the present partners, have been sent a ping.
func (d *failureDetector) startRound(servers map[kv.ServerID]bool) {
	maps.DeleteFunc(d.partners, func(server kv.ServerID, _ *partner) bool { return !servers[server] })
	for server := range servers {
		p := d.getPartner(server)
		p.stream.isAwaited, p.isDatagramDue = true, true
	}
}

func (d *failureDetector) getPartner(server kv.ServerID) *partner {
	if d.partners[server] == nil {
		d.partners[server] = &partner{}
	}
	return d.partners[server]
}

// recordRoundTrip reports whether the answer to a ping is timely. One that took a slow tick, as over a saturated link,
// is not: no lookup waits that long.
func (d *failureDetector) recordRoundTrip(server kv.ServerID, roundTrip, now time.Duration) (isTimely bool) {
	slowTick := d.tuning.getSlowTick()
	if p := d.partners[server]; p != nil && roundTrip >= slowTick/2 {
		p.slowUntil = now + congestionSlowTicks*slowTick
	}
	return roundTrip < slowTick
}

func (d *failureDetector) recordPong(server kv.ServerID, run uint64, roundTrip, now time.Duration) {
	if !d.recordRoundTrip(server, roundTrip, now) {
		return
	}
	p := d.getPartner(server)
	p.stream = pingState{}
	if p.stoppedRun != 0 && p.stoppedRun != run {
		p.stoppedRun, p.datagram = 0, pingState{}
	}
}

func (d *failureDetector) recordSuspects(server kv.ServerID, suspects []kv.ServerID, now time.Duration) {
	p := d.getPartner(server)
	p.suspects, p.reportedAt = suspects, now
}

// update runs at each tick, and reports whether there is a new suspect.
func (d *failureDetector) update(now time.Duration) (hasNewSuspect bool) {
	elapsed, timeout := now-d.updatedAt, failureSlowTicks*d.tuning.getSlowTick()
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
			hasNewSuspect = hasNewSuspect || !d.isSuspected(server)
		}
	}
	slices.Sort(suspects)
	d.suspects, d.isCongested = suspects, slowCount > max(fastCount, 1)
	if 2*len(suspects) > len(d.partners) {
		d.connectedSince = now
	}
	return hasNewSuspect
}

func (d *failureDetector) isSuspected(server kv.ServerID) bool {
	return slices.Contains(d.suspects, server)
}

// listAccused returns the suspects that this server reports to its partners and votes to replace.
func (d *failureDetector) listAccused() []kv.ServerID {
	if d.isCongested {
		return nil
	}
	return d.suspects
}

// hasFailed reports whether a quorum of the voters suspect server, which is this one if it leads without datagrams. One
// server with broken links therefore evicts nobody.
func (d *failureDetector) hasFailed(server kv.ServerID, membership *Membership, now time.Duration) bool {
	count := 0
	if slices.Contains(d.listAccused(), server) {
		count++
	} else if d.partners[server] != nil {
		return false
	}
	count += d.countAccusers(server, membership, now)
	return count >= kv.Quorum
}

// countAccusers returns the number of the other voters that have lately reported server as a suspect.
func (d *failureDetector) countAccusers(server kv.ServerID, membership *Membership, now time.Duration) (count int) {
	for _, voter := range membership.Voters {
		p := d.partners[voter.Server]
		if p != nil && now-p.reportedAt < failureSlowTicks*d.tuning.getSlowTick() && slices.Contains(p.suspects, server) {
			count++
		}
	}
	return count
}

// detectFailures keeps an idle host pinging too, and tells the partners of each new suspect at once.
func (h *Host) detectFailures() {
	if !h.canEvacuate() {
		h.failures.suspects = nil
		return
	}
	if h.isDiskStalled() {
		// The cause may be shared storage, and the partners that it has silenced would evacuate each other when it recovers.
		for _, p := range h.failures.partners {
			p.stream = pingState{}
		}
		h.failures.connectedSince = h.now
	}
	if h.failures.update(h.now) {
		if accused := h.failures.listAccused(); len(accused) > 0 {
			h.sendToPartners(message{Suspects: accused})
		}
		// An idle group may have lost its leader.
		for _, server := range h.failures.suspects {
			h.Suspect(server)
		}
	}
	h.handOverWithoutDatagrams()
	h.pingMembers()
}

func (h *Host) sendToPartners(m message) {
	for server := range h.listPartners() {
		h.send(server, m)
	}
}

func (h *Host) listPartners() map[kv.ServerID]bool {
	servers := map[kv.ServerID]bool{}
	for _, r := range h.replicas {
		for member := range r.store.Membership.listMembers {
			servers[member.Server] = true
		}
	}
	delete(servers, h.options.Server)
	return servers
}

// AnnounceStop tells the partners that this run ends on purpose, so that they do not replace the server's members.
func (h *Host) AnnounceStop() {
	h.beginCall()
	h.sendToPartners(message{IsStopping: true})
}

package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// roundTripSampleCount is the number of samples whose minimum is the estimate. A pause of either
// server inflates one sample, whereas a longer route inflates all.
const roundTripSampleCount = 3

// baseRoundTripSampleCount is the number of higher samples after which peerRoundTrip.base expires, because the route may have changed.
const baseRoundTripSampleCount = 256

// roundTripMeter measures the round trip to the other members of a server's shards, so that timers
// follow the network. A leader's heartbeats would not do: followers need the figure when there is
// no leader, and a leader needs theirs to tell a slow link of its own from a wide network.
type roundTripMeter struct {
	tuning *Tuning
	peers  map[kv.ServerID]*peerRoundTrip
	// roundAt is when the last round of pings started.
	roundAt    time.Duration
	isHastened bool
}

type peerRoundTrip struct {
	// samples holds the latest ones, oldest first.
	samples []time.Duration
	// base is the lowest recent sample, and so excludes queueing. baseAge counts the samples since.
	base    time.Duration
	baseAge int
	// unansweredSince is when the first round since the last answer started, or 0.
	unansweredSince time.Duration
	// isSilent says that the server has not answered for two slow ticks.
	isSilent bool
}

// startRound reports whether a round of pings is due, and if so counts it as sent. Rounds are more
// frequent while any estimate lengthens the timers, so that the end of an attack is seen early.
func (m *roundTripMeter) startRound(now time.Duration) bool {
	if now < m.roundAt+m.getInterval() && m.roundAt != 0 {
		return false
	}
	m.roundAt, m.isHastened = now, false
	for _, peer := range m.peers {
		peer.unansweredSince = cmp.Or(peer.unansweredSince, now)
		peer.isSilent = now-peer.unansweredSince >= 2*m.tuning.getSlowTick()
	}
	return true
}

// hastenRound makes the next round due as if an estimate were raised.
func (m *roundTripMeter) hastenRound() { m.isHastened = true }

func (m *roundTripMeter) getInterval() time.Duration {
	if m.isHastened {
		return m.tuning.getRetryDelay()
	}
	for server := range m.peers {
		if roundTrip, _ := m.getRoundTrip(server); roundTrip > m.tuning.getTick() {
			return m.tuning.getRetryDelay()
		}
	}
	return m.tuning.getSlowTick()
}

// addSample reports whether the estimate is unsettled, so that the next ping should follow at once.
func (m *roundTripMeter) addSample(server kv.ServerID, sample time.Duration) (isUnsettled bool) {
	peer := m.peers[server]
	if peer == nil {
		peer = &peerRoundTrip{}
		m.peers[server] = peer
	}
	previous := slices.Min(append(peer.samples, sample))
	if len(peer.samples) == roundTripSampleCount {
		peer.samples = slices.Delete(peer.samples, 0, 1)
	}
	*peer = peerRoundTrip{samples: append(peer.samples, sample), base: peer.base, baseAge: peer.baseAge + 1}
	if len(peer.samples) == 1 || sample <= peer.base || peer.baseAge >= baseRoundTripSampleCount {
		peer.base, peer.baseAge = slices.Min(peer.samples), 0
	}
	return len(peer.samples) < roundTripSampleCount || sample > 2*previous+m.tuning.getTick()
}

// getRoundTrip returns false for a server that has never answered, or has stopped answering.
func (m *roundTripMeter) getRoundTrip(server kv.ServerID) (time.Duration, bool) {
	if peer := m.peers[server]; peer != nil && !peer.isSilent {
		return slices.Min(peer.samples), true
	}
	return 0, false
}

// getBaseRoundTrip returns the round trip to server without queueing, or false before roundTripSampleCount samples,
// of which the first may include a handshake.
func (m *roundTripMeter) getBaseRoundTrip(server kv.ServerID) (time.Duration, bool) {
	if peer := m.peers[server]; peer != nil && len(peer.samples) == roundTripSampleCount {
		return peer.base, true
	}
	return 0, false
}

// hasMeasuredQuorum reports whether getBaseRoundTrip has a result for a quorum of the voters.
func (m *roundTripMeter) hasMeasuredQuorum(membership *Membership) bool {
	measuredCount := 0
	for _, voter := range membership.Voters {
		if _, found := m.getBaseRoundTrip(voter.Server); found {
			measuredCount++
		}
	}
	return measuredCount >= kv.Quorum
}

// getLatestSample is getRoundTrip, but follows a slower network at once.
func (m *roundTripMeter) getLatestSample(server kv.ServerID) (time.Duration, bool) {
	if _, found := m.getRoundTrip(server); !found {
		return 0, false
	}
	samples := m.peers[server].samples
	return samples[len(samples)-1], true
}

// getQuorumRoundTrip returns the time in which enough voters of membership answer to form a quorum
// with this server. If fewer answer it returns the time for those, and 0 for none.
func (m *roundTripMeter) getQuorumRoundTrip(membership *Membership) time.Duration {
	return selectQuorumRoundTrip(membership, m.getRoundTrip)
}

// getElectionRoundTrip is getQuorumRoundTrip by the latest samples. With too low an estimate the
// candidates would start again before their votes arrive, whereas a high one costs only a delay.
func (m *roundTripMeter) getElectionRoundTrip(membership *Membership) time.Duration {
	return selectQuorumRoundTrip(membership, m.getLatestSample)
}

func selectQuorumRoundTrip(membership *Membership, getRoundTrip func(kv.ServerID) (time.Duration, bool)) time.Duration {
	roundTrips := make([]time.Duration, 0, kv.GroupSize)
	for _, voter := range membership.Voters {
		if roundTrip, found := getRoundTrip(voter.Server); found {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[min(len(roundTrips), kv.Quorum-1)-1]
}

// pingMembers starts a round of pings if one is due.
func (h *Host) pingMembers() {
	if !h.roundTrips.startRound(h.now) {
		return
	}
	partners := h.listPartners()
	h.failures.StartRound(partners)
	h.outbox.silent.startRound(partners, h.now, h.tuning)
	for server := range partners {
		h.sendWithLoad(server, message{Ping: &ping{Run: h.rollbackDetector.own.Run, SentAt: h.now}})
		if accused := h.failures.ListAccused(); len(accused) > 0 {
			h.send(server, message{Suspects: accused})
		}
	}
}

func (h *Host) handlePong(from kv.ServerID, senderRun uint64, pong *ping) {
	if pong.Run != h.rollbackDetector.own.Run {
		return
	}
	h.failures.RecordPong(from, senderRun, h.now-pong.SentAt, h.now)
	if h.roundTrips.addSample(from, h.now-pong.SentAt) {
		h.sendWithLoad(from, message{Ping: &ping{Run: pong.Run, SentAt: h.now}})
	}
	if base, found := h.roundTrips.getBaseRoundTrip(from); found {
		h.demotion.AddSample(from, h.now-pong.SentAt-base)
	}
}

// MeasureRoundTrips returns the round trip to each member of this server's shards that answers, and
// starts the next measurement.
func (h *Host) MeasureRoundTrips() map[kv.ServerID]time.Duration {
	roundTrips := map[kv.ServerID]time.Duration{}
	for server := range h.roundTrips.peers {
		if roundTrip, found := h.roundTrips.getRoundTrip(server); found {
			roundTrips[server] = roundTrip
		}
	}
	h.now = h.options.Now()
	h.pingMembers()
	return roundTrips
}

package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// roundTripSmoothing is the number of heartbeats over which peerProgress.roundTrip averages.
const roundTripSmoothing = 4

// peerProgress is what a leader knows of one member.
type peerProgress struct {
	// report holds the highest indexes that the member has reported.
	report
	lastContactAt time.Duration
	// echoedAt is when the last heartbeat that the member answered was sent.
	echoedAt time.Duration
	// roundTrip is the moving average of the time from a heartbeat to the member's answer.
	roundTrip time.Duration
	// answeredAt is when the member last answered a heartbeat, and quorumRoundTrip what it then reported.
	answeredAt, quorumRoundTrip time.Duration
	// fastSince is when the member was last silent, slow or not serving.
	fastSince time.Duration
	// askedAt is when the last heartbeat was sent that asked the member for a report.
	askedAt time.Duration
	// awaitedSince is the first askedAt after lastContactAt that measureSilence has seen.
	awaitedSince time.Duration
}

// progressTracker holds what a leader knows of the members: how far each has applied, and how fast it answers.
type progressTracker struct {
	env   *environment
	store *replicaStore
	peers map[RaftID]*peerProgress
	// heartbeatAt is when the last heartbeat was sent, and isQuiescent whether it announced a pause.
	heartbeatAt time.Duration
	isQuiescent bool
	// A member is current if it has applied requiredIndex, the applied index of about a slow tick ago.
	requiredIndex, nextRequiredIndex kv.Index
	requiredIndexAt                  time.Duration
}

func (t *progressTracker) advanceRequiredIndex() {
	if now := t.env.now; now-t.requiredIndexAt >= t.env.tuning.getSlowTick() {
		t.requiredIndex, t.nextRequiredIndex, t.requiredIndexAt = t.nextRequiredIndex, t.store.Applied, now
	}
}

// getQuorumApplied returns the highest index that the leader and a quorum have applied.
func (t *progressTracker) getQuorumApplied() kv.Index {
	var applied [kv.GroupSize]kv.Index
	for slot, voter := range t.store.Membership.Voters {
		if peer := t.getPeer(voter.ID); peer.Counted {
			applied[slot] = peer.Applied
		}
	}
	slices.Sort(applied[:])
	// The leader's own index keeps it from counting the members of an epoch that it has not seen end.
	return min(applied[kv.GroupSize-kv.Quorum], t.store.Applied)
}

func (t *progressTracker) getPeer(id RaftID) *peerProgress {
	peer := t.peers[id]
	if peer == nil {
		peer = &peerProgress{lastContactAt: t.env.now, echoedAt: t.env.now, answeredAt: t.env.now, fastSince: t.env.now}
		t.peers[id] = peer
	}
	if id == t.store.ID {
		peer.report, peer.lastContactAt = t.store.getReport(), t.env.now
	}
	return peer
}

// addReport reports whether received needs a heartbeat in response.
func (t *progressTracker) addReport(from RaftID, received *report, quorumRoundTrip time.Duration) (needsHeartbeat bool) {
	if !t.store.Membership.hasMember(from) {
		return false
	}
	peer, now := t.getPeer(from), t.env.now
	before := peer.report
	before.Lag = received.Lag
	if received.Applied >= peer.Applied {
		peer.Applied, peer.Counted = received.Applied, received.Counted
	}
	peer.Durable, peer.Serving, peer.lastContactAt = max(peer.Durable, received.Durable), received.Serving, now
	peer.DiskPressure = received.DiskPressure
	if received.Echo != 0 {
		peer.answeredAt, peer.quorumRoundTrip = now, quorumRoundTrip
	}
	if received.Echo > peer.echoedAt {
		peer.roundTrip += (now - received.Echo - peer.roundTrip) / roundTripSmoothing
	}
	peer.echoedAt, peer.Lag = max(peer.echoedAt, min(received.Echo, now)), received.Lag
	if !t.store.isStripingUrgent() && before.Applied >= t.requiredIndex {
		before.Applied, before.Durable = peer.Applied, peer.Durable
	}
	return received.Wake || peer.report != before
}

// isResponsive reports whether the member answered one of the last heartbeats.
func (t *progressTracker) isResponsive(peer *peerProgress) bool {
	return peer.lastContactAt >= t.heartbeatAt-t.env.tuning.ElectionTimeout
}

// countCurrent returns the number of voters that serve and keep up with the log.
func (t *progressTracker) countCurrent() int {
	count := 0
	for _, voter := range t.store.Membership.Voters {
		peer := t.getPeer(voter.ID)
		if voter.ID == t.store.ID && t.store.server.isSyncHanging() {
			continue
		}
		isAwaited := t.env.now-t.heartbeatAt < t.env.tuning.ElectionTimeout && t.isQuiescent
		if peer.Serving && peer.Counted && peer.Applied >= t.requiredIndex && (isAwaited || t.isResponsive(peer)) {
			count++
		}
	}
	return count
}

// countReachable returns the number of serving voters that were heard within maxSilence, including the leader.
func (t *progressTracker) countReachable(maxSilence time.Duration) (count int) {
	for _, voter := range t.store.Membership.Voters {
		if peer := t.getPeer(voter.ID); peer.Serving && t.env.now-peer.lastContactAt < maxSilence {
			count++
		}
	}
	return count
}

// getLateness returns by how much the member's last echo precedes the last heartbeat. It is 0 for
// a round trip under one tick, and keeps growing while the member is silent.
func (t *progressTracker) getLateness(id RaftID) time.Duration {
	if id == t.store.ID {
		return 0
	}
	peer := t.getPeer(id)
	return max(t.heartbeatAt-peer.echoedAt-2*peer.Lag, 0)
}

// findFastestVoter returns 0 if no other voter can lead. Among equals, the choice differs by shard.
func (t *progressTracker) findFastestVoter() RaftID {
	candidates := make([]RaftID, 0, kv.GroupSize)
	for offset := range kv.GroupSize {
		voter := t.store.Membership.Voters[(int(t.store.shard/kv.GroupSize)+int(t.store.shard)+offset)%kv.GroupSize]
		if peer := t.getPeer(voter.ID); voter.ID != t.store.ID && peer.Serving && t.isResponsive(peer) {
			candidates = append(candidates, voter.ID)
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	// Round trips that differ by less than a tick count as equal, because they may be a second old.
	getTickCount := func(id RaftID) time.Duration { return t.getPeer(id).quorumRoundTrip / t.env.tuning.getTick() }
	return slices.MinFunc(candidates, func(a, b RaftID) int {
		return cmp.Or(cmp.Compare(getTickCount(a), getTickCount(b)), cmp.Compare(t.getLateness(a), t.getLateness(b)))
	})
}

// countOldMembersSwapped returns how many members of the old epoch have durably applied the swap.
func (t *progressTracker) countOldMembersSwapped() int {
	old := t.store.Membership.Voters
	old[t.store.Membership.ChangingSlot] = t.store.Membership.Outgoing
	count := 0
	for _, member := range old {
		if t.getPeer(member.ID).Durable >= t.store.Membership.Version {
			count++
		}
	}
	return count
}

// countUnderPressure returns the number of responsive voters whose disks have at least that pressure.
func (t *progressTracker) countUnderPressure(pressure DiskPressure) (count int) {
	for _, voter := range t.store.Membership.Voters {
		if voter.ID == t.store.ID {
			if t.store.server.getPressure() >= pressure {
				count++
			}
		} else if peer := t.getPeer(voter.ID); peer.DiskPressure >= pressure && t.isResponsive(peer) {
			count++
		}
	}
	return count
}

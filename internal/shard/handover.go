package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/model"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A heartbeat adds slowWeight to the leader's slowness if a quorum is late, and else takes 1
	// away. So three late ones in a row end the leadership, and so does one in four for long, as
	// when TCP stalls on a lossy link.
	slowWeight  = 5
	maxSlowness = 3 * slowWeight
	// returnSlowTicks is how long the preferred leader must respond quickly to get the shard back.
	returnSlowTicks = 10
	// maxHandOverSlowTicks limits the wait between two hand-overs by a server that stays slow.
	maxHandOverSlowTicks = 30
)

// getLateness returns by how much the member's last echo precedes the last heartbeat. It is 0 for
// a round trip under one tick, and keeps growing while the member is silent.
func (l *leader) getLateness(id RaftID) time.Duration {
	if id == l.ID {
		return 0
	}
	peer := l.getPeer(id)
	return max(l.heartbeatAt-peer.echoedAt-2*peer.Lag, 0)
}

// considerHandOver passes the shard on when this leader is slow, or when the preferred leader has
// been quick for long. A slow leader is never voted out, because its heartbeats still arrive.
func (l *leader) considerHandOver() {
	now, tuning := l.host.now, l.host.tuning
	quickCount := 0
	for _, voter := range l.Membership.Voters {
		// Between one and two ticks, so that one late answer is tolerated.
		isQuick := l.getLateness(voter.ID) <= tuning.getTick()*3/2
		if isQuick {
			quickCount++
		}
		if peer := l.getPeer(voter.ID); !isQuick || !peer.Serving {
			peer.quickSince = now
		}
	}
	if quickCount < model.Quorum {
		l.slowness = min(l.slowness+slowWeight, maxSlowness)
	} else {
		l.slowness = max(l.slowness-1, 0)
	}
	if !l.canPropose() || l.Membership.IsChanging() {
		return
	}
	preferred := l.Membership.Voters[GetPreferredSlot(l.shard)].ID
	switch maxDelay := maxHandOverSlowTicks * tuning.getSlowTick(); {
	case l.slowness == maxSlowness && now >= l.handOverAt:
		// If every server is slow, handing over does not help, so each try waits longer.
		if now-l.handOverAt > maxDelay {
			l.handOverDelay = 0
		}
		l.handOverAt = now + l.handOverDelay
		l.handOverDelay = min(2*l.handOverDelay+tuning.getSlowTick(), maxDelay)
		l.abdicate()
	case preferred != l.ID && now-l.getPeer(preferred).quickSince >= returnSlowTicks*tuning.getSlowTick():
		l.getPeer(preferred).quickSince = now
		l.handOver(preferred)
	}
}

// abdicate tells the quickest voter to campaign at once. Raft would first wait for that voter to
// acknowledge the log, which costs a slow round trip; the entries are ahead on the same connection.
func (l *leader) abdicate() {
	if successor := l.findQuickestVoter(); successor != 0 {
		l.handOver(successor)
		l.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(l.ID)), To: new(uint64(successor)), Term: new(l.term)})
	}
}

// findQuickestVoter returns 0 if no other voter can lead. Among equals, the choice differs by shard.
func (l *leader) findQuickestVoter() RaftID {
	var candidates []RaftID
	for offset := range model.GroupSize {
		voter := l.Membership.Voters[(int(l.shard/model.GroupSize)+int(l.shard)+offset)%model.GroupSize]
		if peer := l.getPeer(voter.ID); voter.ID != l.ID && peer.Serving && l.isResponsive(peer) {
			candidates = append(candidates, voter.ID)
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	return slices.MinFunc(candidates, func(a, b RaftID) int { return cmp.Compare(l.getLateness(a), l.getLateness(b)) })
}

func (l *leader) handOver(to RaftID) {
	l.logger.Debug("handing over leadership", "server", l.findServer(to))
	l.host.Counters.HandOvers.Add(1)
	l.activeAt = l.host.now
	l.raft.TransferLeader(uint64(to))
}

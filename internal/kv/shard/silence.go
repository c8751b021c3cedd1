package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// A server is silent once nothing has arrived from it during silentRoundCount rounds of pings and silentSlowTicks.
const silentRoundCount, silentSlowTicks = 3, 2

// silentPeers finds the servers to which a leader's messages would be lost. They get only pings, until any message arrives from
// them. This drops messages, as the network may, so safety does not depend on it.
type silentPeers map[kv.ServerID]silence

type silence struct {
	since      time.Duration
	roundCount int
	isSilent   bool
}

// startRound records that servers, the present partners, have been sent a ping.
func (p *silentPeers) startRound(servers map[kv.ServerID]bool, now time.Duration, tuning *Tuning) {
	previous := *p
	*p = make(silentPeers, len(servers))
	for server := range servers {
		s, found := previous[server]
		if !found {
			s.since = now
		}
		s.roundCount++
		s.isSilent = s.roundCount >= silentRoundCount && now-s.since >= silentSlowTicks*tuning.getSlowTick()
		(*p)[server] = s
	}
}

// hasSilentServer reports whether even an idle host must ping. A server that returns with an empty disk knows no shard, and
// sends nothing but answers.
func (p *silentPeers) hasSilentServer() bool {
	for _, s := range *p {
		if s.isSilent {
			return true
		}
	}
	return false
}

// isSuppressed reports whether m is part of a leader's regular traffic, and server is silent.
func (p *silentPeers) isSuppressed(server kv.ServerID, m *message) bool {
	isRegular := m.Notice != nil || m.Fetch != nil || m.raft.GetType() == raftpb.MsgApp || m.raft.GetType() == raftpb.MsgHeartbeat
	return isRegular && (*p)[server].isSilent
}

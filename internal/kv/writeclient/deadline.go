package writeclient

import (
	"encoding/binary"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A leader compares a deadline with its own clock, so each leader is told another one. It is the time on the clock of this process,
// unless the leader's last response has shown that its clock is behind, or it has refused the write because its clock is ahead.

// getLeaderDeadline returns the shard.Request.Deadline of w for leader.
func (f *Forwarder) getLeaderDeadline(w *pendingWrite, leader kv.ServerID) int64 {
	if leader == w.adoptedLeader {
		return w.adoptedDeadline
	}
	if offset, isKnown := f.clockOffsets[leader]; isKnown && w.wallDeadline != 0 {
		return min(w.wallDeadline, offset+w.deadline.Milliseconds())
	}
	return w.wallDeadline
}

// getGroupDeadline returns the shard.Request.Deadline of w for a request that any member may receive as the leader.
func (f *Forwarder) getGroupDeadline(w *pendingWrite) int64 {
	deadline := w.wallDeadline
	for _, server := range f.options.GetGroup(w.shard).Servers {
		deadline = min(deadline, f.getLeaderDeadline(w, server))
	}
	return deadline
}

// adoptLeaderClock handles a leader that finds w late while it has time left. The leader's clock is then ahead, so
// w is sent again with its deadline on that clock. A wrong clock therefore costs a round trip and fails no write.
func (f *Forwarder) adoptLeaderClock(now time.Duration, w *pendingWrite, leader kv.ServerID, encodedTime []byte) {
	leaderTime, _ := binary.Varint(encodedTime)
	if remaining := (w.deadline - now).Milliseconds(); remaining > 0 && (leader != w.adoptedLeader || leaderTime >= w.adoptedDeadline) {
		w.adoptedLeader, w.adoptedDeadline, w.payload = leader, leaderTime+remaining, nil
		f.sendToLeader(now, w)
	}
}

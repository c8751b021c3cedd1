package kv

import (
	"encoding/binary"
	"time"
)

// MaxPauseTimeout is the longest time for which one WritePause delays a write.
const MaxPauseTimeout = 500 * time.Millisecond

// Arbiter names a server, and the period until its next WriteAdvanceArbiter. The zero value names none.
type Arbiter struct {
	Server ServerID
	Token  Index
}

// ParseArbiter returns the Arbiter after a WriteAdvanceArbiter; the zero value if the write has failed.
func ParseArbiter(result *WriteResult) Arbiter {
	server, _ := binary.Uvarint(result.Output)
	return Arbiter{Server: ServerID(server), Token: result.Version}
}

// NewArbitratedPause returns a WritePause that delays the commit of each write only until the leader has asked the arbiter, and for at most
// timeout. The pause ends at the first write that the arbiter hears of after its period.
func NewArbitratedPause(shard ShardID, timeout time.Duration, arbiter Arbiter) Write {
	data := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(timeout)), uint64(arbiter.Server))
	return Write{Kind: WritePause, Shard: shard, Data: data, ExpectedVersion: arbiter.Token}
}

// ParsePause returns the arguments of a WritePause. The timeout is at most MaxPauseTimeout.
func (w *Write) ParsePause() (time.Duration, Arbiter) {
	timeout, size := binary.Uvarint(w.Data)
	server, _ := binary.Uvarint(w.Data[max(size, 0):])
	return time.Duration(min(timeout, uint64(MaxPauseTimeout))), Arbiter{Server: ServerID(server), Token: w.ExpectedVersion}
}

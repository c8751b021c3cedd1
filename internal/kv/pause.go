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

// NewPause returns a WritePause that ends after timeout, unless a WriteResume ends it earlier.
func NewPause(shard ShardID, timeout time.Duration) Write {
	return Write{Kind: WritePause, Shard: shard, Data: binary.AppendUvarint(nil, uint64(timeout))}
}

// NewArbitratedPause returns a WritePause that delays each write only until the leader has asked the arbiter, and for at most
// timeout. The pause ends at the first write that the arbiter hears of after its period. It needs Format3.
func NewArbitratedPause(shard ShardID, timeout time.Duration, arbiter Arbiter) Write {
	write := NewPause(shard, timeout)
	write.Data, write.ExpectedVersion = binary.AppendUvarint(write.Data, uint64(arbiter.Server)), arbiter.Token
	return write
}

// ParsePause returns the arguments of a WritePause. The timeout is at most MaxPauseTimeout.
func (w *Write) ParsePause() (time.Duration, Arbiter) {
	timeout, size := binary.Uvarint(w.Data)
	server, _ := binary.Uvarint(w.Data[max(size, 0):])
	return time.Duration(min(timeout, uint64(MaxPauseTimeout))), Arbiter{Server: ServerID(server), Token: w.ExpectedVersion}
}

package shard

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// Request is a write as a front end sends it to a member.
type Request struct {
	ID    kv.RequestID
	Shard kv.ShardID
	// Since is an index that the shard had applied before the first send. A leader that no longer
	// remembers every request ID after it cannot tell a resend from a new request.
	Since kv.Index
	// Fence, once the write is applied, expires every request with a lower Since. A load that is
	// sent anew uses it, so that no copy of its first request can follow it.
	Fence kv.Index
	// Write is nil in a probe, which only finds the leader and its applied index.
	Write *kv.Write
	// NeedsRelay asks a follower to pass the request on to its leader.
	NeedsRelay bool
	// Deadline, unless 0, is the Unix millisecond on the leader's clock from which the write must not enter the log.
	// Its sender has then given up, so it could overwrite a later write.
	Deadline int64
	// LeaderDeadline replaces Deadline at one server. A relayed request needs it, because the relay may know another leader than the
	// sender does.
	LeaderDeadline LeaderDeadline
}

// LeaderDeadline is a Request.Deadline that is valid only on the clock of Leader. Leader is 0 if there is none.
type LeaderDeadline struct {
	Leader   kv.ServerID
	Deadline int64
}

// GetDeadline returns the deadline on the clock of leader, or 0.
func (request *Request) GetDeadline(leader kv.ServerID) int64 {
	if request.LeaderDeadline.Leader == leader {
		return request.LeaderDeadline.Deadline
	}
	return request.Deadline
}

// ResponseKind says how a member dealt with a Request.
type ResponseKind uint8

// The values are part of the wire format.
const (
	// Acknowledged means that a quorum has applied the write.
	Acknowledged ResponseKind = iota + 1
	// Leading answers a probe.
	Leading
	// NotLeader says nothing about the outcome; Leader may name a better server to ask.
	NotLeader
	// Expired means that the request is older than the retained request IDs, or its message than the retained receipts.
	Expired
	// Invalid means that the write breaks a limit, so that no leader accepts it.
	Invalid
	// Busy means that the write has waited too long behind other writes of large values.
	Busy
	// MayBeLost means that the write evaluates a key of a shard that has lost writes.
	MayBeLost
	// DiskFull means that the members lack disk space for the write.
	DiskFull
	// Late means that Request.Deadline has passed. Result.Output is the leader's time, as a varint of the same unit.
	Late
)

// Response answers a Request.
type Response struct {
	ID    kv.RequestID
	Shard kv.ShardID
	Kind  ResponseKind
	// Leader is 0 if the member knows of none.
	Leader kv.ServerID
	// Epoch and Applied are the member's; 0 if it does not hold the shard.
	Epoch   kv.Epoch
	Applied kv.Index
	Result  Result
	// LeaderTime, unless 0, is the Unix millisecond on the clock of Leader at which it responded.
	LeaderTime int64
}

// Result is the outcome of a write, as kv.WriteResult describes it.
type Result struct {
	_              struct{} `cbor:",toarray"`
	Outcome        kv.Outcome
	Version        kv.Index
	CatalogVersion kv.CatalogVersion
	Output         []byte
}

// idempotencyKeySize bounds the wire form of a kv.IdempotencyKey.
const idempotencyKeySize = 43

// GetWriteSize returns the bytes of data, items and joined messages in write.
func GetWriteSize(write *kv.Write) int {
	size := len(write.Data) + idempotencyKeySize*len(write.JoinedIdempotencyKeys)
	for _, item := range write.Items {
		size += kv.KeySize + len(item.Value)
	}
	return size
}

// ValidateWrite returns an error if no leader would accept write.
func ValidateWrite(write *kv.Write) error {
	if write.Kind < kv.WriteEvaluate || write.Kind > kv.WriteFetch {
		return fmt.Errorf("unknown write kind %d", write.Kind)
	}
	if size := GetWriteSize(write); size > kv.MaxWriteSize {
		return fmt.Errorf("write has %d bytes, limit %d", size, kv.MaxWriteSize)
	}
	if write.Kind == kv.WriteBatch && len(write.Items) > kv.MaxBatchItems {
		return fmt.Errorf("batch has %d items, limit %d", len(write.Items), kv.MaxBatchItems)
	}
	largest := 0
	if write.Kind == kv.WriteCompareAndSwap {
		largest = len(write.Data)
	}
	for _, item := range write.Items {
		largest = max(largest, len(item.Value))
	}
	if largest > kv.MaxValueSize {
		return fmt.Errorf("value has %d bytes, limit %d", largest, kv.MaxValueSize)
	}
	return write.ValidateTags()
}

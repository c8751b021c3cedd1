package kv

import (
	"errors"
	"math"
	"time"
)

const (
	// MaxWriteSize is the most bytes of data and items in one Write.
	MaxWriteSize = 2 * MaxValueSize
	// MaxBatchItems is the most items in one WriteBatch.
	MaxBatchItems = 4096
	// MaxOutputSize is the most bytes in Evaluation.Output, so that a result fits a datagram.
	MaxOutputSize = 128
)

// ErrDiskFull means that a write was refused because members of its shard lack disk space.
var ErrDiskFull = errors.New("not enough free disk space on the servers")

// RequestID identifies a write across its resends, or a transaction.
type RequestID [16]byte

// WriteKind selects what a Write does.
type WriteKind uint8

// The values are part of the wire format.
const (
	// WriteEvaluate runs the Evaluator at the leader on the value of Key, with Data as operation.
	WriteEvaluate WriteKind = iota + 1
	// WriteCompareAndSwap stores Data (empty: deletes) at Key if its version is ExpectedVersion.
	WriteCompareAndSwap
	// WriteLoad stores Items unconditionally. They must all belong to Shard.
	WriteLoad
	// WritePublish raises the catalog version of Shard to CatalogVersion. Data, the catalog
	// commands that lead to that version, is handed to the server of each member.
	WritePublish
	// WritePin makes the members of Shard keep their present state readable under Pin.
	WritePin
	// WriteBatch runs the Evaluator on each of Items in order, with the item's Value as operation,
	// and stores the results in one log entry. The keys must all belong to Shard. Once the
	// evaluations have read or produced MaxValueSize bytes, the remaining items are left out of
	// WriteResult.Items and have no effect.
	WriteBatch
	// WritePause makes the leader of Shard ask an arbiter before each other write; see NewArbitratedPause. The leader acknowledges
	// it at once, with a token as WriteResult.Version.
	WritePause
	// WriteResume ends the pause whose token is ExpectedVersion. Its Version is the index at which the
	// log ended with the pause. If a write has passed the pause after its timeout, the outcome is VersionMismatch.
	WriteResume
	// WriteAdvanceArbiter goes to the server that leads Shard, and has no log entry. If ExpectedVersion is the token of that
	// server's Arbiter, it draws a new one, and otherwise ends with VersionMismatch. ParseArbiter takes either result.
	WriteAdvanceArbiter
	// WriteFetch changes nothing. Its Output is a JournalTail whose Records are the values of ReadKeys, which are in JournalZone, as far as they fit.
	// Data is that of a WriteResume. It needs Format4.
	WriteFetch
)

// WriteClass says on whose behalf a write is made, which decides whether a shard that is short of disk space admits it.
type WriteClass uint8

// The values are part of the wire format.
const (
	// ClassClient is refused if it adds data while a quorum is nearly out of space.
	ClassClient WriteClass = iota
	// ClassImport is refused if it stores any value while one member is short of space.
	ClassImport
	// ClassCleanup finishes admitted work or frees space, and is never refused.
	ClassCleanup
	// ClassSystem is work of a bounded rate that keeps zones valid, such as serials. It is refused only if it stores a value
	// while the disks of a quorum are full.
	ClassSystem
	// ClassReplacement adds data only until older data is deleted, as a renewed signature does. It is refused
	// while a quorum lacks the space to compact. A leader of Format3 takes it for ClassClient.
	ClassReplacement
)

// AnyCatalog as Write.CatalogVersion marks a write that is valid under every catalog.
const AnyCatalog CatalogVersion = math.MaxUint64

// Write is one request to a shard's leader. It is acknowledged once Quorum members have applied it.
type Write struct {
	Kind WriteKind
	// Shard is the target of the kinds that have no Key.
	Shard ShardID
	// CatalogVersion is, for WriteEvaluate, WriteCompareAndSwap and WriteBatch, the catalog under
	// which the write was routed. A shard answers StaleCatalog if a newer one may have changed the
	// zone of a key.
	CatalogVersion CatalogVersion
	Key            Key
	// ExpectedVersion is 0 for a key that must not exist.
	ExpectedVersion Index
	Data            []byte
	Items           []Item
	Pin             PinID
	// IdempotencyKey, unless zero, protects a WriteEvaluate, WriteCompareAndSwap or WriteBatch from being
	// applied for a second copy of a client's message.
	IdempotencyKey IdempotencyKey
	// IsAtomic makes a WriteBatch that cannot evaluate all its items end with TooLarge.
	IsAtomic bool
	// ReadKeys lists keys that the Evaluator will pass to Entry.Get, so that the leader fetches
	// their fragments in the same round as those of Key. It affects only latency.
	ReadKeys []Key
	// Scope, unless nil, limits the writes that a WritePublish makes stale.
	Scope *CatalogScope
	// JoinedIdempotencyKeys identifies further messages that a WriteBatch applies together with that of IdempotencyKey. The write ends
	// with Repeated if any of them has a receipt, and otherwise stores a receipt for each.
	JoinedIdempotencyKeys []IdempotencyKey
	Class                 WriteClass
	// SkipsArbiter lets a write pass an arbitrated pause. It must change nothing that a journal records.
	SkipsArbiter bool
	// Deadline, unless zero, shortens the time for which the write is resent and may enter the log.
	Deadline time.Time
}

// GetShard returns the shard that the write goes to, in a cluster of shardCount hash ranges.
func (w *Write) GetShard(shardCount int) ShardID {
	if w.Kind == WriteEvaluate || w.Kind == WriteCompareAndSwap {
		return w.Key.Shard(shardCount)
	}
	return w.Shard
}

// IsLogged reports whether the write becomes a log entry.
func (w *Write) IsLogged() bool { return w.Kind != WritePause && w.Kind != WriteAdvanceArbiter }

// AllIdempotencyKeys yields IdempotencyKey and each of JoinedIdempotencyKeys, except those that are zero.
func (w *Write) AllIdempotencyKeys(yield func(*IdempotencyKey) bool) {
	if w.IdempotencyKey.Expiry != 0 && !yield(&w.IdempotencyKey) {
		return
	}
	for index := range w.JoinedIdempotencyKeys {
		if idempotencyKey := &w.JoinedIdempotencyKeys[index]; idempotencyKey.Expiry != 0 && !yield(idempotencyKey) {
			return
		}
	}
}

// CatalogScope says that the catalog versions after Since affect the writes of Zones only.
type CatalogScope struct {
	Since CatalogVersion `cbor:"1,keyasint,omitzero"`
	Zones []ZoneID       `cbor:"2,keyasint,omitzero"`
}

// IdempotencyKey identifies a client's message across front ends and restarts. The log entry that applies the
// message stores a receipt, and a later write with the same Fingerprint and Expiry ends with Repeated.
type IdempotencyKey struct {
	// Fingerprint is 64 bits of the message's MAC.
	Fingerprint uint64 `cbor:"1,keyasint,omitzero"`
	// Expiry is the last Unix second in which a front end accepts the message.
	Expiry int64 `cbor:"2,keyasint,omitzero"`
	// ReceivedAt is the Unix second in which this copy arrived.
	ReceivedAt int64 `cbor:"3,keyasint,omitzero"`
	// Code is stored in the receipt, unless an Evaluation sets a Code that is not 0.
	Code uint8 `cbor:"4,keyasint,omitzero"`
	// IsCheck makes the write look for a receipt, and store none.
	IsCheck bool `cbor:"5,keyasint,omitzero"`
	// ArrivalID, unless 0, is shared by the copies that a cell sends for one arrival of the message. It gets a second receipt, and needs Format4.
	ArrivalID uint64 `cbor:"6,keyasint,omitzero"`
}

// Repetition describes the first copy of a Repeated write.
type Repetition struct {
	// Code is the one in the receipt.
	Code uint8
	// AgeSeconds is the time from the arrival of the first copy to that of this one, from 0 to 255.
	AgeSeconds uint8
	// WouldDiffer says that this copy, taken for a new message, might have changed a value or been rejected.
	WouldDiffer bool
	// IsSameArrival says that the first copy had the same IdempotencyKey.ArrivalID, so this one is no new message.
	IsSameArrival bool
}

// Outcome is the acknowledged result of a Write. Only Applied changes anything.
type Outcome uint8

// The values are part of the disk and wire formats.
const (
	// Applied means that the write took effect; an evaluation may have left the value unchanged.
	Applied Outcome = iota + 1
	// VersionMismatch means that a WriteCompareAndSwap found another version, or a WriteResume no intact pause.
	VersionMismatch
	// StaleCatalog means that the shard has a newer catalog.
	StaleCatalog
	// Repeated means that the shard has a receipt for Write.IdempotencyKey or one of Write.JoinedIdempotencyKeys.
	Repeated
	// Canceled means that an Evaluation set CancelsWrite. The outputs are returned.
	Canceled
	// TooLarge means that a WriteBatch with IsAtomic reads or produces too many bytes.
	TooLarge
)

// WriteResult is the response to a Write.
type WriteResult struct {
	// Err is ErrUnknownOutcome or ErrOverloaded, possibly wrapped; the other fields are then zero.
	Err     error
	Outcome Outcome
	// Version is the version of Key after the write; 0 if it does not exist.
	Version Index
	// CatalogVersion is the shard's catalog version at the write.
	CatalogVersion CatalogVersion
	// Output is what the Evaluator returned for Key.
	Output []byte
	// Items has a result for each evaluated item of a WriteBatch that is Applied or Canceled.
	Items []ItemResult
	// Repetition is set if Outcome is Repeated.
	Repetition Repetition
	// Publication is set by a WritePublish, unless the leader runs the first release.
	Publication Publication
}

// Publication is the state of a shard's leader at a WritePublish.
type Publication struct {
	// ReceiptExpiry is Entry.GetLastReceiptExpiry.
	ReceiptExpiry int64
	// Time is the wall-clock time.
	Time time.Time
}

// ItemResult is the result of one item of a WriteBatch.
type ItemResult struct {
	// Version is the version of the item's key after the write; 0 if it does not exist.
	Version Index
	Output  []byte
}

// Evaluation is the result of an Evaluator.
type Evaluation struct {
	// Changed says whether Value replaces the stored value.
	Changed bool
	// Value is the whole new value, at most MaxValueSize bytes; empty deletes the key.
	Value []byte
	// Output is returned to the writer and stored in the log. It has at most MaxOutputSize bytes.
	Output []byte
	// Code, unless 0, is stored in the receipt of Write.IdempotencyKey. In a batch the first such code counts.
	Code uint8
	// IsBlocked says that the writer will try again, so that no receipt must be stored.
	IsBlocked bool
	// CancelsWrite discards the changes of every item of the write, and stores no receipt.
	CancelsWrite bool
	// Note, unless nil, is journaled by package transaction once the accepted mutation takes effect. The shard ignores it.
	Note []byte
}

// Evaluator applies operation to a key's current value (nil and version 0 if there is none).
// It runs at the shard's leader, must not block or panic, and must not modify or retain value.
// It may run several times for one write, and only the last run counts.
type Evaluator func(entry Entry, value []byte, version Index, operation []byte) Evaluation

// Entry is the log entry that an Evaluator contributes to. It gives access to the other keys of the
// same shard, whose changes are applied atomically with that of the evaluated key.
//
// Writes and pins see all changes of an entry or none. A read makes only its own key visible, so until
// the write is acknowledged, a read that sees one change can be followed by one that misses another.
type Entry interface {
	// GetKey returns the key that is being evaluated.
	GetKey() Key
	// GetIndex returns the version of every value that the entry stores.
	GetIndex() Index
	// GetAcknowledgedIndex returns an index up to which every read sees the changes of all entries.
	GetAcknowledgedIndex() Index
	// GetLastReceiptExpiry returns the highest IdempotencyKey.Expiry that the shard has a receipt for, or 0.
	GetLastReceiptExpiry() int64
	// MakeKey is MakeShardKey for the shard of the entry.
	MakeKey(zone ZoneID, suffix uint64) Key
	// Get returns the value of key, including the changes of this entry; nil and 0 if there is none.
	// If the leader has to fetch the value first, Get returns nil and the Evaluator runs again.
	Get(key Key) (value []byte, version Index)
	// Put stores value, which must not change afterwards; an empty one deletes key. The values of
	// one evaluation, Evaluation.Value included, have at most MaxWriteSize bytes together.
	Put(key Key, value []byte)
}

// Package cellwire defines and encodes the messages that keep cells current: those between a shard's leader and the members of
// its cell groups, and those of a fill. The network may lose, delay, duplicate or reorder each. The package performs no I/O.
package cellwire

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// Message is a pointer to an Invalidate, Values, Held, FillRequest or FillReply.
type Message interface {
	// GetLog returns the log that the message refers to.
	GetLog() Log
	getKind() kind
	encode(*wire.Writer)
	decode(*wire.Reader)
}

// Log names one history of a shard. An operator's recovery starts a new one, whose positions cannot be compared with earlier ones.
type Log struct {
	Shard kv.ShardID
	// DamagedAt is the catalog version of the shard's last recovery, or 0.
	DamagedAt kv.CatalogVersion
}

// GetLog implements Message.
func (l Log) GetLog() Log { return l }

// Range is the log entries above After, up to and including Last, in the log of the leader of Term.
type Range struct {
	Term        uint64
	After, Last kv.Index
}

// Invalidate carries the invalidations of a Range from its leader. With an empty range it only asks for a Held.
type Invalidate struct {
	Log
	Range
	// SentAt is the leader's time, which Held returns.
	SentAt time.Duration
	// Entries is the concatenation of Invalidation.Encode for each entry of the range that needs one.
	Entries []byte
}

// Invalidation is what the members of the cells must hold before one log entry may commit.
type Invalidation struct {
	Index kv.Index
	// Keys lists the keys that the entry writes.
	Keys []kv.KeyDigest
	// Ending lists the generations that it deactivates.
	Ending []kv.Generation
	// CatalogVersion, unless 0, is the version that it publishes, and Attachment the Data of its kv.WritePublish.
	CatalogVersion kv.CatalogVersion
	Attachment     []byte
}

// Values carries the receiver's fragments of the stable entries above After, up to and including Last.
type Values struct {
	Log
	After  kv.Index
	Last   kv.Position
	SentAt time.Duration
	// Floor, unless 0, says that the leader has no entry at or below it. A member below Floor starts a fill at Last, which equals After.
	Floor kv.Index
	// Fence, unless 0, is a Held.Nonce. The leader proposed an entry after it had received that nonce, and Last is at or above that entry.
	Fence uint64
	// CatalogVersion is at least that of the shard at Last.
	CatalogVersion kv.CatalogVersion
	// Active lists the receiver's generations that are active at Last.
	Active []kv.Generation
	// Records holds fragments and tombstones in log order.
	Records pagemerge.Packed
}

// Held is a member's report. It answers Invalidate and Values, and a member that lacks a leader sends it to the whole home group.
type Held struct {
	Log
	// Range is one whose every invalidation the member has received.
	Range
	// Nonce identifies the member's start. It is 0 if the server lacks the shard, and so answers no read of it.
	Nonce uint64
	// AsOf is the last entry whose values it has, or 0.
	AsOf       kv.Index
	NeedsFence bool
	// IsFilling says that the member lacks values at or below AsOf. It needs kv.Format5.
	IsFilling bool
	// Echo is the SentAt of the last message that this one answers, or 0.
	Echo time.Duration
	// Pressure is repeated for as long as the member has any.
	Pressure MemoryPressure
}

// MemoryPressure says how close a server of a cell is to running out of memory.
type MemoryPressure uint8

// The values are part of the wire format, and equal the first three of shard.DiskPressure.
const (
	// HasMemory refuses nothing.
	HasMemory MemoryPressure = iota
	// RefusesImports on any member makes the leader refuse loads.
	RefusesImports
	// RefusesGrowth stops the member's fills. On a quorum it makes the leader refuse the updates that enlarge a value.
	RefusesGrowth
)

// Cursor is a position in the scan of one source. The zero value starts a scan.
type Cursor struct {
	// Table identifies the source's table, for which alone ScanCursor is valid.
	Table uint64
	ramtable.ScanCursor
}

// FillRequest asks a member of the home group or of a cell for its fragments of the values that were written at or below Base.
type FillRequest struct {
	Log
	Nonce uint64
	Base  kv.Index
	// Since, unless 0, leaves out what was written at or below it. It needs kv.Format5.
	Since kv.Index
	// ListsDeletions asks for the keys that were deleted above Since, as records without data, in the order of their versions.
	ListsDeletions bool
	// Keys selects the values. If it is empty, the request is for the page at Cursor.
	Keys   []kv.Key
	Cursor Cursor
	// Delay is the time that the requester's last page has spent in queues.
	Delay time.Duration
	// Digest, unless it has no bins, asks for a sum in place of a page. The sum omits Keys.
	Digest DigestRequest
}

// DigestRequest asks a member of the home group for the sum of the keyed hashes of its fragments in some bins of ramtable.GetBin.
type DigestRequest struct {
	// The reply covers at least FirstBin, and no bin from EndBin on.
	FirstBin, EndBin int
	Secret           [2]uint64
	// MinApplied is the index that the source must have reached, also for a page.
	MinApplied kv.Index
}

// FillStatus is the outcome of a FillRequest.
type FillStatus uint8

// The values are part of the wire format.
const (
	// FillServed means that the other fields of the reply are valid.
	FillServed FillStatus = iota
	// FillBehind means that the source has not reached Base yet.
	FillBehind
	// FillRefused means that the source lacks the shard, or the table of the cursor.
	FillRefused
	// FillLacksDeletions means that the source does not remember all those that ListsDeletions asks for.
	FillLacksDeletions
)

// FillReply answers the FillRequest with the same Nonce.
type FillReply struct {
	Log
	Nonce  uint64
	Status FillStatus
	// Applied is the index whose state the source had. Records lacks the keys that were written above Base and up to Applied.
	Applied kv.Index
	// CatalogFloor is a catalog version at which every zone that the source has purged was dead.
	CatalogFloor kv.CatalogVersion
	Records      Fragments
	// KeyCount and TableBytes are the size of the source's table.
	KeyCount, TableBytes uint64
	// IsLoaded says that the source serves lookups.
	IsLoaded bool
	// Sum answers a DigestRequest for the bins from its FirstBin to below EndBin.
	Sum    uint64
	EndBin int
	// Next continues the scan, unless IsLast.
	Next   Cursor
	IsLast bool
	// Pause is the time that the receiver should leave between its request and the next one.
	Pause time.Duration
}

package kv

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/base/errorcode"
)

var (
	// ErrNoQuorum means that a read did not hear a quorum by its deadline.
	ErrNoQuorum = errorcode.New("no quorum", "no quorum of the shard's members replied in time")
	// ErrMayBeLost means that a key is in a shard that has lost writes, so its value or its absence may be outdated.
	ErrMayBeLost = errorcode.New("may be lost",
		"the zone may have lost records: restore it from a backup, or run `stripedns shard accept-loss`")
	// ErrOverloaded means that a request was shed before it had any effect.
	ErrOverloaded = errorcode.New("overloaded", "overloaded")
	// ErrUnknownOutcome means that a write is applied wholly, possibly later, or not at all.
	ErrUnknownOutcome = errorcode.New("outcome unknown", "outcome unknown: no quorum of the shard's members acknowledged in time")
)

// Store is the cluster as a linearizable key-value store. Code that blocks only in these methods,
// and starts no goroutine, runs unchanged in the deterministic simulator.
type Store interface {
	// Read performs one quorum read per key, in parallel. The caller owns the returned values.
	Read(ctx context.Context, keys ...Key) ([]ReadResult, error)
	// Write submits the writes in parallel, each at most once, and returns a result for each.
	Write(ctx context.Context, writes ...Write) []WriteResult
	// Sleep returns after duration, or with the error of ctx.
	Sleep(ctx context.Context, duration time.Duration) error
	// NewID returns a random identifier.
	NewID() RequestID
}

// ReadResult is the outcome of a quorum read.
type ReadResult struct {
	// Value is the verified plain value; nil if the key does not exist.
	Value []byte
	// Version is 0 if the key does not exist.
	Version Index
	// CatalogVersion is the highest among the replies. A reader that chose the key under an older
	// catalog must discard the result, fetch that version and route again.
	CatalogVersion CatalogVersion
}

// Scanner reads whole zones, for export.
type Scanner interface {
	// ScanPinned calls visit, in key order, with pages of the verified values that zone had in
	// shard when pin was written. The items are valid only during the call.
	ScanPinned(ctx context.Context, shard ShardID, pin PinID, zone ZoneID, visit func([]Item) error) error
	// ScanPinnedZones is ScanPinned for the zones from first to last, which are at most MaxScannedZones.
	ScanPinnedZones(ctx context.Context, shard ShardID, pin PinID, first, last ZoneID, visit func([]Item) error) error
	// ReleasePin lets every shard drop the pinned state before it expires. It is best effort, and works after ctx has ended.
	ReleasePin(ctx context.Context, pin PinID)
}

// SeekingScanner is a Scanner that need not read the keys before a given one.
type SeekingScanner interface {
	// ScanPinnedFrom is Scanner.ScanPinned for the keys from first to the end of its zone.
	ScanPinnedFrom(ctx context.Context, shard ShardID, pin PinID, first Key, visit func([]Item) error) error
}

// SurvivorScanner reads what a recovered shard still has.
type SurvivorScanner interface {
	// ScanSurvivors is Scanner.ScanPinned that does not fail with ErrMayBeLost. Any value may be missing or outdated.
	ScanSurvivors(ctx context.Context, shard ShardID, pin PinID, zone ZoneID, visit func([]Item) error) error
}

// MaxScannedZones bounds the zone IDs that a member checks for damage before each page of a scan.
const MaxScannedZones = 4096

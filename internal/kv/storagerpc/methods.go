// Package storagerpc declares the RPCs that a storage server answers on its peer port.
package storagerpc

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

var (
	controllers = []pki.Role{pki.RoleServer, pki.RoleAdmin}
	operators   = []pki.Role{pki.RoleAdmin}
)

var (
	// GetStatus describes the server and its replicas.
	GetStatus = transport.Method[struct{}, Status]{Name: "node.status", Roles: pki.AllRoles}
	// ScanPinned returns one page of a pinned state. It fails with shard.ErrNotPinned on a member
	// that has not applied the pin yet, or never will. Pass the pages of a quorum to pagemerge.Merge.
	ScanPinned = transport.Method[ScanRequest, *pagemerge.Page]{Name: "node.scan"}
	// GetLateness returns the time that the server's lookups wait for a processor. Earlier builds lack it.
	GetLateness = transport.Method[struct{}, time.Duration]{Name: "node.lateness"}
	// ReleasePin frees the pinned states of all shards of the server before their timeout.
	ReleasePin = transport.Method[kv.PinID, struct{}]{Name: "node.release"}
	// Adopt makes the server take its slot of a shard over from the present member. It returns at
	// once, and may be repeated.
	Adopt = transport.Method[AdoptRequest, struct{}]{Name: "node.adopt", Roles: controllers}
	// ConfirmVersion returns once the server has fetched the catalog of a version.
	ConfirmVersion = transport.Method[kv.CatalogVersion, struct{}]{Name: "node.confirm", Roles: controllers}
	// Repair makes the server verify its record of one key against the other members.
	Repair = transport.Method[RepairRequest, struct{}]{Name: "node.repair", Roles: pki.AllRoles}

	// ConfirmNotRestored is shard.Host.ConfirmNotRestored.
	ConfirmNotRestored = transport.Method[struct{}, int]{Name: "node.unrestored", Roles: operators}
	// ConfirmRecovered is shard.Host.ConfirmRecovered. Earlier builds lack it.
	ConfirmRecovered = transport.Method[kv.ShardID, int]{Name: "node.recovered", Roles: operators}
	// FreezeAssessed is shard.Host.FreezeAssessed.
	FreezeAssessed = transport.Method[shard.FreezeRequest, shard.FrozenState]{Name: "node.freeze.assessed", Roles: operators}
	// ReadFrozen is shard.Host.ReadFrozen. It ignores the request's ID and Last.
	ReadFrozen = transport.Method[ScanRequest, *pagemerge.Page]{Name: "node.frozen.read", Roles: operators}
	// WriteFrozen is shard.Host.WriteFrozen.
	WriteFrozen = transport.Method[WriteFrozenRequest, struct{}]{Name: "node.frozen.write", Roles: operators}
	// Thaw is shard.Host.Thaw.
	Thaw = transport.Method[AdoptRequest, struct{}]{Name: "node.frozen.thaw", Roles: operators}
	// Restart is shard.Host.Restart.
	Restart = transport.Method[RestartRequest, struct{}]{Name: "node.frozen.restart", Roles: operators}
)

// FloodedLookupDelay is the wait of fragment reads at which a server counts as flooded: the latency
// goal of a whole lookup. A flood of the DNS port alone does not cause it.
const FloodedLookupDelay = 20 * time.Millisecond

// Status describes one storage server.
type Status struct {
	Server kv.ServerID
	// Build is the program's version, and LatestFormat the highest format that it supports. A build of format 1 sends neither.
	Build        string
	LatestFormat kv.Format
	Replicas     []shard.ReplicaStatus
	// RoundTrips holds the round trip to each server that shares a shard with this one and answers.
	RoundTrips map[kv.ServerID]time.Duration
	// RebuildRate is the records per second of the present rebuild; 0 without one.
	RebuildRate float64
	// LookupDelay is how long fragment reads currently wait at the server.
	LookupDelay time.Duration
	// IsFlooded says that the server sheds a large share of its lookups or fragment reads.
	IsFlooded bool
	// HasRecentEvacuation is shard.Host.HasRecentEvacuation.
	HasRecentEvacuation bool `cbor:",omitempty"`
	// DiskPressure says which writes the server lacks disk space for.
	DiskPressure shard.DiskPressure
	// IsShortOfMemory is shard.Host.IsShortOfMemory.
	IsShortOfMemory bool `cbor:",omitempty"`
	// IsDiskStalled is shard.Host.IsDiskStalled.
	IsDiskStalled bool `cbor:",omitempty"`
}

// Pin names the pinned state of one shard.
type Pin struct {
	Shard kv.ShardID
	ID    kv.PinID
}

// ScanRequest asks for the page that starts at First and ends at Last or earlier.
type ScanRequest struct {
	Pin
	First, Last kv.Key
	// IsSmall asks for a smaller page. The first release ignores it.
	IsSmall bool `cbor:",omitempty"`
	// AcceptsDamage asks for the page even if its zone is damaged.
	AcceptsDamage bool `cbor:",omitempty"`
}

// AdoptRequest names a shard with its last known group.
type AdoptRequest struct {
	Shard kv.ShardID
	Group kv.Group
	// HasQuorum says that the caller has just seen Group serve without the server.
	HasQuorum bool
}

// RepairRequest names a record that failed its checksum.
type RepairRequest struct {
	Shard kv.ShardID
	Key   kv.Key
}

// WriteFrozenRequest carries recovered records.
type WriteFrozenRequest struct {
	Shard    kv.ShardID
	Recovery shard.RecoveryID
	Records  pagemerge.Packed
}

// RestartRequest describes the new Raft group of a recovered shard.
type RestartRequest struct {
	Shard          kv.ShardID
	Recovery       shard.RecoveryID
	Membership     shard.Membership
	CatalogVersion kv.CatalogVersion
	// Cells and ReceiptFloor are ignored by a build that lacks kv.Format5.
	Cells        cellfeed.State
	ReceiptFloor int64
}

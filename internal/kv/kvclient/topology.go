package kvclient

import (
	"net/netip"

	"github.com/stripedns/stripedns/internal/kv"
)

// Topology is a process's cached, versioned description of the cluster. The layer above owns it, and
// its encoding is opaque here: Routes only passes it between processes when a reply shows that a copy is
// outdated. Its methods must not block, and are called concurrently.
type Topology interface {
	// GetVersion returns the version of the cached copy.
	GetVersion() kv.CatalogVersion
	// GetMaxServerID returns the highest ID ever assigned, as far as the cached copy knows.
	GetMaxServerID() kv.ServerID
	// SharesLeaders reports whether all shards of a group prefer the same leader.
	SharesLeaders() bool
	// Subscribe calls apply with the present placement, and then with that of each newer copy, in order.
	Subscribe(apply func(Placement))
	// EncodeSince returns the version of the cached copy, and what a copy at knownVersion lacks of it.
	// Unless realm is empty, that is redacted for its cells.
	EncodeSince(knownVersion kv.CatalogVersion, realm string) (kv.CatalogVersion, []byte)
	// InstallEncoded adopts the result of another process's EncodeSince.
	InstallEncoded(encoded []byte) error
}

// Placement says which servers hold each shard, and where they are. It is immutable.
type Placement struct {
	// Groups is indexed by shard. Its length never changes.
	Groups  []kv.Group
	Servers map[kv.ServerID]Location
	// CellGroups holds the groups of this process's cell, indexed by shard. It is nil outside a cell. The Epoch of a group is
	// its generation, or 0 if the shard has no group in the cell.
	CellGroups []kv.Group
	// NeighborGroups holds the same for each cell that this process's cell trusts. Its order differs between the servers of a cell.
	NeighborGroups [][]kv.Group
	// CellServers holds the servers of all cells. Servers holds only those of the core.
	CellServers map[kv.ServerID]Location
}

// Location describes one server.
type Location struct {
	Address netip.AddrPort
	// Domain is the index of the server's failure domain, and so its slot in every group.
	Domain kv.Slot
}

package kv

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Generation names one activation of five members of a cell. It is the Epoch of their Group. The catalog never gives one
// number to two groups of a shard, and never lists a number again once it has dropped it.
type Generation = Epoch

// SnapshotID names the contents of a cell at one instant, which the members still serve after their leases have expired. A stale read
// carries it in place of its generation. It has StaleFlag, or is 0 for the current contents.
type SnapshotID = Generation

// StaleFlag tells a SnapshotID from a Generation.
const StaleFlag Generation = 1 << 31

// GetSnapshot returns the generation of a read if that is a SnapshotID, and else 0.
func (e Epoch) GetSnapshot() SnapshotID {
	if e&StaleFlag == 0 {
		return 0
	}
	return e
}

// Position locates a log entry. Unlike an Index, it also orders the entries of deposed leaders, which never commit.
type Position struct {
	Term  uint64
	Index Index
}

// Compare orders positions by term first.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// CellPlan is what one version of the catalog says of the cell groups of a shard.
type CellPlan struct {
	CatalogVersion CatalogVersion
	// Groups should be active. The shard's leader activates each once three of its members have started, and deactivates all others.
	Groups []Group
	// Suspended lists the generations in Groups that no leader may activate yet, because their servers were revoked.
	Suspended []Generation
	// Retired should not be active, but its members may answer until the deactivation has committed.
	Retired []Group
	// MaxGeneration is the highest generation that the catalog has given to any group.
	MaxGeneration Generation
}

// HasEnded reports whether the members of generation are known to answer nothing, so that no log entry waits for them.
func (p *CellPlan) HasEnded(generation Generation) bool {
	hasGeneration := func(group Group) bool { return group.Epoch == generation }
	return generation <= p.MaxGeneration && !slices.ContainsFunc(p.Groups, hasGeneration) && !slices.ContainsFunc(p.Retired, hasGeneration)
}

// IsInCells reports whether cells hold the key. The catalog, the journals, the histories and the status records stay in the core.
func (k Key) IsInCells() bool { return k.Zone() != CatalogZone && !k.Zone().IsAuxiliary() }

// IsPlaceholder reports whether a record of a cell stands for a value that depends on a transaction's decision. Only the core has that.
// A placeholder is a fragment without data, and makes its key pending.
func (r Record) IsPlaceholder() bool { return r.Kind == Fragment && len(r.Data) == 0 }

// KeyDigest stands for a key in an invalidation. Keys with equal digests are pending together, which costs only a read in the core.
type KeyDigest uint64

// GetDigest returns the digest of the key.
func (k Key) GetDigest() KeyDigest {
	return KeyDigest(binary.BigEndian.Uint64(k[:]) ^ binary.BigEndian.Uint64(k[8:]))
}

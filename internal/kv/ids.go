package kv

// The geometry of the code. Quorums follow from it; changing it changes the storage format.
const (
	// DataFragments is the number of fragments that decode a value.
	DataFragments = 3
	// ParityFragments is the number of members that a group can lose.
	ParityFragments = 2
	// GroupSize is the number of members of a shard, and of failure domains.
	GroupSize = DataFragments + ParityFragments
	// Quorum is the number of members that a read hears and a write reaches:
	// a majority, and enough to decode.
	Quorum = max(DataFragments, GroupSize/2+1)
)

type (
	// ServerID identifies a storage server. IDs start at 1; 0 means none.
	ServerID uint32
	// ShardID identifies a Raft group: CatalogShard, or a hash range numbered from 1.
	ShardID uint32
	// Slot is a position in a group, 0 to GroupSize-1. It equals the failure domain's index.
	Slot uint8
	// Index is a position in one shard's Raft log. A record's version is the Index of its write.
	Index uint64
	// Epoch counts the replacements of a shard's members.
	Epoch uint32
	// ZoneID identifies one import of a zone. IDs are never reused.
	ZoneID uint32
	// CatalogVersion counts the changes of the catalog.
	CatalogVersion uint64
	// PinID identifies a point-in-time view of a shard, held for an export.
	PinID uint64
)

const (
	// CatalogShard is the metadata group. It uses the same protocol as the other shards.
	CatalogShard ShardID = 0
	// CatalogZone is the zone of every key in CatalogShard.
	CatalogZone ZoneID = 0
	// ProbeZone makes the key for a read that only has to reach some data shard, and for the receipts of a zone that is not served.
	// No zone has this ID.
	ProbeZone ZoneID = 1
	// TransactionZone holds the records of the transactions in progress, of all zones. It is never purged.
	TransactionZone ZoneID = 1<<32 - 1
)

// Group lists the servers that hold a shard in one epoch, indexed by Slot.
type Group struct {
	Epoch   Epoch               `json:"epoch"`
	Servers [GroupSize]ServerID `json:"servers"`
}

// FindSlot returns the slot that server holds.
func (g Group) FindSlot(server ServerID) (Slot, bool) {
	for slot, candidate := range g.Servers {
		if candidate == server {
			return Slot(slot), true
		}
	}
	return 0, false
}

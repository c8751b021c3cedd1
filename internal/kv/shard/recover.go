package shard

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// The methods of this file serve an operator's recovery of a shard that has lost its quorum of
// disks: FreezeAssessed on all five servers, ReadFrozen and WriteFrozen for each page, then Restart.
// If that is interrupted once a quorum serves, Thaw lets the other replicas join it.

// FrozenState describes what a frozen replica holds.
type FrozenState struct {
	// Applied is the index whose state the records have; 0 if the disk was empty.
	Applied kv.Index
	// HighestIndex is at least every version and every committed index that the replica knows.
	HighestIndex   kv.Index
	Epoch          kv.Epoch
	CatalogVersion kv.CatalogVersion
	// FrozenAt is the server's Unix second. It is 0 from a build that lacks kv.Format5.
	FrozenAt int64
}

// RecoveryID identifies one run of a recovery. It is 0 for those of the release of kv.Format2.
type RecoveryID uint64

// ErrConcurrentChange means that a recovery's assessment or frozen replicas are outdated.
var ErrConcurrentChange = errorcode.New("recovery overtaken", "another recovery or a restart of the server has intervened; see `stripedns status`, and run the command again if necessary")

// FreezeRequest is the argument of FreezeAssessed.
type FreezeRequest struct {
	Shard    kv.ShardID
	Recovery RecoveryID
	// AssessedID is the replica's Raft ID at the assessment, or 0 if it had none.
	AssessedID RaftID
	// AppliesLog makes the replica apply its whole log first. A member stores its commit index lazily, so after
	// a restart the entries beyond it can have been acknowledged. They can also have an unknown outcome.
	AppliesLog bool
}

// FreezeAssessed is Freeze, after which only request.Recovery can write to the replica or restart it. A replica that
// has received a Raft ID since the assessment refuses, because its shard may be serving.
func (h *Host) FreezeAssessed(request FreezeRequest) (FrozenState, error) {
	if r := h.findReplica(request.Shard); h.err == nil && r != nil {
		if r.store.ID != 0 && r.store.ID != request.AssessedID {
			return FrozenState{}, ErrConcurrentChange
		}
		if request.AppliesLog && r.store.Phase == Following {
			h.beginCall()
			r.store.applyWholeLog()
		}
	}
	return h.freezeReplica(request.Shard, request.Recovery)
}

// Freeze retires the Raft ID of shard, and keeps the replica from joining or serving.
func (h *Host) Freeze(shard kv.ShardID) (FrozenState, error) { return h.freezeReplica(shard, 0) }

func (h *Host) freezeReplica(shard kv.ShardID, recovery RecoveryID) (FrozenState, error) {
	if h.err != nil {
		return FrozenState{}, h.err
	}
	h.beginCall()
	r := h.addReplica(shard)
	highestIndex := max(r.store.log.getLastIndex(), r.store.highestVersion, r.store.Membership.Version, r.store.RetiredAt)
	r.store.Phase, r.store.recovery = Frozen, recovery
	r.retireRaftID(r.store.Membership)
	h.commitDurably()
	return FrozenState{
		Applied: r.store.RetiredAt, HighestIndex: highestIndex, Epoch: r.store.Membership.Epoch,
		CatalogVersion: max(r.store.CatalogVersion, h.state.CatalogFloor), FrozenAt: h.options.GetWallTime().Unix(),
	}, h.err
}

func (s *replicaStore) applyWholeLog() {
	s.stopServing()
	s.applyPostponed()
	for index := s.Applied + 1; index <= s.log.getLastIndex(); index++ {
		if entry := s.log.getEntries(index, index)[0]; entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			s.applyCommand(index, entry.GetData())
		}
	}
}

func (h *Host) findFrozen(shard kv.ShardID) (*replica, error) {
	r := h.findReplica(shard)
	if h.err == nil && (r == nil || r.store.Phase != Frozen) {
		return nil, fmt.Errorf("shard %d is not frozen on server %d", shard, h.options.Server)
	}
	return r, h.err
}

// findFrozenBy fails unless recovery is the last that has frozen the replica since the start of the process.
func (h *Host) findFrozenBy(shard kv.ShardID, recovery RecoveryID) (*replica, error) {
	r, err := h.findFrozen(shard)
	if err == nil && r.store.recovery != recovery {
		return nil, ErrConcurrentChange
	}
	return r, err
}

// ReadFrozen returns the page of a frozen shard that starts at first.
func (h *Host) ReadFrozen(shard kv.ShardID, first kv.Key) (*pagemerge.Page, error) {
	if _, err := h.findFrozen(shard); err != nil {
		return nil, err
	}
	return ReadPage(h.disk, shard, first, kv.MaxKey, 1)
}

// WriteFrozen durably stores records in a frozen shard. An Absent record deletes its key.
func (h *Host) WriteFrozen(shard kv.ShardID, recovery RecoveryID, packed pagemerge.Packed) error {
	r, err := h.findFrozenBy(shard, recovery)
	if err != nil {
		return err
	}
	updates, err := packed.Unpack()
	if err != nil {
		return err
	}
	updates = r.store.keepLive(updates)
	r.store.changeTable(func() {
		for _, update := range updates {
			r.store.putLocked(update.Key, update.Record)
		}
	})
	h.commitDurably()
	return h.err
}

// Thaw makes a frozen replica rebuild from the other members of group, which serve without it.
func (h *Host) Thaw(shard kv.ShardID, group kv.Group) error {
	r, err := h.findFrozen(shard)
	if err != nil {
		return err
	}
	h.beginCall()
	r.store.Phase = Joining
	r.store.saveDurably()
	h.commitDurably()
	return h.Adopt(shard, group)
}

// AdoptServed is Adopt for a group that has a quorum without this server. It gives up a replica that an abandoned recovery
// has frozen, or has restarted. Only two recoveries can give one epoch different servers.
func (h *Host) AdoptServed(shard kv.ShardID, group kv.Group) error {
	r := h.findReplica(shard)
	if r == nil {
		return h.Adopt(shard, group)
	}
	if own := r.store.Membership.GetGroup(); r.store.Phase == Following && !r.store.hasServed && own.Epoch == group.Epoch && own.Servers != group.Servers {
		if _, err := h.Freeze(shard); err != nil {
			return err
		}
		r.store.Membership = Membership{}
	}
	if r.store.Phase == Frozen {
		return h.Thaw(shard, group)
	}
	return h.Adopt(shard, group)
}

// Restart makes a frozen replica a member of a new Raft group. Its records must equal those of the
// other members, and the version of membership must be above all of theirs. cells lists every generation that may answer from
// the former log, which the catalog has retired at its version. They start as active, so no write commits before their deactivation.
// The new group refuses every message that expires up to receiptFloor, because the lost disks may have had its only receipt.
func (h *Host) Restart(
	shard kv.ShardID, recovery RecoveryID, membership Membership, catalogVersion kv.CatalogVersion, cells cellfeed.State, receiptFloor int64,
) error {
	r, err := h.findFrozenBy(shard, recovery)
	if err != nil {
		return err
	}
	if server := membership.Voters[h.options.Slot].Server; server != h.options.Server {
		return fmt.Errorf("slot %d of shard %d is given to server %d, not to server %d", h.options.Slot, shard, server, h.options.Server)
	}
	if len(cells.Groups) > 0 && h.options.GetFormat() < kv.Format4 {
		return fmt.Errorf("server %d has not fetched the catalog with the cells of shard %d yet", h.options.Server, shard)
	}
	h.beginCall()
	r.store.replicaState = makeInitialState(membership, h.options.Slot)
	r.store.CatalogVersion = catalogVersion
	if r.store.shard != kv.CatalogShard && h.options.GetFormat() >= kv.Format4 {
		r.store.Cells = cellfeed.State{CatalogVersion: max(catalogVersion, cells.CatalogVersion), Groups: cells.Groups}
	}
	r.store.markDamaged(catalogVersion)
	r.store.receipts.raiseFloor(receiptFloor)
	r.store.resetLog(r.store.LogStart, r.store.LogStartTerm)
	r.store.requests.reset(r.store.LogStart)
	r.store.saveDurably()
	h.commitDurably()
	r.startRaft()
	return h.err
}

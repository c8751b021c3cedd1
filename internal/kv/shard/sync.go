package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxBatchSize is the size at which a batch is committed without a sync.
const maxBatchSize = 128 << 10

// A sync of slowSyncSlowTicks is slow, because a write may need two and would then time out. After stallSlowTicks of
// such syncs, the server counts as failed.
const slowSyncSlowTicks, stallSlowTicks = 2, 8

// syncer is the group commit of a server. One sync is in flight at a time, outside the host's
// loop, and covers the batches of all shards since the last. Only votes and the acknowledgements
// of log entries wait for it, so a write meets one sync on its way, not one at every hop.
type syncer struct {
	// synced is the newest marker that is durable. The host's state holds the newest one written.
	synced Marker
	// isRequested says that something was written, since the last sync began, which must be durable.
	isRequested bool
	// isPaced is the same for a sync that may wait until Tuning.getPacedSyncInterval after the last one began.
	isPaced bool
	// isRunning says that the sync which began at startedAt has not finished.
	isRunning bool
	// peersDueAt is the time from which a sync stores the peers' counters again.
	peersDueAt time.Duration
	// The last sync began at startedAt, and the last finished one took duration.
	startedAt, duration time.Duration
	// slowTotal is the sum of the present series of slow syncs, and endedSlowTotal that of the last one. The last slow sync ended at slowEndedAt.
	slowTotal, endedSlowTotal, slowEndedAt time.Duration
	// isIntermittent says that the series has resumed within a slow tick of its end. It then ends only after a slow tick without a slow sync.
	isIntermittent bool
}

// recordDuration follows the end of the sync that began at startedAt.
func (s *syncer) recordDuration(now time.Duration, tuning *Tuning) {
	slowTick := tuning.getSlowTick()
	s.duration = now - s.startedAt
	switch {
	case s.duration >= slowSyncSlowTicks*slowTick:
		if s.slowTotal == 0 && s.endedSlowTotal > 0 && s.startedAt-s.slowEndedAt < slowTick {
			s.slowTotal, s.isIntermittent = s.endedSlowTotal, true
		}
		s.slowTotal, s.slowEndedAt = s.slowTotal+s.duration, now
	case s.slowTotal > 0 && (!s.isIntermittent || now-s.slowEndedAt >= slowTick):
		s.slowTotal, s.endedSlowTotal, s.isIntermittent = 0, s.slowTotal, false
	}
}

// isSyncHanging reports whether the sync in flight has taken stallSlowTicks. The server then sends no report, so it is not current.
func (s *serverStore) isSyncHanging() bool {
	return s.syncer.isRunning && s.env.now-s.syncer.startedAt >= stallSlowTicks*s.env.tuning.getSlowTick()
}

// isDiskStalled reports whether a series of slow syncs has taken stallSlowTicks. The server still answers lookups, but writes that
// need it time out. It therefore answers no ping and takes no shard, so that its groups replace it.
func (s *serverStore) isDiskStalled() bool {
	total, slowTick := s.syncer.slowTotal, s.env.tuning.getSlowTick()
	if elapsed := s.env.now - s.syncer.startedAt; s.syncer.isRunning && elapsed >= slowSyncSlowTicks*slowTick {
		total += elapsed
	}
	return total >= stallSlowTicks*slowTick
}

// IsDiskStalled reports whether the server's syncs hang, or are too slow for a write.
func (h *Host) IsDiskStalled() bool {
	h.now = h.options.Now()
	return h.isDiskStalled()
}

// getTypicalDuration returns the duration of the last sync, up to a limit that keeps a stall from lengthening the timers.
func (s *syncer) getTypicalDuration(tuning *Tuning) time.Duration {
	return min(s.duration, tuning.getSlowTick())
}

// replicaSync tracks which of one replica's writes are durable.
type replicaSync struct {
	syncer *syncer
	// written is the marker of the last batch for which a sync was started.
	written *Marker
	// requiredCounter is the sync that covers the last write that must be durable. held waits for such syncs.
	requiredCounter uint64
	held            []heldMessage
	// saved, syncing and durable are Applied as of the last saved state, the start of the last sync,
	// and the last finished sync.
	saved, syncing, durable kv.Index
	// unsavedTicks and unsyncedTicks count the ticks without a save and without a sync, since those fell behind Applied.
	unsavedTicks, unsyncedTicks int
}

// resetSync forgets the held messages, and takes applied for durable.
func (s *replicaSync) resetSync(applied kv.Index) {
	s.saved, s.syncing, s.durable = applied, applied, applied
	s.held = nil
}

// heldMessage is a Raft message that asserts that a write is durable, and waits until counter is synced.
type heldMessage struct {
	counter uint64
	message *raftpb.Message
}

// commitWithCounter commits the batch with the next disk counter.
func (h *Host) commitWithCounter() {
	h.state.Marker.Counter++
	h.state.Marker.IsProvisional = h.state.Marker.IsProvisional && !h.hasRaftID()
	h.disk.Set([]byte{prefixServer}, encode(&h.state))
	// The peers' counters change with each of their syncs. Losing the last ones delays only the detection of a restore.
	if h.now >= h.syncer.peersDueAt {
		h.syncer.peersDueAt = h.now + h.tuning.getTick()
		h.rollbackDetector.save(h.disk)
	}
	h.commit()
	h.syncer.isRequested, h.syncer.isPaced, h.syncer.isRunning, h.syncer.startedAt = false, false, true, h.now
	for _, r := range h.replicas {
		r.store.syncing, r.store.unsyncedTicks = r.store.saved, 0
	}
}

// commitAndStartSync commits the batch and starts a sync, if one is requested and none is running.
// A commit without a sync makes nothing durable, so otherwise it commits only after a tick, or to
// limit the size of the batch.
func (h *Host) commitAndStartSync(hasTicked bool) {
	if dueAt := h.syncer.startedAt + h.tuning.getPacedSyncInterval(); h.syncer.isPaced && h.now < dueAt {
		h.hedgeAt = min(h.hedgeAt, dueAt)
	} else if h.syncer.isPaced {
		h.syncer.isRequested = true
	}
	if !h.syncer.isRequested || h.syncer.synced != h.state.Marker {
		if hasTicked || h.disk.GetBatchSize() >= maxBatchSize {
			h.commit()
		}
		return
	}
	if h.commitWithCounter(); h.err == nil {
		h.options.StartSync(h.state.Marker)
	}
}

// commitDurably blocks until the batch is durable.
func (h *Host) commitDurably() {
	if h.commitWithCounter(); h.err == nil {
		h.FinishSync(h.state.Marker, h.disk.Sync(h.state.Marker))
	}
}

// FinishSync takes the result of the Disk.Sync that Options.StartSync asked for.
func (h *Host) FinishSync(marker Marker, err error) {
	if h.fail(err); h.err != nil || marker != h.state.Marker {
		return
	}
	h.resumeTicks()
	h.syncer.synced, h.syncer.isRunning = marker, false
	h.syncer.recordDuration(h.now, h.tuning)
	// Only a further sync can show that the disk has recovered, and an evacuated server has no other reason for one.
	h.syncer.isRequested = h.syncer.isRequested || h.isDiskStalled()
	h.Counters.Syncs.Add(1)
	h.recordProvenIDs()
	for _, r := range h.replicas {
		r.hasInput = r.hasInput || len(r.store.held) > 0 || r.store.Membership.IsChanging() || r.restoreCheck != nil
		r.store.durable = r.store.syncing
		r.store.releaseHeld(r.deliver)
	}
}

// requireNextSync holds the replica's later votes and acknowledgements until its writes are durable.
func (s *replicaSync) requireNextSync() { s.requiredCounter = s.written.Counter + 1 }

// requestSync is requireNextSync, and starts that sync as soon as possible.
func (s *replicaSync) requestSync() {
	s.requireNextSync()
	s.syncer.isRequested = true
}

// tickSync makes the applied index durable in the end, because Striped waits for that. Only a change of
// membership needs it saved at every tick.
func (s *replicaStore) tickSync() (isBusy bool) {
	if s.saved < s.Applied {
		s.unsavedTicks++
		s.isUnsaved = s.isUnsaved || max(s.unsavedTicks, s.unsyncedTicks+1) >= syncTicks || s.Membership.IsChanging()
	}
	return s.countUnsyncedTick(s.Applied) && (s.isStripingUrgent() || len(s.held) > 0)
}

// countUnsyncedTick requests a sync once applied has waited syncTicks for one, and reports whether it waits.
func (s *replicaSync) countUnsyncedTick(applied kv.Index) bool {
	if s.syncing >= applied {
		return false
	}
	if s.unsyncedTicks++; s.unsyncedTicks >= syncTicks {
		s.syncer.isRequested = true
	}
	return true
}

// deferUntilSync passes m to deliver once everything that the replica has written so far is durable.
func (s *replicaSync) deferUntilSync(m *raftpb.Message, deliver func(*raftpb.Message)) {
	if len(s.held) == 0 && s.requiredCounter <= s.syncer.synced.Counter {
		deliver(m)
		return
	}
	s.held = append(s.held, heldMessage{s.requiredCounter, m})
	s.releaseHeld(deliver)
}

func (s *replicaSync) releaseHeld(deliver func(*raftpb.Message)) {
	for len(s.held) > 0 && s.held[0].counter <= s.syncer.synced.Counter {
		m := s.held[0].message
		s.held[0].message, s.held = nil, s.held[1:]
		deliver(m)
	}
}

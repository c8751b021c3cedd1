package shard

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/stripedns/stripedns/internal/kv"
)

// readBarrier keeps a restarted member from serving until it has applied everything that was
// committed at its start. That covers the write-backs and unsynced applies that it has forgotten.
type readBarrier struct {
	// nonce starts the context of every ReadIndex request of this run.
	nonce uint64
	// index is 0 until a ReadIndex request is answered.
	index   kv.Index
	retryAt time.Duration
}

func (b *readBarrier) handleReadState(state raft.ReadState) {
	if b.index == 0 && len(state.RequestCtx) >= 8 && binary.BigEndian.Uint64(state.RequestCtx) == b.nonce {
		b.index = kv.Index(state.Index)
	}
}

func (n *raftNode) tickBarrier() (isBusy bool) {
	b := &n.store.barrier
	if b.index == 0 && n.env.now >= b.retryAt && n.getLeader() != 0 {
		b.retryAt = n.env.now + n.env.tuning.getRetryDelay()
		n.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, b.nonce), n.env.newNonce()))
	}
	return b.index == 0
}

// publishViewLocked makes the applied state visible to lookups. The caller holds the table's lock, from
// before the first change of that state.
func (s *replicaStore) publishViewLocked() {
	hasCaughtUp := s.barrier.index != 0 && s.Applied >= s.barrier.index
	// An unfinished catch-up leaves records from beyond the applied index.
	isExact := s.Applied >= s.highestVersion
	// The outgoing member's replies are not counted, but they tell front ends of the new epoch.
	isMember := s.Membership.isCounted(s.ID, s.env.options.Slot) || s.Membership.Outgoing.ID == s.ID
	wasServing := s.isServing
	if s.isServing = hasCaughtUp && isExact && isMember; s.isServing && !wasServing && s.Base != 0 {
		s.logger.Info("serving a rebuilt shard")
	}
	s.hasServed = s.hasServed || s.isServing
	s.table.SetView(kv.View{Epoch: s.Membership.Epoch, CatalogVersion: s.CatalogVersion, AsOf: s.Applied}, s.isServing)
}

func (s *replicaStore) stopServing() {
	s.barrier.index = 0
	s.changeTable(func() {})
}

// changeTable runs change, which lookups see at once and together with the resulting view.
func (s *replicaStore) changeTable(change func()) {
	s.table.Lock()
	defer s.table.Unlock()
	change()
	s.publishViewLocked()
}

package shard

// handOverWithoutDatagrams passes on the leadership of every shard while this server suspects most of its partners. It can
// still replicate if it has lost only UDP, but would never find a receiver, for its own slot or any other.
func (h *Host) handOverWithoutDatagrams() {
	if !h.failures.SuspectsMost() || h.now < h.evacuator.handoverAt {
		return
	}
	for _, r := range h.replicas {
		if l := r.leader; l != nil && l.canPropose() && !r.store.Membership.isJoint() {
			if successor := l.findLessAccusedVoter(); successor != 0 {
				l.transferLeadership(successor)
				// Writes wait during a transfer, so one that fails is not repeated at once.
				h.evacuator.handoverAt = h.now + h.tuning.getSlowTick()
			}
		}
	}
}

// findLessAccusedVoter returns the responsive voter that the fewest voters suspect, or 0 if as few suspect this leader.
func (l *leader) findLessAccusedVoter() (best RaftID) {
	m, failures := &l.store.Membership, l.env.failures
	lowestCount := failures.CountAccusers(l.env.options.Server, m.GetGroup(), l.env.now)
	for _, voter := range m.Voters {
		count := failures.CountAccusers(voter.Server, m.GetGroup(), l.env.now)
		if failures.IsSuspected(voter.Server) {
			count++
		}
		if peer := l.progress.getPeer(voter.ID); count < lowestCount && peer.Serving && l.progress.isResponsive(peer) {
			best, lowestCount = voter.ID, count
		}
	}
	return best
}

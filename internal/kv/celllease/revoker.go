package celllease

import (
	"reflect"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// standbyTimeoutFactor is the multiple of Tuning.SlowTimeout for which a standby leaves a revocation to the revoker.
const standbyTimeoutFactor = 2

// peer is what the revoker knows of another server.
type peer struct {
	// heardAt is the uptime at its last message, and version the State.Version in it.
	heardAt time.Duration
	version kv.CatalogVersion
	// confirmed is the highest sequence number of a probe that it has answered.
	confirmed uint64
}

// revoker derives each Change from the plan and from what it has heard. It keeps nothing that its successor needs.
type revoker struct {
	*Node
	// uptime is the time since its start, without the stalls of the process, during which it could hear nothing.
	uptime, tickedAt time.Duration
	peers            map[kv.ServerID]*peer

	// lastProbe was sent at the uptime probedAt, when the plan had probedVersion.
	lastProbe     probeID
	probedAt      time.Duration
	probedVersion kv.CatalogVersion
	// submitted is the last change, and submittedAt the uptime of its last attempt.
	submitted   Change
	submittedAt time.Duration

	revocations []*revocation
	detector    detector
	// newestSet has been the plan's newest witness set since the uptime newestSetAt.
	newestSet   uint64
	newestSetAt time.Duration
}

func newRevoker(n *Node) *revoker {
	r := &revoker{Node: n, tickedAt: n.now, peers: map[kv.ServerID]*peer{}, lastProbe: probeID{Nonce: n.options.Random.Uint64()}}
	r.detector = detector{revoker: r, suspects: map[kv.Generation]*suspect{}, recoveries: map[Failure]recovery{}}
	return r
}

func (r *revoker) getPeer(server kv.ServerID) peer {
	if known := r.peers[server]; known != nil {
		return *known
	}
	return peer{heardAt: longAgo}
}

// getSilence returns the time for which fewer than count of servers have been heard.
func (r *revoker) getSilence(servers []kv.ServerID, count int) time.Duration {
	return r.uptime - getRanked(servers, count, func(server kv.ServerID) time.Duration { return r.getPeer(server).heardAt })
}

func (r *revoker) handleMessage(from kv.ServerID, version kv.CatalogVersion, received message) {
	if r.peers[from] == nil {
		r.peers[from] = &peer{}
	}
	sender := r.peers[from]
	sender.heardAt, sender.version = r.uptime, version
	switch received := received.(type) {
	case *complaint:
		if slices.Contains(r.plan.Core, from) {
			r.detector.handleComplaint(received)
		}
	case *recoveryReport:
		if slices.Contains(r.plan.Metadata[:], from) {
			r.detector.handleRecoveryReport(received)
		}
	case *probeReply:
		if received.Nonce == r.lastProbe.Nonce {
			sender.confirmed = max(sender.confirmed, received.Sequence)
			r.addClockReading(from, received)
		}
	}
}

// tick returns the time of the next one.
func (r *revoker) tick(isActive bool) (next time.Duration) {
	interval := r.tuning.GetTickInterval()
	if r.now < r.tickedAt+interval {
		return r.tickedAt + interval
	}
	elapsed := min(r.now-r.tickedAt, 2*interval)
	r.uptime, r.tickedAt = r.uptime+elapsed, r.now
	if !isActive {
		r.observeAsStandby(elapsed)
		return r.now + interval
	}
	var change Change
	r.advanceRevocations(&change)
	r.detector.addRevocations(&change, elapsed)
	r.detector.addReturns(&change)
	r.detector.shareRecoveries()
	r.changeWitnesses(&change)
	r.sendProbes()
	r.submitChange(change)
	return r.now + interval
}

// submitChange repeats an unchanged one after Tuning.ProbeInterval.
func (r *revoker) submitChange(change Change) {
	isRepeated := reflect.DeepEqual(change, r.submitted)
	if !reflect.ValueOf(change).IsZero() && (!isRepeated || r.uptime-r.submittedAt >= r.tuning.ProbeInterval) {
		r.submitted, r.submittedAt = change, r.uptime
		r.options.Submit(&change)
	}
}

// observeAsStandby keeps the detector current. A successor would otherwise have to wait for Tuning.SettleTime.
// The witnesses in cells send their requests anyway, so it probes only the core.
//
// A shard's leader may have no path to the revoker. A standby therefore records a revocation that is long overdue, and spreads the catalog version.
func (r *revoker) observeAsStandby(elapsed time.Duration) {
	r.revocations, r.probedVersion = nil, 0
	var observed, overdue Change
	r.detector.addRevocations(&observed, elapsed)
	for _, group := range observed.Revoke {
		if s := r.detector.suspects[group.Epoch]; s != nil && s.delay >= standbyTimeoutFactor*r.tuning.SlowTimeout {
			overdue.Revoke = append(overdue.Revoke, group)
		}
	}
	r.submitChange(overdue)
	r.detector.addReturns(&Change{})
	r.detector.shareRecoveries()
	if r.uptime-r.probedAt >= r.tuning.RenewalInterval {
		r.probedAt = r.uptime
		r.sendProbe(append(r.listOutdatedServers(), r.plan.Metadata[:]...))
	}
}

// listOutdatedServers returns the servers of the core that have not shown the plan's State.Version.
func (r *revoker) listOutdatedServers() []kv.ServerID {
	return slices.DeleteFunc(slices.Clone(r.plan.Core), func(server kv.ServerID) bool { return r.getPeer(server).version >= r.plan.Version })
}

// sendProbes also tells the leaders of the shards that the catalog has changed. No publication could, because it would wait for the cells.
func (r *revoker) sendProbes() {
	var targets []kv.ServerID
	if r.plan.Version != r.probedVersion || r.uptime-r.probedAt >= r.tuning.ProbeInterval {
		r.probedAt, r.probedVersion = r.uptime, r.plan.Version
		targets = append(r.listOutdatedServers(), r.plan.listWitnesses(0)...)
	}
	if len(r.revocations) > 0 {
		targets = append(targets, r.plan.Metadata[:]...)
	}
	r.sendProbe(targets)
}

func (r *revoker) sendProbe(targets []kv.ServerID) {
	r.lastProbe.Sequence++
	sent := &probe{probeID: r.lastProbe, RetiredSet: r.plan.RetiredSet}
	for _, group := range r.plan.Revoked {
		sent.Revoked = append(sent.Revoked, group.Epoch)
	}
	slices.Sort(targets)
	r.send(sent, slices.Compact(targets)...)
}

package celllease

import (
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// recoveryRatio is the time without complaints that offsets a unit of time with complaints.
const recoveryRatio = 4

// suspect is a generation for which log entries have waited.
type suspect struct {
	complainedAt time.Duration
	// delay is the time with complaints that is not offset yet.
	delay time.Duration
}

// detector decides which groups are revoked, and when they return (returns.go). All its times are uptimes of the revoker. A wrong decision costs only
// availability: a pause of the updates, and the group's lookups, which then read the core.
type detector struct {
	*revoker
	suspects map[kv.Generation]*suspect
	// isolatedAt is the last time at which the revoker seemed to be cut off itself.
	isolatedAt time.Duration
	// recoveries was last sent to the metadata group at sharedAt.
	recoveries map[Failure]recovery
	sharedAt   time.Duration
}

// isQuorumHeard tolerates the loss of two requests of each member.
func (d *detector) isQuorumHeard(servers Members) bool {
	return d.getSilence(servers[:], kv.Quorum) < 3*d.tuning.RenewalInterval
}

// HasSilentGroup reports whether this server is the revoker and does not hear a group, which may be the fault of its own path.
func (n *Node) HasSilentGroup() bool {
	return n.revoker != nil && n.options.IsRevoker() &&
		slices.ContainsFunc(n.plan.Groups, func(group Group) bool {
			return n.revoker.getSilence(group.Servers[:], kv.Quorum) >= n.tuning.SilenceTimeout
		})
}

// handleComplaint ignores the part about running groups if that concerns most cells, because the fault is then the leader's.
func (d *detector) handleComplaint(received *complaint) {
	allCells, runningCells := map[int]bool{}, map[int]bool{}
	for _, group := range d.plan.Groups {
		if allCells[group.Cell] = true; slices.Contains(received.Generations, group.Epoch) && d.isQuorumHeard(group.Servers) {
			runningCells[group.Cell] = true
		}
	}
	isLeaderAtFault := len(runningCells) > max(len(allCells)/2, 1)
	for _, group := range d.plan.Groups {
		if slices.Contains(received.Generations, group.Epoch) && (!isLeaderAtFault || !d.isQuorumHeard(group.Servers)) {
			if d.suspects[group.Epoch] == nil {
				d.suspects[group.Epoch] = &suspect{}
			}
			d.suspects[group.Epoch].complainedAt = d.uptime
		}
	}
}

// getWitnessSilence returns the time for which a revocation would have lacked the majority of a witness set.
func (d *detector) getWitnessSilence() (silence time.Duration) {
	for _, set := range d.plan.WitnessSets {
		running := slices.DeleteFunc(set.ListServers(), func(server kv.ServerID) bool { return slices.Contains(d.plan.Stopped, server) })
		if neededCount := set.getMajority() - (len(set.ListServers()) - len(running)); neededCount > 0 {
			silence = max(silence, d.getSilence(running, neededCount))
		}
	}
	return silence
}

// addRevocations revokes nothing while the core may be the one that is cut off. All cells would otherwise stop when it returns.
func (d *detector) addRevocations(change *Change, elapsed time.Duration) {
	witnessSilence := d.getWitnessSilence()
	// Only a witness gets the requests of the members, even one that was declared stopped.
	if witnessSilence >= d.tuning.SlowTimeout || !slices.Contains(d.plan.listWitnesses(d.plan.RefusedSet), d.options.Server) {
		d.isolatedAt = d.uptime
		clear(d.suspects)
	}
	maps.DeleteFunc(d.suspects, func(generation kv.Generation, s *suspect) bool {
		if d.uptime-s.complainedAt <= d.tuning.ProbeInterval {
			s.delay += elapsed
		} else {
			s.delay -= elapsed / recoveryRatio
		}
		return s.delay <= 0 || !d.plan.isGrantable(generation)
	})
	if d.uptime-d.isolatedAt < d.tuning.SettleTime || witnessSilence > 2*d.tuning.ProbeInterval {
		return
	}
	isSilent := func(group Group) bool { return d.getSilence(group.Servers[:], 1) >= d.tuning.SilenceTimeout }
	// The other silent groups of a cell would each pause the updates again.
	silentCells := map[int]bool{}
	for _, group := range d.plan.Groups {
		s := d.suspects[group.Epoch]
		if (s != nil && d.uptime-s.complainedAt <= d.tuning.ProbeInterval || d.plan.isRevoked(group.Epoch)) && isSilent(group) {
			silentCells[group.Cell] = true
		}
	}
	for _, group := range d.plan.Groups {
		s := d.suspects[group.Epoch]
		isSlow := s != nil && s.delay >= d.tuning.SlowTimeout
		isCutOff := silentCells[group.Cell] && isSilent(group) && (s != nil || !d.plan.IsSuspended(group.Servers))
		if (isSlow || isCutOff) && !d.plan.isRevoked(group.Epoch) {
			change.Revoke = append(change.Revoke, group.Group)
		}
	}
}

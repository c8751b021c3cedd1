package celllease

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// With fewer than minWitnessCells, one cell would have half of the witnesses, so the metadata group grants alone.
	minWitnessCells, maxWitnessCells = 2, 4
	// maxWitnessSets bounds the sets that wait for their retirement.
	maxWitnessSets = 8
)

// changeWitnesses follows the metadata group and the running cells. A new set needs no consent of the old one, which is
// retired once the members have had the time to learn of its successor.
func (r *revoker) changeWitnesses(change *Change) {
	newest := r.plan.GetNewestSet()
	if newest.Number != r.newestSet {
		r.newestSet, r.newestSetAt = newest.Number, r.uptime
	}
	if newest.Number > r.plan.RetiredSet+1 && r.isRetirementDue(&newest) {
		change.RetireSet = newest.Number - 1
	}
	// Cells that start together join in one set.
	isRecent := newest.Number > 1 && r.uptime-r.newestSetAt < r.tuning.RenewalInterval
	if groups := r.chooseWitnesses(newest.Groups, r.getWitnessTimeout(&newest)); !slices.Equal(groups, newest.Groups) && !isRecent && len(r.plan.WitnessSets) < maxWitnessSets {
		change.AddSet = WitnessSet{Number: newest.Number + 1, Groups: groups}
	}
}

// isRetirementDue reports whether the sets before newest should be retired. Safety does not depend on it. An early retirement can
// interrupt the leases of a member that is slow to fetch newest, but a set that first loses its majority needs the operator.
func (r *revoker) isRetirementDue(newest *WitnessSet) bool {
	isConnected := r.uptime-r.detector.isolatedAt >= r.tuning.SettleTime
	// With a full list the revoker may be in no set, and then always seems to be cut off.
	if r.uptime-r.newestSetAt >= r.tuning.SettleTime && (isConnected || len(r.plan.WitnessSets) >= maxWitnessSets) {
		return true
	}
	// A set with cells also has few responsive servers while the core reconnects to them.
	isAtRisk := func(set WitnessSet) bool {
		return set.Number > r.plan.RetiredSet && set.Number < newest.Number && (isConnected || len(set.Groups) == 1) &&
			r.getSilence(set.ListServers(), set.getMajority()+1) >= r.tuning.SilenceTimeout
	}
	informed := slices.DeleteFunc(newest.ListServers(), func(server kv.ServerID) bool { return r.getPeer(server).version < r.plan.Version })
	return len(informed) >= newest.getMajority() && slices.ContainsFunc(r.plan.WitnessSets, isAtRisk)
}

// getWitnessTimeout returns the silence after which a group of set is replaced. Without a majority of set, the leases of the running cells
// are about to lapse. If no cell is heard, the core may be the one that is cut off, and a new set would help none.
func (r *revoker) getWitnessTimeout(set *WitnessSet) time.Duration {
	timeout := r.tuning.SilenceTimeout
	isHeard := func(group Group) bool { return r.getSilence(group.Servers[:], kv.Quorum) < timeout/2 }
	if set.Number > 0 && r.getSilence(set.ListServers(), set.getMajority()) >= timeout && slices.ContainsFunc(r.plan.Groups, isHeard) {
		return timeout
	}
	return r.tuning.WitnessTimeout
}

// isRunning is false for each group that getWitnessTimeout may have replaced, which would otherwise join again.
func (r *revoker) isRunning(group Group) bool {
	return !r.plan.IsSuspended(group.Servers) && r.getSilence(group.Servers[:], kv.Quorum) < r.tuning.SilenceTimeout
}

// chooseWitnesses keeps the groups of current that were heard within timeout, and adds one running group of each further cell.
func (r *revoker) chooseWitnesses(current []Members, timeout time.Duration) []Members {
	var chosen []Group
	addGroup := func(group Group) {
		if group.MayWitness && len(chosen) < maxWitnessCells && !slices.ContainsFunc(chosen, func(other Group) bool { return other.Cell == group.Cell }) {
			chosen = append(chosen, group)
		}
	}
	for _, members := range current {
		for _, group := range r.plan.Groups {
			if group.Servers == members && min(r.getSilence(members[:], kv.Quorum), r.uptime) < timeout {
				addGroup(group)
			}
		}
	}
	for _, group := range r.plan.Groups {
		if r.isRunning(group) {
			addGroup(group)
		}
	}
	groups := []Members{r.plan.Metadata}
	if len(chosen) >= minWitnessCells {
		for _, group := range chosen {
			groups = append(groups, group.Servers)
		}
	}
	return groups
}

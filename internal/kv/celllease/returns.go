package celllease

import (
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The growing delay of a return keeps at most one in maxSuspendedDivisor of the groups suspended, or those of one cell.
// It keeps none suspended while no cell serves with all its groups.
const maxSuspendedDivisor = 3

// recovery describes the group of a Failure.
type recovery struct {
	// heardSince is the time since which a quorum has been heard.
	heardSince time.Duration
	// wasSilent says that no quorum was heard at some time. A slow group is heard all the time, which therefore shows no recovery.
	wasSilent bool
}

// addReturns shortens the delay of groups that were cut off while too many are suspended. An attack on one cell after the other would
// otherwise suspend all of them for minutes, and the core cannot answer their lookups.
func (d *detector) addReturns(change *Change) {
	maps.DeleteFunc(d.recoveries, func(failure Failure, _ recovery) bool { return !slices.Contains(d.plan.Failures, failure) })
	excessCount := d.countExcessSuspensions()
	for _, failure := range d.plan.Failures {
		state, isKnown := d.recoveries[failure]
		isRevoked := slices.ContainsFunc(d.plan.Revoked, func(group kv.Group) bool { return group.Servers == failure.Servers })
		isHeard, heardTime := d.isQuorumHeard(failure.Servers), d.uptime-state.heardSince
		switch {
		case !isKnown || isRevoked:
			state.heardSince = d.uptime
		case !slices.ContainsFunc(d.plan.Groups, func(group Group) bool { return group.Servers == failure.Servers }):
			change.Forget = append(change.Forget, failure.Servers)
		case !isHeard:
			state.heardSince = d.uptime
		case !failure.IsSuspended:
			if heardTime >= 2*d.tuning.MaxReturnDelay {
				change.Forget = append(change.Forget, failure.Servers)
			}
		case heardTime >= d.tuning.getReturnDelay(failure.Count) || excessCount > 0 && state.wasSilent && heardTime >= d.tuning.ReturnDelay:
			change.Return, excessCount = append(change.Return, failure.Servers), excessCount-1
		}
		state.wasSilent = state.wasSilent || min(d.getSilence(failure.Servers[:], kv.Quorum), d.uptime) >= d.tuning.SilenceTimeout
		d.recoveries[failure] = state
	}
}

// shareRecoveries sends the recoveries to the metadata group, so that the restart of a member does not restart a delay.
func (d *detector) shareRecoveries() {
	if len(d.plan.Failures) == 0 || d.uptime-d.sharedAt < d.tuning.RenewalInterval || d.options.GetFormat() < kv.Format5 {
		return
	}
	var report recoveryReport
	for _, failure := range d.plan.Failures {
		state := d.recoveries[failure]
		report.Groups = append(report.Groups, reportedRecovery{failure, d.uptime - state.heardSince, state.wasSilent})
	}
	d.sharedAt = d.uptime
	d.send(&report, slices.DeleteFunc(slices.Clone(d.plan.Metadata[:]), func(server kv.ServerID) bool { return server == d.options.Server })...)
}

// handleRecoveryReport adopts the recoveries that the sender has observed for much longer. Each adoption may gain up to a tick,
// which would add up if the members adopted each other's times in turn.
func (d *detector) handleRecoveryReport(report *recoveryReport) {
	for _, reported := range report.Groups {
		if state, isKnown := d.recoveries[reported.Failure]; isKnown && reported.HeardTime > d.uptime-state.heardSince+d.tuning.RenewalInterval {
			d.recoveries[reported.Failure] = recovery{d.uptime - reported.HeardTime, reported.WasSilent}
		}
	}
}

// countExcessSuspensions returns the number of suspended groups beyond the bound of maxSuspendedDivisor, which may be negative.
func (d *detector) countExcessSuspensions() int {
	countsByCell, totalCount, allowedCount := map[int]int{}, 0, len(d.plan.Groups)/maxSuspendedDivisor
	isImpaired := map[int]bool{}
	for _, group := range d.plan.Groups {
		isSuspended := d.plan.IsSuspended(group.Servers)
		if isSuspended {
			countsByCell[group.Cell]++
			totalCount++
		}
		isImpaired[group.Cell] = isImpaired[group.Cell] || isSuspended || !d.isQuorumHeard(group.Servers)
	}
	if !slices.ContainsFunc(d.plan.Groups, func(group Group) bool { return !isImpaired[group.Cell] }) {
		return totalCount
	}
	for _, count := range countsByCell {
		allowedCount = max(allowedCount, count)
	}
	return totalCount - allowedCount
}

func (t *Tuning) getReturnDelay(failureCount int) time.Duration {
	delay := t.ReturnDelay
	for range failureCount - 1 {
		delay = min(4*delay, t.MaxReturnDelay)
	}
	return delay
}

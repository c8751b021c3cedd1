package leadership

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The periods are in percent of a slow tick.
const (
	// busyRoundPercent separates the rounds of a busy server. Those of an idle one are a slow tick apart, and only follow a doubt.
	busyRoundPercent = 25
	// A path is late once it has been overtaken for overtakenPercent, and until latePercent after that has ended.
	overtakenPercent, latePercent = 50, 1000
	// reportExpiryPercent is the lifetime of a partner's PathReport, and of an answer in it.
	reportExpiryPercent = 250
	// gracePercent covers the verdict on a path and the transfer of its shards.
	gracePercent = 200
	// maxProbesPerSlowTick bounds the work of a member of the metadata group, which watches every server of every cell.
	maxProbesPerSlowTick = 1000
	// minOvertakingCount keeps one partner from attracting all shards of its group.
	minOvertakingCount = kv.Quorum - 1
)

// CellGroup is the servers of a cell group. Unlike its generation, they outlast a revocation.
type CellGroup = [kv.GroupSize]kv.ServerID

// PathReport is what a server of the core tells its partners of its path to one cell group. It is part of the wire format.
type PathReport struct {
	Group CellGroup `cbor:"1,keyasint"`
	// Age is the time since the sending of the newest message that a quorum of Group has answered.
	Age    time.Duration `cbor:"2,keyasint,omitzero"`
	IsLate bool          `cbor:"3,keyasint,omitzero"`
}

// PathReports is the result of one round. It is part of the wire format.
type PathReports struct {
	Paths []PathReport `cbor:"1,keyasint,omitempty"`
	// NeedsComparison asks the receiver for its own reports, also while it is idle.
	NeedsComparison bool `cbor:"2,keyasint,omitzero"`
}

// CellPaths finds the cell groups that answer this server of the core much later than its partners, or not at all. A group that
// is slow or silent for all of them is late for none. See journal/cell-paths.md.
type CellPaths struct {
	slowTick time.Duration
	// paths is in the order of SetGroups.
	paths    []*path
	byGroup  map[CellGroup]*path
	members  map[kv.ServerID]*probedMember
	partners map[kv.ServerID]partnerPaths
	// roundAt is the start of the last round. This server doubts its paths until doubtEnd, and a partner its own until partnerDoubtEnd.
	roundAt, doubtEnd, partnerDoubtEnd time.Duration
}

// probedMember is one server of a cell.
type probedMember struct {
	// confirmedAt is the sending time of the newest message that it has answered, and probedAt that of the last probe.
	confirmedAt, probedAt time.Duration
	// awaitedAt is about the sending time of the first probe after confirmedAt, if there is one.
	awaitedAt time.Duration
}

// path leads to one cell group. It is overtaken while partners have got answers to messages that followed its unanswered probes.
type path struct {
	group CellGroup
	// partnersConfirmedAt is the sending time of the newest message that the group has answered to minOvertakingCount partners.
	partnersConfirmedAt time.Duration
	isOvertaken         bool
	overtakenAt         time.Duration
	lateUntil, graceEnd time.Duration
}

type partnerPaths struct {
	byGroup    map[CellGroup]PathReport
	reportedAt time.Duration
}

// NewCellPaths returns the state of a server that watches no group. slowTick is the unit of its periods.
func NewCellPaths(slowTick time.Duration) *CellPaths {
	return &CellPaths{slowTick: slowTick, partners: map[kv.ServerID]partnerPaths{}, roundAt: longAgo}
}

// longAgo precedes every time of a clock by more than any period.
const longAgo = -24 * time.Hour

func (p *CellPaths) getPeriod(percent time.Duration) time.Duration { return p.slowTick * percent / 100 }

// SetGroups replaces the watched groups. groups may repeat one.
func (p *CellPaths) SetGroups(groups []CellGroup) {
	previousPaths, previousMembers := p.byGroup, p.members
	p.paths, p.byGroup, p.members = nil, map[CellGroup]*path{}, map[kv.ServerID]*probedMember{}
	for _, group := range groups {
		if p.byGroup[group] != nil {
			continue
		}
		watched := previousPaths[group]
		if watched == nil {
			watched = &path{group: group, lateUntil: longAgo, graceEnd: longAgo}
		}
		p.paths, p.byGroup[group] = append(p.paths, watched), watched
		for _, server := range group {
			if p.members[server] = previousMembers[server]; p.members[server] == nil {
				p.members[server] = &probedMember{confirmedAt: longAgo, probedAt: longAgo}
			}
		}
	}
}

// RequestComparison makes this server and its partners measure their paths for a while, even if they are idle.
func (p *CellPaths) RequestComparison(now time.Duration) {
	p.doubtEnd = now + p.getPeriod(reportExpiryPercent)
}

// GetNextRound returns the time at which StartRound is due, and false if none is needed.
func (p *CellPaths) GetNextRound(now time.Duration, isBusy bool) (dueAt time.Duration, isNeeded bool) {
	if isBusy {
		return p.roundAt + p.getPeriod(busyRoundPercent), len(p.paths) > 0
	}
	return p.roundAt + p.slowTick, len(p.paths) > 0 && now < max(p.doubtEnd, p.partnerDoubtEnd)
}

func (p *CellPaths) getProbeInterval() time.Duration {
	return max(p.getPeriod(busyRoundPercent), p.slowTick*time.Duration(len(p.members))/maxProbesPerSlowTick)
}

// StartRound returns the servers that must be sent a probe, and the report for the partners. Answers to other messages replace probes.
func (p *CellPaths) StartRound(now time.Duration) (targets []kv.ServerID, reports PathReports) {
	p.roundAt, reports.NeedsComparison = now, now < p.doubtEnd
	interval := p.getProbeInterval()
	for _, watched := range p.paths {
		for _, server := range watched.group {
			if m := p.members[server]; now-max(m.confirmedAt, m.probedAt) >= interval {
				if m.probedAt <= m.confirmedAt {
					m.awaitedAt = now
				}
				m.probedAt, targets = now, append(targets, server)
			}
		}
		confirmedAt := p.getQuorumTime(watched.group, func(m *probedMember) time.Duration { return m.confirmedAt })
		reports.Paths = append(reports.Paths, PathReport{Group: watched.group, Age: now - confirmedAt, IsLate: now < watched.lateUntil})
	}
	return targets, reports
}

// RecordAnswer takes the answer of server to any message that was sent at sentAt. It ignores a sentAt of 0.
func (p *CellPaths) RecordAnswer(server kv.ServerID, sentAt, now time.Duration) {
	if m := p.members[server]; m != nil && sentAt > max(m.confirmedAt, 0) && sentAt <= now {
		m.confirmedAt, m.awaitedAt = sentAt, min(sentAt+p.getProbeInterval(), m.probedAt)
	}
}

// RecordReports takes the result of StartRound at partner.
func (p *CellPaths) RecordReports(partner kv.ServerID, reports *PathReports, now time.Duration) {
	if reports.NeedsComparison {
		p.partnerDoubtEnd = now + p.getPeriod(reportExpiryPercent)
	}
	byGroup := make(map[CellGroup]PathReport, len(reports.Paths))
	for _, report := range reports.Paths {
		byGroup[report.Group] = report
	}
	p.partners[partner] = partnerPaths{byGroup, now}
}

// getQuorumTime returns the latest time that getTime reaches for a quorum of group.
func (p *CellPaths) getQuorumTime(group CellGroup, getTime func(*probedMember) time.Duration) time.Duration {
	var times [kv.GroupSize]time.Duration
	for slot, server := range group {
		times[slot] = getTime(p.members[server])
	}
	slices.Sort(times[:])
	return times[kv.GroupSize-kv.Quorum]
}

// Update compares each path with those of the partners, and returns the groups that have become late.
//
// The partners must have got answers to messages that were sent well after they had overtaken. That excludes a group whose servers
// stop or return at slightly different times for each server of the core.
func (p *CellPaths) Update(now time.Duration) (lateGroups []CellGroup) {
	expiredAt := now - p.getPeriod(reportExpiryPercent)
	for partner, reported := range p.partners {
		if reported.reportedAt < expiredAt {
			delete(p.partners, partner)
		}
	}
	for _, watched := range p.paths {
		awaitedAt := p.getQuorumTime(watched.group, func(m *probedMember) time.Duration {
			if m.probedAt > m.confirmedAt {
				return m.awaitedAt
			}
			return now
		})
		if !watched.isOvertaken {
			watched.overtakenAt = now
		}
		if watched.isOvertaken = false; awaitedAt < now {
			watched.partnersConfirmedAt = p.getPartnersConfirmedAt(watched.group)
			watched.isOvertaken = watched.partnersConfirmedAt > max(awaitedAt, expiredAt)
		}
		if watched.isOvertaken && watched.partnersConfirmedAt >= watched.overtakenAt+p.getPeriod(overtakenPercent) {
			if now >= watched.lateUntil {
				lateGroups = append(lateGroups, watched.group)
			}
			watched.lateUntil = now + p.getPeriod(latePercent)
		}
		if now < watched.lateUntil || awaitedAt < expiredAt {
			p.RequestComparison(now)
		}
	}
	return lateGroups
}

func (p *CellPaths) getPartnersConfirmedAt(group CellGroup) time.Duration {
	var times []time.Duration
	for _, reported := range p.partners {
		if report, found := reported.byGroup[group]; found {
			times = append(times, reported.reportedAt-report.Age)
		}
	}
	if len(times) < minOvertakingCount {
		return longAgo
	}
	slices.Sort(times)
	return times[len(times)-minOvertakingCount]
}

// CountLate returns the number of groups that are late for this server.
func (p *CellPaths) CountLate(groups []CellGroup, now time.Duration) (lateCount int) {
	for _, group := range groups {
		if watched := p.byGroup[group]; watched != nil && now < watched.lateUntil {
			lateCount++
		}
	}
	return lateCount
}

// CountPartnerLate is CountLate at partner. It returns false if partner has not lately reported.
func (p *CellPaths) CountPartnerLate(partner kv.ServerID, groups []CellGroup) (lateCount int, hasReported bool) {
	reported, hasReported := p.partners[partner]
	for _, group := range groups {
		if reported.byGroup[group].IsLate {
			lateCount++
		}
	}
	return lateCount, hasReported
}

// TryDeferComplaint reports whether a complaint that group has not answered for timeout should wait, because the group has meanwhile
// answered the partners. The grace period is bounded, so a revocation still follows if the shards cannot move.
func (p *CellPaths) TryDeferComplaint(group CellGroup, now, timeout time.Duration) bool {
	watched := p.byGroup[group]
	if watched == nil || !watched.isOvertaken || now-watched.partnersConfirmedAt >= timeout {
		return false
	}
	if now-watched.graceEnd >= p.getPeriod(latePercent) {
		watched.graceEnd = now + p.getPeriod(gracePercent)
	}
	return now < watched.graceEnd
}

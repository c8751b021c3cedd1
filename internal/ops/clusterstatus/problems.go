package clusterstatus

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// maxFailedShare is the share of failed queries above which there is a problem. The alert rules use it too.
const maxFailedShare = 0.001

const (
	// maxFailedUpdateShare leaves room for a change of leader.
	maxFailedUpdateShare = 0.01
	// maxRefusedShare leaves room for the queries for other zones that every public server gets.
	maxRefusedShare = 0.25
)

// Severity classifies a Problem.
type Severity string

// The severities, from the highest.
const (
	// Critical means that clients see failures, or will at a known time.
	Critical Severity = "critical"
	// Warning means that someone should act before they do.
	Warning Severity = "warning"
	// Notice is work that the cluster completes by itself.
	Notice Severity = "notice"
)

// Problem is one thing that is wrong. Title is short enough for a headline, and Detail may be empty.
type Problem struct {
	Severity Severity `json:"severity"`
	Title    string   `json:"title"`
	Detail   string   `json:"detail"`
}

// TrafficTotals sums the traffic of the servers and gateways over about the last second.
type TrafficTotals struct {
	// QueriesPerSecond counts every query that reached a socket. FloodQueriesPerSecond of them were dropped as
	// part of a flood.
	QueriesPerSecond      float64 `json:"queries_per_second"`
	FloodQueriesPerSecond float64 `json:"flood_queries_per_second"`
	// BlockedQueriesPerSecond were dropped or truncated by a rule.
	BlockedQueriesPerSecond float64 `json:"blocked_queries_per_second"`
	// OrdinaryQueriesPerSecond leaves out an attack.
	OrdinaryQueriesPerSecond float64 `json:"ordinary_queries_per_second"`
	// FailedShare is the share of the ordinary queries that got no response, SERVFAIL, or TC from a limit, and TruncatedShare that of
	// all queries that got such an empty response, which asks the client to use TCP.
	FailedShare    float64 `json:"failed_share"`
	TruncatedShare float64 `json:"truncated_share"`
	// UnansweredShare is the share of all queries that got no response or SERVFAIL, and RefusedShare that with REFUSED.
	UnansweredShare float64 `json:"unanswered_share"`
	RefusedShare    float64 `json:"refused_share"`
	// UpdatesPerSecond counts the acknowledged updates, and FailedUpdatesPerSecond those that got SERVFAIL.
	UpdatesPerSecond       float64 `json:"updates_per_second"`
	FailedUpdatesPerSecond float64 `json:"failed_updates_per_second"`
	// SilentCount counts the unreachable front ends, whose queries are in none of these figures.
	SilentCount int `json:"silent_count"`
}

// visitFrontEnds yields the state and the load of each server and gateway.
func (s *Status) visitFrontEnds(yield func(ServerState, *Load) bool) {
	for index := range s.Servers {
		if !yield(s.Servers[index].State, &s.Servers[index].Load) {
			return
		}
	}
	for index := range s.Gateways {
		if !yield(s.Gateways[index].State, &s.Gateways[index].Load) {
			return
		}
	}
	for _, server := range s.VisitCellServers {
		if !yield(server.State, &server.Load) {
			return
		}
	}
}

func (s *Status) sumTraffic() (totals TrafficTotals) {
	var failedRate, unansweredRate, truncatedRate, refusedRate float64
	for state, load := range s.visitFrontEnds {
		// A build of format 1 reports only the lookups that it answered.
		rate := max(load.Traffic.QueriesPerSecond, load.Traffic.LookupsPerSecond)
		totals.QueriesPerSecond += rate
		totals.FloodQueriesPerSecond += rate * load.Traffic.FloodShare
		totals.UpdatesPerSecond += load.Traffic.UpdatesPerSecond
		totals.BlockedQueriesPerSecond += rate * load.Traffic.BlockedShare
		totals.OrdinaryQueriesPerSecond += load.Traffic.OrdinaryQueriesPerSecond
		failedRate += load.Traffic.OrdinaryQueriesPerSecond * load.FailedShare
		unansweredRate += rate * load.Traffic.UnansweredShare
		totals.FailedUpdatesPerSecond += load.Traffic.FailedUpdatesPerSecond
		refusedRate += rate * load.Traffic.RefusedShare
		truncatedRate += rate * load.Traffic.TruncatedShare
		if state == ServerUnreachable {
			totals.SilentCount++
		}
	}
	totals.FailedShare = divide(failedRate, totals.OrdinaryQueriesPerSecond)
	totals.UnansweredShare = divide(unansweredRate, totals.QueriesPerSecond)
	totals.RefusedShare = divide(refusedRate, totals.QueriesPerSecond)
	totals.TruncatedShare = divide(truncatedRate, totals.QueriesPerSecond)
	return totals
}

// divide returns the share of part in whole, or 0 if there is nothing.
func divide(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return min(max(part/whole, 0), 1)
}

// problemList collects the problems in the order in which they are shown.
type problemList []Problem

func (l *problemList) addIf(isPresent bool, severity Severity, title, detail string) {
	if isPresent {
		*l = append(*l, Problem{severity, title, detail})
	}
}

func (s *Status) listProblems(observer Observer) []Problem {
	list := problemList{}
	// Such an observer knows nothing about the shards, and would report that all are unavailable.
	if !slices.ContainsFunc(s.Servers, func(server ServerStatus) bool {
		return server.State != ServerUnreachable && server.ID != observer.Server
	}) {
		if !s.reachesCell(observer) {
			return []Problem{{Critical, "no contact with the cluster", "this process is cut off from the other servers, or all of them are down"}}
		}
		list.addIf(true, Critical, "no contact with the core", "updates fail; cells that keep their leases answer every lookup that reads no pending or locked key")
		s.addQueryProblem(&list)
		s.addCellProblems(&list)
		return list
	}
	s.addCriticalProblems(&list)
	s.addCellProblems(&list)
	s.addWarnings(&list)
	s.addPartitionWarning(&list)
	s.addTransferWarnings(&list)
	s.addServiceProblems(&list)
	s.addDistanceWarning(&list)
	s.addSiteProblems(&list)
	list.addIf(s.Totals.BlockedQueriesPerSecond > 0, Notice, "rules block queries",
		fmt.Sprintf("%.0f a second; `stripedns rule list` shows the rules", s.Totals.BlockedQueriesPerSecond))
	list.addIf(s.Rebuild != nil, Notice, "rebuilding", s.describeRebuilds())
	list.addIf(s.PendingMoveCount > 0, Notice, "rebalancing", FormatCount(s.PendingMoveCount, "shard")+" due to move")
	laggingCount := len(s.UnhealthyShards) - s.DegradedCount - s.AtRiskCount - s.UnavailableCount
	list.addIf(laggingCount > 0, Notice, "synchronizing",
		FormatCount(laggingCount, "shard")+" electing a leader, catching up or changing a member")
	return list
}

func (s *Status) addCriticalProblems(list *problemList) {
	unavailableCount, totals := s.countDataShards(0, kv.Quorum-1), s.Totals
	title, detail := FormatShare(s.UnavailableShare)+" of names unavailable", FormatCount(unavailableCount, "shard")+" with fewer than 3 of 5 members"
	if len(s.Cells) > 0 {
		title, detail = title+" in the core", detail+"; their updates fail, and only the cells answer for them"
	}
	list.addIf(unavailableCount > 0, Critical, title, detail)
	s.addAnswerProblems(list)
	list.addIf(s.MetadataServingCount < kv.Quorum, Critical, "metadata group unavailable",
		fmt.Sprintf("%d of 5 members; zones, credentials and servers cannot be changed", s.MetadataServingCount))
	s.addQueryProblem(list)
	list.addIf(len(s.DamagedZones) > 0, Critical, FormatCount(len(s.DamagedZones), "zone")+" damaged",
		"names may have been lost in a recovery: "+formatList(s.DamagedZones))
	list.addIf(len(s.ExpiredZones) > 0, Critical, FormatCount(len(s.ExpiredZones), "secondary zone")+" expired",
		"the primary does not answer for "+formatList(s.ExpiredZones))
	failedUpdateShare := divide(totals.FailedUpdatesPerSecond, totals.FailedUpdatesPerSecond+totals.UpdatesPerSecond)
	list.addIf(failedUpdateShare > maxFailedUpdateShare, Critical, FormatShare(failedUpdateShare)+" of updates fail",
		fmt.Sprintf("%.0f a second get SERVFAIL, and %.0f are acknowledged", totals.FailedUpdatesPerSecond, totals.UpdatesPerSecond))
	s.addSignatureProblem(list)
}

func (s *Status) addQueryProblem(list *problemList) {
	totals := s.Totals
	list.addIf(totals.FailedShare > maxFailedShare, Critical, FormatShare(totals.FailedShare)+" of queries fail",
		fmt.Sprintf("%.0f ordinary queries a second get no response, SERVFAIL, or TC from a limit", totals.FailedShare*totals.OrdinaryQueriesPerSecond))
}

func (s *Status) addWarnings(list *problemList) {
	atRiskCount := s.countDataShards(kv.Quorum, kv.Quorum)
	list.addIf(atRiskCount > 0, Warning, FormatShare(s.AtRiskShare)+" of names at risk",
		FormatCount(atRiskCount, "shard")+" with 3 of 5 members, which survive no further failure")
	list.addIf(s.MetadataServingCount == kv.Quorum, Warning, "metadata group at risk", "3 of 5 members")
	var flooded, unreachable, waiting, full, shortOfMemory, stalled []string
	for _, server := range s.Servers {
		name := fmt.Sprint("server ", server.ID)
		flooded = appendIf(flooded, server.IsFlooded || server.State == ServerFlooded, name)
		unreachable = appendIf(unreachable, server.State == ServerUnreachable, name)
		waiting = appendIf(waiting, server.State == ServerWaiting, name)
		full = appendIf(full, server.DiskPressure > shard.PressureNone, name)
		shortOfMemory = appendIf(shortOfMemory, server.IsShortOfMemory, name)
		stalled = appendIf(stalled, server.IsDiskStalled, name)
	}
	for _, gateway := range s.Gateways {
		name := fmt.Sprint("gateway ", gateway.ID)
		flooded = appendIf(flooded, gateway.IsFlooded, name)
		unreachable = appendIf(unreachable, gateway.State == ServerUnreachable, name)
	}
	for cell, server := range s.VisitCellServers {
		name := fmt.Sprintf("server %d of %s", server.ID, cell.Name)
		flooded = appendIf(flooded, server.IsFlooded, name)
		shortOfMemory = appendIf(shortOfMemory, server.IsShortOfMemory, name)
		unreachable = appendIf(unreachable, server.State == ServerUnreachable, name)
	}
	detail := formatList(flooded)
	if rate := s.Totals.FloodQueriesPerSecond; rate > 0 {
		detail += fmt.Sprintf("; %.0f queries a second are dropped as a flood, so %s of all queries are unanswered; `stripedns top` shows their sources and names", rate, FormatShare(s.Totals.UnansweredShare))
	}
	list.addIf(len(flooded) > 0, Warning, FormatCount(len(flooded), "front end")+" flooded", detail)
	list.addIf(s.Totals.RefusedShare > maxRefusedShare && s.hasRepeatedRefusals(), Warning, FormatShare(s.Totals.RefusedShare)+" of queries refused",
		"they are for zones that are not served")
	list.addIf(len(full) > 0, Warning, FormatCount(len(full), "server")+" low on disk space",
		formatList(full)+"; imports are refused first, and then updates that add data")
	list.addIf(len(shortOfMemory) > 0, Warning, FormatCount(len(shortOfMemory), "server")+" low on memory",
		formatList(shortOfMemory)+"; imports and moves are refused first, and then updates that add data")
	list.addIf(len(stalled) > 0, Warning, FormatCount(len(stalled), "server")+" with a stalled disk",
		formatList(stalled)+"; syncs hang or take over 2 s, so the shards move to other servers if there are any")
	list.addIf(s.DegradedCount > 0, Warning, "degraded", FormatCount(s.DegradedCount, "shard")+" with 4 of 5 members")
	list.addIf(len(unreachable) > 0, Warning, FormatCount(len(unreachable), "front end")+" unreachable", formatList(unreachable))
	list.addIf(len(waiting) > 0, Warning, FormatCount(len(waiting), "server")+" waiting after a reboot", formatList(waiting))
	list.addIf(len(s.ZonesWithoutKeyBackup) > 0, Warning, FormatCount(len(s.ZonesWithoutKeyBackup), "zone")+" with keys in no backup",
		"run `stripedns backup`, or a restore into a new cluster will not validate: "+formatList(s.ZonesWithoutKeyBackup))
	if s.Audit != nil && s.Audit.InvalidZoneCount > 0 {
		var zones []string
		for _, finding := range s.Audit.Zones {
			zones = append(zones, finding.Zone)
		}
		list.addIf(true, Warning, FormatCount(s.Audit.InvalidZoneCount, "zone")+" with invalid records",
			"a secondary may reject "+formatList(zones))
	}
}

// hasRepeatedRefusals is false for one stray query at each idle front end, whose traffic covers at least a second.
func (s *Status) hasRepeatedRefusals() bool {
	for _, load := range s.visitFrontEnds {
		if load.Traffic.QueriesPerSecond*load.Traffic.RefusedShare > 1 {
			return true
		}
	}
	return false
}

// describeRebuilds lists each server, because a sum would fall whenever one of them finishes.
func (s *Status) describeRebuilds() string {
	var rebuilds []string
	for _, server := range s.Servers {
		if server.Rebuild != nil {
			rebuilds = append(rebuilds, fmt.Sprintf("server %d (%s)", server.ID, server.Rebuild))
		}
	}
	return formatList(rebuilds)
}

func appendIf(names []string, isIncluded bool, name string) []string {
	if isIncluded {
		return append(names, name)
	}
	return names
}

func formatList(names []string) string {
	const maxListedCount = 5
	if len(names) > maxListedCount {
		return strings.Join(names[:maxListedCount], ", ") + " and others"
	}
	return strings.Join(names, ", ")
}

// Summarize returns one line that says whether the cluster is healthy, and lists its problems.
func (s *Status) Summarize() string {
	var problems []string
	for _, problem := range s.Problems {
		problems = append(problems, problem.Title)
	}
	switch {
	case !s.Healthy:
		return "not healthy: " + strings.Join(problems, ", ")
	case len(problems) > 0:
		return "the shards are healthy, but: " + strings.Join(problems, ", ")
	default:
		return "healthy"
	}
}

// String describes the progress, which may be nil.
func (p *RebuildProgress) String() string {
	if p == nil {
		return ""
	}
	text := fmt.Sprintf("%s, %d of %d records", FormatCount(p.ShardCount, "shard"), p.RebuiltCount, p.ExpectedCount)
	if p.SecondsLeft != nil {
		text += fmt.Sprintf(", %v left", time.Duration(*p.SecondsLeft*float64(time.Second)).Round(time.Second))
	}
	return text
}

// FormatShare returns a percentage with 2 significant digits, or with 4 where it would be rounded to 100.
func FormatShare(share float64) string {
	if share <= 0 {
		return "0%"
	}
	digitCount := 2.0
	if share >= 0.995 {
		digitCount = 4
	}
	scale := math.Pow(10, digitCount-1-math.Floor(math.Log10(100*share)))
	return strconv.FormatFloat(math.Round(100*share*scale)/scale, 'f', -1, 64) + "%"
}

// FormatCount returns count with a noun whose plural ends in "s".
func FormatCount[T int | int64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

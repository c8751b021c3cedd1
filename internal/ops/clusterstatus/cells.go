package clusterstatus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// maxCellLag exceeds the round trip to any site and a change of leader. The alert rules use it too.
	maxCellLag = 2 * time.Second
	// maxPendingShare is about twice the share of a workload whose most popular name changes 55 times a second.
	maxPendingShare = 0.25
)

var getCellReportMethod = transport.Method[struct{}, CellReport]{Name: "cell.report", Roles: pki.AllRoles}

// CellReport is what the server of a cell says about itself.
type CellReport struct {
	Build
	CatalogVersion kv.CatalogVersion
	Serving        ServedShards
	// TableBytes is the memory of the fragments of ShardCount shards, and AvailableBytes what is left on the machine.
	TableBytes, AvailableBytes int64
	ShardCount                 int
	// FillingCount counts the shards that the server is copying.
	FillingCount int
	RecordCount  int
	PendingCount int
	// Lag is the highest among the serving shards.
	Lag       time.Duration
	Reads     CellReads
	Traffic   listener.Snapshot
	IsFlooded bool
	// IsShortOfMemory says that the server makes the core refuse imports.
	IsShortOfMemory bool
}

// ServedShards holds, for each generation whose reads a server answers, the first and the last shard of each range.
type ServedShards map[kv.Generation][][2]kv.ShardID

// Add takes the shards of each generation in ascending order.
func (s ServedShards) Add(generation kv.Generation, shard kv.ShardID) {
	if ranges := s[generation]; len(ranges) > 0 && ranges[len(ranges)-1][1]+1 == shard {
		ranges[len(ranges)-1][1] = shard
	} else {
		s[generation] = append(ranges, [2]kv.ShardID{shard, shard})
	}
}

// Contains reports whether the server answers the reads of generation in shard.
func (s ServedShards) Contains(generation kv.Generation, shard kv.ShardID) bool {
	return slices.ContainsFunc(s[generation], func(bounds [2]kv.ShardID) bool { return bounds[0] <= shard && shard <= bounds[1] })
}

// CellReads holds the rates at which front ends in a cell read keys, over about the last second.
type CellReads struct {
	// Of ReadsPerSecond, PendingPerSecond met a key whose update had not arrived yet, and CorePerSecond were answered by the core.
	ReadsPerSecond   float64 `json:"reads_per_second"`
	PendingPerSecond float64 `json:"pending_reads_per_second"`
	CorePerSecond    float64 `json:"core_reads_per_second"`
}

// ServeCellReport makes peer answer the calls of Fleet.GetCellReport.
func ServeCellReport(peer *transport.Peer, getReport func() CellReport) {
	transport.Handle(peer, getCellReportMethod, func(context.Context, struct{}) (CellReport, error) { return getReport(), nil })
}

// CellStatus is the state of one cell.
type CellStatus struct {
	Name string `json:"name"`
	// Healthy says that every group is active with five serving members, and that no change is under way. A drained cell must have no witness.
	Healthy    bool `json:"healthy"`
	IsDraining bool `json:"draining"`
	// FilledShare is the share of the servers' shards that they serve.
	FilledShare float64 `json:"filled_share"`
	// MovingShardCount counts the shards that have a joining, leaving or retired group.
	MovingShardCount int                  `json:"moving_shard_count"`
	FailureDomains   [kv.GroupSize]string `json:"failure_domains"`
	// LagSeconds is the highest lag of a server.
	LagSeconds float64 `json:"lag_seconds"`
	LoadSummary
	CellReads
	// PendingShare is the share of the reads that met a pending key.
	PendingShare float64 `json:"pending_share"`
	// Groups lists those that the cell's front ends read.
	Groups  []CellGroupStatus  `json:"groups"`
	Servers []CellServerStatus `json:"servers"`
}

// CellGroupStatus describes five servers of a cell, and the range of shards that they hold.
type CellGroupStatus struct {
	Servers    [kv.GroupSize]kv.ServerID `json:"servers"`
	FirstShard kv.ShardID                `json:"first_shard"`
	LastShard  kv.ShardID                `json:"last_shard"`
	// ServingCount is the lowest number of serving members among those shards.
	ServingCount int `json:"serving_count"`
	// RunningCount counts the members that have replied. Updates need three, unless IsRevoked.
	RunningCount int `json:"running_count"`
	// IsRevoked says that the group has delayed updates, which go on without it until it returns.
	IsRevoked bool `json:"revoked"`
}

// CellServerStatus is the state of one server of a cell: ServerUnreachable, ServerFilling, ServerWaiting or ServerUp.
type CellServerStatus struct {
	ID kv.ServerID `json:"id"`
	catalog.Label
	FailureDomain string      `json:"failure_domain"`
	Peer          string      `json:"peer"`
	DNS           string      `json:"dns,omitempty"`
	HTTP          string      `json:"http,omitempty"`
	State         ServerState `json:"state"`
	IsDraining    bool        `json:"draining"`
	Build
	Load
	IsShortOfMemory bool `json:"short_of_memory,omitempty"`
	// Error says why the server is unreachable.
	Error string `json:"error,omitempty"`
	// The server is a member for ShardCount shards, and answers reads for ServingCount.
	ShardCount   int `json:"shard_count"`
	ServingCount int `json:"serving_count"`
	RecordCount  int `json:"record_count"`
	// PendingCount counts the keys that are invalidated, and whose values have not arrived.
	PendingCount int     `json:"pending_count"`
	LagSeconds   float64 `json:"lag_seconds"`
}

// DescribeCells polls the servers of every cell.
func DescribeCells(ctx context.Context, fleet Fleet, state *catalog.State) (cells []CellStatus) {
	servers := state.ListAllServers()[len(state.Servers):]
	reports := pollServers(ctx, func(ctx context.Context, server kv.ServerID) Report {
		report, err := fleet.GetCellReport(ctx, server)
		return Report{cell: report, err: err}
	}, servers, len(servers))
	for index := range state.Cells {
		cells = append(cells, describeCell(state, &state.Cells[index], reports))
	}
	return cells
}

func describeCell(state *catalog.State, cell *catalog.Cell, reports map[kv.ServerID]*Report) CellStatus {
	status := CellStatus{Name: cell.Name, FailureDomains: cell.FailureDomains, IsDraining: cell.IsDraining, Groups: []CellGroupStatus{}}
	shardCount, servingCount := 0, 0
	for _, server := range cell.Servers {
		described := CellServerStatus{
			ID: server.ID, FailureDomain: cell.FailureDomains[server.Domain], Peer: server.Peer, DNS: server.DNS, HTTP: server.HTTP,
			IsDraining: server.IsDraining, Label: describeLabel(state, server.ID),
		}
		for shard, groups := range state.ListCellGroups(server.ID) {
			if described.ShardCount++; slices.ContainsFunc(groups, func(group kv.Group) bool { return reports[server.ID].cell.Serving.Contains(group.Epoch, shard) }) {
				described.ServingCount++
			}
		}
		shardCount, servingCount = shardCount+described.ShardCount, servingCount+described.ServingCount
		status.addServer(described, reports[server.ID])
	}
	var loads []*Load
	for index := range status.Servers {
		loads = append(loads, &status.Servers[index].Load)
	}
	status.LoadSummary = summarizeLoads(loads)
	moving, coveredCount := map[kv.ShardID]bool{}, 0
	for _, group := range cell.Groups {
		if group.Stage == catalog.CellServing {
			described := describeCellGroup(group, reports)
			described.IsRevoked = state.CellLeases.IsSuspended(group.Servers)
			status.Groups, coveredCount = append(status.Groups, described), coveredCount+group.CountShards()
			continue
		}
		for shard := range group.VisitShards {
			moving[shard] = true
		}
	}
	status.FilledShare, status.MovingShardCount = divide(float64(servingCount), float64(shardCount)), len(moving)
	status.Healthy = len(moving) == 0 && (cell.IsDraining && coveredCount == 0 || !cell.IsDraining && coveredCount == state.ShardCount) &&
		!slices.ContainsFunc(status.Groups, func(group CellGroupStatus) bool { return group.ServingCount < kv.GroupSize })
	if cell.IsDraining && slices.ContainsFunc(cell.Servers, func(server catalog.Server) bool { return state.CellLeases.IsWitness(server.ID) }) {
		status.Healthy = false
	}
	status.PendingShare = divide(status.PendingPerSecond, status.ReadsPerSecond)
	return status
}

func describeCellGroup(group catalog.CellGroup, reports map[kv.ServerID]*Report) CellGroupStatus {
	status := CellGroupStatus{Servers: group.Servers, FirstShard: group.First, LastShard: group.Last, ServingCount: kv.GroupSize}
	for shard := range group.VisitShards {
		status.RunningCount = 0
		servingCount := 0
		for _, id := range group.Servers {
			if reports[id].err == nil {
				status.RunningCount++
			}
			if reports[id].cell.Serving.Contains(group.Epoch, shard) {
				servingCount++
			}
		}
		status.ServingCount = min(status.ServingCount, servingCount)
	}
	return status
}

func (c *CellStatus) addServer(server CellServerStatus, polled *Report) {
	report := &polled.cell
	switch {
	case polled.err != nil:
		server.State, server.Error = ServerUnreachable, polled.err.Error()
	case report.FillingCount > 0:
		server.State = ServerFilling
	case server.ServingCount < server.ShardCount:
		server.State = ServerWaiting
	default:
		server.State = ServerUp
	}
	server.Build, server.Load, server.IsShortOfMemory = report.Build, describeLoad(report.IsFlooded, report.Traffic), report.IsShortOfMemory
	server.RecordCount, server.PendingCount, server.LagSeconds = report.RecordCount, report.PendingCount, report.Lag.Seconds()
	c.Servers, c.LagSeconds = append(c.Servers, server), max(c.LagSeconds, server.LagSeconds)
	c.ReadsPerSecond += report.Reads.ReadsPerSecond
	c.PendingPerSecond += report.Reads.PendingPerSecond
	c.CorePerSecond += report.Reads.CorePerSecond
}

// VisitCellServers yields each server of each cell.
func (s *Status) VisitCellServers(yield func(*CellStatus, *CellServerStatus) bool) {
	for cellIndex := range s.Cells {
		cell := &s.Cells[cellIndex]
		for index := range cell.Servers {
			if !yield(cell, &cell.Servers[index]) {
				return
			}
		}
	}
}

func (s *Status) areCellsHealthy() bool {
	return !slices.ContainsFunc(s.Cells, func(cell CellStatus) bool { return !cell.Healthy })
}

// listLostFormerWitnesses covers the newest set too, because the revoker replaces it only after the group has changed.
func (s *Status) listLostFormerWitnesses(leases *celllease.State) []kv.ServerID {
	return slices.DeleteFunc(leases.ListNeededWitnesses(), func(id kv.ServerID) bool {
		isMember := func(group CellGroupStatus) bool { return slices.Contains(group.Servers[:], id) }
		return s.IsReachable(id) || slices.Contains(s.MetadataGroup[:], id) || len(s.listCells(isMember)) > 0
	})
}

func (s *Status) areWitnessesHealthy() bool {
	return len(s.MissingWitnesses)+len(s.lostFormerWitnesses) == 0
}

// AdviseOnMissingWitnesses returns the remedy for MissingWitnesses.
func (s *Status) AdviseOnMissingWitnesses() string {
	return fmt.Sprintf("start the servers %v; for those that stay off, run `stripedns node remove --stopped`, even if they were removed, "+
		"or `stripedns cell remove --stopped`", s.MissingWitnesses)
}

// reachesCell reports whether a cell server other than the observer has replied.
func (s *Status) reachesCell(observer Observer) bool {
	for _, server := range s.VisitCellServers {
		if server.State != ServerUnreachable && server.ID != observer.Server {
			return true
		}
	}
	return false
}

// IsReachable reports whether the server id, of the core or of a cell, has replied.
func (s *Status) IsReachable(id kv.ServerID) bool {
	for _, server := range s.VisitCellServers {
		if server.ID == id {
			return server.State != ServerUnreachable
		}
	}
	return slices.ContainsFunc(s.Servers, func(server ServerStatus) bool { return server.ID == id && server.State != ServerUnreachable })
}

// listCells returns the names of the cells with a group that matches.
func (s *Status) listCells(matches func(CellGroupStatus) bool) (names []string) {
	for _, cell := range s.Cells {
		names = appendIf(names, slices.ContainsFunc(cell.Groups, matches), cell.Name)
	}
	return names
}

func (s *Status) addCellProblems(list *problemList) {
	addIfAny := func(names []string, severity Severity, predicate, consequence string) {
		list.addIf(len(names) > 0, severity, FormatCount(len(names), "cell")+" "+predicate, formatList(names)+": "+consequence)
	}
	list.addIf(len(s.MissingWitnesses) > 0, Critical, "no majority of the witnesses", "leases may lapse, and no cell can be revoked; "+s.AdviseOnMissingWitnesses())
	list.addIf(len(s.MissingWitnesses) == 0 && len(s.lostFormerWitnesses) > 0, Notice, "witnesses changing",
		fmt.Sprintf("the servers %v count as failed witnesses for a few more seconds", s.lostFormerWitnesses))
	addIfAny(s.listCells(func(group CellGroupStatus) bool { return group.IsRevoked }),
		Critical, "revoked", "updates go on without a group that was unreachable or slow; it answers nothing, and returns by itself")
	addIfAny(s.listCells(func(group CellGroupStatus) bool { return group.RunningCount < kv.Quorum && !group.IsRevoked }),
		Critical, "without a quorum", "fewer than 3 servers of a group run, so its lookups read the core, and updates wait for it or for its revocation")
	addIfAny(s.listCells(func(group CellGroupStatus) bool {
		return group.RunningCount >= kv.Quorum && group.ServingCount < kv.Quorum && !group.IsRevoked
	}),
		Warning, "not filled", "fewer than 3 servers of a group have the records and a lease, so its lookups read the core")
	addIfAny(s.listCells(func(group CellGroupStatus) bool { return group.ServingCount == kv.Quorum }),
		Warning, "at risk", "a group has 3 of 5 serving members, and survives no further failure")
	addIfAny(s.listCells(func(group CellGroupStatus) bool { return group.ServingCount == kv.GroupSize-1 }),
		Warning, "degraded", "a group has 4 of 5 serving members")
	var lagging, pending, moving []string
	for _, cell := range s.Cells {
		moving = appendIf(moving, cell.MovingShardCount > 0,
			fmt.Sprintf("%s (%s, %d%% filled)", cell.Name, FormatCount(cell.MovingShardCount, "shard"), int(100*cell.FilledShare)))
		lagging = appendIf(lagging, cell.LagSeconds > maxCellLag.Seconds(), fmt.Sprintf("%s (%.1f s)", cell.Name, cell.LagSeconds))
		pending = appendIf(pending, cell.PendingShare > maxPendingShare, fmt.Sprintf("%s (%s)", cell.Name, FormatShare(cell.PendingShare)))
	}
	addIfAny(moving, Notice, "changing", "the members of those shards are being replaced or drained")
	addIfAny(lagging, Warning, "lagging", "updated values arrive late, and the lookups of those names read the core")
	addIfAny(pending, Warning, "with many pending reads", "those reads meet an update in progress, and take a round trip to the core")
}

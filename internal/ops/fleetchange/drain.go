package fleetchange

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// PlanDrain returns a plan without a description, which only the catalog checks.
func PlanDrain(ids []kv.ServerID) *Plan {
	return &Plan{Servers: ids, Change: catalog.FleetChange{Drains: mapDrains(ids, true)}}
}

func mapDrains(ids []kv.ServerID, isDraining bool) map[kv.ServerID]bool {
	drains := map[kv.ServerID]bool{}
	for _, id := range ids {
		drains[id] = isDraining
	}
	return drains
}

func (p *planner) planServerDrain() error {
	err := p.selectServers()
	p.drainSelectedServers()
	return err
}

// planDomainDrain keeps the servers of the request, or else those at other sites than the domain's oldest server.
// A domain cannot be emptied, because each group has a member there.
func (p *planner) planDomainDrain() error {
	request := p.request
	kept, err := SelectServers(p.state, request.Servers)
	if err != nil {
		return err
	}
	oldestSite, keptCount := "", 0
	for server := range p.state.VisitFleet {
		if server.DomainName != request.Domain || server.GetCellName() != request.Cell {
			continue
		}
		oldestSite = cmp.Or(oldestSite, server.GetSite())
		if slices.Contains(kept, server.ID) || len(kept) == 0 && server.GetSite() != oldestSite && !request.IsCanceled {
			keptCount++
		} else {
			p.Servers = append(p.Servers, server.ID)
		}
	}
	switch domain := formatDomain(request.Cell, request.Domain); {
	case oldestSite == "":
		return fmt.Errorf("%.200s %w", domain, catalog.ErrNotFound)
	case len(p.Servers) == 0:
		return fmt.Errorf("every server of %s would stay: %w", domain, catalog.ErrInvalid)
	case keptCount == 0 && !request.IsCanceled:
		return fmt.Errorf("every group needs a member in %s: first add its successors with `stripedns node add --site`, or name the servers to keep: %w",
			domain, catalog.ErrInvalid)
	}
	p.drainSelectedServers()
	return nil
}

func (p *planner) drainSelectedServers() {
	p.Change.Drains = mapDrains(p.Servers, !p.request.IsCanceled)
	if p.request.IsCanceled {
		p.Summary, p.Result = "End the drain of "+FormatServers(p.Servers), "ended the drain of "+FormatServers(p.Servers)
		p.addConsequence("Shards move back in the background.")
		return
	}
	p.Summary, p.Result, p.describe = "Drain "+FormatServers(p.Servers), "drained "+FormatServers(p.Servers), p.describeServerDrain
}

// serverCondition is what the poll says about a server of the core or of a cell.
type serverCondition struct {
	shardCount, recordCount int
	canReceive              bool
}

func (p *planner) listConditions() map[kv.ServerID]serverCondition {
	conditions, status := map[kv.ServerID]serverCondition{}, p.getStatus()
	for _, server := range status.Servers {
		conditions[server.ID] = serverCondition{server.ShardCount, server.RecordCount,
			server.State != clusterstatus.ServerUnreachable && !server.IsShortOfMemory && server.DiskPressure == shard.PressureNone}
	}
	for _, server := range status.VisitCellServers {
		conditions[server.ID] = serverCondition{server.ShardCount, server.RecordCount, server.State != clusterstatus.ServerUnreachable && !server.IsShortOfMemory}
	}
	return conditions
}

func (p *planner) describeServerDrain(next *catalog.State) {
	type domainLoad struct {
		isDrained                                  bool
		shardCount, movingCount, serverCount       int
		receiverCount, availableCount, recordCount int
	}
	conditions, domains := p.listConditions(), map[string]*domainLoad{}
	for server := range next.VisitFleet {
		name, condition := formatDomain(server.GetCellName(), server.DomainName), conditions[server.ID]
		load := cmp.Or(domains[name], &domainLoad{})
		domains[name], load.isDrained = load, load.isDrained || p.Change.Drains[server.ID]
		if load.shardCount += condition.shardCount; condition.shardCount > 0 {
			load.serverCount++
		}
		if server.IsDraining {
			load.movingCount, load.recordCount = load.movingCount+condition.shardCount, load.recordCount+condition.recordCount
		} else if load.receiverCount++; condition.canReceive {
			load.availableCount++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(domains)) {
		load := domains[name]
		if !load.isDrained {
			continue
		}
		p.addConsequence("In %s, %s with %d records move to the remaining %s, which then hold %.1f times today's average.", name,
			clusterstatus.FormatCount(load.movingCount, "shard"), load.recordCount, clusterstatus.FormatCount(load.receiverCount, "server"),
			float64(load.serverCount)/float64(load.receiverCount))
		// One server is often drained before its successor starts.
		if isBlocked := load.availableCount == 0 && load.movingCount > 0; isBlocked && len(p.Servers) > 1 {
			p.addObjection("no remaining server of %s runs with free memory and disk space, so the drain would wait", name)
		} else if isBlocked {
			p.addConsequence("The drain waits until one of those runs with free memory and disk space.")
		}
	}
	p.addConsequence("Each shard is copied before it leaves. A drained server still answers queries.")
}

func (p *planner) planCellDrain() error {
	request := p.request
	if len(request.Cells) == 0 {
		return fmt.Errorf("action %s needs cells: %w", request.Action, catalog.ErrInvalid)
	}
	p.Change.CellDrains = map[string]bool{}
	for _, name := range request.Cells {
		p.Change.CellDrains[name] = !request.IsCanceled
	}
	cells := "cell " + strings.Join(slices.Sorted(maps.Keys(p.Change.CellDrains)), ", ")
	if request.IsCanceled {
		p.Summary, p.Result = "End the drain of "+cells, cells+" is filled again"
		p.addConsequence("The servers are filled again, and then pass /readyz.")
		return nil
	}
	p.Summary, p.Result, p.describe = "Drain "+cells, "drained "+cells, p.describeCellDrain
	return nil
}

func (p *planner) describeCellDrain(next *catalog.State) {
	var drainedRate float64
	servingCount := 0
	for _, cell := range p.getStatus().Cells {
		lacksQuorum := slices.ContainsFunc(cell.Groups, func(group clusterstatus.CellGroupStatus) bool { return group.ServingCount < kv.Quorum })
		if entry := next.FindCell(cell.Name); p.Change.CellDrains[cell.Name] {
			drainedRate += cell.QueriesPerSecond
		} else if entry != nil && !entry.IsDraining && len(cell.Groups) > 0 && !lacksQuorum {
			servingCount++
		}
	}
	p.addConsequence("The servers drop their copy of the zones and fail /readyz. Ending the drain takes a new fill.")
	p.addConsequence("Their %.0f queries a second read the core until the routes are withdrawn.", drainedRate)
	if servingCount > 0 {
		p.addConsequence("Cells that go on serving: %d.", servingCount)
	} else {
		p.addConsequence("No other cell is serving, so the core takes every lookup.")
	}
}

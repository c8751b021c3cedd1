package provision

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// minUnevenShardsPerGroup limits the difference between the loads of the groups of a cell to a tenth.
const minUnevenShardsPerGroup = 10

// Cell describes the servers at one site that hold the whole data set in RAM and answer its lookups.
type Cell struct {
	Name string `toml:"name"`
	// TrustGroup sets catalog.Cell.TrustGroup.
	TrustGroup string `toml:"trust_group"`
	// HasNoLeases sets catalog.Cell.HasNoLeases.
	HasNoLeases bool `toml:"no_leases"`
	// MaxStaleAge sets catalog.Cell.MaxStaleAge.
	MaxStaleAge config.Duration `toml:"max_stale_age"`
	// Servers lie in 5 failure domains of the cell, with equally many in each.
	Servers []Member `toml:"server"`
}

// ChoosePlannedServers returns the smallest multiple of the number of Servers that reaches minimum, and whose
// shards divide about evenly among the groups of each cell.
func (i *Inventory) ChoosePlannedServers(minimum int) int {
	step := max(len(i.Servers), 1)
	planned := (minimum + step - 1) / step * step
	isUneven := func(cell Cell) bool {
		shardCount, groupCount := placement.ChooseShardCount(planned), max(len(cell.Servers)/kv.GroupSize, 1)
		return shardCount%groupCount != 0 && shardCount < minUnevenShardsPerGroup*groupCount
	}
	for planned+step <= maxPlannedServers && slices.ContainsFunc(i.Cells, isUneven) {
		planned += step
	}
	return planned
}

func checkCellNames(cells []Cell) error {
	for index, cell := range cells {
		if err := catalog.CheckCellName(cell.Name); err != nil {
			return fmt.Errorf("[[cell]] number %d: %w", index+1, err)
		}
		if slices.ContainsFunc(cells[:index], func(earlier Cell) bool { return earlier.Name == cell.Name }) {
			return fmt.Errorf("cell %q: another cell has the same name", cell.Name)
		}
	}
	return nil
}

// planCells validates the cells and returns their servers. owners holds the addresses of the other processes.
func (i *Inventory) planCells(owners addressOwners) (processes []*process, err error) {
	if err := checkCellNames(i.Cells); err != nil {
		return nil, err
	}
	for _, cell := range i.Cells {
		planned, err := i.planCell(cell, len(i.Servers)+len(processes)+1, owners)
		if err != nil {
			return nil, fmt.Errorf("cell %q: %w", cell.Name, err)
		}
		processes = append(processes, planned...)
	}
	return processes, nil
}

func (i *Inventory) planCell(cell Cell, firstID int, owners addressOwners) (processes []*process, err error) {
	entry, err := cell.describe(placement.ChooseShardCount(i.getPlannedServers()))
	if err != nil {
		return nil, err
	}
	for index, member := range cell.Servers {
		planned, err := planCellServer(i.Config, &entry, kv.ServerID(firstID+index), member)
		if err == nil {
			err = owners.add(config.RoleServer, &planned.node)
		}
		if err != nil {
			return nil, fmt.Errorf("[[cell.server]] number %d: %w", index+1, err)
		}
		processes = append(processes, planned)
	}
	return processes, nil
}

func planCellServer(template config.Config, cell *catalog.Cell, id kv.ServerID, member Member) (*process, error) {
	template.Cell = cell.Name
	planned, err := planProcess(template, config.RoleServer, uint32(id), member)
	if err != nil {
		return nil, err
	}
	index := findDomain(cell.FailureDomains[:], member.FailureDomain)
	if index < 0 {
		return nil, fmt.Errorf("failure domain is %q, expected one of %q", member.FailureDomain, cell.FailureDomains)
	}
	planned.node.FailureDomain = cell.FailureDomains[index]
	return planned, nil
}

// describeSettings returns the catalog entry without failure domains and servers.
func (c *Cell) describeSettings() catalog.Cell {
	return catalog.Cell{Name: c.Name, TrustGroup: c.TrustGroup, HasNoLeases: c.HasNoLeases, MaxStaleAge: c.MaxStaleAge.Duration}
}

// describe validates a new cell, and returns its catalog entry without servers.
func (c *Cell) describe(shardCount int) (entry catalog.Cell, err error) {
	entry = c.describeSettings()
	if index := slices.IndexFunc(c.Servers, func(member Member) bool { return member.FailureDomain == "" }); index >= 0 {
		return entry, fmt.Errorf("[[cell.server]] number %d: failure_domain is required", index+1)
	}
	if entry.FailureDomains, err = listFailureDomains("cell.server", c.Servers); err != nil {
		return entry, err
	}
	var sizes [kv.GroupSize]int
	for _, member := range c.Servers {
		sizes[findDomain(entry.FailureDomains[:], member.FailureDomain)]++
	}
	if slices.Min(sizes[:]) != slices.Max(sizes[:]) {
		return entry, fmt.Errorf("the failure domains %q have %v servers, expected equally many in each", entry.FailureDomains, sizes)
	}
	if sizes[0] > shardCount {
		return entry, fmt.Errorf("its %d groups exceed the %d shards: raise planned_servers", sizes[0], shardCount)
	}
	return entry, nil
}

// describeCells returns the catalog entries of the cells, whose servers are among processes.
func (i *Inventory) describeCells(processes []*process) (cells []catalog.Cell, err error) {
	for _, cell := range i.Cells {
		described, describeErr := cell.describe(placement.ChooseShardCount(i.getPlannedServers()))
		for _, planned := range processes {
			if planned.config.Cell == cell.Name {
				described.Servers = append(described.Servers, planned.describeServer(described.FailureDomains))
			}
		}
		cells, err = append(cells, described), cmp.Or(err, describeErr)
	}
	return cells, err
}

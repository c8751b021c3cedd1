package provision

import (
	"cmp"
	"errors"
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

// planCells validates the cells and returns their servers. owners holds the addresses of the other processes.
func (i *Inventory) planCells(owners addressOwners) (processes []*process, err error) {
	for index, cell := range i.Cells {
		if err := catalog.CheckCellName(cell.Name); err != nil {
			return nil, fmt.Errorf("[[cell]] number %d: %w", index+1, err)
		}
		if slices.ContainsFunc(i.Cells[:index], func(earlier Cell) bool { return earlier.Name == cell.Name }) {
			return nil, fmt.Errorf("cell %q: another cell has the same name", cell.Name)
		}
		planned, err := i.planCell(cell, len(i.Servers)+len(processes)+1, owners)
		if err != nil {
			return nil, fmt.Errorf("cell %q: %w", cell.Name, err)
		}
		processes = append(processes, planned...)
	}
	return processes, nil
}

func (i *Inventory) planCell(cell Cell, firstID int, owners addressOwners) (processes []*process, err error) {
	if i.HasNarrowZones {
		return nil, errors.New("narrow_zones needs a cluster without cells")
	}
	template := i.Config
	template.Cell = cell.Name
	for index, member := range cell.Servers {
		planned, err := planProcess(template, config.RoleServer, uint32(firstID+index), member)
		if err == nil {
			err = owners.add(config.RoleServer, &planned.node)
		}
		if err != nil {
			return nil, fmt.Errorf("[[cell.server]] number %d: %w", index+1, err)
		}
		processes = append(processes, planned)
	}
	domains, err := listFailureDomains("cell.server", cell.Servers)
	if err != nil {
		return nil, err
	}
	var sizes [kv.GroupSize]int
	for _, planned := range processes {
		index := findDomain(domains[:], planned.node.FailureDomain)
		planned.node.FailureDomain = domains[index]
		sizes[index]++
	}
	if slices.Min(sizes[:]) != slices.Max(sizes[:]) {
		return nil, fmt.Errorf("the failure domains %q have %v servers, expected equally many in each", domains, sizes)
	}
	if shardCount := placement.ChooseShardCount(i.getPlannedServers()); sizes[0] > shardCount {
		return nil, fmt.Errorf("its %d groups exceed the %d shards: raise planned_servers", sizes[0], shardCount)
	}
	return processes, nil
}

// describeCells returns the catalog entries of the cells, whose servers are among processes.
func (i *Inventory) describeCells(processes []*process) (cells []catalog.Cell, err error) {
	for _, cell := range i.Cells {
		domains, domainErr := listFailureDomains("cell.server", cell.Servers)
		described := catalog.Cell{Name: cell.Name, TrustGroup: cell.TrustGroup, FailureDomains: domains}
		for _, planned := range processes {
			if planned.config.Cell == cell.Name {
				described.Servers = append(described.Servers, planned.describeServer(domains))
			}
		}
		cells, err = append(cells, described), cmp.Or(err, domainErr)
	}
	return cells, err
}

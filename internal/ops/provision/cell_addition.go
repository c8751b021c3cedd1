package provision

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// CellAddition describes new cells, and new servers of existing cells.
type CellAddition struct {
	Cells []Cell `toml:"cell"`
	// Config holds the settings that are not addresses.
	Config config.Config `toml:"config"`
	// replaces is the server whose shards the only new server takes over, or 0.
	replaces kv.ServerID
}

// AddedServer is a server that AddCells has provisioned.
type AddedServer struct {
	config.Node
	Cell, Directory string
}

// LoadCellAddition reads the TOML file at path. Its [config] table overrides template.
func LoadCellAddition(path string, template config.Config) (*CellAddition, error) {
	addition := &CellAddition{Config: template}
	if err := config.DecodeTOMLFile(path, addition); err != nil {
		return nil, err
	}
	err := errors.Join(checkTemplate(&addition.Config), checkCellNames(addition.Cells))
	if len(addition.Cells) == 0 {
		err = errors.New("it has no [[cell]] table")
	}
	if err != nil {
		return nil, &config.FileError{Path: path, Err: err}
	}
	return addition, nil
}

// cellPlan holds what an addition changes in one cell.
type cellPlan struct {
	// entry lists only the servers that the catalog lacks.
	entry     catalog.Cell
	processes []*process
}

// AddCells registers the servers of addition, writes their directories into parentDirectory, and lists them in cluster, which the caller
// saves. It skips the servers that the catalog and cluster both have, so the same call completes an addition that has failed.
func AddCells(ctx context.Context, registry Registry, cluster *config.Cluster, addition *CellAddition, parentDirectory string) (added []AddedServer, _ error) {
	authority, err := loadAuthority(cluster)
	if err != nil {
		return nil, err
	}
	state, err := registry.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	plans, err := addition.planCells(state, cluster, parentDirectory)
	if err != nil {
		return nil, err
	}
	for _, plan := range plans {
		if len(plan.entry.Servers) == 0 {
			continue
		}
		if err := registry.AddCellServers(ctx, plan.entry); errors.Is(err, kv.ErrUnknownOutcome) {
			return nil, fmt.Errorf("register the servers of cell %q: %w; repeat the command, which completes the addition", plan.entry.Name, err)
		} else if err != nil {
			return nil, err
		}
	}
	for _, plan := range plans {
		for _, planned := range plan.processes {
			directory := planned.getDirectory(parentDirectory)
			if _, err := planned.write(directory, authority, registry.GetState()); err != nil {
				return nil, fmt.Errorf("%w; repeat the command, which completes the addition", err)
			}
			planned.addTo(cluster)
			added = append(added, AddedServer{Node: planned.node, Cell: plan.entry.Name, Directory: directory})
		}
	}
	return added, nil
}

func (a *CellAddition) planCells(state *catalog.State, cluster *config.Cluster, parentDirectory string) (plans []cellPlan, _ error) {
	if err := errors.Join(state.CheckAllowsCells(), checkRelocatable(&a.Config)); err != nil {
		return nil, err
	}
	nextID := Addition{Role: config.RoleServer}.chooseID(state, cluster)
	owners := listAddressOwners(state, a.replaces)
	for _, cell := range a.Cells {
		entry, err := cell.describeIn(state)
		if err != nil {
			return nil, fmt.Errorf("cell %q: %w", cell.Name, err)
		}
		plan, seen := cellPlan{entry: entry}, addressOwners{}
		for index, member := range cell.Servers {
			if existing := state.FindCell(cell.Name); existing != nil {
				member.inheritSite(existing.Servers, kv.Slot(findDomain(entry.FailureDomains[:], member.FailureDomain)), a.replaces)
			}
			planned, err := planCellServer(a.Config, &entry, nextID, member)
			if err == nil {
				err = seen.add(config.RoleServer, &planned.node)
			}
			if err == nil {
				err = plan.addProcess(planned, state, cluster, a.replaces, owners, parentDirectory)
			}
			if err != nil {
				return nil, fmt.Errorf("cell %q: [[cell.server]] number %d: %w", cell.Name, index+1, err)
			}
			nextID = max(nextID, planned.node.ID+1)
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

// addProcess gives planned the ID that it already has in the catalog, or else adds it to the entry.
func (p *cellPlan) addProcess(planned *process, state *catalog.State, cluster *config.Cluster, replaces kv.ServerID, owners addressOwners, parentDirectory string) error {
	described := planned.describeServer(p.entry.FailureDomains)
	var registered []catalog.Server
	if cell := state.FindCell(p.entry.Name); cell != nil {
		registered = cell.Servers
	}
	index := slices.IndexFunc(registered, func(server catalog.Server) bool {
		return server.Peer == described.Peer && server.HTTP == described.HTTP && server.Domain == described.Domain && server.ID != replaces
	})
	if index >= 0 {
		if planned.node.ID, planned.config.ID = registered[index].ID, uint32(registered[index].ID); cluster.FindNode(config.RoleServer, planned.node.ID) == nil {
			p.processes = append(p.processes, planned)
		}
		return nil
	}
	described.Replaces = replaces
	p.entry.Servers, p.processes = append(p.entry.Servers, described), append(p.processes, planned)
	return errors.Join(owners.add(config.RoleServer, &planned.node), checkAbsent(planned.getDirectory(parentDirectory)))
}

// describeIn is describe for a cell that may exist in state. An existing one keeps its failure domains and settings.
func (c *Cell) describeIn(state *catalog.State) (catalog.Cell, error) {
	existing := state.FindCell(c.Name)
	if existing == nil {
		return c.describe(state.ShardCount)
	}
	stated, entry := c.describeSettings(), *existing
	entry.Servers, entry.Groups, entry.ChangedAt, entry.IsDraining, entry.FailureDomains = nil, nil, 0, false, stated.FailureDomains
	if !reflect.DeepEqual(stated, catalog.Cell{Name: c.Name}) && !reflect.DeepEqual(stated, entry) {
		return entry, errors.New("the cell exists with other settings, which cannot be changed; omit them")
	}
	entry.FailureDomains = existing.FailureDomains
	return entry, nil
}

// addToCell is Add for a server of the cell with this name.
func (a Addition) addToCell(ctx context.Context, registry Registry, cluster *config.Cluster, name string) (kv.ServerID, string, error) {
	cell := registry.GetState().FindCell(name)
	if cell == nil {
		return 0, "", fmt.Errorf("cell %q %w: create it with `stripedns cell add`", name, catalog.ErrNotFound)
	}
	if a.IsSigner || a.IsDeferred || a.Role != config.RoleServer {
		return 0, "", fmt.Errorf("cell %q takes no signer, no gateway and no member of the metadata group", name)
	}
	if replaced := cell.FindServer(a.Replaces); replaced != nil {
		a.Member.FailureDomain = cell.FailureDomains[replaced.Domain]
	}
	addition := &CellAddition{Cells: []Cell{{Name: name, Servers: []Member{a.Member}}}, Config: a.Config, replaces: a.Replaces}
	added, err := AddCells(ctx, registry, cluster, addition, a.ParentDirectory)
	if err != nil {
		return 0, "", err
	}
	if len(added) == 0 {
		return 0, "", fmt.Errorf("a server of cell %q with these addresses %w", name, catalog.ErrExists)
	}
	return added[0].ID, added[0].Directory, nil
}

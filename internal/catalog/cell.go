package catalog

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

var cellNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// Cell is a set of servers at one site that holds every data shard in RAM. Its servers share the ID space
// of State.Servers, and are in no Raft group.
type Cell struct {
	Name string `cbor:"1,keyasint"`
	// Number counts the cells from 1, and is not reused.
	Number int `cbor:"2,keyasint"`
	// FailureDomains holds the name of the domain of each Slot. Server.Domain indexes it.
	FailureDomains [kv.GroupSize]string `cbor:"3,keyasint"`
	// Servers is sorted by ID.
	Servers []Server `cbor:"4,keyasint"`
	// Groups are disjoint, and divide the data shards into equal ranges. The home groups hold ranges too, so that a leader
	// sends to few servers of each cell. An Epoch is the generation in the shards without a later recovery; use State.GetCellGroup.
	Groups []kv.Group `cbor:"5,keyasint"`
}

// CellGenerations records which generations the cell groups have had.
type CellGenerations struct {
	// Max is the highest generation of any shard. Invariant: at least every Cell.Number.
	Max kv.Generation `cbor:"1,keyasint,omitempty"`
	// Recoveries lists, for each shard, the value of Max at each of its recoveries. A recovery ends the generations
	// up to that value, and gives each cell that value plus its Number.
	Recoveries map[kv.ShardID][]kv.Generation `cbor:"2,keyasint,omitempty"`
}

// CheckCellName returns an error unless name is valid as a label value and as a part of a file name.
func CheckCellName(name string) error {
	if !cellNamePattern.MatchString(name) {
		return fmt.Errorf("name is %q, expected 1 to 63 lower-case letters, digits, hyphens or underscores, starting with a letter or digit", name)
	}
	return nil
}

// FindServer returns the server of the cell with this ID, or nil.
func (c *Cell) FindServer(id kv.ServerID) *Server { return findServer(c.Servers, id) }

// GetGroupIndex returns the index in Groups of the group that holds a data shard.
func (c *Cell) GetGroupIndex(shard kv.ShardID, shardCount int) int {
	return (int(shard) - 1) * len(c.Groups) / shardCount
}

// planGroups sets Groups from Servers.
func (c *Cell) planGroups() error {
	var domains [kv.GroupSize][]kv.ServerID
	for _, server := range c.Servers {
		if err := server.validate(); err != nil {
			return err
		}
		domains[server.Domain] = append(domains[server.Domain], server.ID)
	}
	c.Groups = make([]kv.Group, len(domains[0]))
	for slot, members := range domains {
		if len(members) != len(c.Groups) {
			return fmt.Errorf("failure domain %q has %d servers and %q has %d, expected equally many: %w",
				c.FailureDomains[0], len(c.Groups), c.FailureDomains[slot], len(members), ErrInvalid)
		}
		for index, id := range members {
			c.Groups[index].Epoch, c.Groups[index].Servers[slot] = kv.Generation(c.Number), id
		}
	}
	return nil
}

// addFoundingCells adds cells that have only a name, failure domains and servers.
func (s *State) addFoundingCells(cells []Cell) error {
	for _, cell := range cells {
		s.CellGenerations.Max++
		cell.Number, cell.Servers = int(s.CellGenerations.Max), slices.SortedFunc(slices.Values(cell.Servers), compareServers)
		if err := cell.planGroups(); err != nil {
			return fmt.Errorf("cell %q: %w", cell.Name, err)
		}
		for _, server := range cell.Servers {
			s.MaxServerID = max(s.MaxServerID, server.ID)
		}
		s.Cells = append(s.Cells, cell)
	}
	return nil
}

func (s *State) validateCells() error {
	for index := range s.Cells {
		if err := s.validateCell(&s.Cells[index]); err != nil {
			return fmt.Errorf("cell %q: %w: %w", s.Cells[index].Name, err, ErrInvalid)
		}
	}
	return nil
}

func (s *State) validateCell(cell *Cell) error {
	if err := CheckCellName(cell.Name); err != nil {
		return err
	}
	if first := s.FindCell(cell.Name); first != cell {
		return fmt.Errorf("cell number %d has the same name", first.Number)
	}
	if len(cell.Groups) < 1 || len(cell.Groups) > s.ShardCount {
		return fmt.Errorf("%d groups, expected 1 to %d, the number of shards", len(cell.Groups), s.ShardCount)
	}
	if err := validateServers(cell.Servers); err != nil {
		return err
	}
	for _, server := range cell.Servers {
		if owner, _ := s.FindCellServer(server.ID); owner != cell || s.FindServer(server.ID) != nil {
			return fmt.Errorf("server %d is also in the core or in another cell", server.ID)
		}
	}
	return nil
}

// FindCell returns the cell with this name, or nil.
func (s *State) FindCell(name string) *Cell {
	if index := slices.IndexFunc(s.Cells, func(cell Cell) bool { return cell.Name == name }); index >= 0 {
		return &s.Cells[index]
	}
	return nil
}

// FindCellServer returns the cell server with this ID and its cell, or nil for both. Server.Domain is its slot.
func (s *State) FindCellServer(id kv.ServerID) (*Cell, *Server) {
	for index := range s.Cells {
		if server := s.Cells[index].FindServer(id); server != nil {
			return &s.Cells[index], server
		}
	}
	return nil, nil
}

// CheckCoreServer returns an error unless id is a server of the core.
func (s *State) CheckCoreServer(id kv.ServerID) error {
	if cell, _ := s.FindCellServer(id); cell != nil {
		return fmt.Errorf("server %d belongs to cell %q, whose servers are fixed; to replace its machine, start a copy of its directory at the same address: %w",
			id, cell.Name, ErrInvalid)
	}
	if s.FindServer(id) == nil {
		return fmt.Errorf("server %d %w", id, ErrNotFound)
	}
	return nil
}

// ListAllServers returns the servers of the core, and then those of each cell.
func (s *State) ListAllServers() []Server {
	servers := slices.Clip(s.Servers)
	for index := range s.Cells {
		servers = append(servers, s.Cells[index].Servers...)
	}
	return servers
}

// GetCellGroup returns the group that holds a data shard in cell. Its Epoch is its generation.
func (s *State) GetCellGroup(cell *Cell, shard kv.ShardID) kv.Group {
	return cell.getGroupAfter(shard, s.ShardCount, s.CellGenerations.Recoveries[shard])
}

func (c *Cell) getGroupAfter(shard kv.ShardID, shardCount int, recoveries []kv.Generation) kv.Group {
	group := c.Groups[c.GetGroupIndex(shard, shardCount)]
	if len(recoveries) > 0 && group.Epoch <= recoveries[len(recoveries)-1] {
		group.Epoch = recoveries[len(recoveries)-1] + kv.Generation(c.Number)
	}
	return group
}

// ListCellGroups returns, by shard, the cell groups of which a server is a member.
func (s *State) ListCellGroups(id kv.ServerID) map[kv.ShardID]kv.Group {
	groups := map[kv.ShardID]kv.Group{}
	cell, server := s.FindCellServer(id)
	for shard := kv.ShardID(1); cell != nil && int(shard) <= s.ShardCount; shard++ {
		if group := s.GetCellGroup(cell, shard); group.Servers[server.Domain] == id {
			groups[shard] = group
		}
	}
	return groups
}

// GetCellPlan returns the cell groups of shard, in the order of Cells. It does not allocate. The metadata group has none.
func (s *State) GetCellPlan(shard kv.ShardID) (plan kv.CellPlan) {
	if int(shard) < len(s.cellPlans) {
		plan = s.cellPlans[shard]
	}
	plan.CatalogVersion = s.Version
	return plan
}

// indexCellPlans must follow each change of Cells or CellGenerations.
func (s *State) indexCellPlans() {
	if len(s.Cells) == 0 {
		return
	}
	s.cellPlans = make([]kv.CellPlan, s.ShardCount+1)
	for shard := kv.ShardID(1); int(shard) <= s.ShardCount; shard++ {
		plan, recoveries := &s.cellPlans[shard], s.CellGenerations.Recoveries[shard]
		for index := range s.Cells {
			cell := &s.Cells[index]
			current := s.GetCellGroup(cell, shard)
			plan.Groups = append(plan.Groups, current)
			for count := range recoveries {
				if earlier := cell.getGroupAfter(shard, s.ShardCount, recoveries[:count]); earlier.Epoch != current.Epoch {
					plan.Ended = append(plan.Ended, earlier.Epoch)
				}
			}
		}
	}
}

// EndCellGenerations ends the generations of the cell groups of shards, and gives each group a new one. It precedes the
// recovery of those shards. No server of their cell groups may run.
func (o *fleetOperations) EndCellGenerations(ctx context.Context, shards []kv.ShardID) error {
	_, _, err := o.submit(ctx, &endCellGenerations{Shards: shards})
	return err
}

type endCellGenerations struct{ Shards []kv.ShardID }

func (c *endCellGenerations) apply(state *State) error {
	state.endCellGenerations(c.Shards)
	return nil
}

func (s *State) endCellGenerations(shards []kv.ShardID) {
	if len(s.Cells) == 0 || len(shards) == 0 {
		return
	}
	previous := s.CellGenerations
	next := CellGenerations{Recoveries: map[kv.ShardID][]kv.Generation{}}
	maps.Copy(next.Recoveries, previous.Recoveries)
	for _, shard := range shards {
		if shard != kv.CatalogShard && int(shard) <= s.ShardCount {
			next.Recoveries[shard] = append(slices.Clip(previous.Recoveries[shard]), previous.Max)
		}
	}
	for index := range s.Cells {
		next.Max = max(next.Max, previous.Max+kv.Generation(s.Cells[index].Number))
	}
	s.CellGenerations = next
	s.indexCellPlans()
}

package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxStaleAge exceeds the usual validity of a signature.
const maxStaleAge = 30 * 24 * time.Hour

var cellNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// Cell is a set of servers at one site that holds every data shard in RAM. Its servers share the ID space
// of State.Servers, and are in no Raft group.
type Cell struct {
	Name string `cbor:"1,keyasint"`
	// ChangedAt is the version of the cell's last change.
	ChangedAt kv.CatalogVersion `cbor:"2,keyasint"`
	// FailureDomains holds the name of the domain of each Slot. Server.Domain indexes it.
	FailureDomains [kv.GroupSize]string `cbor:"3,keyasint"`
	// Servers is sorted by ID.
	Servers []Server `cbor:"4,keyasint"`
	// Groups is sorted by the first shard.
	Groups []CellGroup `cbor:"5,keyasint"`
	// IsDraining makes the controller retire every group. The servers then read the core, and are not ready.
	IsDraining bool `cbor:"6,keyasint,omitempty"`
	// TrustGroup, unless empty, lets the cell read from the other cells with the same value.
	TrustGroup string `cbor:"7,keyasint,omitempty"`
	// HasNoLeases never changes. Such a cell depends on no clock, and answers alone for as long as it is cut off. It is off by default,
	// because all updates then wait for the cell or for the operator; see journal/leases.md.
	HasNoLeases bool `cbor:"20,keyasint,omitempty"`
	// MaxStaleAge never changes. It is the time for which the cell answers after its leases have expired, if it cannot reach the core.
	// It is 0 by default, because those answers may be outdated; see journal/leases.md.
	MaxStaleAge time.Duration `cbor:"21,keyasint,omitempty"`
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

// addFoundingCells adds cells that have no groups yet.
func (s *State) addFoundingCells(cells []Cell) error {
	for _, cell := range cells {
		if s.FindCell(cell.Name) != nil {
			return fmt.Errorf("cell %q: another cell has the same name: %w", cell.Name, ErrInvalid)
		}
		if err := s.addCellServers(cell); err != nil {
			return err
		}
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
	if err := CheckCellName(cell.TrustGroup); err != nil && cell.TrustGroup != "" {
		return fmt.Errorf("trust group: %w", err)
	}
	if cell.MaxStaleAge < 0 || cell.MaxStaleAge > maxStaleAge || cell.MaxStaleAge > 0 && cell.HasNoLeases {
		return fmt.Errorf("max_stale_age is %v, expected 0 to %v, and 0 with no_leases", cell.MaxStaleAge, maxStaleAge)
	}
	if err := validateServers(cell.Servers); err != nil {
		return err
	}
	for slot, servers := range cell.listDomains() {
		if len(servers) < 1 || len(servers) > s.ShardCount {
			return fmt.Errorf("failure domain %q has %d servers, expected 1 to %d, the number of shards", cell.FailureDomains[slot], len(servers), s.ShardCount)
		}
	}
	for _, server := range cell.Servers {
		if owner, _ := s.FindCellServer(server.ID); owner != cell || s.FindServer(server.ID) != nil {
			return fmt.Errorf("server %d is also in the core or in another cell", server.ID)
		}
	}
	return s.validateCellGroups(cell)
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
		return fmt.Errorf("server %d belongs to cell %q, expected a server of the core: %w", id, cell.Name, ErrInvalid)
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

// GetCellGroup returns the group from which the front ends of cell read a data shard. Its Epoch is 0 if there is none, or if cell is nil.
func (s *State) GetCellGroup(cell *Cell, shard kv.ShardID) kv.Group {
	if cell == nil {
		return kv.Group{}
	}
	group, _ := cell.FindGroup(shard, CellServing)
	return group.Group
}

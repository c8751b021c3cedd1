package catalog

import (
	"cmp"
	"fmt"
	"regexp"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxIdentitySize is the limit of the NSID option.
const maxIdentitySize = 64

var (
	labelPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,30}$`)
	// reservedNamePattern matches IDs, their ranges, and the default names.
	reservedNamePattern = regexp.MustCompile(`^(server|gateway)?[0-9-]+$`)
)

// Label holds what an operator calls a process. Each field may be empty.
type Label struct {
	Name string `cbor:"10,keyasint,omitempty" json:"name,omitempty" toml:"name,omitempty"`
	Site string `cbor:"11,keyasint,omitempty" json:"site,omitempty" toml:"site,omitempty"`
}

// Validate checks the syntax.
func (l Label) Validate() error {
	for _, field := range [][2]string{{"name", l.Name}, {"site", l.Site}} {
		if field[1] != "" && !labelPattern.MatchString(field[1]) {
			return fmt.Errorf("%s is %.80q, expected 1 to 31 lower-case letters, digits, dots, hyphens or underscores: %w", field[0], field[1], ErrInvalid)
		}
	}
	if reservedNamePattern.MatchString(l.Name) {
		return fmt.Errorf("name %q could be mistaken for an ID or a default name: %w", l.Name, ErrInvalid)
	}
	return nil
}

// FormatIdentity returns the NSID: the name, or else defaultName, and the site if there is one.
func (l Label) FormatIdentity(defaultName string) string {
	identity := cmp.Or(l.Name, defaultName)
	if l.Site != "" {
		identity += "." + l.Site
	}
	return identity[:min(len(identity), maxIdentitySize)]
}

// FleetServer is a server of the core or of a cell.
type FleetServer struct {
	*Server
	// Cell is nil in the core.
	Cell       *Cell
	DomainName string
}

// GetName returns the server's name, or one such as "server3".
func (s FleetServer) GetName() string { return cmp.Or(s.Name, fmt.Sprint("server", s.ID)) }

// GetSite returns the server's site. The default is its cell, or in the core its failure domain.
func (s FleetServer) GetSite() string { return cmp.Or(s.Site, s.GetCellName(), s.DomainName) }

// GetCellName returns "" in the core.
func (s FleetServer) GetCellName() string {
	if s.Cell == nil {
		return ""
	}
	return s.Cell.Name
}

// GetIdentity returns the NSID. It never has the name of a failure domain, which the public need not know.
func (s FleetServer) GetIdentity() string {
	return Label{Site: cmp.Or(s.Site, s.GetCellName())}.FormatIdentity(s.GetName())
}

// VisitFleet yields the servers of the core, and then those of each cell.
func (s *State) VisitFleet(yield func(FleetServer) bool) {
	visit := func(servers []Server, cell *Cell, domains *[kv.GroupSize]string) bool {
		for index := range servers {
			if !yield(FleetServer{&servers[index], cell, domains[servers[index].Domain]}) {
				return false
			}
		}
		return true
	}
	continues := visit(s.Servers, nil, &s.FailureDomains)
	for index := range s.Cells {
		continues = continues && visit(s.Cells[index].Servers, &s.Cells[index], &s.Cells[index].FailureDomains)
	}
}

// FindFleetServer returns the server with this ID, of the core or of a cell.
func (s *State) FindFleetServer(id kv.ServerID) (_ FleetServer, isFound bool) {
	if server := s.FindServer(id); server != nil {
		return FleetServer{server, nil, s.FailureDomains[server.Domain]}, true
	}
	if cell, server := s.FindCellServer(id); cell != nil {
		return FleetServer{server, cell, cell.FailureDomains[server.Domain]}, true
	}
	return FleetServer{}, false
}

// checkLabels requires valid labels and unique names.
func (s *State) checkLabels() error {
	owners := map[string]kv.ServerID{}
	for server := range s.VisitFleet {
		if server.Label == (Label{}) {
			continue
		}
		if s.GetFormat() < kv.Format4 {
			return fmt.Errorf("server %d has a name or a site: %w", server.ID, kv.ErrUpgradeRequired)
		}
		if err := server.Validate(); err != nil {
			return fmt.Errorf("server %d: %w", server.ID, err)
		}
		if owner := owners[server.Name]; owner != 0 && server.Name != "" {
			return fmt.Errorf("the servers %d and %d would both have the name %q: %w", owner, server.ID, server.Name, ErrInvalid)
		}
		owners[server.Name] = server.ID
	}
	return nil
}

package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/kv"
)

// MaxTransferServers bounds the addresses that an outside provider has to allow.
const MaxTransferServers = 16

var domainNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]{0,62}$`)

// FleetChange changes many servers in one command, which applies wholly or not at all. It needs kv.Format4.
type FleetChange struct {
	// Drains and CellDrains hold the new values of IsDraining.
	Drains     map[kv.ServerID]bool  `cbor:",omitempty"`
	CellDrains map[string]bool       `cbor:",omitempty"`
	Labels     map[kv.ServerID]Label `cbor:",omitempty"`
	Rename     *DomainRename         `cbor:",omitzero"`
	// SetsTransferServers makes TransferServers, which may be empty, replace State.TransferServers.
	SetsTransferServers bool          `cbor:",omitempty"`
	TransferServers     []kv.ServerID `cbor:",omitempty"`
	// Removals lists drained servers. KeysCountedAfter is the version after which the other signers were found to hold every key, or 0.
	Removals         []kv.ServerID     `cbor:",omitempty"`
	KeysCountedAfter kv.CatalogVersion `cbor:",omitempty"`
}

// DomainRename renames a failure domain of a cell, or of the core if Cell is empty.
type DomainRename struct{ Cell, From, To string }

// ChangeFleet applies change, and tells the servers.
func (o *fleetOperations) ChangeFleet(ctx context.Context, change FleetChange) error {
	if o.GetState().GetFormat() < kv.Format4 {
		return kv.ErrUpgradeRequired
	}
	return o.announce(ctx, &changeFleet{Change: change, Now: o.getDeadline(0)})
}

// TryFleetChange returns the State that change would produce.
func (s *State) TryFleetChange(change FleetChange) (*State, error) {
	return s.tryCommand(&changeFleet{Change: change})
}

// SendsTransfers reports whether a process sends NOTIFY and zone transfers. id is 0 for a gateway.
func (s *State) SendsTransfers(id kv.ServerID) bool {
	return len(s.TransferServers) == 0 || slices.Contains(s.TransferServers, id)
}

// FindFailureDomain returns the slot of a domain of the core by its present or a former name, which a gateway's file may still have.
func (s *State) FindFailureDomain(name string) (_ kv.Slot, isFound bool) {
	if index := slices.Index(s.FailureDomains[:], name); index >= 0 {
		return kv.Slot(index), true
	}
	slot, isFound := s.FormerDomains[name]
	return slot, isFound
}

type changeFleet struct {
	Change FleetChange
	Now    UnixMilli
}

func (c *changeFleet) apply(state *State) error {
	change := &c.Change
	var steps []command
	// Cancellations come first, so that drains can be exchanged in a failure domain.
	for _, isDraining := range []bool{false, true} {
		for _, id := range slices.Sorted(maps.Keys(change.Drains)) {
			if change.Drains[id] == isDraining {
				steps = append(steps, &setDraining{ID: id, IsDraining: isDraining})
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(change.CellDrains)) {
		steps = append(steps, &setCellDraining{Name: name, IsDraining: change.CellDrains[name]})
	}
	for _, id := range change.Removals {
		if err := state.checkKeyCopies(id, change.KeysCountedAfter); err != nil {
			return err
		}
		steps = append(steps, &removeServer{ID: id, Now: c.Now, KeysCountedAfter: state.Version})
	}
	if change.SetsTransferServers {
		if err := state.setTransferServers(change.TransferServers); err != nil {
			return err
		}
	}
	for _, step := range steps {
		if err := step.apply(state); err != nil && !errors.Is(err, errUnchanged) {
			return err
		}
	}
	if change.Rename != nil {
		if err := state.renameDomain(change.Rename); err != nil {
			return err
		}
	}
	return state.setLabels(change.Labels)
}

func (s *State) setTransferServers(servers []kv.ServerID) error {
	s.TransferServers = slices.Compact(slices.Sorted(slices.Values(servers)))
	if len(s.TransferServers) > MaxTransferServers {
		return fmt.Errorf("%d transfer servers exceed the limit of %d: %w", len(s.TransferServers), MaxTransferServers, ErrInvalid)
	}
	for _, id := range s.TransferServers {
		if err := s.CheckCoreServer(id); err != nil {
			return err
		}
	}
	return nil
}

// CheckNoTransferServer refuses the removal of a server on whose address the secondaries depend.
func (s *State) CheckNoTransferServer(id kv.ServerID) error {
	if slices.Contains(s.TransferServers, id) {
		return fmt.Errorf("server %d sends NOTIFY and transfers; first choose others with `stripedns cluster transfer-servers`: %w", id, ErrInvalid)
	}
	return nil
}

func (s *State) setLabels(labels map[kv.ServerID]Label) error {
	s.Servers, s.Cells = slices.Clone(s.Servers), slices.Clone(s.Cells)
	for index := range s.Cells {
		s.Cells[index].Servers = slices.Clone(s.Cells[index].Servers)
	}
	for _, id := range slices.Sorted(maps.Keys(labels)) {
		server, isFound := s.FindFleetServer(id)
		if !isFound {
			return fmt.Errorf("server %d %w", id, ErrNotFound)
		}
		server.Label = labels[id]
	}
	return s.checkLabels()
}

func (s *State) renameDomain(rename *DomainRename) error {
	if !domainNamePattern.MatchString(rename.To) {
		return fmt.Errorf("the new name is %.80q, expected 1 to 63 letters, digits, dots, hyphens or underscores: %w", rename.To, ErrInvalid)
	}
	if rename.Cell != "" {
		return s.editCell(rename.Cell, func(cell *Cell) error { return rename.applyTo(&cell.FailureDomains) })
	}
	slot, _ := s.FindFailureDomain(rename.From) // applyTo refuses an unknown name.
	former := map[string]kv.Slot{rename.From: slot}
	for name, slot := range s.FormerDomains {
		if name != rename.To {
			former[name] = slot
		}
	}
	s.FormerDomains = former
	return rename.applyTo(&s.FailureDomains)
}

func (r *DomainRename) applyTo(domains *[kv.GroupSize]string) error {
	slot := slices.Index(domains[:], r.From)
	if slot < 0 {
		return fmt.Errorf("failure domain %q %w: expected one of %q", r.From, ErrNotFound, *domains)
	}
	for index, name := range domains {
		// An inventory ignores the letter case and the spaces.
		if index != slot && strings.EqualFold(strings.Join(strings.Fields(name), ""), r.To) {
			return fmt.Errorf("failure domain %q %w", name, ErrExists)
		}
	}
	domains[slot] = r.To
	return nil
}

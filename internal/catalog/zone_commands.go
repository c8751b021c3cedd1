package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// stageZone reserves its own version as a zone ID.
type stageZone struct {
	Name          Name
	MayReplace    bool
	Deadline      UnixMilli
	AllowsUpdates bool `cbor:",omitempty"`
}

func (c *stageZone) apply(state *State) error {
	if err := c.Name.Validate(); err != nil {
		return err
	}
	if !c.MayReplace && state.FindZone(c.Name) != nil {
		return fmt.Errorf("zone %s %w", c.Name, ErrExists)
	}
	if state.Version > math.MaxInt32-2 {
		return fmt.Errorf("catalog version %d exceeds the range of zone IDs: %w", state.Version, ErrInvalid)
	}
	state.maybeEndNarrowZones()
	state.Stagings = append(slices.Clip(state.Stagings), Staging{ID: kv.ZoneID(state.Version), Name: c.Name, Deadline: c.Deadline, AllowsUpdates: c.AllowsUpdates})
	return nil
}

type renewStaging struct {
	ID       kv.ZoneID
	Deadline UnixMilli
}

func (c *renewStaging) apply(state *State) error {
	index := state.findStaging(c.ID)
	if index < 0 {
		if state.FindZoneByID(c.ID) != nil {
			return errUnchanged
		}
		return fmt.Errorf("the reservation of the import expired: %w", ErrAborted)
	}
	state.Stagings = slices.Clone(state.Stagings)
	state.Stagings[index].Deadline = c.Deadline
	return nil
}

// abortStaging also aborts the pending change that would serve the ID.
type abortStaging struct {
	ID kv.ZoneID
	// IfDeadline, unless 0, makes the command a no-op if the reservation was renewed.
	IfDeadline UnixMilli
}

func (c *abortStaging) apply(state *State) error {
	index := state.findStaging(c.ID)
	if index < 0 || c.IfDeadline != 0 && c.IfDeadline != state.Stagings[index].Deadline {
		return errUnchanged
	}
	if change := state.FindPendingChange(state.Stagings[index].Name); change != nil && change.Zone != nil && change.Zone.ID == c.ID {
		return (&abortChange{Name: change.Name, Version: change.Version}).apply(state)
	}
	state.removeStaging(c.ID)
	return nil
}

func (s *State) removeStaging(id kv.ZoneID) {
	s.Stagings = slices.DeleteFunc(slices.Clone(s.Stagings), func(staging Staging) bool { return staging.ID == id })
}

// proposeChange records a pending change; Zone is nil for a deletion.
type proposeChange struct {
	Name       Name
	Zone       *Zone
	MayReplace bool
	Deadline   UnixMilli
	// RefreshedID, unless 0, is the secondary zone of which Zone is a newer copy.
	RefreshedID kv.ZoneID `cbor:",omitempty"`
	// OriginalID, unless 0, is the zone of which Zone is a rebuilt copy.
	OriginalID kv.ZoneID `cbor:",omitempty"`
	// ReplacedID, unless nil, is the zone whose serial that of Zone exceeds, or 0 if none was served.
	// From kv.Format5 on, a deletion may name its zone in it.
	ReplacedID *kv.ZoneID `cbor:",omitzero"`
	// IgnoresProtection allows the deletion of a protected zone.
	IgnoresProtection bool `cbor:",omitempty"`
	// SetsOnlyPrimary is PendingChange.SetsOnlyPrimary.
	SetsOnlyPrimary bool `cbor:",omitempty"`
	// IsKeyCommand is PendingChange.IsKeyCommand.
	IsKeyCommand bool `cbor:",omitempty"`
}

func (c *proposeChange) apply(state *State) error {
	if state.FindPendingChange(c.Name) != nil {
		return fmt.Errorf("change of zone %s %w", c.Name, ErrConflict)
	}
	if refreshed := state.FindZoneByID(c.RefreshedID); c.RefreshedID != 0 && (refreshed == nil || !refreshed.IsSecondary()) {
		return fmt.Errorf("zone %s was promoted, replaced or deleted during its transfer: %w", c.Name, ErrAborted)
	}
	isServed := state.FindZone(c.Name) != nil
	if c.Zone == nil && !isServed {
		return fmt.Errorf("zone %s %w", c.Name, ErrNotFound)
	}
	if c.Zone != nil {
		if isServed && !c.MayReplace {
			return fmt.Errorf("zone %s %w", c.Name, ErrExists)
		}
		if err := c.validateZone(state); err != nil {
			return err
		}
		if err := state.admitKeys(c.Name, c.Zone.Signing, ErrAborted); err != nil {
			return err
		}
	}
	if err := c.checkAssumptions(state); err != nil {
		return err
	}
	state.nameSizes.add(len(c.Name))
	state.changes.put(c.Name, &PendingChange{
		Name: c.Name, Version: state.Version, Deadline: c.Deadline, Zone: c.Zone, SetsOnlyPrimary: c.SetsOnlyPrimary, IsKeyCommand: c.IsKeyCommand,
	})
	return nil
}

func (c *proposeChange) validateZone(state *State) error {
	index := state.findStaging(c.Zone.ID)
	if index < 0 {
		return fmt.Errorf("the reservation of the import of zone %s expired: %w", c.Name, ErrAborted)
	}
	if state.Stagings[index].Name != c.Name || state.Stagings[index].AllowsUpdates || c.Zone.Name != c.Name {
		return fmt.Errorf("zone ID %d was not staged for %s: %w", c.Zone.ID, c.Name, ErrInvalid)
	}
	return c.Zone.validate()
}

// checkAssumptions fails if the change would revert a concurrent one, repeat its serial, or delete a protected zone.
func (c *proposeChange) checkAssumptions(state *State) error {
	served := state.FindZone(c.Name)
	switch {
	case c.Zone == nil && c.ReplacedID != nil && served != nil && served.ID != *c.ReplacedID:
		return state.CheckZoneID(c.Name, *c.ReplacedID)
	case c.Zone == nil && !c.IgnoresProtection:
		return state.CheckDeletable(c.Name)
	case c.Zone == nil:
		return nil
	case served != nil && !c.MayReplace:
		return fmt.Errorf("zone %s %w", c.Name, ErrExists)
	case c.ReplacedID == nil:
	case served == nil && *c.ReplacedID != 0:
		return fmt.Errorf("another command has deleted zone %s during this one: %w", c.Name, ErrAborted)
	case served != nil && served.ID != *c.ReplacedID:
		return fmt.Errorf("another command has replaced zone %s during this one: %w", c.Name, ErrAborted)
	}
	if c.OriginalID != 0 {
		// An import has chosen its serial from that of the original, as the rebuild has.
		isImporting := slices.ContainsFunc(state.Stagings, func(other Staging) bool {
			return other.Name == c.Name && other.ID != c.Zone.ID && !other.AllowsUpdates && !other.IsEnding
		})
		if isImporting || state.FindZoneByID(c.OriginalID) == nil {
			return fmt.Errorf("zone %s was deleted during its rebuild, or another command replaces it: %w", c.Name, ErrAborted)
		}
	}
	return nil
}

// validate checks what routing and negative answers rely on.
func (z *Zone) validate() error {
	if err := z.Name.Validate(); err != nil {
		return err
	}
	if chain := z.Layout.Chain; chain != nil && chain.RootCount == 0 || z.Signing != nil && (chain == nil || z.Signing.Validate() != nil) {
		return fmt.Errorf("zone %s has an invalid chain or signing state: %w", z.Name, ErrInvalid)
	}
	if Name(z.Layout.Apex) != z.Name {
		return fmt.Errorf("zone %s has a layout for %s: %w", z.Name, Name(z.Layout.Apex), ErrInvalid)
	}
	for _, splitPoint := range slices.Sorted(maps.Keys(z.Layout.SplitPoints)) {
		name := Name(splitPoint)
		if name.Validate() != nil || !name.IsWithin(z.Name) || name != z.Name && !z.IsSplitPoint(Name(zone.TrimLabel([]byte(name)))) {
			return fmt.Errorf("split point %s is not the child of the apex or of a listed split point of zone %s: %w", name, z.Name, ErrInvalid)
		}
	}
	if z.SOA == nil {
		return nil
	}
	record := zone.Record{Name: z.Layout.Apex, Type: dns.TypeSOA, TTL: z.SOA.TTL, Data: z.SOA.Data}
	if err := record.Validate(); err != nil {
		return fmt.Errorf("SOA of zone %s: %w: %w", z.Name, err, ErrInvalid)
	}
	return nil
}

// commitChange may be submitted only after Version is published.
type commitChange struct {
	Name    Name
	Version kv.CatalogVersion
	// PublishedVersion is the highest version that the author knows to be published.
	PublishedVersion kv.CatalogVersion
	// ReceiptExpiry is the Receipts.PublishedExpiry that belongs to PublishedVersion.
	ReceiptExpiry int64 `cbor:",omitempty"`
}

func (c *commitChange) apply(state *State) error {
	change := state.FindPendingChange(c.Name)
	if change == nil || change.Version != c.Version {
		if err := state.getCommandResult(c.Version); err != nil {
			return err
		}
		return errUnchanged
	}
	state.changes.remove(c.Name)
	state.raisePublication(c.PublishedVersion, c.ReceiptExpiry)
	var labels ZoneLabels
	var settings *ZoneSettings
	var keyBackup *zonekeys.KeyBackup
	var maxTTL uint32
	if deleted := state.FindDeletedEntry(c.Name); deleted != nil {
		keyBackup = deleted.KeyBackup
	}
	previous := state.FindZone(c.Name)
	state.updateDeletedEntries(c.Name, previous, change.Zone)
	if previous != nil {
		labels, settings, keyBackup = previous.Labels, previous.Settings, cmp.Or(previous.KeyBackup, keyBackup)
		if previous.Signing != nil {
			maxTTL = previous.Signing.MaxTTL
		}
		state.Receipts.retireZone(previous, change.Deadline)
		state.dropDeletedZones(previous)
		state.zones.replace(previous.Name, nil)
	} else {
		state.retireAbsence(c.Name, change.Deadline)
	}
	if change.Zone == nil {
		if state.Route([]byte(c.Name)).Zone != nil {
			state.deletedZones.put(c.Name, deletedZone{Name: c.Name, Version: state.Version})
		}
		return nil
	}
	created := *change.Zone
	if previous == nil {
		labels = created.Labels
	}
	created.Version, created.Labels, created.Settings = state.Version, labels, cmp.Or(created.Settings, settings)
	created.KeyBackup, created.ImportedAt = state.chooseKeyBackup(change, keyBackup), change.Deadline-UnixMilli(changeTimeout.Milliseconds())
	if change.SetsOnlyPrimary && settings != nil {
		created.Settings = settings.withPrimary(created.Settings.Primary)
	}
	if created.Signing != nil {
		created.Signing = created.Signing.WithMaxTTL(maxTTL)
	}
	state.deletedZones.remove(c.Name)
	state.removeStaging(created.ID)
	state.putZone(&created)
	return nil
}

// dropDeletedZones removes the entries whose names enclosing answers for. The version that replaces
// or deletes enclosing is higher than theirs.
func (s *State) dropDeletedZones(enclosing *Zone) {
	for _, deleted := range s.deletedZones.listValuesWhere(func(deleted deletedZone) bool { return deleted.Name.IsWithin(enclosing.Name) }) {
		if s.Route([]byte(deleted.Name)).Zone == enclosing {
			s.deletedZones.remove(deleted.Name)
		}
	}
}

func (s *State) putZone(served *Zone) { s.zones.replace(served.Name, served) }

// abortChange records ErrAborted as the result of the proposal, which tells its author the outcome.
type abortChange struct {
	Name    Name
	Version kv.CatalogVersion
}

func (c *abortChange) apply(state *State) error {
	change := state.FindPendingChange(c.Name)
	if change == nil || change.Version != c.Version {
		return errUnchanged
	}
	state.changes.remove(c.Name)
	if change.Zone != nil {
		state.removeStaging(change.Zone.ID)
	}
	state.recordRejection(c.Version, fmt.Errorf("change of zone %s %w", c.Name, ErrAborted))
	return nil
}

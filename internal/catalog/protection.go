package catalog

import (
	"context"
	"errors"
	"fmt"
)

// ErrProtected means that a zone was not deleted because Zone.IsProtected holds.
var ErrProtected = errors.New("is protected from deletion")

// IsProtected reports whether the zone's deletion must be forced. By default, that holds for a signed primary zone.
func (z *Zone) IsProtected() bool {
	if explicit := z.GetSettings().IsProtected; explicit != nil {
		return *explicit
	}
	return z.Layout.Chain != nil && !z.IsSecondary()
}

// CheckDeletable returns ErrProtected if the zone name is served and protected.
func (s *State) CheckDeletable(name Name) error {
	if served := s.FindZone(name); served != nil && served.IsProtected() {
		return fmt.Errorf("zone %s %w: an administrator can run `stripedns zone delete --force`", name, ErrProtected)
	}
	return nil
}

// ForceDeleteZone is DeleteZone for a zone that may be protected.
func (o *zoneOperations) ForceDeleteZone(ctx context.Context, name Name) error {
	return o.changeZone(ctx, &proposeChange{Name: name, IgnoresProtection: true})
}

// SetProtection overrides the default of Zone.IsProtected.
func (o *zoneOperations) SetProtection(ctx context.Context, name Name, isProtected bool) error {
	_, _, err := o.submit(ctx, &setProtection{Name: name, IsProtected: isProtected})
	return err
}

type setProtection struct {
	Name        Name
	IsProtected bool
}

func (c *setProtection) apply(state *State) error {
	return state.modifyNamedZone(c.Name, func(entry *Zone) error {
		// The proposal of the deletion has checked the protection already.
		if change := state.FindPendingChange(c.Name); change != nil && change.Zone == nil {
			return fmt.Errorf("zone %s is being deleted, so its protection %w", c.Name, ErrConflict)
		}
		entry.Settings = new(*entry.GetSettings())
		entry.Settings.IsProtected = &c.IsProtected
		return nil
	})
}

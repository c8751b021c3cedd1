package zoneio

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// DeleteZone is catalog.Catalog.DeleteZone, and keeps the zone's last state so that a restore continues from it.
func (c *Cluster) DeleteZone(ctx context.Context, name catalog.Name) error {
	state, err := c.Catalog.Refresh(ctx)
	if err == nil {
		err = c.prepareDeletion(ctx, state, name)
	}
	if err != nil {
		return err
	}
	return c.Catalog.DeleteZone(ctx, name)
}

// DeleteZoneIfID is DeleteZone that returns catalog.ErrAborted if the zone of that name has another ID.
func (c *Cluster) DeleteZoneIfID(ctx context.Context, name catalog.Name, id kv.ZoneID) error {
	state, err := c.Catalog.Refresh(ctx)
	if err == nil {
		err = state.CheckZoneID(name, id)
	}
	if err == nil {
		err = c.prepareDeletion(ctx, state, name)
	}
	if err != nil {
		return err
	}
	return c.Catalog.DeleteZoneIfID(ctx, name, id)
}

func (c *Cluster) prepareDeletion(ctx context.Context, state *catalog.State, name catalog.Name) error {
	// The record of a deletion that is refused would count in later restores.
	err := state.CheckDeletable(name)
	if err == nil {
		err = c.refuseUpdatesIfDamaged(ctx, state.FindZone(name))
	}
	if err != nil {
		return err
	}
	c.recordDeletion(ctx, name)
	return nil
}

// ForceDeleteZone is DeleteZone for a zone that may be protected.
func (c *Cluster) ForceDeleteZone(ctx context.Context, name catalog.Name) error {
	if err := c.refuseUpdatesIfDamaged(ctx, c.Catalog.GetState().FindZone(name)); err != nil {
		return err
	}
	c.recordDeletion(ctx, name)
	return c.Catalog.ForceDeleteZone(ctx, name)
}

func (c *Cluster) recordDeletion(ctx context.Context, name catalog.Name) {
	state := c.Catalog.GetState()
	if served := state.FindZone(name); served != nil {
		// A zone whose apex cannot be read must still be deletable, and a restore adds a margin anyway.
		if last, err := c.ReadLastState(ctx, served); err == nil {
			_ = c.GetLog().RecordDeletion(ctx, name, last)
		}
	}
}

// ReadLastState describes a served zone. If one that is signed elsewhere has lost its apex, the result has no EntryKeys.
func (c *Cluster) ReadLastState(ctx context.Context, served *catalog.Zone) (changelog.LastState, error) {
	last := changelog.LastState{ID: served.ID, IsSigned: served.Layout.Chain != nil}
	last.IsSignedElsewhere = last.IsSigned && served.Signing == nil
	apex, err := update.ReadStripe(ctx, c.Store, c.Catalog.GetState().MakeKey(served.ID, served.Layout.Apex))
	if err == nil {
		last.SOA, err = zone.ExtractSOA(apex.Value, served.Layout.Apex)
	}
	if err == nil && last.IsSignedElsewhere {
		var records []zone.Record
		records, err = zone.ListRecords(apex.Value, served.Layout.Apex)
		last.EntryKeys = dnssec.ListEntryKeys(records, served.Layout.Apex)
	}
	isLost := errors.Is(err, kv.ErrMayBeLost) || errors.Is(err, zone.ErrCorruptStripe)
	if known := cmp.Or(served.SOA, served.FormerSOA); isLost && last.IsSignedElsewhere && known != nil {
		last.SOA, err = *known, nil // Only an import changes its serial.
	}
	if err != nil {
		return last, fmt.Errorf("read the apex of zone %s: %w", served.Name, err)
	}
	return last, nil
}

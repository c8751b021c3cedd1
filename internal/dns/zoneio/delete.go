package zoneio

import (
	"context"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// DeleteZone is catalog.Catalog.DeleteZone, and keeps the zone's SOA record so that a restore continues above its serial.
func (c *Cluster) DeleteZone(ctx context.Context, name catalog.Name) error {
	c.recordLastSOA(ctx, name)
	return c.Catalog.DeleteZone(ctx, name)
}

// ForceDeleteZone is DeleteZone for a zone that may be protected.
func (c *Cluster) ForceDeleteZone(ctx context.Context, name catalog.Name) error {
	c.recordLastSOA(ctx, name)
	return c.Catalog.ForceDeleteZone(ctx, name)
}

func (c *Cluster) recordLastSOA(ctx context.Context, name catalog.Name) {
	state := c.Catalog.GetState()
	if served := state.FindZone(name); served != nil && state.GetFormat() >= kv.Format2 {
		// A zone whose apex cannot be read must still be deletable, and a restore adds a margin anyway.
		if soa, err := c.ReadSOA(ctx, served); err == nil {
			_ = c.GetLog().RecordDeletedSOA(ctx, name, &soa)
		}
	}
}

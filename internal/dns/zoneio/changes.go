package zoneio

import (
	"context"
	"errors"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
)

// ReadSealedSerial returns the zone's present serial, once the history has reached it.
func (c *Cluster) ReadSealedSerial(ctx context.Context, served *catalog.Zone) (uint32, error) {
	soa, err := c.ReadSOA(ctx, served)
	if err != nil {
		return 0, err
	}
	return soa.GetSerial(0), c.GetLog().WaitForSeal(ctx, served.ID, soa.GetSerial(0), sealTimeout)
}

// OpenChanges is changelog.Log.OpenHistory for any serials that the zone has shown. That includes the serial of its import, and
// one that has no seal yet. The result may be nil if the range is empty.
func (c *Cluster) OpenChanges(ctx context.Context, served *catalog.Zone, first uint32, last *uint32) (*changelog.History, error) {
	if last != nil && *last == first {
		return nil, nil
	}
	history, err := c.GetLog().OpenHistory(ctx, served, &first, last)
	if !errors.Is(err, changelog.ErrNoHistory) {
		return history, err
	}
	soa, err := c.ReadSOA(ctx, served)
	if err != nil || last == nil && soa.GetSerial(0) == first {
		return nil, err
	}
	if err := c.GetLog().WaitForSeal(ctx, served.ID, soa.GetSerial(0), sealTimeout); err != nil {
		return nil, err
	}
	return c.GetLog().OpenHistory(ctx, served, &first, last)
}

// FindPosition returns the position at which the range of OpenChanges starts.
func (c *Cluster) FindPosition(ctx context.Context, served *catalog.Zone, first uint32, last *uint32) (changelog.Position, error) {
	start, err := c.GetLog().FindPosition(ctx, served, first, last, false)
	if !errors.Is(err, changelog.ErrNoHistory) {
		return start, err
	}
	serial, err := c.ReadSealedSerial(ctx, served)
	if err != nil {
		return start, err
	}
	return c.GetLog().FindPosition(ctx, served, first, last, serial == first)
}

// FindUniquePosition is FindPosition for a serial that a user has noted. It fails if the history has that serial twice.
func (c *Cluster) FindUniquePosition(ctx context.Context, served *catalog.Zone, first uint32, last *uint32) (changelog.Position, error) {
	start, err := c.FindPosition(ctx, served, first, last)
	if err != nil {
		return start, err
	}
	return start, c.GetLog().CheckUnique(ctx, served, first, start)
}

// OpenChangesAt is changelog.Log.OpenHistoryAt, also if last has no seal yet.
func (c *Cluster) OpenChangesAt(ctx context.Context, served *catalog.Zone, start changelog.Position, last *uint32) (*changelog.History, error) {
	history, err := c.GetLog().OpenHistoryAt(ctx, served, start, last)
	if last == nil || !errors.Is(err, changelog.ErrNoHistory) {
		return history, err
	}
	if _, err := c.ReadSealedSerial(ctx, served); err != nil {
		return nil, err
	}
	return c.GetLog().OpenHistoryAt(ctx, served, start, last)
}

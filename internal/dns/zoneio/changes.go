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

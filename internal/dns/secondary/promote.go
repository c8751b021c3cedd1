package secondary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// publicationTimeout spans several rounds of the sequencer between distant sites.
const publicationTimeout = 8 * time.Second

// ErrOtherSerial means that a promotion found another serial than it expected.
var ErrOtherSerial = errors.New("the zone is still a secondary")

// Promote makes a secondary zone accept updates, and returns its serial. It does so
// only at the expected serial. It freezes the zone first, so that no delta arrives between the check and the promotion.
func Promote(ctx context.Context, zones *zoneio.Cluster, name catalog.Name, expected uint32) (serial uint32, err error) {
	staged, err := zones.Catalog.StageZone(ctx, name, true)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err != nil {
			_ = staged.Abort(ctx) // If this fails, the refresher ends the freeze.
		}
	}()
	if err := staged.Freeze(ctx); err != nil {
		return 0, err
	}
	served := zones.Catalog.GetState().FindZone(name)
	if served == nil || !served.IsSecondary() {
		return 0, fmt.Errorf("secondary zone %s %w", name, catalog.ErrNotFound)
	}
	soa, err := zones.ReadSOA(ctx, served)
	if err != nil {
		return 0, err
	}
	if serial = soa.GetSerial(0); serial != expected {
		return serial, fmt.Errorf("zone %s has serial %d, expected %d: %w", name, serial, expected, ErrOtherSerial)
	}
	// The primary has this serial too, and would never transfer an update that joined it.
	if err := zones.GetLog().WaitUntilPublished(ctx, served.ID, publicationTimeout); err != nil {
		return serial, fmt.Errorf("wait until the history of zone %s has serial %d: %w", name, serial, err)
	}
	if served.SOA != nil && served.SOA.GetSerial(0) != serial {
		if err := cacheSOA(ctx, zones, served); err != nil {
			return serial, fmt.Errorf("store serial %d of zone %s in the catalog: %w", serial, name, err)
		}
	}
	return serial, staged.Promote(ctx, served.ID)
}

// cacheSOA replaces the catalog's SOA record, which has not followed the primary's serials. The repair of a lost apex starts from it.
func cacheSOA(ctx context.Context, zones *zoneio.Cluster, served *catalog.Zone) error {
	if err := zones.Catalog.PrepareWrite(ctx, served.ID, &catalog.WriteRequirements{ChangesSOA: true}); err != nil {
		return err
	}
	err := zones.Catalog.CacheSOA(ctx, served.ID, func(ctx context.Context) (zone.SOA, error) { return zones.ReadSOA(ctx, served) })
	if errors.Is(err, catalog.ErrConflict) || errors.Is(err, catalog.ErrExists) {
		return nil // The controller does the same.
	}
	return err
}

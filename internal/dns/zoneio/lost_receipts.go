package zoneio

import (
	"context"
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
)

// refuseUpdatesIfDamaged precedes the replacement or deletion of served. A damaged zone refuses the copies of its earlier updates,
// whose receipts may be lost, but its successor would apply them. The recovery of the shards has done the same unless it was
// interrupted, and a gateway, which must not block the updates of every zone, relies on that.
func (c *Cluster) refuseUpdatesIfDamaged(ctx context.Context, served *catalog.Zone) error {
	if served == nil || served.IsSecondary() {
		return nil
	}
	damaged, err := c.FindDamagedShards(ctx, []*catalog.Zone{served}, nil)
	if err == nil && len(damaged) > 0 {
		err = c.Catalog.RefuseOlderSignatures(ctx, time.Time{})
	}
	if errors.Is(err, catalog.ErrForbiddenRole) {
		return nil
	}
	return hideOutcome("refuse the copies of the updates that were signed before a loss", err)
}

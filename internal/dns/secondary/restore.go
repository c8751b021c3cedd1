package secondary

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// KeepRefreshTime returns the zoneio.Options.PrepareSecondary for content that had its primary's serial at refreshedAt. Without
// it, an import counts as a refresh.
func KeepRefreshTime(zones *zoneio.Cluster, refreshedAt time.Time) func(context.Context, kv.ZoneID, *zone.SOA) (bool, error) {
	return func(ctx context.Context, id kv.ZoneID, soa *zone.SOA) (isExpired bool, err error) {
		status := Status{RefreshedAt: refreshedAt}
		return zones.Catalog.ReadAgreedTime(ctx).After(status.GetExpiry(soa)), writeStatus(ctx, zones, id, status)
	}
}

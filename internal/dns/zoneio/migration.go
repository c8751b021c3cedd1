package zoneio

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	migrationInterval = time.Second
	// migrationRetryInterval doubles after each failure up to its maximum, because a rebuild loads the cluster.
	migrationRetryInterval    = 5 * time.Second
	maxMigrationRetryInterval = 10 * time.Minute
)

// ErrNarrowZone is the reason to store a zone again for which catalog.State.NeedsWidening holds.
var ErrNarrowZone = errors.New("the fleet has grown, and the zone does not use all shards")

// RunMigrations brings the stored form of the zones up to date, until ctx is done. It rebuilds, one at a time, those for which
// findRebuildReason finds a reason, adds hints, converts leaves and removes outdated ZONEMD records.
// It tolerates a second instance, since a rebuild holds a reservation.
func (c *Cluster) RunMigrations(ctx context.Context, coordinator *update.Coordinator, logger *slog.Logger) {
	var checkedVersion kv.CatalogVersion
	isDigestChecked := map[kv.ZoneID]bool{}
	for interval := migrationInterval; c.Store.Sleep(ctx, interval) == nil; {
		state := c.Catalog.GetState()
		if state.Version == checkedVersion {
			continue
		}
		err := c.rebuildZones(ctx, state, logger)
		singleton.ReportProgress(ctx, "rebuilds", err)
		hintErr := c.AddHints(ctx, logger)
		singleton.ReportProgress(ctx, "hints", hintErr)
		leafErr := c.ConvertLeaves(ctx, coordinator, logger)
		singleton.ReportProgress(ctx, "pages", leafErr)
		digestErr := c.removeOutdatedDigests(ctx, coordinator, isDigestChecked, logger)
		singleton.ReportProgress(ctx, "zone digests", digestErr)
		if err == nil && hintErr == nil && leafErr == nil && digestErr == nil {
			checkedVersion, interval = state.Version, migrationInterval
		} else {
			interval = timeutil.DoubleDelay(interval, migrationRetryInterval, maxMigrationRetryInterval)
		}
	}
}

// findRebuildReason returns "" if served needs no rebuild. The refresher widens a secondary zone, by a full transfer.
func findRebuildReason(state *catalog.State, served *catalog.Zone) string {
	switch {
	case !served.Layout.CountsChildren():
		return "its split points lack counters"
	case !served.IsSecondary() && state.NeedsWidening(served.ID):
		return ErrNarrowZone.Error()
	default:
		return ""
	}
}

// rebuildZones returns the error of the last rebuild that failed.
func (c *Cluster) rebuildZones(ctx context.Context, state *catalog.State, logger *slog.Logger) (lastErr error) {
	for served := range state.VisitZones {
		reason := findRebuildReason(state, served)
		if reason == "" || c.Catalog.GetState().FindZoneByID(served.ID) == nil || ctx.Err() != nil {
			continue
		}
		// A narrow zone works as it is, so only an operator may stop its updates for a whole rebuild.
		options := Options{FollowsUpdates: true, MustFollowUpdates: state.IsNarrowZone(served.ID)}
		if _, err := c.Rebuild(ctx, served.Layout.Apex, options); err != nil {
			logger.Warn("cannot rebuild a zone", "zone", served.Name.String(), "reason", reason, "error", err)
			lastErr = err
		} else {
			logger.Info("rebuilt a zone", "zone", served.Name.String(), "reason", reason)
		}
	}
	return lastErr
}

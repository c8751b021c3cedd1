package zoneio

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	mirrorPollInterval = 200 * time.Millisecond
	// mirrorRetryDelay follows a failure, which is usually that of a shard that other zones need too.
	mirrorRetryDelay = 2 * time.Second
	// mirrorRepairTimeout bounds one attempt. The next one reads what that has written, and so gets further.
	mirrorRepairTimeout = 10 * time.Minute
)

// RunMirrorRepairs creates the mirrors of each zone once it is served or gains a flag, and compares
// them with their primaries after a loss of records. It returns when ctx is done, and tolerates a second instance.
func (c *Cluster) RunMirrorRepairs(ctx context.Context, coordinator *update.Coordinator, logger *slog.Logger) {
	var checkedVersion kv.CatalogVersion
	repairedVersions := map[kv.ZoneID]kv.CatalogVersion{}
	for delay := mirrorPollInterval; c.Store.Sleep(ctx, delay) == nil; {
		state := c.Catalog.GetState()
		if state.Version == checkedVersion {
			continue
		}
		var err error
		repairedVersions, err = repairMirrors(ctx, coordinator, state, repairedVersions, logger)
		if errors.Is(err, catalog.ErrZoneFrozen) {
			singleton.ReportProgress(ctx, "mirrors", nil) // No other server could write that zone either.
		} else {
			singleton.ReportProgress(ctx, "mirrors", err)
		}
		if delay = mirrorRetryDelay; err == nil {
			checkedVersion, delay = state.Version, mirrorPollInterval
		}
	}
}

// repairMirrors takes and returns the catalog version under which the mirrors of each zone were last repaired.
func repairMirrors(
	ctx context.Context, coordinator *update.Coordinator, state *catalog.State, earlier map[kv.ZoneID]kv.CatalogVersion, logger *slog.Logger,
) (repaired map[kv.ZoneID]kv.CatalogVersion, lastErr error) {
	repaired = map[kv.ZoneID]kv.CatalogVersion{}
	for served := range state.VisitZones {
		if !mirror.IsEnabled(served) {
			continue
		}
		version := earlier[served.ID]
		if version < max(served.Version, mirror.GetVersion(state, served), state.AcceptedLosses[served.ID]) {
			attemptContext, cancel := context.WithTimeout(ctx, mirrorRepairTimeout)
			err := coordinator.RepairMirrors(attemptContext, served)
			if cancel(); err != nil {
				if lastErr == nil || !errors.Is(err, catalog.ErrZoneFrozen) {
					lastErr = err
				}
				continue
			}
			version = state.Version
			logger.Info("wrote the mirrors", "zone", served.Name.String(), "signed", served.Layout.Chain != nil)
		}
		repaired[served.ID] = version
	}
	return repaired, lastErr
}

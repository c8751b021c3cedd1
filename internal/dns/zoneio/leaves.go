package zoneio

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// leafConversionDuration is the CPU time of one call of update.Coordinator.ConvertLeaves, summed over the servers.
	leafConversionDuration = 10 * time.Millisecond
	leafConversionTimeout  = time.Minute
)

// ConvertLeaves moves the NSEC3 records of the zones that were signed before kv.Format4 from their stripes into their leaves, in place.
// It changes no record and no serial, and may run beside updates and beside a second instance. It returns the error of the last zone that failed.
func (c *Cluster) ConvertLeaves(ctx context.Context, coordinator *update.Coordinator, logger *slog.Logger) (lastErr error) {
	state := c.Catalog.GetState()
	for served := range state.VisitZones {
		if state.GetFormat() < kv.Format4 || served.Signing == nil || !served.Layout.Chain.IsHashed || served.Layout.HasOwningLeaves || ctx.Err() != nil {
			continue
		}
		if err := c.convertLeavesOfZone(ctx, coordinator, served); err == nil {
			logger.Info("moved the NSEC3 records of a zone into its pages", "zone", served.Name.String())
		} else if c.Catalog.GetState().FindZoneByID(served.ID) != nil {
			logger.Warn("cannot move the NSEC3 records of a zone into its pages", "zone", served.Name.String(), "error", err)
			lastErr = err
		}
	}
	return lastErr
}

// convertLeavesOfZone has one transaction in progress at a time, which limits its load.
func (c *Cluster) convertLeavesOfZone(ctx context.Context, coordinator *update.Coordinator, served *catalog.Zone) error {
	pacer := &overload.Pacer{GetLateness: c.GetLateness}
	for start := []byte(nil); ; {
		if err := pacer.WaitForStep(ctx, leafConversionDuration); err != nil {
			return err
		}
		stepContext, cancel := context.WithTimeout(ctx, leafConversionTimeout)
		end, err := coordinator.ConvertLeaves(stepContext, served.ID, start)
		if cancel(); err != nil {
			return fmt.Errorf("convert the leaves from hash %x: %w", start, err)
		}
		if start = end; len(end) == 0 {
			return c.Catalog.RecordOwningLeaves(ctx, served.ID)
		}
	}
}

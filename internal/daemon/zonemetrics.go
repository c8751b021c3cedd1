package daemon

import (
	"context"

	"github.com/stripedns/stripedns/internal/base/metrics"
)

// zoneMetrics counts the zones that the status reports as problems, so that the alerts agree with it.
type zoneMetrics struct{ *storage }

// WriteMetrics implements metrics.Source.
func (z zoneMetrics) WriteMetrics(out metrics.Writer) {
	damagedZones := z.session.Catalog.GetState().ListDamagedZones(z.tables.GetLatestDamage())
	out.WriteGauge("damaged_zones", "Zones that may have lost names in the recovery of a shard on this server.", float64(len(damagedZones)))
	report, _ := z.auditor.GetReport(context.Background(), struct{}{}) // It returns an error only to fit the type of a handler.
	out.WriteGauge("invalid_zones", "Zones with records that would be refused as input.", float64(report.InvalidZoneCount))
}

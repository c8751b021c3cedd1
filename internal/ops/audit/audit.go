// Package audit finds stored records that are no longer valid as input.
//
// A release may refuse records that an earlier one accepted. They stay stored and served, because an upgrade
// must lose nothing, but one of them can make a secondary reject its whole zone. The catalog therefore marks the
// zones that may hold such records: all zones at an upgrade, and a zone that a restore found them in.
//
// The leader of the metadata group exports each marked zone at a limited rate, one at a time, and removes
// the mark from a zone that is valid. It keeps its findings in memory, so a new leader starts again. It then reads
// only the records that it has listed, and exports their zone again when one is gone.
package audit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	passInterval = 2 * time.Second
	// retryInterval follows a failure, since a repeated export would add load to a cluster that is already degraded.
	retryInterval = 30 * time.Second
	// recordsPerSecond keeps an export to about a tenth of its unlimited speed.
	recordsPerSecond = 400_000
	// zoneCost is the number of records that starting an export counts as, which allows 10 small zones a second.
	zoneCost = recordsPerSecond / 10
	// maxListedRecords and maxListedZones bound a Report.
	maxListedRecords = 10
	maxListedZones   = 100
)

// ServiceName identifies the Auditor among the background services.
const ServiceName singleton.Name = "auditor"

// GetReport asks the server that runs the Auditor for its findings.
var GetReport = transport.Method[struct{}, Report]{Name: "audit.report", Roles: pki.AllRoles}

// Report describes the marked zones.
type Report struct {
	// PendingZoneCount counts those that have not been read yet, and InvalidZoneCount those with invalid records.
	PendingZoneCount int `json:"pending_zone_count"`
	InvalidZoneCount int `json:"invalid_zone_count"`
	// Zones lists some or all of the zones with invalid records.
	Zones []ZoneFinding `json:"zones"`
}

// ZoneFinding describes the invalid records of one zone at its last export.
type ZoneFinding struct {
	Zone        string `json:"zone"`
	RecordCount int    `json:"record_count"`
	// Records lists some or all of them.
	Records []InvalidRecord `json:"records"`
}

// InvalidRecord is a stored record that would be refused as input.
type InvalidRecord struct {
	Name  string `json:"name"`
	Type  string `json:"type"`
	Cause string `json:"cause"`
}

// Auditor reads the marked zones. Create it with NewAuditor.
type Auditor struct {
	cluster *zoneio.Cluster
	logger  *slog.Logger
	limiter *rate.Limiter

	// mutex guards results, which only Run changes.
	mutex   sync.Mutex
	results map[kv.ZoneID]ZoneFinding
}

// NewAuditor returns an Auditor that has read no zone.
func NewAuditor(cluster *zoneio.Cluster, logger *slog.Logger) *Auditor {
	return &Auditor{cluster: cluster, logger: logger, limiter: rate.NewLimiter(recordsPerSecond, zoneCost), results: map[kv.ZoneID]ZoneFinding{}}
}

// Run audits until ctx is done.
func (a *Auditor) Run(ctx context.Context) {
	for interval := passInterval; timeutil.Sleep(ctx, interval) == nil; {
		interval = passInterval
		var failure error
		state := a.cluster.Catalog.GetState()
		a.mutex.Lock()
		maps.DeleteFunc(a.results, func(id kv.ZoneID, _ ZoneFinding) bool {
			served := state.FindZoneByID(id)
			return served == nil || !served.NeedsAudit
		})
		a.mutex.Unlock()
		for served := range state.VisitZones {
			if !served.NeedsAudit || ctx.Err() != nil {
				continue
			}
			if err := a.auditZone(ctx, served); err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrNotFound) {
				a.logger.Warn("cannot check the stored records", "zone", served.Name.String(), "error", err)
				interval, failure = retryInterval, err
				break
			}
		}
		singleton.ReportProgress(ctx, "stored records", failure)
	}
	// The findings become outdated once another server audits.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.results)
}

func (a *Auditor) auditZone(ctx context.Context, served *catalog.Zone) (err error) {
	if known, isKnown := a.results[served.ID]; isKnown {
		if known.RecordCount == 0 {
			return a.removeMark(ctx, served, known)
		}
		if isUnchanged, err := a.isStillStored(ctx, served, known.Records); err != nil || isUnchanged {
			return err
		}
	}
	found, err := a.exportZone(ctx, served.Name)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	a.results[served.ID] = found
	a.mutex.Unlock()
	return a.removeMark(ctx, served, found)
}

func (a *Auditor) removeMark(ctx context.Context, served *catalog.Zone, found ZoneFinding) error {
	if found.RecordCount > 0 {
		return nil
	}
	return a.cluster.Catalog.SetAuditNeeded(ctx, served.ID, false)
}

func (a *Auditor) exportZone(ctx context.Context, apex catalog.Name) (ZoneFinding, error) {
	finding := ZoneFinding{Zone: apex.String()}
	if err := a.limiter.WaitN(ctx, zoneCost); err != nil {
		return finding, err
	}
	err := a.cluster.ExportRecords(ctx, []byte(apex), func(records []zone.Record) error {
		invalid := findInvalid(records, apex)
		finding.RecordCount += len(invalid)
		finding.Records = append(finding.Records, invalid[:min(len(invalid), maxListedRecords-len(finding.Records))]...)
		return a.limiter.WaitN(ctx, min(len(records), zoneCost))
	})
	return finding, err
}

func findInvalid(records []zone.Record, apex catalog.Name) (invalid []InvalidRecord) {
	for index := range records {
		record := &records[index]
		if err := record.ValidateInput([]byte(apex)); err != nil {
			invalid = append(invalid, InvalidRecord{zone.FormatName(record.Name), rdata.FormatType(record.Type), err.Error()})
		}
	}
	return invalid
}

// isStillStored reports whether every record of listed is still in the zone.
func (a *Auditor) isStillStored(ctx context.Context, served *catalog.Zone, listed []InvalidRecord) (bool, error) {
	for _, record := range listed {
		name, err := zone.ParseName(record.Name)
		if err = cmp.Or(err, a.limiter.WaitN(ctx, zoneCost/maxListedRecords)); err != nil {
			return false, err
		}
		routed, err := update.ReadRouted(ctx, a.cluster.Store, a.cluster.Catalog, served, name)
		if err != nil {
			return false, err
		}
		records, err := zone.ListRecords(routed.GetResult(name).Value, served.Layout.Apex)
		if err != nil || !slices.Contains(findInvalid(records, served.Name), record) {
			return false, err
		}
	}
	return true, nil
}

// GetReport implements the method GetReport.
func (a *Auditor) GetReport(context.Context, struct{}) (Report, error) {
	state, report := a.cluster.Catalog.GetState(), Report{}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for served := range state.VisitZones {
		switch known, isKnown := a.results[served.ID]; {
		case !served.NeedsAudit:
		case !isKnown:
			report.PendingZoneCount++
		case known.RecordCount > 0:
			report.Zones = append(report.Zones, known)
		}
	}
	slices.SortFunc(report.Zones, func(a, b ZoneFinding) int { return cmp.Compare(a.Zone, b.Zone) })
	report.InvalidZoneCount, report.Zones = len(report.Zones), report.Zones[:min(len(report.Zones), maxListedZones)]
	return report, nil
}

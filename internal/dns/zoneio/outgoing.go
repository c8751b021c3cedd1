package zoneio

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// sealTimeout is how long a transfer waits for the serial of the latest updates. It spans a change of sequencer.
const sealTimeout = 8 * time.Second

// GetLog returns the cluster's changelog.
func (c *Cluster) GetLog() *changelog.Log {
	return &changelog.Log{Store: c.Store, Scanner: c.Scanner, Catalog: c.Catalog}
}

// ReadSOA returns the zone's present SOA record.
func (c *Cluster) ReadSOA(ctx context.Context, served *catalog.Zone) (zone.SOA, error) {
	results, err := update.ReadStripes(ctx, c.Store, c.Catalog.GetState().MakeKey(served.ID, served.Layout.Apex))
	if err != nil {
		return zone.SOA{}, fmt.Errorf("read the SOA record of zone %s: %w", served.Name, err)
	}
	return zone.ExtractSOA(results[0].Value, served.Layout.Apex)
}

// RunOnZone returns the error of an operation that reads served. If another command has replaced or deleted that
// zone meanwhile, the error says so, and not that its purged stripes are malformed.
func (c *Cluster) RunOnZone(ctx context.Context, served *catalog.Zone, operation func() error) error {
	return c.explainMissingApex(ctx, served.ID, operation())
}

// WaitForSerial returns once a transfer would hold every update that was acknowledged before the call.
func (c *Cluster) WaitForSerial(ctx context.Context, served *catalog.Zone) error {
	return c.explainMissingApex(ctx, served.ID, c.GetLog().WaitUntilSealed(ctx, served.ID, sealTimeout))
}

// TransferZone passes the records of an AXFR response to visit, one call at a time.
// They are exactly the content of the latest sealed serial, and no update waits for the transfer.
func (c *Cluster) TransferZone(ctx context.Context, served *catalog.Zone, visit func([]zone.Record) error) error {
	var soa []zone.Record
	output := sortedOutput{apexSize: len(served.Layout.Apex), visit: visit}
	defer output.close()
	_, err := c.exportZone(ctx, served.Layout.Apex, c.takeSerialSnapshot, serializeCalls(func(records []zone.Record) error {
		if soa != nil {
			return output.add(records)
		}
		soa = []zone.Record{records[0]}
		return visit(records)
	}))
	if err == nil {
		err = output.flush()
	}
	if err != nil {
		return err
	}
	return visit(soa)
}

// TransferChanges passes the records of the IXFR response for serial to visit (RFC 1995). If the changes
// are not available, or other transfers hold the memory for them, it returns changelog.ErrNoHistory before any call. It
// returns that error later if the history is trimmed faster than visit takes it.
func (c *Cluster) TransferChanges(ctx context.Context, served *catalog.Zone, serial uint32, visit func([]zone.Record) error) error {
	soa, err := c.ReadSOA(ctx, served)
	if err != nil {
		return err
	}
	if current := soa.ToRecord(served.Layout.Apex, time.Now().Unix()); !zone.IsSerialNewer(current.GetSerial(), serial) {
		return visit([]zone.Record{current})
	}
	if soa.FollowsClock() {
		return changelog.ErrNoHistory
	}
	history, err := c.openNewDeltas(ctx, served, serial, &soa)
	if err != nil {
		return err
	}
	if history.IsEmpty() {
		return changelog.ErrNotSealed
	}
	history.Budget = new(historyReservation)
	last, err := history.ReadLastSOA(ctx)
	if err != nil {
		return err
	}
	opening := []zone.Record{last}
	err = history.VisitRecords(ctx, func(records []zone.Record) error {
		if opening != nil {
			records, opening = slices.Concat(opening, records), nil
		}
		return visit(records)
	})
	if err != nil {
		return err
	}
	return visit([]zone.Record{last})
}

// openNewDeltas returns the deltas from serial up to at least that of soa, a result of ReadSOA.
func (c *Cluster) openNewDeltas(ctx context.Context, served *catalog.Zone, serial uint32, soa *zone.SOA) (*changelog.History, error) {
	return c.GetLog().OpenHistoryAfterSeal(ctx, served, serial, soa.GetSerial(0), sealTimeout)
}

package zoneio

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// earlySOADelay is the age from which a transfer sends its SOA record before the scan. Knot DNS waits 5 s for each message,
// and the view of a busy zone takes up to 3 s.
const earlySOADelay = time.Second

var errSOAChanged = fmt.Errorf("the SOA record changed after the transfer had sent it: %w", catalog.ErrConflict)

// TransferCurrentZone is WaitForSerial followed by TransferZone. If that is slow, it passes the SOA record
// to visit as soon as it is known, and calls flush. It bridges later delays with records of the apex; see keepalive.
func (c *Cluster) TransferCurrentZone(ctx context.Context, served *catalog.Zone, visit func([]zone.Record) error, flush func() error) error {
	output := &keepalive{visit: visit, flush: flush}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { output.run(ctx) })
	early := &earlySOA{output: output, dueAt: c.Catalog.GetTime().Add(earlySOADelay)}
	var err error
	if early.start, err = c.GetLog().WaitForViewStart(ctx, served.ID, sealTimeout); err != nil {
		return c.explainMissingApex(ctx, served.ID, err)
	}
	sending := *c
	sending.early = early
	isFirstCall := true
	return sending.TransferZone(ctx, served, func(records []zone.Record) error {
		isSent := isFirstCall && early.sent != nil
		if isFirstCall = false; isSent {
			return nil
		}
		return output.addRecords(records)
	})
}

// earlySOA sends the first record of a slow transfer, and then holds each attempt of that transfer to the record's serial.
type earlySOA struct {
	output *keepalive
	dueAt  time.Time
	// start is the serial of the next attempt.
	start changelog.ViewStart
	// sent is nil until output has received the SOA record.
	sent *zone.Record
}

// openView is changelog.Log.OpenView for one attempt. The View has the SOA record e.sent, unless that is nil.
func (e *earlySOA) openView(ctx context.Context, log *changelog.Log, served *catalog.Zone, pin func() error) (*changelog.View, error) {
	view, err := log.OpenViewAt(ctx, served, &e.start, func(expectedSOA *zone.Record) error {
		e.output.setApex(e.start.ApexRecords)
		if err := e.sendIfDue(expectedSOA, log.Catalog.GetTime()); err != nil {
			return err
		}
		return pin()
	})
	if err == nil {
		err = e.sendIfDue(&view.SOA, log.Catalog.GetTime())
	}
	if e.sent == nil {
		e.start = changelog.ViewStart{}
	} else if err == nil && (e.sent.TTL != view.SOA.TTL || !bytes.Equal(e.sent.Data, view.SOA.Data)) {
		err = errSOAChanged
	}
	return view, err
}

// sendIfDue does nothing if soa is nil.
func (e *earlySOA) sendIfDue(soa *zone.Record, now time.Time) error {
	if e.sent != nil || soa == nil || now.Before(e.dueAt) {
		return nil
	}
	e.sent = soa
	if err := e.output.addRecords([]zone.Record{*soa}); err != nil {
		return err
	}
	return e.output.flushRecords()
}

package keymanager

import (
	"context"
	"math"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// overdueDivisor makes a signature of another signer overdue with this share of its validity left. The usual signers
// renew it at a quarter or earlier, which leaves time to import the zone again.
const overdueDivisor = 8

const (
	// secondaryOverdueDivisor is overdueDivisor for a secondary zone, whose primary may renew as late as at a tenth.
	secondaryOverdueDivisor = 16
	// Two scans of a secondary zone are minScanPause apart, or scanPauseFactor times the duration of one if that is longer.
	minScanPause    = 5 * time.Second
	scanPauseFactor = 50
)

// isExpiryScanDue repeats the scan of a secondary zone shortly before its signatures would count as overdue.
func isExpiryScanDue(served *catalog.Zone, now int64) bool {
	first := served.FirstExpiry
	return first == nil || served.IsSecondary() && now > first.OverdueAt-(first.ExpiresAt-first.OverdueAt)/2
}

// runExpiryScan ends the reservation of served.
func (m *Maintainer) runExpiryScan(ctx context.Context, served *catalog.Zone) {
	startedAt := time.Now()
	err := m.recordFirstExpiry(ctx, served)
	if m.release(ctx, served.ID, err); err == nil && served.IsSecondary() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.notBefore[served.ID] = time.Now().Add(max(minScanPause, scanPauseFactor*time.Since(startedAt)))
	}
}

// recordFirstExpiry scans a zone whose signatures the cluster does not renew, so that the status and the alerts cover it.
func (m *Maintainer) recordFirstExpiry(ctx context.Context, served *catalog.Zone) error {
	first, now := catalog.SignatureExpiry{ExpiresAt: math.MaxInt64}, time.Now().Unix()
	divisor := int64(overdueDivisor)
	if served.IsSecondary() {
		divisor = secondaryOverdueDivisor
	}
	err := m.Zones.ScanRecords(ctx, served.Layout.Apex, func(records []zone.Record) error {
		for _, record := range records {
			if record.Type != dns.TypeRRSIG {
				continue
			}
			if expiry := dnssec.GetExpiry(record.Data, now); expiry < first.ExpiresAt {
				first.ExpiresAt, first.OverdueAt = expiry, expiry-max(expiry-dnssec.GetInception(record.Data, now), 0)/divisor
			}
		}
		return nil
	})
	if err != nil || served.FirstExpiry != nil && *served.FirstExpiry == first {
		return err
	}
	return m.Zones.Catalog.SetFirstExpiry(ctx, served.ID, first)
}

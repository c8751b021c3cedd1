package zoneio

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const progressInterval = time.Second

// Progress describes a running import or check.
type Progress struct {
	// ParsedBytes counts the master file text read so far.
	ParsedBytes int64
	// ScannedRecords counts the records that a rebuild or an export has read from the served zone.
	ScannedRecords int64
	// CheckedRecords starts to count when all input has been read.
	CheckedRecords int64
	// SignedRecords counts the output of signing, if the cluster signs the zone.
	SignedRecords int64
	// StripeCount is 0 until the zone is validated. Then LoadedStripes counts up to it.
	StripeCount, LoadedStripes int64
	// RestartCause is set, in one report, when a rebuild or a load starts again.
	RestartCause error
}

type progressCounters struct {
	zonefile.Counters
	scannedRecords, signedRecords, stripeCount, loadedStripes, loadedBytes atomic.Int64
	// restartCause is cleared by the next report.
	restartCause atomic.Pointer[error]
}

// ReportExports reports the records in the master files that c writes, as Options.Progress does. It must precede every other use of c.
func (c *Cluster) ReportExports(report func(Progress)) (stop func()) {
	c.exportCounters = new(progressCounters)
	return c.exportCounters.startReporting(report)
}

// startReporting calls report, unless it is nil, every progressInterval until stop returns.
func (c *progressCounters) startReporting(report func(Progress)) (stop func()) {
	if report == nil {
		return func() {}
	}
	var reporter sync.WaitGroup
	done := make(chan struct{})
	reporter.Go(func() {
		defer c.reportRestart(report)
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-done:
				return
			case <-ticks:
				c.reportRestart(report)
				// loadedStripes includes the counters of the split points, which stripeCount does not.
				stripeCount, loadedStripes := c.stripeCount.Load(), c.loadedStripes.Load()
				report(Progress{
					ParsedBytes: c.ParsedBytes.Load(), ScannedRecords: c.scannedRecords.Load(), CheckedRecords: c.CheckedRecords.Load(),
					SignedRecords: c.signedRecords.Load(), StripeCount: stripeCount, LoadedStripes: min(loadedStripes, stripeCount),
				})
			}
		}
	})
	return func() {
		close(done)
		reporter.Wait()
	}
}

func (c *progressCounters) reportRestart(report func(Progress)) {
	if cause := c.restartCause.Swap(nil); cause != nil {
		report(Progress{RestartCause: *cause})
	}
}

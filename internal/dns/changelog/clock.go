package changelog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
)

const (
	// maxLocalClockError is the difference from the agreed time up to which a sequencer uses its own clock, which has a monotonic reading.
	maxLocalClockError = time.Minute
	clockReadInterval  = time.Second
)

// sequencerClock dates the history, which later sequencers trim by its age. It follows catalog.Catalog.ReadAgreedTime without blocking a round.
type sequencerClock struct {
	catalog *catalog.Catalog
	reading atomic.Pointer[clockReading]
}

// clockReading holds the agreed time at the local instant readAt.
type clockReading struct{ agreed, readAt time.Time }

func (c *sequencerClock) readAgreedTime(ctx context.Context) {
	agreed := c.catalog.ReadAgreedTime(ctx).Round(0)
	c.reading.Store(&clockReading{agreed, time.Now()})
}

// followAgreedTime repeats readAgreedTime until ctx is done.
func (c *sequencerClock) followAgreedTime(ctx context.Context) {
	for timeutil.Sleep(ctx, clockReadInterval) == nil {
		c.readAgreedTime(ctx)
	}
}

// getTime needs an earlier call of readAgreedTime.
func (c *sequencerClock) getTime() time.Time {
	reading, local := c.reading.Load(), time.Now()
	if agreed := reading.agreed.Add(local.Sub(reading.readAt)); agreed.Sub(local).Abs() > maxLocalClockError {
		return agreed
	}
	return local
}

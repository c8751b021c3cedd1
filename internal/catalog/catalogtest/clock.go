package catalogtest

import (
	"context"
	"time"
)

// OffsetClock is a catalog.AgreedClock that is ahead of the local clock by its value.
type OffsetClock time.Duration

// ReadAgreedTime implements catalog.AgreedClock.
func (c OffsetClock) ReadAgreedTime(context.Context) (time.Time, bool) {
	return time.Now().Round(0).Add(time.Duration(c)), true
}

// EstimateAgreedTime implements catalog.AgreedClock.
func (c OffsetClock) EstimateAgreedTime(ctx context.Context) (time.Time, bool) {
	return c.ReadAgreedTime(ctx)
}

// Package bootclock reads CLOCK_BOOTTIME, which unlike Go's monotonic clock also advances while the machine is suspended.
package bootclock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxWallClockStep is the change of the wall clock, relative to the monotonic clock, up to which Estimate needs no system call.
const maxWallClockStep = time.Millisecond

// reading is the boot time at an instant of Go's clocks.
type reading struct {
	instant  time.Time
	wallTime int64
	bootTime time.Duration
}

var lastReading atomic.Pointer[reading]

// Read returns the time since the boot, by a system call.
func Read() time.Duration {
	// In this order, an estimate is never behind the clock.
	instant := time.Now()
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &value) // It fails only for an unknown clock.
	last := &reading{instant, instant.UnixNano(), time.Duration(value.Nano())}
	lastReading.Store(last)
	return last.bootTime
}

// Estimate is Read without a system call. It adds the monotonic time since the last Read, unless the wall clock has advanced by a different
// amount, as it does during a suspension. It can be ahead by the duration of that Read.
func Estimate() time.Duration {
	if last := lastReading.Load(); last != nil {
		now := time.Now()
		elapsed := now.Sub(last.instant)
		if (time.Duration(now.UnixNano()-last.wallTime) - elapsed).Abs() < maxWallClockStep {
			return last.bootTime + elapsed
		}
	}
	return Read()
}

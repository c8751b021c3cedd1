package xdp

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readProgramClock returns the present time, and the value that an XDP program reads now. That is CLOCK_MONOTONIC without the
// offset of this process's time namespace; see time_namespaces(7).
func readProgramClock() (now time.Time, clock time.Duration, err error) {
	const offsetsPath = "/proc/self/timens_offsets"
	var seconds, nanoseconds time.Duration
	text, err := os.ReadFile(offsetsPath)
	if err == nil {
		_, err = fmt.Sscanf(string(text), "monotonic %d %d", &seconds, &nanoseconds)
	}
	// A kernel without time namespaces lacks the file.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, 0, fmt.Errorf("read the clock's offset from %s: %w", offsetsPath, err)
	}
	var monotonic unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return time.Now(), time.Duration(monotonic.Nano()) - seconds*time.Second - nanoseconds, err
}

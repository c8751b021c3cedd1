// Package machine gives a process its own clocks and its own disk, so that a test can make the clocks wrong and cut the power.
// Neither affects the host or any other process.
package machine

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/test/harness/binaries"
)

const (
	// ClockVariable names the environment variable with the path of a process's Clock.
	ClockVariable = "STRIPEDNS_TEST_CLOCK"
	// A clock's file has the number of segments, and then the segments. All fields are int64.
	clockFileSize = 1 << 20
	// changeDelay lets every reader see a segment before it starts, so that no monotonic clock goes backwards.
	changeDelay = 50 * time.Millisecond
)

// clockSource is added to the package time.
const clockSource = `
type clockSegment struct{ start, drift, driftPerMille, wallStep, bootStep int64 }

type clockFile struct {
	count    atomic.Int64
	segments [20000]clockSegment
}

var processClock = func() *clockFile {
	path, isSet := syscall.Getenv("` + ClockVariable + `")
	if !isSet {
		return new(clockFile)
	}
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	content, err := syscall.Mmap(descriptor, 0, int(unsafe.Sizeof(clockFile{})), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("cannot map " + path + ": " + err.Error())
	}
	return (*clockFile)(unsafe.Pointer(&content[0]))
}()

func getClockErrorsAt(mono int64) (monotonic, wall, boot int64) {
	for index := processClock.count.Load() - 1; index >= 0; index-- {
		if s := &processClock.segments[index]; s.start <= mono {
			drift := s.drift + (mono-s.start)*s.driftPerMille/1000
			return drift, drift + s.wallStep, drift + s.bootStep
		}
	}
	return 0, 0, 0
}

func GetClockErrors() (monotonic, wall, boot int64) { return getClockErrorsAt(runtimeNano()) }

func convertToHostDuration(d Duration) int64 {
	if count := processClock.count.Load(); count > 0 && processClock.segments[count-1].driftPerMille > 0 {
		return int64(d) / (1000 + processClock.segments[count-1].driftPerMille) * 1000
	}
	return int64(d)
}

func readMonotonic() int64 {
	mono := runtimeNano()
	drift, _, _ := getClockErrorsAt(mono)
	return mono + drift
}

func readClocks() (int64, int32, int64) {
	sec, nsec, mono := runtimeNow()
	drift, wallError, _ := getClockErrorsAt(mono)
	wall := sec*1e9 + int64(nsec) + wallError
	return wall / 1e9, int32(wall % 1e9), mono + drift
}
`

// ListClockPatches returns the patches with which stripedns follows a Clock: in time.Now, in CLOCK_BOOTTIME and in the kernel's
// timestamps of datagrams. The first period of a timer follows a fast clock, and all others keep the host's rate.
// A time namespace would offer only fixed offsets, and none of the wall clock.
func ListClockPatches(goRoot string) []binaries.Patch {
	timePath := filepath.Join(goRoot, "src/time/time.go")
	const startNano, timestamp = "var startNano int64 = runtimeNano() - 1", "message.ReceivedAt = (*unix.Timespec)(data).Nano()"
	return []binaries.Patch{
		{Path: timePath, Original: `_ "unsafe"`, Replacement: `"sync/atomic"; "syscall"; "unsafe"`},
		{Path: timePath, Original: "subMono(runtimeNano()", Replacement: "subMono(readMonotonic()"},
		{Path: timePath, Original: "subMono(t.ext, runtimeNano()", Replacement: "subMono(t.ext, readMonotonic()"},
		{Path: timePath, Original: "sec, nsec, mono := runtimeNow()", Replacement: "sec, nsec, mono := readClocks()"},
		{Path: timePath, Original: startNano, Replacement: "var startNano int64 = readMonotonic() - 1\n" + clockSource},
		{Path: filepath.Join(goRoot, "src/time/sleep.go"), Original: "runtimeNano() + int64(d)", Replacement: "runtimeNano() + convertToHostDuration(d)"},
		// A timerfd can now expire before its time, so the loop sets it again after each wake-up.
		{Path: "internal/kv/readclient/loop.go", Original: "if l.timerAt <= startedAt {", Replacement: "if true {"},
		{
			Path: "internal/base/bootclock/bootclock.go", Original: "last := &reading{",
			Replacement: "_, _, bootError := time.GetClockErrors(); value = unix.NsecToTimespec(value.Nano() + bootError); last := &reading{",
		},
		{Path: "internal/base/udp/sockaddr.go", Original: "import (", Replacement: `import (clocktime "time";`},
		{Path: "internal/base/udp/sockaddr.go", Original: timestamp, Replacement: "_, wallError, _ := clocktime.GetClockErrors(); " + timestamp + " + wallError"},
	}
}

// ClockError is the difference between the clocks of a process and those of the host.
type ClockError struct {
	// Drift applies to all clocks, and changes by DriftPerMille of the host's time. At -1000 the clocks stand still.
	Drift         time.Duration
	DriftPerMille int64
	// WallStep applies to the time of day, and BootStep to CLOCK_BOOTTIME.
	WallStep, BootStep time.Duration
}

// Clock controls the clocks of one process that is built with ListClockPatches. It starts with no error.
type Clock struct {
	Path         string
	segmentCount int64
	// start is the host's CLOCK_MONOTONIC at the start of the last segment.
	start time.Duration
	last  ClockError
}

// NewClock creates the file at path.
func NewClock(path string) (*Clock, error) {
	return &Clock{Path: path}, os.WriteFile(path, make([]byte, clockFileSize), 0o600)
}

func readHostClock(id int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(id, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}

// ChangeClocks applies change to each of clocks, and returns once that is in effect. While its process runs, change
// must leave Drift unchanged, and must not lower BootStep.
func ChangeClocks(clocks []*Clock, change func(index int, clockError *ClockError)) (err error) {
	for index, clock := range clocks {
		start := readHostClock(unix.CLOCK_MONOTONIC) + changeDelay
		clock.last.Drift += (start - clock.start) * time.Duration(clock.last.DriftPerMille) / 1000
		clock.start = start
		change(index, &clock.last)
		err = errors.Join(err, clock.appendSegment())
	}
	time.Sleep(changeDelay)
	return err
}

// ResetBootTime makes CLOCK_BOOTTIME start again at 0, as after a reboot.
func (e *ClockError) ResetBootTime() { e.BootStep = -e.Drift - readHostClock(unix.CLOCK_BOOTTIME) }

func (c *Clock) appendSegment() error {
	file, err := os.OpenFile(c.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	segment, _ := binary.Append(nil, binary.NativeEndian, struct {
		Start time.Duration
		ClockError
	}{c.start, c.last})
	_, segmentErr := file.WriteAt(segment, 8+c.segmentCount*int64(len(segment)))
	c.segmentCount++
	_, countErr := file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(c.segmentCount)), 0)
	return errors.Join(segmentErr, countErr, file.Close())
}

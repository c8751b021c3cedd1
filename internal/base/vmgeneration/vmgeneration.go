// Package vmgeneration detects that a virtual machine was resumed from a snapshot of its memory. The hypervisor then
// changes a counter in the VMClock device; see include/uapi/linux/vmclock-abi.h in Linux. More hypervisors change the ACPI
// generation ID, which Linux shows only in its log. packaging/systemd/stripedns-vmgenid.service copies those messages to a file.
package vmgeneration

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

// Source returns a number that changes at each resume. It returns 0 with an error if the machine does not provide it.
type Source func() (uint64, error)

// Sources lists those of this machine.
var Sources = []Source{
	func() (uint64, error) { return readDevice("/dev/vmclock0") },
	func() (uint64, error) { return measureLog(logPath) },
}

const (
	// The offsets of flags and vm_generation_counter in struct vmclock_abi.
	flagsOffset, counterOffset = 24, 104
	counterPresentFlag         = 1 << 8
	logPath                    = "/run/stripedns-vmgenid/resumes"
	pollInterval               = 10 * time.Millisecond
)

// ErrResumed means that the generation has changed.
var ErrResumed = errors.New("the machine was resumed from a snapshot")

func measureLog(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Size()), nil
}

func readDevice(path string) (uint64, error) {
	device, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = device.Close() }()
	var content [counterOffset + 8]byte
	if _, err := io.ReadFull(device, content[:]); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	if binary.LittleEndian.Uint64(content[flagsOffset:])&counterPresentFlag == 0 {
		return 0, fmt.Errorf("%s has no vm_generation_counter: %w", path, errors.ErrUnsupported)
	}
	return binary.LittleEndian.Uint64(content[counterOffset:]), nil
}

// Watch returns ErrResumed once the result of read changes, nil when ctx ends, or the error of its first call.
func Watch(ctx context.Context, read Source) error {
	initial, err := read()
	if err != nil {
		return err
	}
	for timeutil.Sleep(ctx, pollInterval) == nil {
		if current, err := read(); err == nil && current != initial {
			return ErrResumed
		}
	}
	return nil
}

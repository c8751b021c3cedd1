// Package vmgeneration detects that a virtual machine was resumed from a snapshot of its memory. The hypervisor then
// changes a counter in the VMClock device; see include/uapi/linux/vmclock-abi.h in Linux.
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

// DevicePath is the path of the VMClock device.
const DevicePath = "/dev/vmclock0"

const (
	// The offsets of flags and vm_generation_counter in struct vmclock_abi.
	flagsOffset, counterOffset = 24, 104
	counterPresentFlag         = 1 << 8
	pollInterval               = 10 * time.Millisecond
)

// ErrResumed means that the generation has changed.
var ErrResumed = errors.New("the machine was resumed from a snapshot")

// Read returns the generation in the device at path. It returns 0 with an error if the machine provides none.
func Read(path string) (uint64, error) {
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

// Watch returns ErrResumed once the generation at path changes, nil when ctx ends, or the error of the first Read.
func Watch(ctx context.Context, path string) error {
	initial, err := Read(path)
	if err != nil {
		return err
	}
	for timeutil.Sleep(ctx, pollInterval) == nil {
		if current, err := Read(path); err == nil && current != initial {
			return ErrResumed
		}
	}
	return nil
}

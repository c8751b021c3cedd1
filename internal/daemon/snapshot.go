package daemon

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/stripedns/stripedns/internal/base/vmgeneration"
)

// exitAfterSnapshotResume ends the process when its machine is resumed from a memory snapshot. It does not drain, because
// its state may be outdated. The next start finds no runtime marker of the new generation, and so runs the restore check.
func (p *process) exitAfterSnapshotResume(ctx context.Context) {
	err := vmgeneration.Watch(ctx, vmgeneration.DevicePath)
	switch {
	case errors.Is(err, vmgeneration.ErrResumed):
		p.logger.Error("exiting, because the state in memory may be outdated", "error", err)
		p.logBuffer.flush()
		os.Exit(1)
	case errors.Is(err, fs.ErrPermission):
		p.logger.Warn("cannot watch for a resume from a snapshot", "error", err)
	}
}

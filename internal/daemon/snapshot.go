package daemon

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/stripedns/stripedns/internal/base/vmgeneration"
)

// exitAfterSnapshotResume ends the process when its machine is resumed from a memory snapshot. It does not drain, because
// its state may be outdated. The next start finds no runtime marker of the new generation, and so runs the restore check.
func (p *process) exitAfterSnapshotResume(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, source := range vmgeneration.Sources {
		watchers.Go(func() { p.watchGeneration(ctx, source) })
	}
	watchers.Wait()
}

func (p *process) watchGeneration(ctx context.Context, source vmgeneration.Source) {
	err := vmgeneration.Watch(ctx, source)
	switch {
	case errors.Is(err, vmgeneration.ErrResumed):
		p.logger.Error("exiting, because the state in memory may be outdated", "error", err)
		p.logBuffer.flush()
		os.Exit(1)
	case errors.Is(err, fs.ErrPermission):
		p.logger.Warn("cannot watch for a resume from a snapshot", "error", err)
	}
}

package attack

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/stripedns/stripedns/internal/bench"
)

const diskProbeInterval = 100 * time.Millisecond

// measureLongestSync syncs a small file on the servers' shared disk until deadline. When other work
// stalls that disk, updates pause whatever the cluster does, and the report must show it.
func measureLongestSync(ctx context.Context, deadline time.Time) (longest time.Duration, err error) {
	file, err := os.Create(filepath.Join(os.Getenv(directoryVariable), "disk-probe"))
	if err != nil {
		return 0, err
	}
	for err == nil && time.Now().Before(deadline) && bench.SleepUntil(ctx, time.Now().Add(diskProbeInterval)) {
		start := time.Now()
		if _, err = file.Write([]byte{0}); err == nil {
			err = file.Sync()
		}
		longest = max(longest, time.Since(start))
	}
	return longest, errors.Join(err, file.Close())
}

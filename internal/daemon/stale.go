package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv/leaseloop"
)

const isolationPollInterval = 50 * time.Millisecond

// staleMode is the state of catalog.Cell.MaxStaleAge in one server.
type staleMode struct {
	// isActive says that the server has neither a lease nor the core, so that its lookups accept stale values.
	isActive atomic.Bool
	// isServing says that it is active, and that its own last lease has expired less than maxAge ago.
	isServing atomic.Bool
	maxAge    time.Duration
}

// run follows the leases until ctx is done. The members enforce maxAge themselves.
func (m *staleMode) run(ctx context.Context, p *process, leases *leaseloop.Runner) {
	for m.maxAge > 0 && timeutil.Sleep(ctx, isolationPollInterval) == nil {
		sinceExpiry, isIsolated := leases.GetIsolation()
		m.isActive.Store(isIsolated)
		if isServing := isIsolated && sinceExpiry < m.maxAge; m.isServing.Swap(isServing) != isServing {
			p.logger.Warn("stale answers have started or ended", "is_serving_stale", isServing, "max_stale_age", m.maxAge)
		}
	}
}

package query

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// One log entry changes a stripe of a colocated zone together with its pages. Until that entry is acknowledged, reads can show
// a part of it however often they are repeated. The cluster signs such a zone itself, so a contradiction has no other cause.

// The delay before each repetition doubles within these bounds.
const minContradictionDelay, maxContradictionDelay = time.Millisecond, 64 * time.Millisecond

// makeContradictionStep waits, and then discards all reads.
func (r *resolution) makeContradictionStep(cluster *Cluster) blockingStep {
	r.contradictionDelay = timeutil.DoubleDelay(r.contradictionDelay, minContradictionDelay, maxContradictionDelay)
	r.isContradicted = false
	delay, name := r.contradictionDelay, zone.FormatName(r.name)
	return func(ctx context.Context) (func(), error) {
		if err := cluster.Store.Sleep(ctx, delay); err != nil {
			return nil, fmt.Errorf("wait for a proof of %s that agrees with its records: %w", name, err)
		}
		return func() {
			r.restart()
			r.prefetch()
		}, nil
	}
}

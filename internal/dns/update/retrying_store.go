package update

import (
	"context"
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// The wait before a shed read is repeated doubles within these bounds.
const minShedDelay, maxShedDelay = 10 * time.Millisecond, 160 * time.Millisecond

// retryingStore repeats a read that the congestion window of the lookups has shed, until the deadline of its context. That window closes
// at one stall of a member, and suits resolvers, which ask elsewhere. An update has seconds left, and its admission bounds these reads.
type retryingStore struct{ kv.Store }

// Read implements kv.Store.
func (s retryingStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	for delay := minShedDelay; ; delay = timeutil.DoubleDelay(delay, minShedDelay, maxShedDelay) {
		results, err := s.Store.Read(ctx, keys...)
		if _, hasDeadline := ctx.Deadline(); !hasDeadline || !errors.Is(err, kv.ErrOverloaded) || s.Sleep(ctx, delay) != nil {
			return results, err
		}
	}
}

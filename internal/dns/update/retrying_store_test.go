package update

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// failingReadStore fails every read with err until failsUntil.
type failingReadStore struct {
	kv.Store
	err        error
	failsUntil time.Time
}

func (s *failingReadStore) Read(_ context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	if time.Now().Before(s.failsUntil) {
		return nil, s.err
	}
	return make([]kv.ReadResult, len(keys)), nil
}

func (*failingReadStore) Sleep(ctx context.Context, duration time.Duration) error {
	return timeutil.Sleep(ctx, duration)
}

func TestShedReadIsRepeatedUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := func(ctx context.Context, err error, failureDuration time.Duration) error {
			_, err = retryingStore{&failingReadStore{err: err, failsUntil: time.Now().Add(failureDuration)}}.Read(ctx, kv.Key{})
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.NoError(t, read(ctx, kv.ErrOverloaded, time.Second))
		require.ErrorIs(t, read(ctx, kv.ErrNoQuorum, time.Second), kv.ErrNoQuorum)
		require.ErrorIs(t, read(t.Context(), kv.ErrOverloaded, time.Second), kv.ErrOverloaded)
		require.ErrorIs(t, read(ctx, kv.ErrOverloaded, time.Hour), kv.ErrOverloaded)
	})
}

package transaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestWriterThatTimesOutDoesNotAdmitItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, start := &newAdmission().keys, time.Now()
		waitForKey := func(timeout time.Duration) func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if claim := queue.waitForKeys(ctx, &keyClaim{keys: []kv.Key{{1}}}, 0); claim != nil {
				return func() { queue.release(claim) }
			}
			return nil
		}
		time.AfterFunc(AbandonTimeout/2, waitForKey(time.Minute))
		require.Nil(t, waitForKey(AbandonTimeout/4))
		require.NotNil(t, waitForKey(time.Minute))
		require.Equal(t, AbandonTimeout/2, time.Since(start))

		// The third writer never releases the key.
		waitForKey(time.Minute)()
		require.Equal(t, AbandonTimeout/2+AbandonTimeout, time.Since(start))
		require.Empty(t, queue.lastClaims)
	})
}

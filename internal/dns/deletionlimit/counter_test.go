package deletionlimit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func newStore() *kvtest.Store {
	return kvtest.NewStore(1, func(entry kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
		return Evaluate(entry, value, operation)
	})
}

func TestNoPeriodExceedsTheLimit(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 100 * time.Second, time.Hour} {
		store, random, now := newStore(), rand.New(rand.NewPCG(1, 2)), time.Unix(1_800_000_000, 0)
		limit := access.DeletionLimit{Count: 50, Period: period}
		var times []time.Time
		for range 5000 {
			now = now.Add(time.Duration(random.Int64N(int64(period / 100))))
			charge := Charge{Key: kv.FirstKey(kv.CredentialZone), Limit: limit, Time: now, Count: 1 + random.IntN(3)}
			if err := charge.Add(t.Context(), store); err != nil {
				require.ErrorIs(t, err, ErrExceeded)
				// A deletion counts for at most one interval too long.
				require.Less(t, now.Sub(times[len(times)-int(limit.Count)-1+charge.Count]), period+max(period/intervalsPerPeriod, time.Second))
			} else if random.IntN(10) == 0 {
				charge.Refund(t.Context(), store)
			} else {
				times = append(times, slices.Repeat([]time.Time{now}, charge.Count)...)
			}
		}
		for index, first := range times[:len(times)-int(limit.Count)] {
			require.Greater(t, times[index+int(limit.Count)].Sub(first), period)
		}
	}
}

func FuzzEvaluate(f *testing.F) {
	f.Add(counter{{5, 1}, {9, 2}}.encode(), []byte{0, 4, 7, 1, 9})
	f.Fuzz(func(t *testing.T, value, operation []byte) {
		store, key := newStore(), kv.FirstKey(kv.CredentialZone)
		results := store.Write(t.Context(), kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, Data: value},
			kv.Write{Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: key, Data: append([]byte{OperationCount}, operation...)})
		require.NoError(t, results[1].Err)
	})
}

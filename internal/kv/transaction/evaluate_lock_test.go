package transaction

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// Each owner changes the value or not, commits or aborts, and is released by itself or by the write that locks the key for the next.
func TestVersionsOfALockedKeyRiseAndHaveOneValue(t *testing.T) {
	const ownerCount = 500
	ctx, random := context.Background(), rand.New(rand.NewPCG(1, 1))
	store, key := kvtest.NewStore(1, testEvaluator.Evaluate), kv.FirstKey(testZone)
	write := func(operation []byte) {
		require.NoError(t, store.Write(ctx, kv.Write{Kind: kv.WriteEvaluate, Key: key, Data: operation})[0].Err)
	}
	var lastValue []byte
	var lastVersion kv.Index
	checkVisible := func(isCommitted bool) {
		results, err := store.Read(ctx, key)
		require.NoError(t, err)
		held, err := parseLock(results[0].Value, results[0].Version)
		require.NoError(t, err)
		value, version := held.getVisible(isCommitted)
		require.GreaterOrEqual(t, version, lastVersion)
		if version == lastVersion {
			require.Equal(t, lastValue, value, "values of version %d", version)
		}
		lastValue, lastVersion = value, version
	}
	write(EncodeApply([]byte{0}))
	var releases []release
	for sequence := range uint64(ownerCount) {
		owner := Owner{statusKey: kv.FirstKey(kv.TransactionZone).WithSuffix(sequence), sequence: sequence}
		mutation, isCommitted := []byte{OperationReserve}, random.IntN(2) == 0
		if random.IntN(2) == 0 {
			mutation = EncodeApply([]byte{byte(sequence)})
		}
		write(encodeAcquire(&owner, lockExclusive, mutation, releases))
		checkVisible(false)
		checkVisible(isCommitted)
		if releases = []release{{owner, isCommitted}}; random.IntN(2) == 0 {
			write(encodeRelease(&owner, isCommitted))
			checkVisible(false)
			releases = nil
		}
	}
}

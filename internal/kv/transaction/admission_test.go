package transaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestSmallAndLargeTransactionsHaveSeparateCapacities(t *testing.T) {
	manager := newTestManager()
	commitKeys := func(isClient bool, keyCount int, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		defer manager.WaitForCleanups()
		return commit(ctx, manager, isClient, newPuts(keyCount))
	}
	manager.getGroup(1).small.runningCost = int(transactionLimits.Size)
	require.ErrorIs(t, commitKeys(true, 2, 200*time.Millisecond), kv.ErrOverloaded)
	require.NoError(t, commitKeys(false, maxSmallCost+1, time.Minute))
	require.NoError(t, commitKeys(false, 2, time.Minute), "only a client needs a permit")
	manager.getGroup(1).small.runningCost = 0
	manager.admission.large.runningCost = MaxLargeCost
	require.NoError(t, commitKeys(true, 2, time.Minute))
	require.Zero(t, manager.getGroup(1).small.runningCost, "the permit is released")
}

// A signed update has the last permit, and then needs keys that an update without a permit has claimed.
func TestPermitHolderDoesNotWaitForAnUpdateWithoutPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := newTestManager()
		manager.getGroup(1).small.Size = 1
		start, changes, signed := time.Now(), newPuts(2), manager.NewExecution()
		signed.IsClient, signed.IsConcurrent, changes.IsRepeatable = true, true, true
		require.NoError(t, signed.AdmitBeforeRead(t.Context(), nil, changes.Keys[:1]))
		go func() { assert.NoError(t, commit(t.Context(), manager, true, newPuts(2))) }()
		synctest.Wait()
		_, err := signed.WriteChanges(t.Context(), changes)
		require.ErrorAs(t, err, new(*ConflictError), "the other update goes first, so the signed one must read again")
		_, err = signed.ReadForUpdate(t.Context(), changes.Keys...)
		require.NoError(t, err)
		_, err = signed.WriteChanges(t.Context(), changes)
		require.NoError(t, err)
		signed.RecordResponse(true)
		signed.StartCleanup(true)
		synctest.Wait()
		require.Zero(t, time.Since(start))
	})
}

func TestQueuedTransactionThatWouldMissItsDeadlineIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, cost, start := newWindow(largeTransactionLimits), int(largeTransactionLimits.MaxSize), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		first := large.acquire(ctx, cost, 0)
		require.Zero(t, large.acquire(ctx, 1, 0))
		require.Equal(t, 5*time.Second-deadlineReserve, time.Since(start))
		slowContext, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		start = time.Now()
		require.Zero(t, large.acquire(slowContext, 1, 750*time.Millisecond))
		require.Less(t, time.Since(start), 2*time.Second, "slow rounds need a longer reserve")
		first.release()
		require.NotZero(t, large.acquire(ctx, cost, 0), "a transaction that need not wait is admitted")
	})
}

func TestWindowShrinksWhenTheSumOfTheRoundsIsSlow(t *testing.T) {
	small := newWindow(transactionLimits)
	small.baseDuration, small.runningCost = time.Millisecond, int(small.Size)/2
	recordRounds := func(roundCount int) (sizeChange float64) {
		previousSize, granted := small.Size, small.acquire(t.Context(), 1, 0)
		granted.roundCount, granted.writeDuration = roundCount, time.Duration(roundCount)*minSlowDuration/2
		granted.recordResponse(true)
		granted.release()
		return small.Size - previousSize
	}
	require.Positive(t, recordRounds(1))
	require.Negative(t, recordRounds(3))
}

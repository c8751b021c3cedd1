package slots

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// acquireSlot returns nil if no slot is free within a minute. isDisconnected is closed by the slot's disconnection.
func acquireSlot(t *testing.T, pool *Pool) (slot *Slot, isDisconnected chan struct{}) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isDisconnected = make(chan struct{})
	slot, _ = pool.Acquire(ctx, "", func() { close(isDisconnected) })
	return slot, isDisconnected
}

func TestOnlySlowClientsAdmitFurtherOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1, 1)
		writeBriefly := func() { time.Sleep(slowWait * 2 / 3) }
		first, _ := acquireSlot(t, pool)
		first.WaitForClient(writeBriefly)
		second, _ := acquireSlot(t, pool)
		require.Nil(t, second, "the first client is fast")
		first.WaitForClient(writeBriefly)
		second, _ = acquireSlot(t, pool)
		require.NotNil(t, second, "the writes of the first client add up")

		go second.WaitForClient(func() { time.Sleep(time.Hour) })
		time.Sleep(time.Minute)
		first.Release()
		time.Sleep(slowWait)
		third, _ := acquireSlot(t, pool)
		require.NotNil(t, third, "the second operation has moved during its write")

		time.Sleep(time.Hour)
		second.Release()
		third.WaitForClient(writeBriefly)
		third.Release()
		third.checkWrite() // A timer may fire after Release.
		require.True(t, pool.regular.TryAcquire(1) && pool.slow.TryAcquire(1), "every slot is free")
	})
}

func TestStalledClientWithoutSlowSlotIsDisconnectedForAWaitingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1, 1)
		startStalledClient := func() (isDisconnected chan struct{}) {
			slot, isDisconnected := acquireSlot(t, pool)
			require.NotNil(t, slot)
			go func() {
				defer slot.Release()
				slot.WaitForClient(func() {
					select {
					case <-isDisconnected:
					case <-t.Context().Done():
					}
				})
			}()
			time.Sleep(time.Hour)
			return isDisconnected
		}
		isClosed := func(channel chan struct{}) bool {
			select {
			case <-channel:
				return true
			default:
				return false
			}
		}
		first, second := startStalledClient(), startStalledClient()
		require.False(t, isClosed(second), "no operation waits")
		third, isThirdDisconnected := acquireSlot(t, pool)
		require.NotNil(t, third)
		require.True(t, isClosed(second), "the second client has no slow slot")

		go acquireSlot(t, pool)
		for range 10 {
			third.WaitForClient(func() { time.Sleep(stallWait * 5 / 6) })
		}
		require.False(t, isClosed(isThirdDisconnected), "the third client has not stalled")
		require.False(t, isClosed(first), "the first client has a slow slot")
	})
}

func TestClientsAreAdmittedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1, 0)
		var operations sync.WaitGroup
		var admitted []string
		for _, client := range append(slices.Repeat([]string{"busy"}, 10), "other") {
			operations.Go(func() {
				slot, _ := pool.Acquire(t.Context(), client, func() {}) // The context outlasts the operations.
				defer slot.Release()
				admitted = append(admitted, client)
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		operations.Wait()
		require.Equal(t, 2, slices.Index(admitted, "other"), "it follows the running operation and the first waiting one")
		require.Empty(t, pool.queues)
	})
}

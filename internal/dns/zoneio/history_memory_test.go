package zoneio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

func TestOnlyOneTransferExceedsTheSharedHistoryMemory(t *testing.T) {
	var first, second historyReservation
	defer second.Release()
	require.True(t, first.TryGrow(2*maxSharedHistoryBytes))
	require.True(t, second.TryGrow(maxUncountedHistoryBytes))
	require.False(t, second.TryGrow(maxUncountedHistoryBytes+1))
	first.Release()
	require.True(t, second.TryGrow(maxSharedHistoryBytes))
}

func TestSlowScanReleasesItsHeldRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visitCount := 0
		output := heldOutput{visit: func([]zone.Record) error { visitCount++; return nil }}
		require.NoError(t, output.add([]zone.Record{{}}))
		time.Sleep(maxHoldDuration)
		require.NoError(t, output.add([]zone.Record{{}}))
		require.Equal(t, 2, visitCount)
	})
}

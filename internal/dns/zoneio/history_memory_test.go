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
	defer second.release()
	require.True(t, first.tryGrow(2*maxSharedHistoryBytes))
	require.True(t, second.tryGrow(maxUncountedHistoryBytes))
	require.False(t, second.tryGrow(maxUncountedHistoryBytes+1))
	first.release()
	require.True(t, second.tryGrow(maxSharedHistoryBytes))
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

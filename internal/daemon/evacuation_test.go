package daemon

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestAvailableMemoryStaysWithinTheContainerLimit(t *testing.T) {
	require.Greater(t, getAvailableMemory(func() (uint64, error) { return 0, memlimit.ErrNoLimit }), int64(memoryReserve))
	require.Less(t, getAvailableMemory(memlimit.Limit(memoryReserve)), int64(memoryReserve))
}

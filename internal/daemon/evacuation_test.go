package daemon

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

func TestAvailableMemoryStaysWithinTheContainerLimit(t *testing.T) {
	require.Greater(t, getAvailableMemory(func() (uint64, error) { return 0, memlimit.ErrNoLimit }), int64(shard.ImportMemoryReserve))
	require.Less(t, getAvailableMemory(memlimit.Limit(shard.ImportMemoryReserve)), int64(shard.ImportMemoryReserve))
}

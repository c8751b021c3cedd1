package tcp

import (
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableEvictsTheLongestIdleConnection(t *testing.T) {
	var evicted []string
	table := NewTable(Policy[string]{
		MaxCount: 4, MaxCountPerClient: 2,
		IsBusy: func(name string) bool { return strings.HasPrefix(name, "busy") },
		Evict:  func(name string) { evicted = append(evicted, name) },
	})
	client := netip.MustParsePrefix("192.0.2.1/32")
	for _, name := range []string{"active", "idle"} {
		require.True(t, table.Add(name, netip.Prefix{}))
	}
	for _, name := range []string{"busy1", "same client", "busy2"} {
		require.True(t, table.Add(name, client))
	}
	require.False(t, table.Add("refused", client), "both connections of the client are busy")
	table.MarkActive("active")
	require.True(t, table.Add("new", netip.Prefix{}))
	require.Equal(t, []string{"same client", "idle"}, evicted)

	table.Remove("idle")
	table.Remove("busy1")
	table.EvictIdle()
	require.ElementsMatch(t, []string{"same client", "idle", "active", "new"}, evicted)
	require.Equal(t, 1, table.Len())
}

func TestTableFindsAnIdleConnectionBehindManyBusyOnes(t *testing.T) {
	const maxCount, idleCount, addedCount = 100, 10, 1000
	busyLimit, checkCount := maxCount-idleCount, 0
	table := NewTable(Policy[int]{MaxCount: maxCount, Evict: func(int) {}, IsBusy: func(connection int) bool {
		checkCount++
		return connection < busyLimit
	}})
	for connection := range addedCount {
		require.True(t, table.Add(connection, netip.Prefix{}), "connection %d", connection)
	}
	busyLimit, checkCount = addedCount, 0
	for range addedCount {
		require.False(t, table.Add(addedCount, netip.Prefix{}))
	}
	require.LessOrEqual(t, checkCount, maxCount)
}

func TestTableFindsTheOnlyIdleConnectionInAFlood(t *testing.T) {
	const maxCount, addedCount = 100, 1000
	idle, checkCount := -1, 0
	table := NewTable(Policy[int]{MaxCount: maxCount, Evict: func(evicted int) { require.Equal(t, idle, evicted) }, IsBusy: func(connection int) bool {
		checkCount++
		return connection != idle
	}})
	for connection := range maxCount {
		require.True(t, table.Add(connection, netip.Prefix{}))
	}
	for connection := maxCount; connection < addedCount; connection++ {
		require.False(t, table.Add(connection, netip.Prefix{}))
		idle = connection - 1
		table.MarkActive(idle)
		require.True(t, table.Add(connection, netip.Prefix{}), "connection %d", connection)
	}
	require.LessOrEqual(t, checkCount, 2*addedCount)
}

func TestTableLeavesDescriptorsForTheStorage(t *testing.T) {
	const descriptorCount = 500
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: original.Max}))
	table := NewTable(Policy[int]{MaxCount: descriptorCount, Evict: func(int) {}})
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	for connection := range descriptorCount {
		require.True(t, table.Add(connection, netip.Prefix{}))
	}
	require.Equal(t, descriptorCount/descriptorShareDivisor, table.Len())
}

package ramtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestSnapshotHoldsOnlyTheKeysThatHaveNotChanged(t *testing.T) {
	const id, generation = kv.StaleFlag | 9, 3
	tables := NewTables()
	tables.AllowsStaleRead = func(kv.SnapshotID, kv.ZoneID) bool { return true }
	table := tables.CreateInCell(1)
	change := func(asOf kv.Index, active kv.Generation, apply func()) {
		table.Lock()
		defer table.Unlock()
		apply()
		table.SetCellView(kv.Position{Term: 1, Index: asOf}, []kv.Generation{active}, true)
	}
	put := func(key kv.Key, version kv.Index) {
		table.Put(key, kv.Record{Kind: kv.Fragment, Version: version, Data: []byte{1}})
	}
	record := func(isCurrent bool) bool {
		return table.RecordSnapshot(id, generation, func() bool { return isCurrent })
	}
	makeKey := func(suffix uint64) kv.Key { return kv.FirstKey(7).WithSuffix(suffix) }
	unchanged, absent, invalidated, replaced, deleted, created := makeKey(1), makeKey(2), makeKey(3), makeKey(4), makeKey(5), makeKey(6)

	change(10, generation, func() {
		for _, key := range []kv.Key{unchanged, invalidated, replaced, deleted} {
			put(key, 10)
		}
	})
	require.True(t, record(true))
	change(11, generation, func() {
		table.Invalidate(invalidated.GetDigest(), kv.Position{Term: 1, Index: 99})
		put(replaced, 11)
	})
	require.False(t, record(false))
	change(12, generation+1, func() {
		put(created, 12)
		table.DeleteAt(deleted, 12)
	})
	require.False(t, record(true), "the generation is not active")
	for key, expectedPending := range map[kv.Key]bool{unchanged: false, absent: false, invalidated: true, replaced: true, deleted: true, created: true} {
		reply, ok := table.ReadInCell(key, id, nil)
		require.True(t, ok)
		require.Equal(t, expectedPending, reply.IsPending, key)
	}
	_, ok := table.ReadInCell(unchanged, id+1, nil)
	require.False(t, ok, "another snapshot")

	change(12, generation, func() { table.InvalidateGeneration(generation, kv.Position{Term: 1, Index: 13}) })
	require.False(t, record(true), "the generation is being deactivated")
	change(13, generation+1, func() {})
	_, ok = table.ReadInCell(unchanged, id, nil)
	require.False(t, ok, "a planned deactivation ends the snapshot")
}

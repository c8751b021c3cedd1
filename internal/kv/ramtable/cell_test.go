package ramtable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestKeyIsPendingUntilThePositionOfItsInvalidation(t *testing.T) {
	table, key, other := NewTables().CreateInCell(1), kv.FirstKey(2).WithSuffix(1), kv.FirstKey(2).WithSuffix(2)
	advance := func(term uint64, index kv.Index) {
		table.SetCellView(kv.Position{Term: term, Index: index}, []kv.Generation{1, 2}, true)
	}
	isPending := func(key kv.Key, generation kv.Generation) bool {
		reply, ok := table.ReadInCell(key, generation, nil)
		require.True(t, ok)
		return reply.IsPending
	}
	table.Invalidate(key.GetDigest(), kv.Position{Term: 2, Index: 5})
	table.Invalidate(key.GetDigest(), kv.Position{Term: 1, Index: 9})
	table.Clear(1)
	advance(1, 9)
	require.True(t, isPending(key, 1), "a higher index of an earlier term has ended the invalidation")
	require.False(t, isPending(other, 1))
	advance(3, 10)
	require.False(t, isPending(key, 1))

	table.InvalidateGeneration(1, kv.Position{Term: 3, Index: 11})
	require.True(t, isPending(other, 1))
	require.False(t, isPending(other, 2))
	_, ok := table.ReadInCell(key, 3, nil)
	require.False(t, ok, "the table answers for an inactive generation")
	_, ok = table.Read(key, nil)
	require.False(t, ok, "the table answers as a member of the core")

	for digest := range kv.KeyDigest(maxPendingKeys + 1) {
		table.Invalidate(digest, kv.Position{Term: 3, Index: 12})
	}
	advance(3, 11)
	require.Zero(t, table.PendingCount())
	require.True(t, isPending(other, 2), "an overflow must invalidate every key")
	advance(3, 12)
	require.False(t, isPending(other, 2))
}

// BenchmarkOverwriteInCell replaces random fragments in the 20 tables of a server in a cell of 30 with 40 M names.
func BenchmarkOverwriteInCell(b *testing.B) {
	const tableCount, keyCount = 20, 380_000
	tables, record := NewTables(), makeRecord(kv.Fragment, 100_000, 45)
	for shard := range kv.ShardID(tableCount) {
		fillTable(tables.CreateInCell(shard), 1, keyCount, record)
		b.Cleanup(func() { tables.Drop(shard) })
	}
	random, peakSize := rand.New(rand.NewPCG(1, 1)), 0
	for count := 0; b.Loop(); count++ {
		table := tables.Get(kv.ShardID(count % tableCount))
		table.Lock()
		table.Put(makeKey(1, random.IntN(keyCount)), record)
		table.Unlock()
		if count%1024 == 0 {
			peakSize = max(peakSize, tables.GetUsage().MemoryBytes)
		}
	}
	b.ReportMetric(float64(peakSize)/(tableCount*keyCount), "peak-bytes/key")
}

// A scan is in the order of the source's hashes, which must not be that of the table that it fills.
func TestFillFromAScanKeepsProbesShort(t *testing.T) {
	_, source := createServingTable(t)
	fillTable(source, 2, 100_000, makeRecord(kv.Fragment, 5, 22))
	tables := NewTables()
	filled := tables.CreateInCell(1)
	t.Cleanup(func() { tables.Drop(1) })
	filled.Clear(0x9d2c5680a3b1f7e5)
	var cursor ScanCursor
	for step := 0; source.ScanRecords(&cursor, filled.Put); step++ {
		if step%32 == 0 {
			for index := range filled.records.current.buckets {
				require.Less(t, filled.records.current.buckets[index].overflowCount, uint32(200), "keys that have passed bucket %d", index)
			}
		}
	}
	require.Equal(t, source.Len(), filled.Len())
}

package ramtable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestBinsCoverEachKeyOnce(t *testing.T) {
	table, random := NewTables().CreateInCell(1), rand.New(rand.NewPCG(1, 2))
	defer table.free()
	var expected []kv.Key
	resizingCount := 0
	for len(expected) < 5000 {
		if table.records.isResizing() {
			resizingCount++
		}
		if table.records.isResizing() || len(expected)%97 == 0 {
			var actual []kv.Key
			for first := 0; first < BinCount; {
				end := min(first+1+random.IntN(1<<random.IntN(13)), BinCount)
				require.True(t, table.VisitBins(first, end, func(key kv.Key, _ kv.Record) { actual = append(actual, key) }))
				first = end
			}
			slices.SortFunc(actual, kv.Key.Compare)
			slices.SortFunc(expected, kv.Key.Compare)
			require.True(t, slices.Equal(expected, actual), "%d of %d keys", len(actual), len(expected))
		}
		expected = append(expected, kv.MakeShardKey(2, 1, 1, random.Uint64()))
		table.records.put(expected[len(expected)-1], kv.Record{Kind: kv.Fragment, Version: 1, Data: []byte{1}})
	}
	require.Positive(t, resizingCount)
	table.Clear(1)
	require.False(t, table.VisitBins(0, BinCount, nil))
}

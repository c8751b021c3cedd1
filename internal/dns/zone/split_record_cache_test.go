package zone

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkerCache(t *testing.T) {
	const count = 50_000
	var cache SplitRecordCache
	for index := range count {
		cache.Add(1, fmt.Append(nil, index), SplitRecord{Exists: true, ReceiptExpiry: int64(index)})
	}
	for index := range count {
		require.Equal(t, SplitRecord{Exists: true, ReceiptExpiry: int64(index)}, cache.Find(1, fmt.Append(nil, index)))
		require.False(t, cache.Find(2, fmt.Append(nil, index)).Exists)
	}
	name := []byte("7")
	require.Zero(t, testing.AllocsPerRun(10, func() { cache.Find(1, name) }))
}

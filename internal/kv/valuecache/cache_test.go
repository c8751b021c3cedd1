package valuecache

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestCacheKeepsRecentValuesWithinMaxSize(t *testing.T) {
	const maxSize, valueCount, recentCount = 4 << 20, 20_000, 1000
	cache, secret := Cache{MaxSize: maxSize}, kv.HashSecret{}
	defer cache.Free()
	makeItem := func(index int) (kv.Key, []byte) {
		name := binary.BigEndian.AppendUint32(nil, uint32(index))
		return secret.MakeKey(1, name), bytes.Repeat(name, 50+index%100)
	}
	for index := range valueCount {
		key, value := makeItem(index)
		cache.Store(key, 1, uint64(index), value)
	}
	require.True(t, cache.isMapped)
	require.LessOrEqual(t, len(cache.log), maxSize)
	recentHitCount := 0
	for index := range valueCount {
		key, value := makeItem(index)
		require.Nil(t, cache.Find(key, 2), "another scope")
		if record := cache.Find(key, 1); record != nil {
			require.EqualValues(t, index, record.GetStamp())
			require.Equal(t, value, record.GetValue())
			recentHitCount += index / (valueCount - recentCount)
		}
	}
	require.Greater(t, recentHitCount, recentCount*99/100)
}

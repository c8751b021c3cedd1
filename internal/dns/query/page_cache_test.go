package query

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestPageCacheKeepsRecentPagesWithinItsShare(t *testing.T) {
	const driverCount, pageCount, recentCount = 7, 20_000, 1000
	cache, secret := pageCache{maxLogSize: getMaxPageLogSize(driverCount)}, kv.HashSecret{}
	defer cache.free()
	makePage := func(index int) (kv.Key, []byte) {
		name := binary.BigEndian.AppendUint32(nil, uint32(index))
		return secret.MakeKey(1, name), bytes.Repeat(name, 50+index%100)
	}
	for index := range pageCount {
		key, value := makePage(index)
		cache.storePage(key, value, 1)
	}
	require.True(t, cache.isMapped)
	require.LessOrEqual(t, driverCount*len(cache.log), totalPageLogSize)
	recentHitCount := 0
	for index := range pageCount {
		key, value := makePage(index)
		if page := cache.findPage(key); page != nil {
			require.Equal(t, value, page.getValue())
			recentHitCount += index / (pageCount - recentCount)
		}
	}
	require.Greater(t, recentHitCount, recentCount*99/100)
}

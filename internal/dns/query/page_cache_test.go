package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/valuecache"
)

func TestPageCachesOfAllDriversStayWithinTheirTotal(t *testing.T) {
	for driverCount := range totalPageCacheSize/valuecache.MappedSize + 1 {
		require.LessOrEqual(t, max(driverCount, 1)*getPageCacheSize(driverCount), totalPageCacheSize, "%d drivers", driverCount)
	}
}

package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestOnlyAnIntentThatStaysIsOld(t *testing.T) {
	const second = timestamp(time.Second)
	table, key := new(intentTable), kv.FirstKey(4)
	require.True(t, table.isOlder(key, 5, second, 0))
	require.False(t, table.isOlder(key, 6, 2*second, time.Second), "a new intent at the same key")
	require.False(t, table.isOlder(key, 6, 3*second-1, time.Second))
	require.True(t, table.isOlder(key, 6, 3*second, time.Second))
}

package ratelimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogLimitAllowsTenLinesInEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit LogLimit
		for second := range 3 {
			allowedCount := 0
			for range 1000 {
				if limit.Allow() {
					allowedCount++
				}
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, 10, allowedCount, "second %d", second)
		}
	})
}

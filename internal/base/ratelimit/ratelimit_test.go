package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketGivesItsBurstAndThenItsRate(t *testing.T) {
	var bucket SharedBucket
	takenCount := 0
	for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
		if bucket.TryTake(100*time.Millisecond, time.Second, now) {
			takenCount++
		}
	}
	require.Equal(t, 10+99, takenCount)
}

func TestChargeBoundsTheDebt(t *testing.T) {
	var bucket Bucket
	bucket.Charge(time.Hour, 3*time.Second, time.Second)
	require.Equal(t, 2*time.Second, bucket.GetDebt(2*time.Second))
}

// Package ratelimit is a token bucket in the form of the generic cell rate algorithm.
//
// Unlike golang.org/x/time/rate, a bucket is one word without a lock or a pointer, and each call gives its rate. A table can
// therefore hold one for every client network. All times are those of one monotonic clock that starts at 0 or later.
package ratelimit

import (
	"sync/atomic"
	"time"
)

// Bucket is the time at which a token bucket is full again. The zero value is a full bucket.
type Bucket time.Duration

// GetDebt returns the time that the bucket needs to refill.
func (b Bucket) GetDebt(now time.Duration) time.Duration { return max(time.Duration(b)-now, 0) }

// Charge adds cost, the time in which the taken tokens accrue, to the debt. The debt does not exceed maxDebt afterwards.
func (b *Bucket) Charge(cost, maxDebt, now time.Duration) {
	*b = Bucket(now + min(b.GetDebt(now)+cost, maxDebt))
}

// TryTake adds cost to the debt, unless that would exceed burst.
func (b *Bucket) TryTake(cost, burst, now time.Duration) bool {
	debt := b.GetDebt(now) + cost
	if debt > burst {
		return false
	}
	*b = Bucket(now + debt)
	return true
}

// SharedBucket is a Bucket for concurrent use. Concurrent calls may take the same tokens.
type SharedBucket struct{ fullAt atomic.Int64 }

// TryTake is Bucket.TryTake.
func (s *SharedBucket) TryTake(cost, burst, now time.Duration) bool {
	bucket := Bucket(s.fullAt.Load())
	isTaken := bucket.TryTake(cost, burst, now)
	if isTaken {
		s.fullAt.Store(int64(bucket))
	}
	return isTaken
}

// GetDebt is Bucket.GetDebt.
func (s *SharedBucket) GetDebt(now time.Duration) time.Duration {
	return Bucket(s.fullAt.Load()).GetDebt(now)
}

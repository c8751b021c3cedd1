package timeutil

import "time"

// DoubleDelay returns the delay of an exponential backoff that follows delay, which is 0 before the first failure.
func DoubleDelay(delay, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*delay, minDelay), maxDelay)
}

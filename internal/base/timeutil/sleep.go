// Package timeutil holds the waits and the backoff of retries.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx is done, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

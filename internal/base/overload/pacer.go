package overload

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

// Pacer spaces the steps of one background task by GetBackgroundPause. The pauses of concurrent steps add up, so the
// task's lowest rate does not depend on its concurrency.
type Pacer struct {
	// GetLateness returns the time that lookups wait for a processor. If it is nil, no step waits.
	GetLateness func() time.Duration

	mutex    sync.Mutex
	resumeAt time.Time
}

// WaitForStep returns when a step of workDuration is due, or with the error of ctx. A nil Pacer does not wait.
func (p *Pacer) WaitForStep(ctx context.Context, workDuration time.Duration) error {
	if p == nil || p.GetLateness == nil {
		return nil
	}
	pause := GetBackgroundPause(workDuration, p.GetLateness())
	p.mutex.Lock()
	delay := max(time.Until(p.resumeAt), 0)
	p.resumeAt = time.Now().Add(delay + pause)
	p.mutex.Unlock()
	if delay == 0 {
		return nil
	}
	return timeutil.Sleep(ctx, delay)
}

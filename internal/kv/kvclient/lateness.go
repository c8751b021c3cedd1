package kvclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
)

// latenessPollInterval is also the timeout of a poll.
const latenessPollInterval = 200 * time.Millisecond

// PollLateness is GetLateness for a command, which loads or signs without scanning. While it is called, it asks the members of
// one group after another in the background.
func (c *Client) PollLateness() time.Duration {
	report := c.sourceLateness.Load()
	if (report == nil || time.Since(report.receivedAt) >= latenessPollInterval) && c.isPolling.CompareAndSwap(false, true) {
		go func() {
			defer c.isPolling.Store(false)
			c.sourceLateness.Store(&latenessReport{c.readLateness(), time.Now()})
		}()
	}
	return c.GetLateness()
}

// readLateness returns the highest lateness among the members of a random shard that answer in time.
func (c *Client) readLateness() (highest time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), latenessPollInterval)
	defer cancel()
	group, _ := c.routes.GetGroup(kv.ShardID(1 + rand.IntN(c.routes.GetShardCount()))) //nolint:gosec // It only spreads the polls.
	var values [kv.GroupSize]time.Duration
	var calls sync.WaitGroup
	for slot, server := range group.Servers {
		calls.Go(func() { values[slot], _ = Call(ctx, c.routes, server, storagerpc.GetLateness, struct{}{}) })
	}
	calls.Wait()
	for _, value := range values {
		highest = max(highest, value)
	}
	return highest
}

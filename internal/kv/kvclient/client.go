package kvclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// maxLoadBytesPerShard bounds the WriteLoad data in flight to one shard. At capacity Write waits.
const maxLoadBytesPerShard = 4 << 20

// Client is the cluster as a kv.Store and a kv.Scanner. It is safe for concurrent use.
type Client struct {
	routes *Routes
	reads  *readclient.Client
	writer *writer
	// loadBudgets maps a kv.ShardID to a *semaphore.Weighted of maxLoadBytesPerShard.
	loadBudgets    sync.Map
	sourceLateness atomic.Pointer[latenessReport]
	isPolling      atomic.Bool
	closed         chan struct{}
}

// NewClient returns a client that uses reads, whose Router should be routes.
func NewClient(routes *Routes, reads *readclient.Client) (*Client, error) {
	writer, err := newWriter(routes)
	if err != nil {
		return nil, fmt.Errorf("open the socket for writes: %w", err)
	}
	return &Client{routes: routes, reads: reads, writer: writer, closed: make(chan struct{})}, nil
}

// Close ends the writes in flight with kv.ErrUnknownOutcome. It leaves the read client and routes open.
func (c *Client) Close() error {
	close(c.closed)
	return c.writer.close()
}

// Read implements kv.Store.
func (c *Client) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	return c.reads.Read(ctx, keys...)
}

type indexedResult struct {
	index int
	kv.WriteResult
}

// Write implements kv.Store. No write enters a log after the deadline of ctx. One may still be resent
// after ctx is canceled, so the Items of one with an unknown outcome must not be modified.
func (c *Client) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	completions := make(chan indexedResult, len(writes))
	for index, write := range writes {
		if err := c.startWrite(ctx, write, func(result kv.WriteResult) { completions <- indexedResult{index, result} }); err != nil {
			completions <- indexedResult{index, kv.WriteResult{Err: err}}
		}
	}
	results := make([]kv.WriteResult, len(writes))
	for range writes {
		completion, err := c.waitForCompletion(ctx, completions)
		if err != nil {
			markUnknown(results, err)
			break
		}
		results[completion.index] = completion.WriteResult
	}
	return results
}

func (c *Client) startWrite(ctx context.Context, write kv.Write, done func(kv.WriteResult)) error {
	if int(write.Shard) > c.routes.GetShardCount() {
		return fmt.Errorf("shard %d exceeds the shard count %d", write.Shard, c.routes.GetShardCount())
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: write not sent: %w", kv.ErrOverloaded, err)
	}
	write.Deadline, _ = ctx.Deadline()
	write.Data = bytes.Clone(write.Data)
	if write.Kind != kv.WriteLoad {
		c.writer.submit(write, done)
		return nil
	}
	stored, _ := c.loadBudgets.LoadOrStore(write.Shard, semaphore.NewWeighted(maxLoadBytesPerShard))
	budget, size := stored.(*semaphore.Weighted), min(int64(shard.GetWriteSize(&write)), maxLoadBytesPerShard)
	if err := budget.Acquire(ctx, size); err != nil {
		return fmt.Errorf("%w: shard %d has %d bytes in flight: %w", kv.ErrOverloaded, write.Shard, maxLoadBytesPerShard, err)
	}
	c.writer.submit(write, func(result kv.WriteResult) {
		budget.Release(size)
		done(result)
	})
	return nil
}

// waitForCompletion prefers a result that has arrived to the end of ctx.
func (c *Client) waitForCompletion(ctx context.Context, completions chan indexedResult) (indexedResult, error) {
	if len(completions) > 0 {
		return <-completions, nil
	}
	select {
	case completion := <-completions:
		return completion, nil
	case <-ctx.Done():
		return indexedResult{}, ctx.Err()
	case <-c.closed:
		return indexedResult{}, net.ErrClosed
	}
}

// markUnknown fails the results that are still empty.
func markUnknown(results []kv.WriteResult, cause error) {
	for i := range results {
		if results[i].Err == nil && results[i].Outcome == 0 {
			results[i].Err = fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, cause)
		}
	}
}

// Sleep implements kv.Store.
func (*Client) Sleep(ctx context.Context, duration time.Duration) error {
	return timeutil.Sleep(ctx, duration)
}

// NewID implements kv.Store.
func (*Client) NewID() kv.RequestID {
	seed := newSeed()
	return kv.RequestID(seed[:])
}

func newSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:])
	return seed
}

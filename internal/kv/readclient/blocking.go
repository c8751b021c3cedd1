package readclient

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxKeysPerStep keeps one call of Read within the request windows, however many keys it has.
const maxKeysPerStep = 512

// Read performs one quorum read per key, in parallel, and returns values that the caller owns.
// The error wraps kv.ErrNoQuorum, kv.ErrOverloaded or net.ErrClosed, or is that of ctx.
func (c *Client) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	return c.blocking.read(ctx, c, keys)
}

// ReadAsLookup is Read, except that it follows Options.GetSnapshot. It shows whether lookups succeed.
func (c *Client) ReadAsLookup(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	if c.options.GetSnapshot == nil {
		return c.Read(ctx, keys...)
	}
	return c.staleBlocking.read(ctx, c, keys)
}

func (b *blockingReader) read(ctx context.Context, client *Client, keys []kv.Key) ([]kv.ReadResult, error) {
	loop, err := b.getLoop(client)
	if err != nil {
		return nil, err
	}
	results := make([]kv.ReadResult, len(keys))
	for start := 0; start < len(keys); start += maxKeysPerStep {
		end := min(start+maxKeysPerStep, len(keys))
		call := &blockingCall{keys: keys[start:end], results: results[start:end], remainingCount: end - start, done: make(chan struct{})}
		b.start(loop, call)
		select {
		case <-call.done:
			if call.err != nil {
				return nil, call.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-loop.context.Done():
			return nil, fmt.Errorf("read: %w", net.ErrClosed)
		}
	}
	return results, nil
}

// blockingCall is one step of Client.Read.
type blockingCall struct {
	keys           []kv.Key
	results        []kv.ReadResult
	err            error
	remainingCount int
	done           chan struct{}
}

type blockingLookup struct {
	call     *blockingCall
	keyIndex int
}

// blockingReader is the Handler of the loop behind Client.Read.
type blockingReader struct {
	// mutex guards loop; the loop's lock guards the rest.
	mutex     sync.Mutex
	loop      *ReadLoop
	lookups   map[uint64]blockingLookup
	lastToken uint64
}

func (b *blockingReader) getLoop(client *Client) (*ReadLoop, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var err error
	if b.loop == nil {
		b.lookups = make(map[uint64]blockingLookup)
		b.loop, err = client.addLoop(b, false)
	}
	return b.loop, err
}

func (b *blockingReader) start(loop *ReadLoop, call *blockingCall) {
	loop.Lock()
	defer loop.Unlock()
	for keyIndex, key := range call.keys {
		b.lastToken++
		b.lookups[b.lastToken] = blockingLookup{call, keyIndex}
		switch {
		case loop.handler == nil:
			b.Complete(b.lastToken, &Result{Err: net.ErrClosed})
		case !loop.Start(key, b.lastToken):
			b.Complete(b.lastToken, &Result{Err: kv.ErrOverloaded})
		}
	}
}

// Complete implements Handler.
func (b *blockingReader) Complete(token uint64, result *Result) {
	call, keyIndex := b.lookups[token].call, b.lookups[token].keyIndex
	delete(b.lookups, token)
	call.results[keyIndex] = result.ReadResult
	call.results[keyIndex].Value = bytes.Clone(call.keys[keyIndex].RemoveHint(result.Value))
	if result.Err != nil && call.err == nil {
		call.err = fmt.Errorf("read key %v: %w", call.keys[keyIndex], result.Err)
	}
	if call.remainingCount--; call.remainingCount == 0 {
		close(call.done)
	}
}

// Prefetch implements Handler.
func (*blockingReader) Prefetch(uint64) {}

// Flush implements Handler.
func (*blockingReader) Flush() {}

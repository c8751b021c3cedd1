// Package lookup runs quorum reads over the network: a Lane on a front end, and a Responder on
// each member. One datagram carries many requests, and a lookup costs no goroutine, timer or
// allocation.
package lookup

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/quorum"
	"github.com/stripedns/stripedns/internal/store"
	"github.com/stripedns/stripedns/internal/transport"
)

// Router locates shards and servers. Its methods are called concurrently and must not block.
type Router interface {
	quorum.Router
	// GetAddress returns the peer address of server.
	GetAddress(server model.ServerID) (netip.AddrPort, bool)
}

// Options configures an Engine. The callbacks may be nil, and must not block.
type Options struct {
	Transport *transport.Peer
	Router    Router
	// LocalServer is read from Tables without a datagram. Both are zero on a gateway.
	LocalServer model.ServerID
	Tables      *store.Tables
	// Delegate passes lookups to one member, which reads from two partners. In a large fleet it
	// saves a third of the datagrams. It is off because it saved no CPU time in any run and adds
	// about 3 ms; turn it on where the packet rate is the limit. See journal/fan-out.md.
	Delegate bool
	// OnCorruption reports that the record of key at server is probably damaged or lost.
	OnCorruption func(shard model.ShardID, key model.Key, server model.ServerID)
	// OnCatalog reports the first server that replied with a higher catalog version than any before.
	OnCatalog func(version model.CatalogVersion, server model.ServerID)
}

// Engine holds what the lanes of one process share. It is safe for concurrent use, and is a
// metrics.Source.
type Engine struct {
	options        Options
	catalogVersion atomic.Uint64
	counters       [quorum.CounterCount]atomic.Uint64
	malformedCount atomic.Uint64
	localReadCount atomic.Uint64
	blocking       blockingReader

	// mutex guards the lanes that Close closes.
	mutex      sync.Mutex
	ownedLanes []*Lane
	isClosed   bool
}

// NewEngine returns an engine with no socket or goroutine.
func NewEngine(options Options) *Engine { return &Engine{options: options} }

// GetCount returns one counter, summed over all lanes.
func (e *Engine) GetCount(counter quorum.Counter) uint64 { return e.counters[counter].Load() }

func (e *Engine) observeCatalog(version model.CatalogVersion, server model.ServerID) {
	for known := e.catalogVersion.Load(); uint64(version) > known; known = e.catalogVersion.Load() {
		if e.catalogVersion.CompareAndSwap(known, uint64(version)) && e.options.OnCatalog != nil {
			e.options.OnCatalog(version, server)
		}
	}
}

// maxKeysPerStep keeps one call of Read within the request windows, however many keys it has.
const maxKeysPerStep = 512

// Read performs one quorum read per key, in parallel, and returns values that the caller owns.
// The error wraps model.ErrNoQuorum, model.ErrOverloaded or net.ErrClosed, or is that of ctx.
func (e *Engine) Read(ctx context.Context, keys ...model.Key) ([]model.ReadResult, error) {
	lane, err := e.blocking.getLane(e)
	if err != nil {
		return nil, err
	}
	results := make([]model.ReadResult, len(keys))
	for start := 0; start < len(keys); start += maxKeysPerStep {
		end := min(start+maxKeysPerStep, len(keys))
		call := &blockingCall{keys: keys[start:end], results: results[start:end], remainingCount: end - start, done: make(chan struct{})}
		e.blocking.start(lane, call)
		select {
		case <-call.done:
			if call.err != nil {
				return nil, call.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-lane.context.Done():
			return nil, fmt.Errorf("read: %w", net.ErrClosed)
		}
	}
	return results, nil
}

func (e *Engine) newOwnedLane(handler Handler, policy lingerPolicy) (*Lane, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil, fmt.Errorf("open lookup socket: %w", net.ErrClosed)
	}
	lane, err := e.newLane(handler, policy)
	if err == nil {
		e.ownedLanes = append(e.ownedLanes, lane)
	}
	return lane, err
}

// Close ends the calls of Read and the delegated lookups. Lanes from NewLane are closed by their owners.
func (e *Engine) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	for _, lane := range e.ownedLanes {
		lane.Close()
	}
}

// blockingCall is one step of Engine.Read.
type blockingCall struct {
	keys           []model.Key
	results        []model.ReadResult
	err            error
	remainingCount int
	done           chan struct{}
}

type blockingLookup struct {
	call     *blockingCall
	keyIndex int
}

// blockingReader is the Handler of the lane behind Engine.Read.
type blockingReader struct {
	// mutex guards lane; the lane's lock guards the rest.
	mutex     sync.Mutex
	lane      *Lane
	lookups   map[uint64]blockingLookup
	lastToken uint64
}

func (b *blockingReader) getLane(engine *Engine) (*Lane, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var err error
	if b.lane == nil {
		b.lookups = make(map[uint64]blockingLookup)
		b.lane, err = engine.newOwnedLane(b, frontEndLinger)
	}
	return b.lane, err
}

func (b *blockingReader) start(lane *Lane, call *blockingCall) {
	lane.Lock()
	defer lane.Unlock()
	for keyIndex, key := range call.keys {
		b.lastToken++
		b.lookups[b.lastToken] = blockingLookup{call, keyIndex}
		switch {
		case lane.isClosed:
			b.Complete(b.lastToken, &Result{Err: net.ErrClosed})
		case !lane.Start(key, b.lastToken):
			b.Complete(b.lastToken, &Result{Err: model.ErrOverloaded})
		}
	}
}

// Complete implements Handler.
func (b *blockingReader) Complete(token uint64, result *Result) {
	call, keyIndex := b.lookups[token].call, b.lookups[token].keyIndex
	delete(b.lookups, token)
	call.results[keyIndex] = result.ReadResult
	call.results[keyIndex].Value = bytes.Clone(result.Value)
	if result.Err != nil && call.err == nil {
		call.err = fmt.Errorf("read key %v: %w", call.keys[keyIndex], result.Err)
	}
	if call.remainingCount--; call.remainingCount == 0 {
		close(call.done)
	}
}

// Flush implements Handler.
func (*blockingReader) Flush() {}

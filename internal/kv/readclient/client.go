package readclient

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// Router locates shards and servers. Its methods are called concurrently and must not block.
type Router interface {
	quorumread.Router
	// GetAddress returns the peer address of server.
	GetAddress(server kv.ServerID) (netip.AddrPort, bool)
	// GetDomain returns the failure domain of server.
	GetDomain(server kv.ServerID) (kv.Slot, bool)
	// GetServerCount returns the size of the core.
	GetServerCount() int
	// GetCellSize returns the size of this process's cell, or 0 outside a cell.
	GetCellSize() int
	// GetCellServerCount returns the size of all cells together.
	GetCellServerCount() int
	// GetGrid returns the grid of the present members.
	GetGrid() *quorumread.Grid
}

// Options configures a Client. The callbacks may be nil, and must not block.
type Options struct {
	Transport *transport.Peer
	Router    Router
	// LocalServer is read from Tables without a datagram. Both are zero on a gateway.
	LocalServer kv.ServerID
	Tables      *ramtable.Tables
	// Domain is the failure domain of this process. If it is nil, no read is relayed.
	Domain *kv.Slot
	// Timeout ends a read with kv.ErrNoQuorum; 0 means quorumread.DefaultTimeout.
	Timeout time.Duration
	// GetSnapshot, while it returns other than 0, makes the loops of NewReadLoop and ReadAsLookup read that snapshot of the cell.
	GetSnapshot func() kv.SnapshotID
	// OnCorruption reports that the record of key at server is probably damaged or lost.
	OnCorruption func(shard kv.ShardID, key kv.Key, server kv.ServerID)
	// OnCatalog reports the first server that replied with a higher catalog version than any before.
	OnCatalog func(version kv.CatalogVersion, server kv.ServerID)
}

// Client owns the read loops of one process. It is safe for concurrent use, and is a metrics.Source.
type Client struct {
	options        Options
	catalogVersion atomic.Uint64
	blocking       blockingReader
	// staleBlocking serves ReadAsLookup if Options.GetSnapshot is set.
	staleBlocking blockingReader
	// frontEndID is the ID of the local server, or random on a gateway.
	frontEndID uint32

	counters                                                   [quorumread.CounterCount]atomic.Uint64
	datagramCounts                                             [distanceCount]atomic.Uint64
	malformedCount, localReadCount, wakeUpCount, exchangeCount atomic.Uint64
	offloadedCount, offloadFallbackCount, executedCount        atomic.Uint64
	// lateness is the latest of a ticking loop, which measured it at latenessAt, in Unix nanoseconds.
	lateness, latenessAt atomic.Int64

	mutex sync.Mutex // guards the fields below
	// loops lists all loops. idleLoops lists those of NewReadLoop that serve no socket of the peer port yet.
	loops, idleLoops []*ReadLoop
	isClosed         bool
}

// NewClient returns a client with no socket or goroutine.
func NewClient(options Options) *Client {
	return &Client{options: options, frontEndID: cmp.Or(uint32(options.LocalServer), rand.Uint32())}
}

// NewReadLoop starts a loop that reports to handler.
func (c *Client) NewReadLoop(handler Handler) (*ReadLoop, error) { return c.addLoop(handler, true) }

func (c *Client) addLoop(handler Handler, canServe bool) (*ReadLoop, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, fmt.Errorf("open a read loop: %w", net.ErrClosed)
	}
	loop, err := newReadLoop(c, handler)
	if err != nil {
		return nil, err
	}
	if c.loops = append(c.loops, loop); canServe {
		c.idleLoops = append(c.idleLoops, loop)
	}
	return loop, nil
}

// GetIdleLoopCount returns how many sockets of the peer port Serve can take.
func (c *Client) GetIdleLoopCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.idleLoops)
}

// Serve makes one loop of NewReadLoop answer the requests of socket, and send its own requests from it.
func (c *Client) Serve(socket *transport.Socket, responder *readserver.Responder) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idleLoops) == 0 {
		return fmt.Errorf("each of the %d read loops already serves a socket", len(c.loops))
	}
	loop := c.idleLoops[0]
	c.idleLoops = c.idleLoops[1:]
	return loop.servePort(socket, responder.NewWorker())
}

// getWireVersion returns the version of this process's requests. A cluster has cells only from kv.Format4 on.
func (c *Client) getWireVersion() readwire.Version {
	if c.options.Router.GetCellSize() != 0 {
		return readwire.Version3
	}
	return readwire.Version2
}

// GetCount returns one counter, summed over all loops.
func (c *Client) GetCount(counter quorumread.Counter) uint64 { return c.counters[counter].Load() }

func (c *Client) observeCatalog(version kv.CatalogVersion, server kv.ServerID) {
	for known := c.catalogVersion.Load(); uint64(version) > known; known = c.catalogVersion.Load() {
		if c.catalogVersion.CompareAndSwap(known, uint64(version)) && c.options.OnCatalog != nil {
			c.options.OnCatalog(version, server)
		}
	}
}

// Close stops every loop, and ends the calls of Read.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, loop := range c.loops {
		_ = loop.stop() // Closing a socket or a poller loses no data.
	}
	c.loops, c.idleLoops, c.isClosed = nil, nil, true
}

package kvclient

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/writeclient"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const noDeadline = time.Duration(math.MaxInt64)

// writer runs a writeclient.Forwarder on the network and the clock, with one timer for all writes.
type writer struct {
	routes    *Routes
	transport *transport.WriteClient
	logger    *slog.Logger
	origin    time.Time

	mutex     sync.Mutex // guards the fields below
	forwarder *writeclient.Forwarder
	timer     *time.Timer
	// timerDeadline is when timer fires, or noDeadline.
	timerDeadline time.Duration
	isClosed      bool
}

func newWriter(routes *Routes) (*writer, error) {
	w := &writer{routes: routes, logger: routes.logger, origin: time.Now(), timerDeadline: noDeadline}
	w.timer = time.AfterFunc(noDeadline, w.handleTimer)
	w.forwarder = writeclient.New(writeclient.Options{
		ShardCount: routes.GetShardCount(),
		GetGroup: func(shard kv.ShardID) kv.Group {
			group, _ := routes.GetGroup(shard)
			return group
		},
		Send:          w.send,
		SendOverTLS:   w.sendOverTLS,
		GetWallTime:   time.Now,
		SharesLeaders: routes.topology.SharesLeaders,
		OnStaleGroup:  routes.ReportStaleRoute,
		Random:        rand.New(rand.NewChaCha8(newSeed())),
	})
	var err error
	w.transport, err = routes.peer.NewWriteClient(w.handleResponse)
	return w, err
}

// submit calls done once, with the mutex held, unless the writer is closed first.
func (w *writer) submit(write kv.Write, done func(kv.WriteResult)) {
	w.runForwarder(func(now time.Duration) { w.forwarder.Submit(now, write, done) })
}

// MayDelayWrite reports whether an encoded shard.Request and its response may wait to share a datagram. That holds for the writes of updates.
// A probe finds a leader, and the sender of any other write waits for the slowest of all shards.
func MayDelayWrite(payload []byte) bool {
	kind := shard.PeekWriteKind(payload)
	return kind == kv.WriteEvaluate || kind == kv.WriteBatch
}

func (w *writer) send(server kv.ServerID, payload []byte) {
	switch target, ok := w.routes.GetTarget(server); {
	case !ok:
	case MayDelayWrite(payload):
		w.transport.SendDelayable(target, payload)
	default:
		w.transport.Send(target, payload)
	}
}

func (w *writer) sendOverTLS(server kv.ServerID, payload []byte) {
	if target, ok := w.routes.GetTarget(server); ok {
		w.transport.SendOverTLS(target, payload)
	}
}

func (w *writer) handleResponse(server kv.ServerID, payload []byte) {
	w.runForwarder(func(now time.Duration) {
		if err := w.forwarder.Receive(now, server, payload); err != nil {
			w.logger.Warn("malformed write response", "server", server, "error", err)
		}
	})
}

func (w *writer) handleTimer() {
	w.runForwarder(func(now time.Duration) {
		w.timerDeadline = noDeadline
		w.forwarder.Tick(now)
	})
}

// runForwarder runs step under the mutex, then arms the timer if it would fire too late.
func (w *writer) runForwarder(step func(now time.Duration)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	now := time.Since(w.origin)
	step(now)
	if deadline := w.forwarder.GetDeadline(); deadline < w.timerDeadline {
		w.timerDeadline = deadline
		w.timer.Reset(deadline - now)
	}
}

func (w *writer) close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.timer.Stop()
	w.mutex.Unlock()
	return w.transport.Close()
}

package world

import (
	"bytes"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

// lookup is an unfinished read of a front end. handleHint is nil if it needs no hint.
type lookup struct {
	key        kv.Key
	complete   func(*quorumread.Result)
	handleHint func(hint []byte)
}

func (f *FrontEnd) startLookup(l lookup) bool {
	token := uint64(len(f.lookups))
	f.lookups = append(f.lookups, l)
	if l.handleHint != nil {
		return f.reader.StartWithHint(f.getReadTime(), l.key, token)
	}
	return f.reader.Start(f.getReadTime(), l.key, token)
}

func (p *readerPorts) Complete(token uint64, result *quorumread.Result) {
	l := p.lookups[token]
	p.world.confirm(l.key, result.Version)
	l.complete(result)
}

func (p *readerPorts) DeliverHint(token uint64, hint []byte) {
	p.world.Counts["hints"]++
	p.lookups[token].handleHint(hint)
}

// GetSequence returns the argument of quorumread.Result.HeldSince for the reads that start from now on.
func (f *FrontEnd) GetSequence() quorumread.Sequence { return f.reader.GetSequence() }

// ReadWithHint blocks the running task for one quorum read. It asks for the hint, and discards it.
func (f *FrontEnd) ReadWithHint(key kv.Key) (result quorumread.Result) {
	f.awaitAll(1, func(_ int, done func()) {
		l := lookup{key: key, handleHint: func([]byte) {}}
		l.complete = func(borrowed *quorumread.Result) {
			result = *borrowed
			result.Value = bytes.Clone(result.Value)
			done()
		}
		if !f.startLookup(l) {
			l.complete(&quorumread.Result{Err: kv.ErrOverloaded})
		}
	})
	return result
}

// ReadLoop has the methods of readclient.ReadLoop that need no socket. It ends with the front end's process.
type ReadLoop struct {
	frontEnd *FrontEnd
	process  *event.Process
	handler  readclient.Handler
	isClosed bool
}

// NewReadLoop returns a loop that reports to handler.
func (f *FrontEnd) NewReadLoop(handler readclient.Handler) *ReadLoop {
	return &ReadLoop{frontEnd: f, process: f.process, handler: handler}
}

// Lock does nothing, because one task or callback runs at a time.
func (*ReadLoop) Lock() {}

// Unlock flushes the handler. The reads are sent later, so that those of several tasks can share a request.
func (l *ReadLoop) Unlock() {
	if l.isClosed {
		return
	}
	l.handler.Flush()
	w := l.frontEnd.world
	l.process.After(w.DrawDuration(w.Network.Conditions.Delay/4), l.frontEnd.flush)
}

// GetSequence is FrontEnd.GetSequence.
func (l *ReadLoop) GetSequence() quorumread.Sequence { return l.frontEnd.GetSequence() }

// Start queues a lookup of key.
func (l *ReadLoop) Start(key kv.Key, token uint64) bool { return l.start(key, token, nil) }

// StartWithHint is Start for a handler that is a readclient.HintHandler.
func (l *ReadLoop) StartWithHint(key kv.Key, token uint64) bool {
	return l.start(key, token, func(hint []byte) {
		if !l.isClosed {
			l.handler.(readclient.HintHandler).HandleHint(token, hint)
		}
	})
}

func (l *ReadLoop) start(key kv.Key, token uint64, handleHint func([]byte)) bool {
	complete := func(result *quorumread.Result) {
		if !l.isClosed {
			l.handler.Complete(token, result)
			l.ScheduleFlush(0)
		}
	}
	return !l.isClosed && !l.process.IsKilled() && l.frontEnd.startLookup(lookup{key, complete, handleHint})
}

// ScheduleFlush makes the loop flush the handler after delay.
func (l *ReadLoop) ScheduleFlush(delay time.Duration) { l.process.After(max(delay, 0), l.Unlock) }

// Close abandons the unfinished lookups.
func (l *ReadLoop) Close() { l.isClosed = true }

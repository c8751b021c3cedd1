package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxArbitratedPause bounds the time for which writes cost a round trip to the arbiter after the client has crashed.
const maxArbitratedPause = 10 * time.Second

// arbitratedPause finds where the log of a shard ends at one instant, and makes no write wait for another shard. The instant is the
// end of a period at one server, the arbiter. A client pauses every shard, ends the period, and then resumes them.
//
// The leader holds each new write while it asks the arbiter. If the period still lasts, the write began before the instant, and
// goes on. Otherwise the instant has passed, and the pause ends at the last entry. Every entry up to there is thus of a write
// that began before the instant or has kv.Write.SkipsArbiter, and every later entry is appended after it.
//
// Nothing of this is replicated, and the timeouts affect only liveness. The entry of the kv.WriteResume proves that no other leader
// has appended anything.
type arbitratedPause struct {
	// token is 0 before the first pause of the term, and after a write has passed without the arbiter's answer.
	token   kv.Index
	arbiter kv.Arbiter
	// isActive is cleared at the end of the pause, which sets lastIndex.
	isActive  bool
	lastIndex kv.Index
	// timeout limits the wait of one write, and endsAt the whole pause.
	timeout, endsAt time.Duration
	// held lists the waiting writes, which follow passedCount others.
	held        []*write
	passedCount int
	// The last query covered queriedCount writes, and was sent at queriedAt.
	queriedCount int
	queriedAt    time.Duration
}

// arbiterQuery asks whether a period still lasts, and returns with IsCurrent as the answer.
type arbiterQuery struct {
	_      struct{} `cbor:",toarray"`
	Period kv.Index
	Pause  kv.Index
	// WriteCount writes of that pause had arrived when the query was sent.
	WriteCount int
	IsCurrent  bool
}

// arbiterState is a server's role as an arbiter. A token that has been replaced never returns.
type arbiterState struct {
	token kv.Index
	// lastRequest has replaced the previous token.
	lastRequest kv.RequestID
}

// advanceArbiter acknowledges a kv.WriteAdvanceArbiter without a log entry.
func (p *writePipeline) advanceArbiter(w *write) {
	arbiter := &p.env.arbiter
	// A process that is resumed from a memory snapshot draws the same nonces again, but gets other request IDs.
	nextToken := kv.Index(p.env.newNonce() ^ binary.LittleEndian.Uint64(w.ID[8:])>>2)
	if arbiter.token == 0 {
		arbiter.token = nextToken
	} else if w.Write.ExpectedVersion == arbiter.token {
		*arbiter = arbiterState{token: nextToken, lastRequest: w.ID}
	}
	w.result = Result{Outcome: kv.VersionMismatch, Version: arbiter.token, Output: binary.AppendUvarint(nil, uint64(p.env.options.Server))}
	if w.ID == arbiter.lastRequest {
		w.result.Outcome = kv.Applied
	}
	p.respond(w, Acknowledged)
}

// startArbitratedPause acknowledges a kv.WritePause without a log entry. It is idempotent, so that a resend does not undo the
// end of its pause.
func (p *writePipeline) startArbitratedPause(w *write) {
	if p.maybeRefuseLate(w) {
		return
	}
	timeout, arbiter := w.Write.ParsePause()
	if p.arbitrated.token == 0 || p.arbitrated.arbiter != arbiter {
		p.endArbitratedPause()
		p.arbitrated = arbitratedPause{
			token: kv.Index(p.env.newNonce()), arbiter: arbiter, isActive: true, timeout: timeout, endsAt: p.env.now + maxArbitratedPause,
		}
	}
	w.result = Result{Outcome: kv.Applied, Version: p.arbitrated.token}
	p.respond(w, Acknowledged)
}

// enqueue takes an accepted write.
func (p *writePipeline) enqueue(w *write) {
	if p.arbitrated.isActive && w.Write.Kind != kv.WriteResume && !w.Write.SkipsArbiter {
		p.arbitrated.held = append(p.arbitrated.held, w)
	} else {
		p.queue = append(p.queue, w)
	}
}

// resume returns the result that the entry of a kv.WriteResume gets.
func (p *writePipeline) resume(token kv.Index) Result {
	if token == 0 || token != p.arbitrated.token {
		return Result{Outcome: kv.VersionMismatch}
	}
	p.endArbitratedPause()
	return Result{Outcome: kv.Applied, Version: p.arbitrated.lastIndex}
}

func (p *writePipeline) endArbitratedPause() {
	if a := &p.arbitrated; a.isActive {
		p.queue = append(p.queue, a.held...)
		a.isActive, a.lastIndex, a.held = false, p.store.log.getLastIndex(), nil
	}
}

// queryArbiter asks about the writes that have arrived since the last query, and repeats that after a tick.
func (p *writePipeline) queryArbiter() {
	a, now := &p.arbitrated, p.env.now
	if len(a.held) == 0 {
		return
	}
	query := &arbiterQuery{Period: a.arbiter.Token, Pause: a.token, WriteCount: a.passedCount + len(a.held)}
	switch {
	case now-a.held[0].arrivedAt >= a.timeout || now >= a.endsAt:
		p.endArbitratedPause()
		a.token = 0
	case a.arbiter.Server == p.env.options.Server:
		p.handleArbiterReply(p.env.arbiter.answerQuery(query))
	case query.WriteCount > a.queriedCount || now-a.queriedAt >= p.env.tuning.getTick():
		a.queriedCount, a.queriedAt = query.WriteCount, now
		p.env.send(a.arbiter.Server, message{Shard: p.store.shard, ArbiterQuery: query})
	}
}

func (s *arbiterState) answerQuery(query *arbiterQuery) *arbiterQuery {
	reply := *query
	reply.IsCurrent = query.Period == s.token
	return &reply
}

func (p *writePipeline) handleArbiterReply(reply *arbiterQuery) {
	a := &p.arbitrated
	if reply.Pause != a.token {
		return
	}
	if !reply.IsCurrent {
		p.endArbitratedPause()
		return
	}
	if count := min(reply.WriteCount-a.passedCount, len(a.held)); count > 0 {
		p.queue = append(p.queue, a.held[:count]...)
		a.held, a.passedCount = slices.Delete(a.held, 0, count), a.passedCount+count
	}
}

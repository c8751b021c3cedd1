package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxArbitratedPause bounds the time for which the leader asks the arbiter after the client has crashed.
	maxArbitratedPause = 10 * time.Second
	// maxPauseCount lets the resumption of one pause arrive after several later pauses.
	maxPauseCount = 8
	// minQueryInterval separates the queries of a pause while one is unanswered, so that their rate does not follow that of the writes.
	// Slow writes hide a longer wait, so queriesPerLatency of them in the time of one write suffice.
	minQueryInterval  = 20 * time.Millisecond
	queriesPerLatency = 5
	// maxTransferDeferral is the age of a pause from which a leadership transfer no longer waits for its resumption.
	maxTransferDeferral = time.Second
)

// arbitratedPause finds where the log of a shard ends at one instant, and makes no write wait for another shard. The instant is the
// end of a period at one server, the arbiter. A client pauses every shard, ends the period, and then resumes them.
//
// The leader asks the arbiter about each new entry while it replicates that entry, and holds back the commit until the answer. If
// the period still lasts, the entry was appended before the instant. Otherwise the instant has passed, and the pause ends before
// that entry. Every entry up to there is thus of a write that began before the instant or has kv.Write.SkipsArbiter, and every
// later entry commits after it.
//
// Nothing of this is replicated, and the timeouts affect only liveness. The entry of the kv.WriteResume proves that no other leader
// has appended anything.
type arbitratedPause struct {
	token   kv.Index
	arbiter kv.Arbiter
	// hasEnded is set together with lastIndex. isResumed says that the log has the kv.WriteResume.
	hasEnded, isResumed bool
	lastIndex           kv.Index
	// timeout limits the time from blockedAt on. That, unless 0, is when a follower first acknowledged held[0]. A leader whose own links
	// or processors are slow thus fails no pause.
	timeout, blockedAt, startedAt time.Duration
	// held lists the entries that wait for the arbiter, in order.
	held []kv.Index
	// The last query covered the entries up to queriedIndex, and was sent at queriedAt.
	queriedIndex kv.Index
	queriedAt    time.Duration
}

// pauseSet holds the latest pauses of one term, oldest first. They are independent of each other.
type pauseSet struct {
	pauses []*arbitratedPause
	// delayed holds the MsgAppResp messages that would commit a held entry.
	delayed []*raftpb.Message
	// refusesUntil is the end of the wait for a leadership transfer, in which no pause starts.
	refusesUntil time.Duration
}

// arbiterQuery asks whether a period still lasts, and returns with IsCurrent as the answer.
type arbiterQuery struct {
	_      struct{} `cbor:",toarray"`
	Period kv.Index
	Pause  kv.Index
	// LastIndex was appended when the query was sent. A leader of kv.Format3 counts writes instead.
	LastIndex kv.Index
	IsCurrent bool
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
// end of its pause. Before and during a leadership transfer it drops w, whose sender then finds the next leader.
func (p *writePipeline) startArbitratedPause(w *write) {
	if p.maybeRefuseLate(w) {
		return
	}
	s := &p.arbitrated
	timeout, arbiter := w.Write.ParsePause()
	position := slices.IndexFunc(s.pauses, func(pause *arbitratedPause) bool { return pause.arbiter == arbiter })
	if position < 0 {
		if p.env.now < s.refusesUntil {
			return
		}
		if len(s.pauses) == maxPauseCount {
			s.pauses = slices.Delete(s.pauses, 0, 1)
		}
		position = len(s.pauses)
		s.pauses = append(s.pauses, &arbitratedPause{token: kv.Index(p.env.newNonce()), arbiter: arbiter, timeout: timeout, startedAt: p.env.now})
	}
	w.result = Result{Outcome: kv.Applied, Version: s.pauses[position].token}
	p.respond(w, Acknowledged)
}

// findPause returns nil if a held entry of the pause has timed out, or if another leader or too many later pauses have followed it.
func (s *pauseSet) findPause(token kv.Index) *arbitratedPause {
	for _, pause := range s.pauses {
		if pause.token == token {
			return pause
		}
	}
	return nil
}

// resume returns the result that the entry of a kv.WriteResume gets.
func (p *writePipeline) resume(token kv.Index) Result {
	pause := p.arbitrated.findPause(token)
	if pause == nil {
		return Result{Outcome: kv.VersionMismatch}
	}
	p.endArbitratedPause(pause)
	return Result{Outcome: kv.Applied, Version: pause.lastIndex}
}

func (p *writePipeline) endArbitratedPause(pause *arbitratedPause) {
	if pause.hasEnded {
		return
	}
	if pause.hasEnded, pause.lastIndex = true, p.store.log.getLastIndex(); len(pause.held) > 0 {
		pause.lastIndex, pause.held = pause.held[0]-1, nil
	}
}

// holdEntries takes the writes that were just given an entry after lastIndex.
func (p *writePipeline) holdEntries(lastIndex kv.Index) {
	first := len(p.logged)
	for first > 0 && p.logged[first-1].index > lastIndex {
		first--
	}
	for _, pause := range p.arbitrated.pauses {
		for _, w := range p.logged[first:] {
			if w.Write.Kind == kv.WriteResume {
				pause.isResumed = pause.isResumed || w.Write.ExpectedVersion == pause.token
			} else if !pause.hasEnded && !w.Write.SkipsArbiter {
				pause.held = append(pause.held, w.index)
			}
		}
	}
}

// queryArbiters asks about the entries since the last query of each pause, repeats that after a tick, and drops the pauses that time out.
func (p *writePipeline) queryArbiters() {
	now := p.env.now
	p.arbitrated.pauses = slices.DeleteFunc(p.arbitrated.pauses, func(pause *arbitratedPause) bool {
		hasTimedOut := len(pause.held) > 0 && pause.blockedAt != 0 && now-pause.blockedAt >= pause.timeout
		return hasTimedOut || now-pause.startedAt >= maxArbitratedPause
	})
	for _, pause := range p.arbitrated.pauses {
		if len(pause.held) == 0 {
			continue
		}
		query := arbiterQuery{Period: pause.arbiter.Token, Pause: pause.token, LastIndex: pause.held[len(pause.held)-1]}
		dueAt := pause.queriedAt + max(minQueryInterval, p.latency/queriesPerLatency)
		if query.LastIndex == pause.queriedIndex {
			dueAt = max(dueAt, pause.queriedAt+p.env.tuning.getTick())
		}
		switch {
		case pause.arbiter.Server == p.env.options.Server:
			p.handleArbiterReply(p.env.arbiter.answerQuery(&query))
		case pause.held[0] > pause.queriedIndex || now >= dueAt:
			pause.queriedIndex, pause.queriedAt = query.LastIndex, now
			p.env.send(pause.arbiter.Server, message{Shard: p.store.shard, ArbiterQuery: new(query)})
		default:
			p.env.hedgeAt = min(p.env.hedgeAt, dueAt)
		}
	}
}

func (s *arbiterState) answerQuery(query *arbiterQuery) *arbiterQuery {
	reply := *query
	reply.IsCurrent = query.Period == s.token
	return &reply
}

func (p *writePipeline) handleArbiterReply(reply *arbiterQuery) {
	pause := p.arbitrated.findPause(reply.Pause)
	switch {
	case pause == nil:
	case reply.IsCurrent:
		heldCount := len(pause.held)
		if pause.held = slices.DeleteFunc(pause.held, func(index kv.Index) bool { return index <= reply.LastIndex }); len(pause.held) < heldCount {
			pause.blockedAt = 0
		}
	default:
		p.endArbitratedPause(pause)
	}
}

// tryDelay keeps the successful MsgAppResp m if it covers a held entry. That merely delays a message, as the network may.
func (p *writePipeline) tryDelay(m *raftpb.Message) (isHeld bool) {
	s := &p.arbitrated
	for _, pause := range s.pauses {
		if len(pause.held) > 0 && pause.held[0] <= kv.Index(m.GetIndex()) {
			if isHeld = true; RaftID(m.GetFrom()) != p.store.ID {
				pause.blockedAt = cmp.Or(pause.blockedAt, p.env.now)
			}
		}
	}
	if isHeld {
		s.delayed = append(s.delayed, m)
	}
	return isHeld
}

// advancePauses queries the arbiters, and passes the delayed messages to Raft again.
func (r *replica) advancePauses() {
	writes := &r.leader.writes
	writes.queryArbiters()
	delayed := writes.arbitrated.delayed
	writes.arbitrated.delayed = nil
	for _, m := range delayed {
		r.step(m)
	}
}

// tryDeferTransfer reports whether a leadership transfer would fail a pause. The caller asks again within interval.
func (s *pauseSet) tryDeferTransfer(now, interval time.Duration) bool {
	s.refusesUntil = now + interval
	return slices.ContainsFunc(s.pauses, func(pause *arbitratedPause) bool {
		return !pause.isResumed && now-pause.startedAt < maxTransferDeferral
	})
}

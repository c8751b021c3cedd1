package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// pause is a period in which a leader proposes no entry. A client that pauses several shards, and resumes
// them only after all have answered, learns where each log ended at one instant.
//
// From kv.Format3 on, clients use an arbitratedPause instead.
//
// A pause is not replicated, and its timeout affects only liveness. The proof is the entry of the
// kv.WriteResume: it is Applied only if the same leader has appended nothing since it returned the token.
type pause struct {
	// token is 0 before the first pause of the term.
	token kv.Index
	// lastIndex is the end of the log when the token was drawn.
	lastIndex kv.Index
	endsAt    time.Duration
}

func (p *writePipeline) isPaused() bool { return p.env.now < p.pause.endsAt }

func (p *writePipeline) isLogUnchanged() bool {
	return p.pause.token != 0 && p.pause.lastIndex == p.store.log.getLastIndex()
}

// startPause acknowledges a kv.WritePause without a log entry.
func (p *writePipeline) startPause(w *write) {
	if p.maybeRefuseLate(w) {
		return
	}
	timeout, arbiter := w.Write.ParsePause()
	if arbiter.Server != 0 {
		p.startArbitratedPause(w, timeout, arbiter)
		return
	}
	if !p.isLogUnchanged() {
		p.pause = pause{token: kv.Index(p.env.newNonce()), lastIndex: p.store.log.getLastIndex()}
	}
	if !p.isPaused() {
		p.pause.endsAt = p.env.now + timeout
	}
	w.result = Result{Outcome: kv.Applied, Version: p.pause.token}
	p.respond(w, Acknowledged)
}

// endPause returns the result that the entry of a kv.WriteResume gets.
func (p *writePipeline) endPause(token kv.Index) Result {
	if token != 0 && token == p.arbitrated.token {
		p.endArbitratedPause()
		return Result{Outcome: kv.Applied, Version: p.arbitrated.lastIndex}
	}
	if token != p.pause.token || !p.isLogUnchanged() {
		return Result{Outcome: kv.VersionMismatch}
	}
	p.pause.endsAt = 0
	return Result{Outcome: kv.Applied, Version: p.pause.lastIndex}
}

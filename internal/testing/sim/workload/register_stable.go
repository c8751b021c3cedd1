package workload

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// Instant is one moment, both in the events of a front end and in the history.
type Instant struct {
	sequence quorumread.Sequence
	interval history.Interval
}

// TakeInstant returns the present moment at f.
func (r *Registers) TakeInstant(f *world.FrontEnd) Instant {
	return Instant{f.GetSequence(), history.Interval{Call: r.world.NextSequence(), Return: r.world.NextSequence()}}
}

// ReadSince reads key, and reports whether the result claims to have held since start. The history then gets the
// same result as a read at start, so its check covers the claim.
func (r *Registers) ReadSince(f *world.FrontEnd, key kv.Key, start Instant) (hasHeld bool) {
	operation := &history.Operation{Kind: history.Read, Interval: history.Interval{Call: r.world.NextSequence()}}
	result := f.ReadWithHint(key)
	if result.Err != nil {
		r.world.Counts["failed reads"]++
		return false
	}
	operation.Observed, operation.Version = parseValue(key.RemoveHint(result.Value)), result.Version
	r.record(key, operation)
	r.complete(f, key, operation)
	if !result.HeldSince(start.sequence) {
		return false
	}
	earlier := *operation
	earlier.Interval = start.interval
	r.record(key, &earlier)
	if result.Value == nil {
		r.world.Counts["stable absences"]++
	} else {
		r.world.Counts["stable values"]++
	}
	return true
}

// readAfterPause leaves time for writes between the instant and the read, as the later reads of a slow lookup do.
func (r *Registers) readAfterPause(f *world.FrontEnd, key kv.Key) {
	w, start := r.world, r.TakeInstant(f)
	w.GetTask().Sleep(w.DrawDuration(w.DrawDuration(w.Config.Tuning.ElectionTimeout)))
	r.ReadSince(f, key, start)
}

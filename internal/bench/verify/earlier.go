package verify

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/bench/registry"
)

// Outcome is what a generator knows of one change that it has sent. A later run uses it to tell an update that
// took effect late from a stale read, and to find an acknowledged update that was lost between the runs.
type Outcome struct {
	// Index identifies the name.
	Index uint32         `json:"index"`
	Stamp registry.Stamp `json:"stamp"`
	// CurrentAt is when the update, or the last lookup that returned it, was sent.
	CurrentAt time.Time `json:"current_at"`
	// VisibleAt is when it was first acknowledged or returned; zero if its outcome is unknown or it was rejected.
	VisibleAt  time.Time `json:"visible_at,omitzero"`
	IsRejected bool      `json:"rejected,omitzero"`
}

// Save returns the outcomes of this run, which began at start, and those that Restore has added.
func (h *History) Save(start time.Time) (outcomes []Outcome) {
	for i := range h.partitions {
		p := &h.partitions[i]
		p.mutex.Lock()
		for index, name := range p.names {
			for _, v := range name.values {
				if !v.isSaved || index >= registry.FirstCreatedIndex {
					continue
				}
				outcome := Outcome{Index: index, Stamp: v.stamp, CurrentAt: start.Add(v.lastStart), IsRejected: v.rejected}
				if v.firstEnd != never {
					outcome.VisibleAt = start.Add(v.firstEnd)
				}
				outcomes = append(outcomes, outcome)
			}
		}
		p.mutex.Unlock()
	}
	slices.SortFunc(outcomes, func(a, b Outcome) int { return cmp.Or(a.CurrentAt.Compare(b.CurrentAt), cmp.Compare(a.Index, b.Index)) })
	return outcomes
}

// Restore adds the outcomes of runs that ended before start. Their names must exist in the zone.
func (h *History) Restore(start time.Time, outcomes []Outcome) {
	for _, outcome := range outcomes {
		v := &value{
			stamp: outcome.Stamp, firstEnd: never, lastStart: outcome.CurrentAt.Sub(start),
			rejected: outcome.IsRejected, isEarlier: true, isSaved: true,
		}
		if !outcome.VisibleAt.IsZero() {
			v.firstEnd = outcome.VisibleAt.Sub(start)
		}
		name, mutex := h.lockName(outcome.Index)
		name.insertValue(v)
		mutex.Unlock()
	}
}

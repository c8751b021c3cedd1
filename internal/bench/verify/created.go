package verify

import (
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// A name that a run creates gets at most two updates, with these values of Stamp.Sequence.
const (
	creationSequence = 1
	deletionSequence = 2
)

// IsDeletion reports whether the change removes a name that this run has created.
func (c Change) IsDeletion() bool {
	return c.Index >= registry.FirstCreatedIndex && c.value.stamp.Sequence == deletionSequence
}

// checkAbsence is CheckLookup for NXDOMAIN at a name that this run creates. That is right before the creation, and after the deletion.
func (h *History) checkAbsence(index uint32, lookup Interval) error {
	name, mutex := h.lockName(index)
	creation, err := h.findValue(name, index, registry.Stamp{Run: h.writer.Run, Sequence: creationSequence})
	wasCreated := err == nil && creation.firstEnd < lookup.Start
	mutex.Unlock()
	if !wasCreated {
		return nil
	}
	return h.CheckLookup(index, registry.Stamp{Run: h.writer.Run, Sequence: deletionSequence}, dnswire.Version{}, lookup)
}

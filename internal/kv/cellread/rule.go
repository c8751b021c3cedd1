// Package cellread holds the rule by which the members of a cell answer a read. It has no timers, no routing and no I/O.
//
// A write commits only after three members of every active generation hold its invalidation, and any three members include
// one of those. So if three members have nothing pending for a key, and hold one version, no later version had committed when the
// first of them replied. A cell holds only stable versions, so that version needs no write-back.
package cellread

import "github.com/stripedns/stripedns/internal/kv"

// Round collects the replies to one read. The caller adds only replies that it requested after every lookup that shares the
// read had arrived. The zero value has none.
type Round struct {
	// current holds the slots whose reply is not pending.
	current kv.SlotSet
	// versions holds the version of each slot in current, which is 0 for an absent key.
	versions   [kv.GroupSize]kv.Index
	hasPending bool
}

// AddReply records the reply of the member in slot to a read of generation. It returns false, and ignores the reply, if that is
// of another generation, or is not one that a cell holds.
func (r *Round) AddReply(generation kv.Generation, slot kv.Slot, reply *kv.Reply) bool {
	isValid := reply.Kind == kv.Fragment && reply.Version != 0 || reply.Kind == kv.Absent && reply.Version == 0
	if !isValid || reply.Epoch != generation {
		return false
	}
	if reply.IsPending {
		r.hasPending = true
		return true
	}
	r.current |= kv.MakeSlotSet(slot)
	r.versions[slot] = reply.Version
	return true
}

// HasPending reports whether a member holds an invalidation of the key.
func (r *Round) HasPending() bool { return r.hasPending }

// HasDisagreement reports whether members that have nothing pending hold different versions, as they do while a value arrives.
func (r *Round) HasDisagreement() bool {
	slots, _ := r.FindAgreement()
	return slots != r.current
}

// FindAgreement returns the largest set of members that have nothing pending and hold one version, and the number
// of further such members that the read needs. If that is 0, their version is the result.
func (r *Round) FindAgreement() (slots kv.SlotSet, missingCount int) {
	for remaining := r.current; remaining != 0; {
		version, agreeing := r.versions[remaining.First()], kv.SlotSet(0)
		for slot := range remaining.All {
			if r.versions[slot] == version {
				agreeing |= kv.MakeSlotSet(slot)
			}
		}
		if remaining &^= agreeing; agreeing.Count() > slots.Count() {
			slots = agreeing
		}
	}
	return slots, max(kv.Quorum-slots.Count(), 0)
}

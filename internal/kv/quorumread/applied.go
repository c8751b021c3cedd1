package quorumread

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A member that has applied a version needs no write-back of it. Across sites, the replies of one read differ mostly because
// the near members were asked before the far ones. The near members' replies to later reads have arrived meanwhile, and
// show that they have caught up, which saves a second wide-area round trip.

// recordApplied notes the applied index in a usable response to r, and completes the other write-backs that it makes needless.
func (q *Reader) recordApplied(r *read, slot kv.Slot, response *Response) {
	route := r.route
	if response.Applied <= route.applied[slot] || response.Epoch != route.group.Epoch {
		return
	}
	route.applied[slot] = response.Applied
	route.writeBacks = slices.DeleteFunc(route.writeBacks, func(other *read) bool {
		if other.route != route || other.phase != phaseWritingBack {
			return true
		}
		isComplete := other != r && (other.counted|other.getSlotsWithNewest()).Count() >= kv.Quorum
		if isComplete {
			q.completeWithNewest(other)
		}
		return isComplete
	})
}

// getSlotsWithNewest returns the members that are known to have applied the newest reply of r.
func (r *read) getSlotsWithNewest() (slots kv.SlotSet) {
	for slot, applied := range r.route.applied {
		if applied >= r.replies[r.newest].Version {
			slots |= kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	return slots
}

// startWriteBack sends the newest reply of r, which is verified, to as many members as a quorum lacks.
func (q *Reader) startWriteBack(r *read, holders kv.SlotSet) {
	if holders |= r.getSlotsWithNewest(); holders.Count() >= kv.Quorum {
		q.completeWithNewest(r)
		return
	}
	if route := r.route; route.applied != [kv.GroupSize]kv.Index{} && !slices.Contains(route.writeBacks, r) {
		route.writeBacks = append(route.writeBacks, r)
	}
	q.startRound(r, round{phase: phaseWritingBack, counted: holders})
}

// Package coreread holds the rules by which the members of a home group answer a read. It has no timers, no routing and no I/O.
//
// An update is acknowledged once three members have applied it, so any three replies include one that has it. If they hold one
// version, that is the result. Otherwise the reply with the highest AsOf wins, and is written back until three members hold it, so
// that no later read returns an older version.
//
// The caller passes only replies that IsOfEpoch accepts, and that it requested after every lookup that shares the read had arrived.
package coreread

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// Action says how a read continues.
type Action uint8

// The actions.
const (
	// Done ends the read with the Decision's Value.
	Done Action = iota
	// WriteBack ends the read with the Decision's Value once a quorum holds the reply of Newest.
	WriteBack
	// ReadAgain discards the replies, because a new read will find them in agreement.
	ReadAgain
	// AskAll waits for further members, because the replies contradict each other or their checksum.
	AskAll
)

// Decision is the outcome of the rules.
type Decision struct {
	Action Action
	// Value is verified. It is nil, and Version is 0, if the key does not exist. It aliases the replies or the Decoder.
	Value   []byte
	Version kv.Index
	// Holders replied with the version of the result.
	Holders kv.SlotSet
	// Newest is set for WriteBack.
	Newest kv.Slot
	// Damaged members replied with data that fails its checksum. Unless the read is Done, their replies no longer count.
	Damaged kv.SlotSet
	// UsesParity says that Value was decoded with a parity fragment.
	UsesParity bool
}

// Replies holds the reply of each member, indexed by slot.
type Replies [kv.GroupSize]kv.Reply

// IsOfEpoch reports whether reply counts toward a quorum of the group of epoch. One of a newer epoch is treated as lost, so
// all counted ones are from members of the highest epoch.
func IsOfEpoch(reply *kv.Reply, epoch kv.Epoch) bool { return reply.Epoch <= epoch }

// Decide applies the rules to the replies of the counted members, which are at least a quorum. mayReadAgain is false once the
// read has started again, or has had the action AskAll.
func (r *Replies) Decide(key kv.Key, counted kv.SlotSet, mayReadAgain bool, decoder *Decoder) Decision {
	if counted.Count() < kv.Quorum || counted&^kv.AllSlots != 0 {
		panic(fmt.Sprintf("decide the read of key %v: counted slots %05b are no quorum", key, counted))
	}
	decision := r.applyRules(key, counted, mayReadAgain, decoder)
	r.assertDecision(key, counted, &decision)
	return decision
}

func (r *Replies) applyRules(key kv.Key, counted kv.SlotSet, mayReadAgain bool, decoder *Decoder) Decision {
	for slot := range counted.All {
		if agreeing := r.getSlotsWithVersion(counted, r[slot].Version); agreeing.Count() >= kv.Quorum {
			return decoder.Decode(key, r, agreeing)
		}
	}
	newestSlot := r.findNewest(counted)
	switch newest := &r[newestSlot]; {
	case isComplete(&newest.Record):
		if decision, isIntact := r.openNewest(key, counted, newestSlot); isIntact {
			return decision
		}
		// The reply is treated as lost.
		decision, damaged := Decision{Action: AskAll}, kv.MakeSlotSet(newestSlot)
		if counted &^= damaged; counted.Count() >= kv.Quorum {
			decision = r.applyRules(key, counted, mayReadAgain, decoder)
		}
		decision.Damaged |= damaged
		return decision
	case newest.Kind == kv.Absent && r.getValueSlots(counted) == 0:
		return Decision{Action: Done}
	case mayReadAgain:
		// A fragment, or the absence of a key that another member still had, shows that all members
		// have applied that change by now. If they still disagree, one has lost a record.
		return Decision{Action: ReadAgain}
	}
	return Decision{Action: AskAll}
}

// assertDecision panics if decision breaks an invariant. No content of the replies can cause that.
func (r *Replies) assertDecision(key kv.Key, counted kv.SlotSet, decision *Decision) {
	isValid := (decision.Holders|decision.Damaged)&^counted == 0 && (decision.Value != nil || decision.Version == 0)
	switch decision.Action {
	case Done:
		isValid = isValid && (decision.Holders.Count() >= kv.Quorum || decision.Value == nil && r.getValueSlots(counted&^decision.Damaged) == 0)
	case WriteBack:
		isValid = isValid && decision.Holders.Contains(decision.Newest) && isComplete(&r[decision.Newest].Record)
	case ReadAgain, AskAll:
		isValid = isValid && decision.Value == nil
	}
	if !isValid {
		panic(fmt.Sprintf("decide the read of key %v: action %d with holders %05b does not follow from slots %05b",
			key, decision.Action, decision.Holders, counted))
	}
}

func (r *Replies) openNewest(key kv.Key, counted kv.SlotSet, slot kv.Slot) (decision Decision, isIntact bool) {
	decision = Decision{Action: WriteBack, Newest: slot, Holders: r.getSlotsWithVersion(counted, r[slot].Version)}
	if r[slot].Kind == kv.Tombstone {
		return decision, true
	}
	value, err := erasure.Open(key, r[slot].Version, r[slot].Data)
	decision.Value, decision.Version = value, r[slot].Version
	return decision, err == nil
}

// isComplete reports whether record describes its version without other members' help.
func isComplete(record *kv.Record) bool {
	return record.Kind == kv.Full || record.Kind == kv.Tombstone
}

func (r *Replies) getSlotsWithVersion(counted kv.SlotSet, version kv.Index) (agreeing kv.SlotSet) {
	for slot := range counted.All {
		if r[slot].Version == version {
			agreeing |= kv.MakeSlotSet(slot)
		}
	}
	return agreeing
}

func (r *Replies) getValueSlots(counted kv.SlotSet) (slots kv.SlotSet) {
	for slot := range counted.All {
		if r[slot].HasValue() {
			slots |= kv.MakeSlotSet(slot)
		}
	}
	return slots
}

// findNewest returns the reply with the highest AsOf and, on a tie, a complete one.
func (r *Replies) findNewest(counted kv.SlotSet) kv.Slot {
	newest := counted.First()
	for slot := range counted.All {
		asOf, newestAsOf := r[slot].AsOf, r[newest].AsOf
		if asOf > newestAsOf || asOf == newestAsOf && isComplete(&r[slot].Record) {
			newest = slot
		}
	}
	return newest
}

// FindMismatches returns the counted members whose reply lag does not explain: they have applied the version of the
// holders, and hold a version that the holders have applied too.
func (r *Replies) FindMismatches(counted, holders kv.SlotSet) (mismatched kv.SlotSet) {
	if holders == 0 {
		return 0
	}
	agreed := &r[holders.First()]
	for slot := range (counted &^ holders).All {
		reply := &r[slot]
		isExplained := reply.AsOf < agreed.Version || reply.Version > agreed.AsOf && isComplete(&reply.Record)
		if !isExplained && (reply.HasValue() || agreed.HasValue()) {
			mismatched |= kv.MakeSlotSet(slot)
		}
	}
	return mismatched
}

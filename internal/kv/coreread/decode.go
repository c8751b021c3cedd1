package coreread

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// Decoder turns replies of one version into their value. It keeps its buffer, so that intact replies cost no allocation.
type Decoder struct{ sealed []byte }

// Decode returns Done with the version that the agreeing members hold, or AskAll if no subset of their replies passes the checksum.
// They are at least a quorum.
func (d *Decoder) Decode(key kv.Key, replies *Replies, agreeing kv.SlotSet) Decision {
	decision, valueSlots := Decision{Action: Done, Holders: agreeing}, replies.getValueSlots(agreeing)
	if (agreeing &^ valueSlots).Count() >= kv.Quorum {
		return decision
	}
	version := replies[agreeing.First()].Version
	// More than a quorum is mostly asked after a failed checksum, and recoverValue also finds the damaged member.
	isIntact := agreeing.Count() == kv.Quorum && d.decodeIntact(key, replies, valueSlots, version, &decision)
	if !isIntact && !recoverValue(key, replies, valueSlots, version, &decision) {
		return Decision{Action: AskAll}
	}
	if decision.Value != nil {
		decision.Version = version
	}
	return decision
}

func (d *Decoder) decodeIntact(key kv.Key, replies *Replies, slots kv.SlotSet, version kv.Index, decision *Decision) bool {
	var fragments [kv.GroupSize][]byte
	var err error
	for slot := range slots.All {
		reply := &replies[slot]
		if reply.Kind == kv.Full {
			decision.Value, err = erasure.Open(key, version, reply.Data)
			return err == nil
		}
		fragments[key.FragmentIndex(slot)] = reply.Data
	}
	sealed, err := erasure.Decode(d.sealed[:0], &fragments)
	if err != nil {
		return false
	}
	d.sealed = sealed
	decision.UsesParity = slices.ContainsFunc(fragments[:kv.DataFragments], func(fragment []byte) bool { return len(fragment) == 0 })
	decision.Value, err = erasure.Open(key, version, sealed)
	return err == nil
}

// recoverValue tries every subset of the replies.
func recoverValue(key kv.Key, replies *Replies, slots kv.SlotSet, version kv.Index, decision *Decision) bool {
	var records [kv.GroupSize]kv.Record
	for slot := range slots.All {
		records[slot] = replies[slot].Record
	}
	sealed, damagedSlots, err := erasure.Recover(key, version, records)
	if err != nil {
		return false
	}
	for _, slot := range damagedSlots {
		decision.Damaged |= kv.MakeSlotSet(slot)
	}
	decision.Value, err = erasure.Open(key, version, sealed)
	return err == nil
}

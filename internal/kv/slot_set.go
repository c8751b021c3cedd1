package kv

import "math/bits"

// SlotSet is a bit mask of slots.
type SlotSet uint8

// AllSlots holds every slot of a group.
const AllSlots SlotSet = 1<<GroupSize - 1

// MakeSlotSet returns the set of one slot.
func MakeSlotSet(slot Slot) SlotSet { return 1 << slot }

// Contains reports whether slot is in s.
func (s SlotSet) Contains(slot Slot) bool { return s>>slot&1 != 0 }

// Count returns the number of slots.
func (s SlotSet) Count() int { return bits.OnesCount8(uint8(s)) }

// First returns the lowest slot of s, which is not empty.
func (s SlotSet) First() Slot { return Slot(bits.TrailingZeros8(uint8(s))) }

// FindNext returns the first slot of s, which is not empty, from start upward and around the group.
func (s SlotSet) FindNext(start Slot) Slot {
	if above := s &^ (MakeSlotSet(start) - 1); above != 0 {
		s = above
	}
	return s.First()
}

// FindPrevious returns the first slot of s, which is not empty, from below start downward and around the group.
func (s SlotSet) FindPrevious(start Slot) Slot {
	if below := s & (MakeSlotSet(start) - 1); below != 0 {
		s = below
	}
	return Slot(bits.Len8(uint8(s)) - 1)
}

// All iterates over the slots in ascending order.
func (s SlotSet) All(yield func(Slot) bool) {
	for s != 0 && yield(s.First()) {
		s &= s - 1
	}
}

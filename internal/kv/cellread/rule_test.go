package cellread

import (
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
)

// Each member is silent, pending, of another generation, or current with no value or one of two versions.
func TestEveryCombinationOfReplies(t *testing.T) {
	const generation = 3
	current := kv.View{Epoch: generation}
	choices := []*kv.Reply{
		nil,
		{View: current, Record: kv.Record{Kind: kv.Fragment, Version: 1}, IsPending: true},
		{View: kv.View{Epoch: generation - 1}, Record: kv.Record{Kind: kv.Fragment, Version: 1}},
		{View: current, Record: kv.Record{Kind: kv.Full, Version: 1}},
		{View: current},
		{View: current, Record: kv.Record{Kind: kv.Fragment, Version: 1}},
		{View: current, Record: kv.Record{Kind: kv.Fragment, Version: 2}},
	}
	const firstCurrentChoice, combinationCount = 4, 7 * 7 * 7 * 7 * 7
	for combination := range combinationCount {
		var round Round
		var slotsByChoice [7]kv.SlotSet
		var counts [7]int
		for slot, remaining := kv.Slot(0), combination; slot < kv.GroupSize; slot, remaining = slot+1, remaining/len(choices) {
			choice := remaining % len(choices)
			slotsByChoice[choice] |= 1 << slot
			counts[choice]++
			if choices[choice] != nil {
				round.AddReply(generation, slot, choices[choice])
			}
		}
		best := firstCurrentChoice
		for choice := firstCurrentChoice; choice < len(choices); choice++ {
			if counts[choice] > counts[best] {
				best = choice
			}
		}
		slots, missingCount := round.FindAgreement()
		if missingCount != max(kv.Quorum-counts[best], 0) || missingCount == 0 && slots != slotsByChoice[best] || round.HasPending() != (counts[1] > 0) {
			t.Fatalf("slots by choice %05b: agreement = %05b, missing count = %d, pending = %v", slotsByChoice, slots, missingCount, round.HasPending())
		}
	}
}

package coreread

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

var testKey = new(kv.HashSecret).MakeKey(1, []byte("name"))

func makeValue(version kv.Index) []byte { return bytes.Repeat([]byte{byte(version)}, 40) }

type memberState struct {
	kind          kv.Kind
	version, asOf kv.Index
	isDamaged     bool
}

func makeReplies(states []memberState) (replies Replies, counted kv.SlotSet) {
	for slot, state := range states {
		reply := &replies[slot]
		reply.Kind, reply.Version, reply.AsOf = state.kind, state.version, state.asOf
		if reply.HasValue() {
			reply.Data = erasure.Seal(testKey, state.version, makeValue(state.version))
		}
		if state.kind == kv.Fragment {
			reply.Data = erasure.AppendFragment(nil, reply.Data, testKey.FragmentIndex(kv.Slot(slot)))
		}
		if state.isDamaged && reply.HasValue() {
			reply.Data[1] ^= 1 << slot
		}
		counted |= kv.MakeSlotSet(kv.Slot(slot))
	}
	return replies, counted
}

func TestDecide(t *testing.T) {
	old, absent := memberState{kind: kv.Fragment, version: 5, asOf: 5}, memberState{asOf: 9}
	damaged, newer := memberState{kv.Fragment, 5, 5, true}, memberState{kind: kv.Full, version: 6, asOf: 6}
	for name, test := range map[string]struct {
		states   []memberState
		expected Decision
	}{
		"one version":          {[]memberState{old, old, old}, Decision{Action: Done, Version: 5, Holders: 0b111}},
		"absent":               {[]memberState{absent, absent, absent}, Decision{Action: Done, Holders: 0b111}},
		"newer copy":           {[]memberState{old, newer, old}, Decision{Action: WriteBack, Version: 6, Holders: 0b10, Newest: 1}},
		"newer tombstone":      {[]memberState{old, old, {kv.Tombstone, 6, 6, false}}, Decision{Action: WriteBack, Holders: 0b100, Newest: 2}},
		"dropped tombstone":    {[]memberState{absent, {kv.Tombstone, 6, 6, false}, absent}, Decision{Action: Done}},
		"newer fragment":       {[]memberState{old, old, {kv.Fragment, 6, 7, false}}, Decision{Action: ReadAgain}},
		"damaged fragment":     {[]memberState{old, old, damaged}, Decision{Action: AskAll}},
		"four with one damage": {[]memberState{old, old, damaged, old}, Decision{Action: Done, Version: 5, Holders: 0b1111, Damaged: 0b100}},
		"damaged newest copy":  {[]memberState{{kv.Full, 6, 6, true}, old, old}, Decision{Action: AskAll, Damaged: 0b1}},
	} {
		replies, counted := makeReplies(test.states)
		actual := replies.Decide(testKey, counted, true, &Decoder{})
		if test.expected.UsesParity = actual.UsesParity; test.expected.Version != 0 {
			test.expected.Value = makeValue(test.expected.Version)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

// The replies come from the network, so even impossible ones must pass the assertions of Decide.
func TestArbitraryRepliesGiveOnlyVerifiedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		states := make([]memberState, kv.Quorum+random.IntN(kv.ParityFragments+1))
		for slot := range states {
			states[slot] = memberState{kv.Kind(random.IntN(4)), kv.Index(random.IntN(3)), kv.Index(random.IntN(4)), random.IntN(5) == 0}
		}
		replies, counted := makeReplies(states)
		decision := replies.Decide(testKey, counted, random.IntN(2) == 0, &Decoder{})
		if decision.Value != nil && !bytes.Equal(decision.Value, makeValue(decision.Version)) {
			t.Fatalf("states %+v give %+v", states, decision)
		}
	}
}

func TestDecideNeedsAQuorum(t *testing.T) {
	require.Panics(t, func() { new(Replies).Decide(testKey, 0b11, true, &Decoder{}) })
}

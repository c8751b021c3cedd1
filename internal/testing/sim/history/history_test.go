package history

import (
	"errors"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
)

func makeInterval(call, end int64) Interval { return Interval{Call: call, Return: end} }

func TestCheckRegister(t *testing.T) {
	first := &Operation{Interval: makeInterval(1, 2), Kind: Swap, New: 1, Version: 10}
	unknown := &Operation{Interval: makeInterval(3, 0), Kind: Swap, New: 2}
	for name, test := range map[string]struct {
		operations     []*Operation
		isLinearizable bool
	}{
		"read of the last write":       {[]*Operation{{Interval: makeInterval(3, 4), Kind: Read, Observed: 1, Version: 10}}, true},
		"stale read":                   {[]*Operation{{Interval: makeInterval(3, 4), Kind: Read}}, false},
		"value that was never written": {[]*Operation{{Interval: makeInterval(3, 4), Kind: Read, Observed: 9, Version: 11}}, false},
		"two versions of one value":    {[]*Operation{{Interval: makeInterval(3, 4), Kind: Read, Observed: 1, Version: 11}}, false},
		"version that goes back":       {[]*Operation{{Interval: makeInterval(3, 4), Kind: Swap, Observed: 1, New: 2, Version: 9}}, false},
		"write that is applied twice":  {[]*Operation{{Interval: makeInterval(3, 4), Kind: Swap, Observed: 2, New: 2, Version: 12}}, false},
		"wrong rejection":              {[]*Operation{{Interval: makeInterval(3, 4), Kind: CompareAndSwap, Observed: 1, New: 2, IsRejected: true, Version: 10}}, false},
		"lost update": {[]*Operation{
			{Interval: makeInterval(3, 6), Kind: Swap, Observed: 1, New: 2, Version: 11}, {Interval: makeInterval(4, 5), Kind: Swap, Observed: 1, New: 3, Version: 12},
		}, false},
		"unknown write that is applied late": {[]*Operation{
			unknown, {Interval: makeInterval(4, 5), Kind: Read, Observed: 1, Version: 10}, {Interval: makeInterval(6, 7), Kind: Read, Observed: 2, Version: 11},
		}, true},
		"unknown write that is seen and then lost": {[]*Operation{
			unknown, {Interval: makeInterval(4, 5), Kind: Read, Observed: 2, Version: 11}, {Interval: makeInterval(6, 7), Kind: Read, Observed: 1, Version: 10},
		}, false},
		"unknown deletion that is seen before its call": {[]*Operation{
			{Interval: makeInterval(3, 4), Kind: Read}, {Interval: makeInterval(5, 0), Kind: Swap},
		}, false},
		"unknown deletion that is recorded after a later one": {[]*Operation{
			{Interval: makeInterval(6, 0), Kind: Swap}, {Interval: makeInterval(3, 0), Kind: Swap}, {Interval: makeInterval(4, 5), Kind: Read},
		}, true},
		"unknown write that only causes a rejection": {[]*Operation{
			unknown, {Interval: makeInterval(4, 5), Kind: CompareAndSwap, Observed: 1, New: 3, IsRejected: true, Version: 11},
		}, true},
	} {
		if err := CheckRegister(append([]*Operation{first}, test.operations...)); (err == nil) != test.isLinearizable {
			t.Errorf("%s: error = %v, expected linearizable = %t", name, err, test.isLinearizable)
		}
	}
}

// Each write observes an absent value, so each but the first needs one of the unknown deletions.
func TestCheckRegisterDecidesManyUnknownDeletions(t *testing.T) {
	const deletionCount = 40
	for writeCount, expected := range map[int]error{1: nil, deletionCount + 1: nil, deletionCount + 2: ErrNotLinearizable} {
		var operations []*Operation
		for call := int64(deletionCount); call > 0; call-- {
			operations = append(operations, &Operation{Interval: makeInterval(call, 0), Kind: Swap})
		}
		for index := 1; index <= writeCount; index++ {
			call := int64(deletionCount + 2*index)
			operations = append(operations, &Operation{Interval: makeInterval(call, call+1), Kind: Swap, New: ValueID(index), Version: kv.Index(index)})
		}
		if err := CheckRegister(operations); !errors.Is(err, expected) {
			t.Errorf("%d writes: error = %v, expected %v", writeCount, err, expected)
		}
	}
}

func TestCheckZones(t *testing.T) {
	imported := ZoneOperation{Interval: makeInterval(1, 2), Kind: Replace, Content: ZoneContent{0: 1, 1: 2, Wildcard: 3, SOA: 4}}
	transaction := ZoneOperation{
		Interval: makeInterval(3, 20),
		Kind:     Update,
		Position: -1,
		Content:  ZoneContent{5, 6},
		Changed:  [PositionCount]bool{true, true},
	}
	lookup := func(call int64, zone, position int, observed ValueID) ZoneOperation {
		return ZoneOperation{Interval: makeInterval(call, call+1), Kind: Lookup, Zone: zone, Position: position, Observed: observed}
	}
	export := func(content ZoneContent) []ZoneOperation {
		content[Wildcard], content[SOA] = 3, 4
		return []ZoneOperation{transaction, {Interval: makeInterval(4, 9), Kind: Export, Content: content}}
	}
	earlier := ZoneOperation{
		Interval: makeInterval(5, 6),
		Kind:     Update,
		Position: -1,
		Content:  ZoneContent{0: 5},
		Changed:  [PositionCount]bool{0: true},
	}
	later := ZoneOperation{
		Interval: makeInterval(7, 8),
		Kind:     Update,
		Position: -1,
		Content:  ZoneContent{1: 6},
		Changed:  [PositionCount]bool{1: true},
	}
	for name, test := range map[string]struct {
		operations     []ZoneOperation
		isLinearizable bool
	}{
		"atomic transaction":                  {[]ZoneOperation{transaction, lookup(4, ParentZone, 0, 1), lookup(6, ParentZone, 1, 6)}, true},
		"half-applied transaction":            {[]ZoneOperation{transaction, lookup(4, ParentZone, 0, 5), lookup(6, ParentZone, 1, 2)}, false},
		"parent's wildcard without the child": {[]ZoneOperation{lookup(4, ChildZone, 0, 3)}, true},
		"missed wildcard":                     {[]ZoneOperation{lookup(4, ParentZone, 2, 0)}, false},
		"export after a transaction":          {export(ZoneContent{5, 6}), true},
		"export of half a transaction":        {export(ZoneContent{5, 2}), false},
		"export of the earlier update":        {append(export(ZoneContent{5, 2})[1:], earlier, later), true},
		"export of only the later update":     {append(export(ZoneContent{1, 6})[1:], earlier, later), false},
	} {
		if err := CheckZones(append([]ZoneOperation{imported}, test.operations...)); (err == nil) != test.isLinearizable {
			t.Errorf("%s: error = %v, expected linearizable = %t", name, err, test.isLinearizable)
		}
	}
}

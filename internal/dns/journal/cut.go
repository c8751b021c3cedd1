package journal

import (
	"cmp"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Cut is a set of events: those before a position of each shard, except for some that are held back.
type Cut struct {
	// Ends holds, by shard ID minus 1, the position after the last event of the set.
	Ends []uint64 `cbor:"1,keyasint"`
	// Held is sorted by shard and number.
	Held []HeldRecord `cbor:"2,keyasint,omitempty"`
}

// HeldRecord names the events of one record that are not in a Cut.
type HeldRecord struct {
	_      struct{} `cbor:",toarray"`
	Shard  kv.ShardID
	Number uint64
	// Events has a bit for each index in the record.
	Events uint64
}

// Extend returns the union of c and published. held, which is sorted by CompareEvents, has the other events that were read.
func (c *Cut) Extend(published, held []Event) Cut {
	cut := Cut{Ends: slices.Clone(c.Ends)}
	for index := range published {
		event := &published[index]
		cut.Ends[event.Shard-1] = max(cut.Ends[event.Shard-1], event.Position+1)
	}
	for index := range held {
		event := &held[index]
		if event.Position >= cut.Ends[event.Shard-1] {
			continue
		}
		number := event.Position / recordCapacity
		if last := len(cut.Held) - 1; last < 0 || cut.Held[last].Shard != event.Shard || cut.Held[last].Number != number {
			cut.Held = append(cut.Held, HeldRecord{Shard: event.Shard, Number: number})
		}
		cut.Held[len(cut.Held)-1].Events |= 1 << (event.Position % recordCapacity)
	}
	return cut
}

// CompareEvents orders events by shard, and then as their journal does.
func CompareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Position, b.Position))
}

// Includes reports whether event is in the set.
func (c *Cut) Includes(event *Event) bool {
	if event.Position >= c.Ends[event.Shard-1] {
		return false
	}
	index, isFound := slices.BinarySearchFunc(c.Held, event, func(record HeldRecord, event *Event) int {
		return cmp.Or(cmp.Compare(record.Shard, event.Shard), cmp.Compare(record.Number, event.Position/recordCapacity))
	})
	return !isFound || c.Held[index].Events&(1<<(event.Position%recordCapacity)) == 0
}

// GetStarts returns, by shard ID minus 1, a position before which all events are in the set.
func (c *Cut) GetStarts() []uint64 {
	starts := slices.Clone(c.Ends)
	for _, record := range c.Held {
		starts[record.Shard-1] = min(starts[record.Shard-1], record.Number*recordCapacity)
	}
	return starts
}

// unit is what must be published wholly or not at all: a transaction, or a change outside one.
type unit struct {
	zone kv.ZoneID
	// instant is the first that the commit is known to precede.
	instant Instant
	// missingCount is the number of changes that are not read yet. It is negative until the commit is read. If no
	// journal has the commit, the unit is complete once isFinished is set.
	missingCount int
	isFinished   bool
}

// UnitID identifies the events that are published together.
type UnitID struct {
	zone        kv.ZoneID
	transaction kv.RequestID
	shard       kv.ShardID
	position    uint64
}

// GetUnitID returns the ID that e shares with the other events of its transaction, if it has one.
func (e *Event) GetUnitID() UnitID {
	if e.Transaction == (kv.RequestID{}) {
		return UnitID{zone: e.Key.Zone(), shard: e.Shard, position: e.Position}
	}
	return UnitID{zone: e.Key.Zone(), transaction: e.Transaction}
}

func (u *unit) isComplete() bool { return u.isFinished || u.missingCount == 0 }

// Select divides events, which are sorted by CompareEvents and were read by a pass over every shard,
// into those that can be published and those that must wait.
//
//  1. A transaction waits until all its changes have been read.
//  2. A unit waits until it has an Instant, and while rule 1 holds a transaction of its zone whose Instant
//     is not later. That transaction may have been acknowledged before the unit began.
//
// Rule 2 also keeps the order of the changes of one key, because the later unit commits after the change of the earlier one.
func Select(events []Event) (published, held []Event) {
	units := groupUnits(events)
	horizons := map[kv.ZoneID]Instant{}
	for _, current := range units {
		if !current.isComplete() {
			horizons[current.zone] = min(current.instant, cmp.Or(horizons[current.zone], noInstant))
		}
	}
	isHeld, heldCount := make([]bool, len(events)), 0
	for index := range events {
		if units[index].instant >= cmp.Or(horizons[units[index].zone], noInstant) {
			isHeld[index], heldCount = true, heldCount+1
		}
	}
	if heldCount == len(events) {
		return nil, events
	}
	published, held = make([]Event, 0, len(events)-heldCount), slices.Grow(held, heldCount)
	for index := range events {
		if isHeld[index] {
			held = append(held, events[index])
		} else {
			published = append(published, events[index])
		}
	}
	return published, held
}

// AreComplete reports whether events, which are sorted by CompareEvents, have every change of each transaction among them.
func AreComplete(events []Event) bool {
	return !slices.ContainsFunc(groupUnits(events), func(current *unit) bool { return !current.isComplete() })
}

type transactionID struct {
	zone        kv.ZoneID
	transaction kv.RequestID
}

// groupUnits returns the unit of each event.
func groupUnits(events []Event) []*unit {
	units, storage, byID := make([]*unit, len(events)), make([]unit, len(events)), make(map[transactionID]*unit, len(events)/4)
	for index := range events {
		event := &events[index]
		id, instant := transactionID{event.Key.Zone(), event.Transaction}, cmp.Or(event.Instant, noInstant)
		if storage[index] = (unit{zone: id.zone, instant: instant}); event.Transaction == (kv.RequestID{}) {
			units[index], storage[index].isFinished = &storage[index], true
			continue
		}
		current := byID[id]
		if current == nil {
			current = &storage[index]
			byID[id] = current
		}
		units[index] = current
		current.instant, current.isFinished = min(current.instant, instant), current.isFinished || event.IsFinished
		if event.Kind == Commit {
			current.missingCount += int(event.ChangeCount)
		} else {
			current.missingCount--
		}
	}
	return units
}

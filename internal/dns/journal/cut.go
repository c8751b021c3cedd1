package journal

import (
	"cmp"
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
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
	// instant is the first that the commit is known to precede. In kv.Format2 it is that of the last lock.
	instant Instant
	// missingCount is the number of changes that are not read yet. It is negative until the commit is read.
	missingCount int
	isFinished   bool
	// locks is nil except in a transaction of kv.Format2.
	locks *format2Locks
}

// format2Locks follows a transaction that has no Commit event. It is complete when each of its locks has a release. All its locks
// precede its first change, so a pass that began after one of its changes was read has seen them all.
type format2Locks struct {
	// openCount counts the locks without a release in shard, and hasOpenLock covers the earlier shards.
	shard       kv.ShardID
	openCount   int
	hasOpenLock bool
	// isSettled says that a change was read before the last pass.
	hasChanges, isSettled bool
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

func (e *Event) isInFormat2Transaction() bool {
	return e.Transaction != kv.RequestID{} && !transaction.JournalsCommit(e.Transaction)
}

func (u *unit) isComplete() bool {
	if l := u.locks; l != nil {
		return !l.hasOpenLock && l.openCount == 0 && (l.isSettled || !l.hasChanges)
	}
	return u.isFinished || u.missingCount == 0
}

// Select divides events, which are sorted by CompareEvents and were read by a pass over every shard,
// into those that can be published and those that must wait. previousEnds is the result of the pass
// before that one.
//
//  1. A transaction waits until all its changes have been read.
//  2. A unit waits until it has an Instant, and while rule 1 holds a transaction of its zone whose Instant
//     is not later. That transaction may have been acknowledged before the unit began.
//
// Rule 2 also keeps the order of the changes of one key, because the later unit commits after the change of the earlier one.
//
// isUncommitted is the result of a ReadUncommitted that began after the pass. Those transactions commit after every unit that
// is complete in events, so they wait without holding another.
func Select(events []Event, previousEnds []uint64, isUncommitted map[kv.RequestID]bool) (published, held []Event) {
	units := groupUnits(events, previousEnds)
	horizons := map[kv.ZoneID]Instant{}
	for index, current := range units {
		if isUncommitted[events[index].Transaction] {
			current.instant = noInstant
		}
		if !current.isComplete() {
			horizons[current.zone] = min(current.instant, cmp.Or(horizons[current.zone], noInstant))
		}
	}
	for index, event := range events {
		if units[index].instant >= cmp.Or(horizons[event.Key.Zone()], noInstant) {
			held = append(held, event)
		} else {
			published = append(published, event)
		}
	}
	return published, held
}

// ReadUncommitted returns some transactions of kv.Format2 among events, which are sorted by CompareEvents, that had not committed
// before the call. Their journals do not show that, so it reads the status record of each that has an open lock and no change.
func (j Journals) ReadUncommitted(ctx context.Context, events []Event) (map[kv.RequestID]bool, error) {
	if !slices.ContainsFunc(events, func(event Event) bool { return event.Kind == Lock }) {
		return nil, nil
	}
	var ids []kv.RequestID
	isListed := map[*unit]bool{}
	for index, current := range groupUnits(events, nil) {
		if current.locks != nil && !current.locks.hasChanges && !current.isComplete() && !isListed[current] && len(ids) < readBatchSize {
			ids, isListed[current] = append(ids, events[index].Transaction), true
		}
	}
	return transaction.ReadUncommitted(ctx, j.Store, ids)
}

// AreComplete reports whether events, which are sorted by CompareEvents, have every change of each transaction among them.
func AreComplete(events []Event) bool {
	return !slices.ContainsFunc(groupUnits(events, nil), func(current *unit) bool { return !current.isComplete() })
}

// groupUnits returns the unit of each event. Without previousEnds, no transaction of kv.Format2 is settled.
func groupUnits(events []Event, previousEnds []uint64) []*unit {
	units, byID := make([]*unit, len(events)), map[UnitID]*unit{}
	for index := range events {
		event := &events[index]
		id, instant := event.GetUnitID(), cmp.Or(event.Instant, noInstant)
		if event.Transaction == (kv.RequestID{}) {
			units[index] = &unit{zone: id.zone, instant: instant, isFinished: true}
			continue
		}
		current := byID[id]
		if current == nil {
			current = &unit{zone: id.zone, instant: instant}
			if byID[id] = current; event.isInFormat2Transaction() {
				current.locks = &format2Locks{}
			}
		}
		if units[index] = current; current.locks != nil {
			if current.locks.addEvent(event, previousEnds); event.Kind == Lock {
				current.instant = max(current.instant, instant)
			}
			continue
		}
		current.instant, current.isFinished = min(current.instant, instant), current.isFinished || event.IsFinished
		if event.Kind == Commit {
			current.missingCount += int(event.ChangeCount)
		} else {
			current.missingCount--
		}
	}
	return units
}

func (l *format2Locks) addEvent(event *Event, previousEnds []uint64) {
	if l.shard != event.Shard {
		l.shard, l.openCount, l.hasOpenLock = event.Shard, 0, l.hasOpenLock || l.openCount > 0
	}
	switch event.Kind {
	case Lock:
		l.openCount++
	case Release:
		// The lock may precede the start of the journal.
		l.openCount = max(l.openCount-1, 0)
	default:
		l.hasChanges, l.isSettled = true, l.isSettled || previousEnds != nil && event.Position < previousEnds[event.Shard-1]
	}
}

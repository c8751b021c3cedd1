package journal

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// eventMemorySize is about the size of an Event. The chunks of a stored round depend on it, so it is part of the disk format.
const eventMemorySize = 128

// abridgedWeightDivisor is the ratio of the default Journals.MaxBytes to the default Journals.MaxMemory.
const abridgedWeightDivisor = 4

// GetMemorySize returns about the bytes that e occupies. A share of the absent values counts too, because a successor may have to read them.
func (e *Event) GetMemorySize() int {
	return eventMemorySize + len(e.Old) + len(e.New) + (int(e.abstract.OldSize)+int(e.abstract.NewSize))/abridgedWeightDivisor
}

// GetAbridgedMemorySize returns the GetMemorySize that e has once it is abridged.
func (e *Event) GetAbridgedMemorySize() int {
	return eventMemorySize + e.GetValuesSize()/abridgedWeightDivisor
}

// GetValuesSize returns the bytes of Old and New, also if e is abridged.
func (e *Event) GetValuesSize() int {
	return len(e.Old) + len(e.New) + int(e.abstract.OldSize) + int(e.abstract.NewSize)
}

// IsSummary reports whether e is a result of summarize. It then has no values, and can stand for earlier events of its shard and zone.
func IsSummary(e Event) bool { return e.summarizedSize > 0 }

// GetBacklogSize returns what e counts toward Journals.MaxBytes.
func (e *Event) GetBacklogSize() int {
	return max(e.summarizedSize, eventOverhead+e.GetValuesSize())
}

// summarize keeps only what Select needs of events, which are in the order of each journal: the events of incomplete transactions,
// and the last other event of each shard and zone. No omitted event can get a later Instant than that one. So if Select publishes
// every summary, it would have published the omitted events too, and Cut.Extend includes them.
func summarize(events []Event) (summaries []Event) {
	indexes := map[UnitID]int{}
	for index, current := range groupUnits(events) {
		event := events[index]
		event.Old, event.New, event.abstract, event.summarizedSize = nil, nil, Abstract{}, event.GetBacklogSize()
		if current.missingCount == 0 {
			event.Transaction = kv.RequestID{}
			id := UnitID{zone: current.zone, shard: event.Shard}
			if previous, isFound := indexes[id]; isFound {
				event.summarizedSize += summaries[previous].summarizedSize
				summaries[previous] = event
				continue
			}
			indexes[id] = len(summaries)
		}
		summaries = append(summaries, event)
	}
	slices.SortFunc(summaries, CompareEvents)
	return summaries
}

package cellfeed

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

const (
	// entryOverhead is about the size of a bufferedEntry.
	entryOverhead = 96
	// retentionFactor is the multiple of Tuning.BufferBytes up to which a buffer keeps entries that a cell's quorum lacks.
	retentionFactor = 4
)

type bufferedEntry struct {
	position kv.Position
	// groups is active after the entry.
	groups []kv.Group
	// records holds the sealed values, the placeholders and the tombstones of the keys that cells hold.
	records pagemerge.Packed
	// endOffset is the size of all entries since Reset, up to this one.
	endOffset int
	addedAt   time.Duration
}

// Buffer holds the last entries that a member of a home group has applied. The log cannot serve instead, because it is truncated at
// the reduction. Reset must precede the other methods.
type Buffer struct {
	// IsUndecided, unless nil, selects the values that cells get as placeholders. Its argument may have further bytes at its end.
	IsUndecided func(value []byte) bool
	// entries has consecutive indexes. The first only marks the start, and has no records.
	entries []bufferedEntry
}

// Reset drops every entry, so that the buffer starts after position, at which groups are active.
func (b *Buffer) Reset(position kv.Position, groups []kv.Group) {
	clear(b.entries)
	b.entries = append(b.entries[:0], bufferedEntry{position: position, groups: groups})
}

// AddApplied takes the next entry of the log, with the groups that are active after it. It copies records.
func (b *Buffer) AddApplied(now time.Duration, position kv.Position, groups []kv.Group, records []kv.KeyedRecord) {
	if len(groups) == 0 || position.Index != b.getLast()+1 {
		b.Reset(position, groups)
		return
	}
	added := bufferedEntry{position: position, groups: groups, addedAt: now}
	for _, record := range records {
		if !record.Key.IsInCells() {
			continue
		}
		if b.IsUndecided != nil && record.Kind == kv.Full && b.IsUndecided(record.Key.RemoveHint(record.Data)) {
			record.Kind, record.Data = kv.Fragment, nil
		}
		added.records = added.records.Append(record.Key, record.Record)
	}
	added.endOffset = b.getOffset(b.getLast()) + entryOverhead + len(added.records)
	b.entries = append(b.entries, added)
}

// Trim drops the entries that exceed the age or the size of tuning. Those above needed may exceed both, within retentionFactor.
func (b *Buffer) Trim(now time.Duration, needed kv.Index, tuning *Tuning) {
	for len(b.entries) > 1 {
		oldest, size := &b.entries[1], b.getSize(b.getFloor(), b.getLast())
		isExpired := size > tuning.BufferBytes || now-oldest.addedAt > tuning.BufferAge
		if !isExpired || oldest.position.Index > needed && size <= max(retentionFactor*tuning.BufferBytes, retentionFactor*kv.MaxWriteSize) {
			return
		}
		oldest.records, b.entries = nil, b.entries[1:]
	}
}

// getFloor returns the index after which the buffer has every entry.
func (b *Buffer) getFloor() kv.Index { return b.entries[0].position.Index }

func (b *Buffer) getLast() kv.Index { return b.entries[len(b.entries)-1].position.Index }

// getEntry returns the entry at index, or the nearest one.
func (b *Buffer) getEntry(index kv.Index) *bufferedEntry {
	return &b.entries[min(max(index, b.getFloor()), b.getLast())-b.getFloor()]
}

func (b *Buffer) getOffset(index kv.Index) int { return b.getEntry(index).endOffset }

// getSize returns the bytes of the buffered entries above after, up to and including last.
func (b *Buffer) getSize(after, last kv.Index) int { return b.getOffset(last) - b.getOffset(after) }

// getValueSize is getSize without entryOverhead, which is not sent.
func (b *Buffer) getValueSize(after, last kv.Index) int {
	entryCount := int(b.getEntry(last).position.Index) - int(b.getEntry(after).position.Index)
	return b.getSize(after, last) - entryCount*entryOverhead
}

// codeFragments returns the records that the member in slot stores of the entries above after, up to and including last.
func (b *Buffer) codeFragments(slot kv.Slot, after, last kv.Index) pagemerge.Packed {
	fragments := make(pagemerge.Packed, 0, b.getSize(after, last)/2)
	var fragment []byte
	for index := after + 1; index <= last; index++ {
		for record := range b.getEntry(index).records.All {
			if record.Kind == kv.Full {
				fragment = erasure.AppendFragment(fragment[:0], record.Data, record.Key.FragmentIndex(slot))
				record.Kind, record.Data = kv.Fragment, fragment
			}
			fragments = fragments.Append(record.Key, record.Record)
		}
	}
	return fragments
}

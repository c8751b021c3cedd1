package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// The small evaluated writes of one flush share a log entry. Raft then handles one entry for them, and the
// entry stores the journal's counter once. A write that touches a key which another has changed starts the next entry, so
// the changes of one key still get different versions. Only the keys of kv.JournalZone are exempt.

const (
	maxSharingWrites = 64
	// maxSharedSize is the size of values from which an entry takes no further write.
	maxSharedSize = 16 << 10
)

// sharingRequest is a further write in a command.
type sharingRequest struct {
	ID     kv.RequestID
	Result Result
}

// openEntry is the log entry that the leader is building.
type openEntry struct {
	index kv.Index
	// command lacks its Values, and is nil while writes is empty.
	command *command
	writes  []*write
	size    int
	// hasConflict says that the running evaluation has touched a key which writes have changed.
	hasConflict bool
}

func mayShareEntry(w *write) bool {
	return (w.Write.Kind == kv.WriteEvaluate || w.Write.Kind == kv.WriteBatch) && w.Fence == 0 && w.size <= largeWriteSize && w.largeSize == 0
}

// add takes w, whose command is c.
func (e *openEntry) add(w *write, c *command) {
	if e.command == nil {
		e.command = c
	} else {
		e.command.Sharing = append(e.command.Sharing, sharingRequest{c.ID, c.Result})
		e.command.Receipts = append(e.command.Receipts, c.Receipts...)
	}
	for _, change := range w.changes {
		if e.size += maxPackedHeaderSize + len(change.Value); change.Key.Zone() == kv.JournalZone {
			e.removeChange(change.Key)
		}
	}
	e.writes = append(e.writes, w)
}

// removeChange drops an earlier value of key, which neither the log nor the cache may hold under the entry's version.
func (e *openEntry) removeChange(key kv.Key) {
	for _, earlier := range slices.Backward(e.writes) {
		if position := slices.IndexFunc(earlier.changes, func(change kv.Item) bool { return change.Key == key }); position >= 0 {
			e.size -= maxPackedHeaderSize + len(earlier.changes[position].Value)
			earlier.changes = slices.Delete(earlier.changes, position, position+1)
			return
		}
	}
}

func (e *openEntry) isFull() bool {
	return len(e.writes) == maxSharingWrites || e.size >= maxSharedSize
}

// finish appends the entry to entries unless it is empty, and starts the next one. It uses buffer as scratch space.
func (e *openEntry) finish(entries []*raftpb.Entry, makeHint kv.HintMaker, buffer *[]byte) []*raftpb.Entry {
	c := e.command
	if c == nil {
		return entries
	}
	c.Values = pagemerge.Packed(slices.Grow((*buffer)[:0], e.size))
	for _, w := range e.writes {
		for _, item := range w.changes {
			record := kv.Record{Kind: kv.Full, Data: item.Value}
			if len(item.Value) == 0 {
				record.Kind = kv.Tombstone
			} else if item.Key.Zone() != kv.CatalogZone {
				record.Data = kv.AddHint(item.Value, makeHint)
			}
			c.Values = c.Values.Append(item.Key, record)
		}
	}
	clear(e.writes)
	*buffer = c.Values
	*e = openEntry{index: e.index + 1, writes: e.writes[:0]}
	return append(entries, &raftpb.Entry{Data: c.encode()})
}

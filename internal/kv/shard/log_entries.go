package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// logEntries is the part of a log that is in RAM, as the methods of raft.Storage that read entries. Raft asks for the bounds
// and a recent term several times for each message. Unlike raft.MemoryStorage, this answers without reading an entry, which
// is a cache miss on a server with many shards.
type logEntries struct {
	// entries follows the entry at start. Raft keeps slices of it, so no element is ever overwritten.
	entries []*raftpb.Entry
	start   logPosition
	// termStart is a position from which all entries have the same term.
	termStart logPosition
	// byteCount is the size of the entries' data.
	byteCount int
}

// clear drops every entry, so that the log starts after index.
func (l *logEntries) clear(index kv.Index, term uint64) {
	*l = logEntries{start: logPosition{term, index}, termStart: logPosition{term, index}}
}

// appendEntries replaces the entries from the first index of added on. That index is at most 1 above the last.
func (l *logEntries) appendEntries(added []*raftpb.Entry) {
	for _, entry := range added {
		position := logPosition{entry.GetTerm(), kv.Index(entry.GetIndex())}
		keptCount := int(position.Index - l.start.Index - 1)
		if keptCount != len(l.entries) || position.Term != l.termStart.Term {
			l.byteCount -= getDataSize(l.entries[keptCount:])
			l.entries, l.termStart = slices.Clip(l.entries[:keptCount]), position
		}
		l.entries = append(l.entries, entry)
		l.byteCount += len(entry.GetData())
	}
}

// dropEntries drops the entries up to last.
func (l *logEntries) dropEntries(last kv.Index) {
	start, count := logPosition{l.getTerm(last), last}, last-l.start.Index
	l.byteCount -= getDataSize(l.entries[:count])
	l.entries, l.start = slices.Clone(l.entries[count:]), start
}

func getDataSize(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

func (l *logEntries) getEntries(first, last kv.Index) []*raftpb.Entry {
	if first > last {
		return nil
	}
	return slices.Clip(slices.Clip(l.entries)[first-l.start.Index-1 : last-l.start.Index])
}

func (l *logEntries) getLastIndex() kv.Index { return l.start.Index + kv.Index(len(l.entries)) }

func (l *logEntries) getTerm(index kv.Index) uint64 {
	term, err := l.Term(uint64(index))
	requireNoError(err)
	return term
}

// FirstIndex implements raft.Storage.
func (l *logEntries) FirstIndex() (uint64, error) { return uint64(l.start.Index) + 1, nil }

// LastIndex implements raft.Storage.
func (l *logEntries) LastIndex() (uint64, error) { return uint64(l.getLastIndex()), nil }

// Term implements raft.Storage.
func (l *logEntries) Term(raftIndex uint64) (uint64, error) {
	switch index := kv.Index(raftIndex); {
	case index < l.start.Index:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	case index >= l.termStart.Index:
		return l.termStart.Term, nil
	case index == l.start.Index:
		return l.start.Term, nil
	default:
		return l.entries[index-l.start.Index-1].GetTerm(), nil
	}
}

// Entries implements raft.Storage. The first entry may exceed maxSize.
func (l *logEntries) Entries(first, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if kv.Index(first) <= l.start.Index {
		return nil, raft.ErrCompacted
	}
	entries, size := l.getEntries(kv.Index(first), kv.Index(end-1)), uint64(0)
	for count, entry := range entries {
		if size += uint64(minEntrySize + len(entry.GetData())); size > maxSize && count > 0 {
			return slices.Clip(entries[:count]), nil
		}
	}
	return entries, nil
}

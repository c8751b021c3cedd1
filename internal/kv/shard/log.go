package shard

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// raftLog is a replica's retained log, in RAM as on disk.
type raftLog struct {
	logEntries
	disk shardDisk
	// keyIndexes lists, in order, the index of the first entry under each disk key.
	keyIndexes []kv.Index
}

// reset is clear, and deletes every entry from the disk.
func (l *raftLog) reset(index kv.Index, term uint64) {
	l.disk.DeleteRange(makeLogKey(l.disk.shard, 0), makeLogKey(l.disk.shard, math.MaxUint64))
	l.clear(index, term)
	l.keyIndexes = nil
}

// readLog returns the entries of shard after start, and the index of the first entry under each disk key.
// A key holds the entries of one append, which replace those of earlier keys from its index on.
func readLog(reader Reader, shard kv.ShardID, start kv.Index) (entries []*raftpb.Entry, keyIndexes []kv.Index, err error) {
	err = scanEntries(reader, makeLogKey(shard, 0), makeLogKey(shard, math.MaxUint64), func(_, value []byte) (bool, error) {
		appended, err := decodeLogValue(value)
		if err != nil {
			return false, err
		}
		first := appended[0].GetIndex()
		for len(entries) > 0 && entries[len(entries)-1].GetIndex() >= first {
			entries = entries[:len(entries)-1]
		}
		appended = slices.DeleteFunc(appended, func(entry *raftpb.Entry) bool { return kv.Index(entry.GetIndex()) <= start })
		entries, keyIndexes = append(entries, appended...), append(keyIndexes, kv.Index(first))
		return true, nil
	})
	return entries, keyIndexes, err
}

// decodeLogValue returns at least one entry.
func decodeLogValue(value []byte) ([]*raftpb.Entry, error) {
	if !isCompact(value) {
		return decodeLegacyLogValue(value)
	}
	r := compactReader{wire.MakeReader(bytes.Clone(value[1:]))}
	entries := r.readEntries()
	if len(entries) == 0 {
		r.Invalidate()
	}
	return entries, r.finish("log entries")
}

// load reads the entries from disk and returns them.
func (l *raftLog) load(r *replicaState) (entries []*raftpb.Entry, err error) {
	l.clear(r.LogStart, r.LogStartTerm)
	if entries, l.keyIndexes, err = readLog(l.disk, l.disk.shard, r.LogStart); err != nil {
		return nil, err
	}
	if count := kv.Index(len(entries)); r.LogStart+count < r.Commit || (count > 0 && kv.Index(entries[count-1].GetIndex()) != r.LogStart+count) {
		return nil, fmt.Errorf("%w: the log has %d entries after index %d, expected all up to %d", ErrFormat, count, r.LogStart, r.Commit)
	}
	l.appendEntries(entries)
	return entries, nil
}

// store appends entries, replacing any from their first index on.
func (l *raftLog) store(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	d := l.disk
	if first, last := kv.Index(entries[0].GetIndex()), l.getLastIndex(); first <= last {
		d.DeleteRange(makeLogKey(d.shard, first), makeLogKey(d.shard, last+1))
		keptCount, _ := slices.BinarySearch(l.keyIndexes, first)
		l.keyIndexes = l.keyIndexes[:keptCount]
	}
	w, first := compactWriter{append(d.valueBuffer[:0], compactVersion)}, kv.Index(entries[0].GetIndex())
	w.putEntries(entries)
	d.keyBuffer = appendLogKey(d.keyBuffer[:0], d.shard, first)
	d.Set(d.keyBuffer, w.Writer)
	d.valueBuffer, l.keyIndexes = w.Writer, append(l.keyIndexes, first)
	l.appendEntries(entries)
}

// deleteKeys deletes the disk keys that hold no entry after last.
func (l *raftLog) deleteKeys(last kv.Index) {
	count, end := len(l.keyIndexes), last+1
	if last < l.getLastIndex() {
		// The key that holds the entry after last stays.
		count, _ = slices.BinarySearch(l.keyIndexes, last+2)
		count--
		end = l.keyIndexes[count]
	}
	if count > 0 {
		l.disk.DeleteRange(makeLogKey(l.disk.shard, l.keyIndexes[0]), makeLogKey(l.disk.shard, end))
		l.keyIndexes = l.keyIndexes[count:]
	}
}

// chooseTruncation returns the last entry to drop, or start for none: those up to expired if they are
// worth it, and further applied ones while the log is too large.
func (l *raftLog) chooseTruncation(start, expired, applied kv.Index, tuning *Tuning) kv.Index {
	last := start
	if expired >= last+kv.Index(tuning.MinLogEntries) || (expired == applied && l.byteCount > tuning.MaxLogBytes/64) {
		last = expired
	}
	if l.byteCount > tuning.MaxLogBytes {
		excess := l.byteCount - tuning.MaxLogBytes/2
		for _, entry := range l.getEntries(start+1, applied) {
			if excess -= len(entry.GetData()); excess < 0 {
				break
			}
			last = max(last, kv.Index(entry.GetIndex()))
		}
	}
	return last
}

// truncate drops the entries up to last.
func (l *raftLog) truncate(last kv.Index) {
	l.deleteKeys(last)
	l.dropEntries(last)
}

// requireNoError panics on an error that only a bug in this package can cause.
func requireNoError(err error) {
	if err != nil {
		panic(fmt.Sprintf("shard: broken invariant: %v", err))
	}
}

// raftLogger passes Raft's log lines on at debug level. Its panics stay panics.
type raftLogger struct{ *raft.DefaultLogger }

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}}
}

// Infof implements raft.Logger without formatting the line: the replica logs what matters itself.
func (raftLogger) Infof(string, ...any) {}

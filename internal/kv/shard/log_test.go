package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// mapDisk has the methods of Disk that a raftLog uses, and applies each change at once.
type mapDisk struct {
	Disk
	values map[string]string
}

func (d mapDisk) Set(key, value []byte) { d.values[string(key)] = string(value) }

func (d mapDisk) DeleteRange(lower, upper []byte) {
	maps.DeleteFunc(d.values, func(key, _ string) bool { return string(lower) <= key && key < string(upper) })
}

func (d mapDisk) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(d.values)) {
		if string(lower) <= key && key < string(upper) && !visit([]byte(key), []byte(d.values[key])) {
			break
		}
	}
	return nil
}

func makeEntries(first, last, term uint64) (entries []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(term)})
	}
	return entries
}

// A former leader has uncommitted entries beyond the index of its catch-up. The new leader divides those indexes into other appends.
func TestTruncationAfterResetKeepsLaterEntriesOnDisk(t *testing.T) {
	disk := shardDisk{Disk: mapDisk{values: map[string]string{}}, shard: 1, scratch: &scratch{}}
	log := raftLog{disk: disk}
	for index := uint64(1); index <= 20; index++ {
		log.store(makeEntries(index, index, 1))
	}
	log.reset(10, 2)
	log.store(makeEntries(11, 13, 2))
	log.truncate(11)

	entries, err := (&raftLog{disk: disk}).load(&replicaState{LogStart: 11, LogStartTerm: 2, Commit: 11})
	require.NoError(t, err)
	require.Len(t, entries, 2, "the entries after index 11")
}

// logModel is the expected content of a raftLog.
type logModel struct {
	start   logPosition
	entries []*raftpb.Entry
}

func describeEntries(entries []*raftpb.Entry) (lines []string) {
	for _, entry := range entries {
		lines = append(lines, fmt.Sprintf("index %d term %d data %x", entry.GetIndex(), entry.GetTerm(), entry.GetData()))
	}
	return lines
}

// applyRandomOperation changes log and m alike. term exceeds that of every earlier call.
func (m *logModel) applyRandomOperation(random *rand.Rand, log *raftLog, term uint64) {
	count := len(m.entries)
	switch choice := random.IntN(10); {
	case choice == 0:
		// A catch-up can end before, within or after the log.
		*m = logModel{start: logPosition{term, kv.Index(random.IntN(int(m.start.Index) + count + 3))}}
		log.reset(m.start.Index, term)
	case choice <= 2 && count > 0:
		droppedCount := 1 + random.IntN(count)
		m.start, m.entries = logPosition{m.entries[droppedCount-1].GetTerm(), m.start.Index + kv.Index(droppedCount)}, m.entries[droppedCount:]
		log.truncate(m.start.Index)
	default:
		if choice == 3 {
			count = random.IntN(count + 1) // A new leader replaces a suffix.
		}
		first := uint64(m.start.Index) + uint64(count) + 1
		added := makeEntries(first, first+random.Uint64N(4), term)
		for _, entry := range added {
			entry.Data = fmt.Append(nil, random.Uint32())
		}
		m.entries = slices.Concat(m.entries[:count], added)
		log.store(added)
	}
}

// A restart can follow any operation, so the log is reloaded after each.
func TestLogOnDiskMatchesModelAfterEachOperation(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := shardDisk{Disk: mapDisk{values: map[string]string{}}, shard: 1, scratch: &scratch{}}
		log, model := &raftLog{disk: disk}, logModel{}
		for step := range uint64(100) {
			model.applyRandomOperation(random, log, step+1)
			expected, reloaded := describeEntries(model.entries), &raftLog{disk: disk}
			stored, err := reloaded.load(&replicaState{LogStart: model.start.Index, LogStartTerm: model.start.Term})
			require.NoError(t, err, "seed %d, step %d", seed, step)
			require.Equal(t, expected, describeEntries(stored), "entries on disk, seed %d, step %d", seed, step)
			require.Equal(t, expected, describeEntries(log.entries), "entries in RAM, seed %d, step %d", seed, step)
			if random.IntN(20) == 0 {
				log = reloaded
			}
		}
	}
}

package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestLogEntriesMatchMemoryStorage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	actual, expected, term := &logEntries{}, raft.NewMemoryStorage(), uint64(1)
	for range 5000 {
		retained := actual.getEntries(actual.start.Index+1, actual.getLastIndex())
		retainedCopy := slices.Clone(retained)
		if count := len(actual.entries); count > 0 && random.IntN(8) == 0 {
			last := actual.start.Index + 1 + kv.Index(random.IntN(count))
			actual.dropEntries(last)
			require.NoError(t, expected.Compact(uint64(last)))
		} else {
			first := uint64(actual.getLastIndex()) + 1 - uint64(min(count, random.IntN(2)*random.IntN(4)))
			var added []*raftpb.Entry
			for offset := range 1 + random.Uint64N(3) {
				term += random.Uint64N(4) / 3
				added = append(added, &raftpb.Entry{Index: new(first + offset), Term: new(term), Data: make([]byte, random.IntN(9))})
			}
			actual.appendEntries(added)
			require.NoError(t, expected.Append(added))
		}
		require.True(t, slices.Equal(retainedCopy, retained), "a slice that was returned earlier has changed")
		for index := uint64(max(actual.start.Index, 1) - 1); index <= uint64(actual.getLastIndex())+1; index++ {
			expectedTerm, expectedErr := expected.Term(index)
			actualTerm, actualErr := actual.Term(index)
			require.Equal(t, expectedErr, actualErr, "index %d", index)
			require.Equal(t, expectedTerm, actualTerm, "index %d", index)
		}
		if first, end := uint64(actual.start.Index)+1, uint64(actual.getLastIndex())+1; first < end {
			for _, maxSize := range []uint64{0, math.MaxUint64} {
				expectedEntries, _ := expected.Entries(first, end, maxSize)
				actualEntries, err := actual.Entries(first, end, maxSize)
				require.NoError(t, err)
				require.True(t, slices.Equal(expectedEntries, actualEntries), "entries up to size %d", maxSize)
			}
		}
		require.Equal(t, getDataSize(actual.entries), actual.byteCount)
	}
}

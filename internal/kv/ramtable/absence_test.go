package ramtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestAbsenceDatesOnlyFromChangesThatMayConcernTheKey(t *testing.T) {
	table := NewTables().Create(1)
	key, otherKey, journalKey := kv.FirstKey(1), kv.FirstKey(1).Next(), kv.FirstKey(kv.JournalZone)
	requireAbsentSince := func(expected, applied kv.Index, change func()) {
		t.Helper()
		table.Lock()
		change()
		table.SetView(kv.View{AsOf: applied}, true)
		table.Unlock()
		reply, _ := table.Read(key, nil)
		require.Equal(t, expected, reply.AbsentSince)
	}
	putAndDelete := func(key kv.Key, kind kv.Kind, version kv.Index) func() {
		return func() {
			table.Put(key, kv.Record{Kind: kind, Version: version})
			table.Delete(key)
		}
	}
	requireAbsentSince(10, 10, func() {})
	requireAbsentSince(10, 20, putAndDelete(otherKey, kv.Tombstone, 15))
	requireAbsentSince(10, 30, putAndDelete(journalKey, kv.Tombstone, 25))
	requireAbsentSince(35, 40, putAndDelete(key, kv.Tombstone, 35))
	requireAbsentSince(50, 50, putAndDelete(key, kv.Fragment, 45))
	requireAbsentSince(60, 60, table.SkipEntries)
}

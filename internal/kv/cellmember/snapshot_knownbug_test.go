//go:build knownbugs

package cellmember

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// The cell must keep every key of its snapshot, or else fail the read of the absent key with which /readyz probes the shard.
func TestKnownBugN752InterruptedPartialFillLosesSnapshotKeysAndStaysReady(t *testing.T) {
	const snapshotID, keyCount = kv.StaleFlag | 1, 20_000
	f := newFillFleet(t, 2, 1, keyCount)
	f.makeHome()
	var replicas []*replica
	for _, id := range f.groups[0].Servers {
		// A table copies AllowsStaleRead at its creation.
		tables, r := f.members[id].options.Tables, f.members[id].replicas[0]
		tables.AllowsStaleRead = func(kv.SnapshotID, kv.ZoneID) bool { return true }
		r.table = tables.CreateInCell(r.log.Shard)
		for r.startFill(r.asOf.Index, ""); !r.isExact(); {
			f.step()
		}
		require.True(t, r.table.RecordSnapshot(snapshotID, r.group.Epoch, func() bool { return true }))
		replicas = append(replicas, r)
	}
	keys, probeKey := replicas[0].table.ListKeys(), kv.MakeShardKey(kv.ProbeZone, 1, 1200, 0)
	countUnreadableKeys := func(keys ...kv.Key) (count int) {
		for _, key := range keys {
			replyCount := 0
			for _, r := range replicas {
				if reply, ok := r.table.ReadInCell(key, snapshotID, nil); ok && !reply.IsPending {
					replyCount++
				}
			}
			if replyCount < kv.Quorum {
				count++
			}
		}
		return count
	}
	require.Len(t, keys, keyCount)
	require.Zero(t, countUnreadableKeys(keys...)+countUnreadableKeys(probeKey), "set-up: the snapshot is incomplete")

	// The core updates every key while the cell is disconnected.
	last, value := kv.Position{Term: 1, Index: 400}, bytes.Repeat([]byte{1}, fillValueSize)
	advanceStream := func(r *replica, after kv.Index) {
		require.NoError(t, r.member.Receive(0, cellwire.Append(nil, &cellwire.Values{
			Log: r.log, After: after, Last: last, Floor: after, Active: []kv.Generation{r.group.Epoch},
		})))
		f.flushAt[r.member.options.Server] = f.now
	}
	for slot, id := range f.home.Servers {
		r := f.members[id].replicas[0]
		r.table.Lock()
		for _, key := range keys {
			fragment := erasure.AppendFragment(nil, erasure.Seal(key, last.Index, value), key.FragmentIndex(kv.Slot(slot)))
			r.table.Put(key, kv.Record{Kind: kv.Fragment, Version: last.Index, Data: fragment})
		}
		r.table.Unlock()
		advanceStream(r, r.asOf.Index)
	}

	// The link returns, and delivers messages only until each member has received a tenth of the changes.
	for _, r := range replicas {
		r.member.Counters.FilledValues.Store(0)
		advanceStream(r, last.Index)
	}
	for slices.ContainsFunc(replicas, func(r *replica) bool { return r.member.Counters.FilledValues.Load() < keyCount/10 }) {
		f.step()
	}
	for _, r := range replicas {
		require.True(t, r.isFillPartial(), "set-up: server %d is not in a partial fill", r.member.options.Server)
	}
	unreadableCount, isReady := countUnreadableKeys(keys...), countUnreadableKeys(probeKey) == 0
	require.False(t, isReady && unreadableCount > 0, "%d of %d keys give no stale answer, and the readiness probe succeeds", unreadableCount, keyCount)
}

package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func shortenLog(tuning *shard.Tuning) {
	tuning.MinLogEntries, tuning.Retention = 1, 100*time.Millisecond
}

// truncateLogPast isolates server, and returns when it lacks a write that no log holds any more.
func (c *cluster) truncateLogPast(server *world.Server) {
	c.t.Helper()
	c.isolate(server)
	c.write()
	c.RunFor(3 * time.Second)
}

// C needs a catch-up; A and D fail; the new leader cannot commit its first entry without C.
func TestNewLeaderServesCatchUp(t *testing.T) {
	c := newCluster(t, shortenLog)
	c.truncateLogPast(c.C)
	c.A.Crash()
	c.D.Crash()
	c.connect(c.Servers...)
	c.requireService()
	c.verify()
}

// A late notice starts a second catch-up of C, whose request is lost. The log takes C and the
// striped index past the position of that request, which the leader then ignores on every resend.
func TestResentCatchUpRequestFollowsTheLog(t *testing.T) {
	c := newCluster(t, shortenLog)
	c.truncateLogPast(c.C)
	c.connect(c.Servers...)
	c.await("C to catch up", func() bool { return getStatus(c.C).Applied == getStatus(c.A).Applied })
	c.setLink(c.C, c.A, world.Buffering)
	c.setLink(c.A, c.C, world.Buffering)
	// This includes a heartbeat, whose notice is the late one.
	c.RunFor(4 * roundTrips)
	c.setLink(c.C, c.A, world.Connected)
	c.RunFor(roundTrips)
	c.setLink(c.C, c.A, world.Disconnected)
	c.setLink(c.A, c.C, world.Connected)
	c.RunFor(roundTrips)
	c.setLink(c.C, c.A, world.Connected)
	c.write()
	c.RunFor(400 * time.Millisecond)
	c.truncateLogPast(c.C)
	c.verify()
}

// The leader's full copy is corrupt on disk and in RAM, and C needs it for a catch-up.
func TestCorruptFullCopyDoesNotSpread(t *testing.T) {
	c := newCluster(t, shortenLog)
	c.truncateLogPast(c.C)
	if !c.A.Corrupt(c.key, true) {
		t.Fatal("the disk of A is not synced")
	}
	c.A.Call(func(host *shard.Host) { host.Repair(dataShard, c.key) })
	c.RunFor(roundTrips)
	c.connect(c.Servers...)
	c.await("C to catch up", func() bool { return getStatus(c.C).Applied == getStatus(c.A).Applied })
	record := c.C.GetRecord(c.key)
	_, err := erasure.Open(c.key, record.Version, record.Data)
	c.Fail(err)
	c.verify()
}

// E is replaced and deletes its replica; then a notice arrives from a leader that never answers again.
func TestLateNoticeLeavesNoReplica(t *testing.T) {
	c := newCluster(t)
	c.setLink(c.A, c.E, world.Buffering)
	c.setLink(c.E, c.A, world.Disconnected)
	c.startMove(c.F)
	hasNoReplica := func() bool {
		_, found := c.E.GetStatus(dataShard)
		return !found
	}
	c.await("F to serve", func() bool { return getStatus(c.F).Serving })
	c.E.Call(func(host *shard.Host) { host.Submit(&shard.Request{Shard: dataShard}, func(*shard.Response) {}) })
	c.await("E to delete its replica", hasNoReplica)
	c.RunFor(roundTrips)
	c.A.Crash()
	c.setLink(c.A, c.E, world.Connected)
	c.await("a notice at E", func() bool { return !hasNoReplica() })
	if !c.RunUntil(stepTimeout, hasNoReplica) {
		c.Fail(world.ErrLiveness)
	}
	c.verify()
}

// A repair commits the batch in the middle of the flush whose tick has truncated the log, and the
// server crashes before the next batch.
func TestTruncationIsSavedWithItsState(t *testing.T) {
	c := newCluster(t, shortenLog)
	c.write()
	c.RunFor(roundTrips)
	for c.B.IsUp() {
		c.B.Call(func(host *shard.Host) {
			truncationCount := host.Counters.Truncations.Load()
			c.GetTask().Sleep(3 * roundTrips)
			host.Repair(dataShard, c.key)
			c.B.OnDiskStep = func(step memdisk.Step) error {
				if step == memdisk.BeforeScan && host.Counters.Truncations.Load() > truncationCount {
					c.B.Disk.Crash(c.B.Disk.GetUnsyncedCount())
					c.B.CrashFromTask()
				}
				return nil
			}
		})
		c.RunFor(4 * roundTrips)
		if c.Now() > time.Hour {
			t.Fatal("no repair started in the flush of a truncation")
		}
		c.write()
	}
	c.verify()
}

// The shard has no journal here, whose records would grow with the number of writes.
func TestCatchUpSendsAChangedKeyOnce(t *testing.T) {
	const writeCount, maxBytes = 40, 200
	c := newCluster(t, shortenLog)
	c.isolate(c.C)
	for range writeCount - 1 {
		c.write()
	}
	c.truncateLogPast(c.C)
	c.connect(c.Servers...)
	c.await("C to catch up", func() bool { return getStatus(c.C).Applied == getStatus(c.A).Applied })
	var sentBytes uint64
	c.A.Call(func(host *shard.Host) { sentBytes = host.Counters.CatchUpBytesSent.Load() })
	if c.RunFor(roundTrips); sentBytes == 0 || sentBytes > maxBytes {
		t.Errorf("catch-up sent %d bytes for %d writes of one key, expected 1 to %d", sentBytes, writeCount, maxBytes)
	}
	c.verify()
}

// loadKeys stores keyCount new keys, each by a log entry of its own.
func (c *cluster) loadKeys(keyCount int) {
	c.t.Helper()
	for index := range uint64(keyCount) {
		key := kv.MakeShardKey(2, dataShard, 1, index)
		load := kv.Write{Kind: kv.WriteLoad, Shard: dataShard, CatalogVersion: kv.AnyCatalog, Items: []kv.Item{{Key: key, Value: key[:]}}}
		c.await("a load", c.start(c.writer, func() bool { return c.writer.Write(context.Background(), load)[0].Err == nil }))
	}
}

func TestCatchUpContinuesUnderTheNextLeader(t *testing.T) {
	const keyCount = 40
	c := newCluster(t, shortenLog, func(tuning *shard.Tuning) { tuning.PageBytes = 1 })
	c.isolate(c.C)
	c.loadKeys(keyCount)
	c.truncateLogPast(c.C)
	c.connect(c.Servers...)
	counters := c.C.GetCounters()
	c.await("half of the pages", func() bool { return counters.CatchUpPages.Load() == keyCount/2 })
	c.A.Crash()
	c.await("C to catch up", func() bool { return counters.CatchUps.Load() > 0 })
	if pageCount := counters.CatchUpPages.Load(); pageCount > keyCount+2 {
		t.Fatalf("%s the catch-up took %d pages for %d keys", violationPrefix, pageCount, keyCount)
	}
	c.verify()
}

// Only A applies a second write of the key, so its pages omit the first. The next leader cannot commit that write without C.
func TestInheritedCatchUpNeedsTheStateOfItsEarlierPages(t *testing.T) {
	c := newCluster(t, shortenLog, func(tuning *shard.Tuning) { tuning.PageBytes = 1 })
	c.isolate(c.C)
	c.write()
	c.loadKeys(3)
	c.RunFor(3 * time.Second)
	c.applyOnlyAtLeader(c.registers.NewValueID())
	c.connect(c.A, c.C)
	counters := c.C.GetCounters()
	c.await("the first page", func() bool { return counters.CatchUpPages.Load() > 0 })
	c.A.Crash()
	c.E.Crash()
	c.connect(c.Servers...)
	c.await("C to catch up", func() bool { return counters.CatchUps.Load() > 0 })
	if version, expected := c.C.GetRecord(c.key).Version, min(c.B.GetRecord(c.key).Version, c.D.GetRecord(c.key).Version); version < expected {
		t.Fatalf("%s C has caught up with version %d of the key, expected at least %d", violationPrefix, version, expected)
	}
	c.verify()
}

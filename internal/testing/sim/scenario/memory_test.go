package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func TestMemberWithoutMemoryEndsAnImport(t *testing.T) {
	const loadCount, valueSize = 20, 100_000
	for name, isLeader := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			member := map[bool]*world.Server{false: c.E, true: c.A}[isLeader]
			load := kv.Write{Kind: kv.WriteLoad, Class: kv.ClassImport, Shard: dataShard}
			load.Items = []kv.Item{{Key: kv.MakeShardKey(2, dataShard, 1, 0), Value: make([]byte, valueSize)}}
			runImport := func() (err error) {
				c.await("the end of the import", c.start(c.writer, func() bool {
					for count := 0; count < loadCount && err == nil; count++ {
						err = c.writer.Write(t.Context(), load)[0].Err
					}
					return true
				}))
				return err
			}
			member.LacksMemory = true
			if err := runImport(); !errors.Is(err, kv.ErrDiskFull) {
				t.Fatalf("%s error %v, expected a refusal", violationPrefix, err)
			}
			c.write()
			member.LacksMemory = false
			c.RunFor(3 * time.Second)
			if err := runImport(); err != nil {
				t.Fatalf("%s error %v, expected none", violationPrefix, err)
			}
		})
	}
}

// storeLargeValue writes 100 kB, or deletes the key if it exists.
func (c *cluster) storeLargeValue(suffix uint64, version kv.Index) (result kv.WriteResult) {
	write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.MakeShardKey(2, dataShard, 1, suffix), ExpectedVersion: version}
	if version == 0 {
		write.Data = make([]byte, 100_000)
	}
	c.await("a large write", c.start(c.writer, func() bool { result = c.writer.Write(c.t.Context(), write)[0]; return true }))
	return result
}

func TestMoveEndsWhenTheReceiverRunsOutOfMemory(t *testing.T) {
	const valueCount = 30
	c := newCluster(t, limitPagesToOneRecord)
	for suffix := range uint64(valueCount) {
		c.storeLargeValue(suffix, 0)
	}
	c.AwaitConvergence()
	c.startMove(c.F)
	c.await("F to store a record", func() bool { return getStatus(c.F).RecordCount > 0 })
	c.F.LacksMemory = true
	if c.RunFor(electionPeriod); getStatus(c.F).RecordCount > 0 {
		t.Fatalf("%s F stores %d records, expected none", violationPrefix, getStatus(c.F).RecordCount)
	}
	c.F.LacksMemory = false
	c.startMove(c.F)
	c.require("F to serve", func() bool { return getStatus(c.F).Serving })
	c.verify()
}

func TestServerWithoutMemoryRefusesAMove(t *testing.T) {
	c := newCluster(t)
	c.F.LacksMemory = true
	membership := c.GetMembership(dataShard)
	c.F.Call(func(host *shard.Host) {
		if host.Adopt(dataShard, membership.GetGroup()) == nil || !host.IsShortOfMemory() {
			t.Errorf("%s F accepts a shard without memory, or does not report the shortage", violationPrefix)
		}
	})
	if c.RunFor(electionPeriod); getStatus(c.F).RecordCount > 0 {
		t.Fatalf("%s F stores %d records, expected none", violationPrefix, getStatus(c.F).RecordCount)
	}
}

func TestQuorumWithoutMemoryRefusesGrowth(t *testing.T) {
	const valueCount = 20
	c := newCluster(t)
	first, suffix := c.storeLargeValue(0, 0), uint64(0)
	storeValues := func() (err error) {
		for count := 0; count < valueCount && err == nil; count++ {
			suffix++
			err = c.storeLargeValue(suffix, 0).Err
		}
		return err
	}
	c.A.HasNoMemory, c.B.HasNoMemory, c.C.LacksMemory = true, true, true
	if err := storeValues(); err != nil {
		t.Fatalf("%s error %v with two members out of memory, expected none", violationPrefix, err)
	}
	c.C.HasNoMemory = true
	if err := storeValues(); !errors.Is(err, kv.ErrDiskFull) {
		t.Fatalf("%s error %v, expected a refusal", violationPrefix, err)
	}
	if result := c.storeLargeValue(0, first.Version); result.Err != nil || result.Outcome != kv.Applied {
		t.Fatalf("%s deletion: outcome %v and error %v, expected it to apply", violationPrefix, result.Outcome, result.Err)
	}
	c.C.HasNoMemory = false
	c.RunFor(3 * time.Second)
	if err := storeValues(); err != nil {
		t.Fatalf("%s error %v, expected none", violationPrefix, err)
	}
}

// No log holds the values any more, so C receives them only as pages.
func TestCatchUpMeasuresTheMemory(t *testing.T) {
	const valueCount = 60
	c := newCluster(t, shortenLog)
	c.isolate(c.C)
	for suffix := range uint64(valueCount) {
		c.storeLargeValue(suffix, 0)
	}
	c.truncateLogPast(c.C)
	c.C.LacksMemory = true
	c.connect(c.Servers...)
	c.await("C to catch up", func() bool { return getStatus(c.C).Applied == getStatus(c.A).Applied })
	var isShortOfMemory bool
	c.C.Call(func(host *shard.Host) { isShortOfMemory = host.IsShortOfMemory() })
	if c.RunFor(roundTrips); !isShortOfMemory {
		t.Errorf("%s C has not measured its memory during a catch-up of %d large values", violationPrefix, valueCount)
	}
}

func TestQuorumWithoutMemoryForTheLogRefusesReplacements(t *testing.T) {
	const maxWriteCount = 20
	c := newCluster(t)
	c.A.HasNoLogMemory, c.B.HasNoLogMemory, c.C.HasNoLogMemory = true, true, true
	var err error
	for count := 0; count < maxWriteCount && err == nil; count++ {
		err = c.submitOfClass(kv.ClassReplacement, 100_000)
	}
	if !errors.Is(err, kv.ErrDiskFull) {
		t.Fatalf("%s error %v, expected a refusal", violationPrefix, err)
	}
}

// Another process uses up the memory of an idle group.
func TestFirstLoadFindsTheMemoryMeasured(t *testing.T) {
	c := newCluster(t)
	c.RunFor(10 * time.Second)
	for _, server := range c.Servers {
		server.LacksMemory = true
	}
	if err := c.submitOfClass(kv.ClassImport, 100); !errors.Is(err, kv.ErrDiskFull) {
		t.Fatalf("%s error %v, expected a refusal", violationPrefix, err)
	}
}

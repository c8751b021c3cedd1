package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// stallInterval is the time in which a group must replace a member whose syncs hang.
const stallInterval = 16 * time.Second

func (c *cluster) stallSyncs(servers ...*world.Server) { c.delaySyncs(servers, time.Hour) }

// The first of them is the leader.
func TestMembersWhoseSyncsHangAreEvacuated(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.startWriting()
	for index, server := range []*world.Server{c.A, c.B, c.C} {
		c.stallSyncs(server)
		c.requireEpochAfter(stallInterval, kv.Epoch(index+1))
	}
	c.requireService()
}

func TestMemberWhoseSyncsHangIsNotCurrent(t *testing.T) {
	c := newCluster(t)
	c.startWriting()
	for index, server := range []*world.Server{c.B, c.A} {
		c.stallSyncs(server)
		c.RunFor(stallInterval)
		if actual, expected := getStatus(c.getLeader()).CurrentCount, kv.GroupSize-1-index; actual != expected {
			t.Fatalf("%s %d members are current, expected %d", violationPrefix, actual, expected)
		}
	}
	c.requireService()
}

// Either of the two spare servers in the domain of E may be asked first.
func TestReceiverWhoseSyncsHangIsReplaced(t *testing.T) {
	for _, index := range []int{kv.GroupSize, 2 * kv.GroupSize} {
		c := newEvacuatingCluster(t)
		c.stallSyncs(c.Servers[index])
		c.E.Crash()
		c.RunFor(attackInterval + stallInterval)
		if m := c.GetMembership(dataShard); m.IsChanging() || m.Voters[c.E.Slot].Server != c.Servers[3*kv.GroupSize-index].ID {
			t.Fatalf("%s the other spare server has not replaced E:%s", violationPrefix, c.DescribeShard(dataShard))
		}
	}
}

func TestMembersWhoseSyncsOutlastAWriteAreEvacuated(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.startWriting()
	servers := []*world.Server{c.A, c.B, c.C}
	for index, server := range servers {
		c.delaySyncs([]*world.Server{server}, 4*time.Second)
		c.requireEpochAfter(stallInterval, kv.Epoch(index+1))
	}
	c.requireService()
	c.delaySyncs(servers, 0)
	c.RunFor(attackInterval)
	for _, server := range servers {
		isStalled := true
		server.Call(func(host *shard.Host) { isStalled = host.IsDiskStalled() })
		c.require("the recovery of the disk", func() bool { return !isStalled })
	}
}

// No server is faster, so the members must stay and acknowledge the writes that fit their timeout.
func TestStalledDisksOfEveryServerCostOnlyTime(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.delaySyncs(c.Servers, 2100*time.Millisecond)
	recorder := c.startWriting()
	c.RunFor(stallInterval)
	count := recorder.count
	if c.requireEpochAfter(time.Minute, 0); recorder.count < count+5 {
		t.Fatalf("%s %d writes were acknowledged in a minute, expected at least 5", violationPrefix, recorder.count-count)
	}
}

func TestSlowSyncsEvictNobody(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.delaySyncs([]*world.Server{c.B}, 1500*time.Millisecond)
	c.startWriting()
	c.requireEpochAfter(time.Minute, 0)
}

// All servers share a disk, as they do on one machine.
func TestStallOfEveryDiskPausesWritesOnlyWhileItLasts(t *testing.T) {
	for _, stall := range []time.Duration{7 * time.Second, 20 * time.Second} {
		c := newEvacuatingCluster(t)
		recorder := c.startWriting()
		c.RunFor(time.Second)
		c.delaySyncs(c.Servers, stall)
		c.RunFor(stall - time.Second)
		c.delaySyncs(c.Servers, 0)
		c.requireEpochAfter(stallInterval, 0)
		if pause := max(recorder.longestPause, c.Now()-recorder.acknowledgedAt); pause > stall+time.Second {
			t.Fatalf("%s a stall of %v paused the writes for %v", violationPrefix, stall, pause)
		}
	}
}

// E and F form one domain, and each holds a shard. Their disks stall, and that of F recovers 2 s before that of E.
func TestFirstServerOfAStalledDomainToRecoverTakesNoShard(t *testing.T) {
	c := newClusterWithGroups(t, kv.GroupSize, []kv.Group{{Servers: [...]kv.ServerID{6, 2, 3, 4, 5}}})
	c.RunFor(attackInterval)
	for index, server := range []*world.Server{c.F, c.E} {
		recoveryAt := c.Now() + 30*time.Second + time.Duration(index)*2*time.Second
		server.OnDiskStep = func(step memdisk.Step) error {
			if step == memdisk.BeforeSync {
				c.GetTask().Sleep(max(recoveryAt-c.Now(), 0))
			}
			return nil
		}
	}
	for range 5 {
		for _, shardID := range []kv.ShardID{dataShard, dataShard + 1} {
			write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.MakeShardKey(kv.ProbeZone, shardID, 2, 1), Data: []byte{1}}
			c.await("a write", c.start(c.writer, func() bool { return c.writer.Write(t.Context(), write)[0].Err == nil }))
		}
	}
	c.requireEpochAfter(time.Minute, 0)
}

// Every second sync is fast, but the disks spend nearly all their time in the others.
func TestMembersWithAlternatingSyncsAreEvacuated(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.startWriting()
	servers := []*world.Server{c.A, c.B, c.C}
	for index, server := range servers {
		isSlow := false
		server.OnDiskStep = func(step memdisk.Step) error {
			if step != memdisk.BeforeSync {
				return nil
			}
			if isSlow = !isSlow; isSlow {
				c.GetTask().Sleep(4 * time.Second)
			}
			return nil
		}
		c.requireEpochAfter(stallInterval, kv.Epoch(index+1))
	}
	c.requireService()
	c.delaySyncs(servers, 0)
	c.RunFor(2 * attackInterval)
	for _, server := range servers {
		isStalled := true
		server.Call(func(host *shard.Host) { isStalled = host.IsDiskStalled() })
		c.require("the recovery of the disk", func() bool { return !isStalled })
	}
}

func TestOccasionalSlowSyncsEvictNobody(t *testing.T) {
	c := newEvacuatingCluster(t)
	var nextSlowAt time.Duration
	c.B.OnDiskStep = func(step memdisk.Step) error {
		if step == memdisk.BeforeSync && c.Now() >= nextSlowAt {
			nextSlowAt = c.Now() + 6*time.Second
			c.GetTask().Sleep(3 * time.Second)
		}
		return nil
	}
	c.startWriting()
	c.requireEpochAfter(time.Minute, 0)
}

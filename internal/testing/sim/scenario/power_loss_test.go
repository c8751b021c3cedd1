package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// F replaces E while B is paused. B then stores the swap and the end of the joint configuration behind a backlog, and crashes
// after one sync. Without their commit index it would restart in the old configuration, in which B, D and E are a quorum.
func TestCommitIndexIsSyncedWithMembershipChanges(t *testing.T) {
	const backlogCount, valueSize = 4, 100_000
	c := newCluster(t)
	c.startMove(c.F)
	c.await("A to apply the learner", func() bool { return getStatus(c.A).Membership.Learner.ID != 0 })
	c.isolate(c.F)
	c.RunFor(500 * time.Millisecond)

	isPaused := true
	c.B.Call(func(*shard.Host) {
		for isPaused {
			c.GetTask().Sleep(time.Millisecond)
		}
	})
	c.isolate(c.E)
	for range backlogCount {
		c.await("a large write", c.startSwap(c.writer, valueSize<<32|c.registers.NewValueID()&(1<<32-1)))
	}
	c.connect(c.A, c.C, c.D, c.F)
	c.await("A to leave the joint configuration", func() bool {
		membership := getStatus(c.A).Membership
		return !membership.IsChanging() && membership.Voters[c.F.Slot].Server == c.F.ID
	})
	c.setLinks([]*world.Server{c.A, c.C, c.F}, []*world.Server{c.B, c.D, c.E}, world.Disconnected)

	counter := c.B.GetStored().Marker.Counter
	isPaused = false
	c.await("one sync of B", func() bool {
		marker, _, _ := c.B.Disk.ReadRuntimeMarker()
		return marker.Counter > counter
	})
	c.B.Disk.Crash(0)
	restart(c.B)
	c.connect(c.B, c.D, c.E)
	c.restrict(c.writer, c.A, c.C, c.F)
	c.write()
	if c.RunUntil(electionPeriod, func() bool { return getStatus(c.B).Leading }) {
		t.Fatalf("%s B leads with the votes of the old configuration:%s", violationPrefix, c.DescribeShard(dataShard))
	}
	c.verify()
}

// confirm is `node confirm` by an operator who cannot know that a disk has lost a sync.
func confirm(servers ...*world.Server) {
	for _, server := range servers {
		server.Call(func(host *shard.Host) { _, _ = host.ConfirmNotRestored() }) // No disk error is injected.
	}
}

// loseSyncAndServer leaves an acknowledged write only with C among the running servers: the disk of A has lost it, B is down, and
// D and E have missed it. A, D and E have rebooted and wait for B. C answers them, but has not been confirmed, so it cannot campaign.
func (c *cluster) loseSyncAndServer() {
	c.t.Helper()
	c.restoreAfterWrite(c.A)
	c.B.Crash()
	forgetCounters(c.C)
	c.connect(c.Servers...)
	reboot(c.A, c.C, c.D, c.E)
}

func TestConfirmationKeepsTheEntriesOfAnsweringMembers(t *testing.T) {
	for _, delay := range []time.Duration{0, electionPeriod} {
		c := newCluster(t)
		c.loseSyncAndServer()
		c.RunFor(delay)
		for range 2 {
			confirm(c.A, c.D, c.E)
			c.RunFor(electionPeriod)
		}
		if slices.ContainsFunc(c.Servers, func(server *world.Server) bool { return getStatus(server).Leading }) {
			t.Fatalf("%s a member leads without the last entry of C:%s", violationPrefix, c.DescribeShard(dataShard))
		}
		confirm(c.C)
		c.requireService()
		c.verify()
	}
}

// cutPowerWithLastEntryOnA reboots every member but B, after only A has stored an entry that was not acknowledged.
func (c *cluster) cutPowerWithLastEntryOnA() {
	c.write()
	c.isolate(c.A)
	c.startWrite()
	c.RunFor(roundTrips)
	for _, server := range c.Servers {
		server.CutPower()
	}
	c.RunFor(stepTimeout)
	c.connect(c.Servers...)
	restart(c.A, c.C, c.D, c.E)
}

// A answers the rebooted members with the longest log, and then fails for good.
func TestConfirmationWaivesAMemberThatNoLongerAnswers(t *testing.T) {
	c := newCluster(t)
	c.cutPowerWithLastEntryOnA()
	confirm(c.C, c.D, c.E)
	c.RunFor(electionPeriod)
	if awaited := getStatus(c.C).AwaitedServers; !slices.Equal(awaited, []kv.ServerID{c.A.ID}) {
		t.Fatalf("%s C waits for servers %v, expected A, which has the longest log", violationPrefix, awaited)
	}
	c.A.Crash()
	confirm(c.C, c.D, c.E)
	c.requireService()
	c.verify()
}

// As above, but A fails and the operator repeats the command before the first confirmation has taken effect.
func TestConfirmationCountsWhileAnEarlierOneIsPending(t *testing.T) {
	c := newCluster(t)
	c.cutPowerWithLastEntryOnA()
	confirm(c.C, c.D, c.E)
	c.RunFor(c.Config.Tuning.GetWaiverDelay() * 3 / 4)
	c.A.Crash()
	c.RunFor(roundTrips)
	confirm(c.C, c.D, c.E)
	c.requireService()
	c.verify()
}

// The voters have added F as a learner, but F has not stored its Raft ID yet, so it can never answer under that ID.
func TestPowerLossBeforeALearnerStoresItsID(t *testing.T) {
	c := newCluster(t)
	c.startMove(c.F)
	c.await("A to apply the learner", func() bool { return getStatus(c.A).Membership.Learner.ID != 0 })
	c.isolate(c.F)
	c.RunFor(electionPeriod)
	if id := getStatus(c.F).ID; id != 0 {
		t.Fatalf("F has Raft ID %x, expected none", id)
	}
	for _, server := range c.Servers {
		server.CutPower()
	}
	c.connect(c.Servers...)
	restart(c.Servers...)
	c.requireService()
	c.verify()
}

// C has stored the swap but not applied it. A and B are restored to the time at which F was a learner, and F is out of
// reach. Only the entry in the log of C shows that F is a voter, for which they may have voted.
func TestLearnerIsAwaitedWhileALogHoldsItsSwap(t *testing.T) {
	c := newCluster(t)
	c.startMove(c.F)
	c.await("A to apply the learner", func() bool { return getStatus(c.A).Membership.Learner.ID != 0 })
	c.isolate(c.F)
	c.RunFor(time.Second)
	c.isolate(c.D, c.E)
	backups := []*world.Backup{c.A.TakeBackup(), c.B.TakeBackup()}
	c.connect(c.A, c.B, c.C, c.F)
	c.await("A to apply the swap", func() bool { membership := getStatus(c.A).Membership; return membership.Outgoing.ID != 0 })
	c.isolate(c.C)
	c.RunFor(roundTrips)
	for index, server := range []*world.Server{c.A, c.B} {
		server.Restore(backups[index], world.MachineWithoutStale)
	}
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
	forgetCounters(c.C)
	reboot(c.A, c.B)
	c.readFromPartition(c.A, c.B, c.C, c.D, c.E)
	if awaited := getStatus(c.A).AwaitedServers; !slices.Equal(awaited, []kv.ServerID{c.F.ID}) {
		t.Fatalf("%s A waits for servers %v, expected F:%s", violationPrefix, awaited, c.DescribeShard(dataShard))
	}
	c.verify()
}

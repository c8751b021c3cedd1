package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func hasReplica(server *world.Server) bool {
	_, found := server.GetStatus(dataShard)
	return found
}

// E is replaced while it is paused. It verifies a key whose tombstone the other members have dropped since.
func TestRemovedMemberRepairsNothing(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.E)
	c.E.GetProcess().Pause()
	c.startMove(c.F)
	c.await("F to serve", func() bool { return getStatus(c.F).Serving })
	c.deleteKey()
	c.RunFor(electionPeriod)
	if record := c.A.GetRecord(c.key); record.Kind != kv.Absent {
		t.Fatalf("A has a record of kind %d, expected none", record.Kind)
	}
	c.connect(c.Servers...)
	c.E.Call(func(host *shard.Host) { host.Repair(dataShard, c.key) })
	c.E.GetProcess().Resume()
	c.RunFor(roundTrips)
	if count := c.E.GetCounters().RepairedRecords.Load(); count != 0 {
		t.Errorf("%s E repaired %d records, expected 0", violationPrefix, count)
	}
	c.verify()
}

// F is restored to its time as a learner, detects that, and deletes its replica after a reply from E, which has not
// applied the swap. It started with a member's Raft ID, so it remains a witness for the rebooted D.
func TestWitnessOutlivesItsReplica(t *testing.T) {
	c := newCluster(t)
	c.startMove(c.F)
	c.await("F to store its Raft ID", func() bool {
		replica := c.F.GetStored().Replicas[dataShard]
		return replica != nil && replica.ID != 0 && getStatus(c.E).Membership.Learner.ID != 0
	})
	backup := c.F.TakeBackup()
	c.isolate(c.E)
	c.await("F to serve", func() bool { return getStatus(c.F).Serving })
	c.RunFor(roundTrips)
	c.isolate(c.Servers...)
	c.F.Restore(backup, world.MachineWithoutStale)
	reboot(c.F)
	c.connect(c.A, c.F)
	c.await("F to detect its restore", func() bool {
		status, found := c.F.GetStatus(dataShard)
		return found && status.Phase == shard.Joining
	})
	c.isolate(c.F)
	c.connect(c.E, c.F)
	c.await("F to delete its replica", func() bool { return !hasReplica(c.F) })
	// The other members reach only D, so no leader can prove its Raft ID.
	reboot(c.D)
	c.setLinks([]*world.Server{c.D}, c.Servers, world.Connected)
	c.RunFor(electionPeriod)
	if awaited := getStatus(c.D).AwaitedServers; len(awaited) > 0 {
		t.Errorf("%s D waits for servers %v, expected none", violationPrefix, awaited)
	}
	c.verify()
}

// replaceAllMembers pauses the first members in turn, until evacuations have replaced them all.
func (c *cluster) replaceAllMembers() {
	c.t.Helper()
	for index, server := range c.Servers[:kv.GroupSize] {
		server.GetProcess().Pause()
		c.requireEpochAfter(attackInterval, kv.Epoch(index+1))
	}
}

func TestFormerMemberWithoutRunningPartnersDeletesItsReplica(t *testing.T) {
	for name, restart := range map[string]func(*world.Server){
		"killed":   func(server *world.Server) { server.Crash(); server.Start() },
		"rebooted": func(server *world.Server) { reboot(server) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newEvacuatingCluster(t)
			c.replaceAllMembers()
			restart(c.E)
			c.RunFor(10 * time.Second)
			if hasReplica(c.E) {
				t.Errorf("%s E keeps its replica:%s", violationPrefix, c.DescribeShard(dataShard))
			}
			c.verify()
		})
	}
}

// The notices of the deposed leader A reach E after E has left. A still has the first membership.
func TestLateNoticeRevivesNoFormerMember(t *testing.T) {
	c := newCluster(t)
	c.setLink(c.A, c.E, world.Buffering)
	c.write()
	c.setLinks([]*world.Server{c.A}, []*world.Server{c.B, c.C, c.D, c.F}, world.Disconnected)
	c.setLink(c.E, c.A, world.Disconnected)
	c.startMove(c.F)
	c.await("E to delete its replica", func() bool { return !hasReplica(c.E) })
	c.setLinks([]*world.Server{c.E}, []*world.Server{c.B, c.C, c.D, c.F}, world.Disconnected)
	c.connect(c.A, c.E)
	c.await("a notice to create an empty replica on E", func() bool { return hasReplica(c.E) })
	c.require("E to delete the empty replica", func() bool { return !hasReplica(c.E) })
	c.verify()
}

package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// electionPeriod is long enough for any members that can elect a leader to do so.
const electionPeriod = 5 * time.Second

// restoreAfterWrite lets A, B and C acknowledge a write that D and E miss. It then returns the
// machines of servers to their state before the write, and leaves every server cut off.
func (c *cluster) restoreAfterWrite(servers ...*world.Server) {
	c.t.Helper()
	c.isolate(c.D, c.E)
	var backups []*world.Backup
	for _, server := range servers {
		backups = append(backups, server.TakeBackup())
	}
	c.write()
	for index, server := range servers {
		server.Restore(backups[index], world.MachineWithoutStale)
	}
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
}

// readFromPartition connects only members, gives them time for an election, and reads from them.
func (c *cluster) readFromPartition(members ...*world.Server) {
	c.t.Helper()
	c.isolate(c.Servers...)
	c.connect(members...)
	c.RunFor(electionPeriod)
	c.readFrom(c.reader, members...)
}

// require reports a violation unless condition becomes true.
func (c *cluster) require(description string, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(stepTimeout, condition) {
		c.Fail(fmt.Errorf("%w: timeout while waiting for %s:%s", world.ErrLiveness, description, c.DescribeShard(dataShard)))
	}
	c.requireNoViolation()
}

func restart(servers ...*world.Server) {
	for _, server := range servers {
		server.Crash()
		server.Start()
	}
}

func reboot(servers ...*world.Server) {
	for _, server := range servers {
		server.Reboot()
		server.Start()
	}
}

// forgetCounters restarts servers without their records of their peers' disk counters. A crash can
// lose those records, so safety must not depend on them.
func forgetCounters(servers ...*world.Server) {
	const prefixPeerPosition = 'c'
	for _, server := range servers {
		server.Crash()
		server.Disk.DeleteRange([]byte{prefixPeerPosition}, []byte{prefixPeerPosition + 1})
		_ = server.Disk.Commit() // No disk error is injected.
		server.Disk.Crash(1)
		server.Start()
	}
}

// The restored machine reaches only D and E, which saw nothing newer than its disk.
func TestRebootedMachineWaitsForAllMembers(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A)
	reboot(c.A)
	c.readFromPartition(c.A, c.D, c.E)
	c.requireNoViolation()
	if awaited, expected := getStatus(c.A).AwaitedServers, []kv.ServerID{c.B.ID, c.C.ID}; !slices.Equal(awaited, expected) {
		t.Errorf("A waits for servers %v, expected %v", awaited, expected)
	}
	c.verify()
}

func TestTwoRestoredMachinesWaitForTheThirdMember(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A, c.B)
	reboot(c.A, c.B)
	c.readFromPartition(c.A, c.B, c.D, c.E)
	c.verify()
}

func TestRuntimeMarkerDetectsRestoreWithoutReboot(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A)
	c.A.Start()
	c.readFromPartition(c.A, c.D, c.E)
	c.verify()
}

// The first start after the restore writes a runtime marker that matches the restored disk.
func TestSecondStartDoesNotAcceptRestore(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A)
	reboot(c.A)
	c.RunFor(roundTrips)
	restart(c.A)
	c.readFromPartition(c.A, c.D, c.E)
	c.verify()
}

// B saw the later state of A's disk, so A rebuilds although C is away.
func TestPeersDetectRestoredMachine(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A)
	c.connect(c.A, c.B, c.D, c.E)
	reboot(c.A)
	c.RunFor(roundTrips)
	if status := getStatus(c.A); status.ID == status.Membership.Voters[c.A.Slot].ID {
		t.Fatalf("%s A keeps its Raft ID", violationPrefix)
	}
	c.verify()
}

// All 4 members answer the restored A, and none has a record of its later counter. Then only D and
// E, whose logs are as short as its own, stay in reach.
func TestVoteFloorCoversForgottenEntries(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A)
	forgetCounters(c.B, c.C)
	c.setLinks([]*world.Server{c.A}, c.Servers, world.Connected)
	reboot(c.A)
	c.RunFor(roundTrips)
	if awaited := getStatus(c.A).AwaitedServers; len(awaited) != 1 {
		t.Fatalf("A waits for servers %v, expected it to wait for the one with the longest log", awaited)
	}
	c.readFromPartition(c.A, c.D, c.E)
	c.verify()
}

// While C and D are cut off, the slots of E and B move and a write is acknowledged. A is restored
// to the first membership, whose other members are two that know no other, and two that have left.
func TestRestoredMachineLearnsOfMovesFromFormerMembers(t *testing.T) {
	c := newClusterWithSpares(t, 3)
	spares := []*world.Server{c.F, c.Servers[c.B.ID-1+kv.GroupSize]}
	c.isolate(c.C, c.D)
	backup := c.A.TakeBackup()
	for index, former := range []*world.Server{c.E, c.B} {
		c.startMove(spares[index])
		c.await("the former member to delete its replica", func() bool { _, found := former.GetStatus(dataShard); return !found })
	}
	c.await("a write to the new members", c.startWrite())
	c.A.Restore(backup, world.MachineWithoutStale)
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
	forgetCounters(c.B, c.E)
	reboot(c.A)
	c.readFromPartition(c.A, c.B, c.C, c.D, c.E)
	c.requireNoViolation()
	awaited := slices.Sorted(slices.Values(getStatus(c.A).AwaitedServers))
	if expected := []kv.ServerID{spares[0].ID, spares[1].ID}; !slices.Equal(awaited, expected) {
		t.Fatalf("%s A waits for servers %v, expected the new members %v", violationPrefix, awaited, expected)
	}
	c.verify()
}

// While C and D are cut off, the slot of E moves and a write is acknowledged. E is erased after it has
// left. A and B are restored to the first membership, so no member of it knows of the move.
func TestErasedFormerMemberIsNoWitness(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.isolate(c.C, c.D)
	backups := map[*world.Server]*world.Backup{c.A: c.A.TakeBackup(), c.B: c.B.TakeBackup(), c.E: {}}
	c.startMove(c.F)
	c.await("the former member to delete its replica", func() bool { _, found := c.E.GetStatus(dataShard); return !found })
	c.await("a write to the new members", c.startWrite())
	for _, server := range []*world.Server{c.A, c.B, c.E} {
		server.Restore(backups[server], world.MachineWithoutStale)
	}
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
	reboot(c.A, c.B, c.E)
	c.readFromPartition(c.A, c.B, c.C, c.D, c.E)
	c.requireNoViolation()
	if awaited, expected := getStatus(c.A).AwaitedServers, []kv.ServerID{c.E.ID}; !slices.Equal(awaited, expected) {
		t.Errorf("A waits for servers %v, expected %v", awaited, expected)
	}
	c.verify()
}

// C detects the restores of A and B, which retire their Raft IDs before the rebooted D and E can ask them.
func TestDetectedRestoresDoNotBlockRebootedMembers(t *testing.T) {
	c := newCluster(t)
	c.restoreAfterWrite(c.A, c.B)
	c.connect(c.A, c.B, c.C)
	reboot(c.A, c.B, c.D, c.E)
	c.RunFor(roundTrips)
	c.connect(c.Servers...)
	c.requireService()
	c.verify()
}

func TestKilledProcessResumesWithAQuorum(t *testing.T) {
	c := newCluster(t)
	c.D.Crash()
	c.E.Crash()
	restart(c.A, c.B, c.C)
	c.requireService()
	c.verify()
}

func TestRebootedMachineResumesAfterACommitWithoutIt(t *testing.T) {
	c := newCluster(t)
	c.E.Crash()
	reboot(c.A)
	c.require("A to serve", func() bool { return getStatus(c.A).Serving })
	// The proof lasts across a restart of the process.
	c.RunFor(roundTrips)
	c.D.Crash()
	restart(c.A)
	c.requireService()
	c.verify()
}

func TestClusterResumesAfterAPowerLoss(t *testing.T) {
	c := newCluster(t)
	c.write()
	for _, server := range c.Servers {
		server.CutPower()
	}
	restart(c.Servers...)
	c.requireService()
	c.verify()
}

func TestOperatorEndsTheWaitForMissingMembers(t *testing.T) {
	c := newCluster(t)
	c.D.Crash()
	c.E.Crash()
	reboot(c.A)
	c.RunFor(stepTimeout)
	if status := getStatus(c.A); status.Serving || len(status.AwaitedServers) != 2 {
		t.Fatalf("A serves: %t, and waits for servers %v; expected it to wait for D and E", status.Serving, status.AwaitedServers)
	}
	c.A.ConfirmNotRestored()
	c.requireService()
	c.verify()
}

// Three servers start once on empty directories, and then on their disks.
func TestUnmountedDataDirectoryStaysCurrent(t *testing.T) {
	c := newCluster(t)
	servers := []*world.Server{c.A, c.B, c.C}
	var remounts []func()
	for _, server := range servers {
		remounts = append(remounts, server.UnmountDataDirectory())
	}
	restart(servers...)
	c.RunFor(electionPeriod)
	for _, remount := range remounts {
		remount()
	}
	restart(servers...)
	c.requireService()
	c.verify()
}

// The resumed process has passed its checks at start, and has forgotten a write that it acknowledged.
func TestPeersDetectAResumedMemorySnapshot(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := newCluster(t)
		resumed := c.B
		if isLeader {
			resumed = c.A
		}
		id, resume := getStatus(resumed).ID, resumed.TakeMemorySnapshot()
		c.isolate(c.D, c.E)
		c.write()
		c.RunFor(roundTrips)
		c.isolate(c.Servers...)
		c.RunFor(roundTrips)
		resume()
		c.connect(resumed, c.C)
		c.RunFor(time.Minute)
		if getStatus(resumed).ID == id {
			t.Fatalf("%s server %d keeps its Raft ID", violationPrefix, resumed.ID)
		}
		c.readFromPartition(resumed, c.D, c.E)
		// The disk is one of the two failures until it is rebuilt.
		c.Heal()
		c.AwaitConvergence()
		c.verify()
	}
}

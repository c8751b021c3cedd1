package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// restoreMajorityAfterMove moves the slot of E to F while C and D are cut off, and has a write acknowledged. It then restores the
// machines of A, B and E to the first membership, and leaves them stopped. Only F knows of the move and the write.
func (c *cluster) restoreMajorityAfterMove() {
	c.t.Helper()
	c.isolate(c.C, c.D)
	restored := []*world.Server{c.A, c.B, c.E}
	backups := []*world.Backup{c.A.TakeBackup(), c.B.TakeBackup(), c.E.TakeBackup()}
	c.startMove(c.F)
	c.await("the former member to delete its replica", func() bool { _, found := c.E.GetStatus(dataShard); return !found })
	c.write()
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
	for index, server := range restored {
		server.Restore(backups[index], world.MachineWithoutStale)
	}
}

// requireNoLeaderOfFirstMembership reads from the members of the first membership that a restore has not retired.
func (c *cluster) requireNoLeaderOfFirstMembership() {
	c.t.Helper()
	if c.RunUntil(2*electionPeriod, func() bool {
		return slices.ContainsFunc(c.Servers, func(server *world.Server) bool {
			status := getStatus(server)
			return status.Leading && status.Membership.Epoch == 0
		})
	}) {
		c.t.Fatalf("%s the first membership has a leader:%s", violationPrefix, c.DescribeShard(dataShard))
	}
	c.readFrom(c.reader, c.C, c.D, c.E)
	c.Fail(c.registers.Check())
	c.requireNoViolation()
}

// The five members of the first membership answer each other before F campaigns.
func TestPresentMemberHasTimeToReportAMove(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Second; delay += 700 * time.Millisecond {
		c := newCluster(t)
		c.restoreMajorityAfterMove()
		c.F.Call(func(host *shard.Host) { host.Suspect(c.A.ID) }) // The connection has ended.
		c.RunFor(delay)
		c.connect(c.Servers...)
		reboot(c.A, c.B, c.E)
		c.requireNoLeaderOfFirstMembership()
		c.requireService()
	}
}

// F reaches only the restored A, and only until C and D return.
func TestRestoredMemberPassesOnAMove(t *testing.T) {
	c := newCluster(t)
	c.restoreMajorityAfterMove()
	c.F.Call(func(host *shard.Host) { host.Suspect(c.A.ID) })
	c.connect(c.A, c.F)
	reboot(c.A, c.B, c.E)
	c.RunFor(electionPeriod)
	c.isolate(c.F)
	c.connect(c.A, c.B, c.C, c.D, c.E)
	c.requireNoLeaderOfFirstMembership()
	c.connect(c.Servers...)
	c.requireService()
}

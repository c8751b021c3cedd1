//go:build knownbugs

package scenario

import "testing"

// F, the only server that knows of the move, is cut off while the first membership starts.
func TestKnownBugJ5RestoredMembershipResumes(t *testing.T) {
	c := newCluster(t)
	c.restoreMajorityAfterMove()
	c.connect(c.A, c.B, c.C, c.D, c.E)
	reboot(c.A, c.B, c.E)
	c.requireNoLeaderOfFirstMembership()
}

// B is resumed from before a write that D and E have missed, and reaches only those two.
func TestKnownBugA13ResumedSnapshotAnswers(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.D, c.E)
	resume := c.B.TakeMemorySnapshot()
	c.write()
	c.isolate(c.Servers...)
	c.RunFor(roundTrips)
	resume()
	c.readFromPartition(c.B, c.D, c.E)
	c.Fail(c.registers.Check())
	c.requireNoViolation()
}

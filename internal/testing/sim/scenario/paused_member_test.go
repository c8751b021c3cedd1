package scenario

import "testing"

// B, D and E have the same state and get the same messages as in TestKnownBugA13ResumedSnapshotAnswers, but B was only paused,
// and nothing was written. Two members have failed, so the read must succeed.
func TestPausedMemberAnswersWithTheTwoMembersThatWereCutOff(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.D, c.E)
	c.B.GetProcess().Pause()
	c.isolate(c.Servers...)
	c.RunFor(electionPeriod)
	c.B.GetProcess().Resume()
	c.connect(c.B, c.D, c.E)
	c.RunFor(electionPeriod)
	c.restrict(c.reader, c.B, c.D, c.E)
	c.require("a read from B, D and E", c.start(c.reader, func() bool { return c.registers.Read(c.reader, c.key) != nil }))
}

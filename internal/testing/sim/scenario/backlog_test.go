package scenario

import (
	"testing"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
)

// newSummarizingCluster returns a cluster whose sequencer keeps only summaries of the events that it reads.
func newSummarizingCluster(t *testing.T) (c *changelogtest.Cluster, low, high string) {
	c, low, high = newSkewedCluster(t)
	c.MaxEventMemory = 100
	c.Sequencer = c.NewSequencer(c.Memory)
	return c, low, high
}

func TestBacklogWaitsForEveryChange(t *testing.T) {
	c, low, high := newSummarizingCluster(t)
	checkWholeTransaction(t, c, low, high)
}

// The summary of shard 1 stands for the first update and the last. The second update must not be published without the first.
func TestBacklogWaitsForItsLastUpdate(t *testing.T) {
	c, low, high := newSummarizingCluster(t)
	finishEarly := c.SetText("early", c.FindLabel(3), c.FindLabel(4))
	c.SetText("first", low)()
	c.SetText("second", high)()
	c.RunRounds(1)
	finishLate := c.SetText("late", c.FindLabel(5), c.FindLabel(6))
	c.SetText("last", low)()
	finishEarly()
	c.RunRounds(4)
	expectTransfer(t, c, "old old")
	finishLate()
	c.RunRounds(3)
	expectTransfer(t, c, "early early last late late second")
}

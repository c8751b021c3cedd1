package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func truncateEveryEntry(tuning *shard.Tuning) {
	tuning.MinLogEntries, tuning.PageBytes = 1, 1
}

// writeMessages has several signed messages acknowledged, each of which expires in another second.
func (c *cluster) writeMessages(lifetime time.Duration) {
	c.t.Helper()
	for offset := range 3 {
		c.await("the acknowledgement of a message", c.start(c.writer, func() bool {
			return c.registers.SwapOnce(c.writer, c.key, c.registers.NewValueID(), lifetime+time.Duration(offset)*time.Second)
		}))
	}
}

// repeatMessages sends copies through another front end, and returns how many of them were recognized.
func (c *cluster) repeatMessages() (count int) {
	c.t.Helper()
	c.await("the responses to the copies", c.start(c.reader, func() bool {
		for range repetitionCount {
			if c.registers.Repeat(c.reader) {
				count++
			}
		}
		return true
	}))
	c.requireNoViolation()
	return count
}

const repetitionCount = 20

func (c *cluster) requireRecognizedCopies() {
	c.t.Helper()
	if count := c.repeatMessages(); count != repetitionCount {
		c.t.Fatalf("%s %d copies were recognized, expected %d", violationPrefix, count, repetitionCount)
	}
	c.verify()
}

func TestReceiptsSurviveTruncationAndPowerLoss(t *testing.T) {
	c := newCluster(t, truncateEveryEntry)
	c.writeMessages(5 * time.Minute)
	c.RunFor(10 * time.Second)
	c.write()
	for _, server := range c.Servers {
		server.CutPower()
	}
	c.Heal()
	c.AwaitConvergence()
	c.requireRecognizedCopies()
}

// A leads again after it has missed the messages, once by a catch-up and once by a rebuild.
func TestReceiptsTravelToAReturningMember(t *testing.T) {
	for _, losesDisk := range []bool{false, true} {
		c := newCluster(t, truncateEveryEntry)
		if !losesDisk {
			c.A.Crash()
		}
		c.writeMessages(5 * time.Minute)
		c.RunFor(10 * time.Second)
		if losesDisk {
			c.A.Restore(&world.Backup{}, world.DirectoryOnly)
		}
		c.Heal()
		c.AwaitConvergence()
		c.await("the leadership of A", func() bool { return getStatus(c.A).Leading })
		c.requireRecognizedCopies()
	}
}

func TestCopyOfAForgottenMessageIsRefused(t *testing.T) {
	c := newCluster(t, truncateEveryEntry)
	c.writeMessages(time.Second)
	c.RunFor(time.Minute)
	if count := c.repeatMessages(); count != 0 {
		t.Errorf("%d copies were recognized after a minute, expected that their receipts are dropped", count)
	}
	c.verify()
}

func TestEveryJoinedMessageHasAReceipt(t *testing.T) {
	c := newCluster(t, truncateEveryEntry)
	c.await("the acknowledgement of the messages", c.start(c.writer, func() bool {
		return c.registers.SwapJointly(c.writer, dataShard, c.key, 5*time.Minute, 3)
	}))
	for _, server := range c.Servers {
		server.CutPower()
	}
	c.Heal()
	c.AwaitConvergence()
	c.requireRecognizedCopies()
}

// One log entry adds receipts to three buckets, each of which fills a catch-up page. A misses the entry, and then leads again.
func TestCatchUpTransfersEveryReceiptOfAnEntry(t *testing.T) {
	c := newCluster(t, truncateEveryEntry)
	c.A.Crash()
	c.await("the acknowledgement of the messages", c.start(c.writer, func() bool {
		return c.registers.SwapJointly(c.writer, dataShard, c.key, 5*time.Minute, 3)
	}))
	c.write()
	c.write()
	c.RunFor(10 * time.Second)
	c.Heal()
	c.AwaitConvergence()
	c.await("the leadership of A", func() bool { return getStatus(c.A).Leading })
	c.requireRecognizedCopies()
}

package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// F has lost its Raft ID, but the leader sends it heartbeats until LearnerTimeout. Each deletion of its replica costs a sync.
func TestLearnerThatLostItsIDKeepsOneReplica(t *testing.T) {
	c := newCluster(t, limitPagesToOneRecord)
	c.startMove(c.F)
	c.await("F to become a learner", func() bool { return getStatus(c.F).Phase == shard.Rebuilding })
	c.emptyDisks(c.F)
	c.F.Start()
	recorder := c.startWriting()
	c.RunFor(time.Second)
	before := c.F.GetCounters().Syncs.Load()
	c.RunFor(10 * time.Second)
	if count := c.F.GetCounters().Syncs.Load() - before; count > 0 {
		t.Fatalf("%s F has synced %d times in 10 s, expected 0", violationPrefix, count)
	}
	recorder.isStopped = true
	c.verify()
}

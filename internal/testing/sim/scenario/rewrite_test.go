package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// corruptDisk makes the next read of the server's disk fail, and returns a function that reports whether it has.
func corruptDisk(server *world.Server) (isFound func() bool) {
	hasExited := false
	server.OnDiskStep = func(step memdisk.Step) error {
		if step == memdisk.BeforeScan {
			return world.ErrCorruptDisk
		}
		return nil
	}
	server.OnExit = func() {
		hasExited = true
		server.Start()
	}
	return func() bool { return hasExited }
}

// The rebuild of E reads a corrupt block on each of the other four disks, and on its own.
func TestRewrittenDisksKeepRecordsAndReceipts(t *testing.T) {
	c := newCluster(t, truncateEveryEntry)
	c.writeMessages(5 * time.Minute)
	c.RunFor(10 * time.Second)
	c.emptyDisks(c.E)
	c.write()
	c.E.Start()
	c.await("E to become a learner", func() bool { return getStatus(c.E).Phase == shard.Rebuilding })
	var corruptions []func() bool
	for _, server := range []*world.Server{c.A, c.B, c.C, c.D, c.E} {
		corruptions = append(corruptions, corruptDisk(server))
	}
	for _, isFound := range corruptions {
		c.await("a read of the corrupt block", isFound)
	}
	c.AwaitConvergence()
	c.requireRecognizedCopies()
}

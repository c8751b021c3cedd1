package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// acquireCachedLock has the writer register two names of shard 1 on the condition that c.second exists, so that it holds a
// cached lock. It returns a third name, and the changes that register it.
func (c *twoShards) acquireCachedLock() (name string, changes []string) {
	c.apply("delete *.test.", addName(c.second))
	c.AwaitConvergence()
	for _, prefix := range []string{"one", "two", "three"} {
		if name != "" {
			c.startUpdate(c.writer, new(bool), changes...)
			c.RunFor(roundTrips)
		}
		name = c.zones.FindNameInShard(prefix, 1)
		changes = []string{"yxdomain " + c.second, addName(name)}
	}
	return name, changes
}

// Another front end aborts a cached lock and deletes the name that it requires. The owner of the cached lock then registers a name.
func TestWriteUnderAbortedCachedLockIsCanceled(t *testing.T) {
	c := newTwoShards(t)
	name, changes := c.acquireCachedLock()
	c.apply("delete " + c.second)
	c.await("the registration", c.startUpdate(c.writer, new(bool), changes...))
	if c.exists(name) {
		t.Fatalf("%s %s was registered after the deletion of %s", violationPrefix, name, c.second)
	}
}

// Only the leader has applied a registration under a cached lock, and the abort of that cached lock. Another front end reads the abort
// there, and deletes the required name. A lookup at three other members then misses the registration, which appears later.
func TestAbortOfCachedLockMustBeAcknowledged(t *testing.T) {
	c := newTwoShards(t)
	name, changes := c.acquireCachedLock()
	members := c.listLeaderFirst()
	before := getStatus(members[0]).Applied
	c.setLinks(members[:1], members[1:], world.Buffering)
	c.startUpdate(c.writer, new(bool), changes...)
	c.RunFor(2 * time.Millisecond)
	c.startUpdate(c.writer, new(bool), "delete "+c.second)
	c.RunFor(10 * time.Millisecond)
	c.connect(members...)
	c.await("the leader to apply both entries", func() bool { return getStatus(members[0]).Applied >= before+2 })
	c.isolate(members...)
	c.restrict(c.reader, slices.Concat(members[:kv.Quorum], c.Servers[kv.GroupSize:])...)
	c.startUpdate(c.reader, new(bool), "delete "+c.second)
	c.RunFor(100 * time.Millisecond)
	c.restrict(c.reader, slices.Concat(members[2:], c.Servers[kv.GroupSize:])...)
	isMissed := !c.exists(c.second) && !c.exists(name)
	c.connect(c.Servers...)
	c.RunFor(5 * time.Second)
	if isMissed && c.exists(name) {
		t.Fatalf("%s %s was registered after the deletion of %s", violationPrefix, name, c.second)
	}
}

// A registration under a cached lock is delayed until the cached lock has expired. Its owner has released the lock, but its abort is
// delayed too, and another front end has deleted the required name.
func TestCachedLockIsAbortedBeforeItsRelease(t *testing.T) {
	c := newTwoShards(t)
	name, changes := c.acquireCachedLock()
	c.delayFirstShard(c.writer)
	hasEnded := c.startUpdate(c.writer, new(bool), changes...)
	c.RunFor(500 * time.Millisecond)
	c.apply("delete " + c.second)
	isMissed := !c.exists(name)
	c.restrict(c.writer, c.Servers...)
	c.await("the registration", hasEnded)
	if isMissed && c.exists(name) {
		t.Fatalf("%s %s was registered after the deletion of %s", violationPrefix, name, c.second)
	}
}

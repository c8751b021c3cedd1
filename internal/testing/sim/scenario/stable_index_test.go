package scenario

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// withOtherKey runs script on another key of the shard.
func (c *cluster) withOtherKey(script func()) {
	key := c.key
	c.key = c.registers.Keys[slices.IndexFunc(c.registers.Keys, func(other kv.Key) bool {
		return other != key && other.Shard(c.GetShardCount()) == dataShard
	})]
	script()
	c.key = key
}

// learnStableIndex lets c.reader read another key from members, and returns the instant after that.
func (c *cluster) learnStableIndex(members ...*world.Server) workload.Instant {
	c.t.Helper()
	c.withOtherKey(func() { c.readFrom(c.reader, members...) })
	return c.registers.TakeInstant(c.reader)
}

// readSince reports whether the value that c.reader gets claims to have held since start.
func (c *cluster) readSince(start workload.Instant) (hasHeld bool) {
	c.t.Helper()
	c.await("the end of a read", c.start(c.reader, func() bool {
		hasHeld = c.registers.ReadSince(c.reader, c.key, start)
		return true
	}))
	return hasHeld
}

// keepStableIndex waits until a later stable index is added to the known ones, and does not replace the newest.
func (c *cluster) keepStableIndex() { c.RunFor(4 * roundTrips) }

func TestOldValuesAndAbsencesAreStable(t *testing.T) {
	for _, path := range []string{"direct", "relayed", "combined"} {
		t.Run(path, func(t *testing.T) {
			c := newCluster(t)
			members := c.Servers
			switch path {
			case "relayed":
				c.relayThrough(c.reader, c.B)
				members = []*world.Server{c.B}
			case "combined":
				c = newCombiningCluster(t)
				members = []*world.Server{c.F}
			}
			require.True(t, c.readSince(c.learnStableIndex(members...)), "value")
			c.deleteKey()
			c.RunFor(roundTrips)
			require.True(t, c.readSince(c.learnStableIndex(members...)), "absence")
			c.verify()
		})
	}
}

// Only A applies v2. A front end hears A, B and C. B, C and D then return v1, so v2 has not held since.
func TestStableIndexNeedsThreeApplies(t *testing.T) {
	c := newCluster(t)
	c.applyOnlyAtLeader(c.registers.NewValueID())
	start := c.learnStableIndex(c.A, c.B, c.C)
	c.readFrom(c.otherReader, c.B, c.C, c.D)
	c.readSince(start)
	c.verify()
}

// Only A applies v2. Another key is written back to D and E, whose as_of for it is then that of A.
func TestWriteBackRaisesNoStableIndex(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.D, c.E)
	c.withOtherKey(c.write)
	c.applyOnlyAtLeader(c.registers.NewValueID())
	c.learnStableIndex(c.A, c.D, c.E)
	start := c.learnStableIndex(c.A, c.D, c.E)
	c.readFrom(c.otherReader, c.B, c.C, c.D)
	c.readSince(start)
	c.verify()
}

// A lookup begins; v2 is written; the lookup's own read shows that v2 is stable.
func TestStableIndexPrecedesTheLookup(t *testing.T) {
	c := newCluster(t)
	start := c.learnStableIndex(c.Servers...)
	c.write()
	c.AwaitConvergence()
	c.readSince(start)
	c.verify()
}

func TestAbsenceIsAsNewAsItsTombstone(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.E)
	start := c.learnStableIndex(c.A, c.B, c.C)
	c.deleteKey()
	c.keepStableIndex()
	c.readSince(start)
	c.verify()
}

// readDroppedDeletion deletes the key after a lookup has begun, and reads it from members when no tombstone is left.
func (c *cluster) readDroppedDeletion(beforeRead func(), members ...*world.Server) {
	c.t.Helper()
	start := c.learnStableIndex(members...)
	c.deleteKey()
	c.AwaitConvergence()
	c.keepStableIndex()
	beforeRead()
	c.readSince(start)
	c.verify()
}

func TestAbsenceIsAsNewAsDroppedTombstones(t *testing.T) {
	c := newCluster(t)
	c.readDroppedDeletion(func() {}, c.Servers...)
}

func TestRelayPassesOnTheAgeOfAnAbsence(t *testing.T) {
	c := newCluster(t)
	c.relayThrough(c.reader, c.B)
	c.readDroppedDeletion(func() {}, c.B)
	c.requireRelayedRead()
}

func TestAbsenceIsAsNewAsARestart(t *testing.T) {
	c := newCluster(t, func(tuning *shard.Tuning) { tuning.MinLogEntries, tuning.MaxLogBytes = 1, 256 })
	c.readDroppedDeletion(func() {
		// Later writes sync the removal of the tombstone, and push the deletion out of the log.
		for range 20 {
			c.withOtherKey(c.write)
		}
		c.AwaitConvergence()
		for _, server := range c.Servers {
			server.Crash()
		}
		c.Heal()
		c.AwaitConvergence()
	}, c.Servers...)
}

// D and E miss both the creation and the deletion of a key, so only A knows that its absence is new.
func TestAbsenceIsAsNewAsItsNewestReply(t *testing.T) {
	c := newCluster(t)
	c.deleteKey()
	c.AwaitConvergence()
	c.isolate(c.D, c.E)
	c.write()
	start := c.learnStableIndex(c.A, c.D, c.E)
	c.deleteKey()
	c.readSince(start)
	c.verify()
}

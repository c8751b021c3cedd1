package scenario

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// P, Q and R all hold v1, and only R knows that it is outdated.
func TestPendingReplyAnswersNoRead(t *testing.T) {
	c := newCellCluster(t)
	c.writePastR(func() {})
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// An absence needs no third fragment, but P and Q have missed the write that ends it.
func TestTwoMembersOfACellAnswerNoRead(t *testing.T) {
	c := newCellCluster(t)
	c.deleteKey()
	c.RunFor(roundTrips)
	c.writePastR(func() {})
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// A lookup that reaches no member of the cell reads v2 in the core. Those replies arrive after v3 and a second lookup.
func TestDeferredLookupTakesNoEarlierRead(t *testing.T) {
	c := newCellCluster(t)
	c.writePastR(func() {})
	reader, core := []world.Node{c.reader.Node}, listNodes(c.Servers...)
	c.setBothWays(reader, listNodes(c.CellServers...), world.Disconnected)
	c.Cells[0].DropsCoreReads = false
	c.setOneWay(core, reader, world.Buffering)
	c.startRead(c.reader)
	c.RunFor(10 * roundTrips)
	c.setOneWay(reader, core, world.Disconnected)
	c.setFeed(world.Connected, c.R)
	c.write()
	hasEnded := c.startRead(c.reader)
	c.RunFor(10 * roundTrips)
	c.setOneWay(core, reader, world.Connected)
	c.await("the end of the second read", hasEnded)
	c.verify()
}

// A placeholder has the lock's version and no data, so only the core can answer. It survives a fill, and is no corruption.
func TestLockedMarkerAnswersNoRead(t *testing.T) {
	c := newCellCluster(t)
	c.isUndecided = true
	c.write()
	c.RunFor(roundTrips)
	c.isUndecided = false
	c.R.Restart()
	c.RunFor(settlingTime)
	c.expect(c.R.GetRecord(c.key).IsPlaceholder(), "R has the placeholder after its fill")
	c.expect(!c.readInCell(c.CellServers...), "the cell alone does not answer")
	c.Cells[0].DropsCoreReads = false
	c.await("a read with the core", c.start(c.reader, func() bool { return c.registers.Read(c.reader, c.key) != nil }))
	// A front end adds its counters at its end.
	c.reader.Restart()
	c.expect(c.Counts["reads of pending keys"] > 0 && c.Counts["corruptions found by reads"] == 0, "the reader takes the key for pending")
	c.write()
	c.RunFor(roundTrips)
	c.expect(c.readInCell(c.CellServers...), "the cell answers after the release")
	c.verify()
}

func TestOldValuesAndAbsencesAreStableInACell(t *testing.T) {
	c := newCellCluster(t)
	c.expect(c.readSince(c.learnStableIndex()), "the value has held")
	c.deleteKey()
	c.RunFor(roundTrips)
	c.expect(c.readSince(c.learnStableIndex()), "the absence has held")
	c.verify()
}

// readAfterDeletion deletes the key after the reader has learned a stable index, so the absence has not held since.
func (c *cellCluster) readAfterDeletion(beforeRead func()) {
	c.t.Helper()
	start := c.learnStableIndex()
	c.keepStableIndex()
	c.deleteKey()
	beforeRead()
	c.AwaitConvergence()
	c.readSince(start)
	c.verify()
}

func TestCellKeepsTheIndexOfADeletion(t *testing.T) {
	newCellCluster(t).readAfterDeletion(func() {})
}

func TestAbsenceAfterAFillHasTheFillsIndex(t *testing.T) {
	c := newCellCluster(t)
	c.readAfterDeletion(func() {
		c.stopCell()
		c.startCell()
	})
}

// measureFragment returns the size of the coded part of R's fragment, and that of the whole fragment, which ends in a trailer.
func (c *cellCluster) measureFragment() (codedSize, size int) {
	record := c.R.GetRecord(c.key)
	hint := erasure.GetHint(&record)
	c.expect(len(hint) > 0, "the fragment has a trailer")
	// The hint is followed by its size and a magic byte.
	return len(record.Data) - len(hint) - 2, len(record.Data)
}

// corruptFragment damages the byte at offset in R's fragment.
func (c *cellCluster) corruptFragment(offset int) (isRepaired func() bool) {
	intact := bytes.Clone(c.R.GetRecord(c.key).Data)
	isRepaired = func() bool { return bytes.Equal(c.R.GetRecord(c.key).Data, intact) }
	c.expect(c.R.CorruptByte(c.key, func(int) int { return offset }) && !isRepaired(), "R has a damaged fragment")
	return isRepaired
}

func TestReadRepairsACorruptFragmentOfACell(t *testing.T) {
	codedSize, _ := newCellCluster(t).measureFragment()
	for offset := range codedSize {
		c := newCellCluster(t)
		isRepaired := c.corruptFragment(offset)
		c.readInCell(c.P, c.Q, c.R)
		c.expect(c.readInCell(c.P, c.Q, c.R, c.S), "three intact fragments answer")
		c.RunFor(settlingTime)
		c.expect(isRepaired(), "R has the intact fragment again")
		c.verify()
	}
}

// A read decodes the value without R's trailer, so it cannot notice this damage.
func TestScrubRepairsACorruptTrailerOfACell(t *testing.T) {
	codedSize, size := newCellCluster(t).measureFragment()
	for offset := codedSize; offset < size; offset++ {
		c := newCellCluster(t)
		isRepaired := c.corruptFragment(offset)
		c.expect(c.readInCell(c.P, c.Q, c.R), "the damaged fragment and two others answer")
		c.RunFor(2 * cellmember.GetDefaultTuning().ScrubPause)
		c.expect(isRepaired(), "R has the intact fragment again")
		c.verify()
	}
}

// A relay needs two round trips to the core for a large value, and then cannot return it. The front end
// must then read it at once, or its own read of the core would end after the timeout.
func TestFarCellReadsALargePendingValue(t *testing.T) {
	newCellCluster(t).readPendingValue(200*time.Millisecond, 100_000)
}

// N410: the relay cannot return the value, and the timeout allows no third round trip.
func TestFarCellReadsALargeValueInTwoRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 380 * time.Millisecond} {
		for _, valueSize := range []int{17_000, 100_000} {
			newCellCluster(t).readPendingValue(roundTrip, valueSize)
		}
	}
}

// N319: the network reorders the parts in which a relay returns the value, and there is no time for a second read of the core.
func TestFarCellAcceptsPartsInAnyOrder(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 350 * time.Millisecond} {
		c := newCellCluster(t)
		c.readPendingValue(roundTrip, 15_000)
		c.expect(c.Counts["parts of relayed values"] > 0, "a relay returns the value")
	}
}

// readPendingValue requires a relayed read of a pending value of valueSize bytes to succeed at roundTrip from the core.
func (c *cellCluster) readPendingValue(roundTrip time.Duration, valueSize int) {
	c.t.Helper()
	for _, inside := range c.Cells[0].Nodes {
		for _, server := range c.Servers {
			c.Network.SetRoundTrip(inside, server.GetNode(), roundTrip)
		}
	}
	key := kv.MakeShardKey(2, dataShard, 1, 0)
	var version kv.Index
	c.await("a large write", c.start(c.writer, func() bool {
		result := c.writer.Write(context.Background(), kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, Data: make([]byte, valueSize)})[0]
		version = result.Version
		return result.Err == nil
	}))
	c.AwaitConvergence()
	// The deletion cannot commit, so the key stays pending.
	c.isolate(c.Servers...)
	c.writer.GetProcess().Go(func() {
		c.writer.Write(context.Background(), kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, ExpectedVersion: version})
	})
	c.RunFor(time.Second)
	c.reader.SetRelayDomain(c.P.Slot)
	var err error
	c.await("the end of a read", c.start(c.reader, func() bool {
		_, err = c.reader.Read(context.Background(), key)
		return true
	}))
	c.expect(err == nil, "the read succeeds")
	c.verify()
}

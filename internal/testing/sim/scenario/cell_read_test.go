package scenario

import (
	"bytes"
	"testing"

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
	c.setOneWay(reader, core, world.Connected)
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

func TestReadRepairsACorruptFragmentOfACell(t *testing.T) {
	c := newCellCluster(t)
	intact := bytes.Clone(c.R.GetRecord(c.key).Data)
	c.expect(c.R.Corrupt(c.key), "R has a fragment")
	c.readInCell(c.P, c.Q, c.R)
	c.expect(c.readInCell(c.P, c.Q, c.R, c.S), "three intact fragments answer")
	c.RunFor(settlingTime)
	c.expect(bytes.Equal(c.R.GetRecord(c.key).Data, intact), "R has the intact fragment again")
	c.verify()
}

package scenario

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// corruptFragments damages one fragment of another key at each of members. It returns the keys, and a test that all are intact again.
func (c *cellCluster) corruptFragments(members ...*world.CellServer) (keys []kv.Key, isRepaired func() bool) {
	c.t.Helper()
	keys = c.changeManyKeys(rand.New(rand.NewPCG(1, 0)), 2, 12, nil)[:len(members)]
	c.AwaitConvergence()
	var intact [][]byte
	for index, member := range members {
		intact = append(intact, bytes.Clone(member.GetRecord(keys[index]).Data))
		c.expect(member.Corrupt(keys[index]), "the member has a fragment")
	}
	return keys, func() bool {
		for index, member := range members {
			if !bytes.Equal(member.GetRecord(keys[index]).Data, intact[index]) {
				return false
			}
		}
		return true
	}
}

// N318: each repair dropped the member's table, so that two members were left.
func TestThreeMembersRepairAtOnceWithoutTheCore(t *testing.T) {
	c := newCellCluster(t)
	members := []*world.CellServer{c.P, c.Q, c.R}
	keys, isRepaired := c.corruptFragments(members...)
	c.setBothWays(c.Cells[0].Nodes, listNodes(c.Servers...), world.Disconnected)
	for index, member := range members {
		member.Repair(dataShard, keys[index])
	}
	for range 20 {
		c.RunFor(roundTrips / 4)
		c.expect(c.CountServing(dataShard, c.group) == kv.GroupSize, "every member keeps serving")
	}
	c.expect(isRepaired(), "the members have their intact fragments again")
	c.await("the reads of the repaired keys", c.start(c.reader, func() bool {
		_, err := c.reader.Read(context.Background(), keys[0])
		return err == nil
	}))
	c.verify()
}

func TestRepairUsesTheCoreWhileTwoMembersAreDown(t *testing.T) {
	c := newCellCluster(t)
	keys, isRepaired := c.corruptFragments(c.R)
	c.S.Crash()
	c.T.Crash()
	c.R.Repair(dataShard, keys[0])
	c.RunFor(settlingTime)
	c.expect(isRepaired(), "R has its intact fragment again")
	c.verify()
}

// The replies to R are older than a deletion that R has applied when they arrive.
func TestRepairRestoresNoDeletedValue(t *testing.T) {
	c := newCellCluster(t)
	others := listNodes(c.P, c.Q, c.S, c.T)
	c.setOneWay(others, listNodes(c.R), world.Buffering)
	c.R.Repair(dataShard, c.key)
	c.RunFor(roundTrips)
	c.deleteKey()
	c.RunFor(roundTrips)
	c.setOneWay(others, listNodes(c.R), world.Connected)
	c.RunFor(roundTrips)
	c.expect(!c.R.GetRecord(c.key).HasValue(), "R does not have the deleted key")
	c.verify()
}

func TestScrubRepairsFragmentsThatNoLookupReads(t *testing.T) {
	c := newCellCluster(t)
	_, isRepaired := c.corruptFragments(c.P, c.Q, c.R, c.S, c.T)
	c.RunFor(time.Second)
	c.expect(!isRepaired(), "the fragments are damaged before the scrub")
	c.RunFor(2 * cellmember.GetDefaultTuning().ScrubPause)
	c.expect(isRepaired(), "the members have their intact fragments again")
	c.verify()
}

package quorumread

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// newNeighborNetwork is newCellNetwork with two members out in every cell. Neighbor i has the servers from 11+5i.
func newNeighborNetwork(t *testing.T, key kv.Key, neighborCount int) *testNetwork {
	n := newCellNetwork(t, key)
	n.silence(9, 10)
	for index := range neighborCount {
		group := kv.Group{Epoch: testGeneration + 1 + kv.Generation(index)}
		for slot := range group.Servers {
			server := kv.ServerID(11 + kv.GroupSize*index + slot)
			n.addMember(server)
			n.members[server].tables.CreateInCell(testShard)
			n.putRecord(server, key, makeTestRecord(server, key, kv.Fragment, 5))
			n.setCellView(server, 5, group.Epoch)
			group.Servers[slot] = server
		}
		n.silence(group.Servers[kv.Quorum:]...)
		n.neighborGroups = append(n.neighborGroups, group)
	}
	n.runLoad(2000, time.Second, 1<<20, nil)
	return n
}

// runMeasuredLoad returns the lookups of two seconds at 2,000 a second, and the growth of the counters.
func (n *testNetwork) runMeasuredLoad() (lookups []testLookup, counts Counters) {
	start, before := len(n.lookups), *n.reader.GetCounters()
	n.runLoad(2000, 2*time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	n.checkIdle()
	for counter, total := range n.reader.GetCounters() {
		counts[counter] = total - before[counter]
	}
	return n.lookups[start:], counts
}

func TestLateGroupIsReadInANeighbor(t *testing.T) {
	const slowDelay = 250 * time.Millisecond
	for _, test := range []struct {
		name          string
		neighborCount int
		prepare       func(n *testNetwork)
		maxP99        time.Duration
	}{
		{"slow member", 1, func(n *testNetwork) { n.members[8].delay = slowDelay }, 2 * minDetourDelay},
		{"silent member", 1, func(n *testNetwork) { n.silence(8) }, 2 * minDetourDelay},
		{"member of another generation", 1, func(n *testNetwork) { n.setCellView(8, 5, testGeneration+9) }, 2 * minDetourDelay},
		{"the first neighbor is slow too", 2, func(n *testNetwork) { n.members[8].delay, n.members[12].delay = slowDelay, slowDelay }, 3 * minDetourDelay},
		{"the first neighbor is down", 2, func(n *testNetwork) { n.silence(8, 11, 12, 13) }, 2*minDetourDelay + maxCellSilence},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newNeighborNetwork(t, makeTestKey(0), test.neighborCount)
			test.prepare(n)
			n.members[8].readCount = 0
			lookups, counts := n.runMeasuredLoad()
			if p99 := getP99(lookups); p99 > test.maxP99 || counts[CountCoreReads] != 0 || counts[CountNoQuorum]+counts[CountShed] != 0 {
				t.Errorf("p99 = %v, counters = %v; expected at most %v, no read in the core and no failure", p99, counts, test.maxP99)
			}
			if count := n.members[8].readCount; count > len(lookups)/4 {
				t.Errorf("the late member got %d reads for %d lookups, expected at most a quarter", count, len(lookups))
			}
		})
	}
}

func TestReadsStayInTheCell(t *testing.T) {
	for name, prepare := range map[string]func(n *testNetwork){
		"two members are out": func(*testNetwork) {},
		"a spare member replaces a slow one": func(n *testNetwork) {
			n.members[9].lossPercent = 0
			n.runLoad(2000, 2*time.Second, 1<<20, nil)
			n.members[8].delay = time.Second
		},
		"the slow member has recovered": func(n *testNetwork) {
			n.members[8].delay = time.Second
			n.runLoad(2000, 10*time.Second, 1<<20, nil)
			n.members[8].delay = 0
			n.runLoad(2000, maxDetourPeriod, 1<<20, nil)
		},
		"the neighbor is farther than the member is slow": func(n *testNetwork) {
			n.members[8].delay = 60 * time.Millisecond
			for _, server := range n.neighborGroups[0].Servers {
				n.members[server].delay = 80 * time.Millisecond
			}
			n.runLoad(2000, 3*time.Second, 1<<20, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNeighborNetwork(t, makeTestKey(0), 1)
			prepare(n)
			if _, counts := n.runMeasuredLoad(); counts[CountNeighborReads] != 0 || counts[CountNoQuorum] != 0 {
				t.Errorf("counters = %v, expected no read in a neighbor and no failure", counts)
			}
		})
	}
}

func TestKeyThatIsPendingInTheNeighborIsReadInTheCore(t *testing.T) {
	key := makeTestKey(1 << 21)
	n := newNeighborNetwork(t, key, 1)
	n.silence(8)
	n.invalidate(key, 6, 11)
	n.writeInCore(key, 6)
	// The model of a relay returns its own fragment, so the front end must read the core itself.
	n.members[11].relayDelay, n.members[12].relayDelay, n.members[13].relayDelay = time.Hour, time.Hour, time.Hour
	token := n.startLookup(key)
	n.runFor(time.Second)
	if lookup := &n.lookups[token]; lookup.Version != 6 || n.reader.GetCounters()[CountNeighborReads] != 1 {
		t.Errorf("version = %d, error = %v, counters = %v; expected version 6 after one read in the neighbor", lookup.Version, lookup.Err, n.reader.GetCounters())
	}
}

func TestNeighborsAreReadAtABoundedRate(t *testing.T) {
	n := newNeighborNetwork(t, makeTestKey(0), 1)
	n.silence(7, 8)
	const duration = 400 * time.Millisecond
	n.runLoad(20000, duration, 1<<20, nil)
	count, limit := n.reader.GetCounters()[CountNeighborReads], uint64((duration+maxQueueDelay)/neighborReadInterval)+1
	if count > limit || count < limit/2 {
		t.Errorf("neighbor read count = %d in %v, expected %d to %d", count, duration, limit/2, limit)
	}
	n.runFor(3 * time.Second)
	n.checkIdle()
}

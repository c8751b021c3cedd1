package quorumread

import (
	"errors"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	testGeneration kv.Generation = 7
	coreDistance                 = 100 * time.Millisecond
)

var (
	coreServers = []kv.ServerID{1, 2, 3, 4, 5}
	cellServers = []kv.ServerID{6, 7, 8, 9, 10}
)

// newCellNetwork runs the Reader on server 6, of a cell of five. It reads pending keys in the core itself. Every server holds version 5 of key.
func newCellNetwork(t *testing.T, key kv.Key) *testNetwork {
	n := newTestNetwork(t, kv.GroupSize)
	n.reader = NewReader(Config{Router: n, Output: n, LocalServer: cellServers[0]})
	n.cellGroup = kv.Group{Epoch: testGeneration, Servers: [kv.GroupSize]kv.ServerID(cellServers)}
	n.writeInCore(key, 5)
	for slot, server := range cellServers {
		n.members[coreServers[slot]].delay = coreDistance
		n.addMember(server)
		n.members[server].tables.CreateInCell(testShard)
	}
	n.writeInCell(key, 5, cellServers...)
	n.reader.getCellReader().findRoute(key).deferringSlot = 0
	return n
}

func (n *testNetwork) writeInCore(key kv.Key, version kv.Index) {
	for _, server := range coreServers {
		n.putRecord(server, key, makeTestRecord(server, key, kv.Fragment, version))
		n.setView(server, kv.View{AsOf: version}, true)
	}
}

func (n *testNetwork) writeInCell(key kv.Key, version kv.Index, servers ...kv.ServerID) {
	for _, server := range servers {
		n.putRecord(server, key, makeTestRecord(server, key, kv.Fragment, version))
		n.setCellView(server, version, testGeneration)
	}
}

func (n *testNetwork) setCellView(server kv.ServerID, asOf kv.Index, generation kv.Generation) {
	table := n.members[server].tables.Get(testShard)
	table.Lock()
	defer table.Unlock()
	table.SetCellView(kv.Position{Term: 1, Index: asOf}, []kv.Generation{generation}, true)
}

func (n *testNetwork) invalidate(key kv.Key, index kv.Index, servers ...kv.ServerID) {
	for _, server := range servers {
		table := n.members[server].tables.Get(testShard)
		table.Lock()
		table.Invalidate(key.GetDigest(), kv.Position{Term: 1, Index: index})
		table.Unlock()
	}
}

func (n *testNetwork) silence(servers ...kv.ServerID) {
	for _, server := range servers {
		n.members[server].lossPercent = 100
	}
}

func TestCellRead(t *testing.T) {
	key := makeTestKey(1)
	for _, test := range []struct {
		name                  string
		prepare               func(n *testNetwork)
		expectedVersion       kv.Index
		expectedCoreReadCount uint64
	}{
		{"members agree", func(*testNetwork) {}, 5, 0},
		{"two members are silent", func(n *testNetwork) { n.silence(7, 10) }, 5, 0},
		{"one member lags", func(n *testNetwork) { n.writeInCell(key, 6, 6, 8, 9, 10) }, 6, 0},
		{"one member is pending", func(n *testNetwork) { n.invalidate(key, 6, 6) }, 5, 0},
		{"one fragment is damaged", func(n *testNetwork) {
			record := makeTestRecord(7, key, kv.Fragment, 5)
			record.Data[len(record.Data)/2] ^= 1
			n.putRecord(7, key, record)
		}, 5, 0},
		{"the members that hold the invalidation are not asked first", func(n *testNetwork) {
			n.invalidate(key, 6, 8, 9, 10)
			n.writeInCore(key, 6)
		}, 6, 1},
		{"the only live member with the invalidation", func(n *testNetwork) {
			n.invalidate(key, 6, 8, 9, 10)
			n.writeInCore(key, 6)
			n.silence(9, 10)
		}, 6, 1},
		{"one member lags and two are silent", func(n *testNetwork) {
			n.writeInCell(key, 6, 6, 8, 9, 10)
			n.writeInCore(key, 6)
			n.silence(9, 10)
		}, 6, 1},
		{"three members are silent", func(n *testNetwork) { n.silence(7, 8, 9) }, 5, 1},
		{"three members serve another generation", func(n *testNetwork) {
			for _, server := range cellServers[2:] {
				n.setCellView(server, 5, testGeneration+1)
			}
			n.writeInCore(key, 6)
		}, 6, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newCellNetwork(t, key)
			test.prepare(n)
			token := n.startLookup(key)
			n.runFor(2 * time.Second)
			lookup, counters := &n.lookups[token], n.reader.GetCounters()
			if lookup.Err != nil || lookup.Version != test.expectedVersion || counters[CountCoreReads] != test.expectedCoreReadCount {
				t.Errorf("error = %v, version = %d, core read count = %d; expected version %d and count %d",
					lookup.Err, lookup.Version, counters[CountCoreReads], test.expectedVersion, test.expectedCoreReadCount)
			}
			if limit := 20*time.Millisecond + time.Duration(test.expectedCoreReadCount)*(coreDistance+maxCellSilence+initialHedgeDelay); lookup.latency > limit {
				t.Errorf("latency = %v, expected at most %v", lookup.latency, limit)
			}
			if counters[CountWriteBacks] != 0 {
				t.Errorf("write-back count = %d, expected 0", counters[CountWriteBacks])
			}
			n.checkIdle()
		})
	}
}

func TestPendingKeyIsResolvedInTheCellWhileTheCoreIsDown(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.silence(coreServers...)
	n.invalidate(key, 6, cellServers...)
	resolved := n.startLookup(key)
	n.runFor(30 * time.Millisecond)
	n.writeInCell(key, 6, cellServers...)
	n.runFor(deferralInterval + time.Millisecond)
	if lookup := &n.lookups[resolved]; lookup.Version != 6 {
		t.Errorf("version = %d, error = %v; expected version 6", lookup.Version, lookup.Err)
	}
	n.invalidate(key, 7, cellServers...)
	failed := n.startLookup(key)
	n.runFor(3 * time.Second)
	if lookup := &n.lookups[failed]; !errors.Is(lookup.Err, kv.ErrNoQuorum) || lookup.latency > DefaultTimeout+time.Millisecond {
		t.Errorf("error = %v after %v, expected %v at the timeout", lookup.Err, lookup.latency, kv.ErrNoQuorum)
	}
	n.checkIdle()
}

// The key changes every millisecond and stays pending, so a lookup that shares an earlier read in the core gets too old a version.
func TestFailureInADistantCoreCostsNoSecondRoundTrip(t *testing.T) {
	const distance = 400 * time.Millisecond
	key := makeTestKey(1)
	for _, failed := range coreServers {
		n := newCellNetwork(t, key)
		for _, server := range coreServers {
			n.members[server].delay = distance
		}
		n.invalidate(key, 6, cellServers...)
		for range 10 {
			n.startLookup(key)
			n.runFor(DefaultTimeout)
		}
		n.silence(failed)
		token := n.startLookup(key)
		n.runFor(2 * DefaultTimeout)
		if lookup := &n.lookups[token]; lookup.Err != nil || lookup.latency > distance+distance/4 {
			t.Errorf("without server %d: error = %v, latency = %v; expected about %v", failed, lookup.Err, lookup.latency, distance)
		}
	}
}

func TestDeferredLookupsShareOnlyLaterReads(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.invalidate(key, 1000, cellServers...)
	const lookupCount, firstVersion = 240, 6
	for i := range lookupCount {
		n.writeInCore(key, kv.Index(firstVersion+i))
		n.startLookup(key)
		n.runFor(time.Millisecond)
	}
	n.runFor(2 * time.Second)
	for i, lookup := range n.lookups {
		if lookup.Version < kv.Index(firstVersion+i) || lookup.latency > coreDistance+2*deferralInterval {
			t.Fatalf("lookup %d: version = %d, error = %v, latency = %v", i, lookup.Version, lookup.Err, lookup.latency)
		}
	}
	counters := n.reader.GetCounters()
	if counters[CountCoreReads] > lookupCount/10 || counters[CountPendingReads] != lookupCount {
		t.Errorf("core read count = %d, pending read count = %d, for %d lookups", counters[CountCoreReads], counters[CountPendingReads], lookupCount)
	}
	if delay := n.reader.cell.hedge.delay; delay > initialHedgeDelay {
		t.Errorf("hedge delay in the cell = %v, expected no effect of the core's distance", delay)
	}
	n.checkIdle()
}

func TestFailedCellGroupReadsTheCoreAtABoundedRate(t *testing.T) {
	n := newCellNetwork(t, makeTestKey(0))
	n.silence(7, 8, 9)
	for i := range 20000 {
		n.startLookup(makeTestKey(i))
		n.runFor(50 * time.Microsecond)
	}
	count, limit := n.reader.GetCounters()[CountCoreReads], uint64((time.Second+maxQueueDelay)/coreReadInterval)
	if count > limit || count < limit/2 {
		t.Errorf("core read count = %d in one second, expected %d to %d", count, limit/2, limit)
	}
	n.runFor(3 * time.Second)
	n.checkIdle()
}

func TestRelayInACellReadsAPendingKeyInTheCore(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true, IsInCell: true})
	n.invalidate(key, 6, cellServers...)
	n.writeInCore(key, 6)
	request := Request{ID: 6 | forwardBit, Operation: OperationRelay, Key: key, SentAt: n.now}
	if n.reader.StartRelay(n.now, 0, &request) {
		t.Error("a server of a cell accepted a relayed read for the core")
	}
	request.Generation = testGeneration
	n.reader.StartRelay(n.now, 0, &request)
	n.runFor(time.Second)
	if responses := n.relayResponses; len(responses) != 2 || responses[0].Status != StatusPending || responses[1].Version != 6 {
		t.Errorf("responses = %+v, expected StatusPending and then version 6", responses)
	}
	if count := n.reader.GetCounters()[CountRelayed]; count != 0 {
		t.Errorf("relayed read count = %d, expected a direct read of the core", count)
	}
}

func TestCoreResultIsDatedByTheStableIndexOfTheCell(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.startLookup(key)
	n.runFor(time.Second)
	n.invalidate(key, 6, cellServers...)
	start, token := n.reader.GetSequence(), n.startLookup(key)
	n.runFor(time.Second)
	if lookup := &n.lookups[token]; lookup.Version != 5 || !lookup.HeldSince(start) {
		t.Errorf("version = %d, StableAt = %d; expected version 5, held since %d", lookup.Version, lookup.StableAt, start)
	}
}

func TestPendingKeyGoesToOneMemberOfTheCell(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.invalidate(key, 6, cellServers...)
	n.reader.cell.findRoute(key).deferringSlot = 2
	n.startLookup(key)
	n.runFor(time.Second)
	if count := n.members[cellServers[2]].relayDatagramCount; count != 1 || n.reader.GetCounters()[CountCoreReads] != 0 {
		t.Errorf("relayed read count = %d, counters = %v; expected one, and no read in the core", count, n.reader.GetCounters())
	}
	n.checkIdle()
}

func TestKeyThatStaysPendingSkipsTheMembers(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.invalidate(key, 6, cellServers...)
	n.reader.cell.findRoute(key).deferringSlot = 2
	relay := n.members[cellServers[2]]
	relay.reportsPending = true
	countReads := func(lookupCount int) uint64 {
		before := n.reader.GetCounters()[CountReads]
		for range lookupCount {
			n.startLookup(key)
			n.runFor(pendingKeyLifetime / 2)
		}
		return n.reader.GetCounters()[CountReads] - before
	}
	if first, later := countReads(1), countReads(10); first == 0 || later != 0 || relay.relayDatagramCount != 11 {
		t.Errorf("read counts = %d and %d, relayed read count = %d; expected reads only for the first of 11 lookups", first, later, relay.relayDatagramCount)
	}
	relay.reportsPending = false
	n.writeInCell(key, 6, cellServers...)
	countReads(2)
	if count := countReads(1); count != kv.Quorum || n.lookups[len(n.lookups)-1].Version != 6 {
		t.Errorf("read count = %d after the value has arrived, expected %d and version 6", count, kv.Quorum)
	}
	n.checkIdle()
}

func TestSlowMemberOfACellGetsEachRequestOnce(t *testing.T) {
	n := newCellNetwork(t, makeTestKey(0))
	n.silence(9, 10)
	n.runLoad(2000, time.Second, 1<<20, nil)
	slow, silent := n.members[8], n.members[9]
	slow.delay, slow.readCount, silent.readDatagramCount = 60*time.Millisecond, 0, 0
	start := len(n.lookups)
	n.runLoad(2000, time.Second, 1<<20, nil)
	lookupCount := len(n.lookups) - start
	if slow.readCount > lookupCount*101/100 || silent.readDatagramCount > 10 || n.reader.GetCounters()[CountCoreReads] != 0 {
		t.Errorf("%d lookups sent %d reads to the slow member, %d datagrams to a silent one, and %d reads to the core",
			lookupCount, slow.readCount, silent.readDatagramCount, n.reader.GetCounters()[CountCoreReads])
	}
}

func TestPendingKeysOfOneHomeGroupShareDatagrams(t *testing.T) {
	const keyCount = 1000
	n := newCellNetwork(t, makeTestKey(0))
	for index := range keyCount {
		n.invalidate(makeTestKey(index), 6, cellServers...)
		n.startLookup(makeTestKey(index))
		n.runFor(time.Second / keyCount)
	}
	n.runFor(time.Second)
	if p99 := getP99(n.lookups); p99 > coreDistance+2*deferralInterval {
		t.Errorf("p99 = %v, expected the core's round trip and at most %v", p99, 2*deferralInterval)
	}
	// The first reads time out and are repeated, because the distance is not known yet.
	for _, server := range coreServers {
		if count, limit := n.members[server].readDatagramCount, int(time.Second/deferralInterval)*3/2; count > limit {
			t.Errorf("server %d got %d datagrams in one second, expected at most %d", server, count, limit)
		}
	}
}

func TestSlowCoreGetsFewerBatches(t *testing.T) {
	const keyCount, slowDelay = 2000, 300 * time.Millisecond
	n := newCellNetwork(t, makeTestKey(0))
	n.silence(4, 5)
	for _, server := range coreServers {
		n.members[server].delay = 0
	}
	slow := n.members[3]
	for index := range 2 * keyCount {
		if index == keyCount {
			slow.delay, slow.readDatagramCount = slowDelay, 0
		}
		n.invalidate(makeTestKey(index), 6, cellServers...)
		n.startLookup(makeTestKey(index))
		n.runFor(time.Second / keyCount)
	}
	count := slow.readDatagramCount
	n.runFor(time.Second)
	if limit := int(time.Second / deferralInterval / 2); count > limit {
		t.Errorf("the slow member got %d datagrams in one second, expected at most %d", count, limit)
	}
	if p99 := getP99(n.lookups); p99 > 2*slowDelay+deferralInterval {
		t.Errorf("p99 = %v, counters = %v; expected at most two round trips of %v", p99, n.reader.GetCounters(), slowDelay)
	}
	n.checkIdle()
}

func TestFrontEndWaitsForARelayThatWaitsForASlowCore(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.invalidate(key, 6, cellServers...)
	n.reader.cell.findRoute(key).deferringSlot = 2
	relay := n.members[cellServers[2]]
	relay.reportsPending, relay.relayDelay = true, 2*recoveryHedgeDelay
	token := n.startLookup(key)
	n.runFor(time.Second)
	if counters := n.reader.GetCounters(); n.lookups[token].Err != nil || counters[CountRelayHedges]+counters[CountCoreReads] != 0 {
		t.Errorf("error = %v, counters = %v; expected the result of the first relay, and no read in the core", n.lookups[token].Err, counters)
	}
}

func TestRelayReleasesItsRequestersOnlyIfItIsCutOffFromTheCore(t *testing.T) {
	for _, silentCount := range []int{kv.Quorum, kv.GroupSize} {
		key := makeTestKey(1)
		n := newCellNetwork(t, key)
		n.invalidate(key, 6, cellServers...)
		n.silence(coreServers[:silentCount]...)
		n.reader.StartRelay(n.now, 0, &Request{ID: 6 | forwardBit, Operation: OperationRelay, Key: key, SentAt: n.now, Generation: testGeneration})
		n.runFor(recoveryHedgeDelay + maxCellSilence)
		if isReleased := n.relayResponses[len(n.relayResponses)-1].Status == StatusUnavailable; isReleased != (silentCount == kv.GroupSize) {
			t.Errorf("%d silent members of the core: responses = %+v", silentCount, n.relayResponses)
		}
	}
}

func TestSaturatedGroupOfACellCostsAnotherNoLookup(t *testing.T) {
	const capacity = 1000
	n := newCellNetwork(t, makeTestKey(0))
	n.groups, n.secondCellGroup.Epoch = append(n.groups, n.groups[0]), testGeneration
	for slot := range n.secondCellGroup.Servers {
		server := kv.ServerID(11 + slot)
		n.addMember(server)
		n.members[server].tables.CreateInCell(testShard)
		n.setCellView(server, 5, testGeneration)
		n.secondCellGroup.Servers[slot] = server
	}
	n.silence(append([]kv.ServerID{14, 15}, coreServers...)...)
	n.members[13].serviceTime = time.Second / capacity
	var tokens [2][]int
	for index := range 16 * capacity {
		key := makeTestKey(index)
		tokens[key.Shard(2)-1] = append(tokens[key.Shard(2)-1], n.startLookup(key))
		n.runFor(time.Second / (4 * capacity))
	}
	n.runFor(2 * time.Second)
	var successCounts [2]int
	for group := range tokens {
		for _, token := range tokens[group] {
			if n.lookups[token].Err == nil {
				successCounts[group]++
			}
		}
	}
	if successCounts[0] != len(tokens[0]) || successCounts[1] < 4*capacity*9/10 {
		t.Errorf("answered lookups = %v in 4 s, expected all %d of the first group, and 90%% of the second's capacity", successCounts, len(tokens[0]))
	}
}

func TestFewCellsReadANearCoreMoreOften(t *testing.T) {
	const keyCount = 1000
	for cellCount, expectedInterval := range map[int]time.Duration{1: minHedgeDelay, 9: deferralInterval / 2, 18: deferralInterval, 40: deferralInterval} {
		n := newCellNetwork(t, makeTestKey(0))
		n.reader.SetRelayPolicy(RelayPolicy{IsInCell: true, CellCount: cellCount})
		for _, server := range coreServers {
			n.members[server].delay = n.members[cellServers[1]].delay
		}
		for index := range keyCount {
			n.invalidate(makeTestKey(index), 6, cellServers...)
			n.startLookup(makeTestKey(index))
			n.runFor(time.Second / keyCount)
		}
		n.runFor(time.Second)
		if p99 := getP99(n.lookups); p99 > expectedInterval+2*time.Millisecond {
			t.Errorf("p99 with %d cells = %v, expected about %v", cellCount, p99, expectedInterval)
		}
		for _, server := range coreServers {
			if count, limit := n.members[server].readDatagramCount, int(time.Second/expectedInterval)*11/10; count > limit {
				t.Errorf("server %d got %d datagrams in one second from one of %d cells, expected at most %d", server, count, cellCount, limit)
			}
		}
	}
}

func TestFloodOfAPendingKeyIsAnsweredWhileTheCoreAnswers(t *testing.T) {
	const interval, lookupCount = 20 * time.Microsecond, 25_000
	key := makeTestKey(1)
	for _, isCoreSilent := range []bool{false, true} {
		n := newCellNetwork(t, key)
		n.invalidate(key, 6, cellServers...)
		if isCoreSilent {
			n.silence(coreServers...)
		}
		peakCount := 0
		for index := range lookupCount {
			n.startLookup(key)
			if index%50 == 0 {
				n.runFor(50 * interval)
			}
			peakCount = max(peakCount, n.reader.GetLookupCount())
		}
		n.runFor(3 * time.Second)
		if peakCount <= maxLookupsForSilentGroups || peakCount > MaxLookups/2 {
			t.Errorf("peak of unfinished lookups = %d, expected %d to %d", peakCount, maxLookupsForSilentGroups+1, MaxLookups/2)
		}
		// The first lookups are shed before any result has arrived.
		for index, lookup := range n.lookups[lookupCount/2:] {
			if (lookup.Err != nil) != isCoreSilent {
				t.Fatalf("error of lookup %d = %v with isCoreSilent = %v", lookupCount/2+index, lookup.Err, isCoreSilent)
			}
		}
		n.checkIdle()
	}
}

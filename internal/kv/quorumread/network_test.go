package quorumread

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

const (
	testShard     kv.ShardID = 1
	baseRoundTrip            = 200 * time.Microsecond
)

// testMember is a server with the conditions of the path to it.
type testMember struct {
	tables         *ramtable.Tables
	lossPercent    int
	delay          time.Duration
	hasLostRecords bool
	// relayDelay is the duration of the member's own quorum read. It finds every key absent.
	relayDelay time.Duration
	// reportsPending makes the member send StatusPending at once.
	reportsPending bool
	// ignoresCombining makes the member silent as a combiner only.
	ignoresCombining bool
	// relayDatagramCount counts the distinct send times of requests to relay.
	relayDatagramCount int
	relayedAt          MonotonicTime
	readCount          int
	// readDatagramCount and readAt are the same for requests to read.
	readDatagramCount int
	readAt            MonotonicTime
	streamFreeAt      MonotonicTime
	// Each request occupies the member for serviceTime.
	serviceTime time.Duration
	freeAt      MonotonicTime
	// withholdsData makes the member treat the Reader's address as unproven, so that all data needs the stream.
	withholdsData bool
}

type delivery struct {
	at       MonotonicTime
	server   kv.ServerID
	response Response
}

type deliveryHeap []delivery

func (h *deliveryHeap) Len() int           { return len(*h) }
func (h *deliveryHeap) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }
func (h *deliveryHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *deliveryHeap) Push(item any)      { *h = append(*h, item.(delivery)) }
func (h *deliveryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type testLookup struct {
	Result
	startedAt   MonotonicTime
	latency     time.Duration
	isDone      bool
	hint        []byte
	hintLatency time.Duration
}

// testNetwork runs one Reader against members in virtual time. A member serves a request when it is sent.
type testNetwork struct {
	t      testing.TB
	random *rand.Rand
	now    MonotonicTime
	reader *Reader
	// groups are all routes to testShard; a key uses the one that its hash selects.
	groups []kv.Group
	// cellGroup holds every key, unless its Epoch is 0. secondCellGroup likewise takes shard 2.
	cellGroup, secondCellGroup kv.Group
	neighborGroups             []kv.Group
	members                    map[kv.ServerID]*testMember
	deliveries                 deliveryHeap
	lookups                    []testLookup
	relayResponses             []Response
	corrupt                    map[kv.ServerID]int
	onStaleRoute               func(server kv.ServerID, epoch kv.Epoch)
	// All requests share one link with an unbounded queue, which passes one per linkInterval.
	linkInterval time.Duration
	linkFreeAt   MonotonicTime
	// maxDataSize, unless 0, bounds the data of a datagram. Each member's stream passes one request per streamInterval.
	maxDataSize    int
	streamInterval time.Duration
	// expectedValue, unless nil, replaces makeTestValue in the check of each result.
	expectedValue []byte
}

// newTestNetwork creates serverCount servers; server s is in slot (s-1) % GroupSize.
func newTestNetwork(t testing.TB, serverCount int) *testNetwork {
	n := &testNetwork{t: t, random: rand.New(rand.NewPCG(1, 2)), now: MonotonicTime(time.Second),
		members: map[kv.ServerID]*testMember{}, corrupt: map[kv.ServerID]int{}}
	n.reader = NewReader(Config{Router: n, Output: n, EstimateStreamWait: n.estimateStreamWait})
	for server := range kv.ServerID(serverCount) {
		n.addMember(server + 1)
	}
	for range 1 + 2*(serverCount-kv.GroupSize) {
		var group kv.Group
		for slot := range group.Servers {
			group.Servers[slot] = kv.ServerID(n.random.IntN(serverCount/kv.GroupSize)*kv.GroupSize + slot + 1)
		}
		n.groups = append(n.groups, group)
	}
	return n
}

func (n *testNetwork) addMember(server kv.ServerID) {
	n.members[server] = &testMember{tables: ramtable.NewTables()}
	n.members[server].tables.Create(testShard)
	n.setView(server, kv.View{AsOf: 1}, true)
}

func (n *testNetwork) setView(server kv.ServerID, view kv.View, isServing bool) {
	table := n.members[server].tables.Get(testShard)
	table.Lock()
	defer table.Unlock()
	table.SetView(view, isServing)
}

func makeTestKey(keyIndex int) kv.Key {
	return new(kv.HashSecret).MakeKey(1, binary.AppendUvarint(nil, uint64(keyIndex)))
}

func makeTestValue(version kv.Index) []byte { return bytes.Repeat([]byte{byte(version)}, 40) }

func makeTestRecord(server kv.ServerID, key kv.Key, kind kv.Kind, version kv.Index) kv.Record {
	record := kv.Record{Kind: kind, Version: version}
	if record.HasValue() {
		record.Data = erasure.Seal(key, version, makeTestValue(version))
	}
	if kind == kv.Fragment {
		record.Data = erasure.AppendFragment(nil, record.Data, key.FragmentIndex(kv.Slot((server-1)%kv.GroupSize)))
	}
	return record
}

func (n *testNetwork) putRecord(server kv.ServerID, key kv.Key, record kv.Record) {
	table := n.members[server].tables.Get(testShard)
	table.Lock()
	defer table.Unlock()
	table.Put(key, record)
}

func (n *testNetwork) Route(key kv.Key) (kv.ShardID, kv.Group, bool) {
	shard := key.Shard(len(n.groups))
	return shard, n.groups[shard-1], true
}

func (n *testNetwork) RouteInCell(key kv.Key) (kv.Group, bool) {
	if n.secondCellGroup.Epoch != 0 && key.Shard(len(n.groups)) == 2 {
		return n.secondCellGroup, true
	}
	return n.cellGroup, n.cellGroup.Epoch != 0 && key.IsInCells()
}

func (n *testNetwork) RouteInNeighbor(_ kv.Key, index int) (kv.Group, bool) {
	if len(n.neighborGroups) == 0 {
		return kv.Group{}, false
	}
	return n.neighborGroups[index%len(n.neighborGroups)], true
}

func (n *testNetwork) ReportStaleRoute(_ kv.ShardID, server kv.ServerID, epoch kv.Epoch) {
	if n.onStaleRoute != nil {
		n.onStaleRoute(server, epoch)
	}
}

func (n *testNetwork) ReportCorruption(_ kv.ShardID, _ kv.Key, server kv.ServerID) {
	n.corrupt[server]++
}

func (n *testNetwork) Send(server kv.ServerID, request *Request) {
	member := n.members[server]
	if request.Operation == OperationRead {
		if member.readCount++; member.readAt != n.now {
			member.readAt = n.now
			member.readDatagramCount++
		}
	}
	if request.Operation.IsRelayed() && member.relayedAt != n.now {
		member.relayedAt = n.now
		member.relayDatagramCount++
	}
	if n.random.IntN(100) < member.lossPercent || request.Operation == OperationCombine && member.ignoresCombining {
		return
	}
	d := delivery{at: n.now.Add(baseRoundTrip + member.delay + time.Duration(n.random.IntN(100))*time.Microsecond), server: server}
	if n.linkInterval != 0 {
		n.linkFreeAt = max(n.linkFreeAt, n.now).Add(n.linkInterval)
		d.at += n.linkFreeAt - n.now
	}
	if member.serviceTime != 0 {
		member.freeAt = max(member.freeAt, n.now).Add(member.serviceTime)
		d.at += member.freeAt - n.now
	}
	served := *request
	served.Shard = testShard
	if request.Operation.IsRelayed() && member.reportsPending {
		heap.Push(&n.deliveries, delivery{d.at, server, Response{ID: request.ID, Status: StatusPending, SentAt: request.SentAt}})
	}
	if request.Operation.IsRelayed() {
		served.Operation, served.SentAt, d.at = OperationRead, served.SentAt.Add(member.relayDelay), d.at.Add(member.relayDelay)
	}
	if Serve(member.tables, &served, &d.response); request.Operation.IsRelayed() {
		d.response.AsOf = 0
	}
	switch {
	case request.UseStream:
		member.streamFreeAt = max(member.streamFreeAt, n.now).Add(n.streamInterval)
		d.at, d.response.SentAt = d.at+member.streamFreeAt-n.now, 0
	case member.withholdsData:
		FitResponse(request, &d.response, 0)
	case n.maxDataSize != 0:
		FitResponse(request, &d.response, n.maxDataSize)
	}
	d.response.MayBeLost = member.hasLostRecords && d.response.Kind == kv.Absent
	heap.Push(&n.deliveries, d)
}

func (n *testNetwork) estimateStreamWait(server kv.ServerID) time.Duration {
	return max(n.members[server].streamFreeAt.Sub(n.now), 0)
}

func (n *testNetwork) Respond(_ uint64, borrowed *Response) {
	response := *borrowed
	response.Data = bytes.Clone(response.Data)
	n.relayResponses = append(n.relayResponses, response)
}

func (n *testNetwork) DeliverHint(token uint64, hint []byte) {
	lookup := &n.lookups[token]
	if lookup.isDone || lookup.hint != nil {
		n.t.Fatalf("lookup %d got a hint after its result or after another hint", token)
	}
	lookup.hint, lookup.hintLatency = bytes.Clone(hint), n.now.Sub(lookup.startedAt)
}

func (n *testNetwork) Complete(token uint64, result *Result) {
	lookup := &n.lookups[token]
	if lookup.isDone {
		n.t.Fatalf("lookup %d completed twice", token)
	}
	lookup.Result, lookup.latency, lookup.isDone = *result, n.now.Sub(lookup.startedAt), true
	lookup.Value = bytes.Clone(result.Value)
	expected := n.expectedValue
	if expected == nil {
		expected = makeTestValue(result.Version)
	}
	if result.Value != nil && !bytes.Equal(result.Value, expected) {
		n.t.Fatalf("lookup %d returned %x for version %d", token, result.Value, result.Version)
	}
}

func (n *testNetwork) startLookup(key kv.Key) (token int) {
	token = len(n.lookups)
	n.lookups = append(n.lookups, testLookup{startedAt: n.now})
	isRefused := n.reader.config.Timeout <= DefaultTimeout && n.reader.GetKeyWindowFill(n.now, key) >= 1
	if isRefused || !n.reader.Start(n.now, key, uint64(token)) {
		n.Complete(uint64(token), &Result{Err: kv.ErrOverloaded})
	}
	return token
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); ; {
		n.reader.Flush(n.now)
		next := n.reader.GetDeadline()
		if len(n.deliveries) > 0 {
			next = GetEarlier(next, n.deliveries[0].at)
		}
		if next == 0 || next > end {
			n.now = end
			return
		}
		n.now = max(n.now, next)
		for len(n.deliveries) > 0 && n.deliveries[0].at <= n.now {
			d := heap.Pop(&n.deliveries).(delivery)
			n.reader.HandleResponse(n.now, d.server, &d.response)
		}
		n.reader.Tick(n.now)
	}
}

// checkIdle verifies that no lookup and no window position has leaked.
func (n *testNetwork) checkIdle() {
	n.t.Helper()
	if count, deadline := n.reader.GetLookupCount(), n.reader.GetDeadline(); count != 0 || deadline != 0 {
		n.t.Errorf("unfinished lookups = %d, deadline = %v; expected an idle reader", count, deadline)
	}
	for _, route := range n.reader.routes {
		if route != nil && route.activeCount != 0 {
			n.t.Errorf("shard %d active count = %d, expected 0", route.shard, route.activeCount)
		}
	}
}

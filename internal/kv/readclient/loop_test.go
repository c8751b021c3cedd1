package readclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// testGroup is one shard on real sockets; server s is in slot s-1.
type testGroup struct {
	tb        testing.TB
	peers     [kv.GroupSize]*transport.Peer
	tables    [kv.GroupSize]*ramtable.Tables
	listeners [kv.GroupSize]*transport.Listener
	// addresses is atomic, because the loops start before it is filled, and the race detector sees no order in datagrams.
	addresses [kv.GroupSize]atomic.Pointer[netip.AddrPort]
	// loops holds the first loop of each server, and handlers their handlers.
	clients  [kv.GroupSize]*Client
	loops    [kv.GroupSize]*ReadLoop
	handlers [kv.GroupSize]*countingHandler
	// serverCount is the size of the fleet that the group pretends to be in.
	serverCount atomic.Int32
}

func startTestGroup(tb testing.TB) *testGroup {
	authority, err := pki.NewAuthority()
	require.NoError(tb, err)
	g := &testGroup{tb: tb}
	g.serverCount.Store(kv.GroupSize)
	for slot := range kv.GroupSize {
		credentials, err := authority.Issue(pki.RoleServer, uint32(slot+1))
		require.NoError(tb, err)
		g.peers[slot], g.tables[slot] = transport.NewPeer(credentials, slog.New(slog.DiscardHandler)), ramtable.NewTables()
		g.tables[slot].Create(1)
		g.apply(slot, kv.Key{}, kv.Record{}, 1)
		responder := readserver.NewResponder(g.tables[slot])
		responder.Register(g.peers[slot])
		require.NoError(tb, prometheus.NewPedanticRegistry().Register(metrics.NewCollector(responder)))
		client := NewClient(Options{
			Transport: g.peers[slot], Router: g, LocalServer: kv.ServerID(slot + 1), Tables: g.tables[slot], Domain: new(kv.Slot(slot)),
			Timeout: testutil.Timeout,
		})
		g.clients[slot], g.handlers[slot] = client, newCountingHandler()
		g.loops[slot] = testutil.RequireValue(client.NewReadLoop(g.handlers[slot]))
		// Requests and responses must find the right one of several loops.
		testutil.RequireValue(client.NewReadLoop(newCountingHandler()))
		g.listeners[slot], err = g.peers[slot].Listen(netip.MustParseAddrPort("127.0.0.1:0"), client.GetIdleLoopCount(), transport.Handlers{
			ServeSocket: func(socket *transport.Socket) error { return client.Serve(socket, responder) },
		})
		require.NoError(tb, err)
		g.addresses[slot].Store(new(g.listeners[slot].Address()))
		tb.Cleanup(func() {
			_ = g.listeners[slot].Close()
			client.Close()
			g.peers[slot].Close()
			g.tables[slot].Drop(1)
		})
	}
	return g
}

func (*testGroup) Route(kv.Key) (kv.ShardID, kv.Group, bool) {
	return 1, kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}, true
}

func (*testGroup) RouteInCell(kv.Key) (kv.Group, bool) { return kv.Group{}, false }

func (*testGroup) RouteInNeighbor(kv.Key, int) (kv.Group, bool) { return kv.Group{}, false }

func (*testGroup) GetCellSize() int { return 0 }

func (*testGroup) GetCellServerCount() int { return 0 }

func (*testGroup) ReportStaleRoute(kv.ShardID, kv.ServerID, kv.Epoch) {}

func (g *testGroup) GetAddress(server kv.ServerID) (netip.AddrPort, bool) {
	return *g.addresses[server-1].Load(), true
}

func (*testGroup) GetDomain(server kv.ServerID) (kv.Slot, bool) {
	return kv.Slot(server - 1), server != 0
}

var testGrid = quorumread.NewGrid([]kv.Group{{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}})

func (*testGroup) GetGrid() *quorumread.Grid { return testGrid }
func (g *testGroup) GetServerCount() int     { return int(g.serverCount.Load()) }

func (g *testGroup) apply(slot int, key kv.Key, record kv.Record, asOf kv.Index) {
	table := g.tables[slot].Get(1)
	table.Lock()
	defer table.Unlock()
	table.Put(key, record)
	table.SetView(kv.View{CatalogVersion: 2, AsOf: asOf}, true)
}

func (g *testGroup) stopServing(slot int) {
	table := g.tables[slot].Get(1)
	table.Lock()
	defer table.Unlock()
	table.SetView(kv.View{}, false)
}

func (g *testGroup) storeFragments(key kv.Key, value []byte) {
	sealed := erasure.Seal(key, 5, value)
	for slot := range kv.GroupSize {
		g.apply(slot, key, kv.Record{Kind: kv.Fragment, Version: 5,
			Data: erasure.AppendFragment(nil, sealed, key.FragmentIndex(kv.Slot(slot)))}, 5)
	}
}

// newClient returns the client of server 1, which reads its own tables if isMember.
func (g *testGroup) newClient(isMember bool) *Client {
	options := Options{Transport: g.peers[0], Router: g, Domain: new(kv.Slot(1)), Timeout: testutil.Timeout}
	if isMember {
		options.LocalServer, options.Tables = 1, g.tables[0]
	}
	client := NewClient(options)
	require.NoError(g.tb, prometheus.NewPedanticRegistry().Register(metrics.NewCollector(client)))
	g.tb.Cleanup(client.Close)
	return client
}

// highItemRate makes a loop tick, and relay in a large fleet.
const highItemRate = 13_000

// pinSchedule gives the loop the schedule of itemRate, whatever its load. That load depends on the machine's speed.
func pinSchedule(loop *ReadLoop, itemRate int) {
	loop.Lock()
	defer loop.Unlock()
	loop.load = loadMeter{intervalStart: loop.now.Add(-time.Second), itemCount: itemRate}
	loop.updateSchedule()
	loop.load.intervalStart, loop.tickAt = loop.now.Add(time.Hour), loop.now
}

// pinSchedules calls pinSchedule for every loop of the servers.
func (g *testGroup) pinSchedules(itemRate int) {
	for _, client := range g.clients {
		for _, loop := range client.loops {
			pinSchedule(loop, itemRate)
		}
	}
}

// newRelayingClient returns the client of a busy gateway in a large fleet.
func (g *testGroup) newRelayingClient() *Client {
	g.serverCount.Store(100)
	client := g.newClient(false)
	pinSchedule(testutil.RequireValue(client.blocking.getLoop(client)), highItemRate)
	return client
}

func makeKeys(count int) []kv.Key {
	keys := make([]kv.Key, count)
	for i := range keys {
		keys[i] = new(kv.HashSecret).MakeKey(1, binary.AppendUvarint(nil, uint64(i)))
	}
	return keys
}

func TestReadsEverySizeWithTwoMembersOut(t *testing.T) {
	g := startTestGroup(t)
	keys := makeKeys(1200)
	values := make([][]byte, len(keys))
	for i := 1; i < len(keys); i++ {
		values[i] = bytes.Repeat([]byte{byte(i) | 0x80}, i*25) // No value starts with kv.TagHinted.
		g.storeFragments(keys[i], values[i])
	}
	clients := []*Client{g.newClient(true), g.newClient(false)}
	for _, fault := range []func(){func() {}, func() { g.stopServing(1) }, func() { _ = g.listeners[3].Close() }} {
		fault()
		for _, client := range clients {
			results, err := client.Read(t.Context(), keys...)
			require.NoError(t, err)
			for i, result := range results {
				if !bytes.Equal(result.Value, values[i]) || result.CatalogVersion != 2 {
					t.Fatalf("key %d: %d bytes at catalog version %d, expected %d bytes at 2", i, len(result.Value),
						result.CatalogVersion, len(values[i]))
				}
			}
		}
	}
	if clients[0].GetCount(quorumread.CountStreamRequests) == 0 || clients[0].GetCount(quorumread.CountParityDecodes) == 0 {
		t.Error("expected stream requests and parity decodes")
	}
	if count := clients[1].GetCount(quorumread.CountRelayed); count != 0 {
		t.Errorf("relayed reads in a small fleet = %d, expected 0", count)
	}
}

func TestRelayedReadsSurviveMemberFailures(t *testing.T) {
	g, keys := startTestGroup(t), makeKeys(200)
	values := make([][]byte, len(keys))
	for i := 1; i < len(keys); i++ {
		values[i] = bytes.Repeat([]byte{byte(i) | 0x80}, i*50) // No value starts with kv.TagHinted.
		g.storeFragments(keys[i], values[i])
	}
	client := g.newRelayingClient()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, fault := range []func(){func() {}, func() { g.stopServing(3) }, func() { _ = g.listeners[1].Close() }} {
		fault()
		for expected := countAnswered(client) + 10*len(keys); countAnswered(client) < expected; {
			results, err := client.Read(ctx, keys...)
			require.NoError(t, err)
			for i, result := range results {
				if !bytes.Equal(result.Value, values[i]) || result.CatalogVersion != 2 || (result.Version == 5) != (i > 0) {
					t.Fatalf("key %d: %d bytes of version %d at catalog version %d", i, len(result.Value), result.Version,
						result.CatalogVersion)
				}
			}
		}
	}
}

func TestWriteBackOfEverySize(t *testing.T) {
	for _, size := range []int{10, 2000, kv.MaxValueSize} {
		g, key, value := startTestGroup(t), makeKeys(1)[0], bytes.Repeat([]byte{7}, size)
		g.stopServing(3)
		g.stopServing(4)
		g.apply(1, key, kv.Record{Kind: kv.Full, Version: 9, Data: erasure.Seal(key, 9, value)}, 9)
		results, err := g.newClient(true).Read(t.Context(), key)
		require.NoError(t, err)
		if !bytes.Equal(results[0].Value, value) {
			t.Errorf("size %d: read %d bytes", size, len(results[0].Value))
		}
		for slot := range kv.Quorum {
			if reply, _ := g.tables[slot].Get(1).Read(key, nil); reply.Version != 9 {
				t.Errorf("size %d: slot %d serves version %d, expected 9", size, slot, reply.Version)
			}
		}
	}
}

func TestReadErrors(t *testing.T) {
	g, keys := startTestGroup(t), makeKeys(1)
	for slot := range 3 {
		g.stopServing(slot)
	}
	client := g.newClient(true)
	client.options.Timeout = quorumread.DefaultTimeout
	if _, err := client.Read(t.Context(), keys...); !errors.Is(err, kv.ErrNoQuorum) {
		t.Errorf("error = %v, expected ErrNoQuorum", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := client.Read(ctx, keys...); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
	client.Close()
	if _, err := client.Read(t.Context(), keys...); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error = %v, expected net.ErrClosed", err)
	}
}

// countingHandler signals done when remainingCount lookups have completed, or at the next Flush if that is 0.
type countingHandler struct {
	remainingCount, failureCount int
	isWaiting                    bool
	done                         chan struct{}
}

func newCountingHandler() *countingHandler { return &countingHandler{done: make(chan struct{}, 1)} }

func (*countingHandler) Prefetch(uint64) {}

func (h *countingHandler) Complete(_ uint64, result *Result) {
	h.remainingCount--
	if result.Value == nil {
		h.failureCount++
	}
}

func (h *countingHandler) Flush() {
	if h.isWaiting && h.remainingCount == 0 {
		h.isWaiting = false
		h.done <- struct{}{}
	}
}

func (g *testGroup) startLoop(keys []kv.Key) (*ReadLoop, *countingHandler) {
	for _, key := range keys {
		g.storeFragments(key, make([]byte, 60))
	}
	handler := newCountingHandler()
	loop, err := g.newClient(true).NewReadLoop(handler)
	require.NoError(g.tb, err)
	g.tb.Cleanup(loop.Close)
	return loop, handler
}

func (h *countingHandler) runBatch(loop *ReadLoop, keys []kv.Key) {
	loop.Lock()
	h.remainingCount, h.isWaiting = len(keys), true
	for _, key := range keys {
		loop.Start(key, 0)
	}
	loop.Unlock()
	<-h.done
}

// countCreatedGoroutines includes the goroutines that have ended.
func countCreatedGoroutines() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()
}

// The schedules are pinned, because a loop allocates when it starts or stops ticking. The test runs in a process of
// its own, because the idle timers of the connections of earlier tests start goroutines.
func TestLookupsDoNotAllocate(t *testing.T) {
	const childVariable = "STRIPEDNS_TEST_CHILD_PROCESS"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), testutil.RequireValue(os.Executable()), "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	runtime.GC() // The first collection starts the collector's goroutines.
	g, keys := startTestGroup(t), makeKeys(300)
	loop, handler := g.startLoop(keys)
	for _, itemRate := range []int{0, highItemRate} {
		pinSchedule(loop, itemRate)
		g.pinSchedules(itemRate)
		for range 50 {
			handler.runBatch(loop, keys)
		}
		initialCount := countCreatedGoroutines()
		if count := testing.AllocsPerRun(200, func() { handler.runBatch(loop, keys) }); count != 0 || handler.failureCount != 0 {
			t.Errorf("item rate %d: allocations per batch = %v, failures = %d; expected 0", itemRate, count, handler.failureCount)
		}
		require.Zero(t, countCreatedGoroutines()-initialCount, "goroutines created at item rate %d", itemRate)
	}
}

// runMemberLoad has every server read keys from its peer port, until isDone.
func (g *testGroup) runMemberLoad(keys []kv.Key, isDone func() bool) {
	for deadline := time.Now().Add(testutil.Timeout); !isDone(); {
		require.True(g.tb, time.Now().Before(deadline), "timeout of %v", testutil.Timeout)
		var servers sync.WaitGroup
		for slot, handler := range g.handlers {
			servers.Go(func() {
				for range 20 {
					handler.runBatch(g.loops[slot], keys)
				}
			})
		}
		servers.Wait()
	}
	for _, handler := range g.handlers {
		require.Zero(g.tb, handler.failureCount)
	}
}

func TestPartnersShareDatagrams(t *testing.T) {
	g, keys := startTestGroup(t), makeKeys(50)
	g.serverCount.Store(600)
	for _, key := range keys {
		g.storeFragments(key, make([]byte, 60))
	}
	g.pinSchedules(highItemRate)
	client := g.clients[0]
	g.runMemberLoad(keys, func() bool {
		return client.GetCount(quorumread.CountLookups) >= 5000 && client.exchangeCount.Load() > 0
	})
}

func TestScheduleFollowsLoadAndFleetSize(t *testing.T) {
	domain := new(kv.Slot(3))
	for _, test := range []struct {
		itemRate, serverCount int
		domain                *kv.Slot
		expectedTick          time.Duration
		expectsRelay          bool
	}{
		{1000, 5, domain, 0, false},
		{2000, 600, domain, 0, false},
		{5000, 600, domain, 1200 * time.Microsecond, true},
		{13_000, 600, domain, maxTick, true},
		{13_000, 600, nil, maxTick, false},
		{300_000, 5, domain, 5 * timePerDatagram, false},
	} {
		tick, policy := chooseSchedule(&loadMeter{rate: test.itemRate}, fleetView{serverCount: test.serverCount, domain: test.domain})
		require.Equal(t, test.expectedTick, tick, "%+v", test)
		require.Equal(t, test.expectsRelay, policy.IsEnabled, "%+v", test)
	}
}

func TestGridIsUsedOnlyWhereItSavesDatagrams(t *testing.T) {
	for _, test := range []struct {
		readRate, serverCount int
		lateness              time.Duration
		expected              bool
	}{
		{5500, 600, 0, true},
		{5500, 600, 3 * time.Millisecond, true},
		{5500, 600, 10 * time.Millisecond, false},
		{3000, 600, 0, false},
		{100_000, 600, 0, false},
		{5500, 120, 0, false},
	} {
		load := loadMeter{rate: 4 * test.readRate, readRate: test.readRate, lateness: test.lateness}
		_, policy := chooseSchedule(&load, fleetView{serverCount: test.serverCount, domain: new(kv.Slot)})
		require.Equal(t, test.expected, policy.Combine.CombinesAll, "%+v", test)
	}
}

func TestTickGrowsWhileTheLoopWakesLate(t *testing.T) {
	load := loadMeter{rate: 13_000}
	for _, test := range []struct{ lateness, expectedTick time.Duration }{
		{time.Millisecond, maxTick + latenessFactor*time.Millisecond}, {time.Second, maxTickGrowth * maxTick}, {0, maxTick},
	} {
		for range 200 {
			load.recordLateness(test.lateness)
		}
		tick, _ := chooseSchedule(&load, fleetView{serverCount: 600})
		require.InDelta(t, test.expectedTick, tick, float64(10*time.Microsecond), "lateness %v", test.lateness)
	}
}

func TestTicksEndWithinOneIntervalAfterSaturation(t *testing.T) {
	load := loadMeter{rate: 300_000, lateness: time.Millisecond, itemCount: 4}
	require.True(t, load.update(quorumread.MonotonicTime(rateInterval)))
	tick, _ := chooseSchedule(&load, fleetView{serverCount: 5})
	require.Zero(t, tick)
}

func TestBusyMachineTicksAtALowRate(t *testing.T) {
	tick, policy := chooseSchedule(&loadMeter{rate: 1000, lateness: 2 * time.Millisecond}, fleetView{serverCount: 100, domain: new(kv.Slot)})
	require.Positive(t, tick)
	require.True(t, policy.IsEnabled)
}

func TestLoopStopsTickingAfterLoad(t *testing.T) {
	g, keys := startTestGroup(t), makeKeys(1000)
	for _, key := range keys {
		g.storeFragments(key, make([]byte, 60))
	}
	isTicking := func() bool {
		g.loops[0].Lock()
		defer g.loops[0].Unlock()
		return g.loops[0].tick != 0
	}
	// The lookups are assigned to one interval, however long they take on this machine.
	loop := g.loops[0]
	pinSchedule(loop, 0)
	g.handlers[0].runBatch(loop, keys)
	loop.Lock()
	loop.load.intervalStart = loop.now.Add(-rateInterval)
	loop.updateSchedule()
	loop.tickAt = loop.now
	tick := loop.tick
	loop.Unlock()
	require.Positive(t, tick, "tick after %d lookups in %v", len(keys), rateInterval)
	testutil.WaitUntil(t, "the loop has stopped ticking", func() bool { return !isTicking() })
	g.handlers[0].runBatch(g.loops[0], keys)
	require.Zero(t, g.handlers[0].failureCount)
}

// A datagram that is left in a watched socket would keep the loop from blocking.
func TestStrayDatagramOnUnusedSocketIsRead(t *testing.T) {
	conn := startTestGroup(t).loops[0].descriptors.socket.GetConn()
	stray := testutil.RequireValue(net.Dial("udp", fmt.Sprintf("127.0.0.1:%d", conn.LocalAddress().Port())))
	defer stray.Close()
	testutil.RequireValue(stray.Write([]byte("stray")))
	testutil.WaitUntil(t, "the socket is empty", func() bool { return conn.GetStats().QueuedBytes == 0 })
}

func TestScheduleFlushWakesIdleLoop(t *testing.T) {
	loop, handler := startTestGroup(t).startLoop(nil)
	loop.Lock()
	loop.ScheduleFlush(100 * time.Millisecond)
	loop.Unlock()
	loop.mutex.Lock()
	handler.isWaiting = true
	loop.mutex.Unlock()
	select {
	case <-handler.done:
	case <-time.After(10 * time.Second):
		t.Fatal("Handler.Flush was not called")
	}
}

func BenchmarkLoop(b *testing.B) {
	const batchSize = 128
	keys := makeKeys(batchSize << 13)
	loop, handler := startTestGroup(b).startLoop(keys)
	b.ResetTimer()
	for i := 0; i < b.N; i += batchSize {
		handler.runBatch(loop, keys[i%len(keys):][:batchSize])
	}
}

func TestValueAboveOneDatagramIsRelayed(t *testing.T) {
	g, key, value := startTestGroup(t), makeKeys(1)[0], bytes.Repeat([]byte("0123456"), 2000)
	g.storeFragments(key, value)
	client := g.newRelayingClient()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for countAnswered(client) < 20 {
		results, err := client.Read(ctx, slices.Repeat([]kv.Key{key}, 200)...)
		require.NoError(t, err)
		require.Equal(t, value, results[0].Value)
	}
}

// countAnswered counts the reads that a relay or a combiner has answered. The only group is hot on a fast machine.
func countAnswered(client *Client) int {
	return int(client.GetCount(quorumread.CountRelayed)+client.GetCount(quorumread.CountCombined)) -
		int(client.GetCount(quorumread.CountRelayFallbacks))
}

func TestSuddenLoadIsMeasuredWithinMilliseconds(t *testing.T) {
	var load loadMeter
	for millisecond := range 4 {
		load.itemCount += 100
		load.update(quorumread.MonotonicTime(time.Duration(millisecond+1) * time.Millisecond))
	}
	_, policy := chooseSchedule(&load, fleetView{serverCount: 120, domain: new(kv.Slot)})
	require.True(t, policy.IsEnabled)
}

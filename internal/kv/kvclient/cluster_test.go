package kvclient_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var discardLogger = slog.New(slog.DiscardHandler)

// fakeServer serves routes and the catalog, and acknowledges writes as the leader of every shard.
type fakeServer struct {
	peer     *transport.Peer
	listener *transport.Listener
	cache    *catalog.Cache
	routes   *kvclient.Routes
	// ignoresWrites makes the server answer probes only.
	ignoresWrites atomic.Bool
	// writeIDs is the set of the received writes' request IDs.
	writeIDs sync.Map
}

func (s *fakeServer) handleWrite(encoded []byte, reply func([]byte)) {
	request := testutil.RequireValue(shard.DecodeRequest(encoded))
	response := shard.Response{ID: request.ID, Shard: request.Shard, Kind: shard.Leading, Applied: 1}
	if request.Write != nil {
		if s.writeIDs.Store(request.ID, true); s.ignoresWrites.Load() {
			return
		}
		response.Kind, response.Result = shard.Acknowledged, shard.Result{Outcome: kv.Applied, Output: request.Write.Data}
	}
	reply(response.Encode())
}

type fakeCluster struct {
	authority *pki.Authority
	state     *catalog.State
	servers   []*fakeServer
	seeds     []netip.AddrPort
}

func newFakeCluster(t testing.TB, serverCount int) *fakeCluster {
	c := &fakeCluster{authority: testutil.RequireValue(pki.NewAuthority()), state: catalogtest.NewGenesis(t, serverCount)}
	for i := range serverCount {
		s := &fakeServer{peer: transport.NewPeer(testutil.RequireValue(c.authority.Issue(pki.RoleServer, uint32(i+1))), discardLogger)}
		s.listener = testutil.RequireValue(s.peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1,
			transport.Handlers{Write: s.handleWrite}))
		c.state.Servers[i].Peer = s.listener.Address().String()
		c.servers, c.seeds = append(c.servers, s), append(c.seeds, s.listener.Address())
	}
	for _, s := range c.servers {
		s.cache = catalog.NewCache(c.state)
		s.routes = clustersession.NewRoutes(s.peer, s.cache, nil, discardLogger)
		s.routes.Serve()
		t.Cleanup(func() {
			_ = s.listener.Close()
			s.routes.Close()
			s.peer.Close()
		})
	}
	return c
}

func (c *fakeCluster) connect(t testing.TB) *clustersession.Session {
	t.Helper()
	session, err := clustersession.Connect(t.Context(), clustersession.CoreTimeout, testutil.RequireValue(c.authority.Issue(pki.RoleAdmin, 1)), c.seeds, discardLogger)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return session
}

// installChange gives servers the next version of the catalog.
func (c *fakeCluster) installChange(servers []*fakeServer, change func(*catalog.State)) {
	c.state = testutil.RequireValue(catalog.DecodeState(c.state.Encode()))
	c.state.Version++
	change(c.state)
	for _, s := range servers {
		s.cache.Install(c.state)
	}
}

func TestConnectSkipsStoppedAndSilentServers(t *testing.T) {
	c := newFakeCluster(t, 5)
	_ = c.servers[0].listener.Close()
	silent := testutil.RequireValue(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0"))))
	defer silent.Close()
	c.seeds = []netip.AddrPort{c.seeds[0], silent.Addr().(*net.TCPAddr).AddrPort(), c.seeds[2]}
	for range 10 {
		if actual := c.connect(t).Catalog.GetState(); actual.HashSecret != c.state.HashSecret {
			t.Fatal("Connect returned the catalog of another cluster")
		}
	}
	_, err := clustersession.Connect(t.Context(), clustersession.CoreTimeout, testutil.RequireValue(c.authority.Issue(pki.RoleAdmin, 1)), c.seeds[:1], discardLogger)
	if !errors.Is(err, transport.ErrUnreachable) {
		t.Errorf("error = %v, expected ErrUnreachable", err)
	}
}

func TestFetchStateFindsTheMinimumVersion(t *testing.T) {
	c := newFakeCluster(t, 5)
	session := c.connect(t)
	c.installChange(c.servers[3:4], func(*catalog.State) {})
	for _, minimumVersion := range []kv.CatalogVersion{c.state.Version, c.state.Version + 1} {
		encoded := testutil.RequireValue(session.Routes.FetchState(t.Context(), catalog.GenesisVersion, minimumVersion))
		if actual := testutil.RequireValue(catalog.DecodeState(encoded)).Version; actual != c.state.Version {
			t.Errorf("version for minimum %d = %d, expected %d", minimumVersion, actual, c.state.Version)
		}
	}
}

func TestRoutesFollowANewEpochWithANewServer(t *testing.T) {
	c := newFakeCluster(t, 5)
	routes := c.connect(t).Routes
	original := c.state.Groups[1]
	moved, address := original, netip.MustParseAddrPort("127.0.0.1:1")
	moved.Epoch, moved.Servers[0] = original.Epoch+1, 6
	c.installChange(c.servers[2:3], func(state *catalog.State) {
		state.Servers, state.MaxServerID = append(state.Servers, catalog.Server{ID: 6, Peer: address.String()}), 6
	})
	c.servers[2].routes.UpdateGroup(1, moved)
	testutil.WaitUntil(t, "the new group and address are known", func() bool {
		routes.ReportStaleRoute(1, 3, moved.Epoch)
		group, _ := routes.GetGroup(1)
		actual, _ := routes.GetAddress(6)
		return group == moved && actual == address
	})
	routes.UpdateGroup(1, original)
	if group, _ := routes.GetGroup(1); group != moved {
		t.Errorf("group after an older epoch = %v, expected %v", group, moved)
	}
}

func TestUnknownServerIsFoundDespiteAStaleSource(t *testing.T) {
	c := newFakeCluster(t, 5)
	routes := c.connect(t).Routes
	c.installChange(c.servers[2:3], func(state *catalog.State) {
		state.Servers, state.MaxServerID = append(state.Servers, catalog.Server{ID: 6, Peer: "127.0.0.1:1"}), 6
	})
	routes.PreferStateSource(1)
	testutil.WaitUntil(t, "the address is known", func() bool {
		_, ok := routes.GetAddress(6)
		return ok
	})
}

func TestOnlyAQuorumOfRefusalsRefreshesTheGroup(t *testing.T) {
	c := newFakeCluster(t, 5)
	routes := c.connect(t).Routes
	moved := c.state.Groups[1]
	moved.Epoch++
	for _, s := range c.servers {
		s.routes.UpdateGroup(1, moved)
	}
	routes.ReportStaleRoute(1, 1, 0)
	routes.ReportStaleRoute(1, 2, 0)
	if routes.IsRefreshingForSilence() {
		t.Error("2 refusals started a refresh")
	}
	routes.ReportStaleRoute(1, 3, 0)
	testutil.WaitUntil(t, "the new group is known", func() bool {
		group, _ := routes.GetGroup(1)
		return group == moved
	})
}

func TestRepeatedFetchesAskTheSameFewServers(t *testing.T) {
	routes := newFakeCluster(t, 30).connect(t).Routes
	if first, second := routes.ListStateSources(), routes.ListStateSources(); !slices.Equal(first, second) || len(first) > 2*kv.GroupSize {
		t.Errorf("sources = %v, then %v, expected one list of at most %d", first, second, 2*kv.GroupSize)
	}
}

func TestRouteDoesNotAllocate(t *testing.T) {
	routes := newFakeCluster(t, 5).servers[0].routes
	allocationCount := testing.AllocsPerRun(100, func() {
		shard, group, _ := routes.Route(kv.FirstKey(1))
		routes.UpdateGroup(shard, group)
		routes.GetAddress(group.Servers[0])
	})
	if allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}

func TestRemovedServerLosesAccess(t *testing.T) {
	c := newFakeCluster(t, 6)
	removed, target := c.servers[5], transport.Target{ID: 1, Address: c.seeds[0]}
	testutil.RequireValue(transport.Call(t.Context(), removed.peer, target, kvclient.GetGroupMethod, 1))
	c.installChange(c.servers[:5], func(state *catalog.State) { state.Servers = state.Servers[:5] })
	if _, err := transport.Call(t.Context(), removed.peer, target, kvclient.FetchStateMethod, 0); !errors.Is(err,
		transport.ErrUnreachable) {
		t.Errorf("error = %v, expected ErrUnreachable", err)
	}
}

func makeWrite(number int) kv.Write {
	data := fmt.Appendf(nil, "write %d", number)
	return kv.Write{Kind: kv.WriteEvaluate, Key: new(kv.HashSecret).MakeKey(1, data), Data: data}
}

func TestWritesSurviveAMissedSecretRotation(t *testing.T) {
	c := newFakeCluster(t, 5)
	session := c.connect(t)
	c.installChange(c.servers, func(state *catalog.State) {
		state.Datagram = catalog.DatagramSecrets{Secrets: []catalog.DatagramSecret{{Generation: 1, Secret: kvclient.NewSeed()}},
			SendGeneration: 1, MinGeneration: 1}
	})
	writes := make([]kv.Write, 200)
	for i := range writes {
		writes[i] = makeWrite(i)
	}
	for i, result := range session.Write(t.Context(), writes...) {
		if result.Err != nil || string(result.Output) != string(writes[i].Data) {
			t.Fatalf("result %d = %+v, expected output %q", i, result, writes[i].Data)
		}
	}
}

func TestLoadsWaitForTheBudgetAndCancellationIsUnknown(t *testing.T) {
	c := newFakeCluster(t, 5)
	for _, s := range c.servers {
		s.ignoresWrites.Store(true)
	}
	session := c.connect(t)
	load := kv.Write{Kind: kv.WriteLoad, Shard: 1, Items: []kv.Item{{Value: make([]byte, kvclient.MaxLoadBytesPerShard/4-kv.KeySize)}}}
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan []kv.WriteResult)
	go func() { results <- session.Write(ctx, load, load, load, load, load) }()
	testutil.WaitUntil(t, "4 loads have arrived", func() bool {
		count := 0
		for _, s := range c.servers {
			for range s.writeIDs.Range {
				count++
			}
		}
		return count >= 4
	})
	cancel()
	for i, result := range <-results {
		expected := kv.ErrUnknownOutcome
		if i == 4 {
			expected = kv.ErrOverloaded
		}
		if !errors.Is(result.Err, expected) {
			t.Errorf("error of load %d = %v, expected %v", i, result.Err, expected)
		}
	}
}

func TestWriteToUnknownShardFails(t *testing.T) {
	session := newFakeCluster(t, 5).connect(t)
	if result := session.Write(t.Context(), kv.Write{Kind: kv.WritePublish, Shard: 1000})[0]; result.Err == nil {
		t.Errorf("result = %+v, expected an error", result)
	}
}

func BenchmarkWrite(b *testing.B) {
	session, write := newFakeCluster(b, 5).connect(b), makeWrite(1)
	b.SetParallelism(64)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if err := session.Write(b.Context(), write)[0].Err; err != nil {
				b.Error(err)
			}
		}
	})
}

package kernelfilter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/keyfilter"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// The tests run the program on frames in memory. It is attached to no interface, and nothing is sent.

var (
	resolver, resolver6 = netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("2001:db8:1::1")
	server, server6     = netip.MustParseAddrPort("192.0.2.53:53"), netip.MustParseAddrPort("[2001:db8::53]:53")
)

// longOrigin has almost the size of the longest split point, so that its stripes reach the most blocks of SHA-1.
var longOrigin = strings.Repeat(strings.Repeat("l", splitPointKeySize/2-2)+".", 2)

var halfFull = admission.Queue{Fill: 0.5}

type fixture struct {
	*Filter
	t     testing.TB
	state *catalog.State
	gate  *admission.Gate
	// xdpHook has no sockets, so it passes what it would redirect.
	xdpHook *hook
}

// localRouter makes server 1 every member of every shard.
type localRouter struct{}

func (localRouter) GetGroup(kv.ShardID) (kv.Group, bool) {
	return kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 1, 1, 1, 1}}, true
}
func (localRouter) GetTarget(kv.ServerID) (transport.Target, bool) { return transport.Target{}, false }

// newFixture returns the filter of an overloaded front end that knows the stripes of names. Two resolvers are above their quota
// of suspect queries, and the new networks are above theirs.
func newFixture(t testing.TB, names ...[]byte) *fixture {
	const apex = "$TTL 1\n@ SOA ns.other. hostmaster 1 1 1 1 1\n@ NS ns.other.\n"
	splitPoints := querytest.FormatSplitPoint("co") + "provider NS ns.other.\n" + querytest.FormatSplitPoint("provider")
	process := querytest.NewCluster(t, "$ORIGIN example.\n"+apex+splitPoints, "$ORIGIN a.nested.example.\n"+apex,
		"$ORIGIN c.\n"+apex, "$ORIGIN "+longOrigin+"\n"+apex)
	// The first zone is narrow, the second is not, and the others are colocated.
	state := new(*process.Catalog.GetState())
	state.ShardCount, state.FirstWideZone = 120, state.Route(packName("a.nested.example.")).Zone.ID
	for _, origin := range []string{"c.", longOrigin} {
		state.ColocatedZones = append(state.ColocatedZones, catalog.ColocatedZone{ID: state.Route(packName(origin)).Zone.ID, RootCount: 1})
	}
	filter, err := Load(Options{
		Addresses: []netip.AddrPort{server, netip.MustParseAddrPort("[::]:53")},
		Exempt:    []netip.Prefix{netip.MustParsePrefix("203.0.113.128/25")},
		Catalog:   catalog.NewCache(state), Logger: slog.New(slog.DiscardHandler),
	})
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
		testutil.SkipOutsideCI(t, "this process may not load eBPF programs: "+err.Error())
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filter.Close()) })
	f := &fixture{Filter: filter, t: t, state: state}
	require.NoError(t, f.updateSplitPoints(f.state))
	socketMap, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.XSKMap, KeySize: 4, ValueSize: 4, MaxEntries: 1})
	require.NoError(t, err)
	f.xdpHook, f.closers = newXDPHook(new(net.Interface), socketMap, nil), append(f.closers, socketMap)

	tables, keys := ramtable.NewTables(), []kv.Key{}
	for _, name := range names {
		keys = append(keys, f.getKey(name))
	}
	for shard := kv.ShardID(1); int(shard) <= f.state.ShardCount; shard++ {
		table := tables.Create(shard)
		table.Lock()
		for _, key := range keys {
			if key.Shard(f.state.ShardCount) == shard {
				table.Put(key, kv.Record{Kind: kv.Full, Version: 1, Data: []byte("x")})
			}
		}
		table.SetView(kv.View{}, true)
		table.Unlock()
	}
	poller := keyfilter.NewPoller(f.state.ShardCount, keyfilter.PollerOptions{
		Router: localRouter{}, Server: 1, Publisher: keyfilter.NewPublisher(tables, f.state.ShardCount), Allocator: filter,
	})
	go poller.Run(t.Context())
	testutil.WaitUntil(t, "every shard has a filter", func() bool { poller.RequestRefresh(0); return poller.CountMissingShards() == 0 })

	f.gate = admission.NewPolicy(admission.Options{ShardCount: f.state.ShardCount, Names: poller, State: filter.GetState()}).NewGate()
	f.gate.StartBatch(halfFull, 0)
	for range admission.MinNewcomerQuota + 1 {
		for _, client := range []netip.Addr{resolver, resolver6, netip.IPv4Unspecified()} {
			f.gate.AdmitInvalid(&admission.Query{Client: client, IsProven: !client.IsUnspecified(), IsStream: true})
		}
	}
	return f
}

func (f *fixture) getKey(name []byte) kv.Key {
	route := f.state.Route(dnswire.AppendLower(nil, name))
	return f.state.MakeKey(route.Zone.ID, route.Stripe)
}

func packName(text string) []byte {
	buffer := make([]byte, dnswire.MaxNameLength)
	length, _ := dns.PackDomainName(text, buffer, 0, nil, false)
	return buffer[:length]
}

func buildQuery(name []byte) []byte {
	return dnswire.AppendStart(nil, 1, 0, name, dns.TypeA, dns.ClassINET)
}

func buildFrame(source netip.Addr, destination netip.AddrPort, message []byte) []byte {
	frame := append(make([]byte, 12), 0x86, 0xdd, 0x60, 0, 0, 0, 0, 0, unix.IPPROTO_UDP, 64)
	if source.Is4() {
		frame = append(frame[:12], 0x08, 0x00, 0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, unix.IPPROTO_UDP, 0, 0)
	}
	frame = slices.Concat(frame, source.AsSlice(), destination.Addr().AsSlice(), []byte{0x80, 0})
	return slices.Concat(binary.BigEndian.AppendUint16(frame, destination.Port()), make([]byte, 4), message)
}

// getVerdict returns the verdict that the frame was dropped for, or Admit. It must be the same at both hooks, and with a VLAN tag.
func (f *fixture) getVerdict(frame []byte) admission.Verdict {
	f.gate.StartBatch(halfFull, 0)
	verdict := f.runProgram(trafficControlHook, &ebpf.RunOptions{Data: frame})
	for _, tag := range [][]byte{nil, {0x81, 0, 0, 5}} {
		require.Equal(f.t, verdict, f.runProgram(f.xdpHook, &ebpf.RunOptions{Data: slices.Concat(frame[:12], tag, frame[12:])}), "tag %v", tag)
	}
	return verdict
}

func (f *fixture) runProgram(hook *hook, options *ebpf.RunOptions) admission.Verdict {
	before := f.GetDropCounts()
	program, err := f.getProgram(hook)
	require.NoError(f.t, err)
	result, err := program.Run(options)
	require.NoError(f.t, err)
	for verdict, count := range f.GetDropCounts() {
		if count != before[verdict] {
			require.Equal(f.t, hook.dropResult, int32(result))
			return admission.Verdict(verdict)
		}
	}
	require.Equal(f.t, hook.passResult, int32(result))
	return admission.Admit
}

func TestProgramComputesTheKeyOfEveryName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawLabel := func(length int) []byte {
		label := []byte{byte(length)}
		for range length {
			label = append(label, byte(random.Uint32()))
		}
		return label
	}
	var existing, absent [][]byte
	for _, origin := range [][]byte{packName("eXample."), packName("A.nested.example."), packName("C.")} {
		existing = append(existing, origin)
		for length := 4; length <= maxLabelLength; length++ {
			existing = append(existing, slices.Concat(drawLabel(length), origin),
				slices.Concat(drawLabel(63), drawLabel(63), drawLabel(1+length%40), drawLabel(length), origin))
			absent = append(absent, slices.Concat(drawLabel(length), origin))
		}
	}
	for length := 1; length <= maxLabelLength; length++ {
		existing = append(existing, slices.Concat(drawLabel(length), packName(longOrigin)))
	}
	f := newFixture(t, existing...)
	for _, name := range existing {
		require.Equal(t, admission.Admit, f.getVerdict(buildFrame(resolver, server, buildQuery(name))), "%q", name)
		require.Equal(t, admission.Admit, f.getVerdict(buildFrame(resolver6, server6, buildQuery(name))), "%q", name)
	}
	for _, name := range absent {
		require.Equal(t, admission.UnknownName, f.getVerdict(buildFrame(resolver, server, buildQuery(name))), "%q", name)
	}
}

func TestProgramDropsOnlySuspectQueries(t *testing.T) {
	existing, absent := buildQuery(packName("www.example.")), buildQuery(packName("absent.example."))
	f, stranger := newFixture(t, packName("www.example."), packName("host1.co.example.")), netip.MustParseAddr("203.0.113.1")
	longestName := strings.Repeat("a.", 121) + "www.example."
	fragment, segment := buildFrame(stranger, server, absent), buildFrame(stranger, server, absent)
	fragment[ethernetSize+6], segment[ethernetSize+9] = 0x20, unix.IPPROTO_TCP
	signer := netip.MustParseAddr("2001:db8:3::1")
	f.gate.RecordSigner(signer)
	withFlags := func(flags byte) []byte { return slices.Concat(absent[:2], []byte{flags}, absent[3:]) }
	for name, test := range map[string]struct {
		frame    []byte
		expected admission.Verdict
	}{
		"same /24":           {buildFrame(resolver.Next(), server, existing), admission.Admit},
		"same /48":           {buildFrame(netip.MustParseAddr("2001:db8:1:ffff::1"), server6, existing), admission.Admit},
		"other /24":          {buildFrame(stranger, server, existing), admission.UnknownSource},
		"other /48":          {buildFrame(netip.MustParseAddr("2001:db8:2::1"), server6, existing), admission.UnknownSource},
		"exempt":             {buildFrame(netip.MustParseAddr("203.0.113.200"), server, absent), admission.Admit},
		"other port":         {buildFrame(stranger, netip.AddrPortFrom(server.Addr(), 54), absent), admission.Admit},
		"other address":      {buildFrame(stranger, netip.AddrPortFrom(server.Addr().Next(), 53), absent), admission.Admit},
		"update of a signer": {buildFrame(signer, server6, withFlags(dns.OpcodeUpdate<<3)), admission.Admit},
		"other update":       {buildFrame(resolver, server, withFlags(dns.OpcodeUpdate<<3)), admission.Invalid},
		"other opcode":       {buildFrame(resolver, server, withFlags(dns.OpcodeStatus<<3)), admission.Invalid},
		"response":           {buildFrame(resolver, server, withFlags(0x80)), admission.Invalid},
		"short header":       {buildFrame(resolver, server, existing[:dnswire.HeaderSize-1]), admission.Invalid},
		"fragment":           {fragment, admission.Admit},
		"TCP":                {segment, admission.Admit},
		"no zone":            {buildFrame(resolver, server, buildQuery(packName("www.invalid."))), admission.UnknownName},
		"truncated name":     {buildFrame(resolver, server, existing[:dnswire.HeaderSize+6]), admission.UnknownName},
		"many labels":        {buildFrame(resolver, server, buildQuery(packName(longestName))), admission.Admit},
		"split point":        {buildFrame(resolver, server, buildQuery(packName("co.example."))), admission.Admit},
		"existing child":     {buildFrame(resolver, server, buildQuery(packName("a.host1.co.example."))), admission.Admit},
		"absent child":       {buildFrame(resolver, server, buildQuery(packName("absent.co.example."))), admission.UnknownName},
		"split delegation":   {buildFrame(resolver, server, buildQuery(packName("www.provider.example."))), admission.Admit},
		"compressed label":   {buildFrame(resolver, server, buildQuery([]byte{0xc0, 0x0c})), admission.UnknownName},
	} {
		require.Equal(t, test.expected, f.getVerdict(test.frame), name)
	}
}

func TestPassedSegmentsFillTheQueueOfAProcessThatDoesNotRun(t *testing.T) {
	const segmentCount, segmentCountField = 40, 164
	f := newFixture(t, packName("www.example."))
	f.shared.state.Level.Store(int64(-admission.FullLevel))
	f.shared.state.Second.Store(100) // Every counter has decayed.
	options := &ebpf.RunOptions{
		Data:    buildFrame(resolver, server, buildQuery(packName("www.example."))),
		Context: binary.NativeEndian.AppendUint32(make([]byte, segmentCountField), segmentCount),
	}
	for range 2 * admission.FullLevel / segmentCount {
		require.Equal(t, admission.Admit, f.runProgram(trafficControlHook, options))
	}
	require.Equal(t, admission.OverShare, f.runProgram(trafficControlHook, options))
	require.EqualValues(t, segmentCount, f.GetDropCounts()[admission.OverShare])
	f.gate.StartBatch(admission.Queue{}, 100*time.Second)
	require.Equal(t, admission.Admit, f.runProgram(trafficControlHook, options))
}

func TestNewNetworksLeaveRoomInTheQueueOfAProcessThatDoesNotRun(t *testing.T) {
	f, query := newFixture(t, packName("www.example.")), buildQuery(packName("www.example."))
	f.shared.state.Second.Store(100) // Every counter has decayed.
	forged := &ebpf.RunOptions{Data: buildFrame(netip.MustParseAddr("203.0.113.1"), server, query)}
	require.Equal(t, admission.Admit, f.runProgram(trafficControlHook, forged))
	forged.Repeat = uint32(admission.FullLevel)
	require.Equal(t, admission.UnknownSource, f.runProgram(trafficControlHook, forged))
	require.Equal(t, admission.Admit, f.runProgram(trafficControlHook, &ebpf.RunOptions{Data: buildFrame(resolver, server, query)}))
}

func TestProgramGivesTheVerdictsOfTheGate(t *testing.T) {
	pinToOneProcessor(t)
	var names [][]byte
	for index := range 100 {
		names = append(names, packName(fmt.Sprintf("h%d.example.", index)))
	}
	f, random := newFixture(t, names[:50]...), rand.New(rand.NewPCG(3, 4))
	state, verdictCounts, now := &f.shared.state, map[admission.Verdict]int{}, time.Duration(0)
	for network := range byte(10) {
		now += time.Second
		f.gate.StartBatch(admission.Queue{}, now)
		f.gate.Admit(&admission.Query{Client: netip.AddrFrom4([4]byte{10, 0, network, 1})})
	}
	state.HotKeys[keyfilter.HashKey(f.getKey(names[0]))%admission.HotSlotCount].Store(20)
	apex := packName("example.")
	state.HotShards[1+int(f.getKey(apex).Shard(f.state.ShardCount))%f.state.ShardCount].Store(20)
	for index := range 30_000 {
		now += 500 * time.Microsecond
		f.gate.StartBatch(admission.Queue{Fill: 1}, now)
		// The program reads the level of the longest queue, and the gate that of its own. A stream has no integral term.
		level := 4 + random.Int64N(18*int64(admission.LevelStep)/4)*4
		delay := overload.TargetDelay + time.Duration(level)*overload.TargetDelay/time.Duration(admission.LevelStep)
		f.gate.StartBatch(admission.Queue{Delay: delay, IsStream: true}, now)
		// The program and the gate each have a balance. Ordinary queries keep both high, so their name must not become hot.
		state.HotKeys[keyfilter.HashKey(f.getKey(apex))%admission.HotSlotCount].Store(0)
		for range 12 {
			state.Level.Store(1)
			_, err := testutil.RequireValue(f.getProgram(trafficControlHook)).Run(&ebpf.RunOptions{Data: buildFrame(resolver, server, buildQuery(apex))})
			require.NoError(t, err)
			f.gate.Admit(&admission.Query{Key: f.getKey(apex), IsSplitPoint: true, Client: resolver, IsStream: true})
			if index > 0 {
				break
			}
		}
		state.Level.Store(level)
		state.MinNameLevel.Store(random.Int64N(2) * 16 * int64(admission.LevelStep))
		name := names[random.IntN(len(names)/2)+len(names)/2*min(random.IntN(5), 1)]
		query := admission.Query{Key: f.getKey(name), Client: netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(14)), 1})}
		if index%3 == 0 {
			query.Prefix = []byte("\x03www")
			name = slices.Concat(query.Prefix, name)
		}
		actual := f.runProgram(trafficControlHook, &ebpf.RunOptions{Data: buildFrame(query.Client, server, buildQuery(name))})
		expected, _ := f.gate.Admit(&query)
		require.Equal(t, expected, actual, "query %d: %+v at level %d", index, query, level)
		verdictCounts[actual]++
	}
	for _, verdict := range []admission.Verdict{admission.Admit, admission.UnknownName, admission.UnknownSource, admission.OverShare} {
		require.Greater(t, verdictCounts[verdict], 100, "verdict %d", verdict)
	}
	require.Positive(t, verdictCounts[admission.HotName])
}

// pinToOneProcessor makes every run use the same scratchMemory. The thread ends with the test.
func pinToOneProcessor(t *testing.T) {
	runtime.LockOSThread()
	var processors unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &processors))
	for index := 0; processors.Count() > 1; index++ {
		processors.Clear(index)
	}
	require.NoError(t, unix.SchedSetaffinity(0, &processors))
}

func BenchmarkProgram(b *testing.B) {
	f := newFixture(b)
	for _, origin := range []string{"example.", "c."} {
		b.Run(origin, func(b *testing.B) {
			frame := buildFrame(resolver, server, buildQuery(packName("abcdefghijklmnopq."+origin)))
			_, perRun, err := testutil.RequireValue(f.getProgram(trafficControlHook)).Benchmark(frame, b.N, b.ResetTimer)
			require.NoError(b, err)
			b.ReportMetric(float64(perRun), "ns/op")
		})
	}
}

// The verifier of Linux 6.1 knows nothing about the result of most operations on two registers. A copy through the scratch
// memory has the same effect on later ones.
func TestProgramsLoadWithoutTheRangesOfNewerVerifiers(t *testing.T) {
	f := newFixture(t)
	for _, hook := range []*hook{trafficControlHook, f.xdpHook} {
		var code asm.Instructions
		for _, instruction := range f.assemble(hook, f.state) {
			code = append(code, instruction)
			if opCode := instruction.OpCode; opCode.Class().IsALU() && opCode.Source() == asm.RegSource &&
				!slices.Contains([]asm.ALUOp{asm.Add, asm.Sub, asm.And, asm.Mov, asm.Swap}, opCode.ALUOp()) {
				code = append(code, asm.StoreMem(scratch, atHash, instruction.Dst, asm.DWord), asm.LoadMem(instruction.Dst, scratch, atHash, asm.DWord))
			}
		}
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: hook.programType, Flags: hook.flags, Instructions: code})
		require.NoError(t, err)
		require.NoError(t, program.Close())
	}
}

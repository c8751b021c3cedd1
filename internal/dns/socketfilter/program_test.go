package socketfilter

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// dropAllShift passes one of 2^32 datagrams.
const dropAllShift = 32

type fixture struct {
	t                *testing.T
	options          Options
	gate             *admission.Gate
	receiver, sender *udp.Conn
}

func newFixture(t *testing.T, address string) *fixture {
	testutil.RequireSocketFilterMemory(t)
	policy, local := admission.NewPolicy(admission.Options{ShardCount: 1, HashSeed: 0xfedcba9876543210}), netip.MustParseAddrPort(address)
	f := &fixture{t: t, options: Options{State: policy.GetState(), IsIPv4: local.Addr().Is4()}, gate: policy.NewGate()}
	for _, conn := range []**udp.Conn{&f.receiver, &f.sender} {
		var err error
		if *conn, err = udp.Listen(local, udp.Options{}); err != nil {
			testutil.SkipOutsideCI(t, "cannot bind "+address+": "+err.Error())
		}
		t.Cleanup(func() { require.NoError(t, (*conn).Close()) })
	}
	return f
}

func (f *fixture) attachFilter(sampling admission.Sampling) {
	program, err := Compile(sampling, f.options)
	require.NoError(f.t, err)
	require.NoError(f.t, f.receiver.SetFilter(program))
}

// passesFilter sends one request, and waits until the receiver has either queued or dropped it.
func (f *fixture) passesFilter(source netip.Addr, opcode byte) bool {
	dropCount, writer, reader := f.receiver.GetStats().ReceiveDropCount, f.sender.NewWriter(), f.receiver.NewReader(1, dns.MinMsgSize)
	writer.Add([]byte{0, 0, opcode<<3 | 1, 0}, f.receiver.LocalAddress(), source)
	require.Zero(f.t, writer.Flush())
	for deadline := time.Now().Add(time.Minute); f.receiver.GetStats().ReceiveDropCount == dropCount; time.Sleep(time.Millisecond) {
		if messages, _ := reader.TryRead(); len(messages) > 0 {
			return true
		}
		require.True(f.t, time.Now().Before(deadline), "the datagram from %v did not arrive", source)
	}
	return false
}

func makeAddress(network int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + byte(network>>8), byte(network), 1})
}

func TestLargestProgramPassesEveryEstablishedNetworkAndFewOthers(t *testing.T) {
	const networkCount = 3000
	f, sampling := newFixture(t, "127.0.0.1:0"), admission.Sampling{admission.NewNetworks: dropAllShift}
	for network := range networkCount {
		f.gate.Admit(&admission.Query{Client: makeAddress(network), IsProven: true})
	}
	for index := range 256 {
		sampling[admission.Source(2*index+1)] = 1
	}
	f.attachFilter(sampling)
	passedCount := 0
	for network := range networkCount {
		require.True(t, f.passesFilter(makeAddress(network).Next(), dns.OpcodeQuery), "network %d", network)
		if f.passesFilter(makeAddress(networkCount+network), dns.OpcodeQuery) {
			passedCount++
		}
	}
	require.InEpsilon(t, networkCount*networkCount>>bitmapBits, passedCount, 0.25)
}

func TestProgramDropsOnlyTheQueriesOfSampledSources(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			f := newFixture(t, address)
			client, newNetworks := f.sender.LocalAddress().Addr(), admission.Sampling{admission.NewNetworks: dropAllShift}
			f.attachFilter(newNetworks)
			require.False(t, f.passesFilter(client, dns.OpcodeQuery), "new network")
			require.True(t, f.passesFilter(client, dns.OpcodeUpdate), "update from a new network")

			f.gate.Admit(&admission.Query{Client: client, IsProven: true})
			f.attachFilter(newNetworks)
			require.True(t, f.passesFilter(client, dns.OpcodeQuery), "established network")

			source := slices.Collect(f.options.State.VisitEstablishedNetworks)[0]
			f.attachFilter(admission.Sampling{source + 2: dropAllShift})
			require.True(t, f.passesFilter(client, dns.OpcodeQuery), "other network")
			f.options.Exempt = []netip.Prefix{netip.MustParsePrefix("127.0.0.2/31"), netip.MustParsePrefix("2001:db8::/48")}
			f.attachFilter(admission.Sampling{source: dropAllShift})
			require.False(t, f.passesFilter(client, dns.OpcodeQuery), "sampled network")

			f.options.Exempt = append(f.options.Exempt, netip.MustParsePrefix("127.0.0.0/31"), netip.MustParsePrefix("::1/128"))
			f.attachFilter(admission.Sampling{source: dropAllShift})
			require.True(t, f.passesFilter(client, dns.OpcodeQuery), "exempt client")
		})
	}
}

func TestProgramPassesTheShareOfItsShift(t *testing.T) {
	const queryCount = 4000
	f, passedCount := newFixture(t, "127.0.0.1:0"), 0
	f.attachFilter(admission.Sampling{admission.NewNetworks: 2})
	for range queryCount {
		if f.passesFilter(makeAddress(0), dns.OpcodeQuery) {
			passedCount++
		}
	}
	require.InEpsilon(t, queryCount/4, passedCount, 0.2)
}

func TestLargestProgramPassesAnyNumberOfExemptNetworks(t *testing.T) {
	const clusterCount, clusterSize = maxExemptRanges, 10
	f, sampling := newFixture(t, "127.0.0.1:0"), admission.Sampling{admission.NewNetworks: dropAllShift}
	for index := range 256 {
		sampling[admission.Source(2*index+1)] = 1 + index%4
	}
	// The gaps within a cluster are smaller than those between two.
	for cluster := range clusterCount {
		for index := range clusterSize {
			f.options.Exempt = append(f.options.Exempt, netip.PrefixFrom(makeAddress(cluster<<8+2*index), 24))
		}
	}
	f.attachFilter(sampling)
	for _, prefix := range f.options.Exempt {
		require.True(t, f.passesFilter(prefix.Addr(), dns.OpcodeQuery), "exempt network %s", prefix)
	}
	for cluster := range clusterCount {
		require.False(t, f.passesFilter(makeAddress(cluster<<8+2*clusterSize), dns.OpcodeQuery), "the network after cluster %d", cluster)
	}
}

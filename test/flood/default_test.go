package flood_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// receiveBufferBytes is what a front end requests for each of its sockets.
	receiveBufferBytes = 4 << 20
	// burstRunCount is the number of runs of random names in a burst. A query for an existing name follows each.
	burstRunCount   = 100
	responseTimeout = 5 * time.Second
)

// No limit is configured, so this flood is below the capacity and is looked up.
func TestDefaultLimitsAnswerExistingNamesInASteadyFlood(t *testing.T) {
	cluster, names := startRegistry(t)
	for targetIndex, target := range []*harness.Process{cluster.Nodes[0], cluster.Gateways[0]} {
		stopFlood := startAcceptedFlood(t, target, names)
		checkExistingNames(t, cluster, target, names, targetIndex)
		stopFlood()
	}
}

func TestDefaultLimitsDropAFloodThatFillsTheSocket(t *testing.T) {
	runLength := measureSocketCapacity(t) * 9 / 10 / burstRunCount
	cluster, names := startRegistry(t)
	for _, target := range []*harness.Process{cluster.Nodes[0], cluster.Gateways[0]} {
		stopFlood := startAcceptedFlood(t, target, names)
		stopFlood()
		harness.WaitUntil(t, "the front end reads a burst before it expires", func() error { return checkBurst(t, target, names, runLength) })
	}
}

// startAcceptedFlood returns once target has looked up part of the flood, and has the set of names.
func startAcceptedFlood(t *testing.T, target *harness.Process, names *registry.Zone) (stop func() (sentCount uint64)) {
	require.NoError(t, lookUp(target, "bench.test."), "the query that establishes the resolver's network")
	stop = startFlood(t, target, names)
	waitForNameSet(t, target, nameErrorMetric)
	return stop
}

// checkBurst fills the socket of a paused front end, so the flood exceeds the capacity of any machine and loses no
// datagram. It returns an error if the front end ran so late that queries expired in the socket.
func checkBurst(t *testing.T, target *harness.Process, names *registry.Zone, runLength int) error {
	resolver, err := (&dns.Client{Dialer: resolverDialer}).Dial(target.DNS)
	require.NoError(t, err)
	defer resolver.Close()
	sender, address := openSocket(t).NewWriter(), netip.MustParseAddrPort(target.DNS)
	require.NoError(t, lookUp(target, "bench.test."), "the query that follows the earlier ones in the socket")
	expiredBefore, lookupsBefore := countExpired(target), target.ReadMetric(nameErrorMetric)
	refusedBefore := target.ReadMetric(floodMetric)

	target.Pause()
	for index := range uint32(burstRunCount) {
		sendRandomNames(t, sender, address, runLength)
		require.NoError(t, resolver.WriteMsg(new(dns.Msg).SetQuestion(zone.FormatName(names.AppendName(nil, index)), dns.TypeA)))
	}
	target.Resume()

	require.NoError(t, resolver.SetReadDeadline(time.Now().Add(responseTimeout)))
	for index := range burstRunCount {
		response, err := resolver.ReadMsg()
		if err == nil {
			err = checkResponse(response)
		}
		if err != nil && countExpired(target) > expiredBefore {
			return errors.New("queries of the burst expired")
		}
		require.NoError(t, err, "response %d of %d for existing names", index+1, burstRunCount)
	}
	floodCount := float64(burstRunCount * runLength)
	require.Greater(t, target.ReadMetric(floodMetric)-refusedBefore, floodCount/2, "queries of the burst that were refused")
	require.Less(t, target.ReadMetric(nameErrorMetric)-lookupsBefore, floodCount/2, "queries of the burst that were looked up")
	return nil
}

func countExpired(target *harness.Process) float64 {
	return target.ReadMetric("stripedns_dns_dropped_total") + target.ReadMetric("stripedns_dns_flood_truncated_total") -
		target.ReadMetric(floodMetric)
}

// openSocket binds a free port in the resolver's network.
func openSocket(t *testing.T) *udp.Conn {
	address := netip.AddrPortFrom(resolverDialer.LocalAddr.(*net.UDPAddr).AddrPort().Addr().Unmap(), 0)
	conn, err := udp.Listen(address, udp.Options{Segmentation: true, ReceiveBufferBytes: receiveBufferBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	return conn
}

func sendRandomNames(t *testing.T, sender *udp.Writer, address netip.AddrPort, count int) {
	for range count {
		name := fmt.Appendf(nil, "\x11%017d\x05bench\x04test\x00", rand.Uint32())
		sender.Add(dnswire.AppendStart(nil, 0, 0, name, dns.TypeA, dns.ClassINET), address, netip.Addr{})
	}
	require.Zero(t, sender.Flush(), "datagrams that were not sent")
}

// measureSocketCapacity returns the number of queries that fit the socket of a front end.
func measureSocketCapacity(t *testing.T) int {
	const sampleCount = 100
	receiver := openSocket(t)
	sendRandomNames(t, openSocket(t).NewWriter(), receiver.LocalAddress(), sampleCount)
	stats := receiver.GetStats()
	if stats.CapacityBytes < 2*receiveBufferBytes {
		testutil.SkipOutsideCI(t, fmt.Sprintf("net.core.rmem_max is below %d, so a socket holds too few queries for a burst", receiveBufferBytes))
	}
	return sampleCount * stats.CapacityBytes / stats.QueuedBytes
}

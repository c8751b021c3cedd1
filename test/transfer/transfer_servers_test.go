package transfer_test

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

// The two transfer servers are outside the metadata group, so they run no service themselves. Only they have a source address.
func TestOnlyTransferServersTalkToOtherNameServers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Arguments: []string{"--set", `storage.dead_server_timeout="0s"`}})
	status, err := cluster.TryReadStatus()
	require.NoError(t, err)
	senders := slices.DeleteFunc(slices.Clone(cluster.Nodes[1:]), func(server *harness.Process) bool { return slices.Contains(status.MetadataGroup[:], server.ID) })[:2]
	for _, server := range senders {
		server.EditConfig(func(settings *config.Config) {
			settings.TransferSources = []netip.Addr{netip.MustParseAddr("127.0.0.7")}
		})
		server.Stop()
		server.Restart()
	}
	cluster.WaitUntilHealthy()
	primary := startPrimary(t, cluster, "named", bindPrimary, largeZone)
	cluster.Run("cluster", "transfer-servers", "--force", fmt.Sprint(senders[0].ID), fmt.Sprint(senders[1].ID))
	for _, process := range []*harness.Process{cluster.Gateways[0], cluster.Node(status.MetadataGroup[0])} {
		_, err := transferZone(process.DNS, "example.", &cluster.File.TSIG)
		require.ErrorContains(t, err, fmt.Sprint("rcode: ", dns.RcodeRefused))
	}

	var notifyCount, queryCount, foreignCount atomic.Int32
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1))
	for _, network := range []string{"udp", "tcp"} {
		secondary := &dns.Server{Net: network, Addr: address, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
			switch host, _, _ := net.SplitHostPort(writer.RemoteAddr().String()); {
			case host != "127.0.0.7":
				foreignCount.Add(1)
			case request.Opcode == dns.OpcodeNotify:
				notifyCount.Add(1)
			default:
				queryCount.Add(1)
			}
			_ = writer.WriteMsg(new(dns.Msg).SetReply(request)) // The cluster repeats an unanswered request.
		})}
		go func() { _ = secondary.ListenAndServe() }() // The counts show a failure.
		t.Cleanup(func() { _ = secondary.Shutdown() })
	}
	cluster.Run("zone", "notify", "example.", address)

	// The primary admits only that source. It offers no IXFR, so each transfer is a full one.
	primary.Stop()
	primary.start(t, cluster, strings.Replace(bindPrimary, "allow-transfer { key $KEY; }", "allow-transfer { 127.0.0.7; }; provide-ixfr no", 1))
	for round, value := range []string{"203.0.113.2", "203.0.113.3"} {
		if round == 1 {
			senders[0].Kill()
		}
		notifyCount.Store(0)
		queryCount.Store(0)
		harness.WaitUntil(t, "the primary accepts a change", func() error {
			response, err := harness.Exchange("tcp", primary.address, harness.NewReplacement(t, "example.", "www.example. 60 A "+value), &primary.key)
			if err == nil && response.Rcode != dns.RcodeSuccess {
				return fmt.Errorf("the RCODE is %d", response.Rcode)
			}
			return err
		})
		cluster.Gateways[0].WaitUntilAnswer("www.example.", dns.TypeA, value)
		harness.WaitUntil(t, "the secondary gets a NOTIFY, a query for its serial and the zone", func() error {
			if notifyCount.Load() == 0 || queryCount.Load() == 0 {
				return fmt.Errorf("the counts are %d and %d", notifyCount.Load(), queryCount.Load())
			}
			_, err := transferZone(senders[1].DNS, "example.", &cluster.File.TSIG)
			return err
		})
	}
	require.Zero(t, foreignCount.Load())
}

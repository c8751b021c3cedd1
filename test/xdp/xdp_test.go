// Package xdp tests AF_XDP with real clients, in a second network namespace behind two veth pairs.
package xdp

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const responsesMetric = "stripedns_dns_xdp_responses_total"

// The server reaches the clients' networks through server0. server1 only receives, from 203.0.113.1.
const serverSetup = `link add name server0 numrxqueues 4 numtxqueues 4 mtu 1280 type veth peer name client0 numrxqueues 4 numtxqueues 4 mtu 1280 netns %[1]s
link add name server1 type veth peer name client1 netns %[1]s
address add 192.0.2.53/24 dev server0
address add 2001:db8::53/64 dev server0 nodad
address add 198.18.0.53/24 dev server1
link set server0 up
link set server1 up
route add default via 192.0.2.1
route add default via 2001:db8::1
`

const clientSetup = `link set lo up
address add 192.0.2.1/24 dev client0
address add 2001:db8::1/64 dev client0 nodad
address add 198.18.0.1/24 dev client1
address add 198.51.100.1/32 dev lo
address add 203.0.113.1/32 dev lo
address add 2001:db8:1::1/128 dev lo
link set client0 up
link set client1 up
`

type fixture struct {
	t         *testing.T
	namespace string
	cluster   *harness.Cluster
	server    *harness.Process
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, namespace: fmt.Sprint("stripedns-xdp-", os.Getpid())}
	harness.RunProgram(t, "", "ip", "netns", "add", f.namespace)
	t.Cleanup(func() { harness.RunProgram(t, "", "ip", "netns", "delete", f.namespace) })
	harness.RunProgram(t, fmt.Sprintf(serverSetup, f.namespace), "ip", "-batch", "-")
	harness.RunProgram(t, clientSetup, "ip", "-netns", f.namespace, "-batch", "-")
	const noSourceCheck = "for setting in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$setting; done"
	harness.RunProgram(t, noSourceCheck, "sh")
	f.runClient(noSourceCheck, "sh")

	largeRecord := "large TXT" + strings.Repeat(" "+strings.Repeat("x", 200), 7) + "\n"
	f.cluster = harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + largeRecord}})
	f.server = f.cluster.Nodes[0]
	f.server.EditConfig(func(settings *config.Config) {
		settings.DNS = append(settings.DNS, netip.MustParseAddrPort("0.0.0.0:53"), netip.MustParseAddrPort("[2001:db8::53]:53"))
		settings.Limits.ExemptNetworks = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32")}
		settings.XDPInterfaces, settings.Threads, settings.DNSWorkers, settings.Limits.MaxUDPSize = []string{"server0", "server1"}, 2, 2, 4096
	})
	f.restartServer()
	return f
}

func (f *fixture) restartServer() {
	f.server.Restart()
	f.server.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
}

func (f *fixture) runClient(stdin, program string, arguments ...string) string {
	f.t.Helper()
	return harness.RunProgram(f.t, stdin, "ip", append([]string{"netns", "exec", f.namespace, harness.RequireProgram(f.t, program)}, arguments...)...)
}

// runDig requires an answer over UDP that contains expected, and reports whether it was sent through AF_XDP.
func (f *fixture) runDig(expected string, arguments ...string) (usedXDP bool) {
	f.t.Helper()
	before := f.server.ReadMetric(responsesMetric)
	require.Contains(f.t, f.runClient("", "dig", append(arguments, "+short", "+ignore", "+tries=1", "+timeout=10")...), expected)
	return f.server.ReadMetric(responsesMetric) > before
}

func (f *fixture) waitUntilXDPAnswers(serverAddress, clientAddress string) {
	f.t.Helper()
	harness.WaitUntil(f.t, "a response to "+clientAddress+" goes through AF_XDP", func() error {
		if !f.runDig("192.0.2.1", "@"+serverAddress, "-b", clientAddress, "www.example") {
			return fmt.Errorf("%s has not risen", responsesMetric)
		}
		return nil
	})
}

func TestClientsAreAnsweredThroughXDP(t *testing.T) {
	harness.RunInNamespace(t, true, func() {
		f := newFixture(t)
		for _, client := range []string{"192.0.2.1", "198.51.100.1"} {
			f.waitUntilXDPAnswers("192.0.2.53", client)
		}
		for _, client := range []string{"2001:db8::1", "2001:db8:1::1"} {
			f.waitUntilXDPAnswers("2001:db8::53", client)
		}
		require.False(t, f.runDig("xxx", "@192.0.2.53", "+bufsize=4096", "large.example", "TXT"), "the response exceeds the MTU")
		require.False(t, f.runDig("192.0.2.1", "@192.0.2.53", "+tcp", "www.example"))
		for range 5 {
			require.False(t, f.runDig("192.0.2.1", "@198.18.0.53", "-b", "203.0.113.1", "www.example"), "the route back uses another interface")
		}

		// A switch floods such a frame, which is for another machine with the same anycast address.
		f.runClient("neighbor replace 198.18.0.53 lladdr 02:00:00:00:00:99 dev client1", "ip", "-batch", "-")
		require.Contains(t, f.runClient("dig @198.18.0.53 +tries=1 +timeout=1 www.example; true", "sh"), "timed out")

		// 64 source ports reach every queue, and 20,000 queries use every frame of one more than twice.
		before := f.server.ReadMetric(responsesMetric)
		queries := harness.WriteFile(t, "queries", "www.example A\nabsent.example A\nchild.example NS\nexample SOA\n")
		report := f.runClient("", "dnsperf", "-s", "192.0.2.53", "-d", queries, "-n", "5000", "-c", "64", "-q", "64", "-t", "20")
		require.Regexp(t, `Queries completed: +20000 `, report)
		require.Greater(t, f.server.ReadMetric(responsesMetric)-before, 19_000.0)

		// The clock of a restored container differs from the kernel's, by which the program records the arrivals.
		f.server.Command = append([]string{harness.RequireProgram(t, "unshare"), "--time", "--monotonic", "3600"}, f.server.Command...)
		f.restartServer()
		f.waitUntilXDPAnswers("192.0.2.53", "192.0.2.1")
	})
}

func TestClientsOnAVLANAreAnsweredThroughXDP(t *testing.T) {
	if exec.Command("unshare", "--net", "sh", "-c", "ip link add name parent type veth && ip link add link parent type vlan id 1").Run() != nil {
		t.Skip("this process cannot create VLAN devices, which need root and CONFIG_VLAN_8021Q")
	}
	harness.RunInNamespace(t, true, func() {
		f := newFixture(t)
		const setup = `link add link %s name vlan0 up type vlan id 300
address add 198.19.0.%d/24 dev vlan0
`
		harness.RunProgram(t, fmt.Sprintf(setup, "server0", 53), "ip", "-batch", "-")
		f.runClient(fmt.Sprintf(setup, "client0", 1), "ip", "-batch", "-")
		// The client then drops a response with the wrong tag.
		f.runClient("echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter", "sh")
		// With the offload, the receiving veth device has the tag beside the frame, as after a network card has removed it.
		for _, offload := range []string{"on", "off"} {
			f.runClient("", "ethtool", "--features", "client0", "tx-vlan-offload", offload)
			f.restartServer()
			f.waitUntilXDPAnswers("198.19.0.53", "198.19.0.1")
			for range 10 {
				f.runDig("192.0.2.1", "@192.0.2.53", "-b", "192.0.2.1", "www.example")
				f.runDig("192.0.2.1", "@198.19.0.53", "-b", "198.19.0.1", "www.example")
			}
		}
	})
}

func TestStoppedProcessLeavesOtherTraffic(t *testing.T) {
	harness.RunInNamespace(t, true, func() {
		f := newFixture(t)
		// Another program of the machine has a UDP port beside the one that is redirected.
		other := f.cluster.Nodes[1]
		other.EditConfig(func(settings *config.Config) {
			settings.DNS = append(settings.DNS, netip.MustParseAddrPort("192.0.2.53:5353"))
		})
		other.Restart()
		other.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
		queryOther := func() {
			require.Contains(t, f.runClient("", "dig", "@192.0.2.53", "-p", "5353", "+tries=1", "+timeout=10", "www.example"), "192.0.2.1")
		}
		f.waitUntilXDPAnswers("192.0.2.53", "192.0.2.1")

		f.server.Pause()
		queries := harness.WriteFile(t, "queries", "www.example A\n")
		f.runClient("", "dnsperf", "-s", "192.0.2.53", "-d", queries, "-n", "30000", "-c", "64", "-q", "30000", "-Q", "30000", "-t", "1")
		queryOther()
		f.server.Resume()
		harness.WaitUntil(t, "the full queues are counted", func() error {
			if f.server.ReadMetric("stripedns_dns_dropped_total") < 10_000 {
				return errors.New("fewer than 10,000 overflows")
			}
			return nil
		})
		f.waitUntilXDPAnswers("192.0.2.53", "192.0.2.1")

		f.server.Kill()
		queryOther()
		f.restartServer()
		f.waitUntilXDPAnswers("192.0.2.53", "192.0.2.1")
	})
}

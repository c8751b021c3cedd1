package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// hostCount is enough for every shard of a small cluster to hold some of the names.
const hostCount = 250

func generateHostZone() string {
	var text strings.Builder
	text.WriteString(harness.ExampleZone)
	for i := range hostCount {
		fmt.Fprintf(&text, "host%d A 198.51.100.%[1]d\n", i)
	}
	return text.String()
}

func checkHost(process *harness.Process, i int) error {
	return process.CheckAnswer(fmt.Sprintf("host%d.example.", i%hostCount), dns.TypeA, fmt.Sprint("198.51.100.", i%hostCount))
}

// startLookups queries process, with no retry, until the returned function is called. That
// function fails the test if a lookup has failed.
func startLookups(t *testing.T, process *harness.Process) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for i := 0; i < hostCount || !isStopped.Load(); i++ {
			if err := checkHost(process, i); err != nil {
				t.Errorf("lookup %d: %v", i, err)
				return
			}
		}
	})
	stop = func() { isStopped.Store(true); group.Wait() }
	t.Cleanup(stop)
	return stop
}

// addressPlan hands out loopback addresses, three per process.
type addressPlan struct{ nextPort int }

func (p *addressPlan) allocate() (dnsAddress, httpAddress, peerAddress string) {
	p.nextPort += 3
	return fmt.Sprint("127.0.0.1:", p.nextPort-3), fmt.Sprint("127.0.0.1:", p.nextPort-2), fmt.Sprint("127.0.0.1:", p.nextPort-1)
}

// startDeployment runs `init` for 5 servers and a gateway, moves the result and starts it.
func startDeployment(t *testing.T) (*harness.Cluster, *addressPlan) {
	plan := &addressPlan{harness.ReservePorts(t, 32)}
	inventory := "planned_servers = 7\n"
	for _, domain := range []string{"paris", "oslo", "lima", "pune", "kobe"} {
		dnsAddress, httpAddress, peerAddress := plan.allocate()
		inventory += fmt.Sprintf("[[server]]\nfailure_domain = %q\ndns = [%q]\nhttp = %q\npeer = %q\n", domain, dnsAddress, httpAddress, peerAddress)
	}
	dnsAddress, httpAddress, _ := plan.allocate()
	inventory += fmt.Sprintf("[[gateway]]\ndns = [%q]\nhttp = %q\n[config.limits]\nexempt_loopback = true\n", dnsAddress, httpAddress)

	created, moved := filepath.Join(t.TempDir(), "created"), filepath.Join(t.TempDir(), "moved")
	arguments := []string{"init", "--dir", created, harness.WriteFile(t, "inventory.toml", inventory)}
	harness.Run(t, arguments...)
	expectFailure(t, harness.Execute(t, "", arguments...), 1, "without which the backups of that cluster cannot be restored")
	require.NoError(t, os.Rename(created, moved))
	harness.Run(t, "config", "check", "--config", moved+"/node1/config.toml")
	expectFailure(t, harness.Execute(t, "", "server", "--config", moved+"/gateway1/config.toml"), 1, "run it with `stripedns gateway`")
	cluster := harness.StartDeployment(t, moved)
	cluster.ImportZone(generateHostZone())
	cluster.Gateways[0].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	return cluster, plan
}

func countHeldHosts(cluster *harness.Cluster, server *harness.Process) (count int) {
	for i := range 20 {
		for _, member := range cluster.Locate(fmt.Sprintf("host%d.example.", i)) {
			if member == server {
				count++
			}
		}
	}
	return count
}

func TestFleetChanges(t *testing.T) {
	cluster, plan := startDeployment(t)
	stopLookups := startLookups(t, cluster.Gateways[0])
	addServer := func(directoryName string, arguments ...string) *harness.Process {
		cluster.Run(arguments...)
		return cluster.StartProcess(filepath.Join(cluster.Directory, directoryName, "config.toml"))
	}
	expectFailure(t, cluster.Execute("node", "add", "--address", "192.0.2.1", "--failure-domain", "rome"), 1, `expected one of ["paris"`)
	expectFailure(t, cluster.Execute("node", "add", "--peer", cluster.Nodes[1].Peer, "--failure-domain", "oslo"), 1, "belongs to server 2")
	expectFailure(t, cluster.Execute("node", "drain", "1"), 1, "paris")
	expectFailure(t, cluster.Execute("node", "remove", "99"), 1, "not found")

	dnsAddress, httpAddress, peerAddress := plan.allocate()
	added := addServer("node6", "node", "add", "--failure-domain", "paris", "--dns", dnsAddress, "--http", httpAddress, "--peer", peerAddress)
	cluster.Run("node", "drain", "1")
	expectEqual(t, "hosts on the drained server", countHeldHosts(cluster, cluster.Node(1)), 0)
	expectEqual(t, "hosts on the added server", countHeldHosts(cluster, added), 20)
	cluster.Run("node", "remove", "1")
	cluster.Node(1).Kill()
	cluster.WaitUntilHealthy()

	dead := cluster.Node(2)
	dead.Kill()
	replacement := addServer("node7", "node", "replace", "2", "--dns", dead.DNS, "--http", dead.HTTP, "--peer", dead.Peer)
	require.True(t, replacement.LoadConfig().Limits.ExemptLoopback, "the replacement lacks the inventory's [config]")
	content, readErr := os.ReadFile(replacement.ConfigPath())
	require.NoError(t, readErr)
	require.NotContains(t, string(content), "election_timeout", "a default in the file would hide the default of a later build")
	cluster.Run("node", "remove", "2")
	cluster.WaitUntilHealthy()
	expectEqual(t, "hosts on the replacement", countHeldHosts(cluster, replacement), 20)

	// Every quorum now includes both new servers.
	harness.KillAll(cluster.Node(3), cluster.Node(4))
	dnsAddress, httpAddress, _ = plan.allocate()
	cluster.Run("node", "add", "--gateway", "--dns", dnsAddress, "--http", httpAddress)
	gateway := cluster.StartProcess(filepath.Join(cluster.Directory, "gateway2", "config.toml"))
	gateway.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	cluster.File.TSIG = parseKey(t, cluster.Run("key", "create", "owner", "--json", "--zone", "example."))
	gateway.SetRecords("example.", "www.example. 60 A 192.0.2.2")
	added.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	startLookups(t, gateway)()
	stopLookups()

	cluster.Run("cert", "rotate", gateway.LoadConfig().Credentials)
	cluster.Run("node", "remove", "--gateway", "2")
	revoked := *cluster.File
	var err error
	if revoked.Credentials, err = os.ReadFile(gateway.LoadConfig().Credentials); err != nil {
		t.Fatal(err)
	}
	waitUntilRejected(t, &revoked)
}

func TestRollingUpgradeFailsNoLookup(t *testing.T) {
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{generateHostZone()}})
	upgraded := filepath.Join(t.TempDir(), "stripedns")
	require.NoError(t, os.Symlink(harness.Binary(t), upgraded))
	stopLookups := startLookups(t, cluster.Gateways[0])
	for domain := range 5 {
		for _, server := range cluster.Domains(domain) {
			server.Stop()
			server.Command[0] = upgraded
		}
		address := fmt.Sprint("203.0.113.", domain)
		cluster.Gateways[0].SetRecords("example.", "www.example. 60 A "+address)
		for _, server := range cluster.Domains(domain) {
			server.Restart()
		}
		cluster.Run("status", "--wait", "--timeout", "2m")
		for _, server := range cluster.Nodes {
			server.ExpectAnswer("www.example.", dns.TypeA, address)
		}
	}
	stopLookups()
}

func TestSIGTERMIsGracefulWithAndWithoutQuorum(t *testing.T) {
	cluster, _ := startDeployment(t)
	for _, process := range cluster.Processes() {
		process.Signal(syscall.SIGTERM)
		expectEqual(t, "exit code of "+process.ConfigPath(), process.WaitForExitCode(), 0)
	}
}

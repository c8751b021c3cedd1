package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/devcluster"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestDevDescribesItsProcesses(t *testing.T) {
	cluster := harness.Start(t, harness.Options{NodeCount: 7, GatewayCount: 2, Zones: []string{harness.ExampleZone}})
	if info, err := os.Stat(cluster.Path()); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat(cluster.json) = %v, %v, expected mode 0600", info, err)
	}
	expectEqual(t, "process count", len(cluster.Processes()), 9)
	for i, node := range cluster.Nodes {
		expectEqual(t, "ID", int(node.ID), i+1)
		expectEqual(t, "failure domain", node.FailureDomain, fmt.Sprint("fd", i%5))
	}
	for _, process := range cluster.Processes() {
		process.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	}
	for i, member := range cluster.Locate("WWW.example") {
		expectEqual(t, "failure domain of a member", member.FailureDomain, fmt.Sprint("fd", i))
	}
	if err := cluster.CheckHealthy(); err != nil {
		t.Error(err)
	}
	expectFailure(t, harness.Execute(t, "", "dev", "--dir", cluster.Directory), 1, "another `stripedns dev` is running")

	// No other server of its failure domain can take its shards, which would make the cluster healthy again.
	stopped := cluster.Nodes[2]
	stopped.Kill()
	if cluster.CheckHealthy() == nil {
		t.Error("status is healthy while a server is down")
	}
	expectFailure(t, cluster.Execute("status", "--wait", "--timeout", "2s"), 1, "not healthy")
	stopped.Restart()
	cluster.Run("status", "--wait", "--timeout", "2m")
}

func TestDevStopsItsProcesses(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{})
			cluster.Nodes[2].Pause()
			require.NoError(t, syscall.Kill(cluster.DevPID(), signal))
			for _, process := range cluster.Processes() {
				process.WaitUntilExited()
			}
		})
	}
}

func TestDevReopensItsData(t *testing.T) {
	cluster := startExample(t)
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	for _, test := range []struct {
		emptiedCount int
		expected     string
	}{{0, "192.0.2.2"}, {2, "192.0.2.2"}, {5, "192.0.2.1"}} {
		cluster.Stop()
		for _, node := range cluster.Nodes[:test.emptiedCount] {
			node.EmptyDataDir()
		}
		cluster.StartDev()
		for _, process := range cluster.Processes() {
			process.ExpectAnswer("www.example.", dns.TypeA, test.expected)
		}
	}
	cluster.Stop()
	expectFailure(t, harness.Execute(t, "", "dev", "--dir", cluster.Directory, "--nodes", "6"), 1, "holds a cluster with --nodes 5")
}

func TestDevReportsWhyItCannotStart(t *testing.T) {
	basePort, directory := harness.ReservePorts(t, 6*devcluster.PortsPerProcess), t.TempDir()
	arguments := []string{"dev", "--dir", directory, "--base-port", strconv.Itoa(basePort)}
	busyAddress := fmt.Sprint("127.0.0.1:", basePort+6)
	socket, err := net.ListenPacket("udp", busyAddress)
	require.NoError(t, err)
	expectFailure(t, harness.Execute(t, "", arguments...), 1, busyAddress+": bind: address already in use")
	socket.Close()

	badZone := harness.WriteFile(t, "bad.zone", harness.ExampleZone+"bad A 192.0.2\n")
	expectFailure(t, harness.Execute(t, "", append(arguments, "--zone", badZone)...), 1, "bad.zone: line 9")
	if _, err := os.Stat(directory + "/cluster.json"); err == nil {
		t.Error("cluster.json exists after a failed start")
	}
}

func TestDevRefusesTheDirectoryOfADeployment(t *testing.T) {
	var inventory string
	for index := range 5 {
		inventory += fmt.Sprintf("[[server]]\nfailure_domain = \"d%d\"\naddress = \"127.0.1.%d\"\n", index, index+1)
	}
	directory := filepath.Join(t.TempDir(), "deployment")
	require.Zero(t, harness.Execute(t, "", "init", "--dir", directory, harness.WriteFile(t, "inventory.toml", inventory)).ExitCode)
	expected := testutil.RequireValue(os.ReadFile(filepath.Join(directory, "cluster.json")))
	// Without the refusal, the wrong count ends the command before it starts a process.
	expectFailure(t, harness.Execute(t, "", "dev", "--dir", directory, "--nodes", "6"), 1, "did not create")
	require.Equal(t, expected, testutil.RequireValue(os.ReadFile(filepath.Join(directory, "cluster.json"))))
}

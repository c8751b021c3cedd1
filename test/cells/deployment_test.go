package cells_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/test/harness"
)

func TestDevStartsAndReopensCells(t *testing.T) {
	cluster := startCluster(t, 2, 10)
	require.NotContains(t, cluster.Run("status"), "refused", "the probes of dev are no clients")
	require.Len(t, cluster.File.Nodes, 5)
	for cellIndex, cell := range cluster.File.Cells {
		require.Equal(t, fmt.Sprint("cell", cellIndex+1), cell.Name)
		require.Len(t, cell.Servers, 10)
		for index, server := range cell.Servers {
			require.Equal(t, kv.ServerID(6+10*cellIndex+index), server.ID)
			require.Equal(t, devcluster.FormatDomain(index%kv.GroupSize), server.FailureDomain)
			require.Empty(t, server.DataDir)
		}
	}
	cluster.Gateways[0].SetRecords(origin, "www.example. 300 A 192.0.2.7")
	cluster.Stop()
	result := harness.Execute(t, "", "dev", "--dir", cluster.Directory, "--cells", "3")
	require.Contains(t, result.Stderr, "holds a cluster with --cells 2 --cell-size 10")
	cluster.StartDev()
	applyToAll(cluster.ListCellServers(), func(server *harness.Process) { server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7") })

	// The servers that locate prints are the only ones that the answer needs.
	location := decodeJSON[struct{ Cells map[string][]kv.ServerID }](t, cluster.Run("locate", "--json", "www.example."))
	require.Len(t, location.Cells, 2)
	members := location.Cells["cell2"]
	require.Len(t, members, kv.GroupSize)
	require.Contains(t, cluster.Run("locate", "www.example."), fmt.Sprint("in cell cell2 on servers ", members))
	harness.KillAll(slices.DeleteFunc(cluster.Processes(), func(process *harness.Process) bool {
		return process.Peer != "" && slices.Contains(members[:kv.Quorum], process.ID)
	})...)
	cluster.Node(members[0]).WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

func TestDevRefusesInvalidCellFlags(t *testing.T) {
	t.Parallel()
	for flags, expected := range map[string]string{
		"--cells 1 --cell-size 7":                      "--cell-size is 7, expected a multiple of 5",
		"--cells 1 --cell-size 0":                      "must not be 0",
		"--cells -1":                                   "--cells is -1, expected 0 to 200",
		"--cells 40 --cell-size 30":                    "--cells is 40, expected 0 to 33",
		"--cells 1 --cell-size 60 --planned-servers 5": `cell "cell1": its 12 groups exceed the 10 shards`,
	} {
		basePort := fmt.Sprint(harness.ReservePorts(t, 66*devcluster.PortsPerProcess))
		result := harness.Execute(t, "", slices.Concat([]string{"dev", "--dir", t.TempDir(), "--base-port", basePort}, strings.Fields(flags))...)
		require.NotZero(t, result.ExitCode, flags)
		require.Contains(t, result.Stderr, expected)
	}
}

// The admin key of such a cluster is withheld from the cells.
func TestInitDeploysACell(t *testing.T) {
	t.Parallel()
	port := harness.ReservePorts(t, 10*3)
	formatServers := func(key string) (text string) {
		for index := range kv.GroupSize {
			text += fmt.Sprintf("[[%s]]\nfailure_domain = \"rack%d\"\ndns = [\"127.0.0.1:%d\"]\nhttp = \"127.0.0.1:%d\"\npeer = \"127.0.0.1:%d\"\n",
				key, index, port, port+1, port+2)
			port += 3
		}
		return text
	}
	inventory := "planned_servers = 5\n[config]\ndrain_delay = \"0s\"\ntls.allow_plaintext = true\n" +
		formatServers("server") + "[[cell]]\nname = \"paris\"\n" + formatServers("cell.server")
	directory := filepath.Join(t.TempDir(), "deployment")
	require.Contains(t, harness.Run(t, "init", "--dir", directory, harness.WriteFile(t, "inventory.toml", inventory)), "node10")
	cluster := harness.StartDeployment(t, directory)
	cluster.ImportZone(harness.ExampleZone)
	server := cluster.Node(10)
	server.SetRecords(origin, "www.example. 300 A 192.0.2.7")
	cluster.Node(6).ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
	require.NoDirExists(t, filepath.Join(directory, "node10", "state", "tsig"))
	require.NoDirExists(t, filepath.Join(directory, "node10", "data"))

	forged := cluster.File.TSIG
	forged.Secret = "Zm9yZ2VkIHNlY3JldCBvZiAzMiBieXRlcyBsb25nLi4="
	response, _ := harness.Exchange("udp", server.DNS, harness.NewReplacement(t, origin, "www.example. 300 A 192.0.2.66"), &forged)
	require.Equal(t, dns.RcodeNotAuth, response.Rcode)
	require.EqualValues(t, dns.RcodeBadSig, response.IsTsig().Error)
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

func TestStatusAndReadinessFollowACell(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	cell := cluster.Cells[0]
	waitForReadiness(t, cluster, cell[0], http.StatusOK, "")
	// No query has asked for the set of names.
	waitForMetric(t, cell[0], "stripedns_name_filter_missing_shards", 0)

	for index, expected := range []string{"1 cell degraded", "1 cell at risk", "1 cell without a quorum"} {
		cell[4-index].Kill()
		waitForStatusText(t, cluster, expected+": cell1")
		status, err := cluster.TryReadStatus()
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Equal(t, 4-index, status.Cells[0].Groups[0].ServingCount)
	}
	waitForReadiness(t, cluster, cell[0], http.StatusServiceUnavailable, "fewer than 3 of the servers [6 7 8 9 10] serve")
	waitForReadiness(t, cluster, cluster.Cells[1][0], http.StatusOK, "")
	cell[0].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")

	applyToAll(cell[2:], restart)
	cluster.WaitUntilHealthy()
	waitForWitnesses(t, cluster)
	applyToAll(cluster.Nodes, (*harness.Process).Pause)
	waitForStatusText(t, cluster, "no contact with the core")
	waitForReadiness(t, cluster, cell[4], http.StatusOK, "")
	cell[4].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
}

func TestFleetChangesReachTheCells(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	for _, command := range [][]string{{"node", "drain", "6"}, {"node", "remove", "6"}} {
		result := cluster.Execute(command...)
		require.NotZero(t, result.ExitCode, command)
		require.Contains(t, result.Stderr, `server 6 is the last one in failure domain "fd0" of cell "cell1"`, command)
	}

	// The removal of a server rotates the datagram secret.
	port := harness.ReservePorts(t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	cluster.Run("node", "replace", "1", "--dns", formatAddress(0), "--http", formatAddress(1), "--peer", formatAddress(2))
	cluster.StartProcess(filepath.Join(cluster.Directory, "node11", "config.toml"))
	generation := server.ReadMetric("stripedns_peer_secret_generation")
	cluster.Run("node", "remove", "1")
	cluster.Nodes[0].Kill()
	for _, member := range cluster.Cells[0] {
		waitForMetric(t, member, "stripedns_peer_secret_generation", generation+1)
	}
	cluster.WaitUntilHealthy()
	waitForMetric(t, server, "stripedns_cell_core_links", kv.GroupSize)
	server.SetRecords(origin, "www.example. 300 A 192.0.2.7")
	cluster.Cells[0][1].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

func TestCertificateCommandsCoverCellServers(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	credentialsPath := server.LoadConfig().Credentials
	credentials, err := pki.LoadCredentials(credentialsPath)
	require.NoError(t, err)
	serial := credentials.Identity().Serial
	require.Contains(t, cluster.Execute("cert", "revoke", serial).Stderr, "server 6 uses "+serial)

	server.Stop()
	cluster.Run("cert", "revoke", serial)
	cluster.Run("cert", "rotate", credentialsPath)
	server.Restart()
	cluster.WaitUntilHealthy()
	server.SetRecords(origin, "www.example. 300 A 192.0.2.7")
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

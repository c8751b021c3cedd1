package cells_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// startStaleCell returns a cluster whose only cell gives stale answers, because stopCore was applied to each server of the core.
func startStaleCell(t *testing.T, stopCore func(*harness.Process)) *harness.Cluster {
	t.Helper()
	t.Parallel()
	cluster := harness.Start(t, harness.Options{CellCount: 1, CellSize: 5, Zones: []string{harness.ExampleZone}, Arguments: []string{"--max-stale-age", "1h"}})
	waitForCurrentAnswers(t, cluster.Cells[0])
	applyToAll(cluster.Nodes, stopCore)
	waitForStaleAnswers(t, cluster.Cells[0])
	return cluster
}

func waitForCurrentAnswers(t *testing.T, servers []*harness.Process) {
	t.Helper()
	for _, server := range servers {
		waitForResponse(t, server, "www.example.", dns.RcodeSuccess)
		waitForMetric(t, server, "stripedns_cell_pending_keys", 0)
	}
}

func waitForStaleAnswers(t *testing.T, servers []*harness.Process) {
	t.Helper()
	for _, server := range servers {
		waitForResponse(t, server, "www.example.", dns.RcodeSuccess, dns.ExtendedErrorCodeStaleAnswer)
	}
}

func TestStaleCellMarksRefusalsAndIsReadyOnlyWithAQuorum(t *testing.T) {
	cluster := startStaleCell(t, (*harness.Process).Pause)
	cell := cluster.Cells[0]
	waitForResponse(t, cell[0], "www.unknown.", dns.RcodeRefused, dns.ExtendedErrorCodeStaleAnswer)
	waitForReadiness(t, cluster, cell[0], http.StatusOK, "")
	harness.KillAll(cell[2:]...)
	waitForReadiness(t, cluster, cell[0], http.StatusServiceUnavailable, "")
}

func TestStaleAnswersOutlastACoreThatCannotServe(t *testing.T) {
	cluster := startStaleCell(t, (*harness.Process).Kill)
	cell := cluster.Cells[0]
	for _, server := range cluster.Nodes[:3] {
		server.EmptyDataDir()
	}
	applyToAll(cluster.Nodes, restart)
	// By its third reply, each has been heard for longer than a renewal.
	for _, server := range cluster.Nodes {
		harness.WaitUntil(t, "the core replies to the requests for leases", func() error {
			return checkMetricAbove(server, "stripedns_cell_lease_messages_total", float64(3*len(cell)))
		})
	}
	waitForStaleAnswers(t, cell)
}

// The metadata group is the only witness. The core's other group keeps serving its shards.
func TestStaleAnswersStartWithTheLossOfTheMetadataQuorum(t *testing.T) {
	t.Parallel()
	const hostCount = 40
	cluster := harness.Start(t, harness.Options{
		NodeCount: 10, CellCount: 1, CellSize: 5, Zones: []string{harness.ExampleZone, formatHostZone(constantOrigin, hostCount)},
		Arguments: []string{"--max-stale-age", "1h"},
	})
	cell, memberIDs := cluster.Cells[0], readStatus(t, cluster).MetadataGroup
	waitForCurrentAnswers(t, cell)
	// Each round has at least one renewal, so the rounds outlast a lease and the validity of a probe.
	requireAnswers := func(expectedErrorCount int) {
		t.Helper()
		const roundCount, metric = 8, "stripedns_cell_lease_messages_total"
		for round := range roundCount {
			messageCount, err := cell[0].TryReadMetric(metric)
			require.NoError(t, err)
			harness.WaitUntil(t, "the next renewal", func() error { return checkMetricAbove(cell[0], metric, messageCount) })
			for index := range hostCount {
				question := new(dns.Msg).SetQuestion(formatHost(constantOrigin, index), dns.TypeA).SetEdns0(dns.MinMsgSize, false)
				response, err := harness.Exchange("tcp", cell[(round+index)%len(cell)].DNS, question, nil)
				require.NoError(t, err)
				require.Len(t, response.Answer, 1, "round %d: %s", round, response)
				require.Len(t, response.IsEdns0().Option, expectedErrorCount, "round %d: %s", round, response)
			}
		}
	}
	// Both servers of each failure domain fail, so that no member is replaced.
	for _, id := range memberIDs[:kv.ParityFragments] {
		domain := (int(id) - 1) % kv.GroupSize
		harness.KillAll(cluster.Nodes[domain], cluster.Nodes[domain+kv.GroupSize])
	}
	requireAnswers(0)
	cluster.Node(memberIDs[kv.ParityFragments]).Kill()
	waitForStaleAnswers(t, cell)
	requireAnswers(1)
	for _, server := range cell {
		waitForReadiness(t, cluster, server, http.StatusOK, "")
	}
}

func checkMetricAbove(server *harness.Process, name string, limit float64) error {
	actual, err := server.TryReadMetric(name)
	if err == nil && actual <= limit {
		err = fmt.Errorf("%s is %v, expected more than %v", name, actual, limit)
	}
	return err
}

// The core and the cell never run together until the end, so no message of the removal reaches the cell.
func TestRemovalEndsStaleAnswers(t *testing.T) {
	cluster := startStaleCell(t, (*harness.Process).Kill)
	cell := cluster.Cells[0]
	applyToAll(cell, (*harness.Process).Pause)
	applyToAll(cluster.Nodes, restart)
	for _, server := range cluster.Nodes {
		waitForResponse(t, server, "www.example.", dns.RcodeSuccess)
	}
	cluster.Run("cell", "remove", "cell1", "--yes")
	harness.KillAll(cluster.Nodes...)
	applyToAll(cell, (*harness.Process).Resume)
	waitForStaleAnswers(t, cell)

	applyToAll(cluster.Nodes, restart)
	for _, server := range cell {
		waitForResponse(t, server, "www.example.", dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority)
		waitForReadiness(t, cluster, server, http.StatusServiceUnavailable, "")
	}
}

func TestSecondaryZoneExpiresWithoutTheCore(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	cell := cluster.Cells[0]
	primary := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN followed.\n@ 60 SOA ns. admin. 1 1 1 8 60\n@ NS ns.\nwww A 192.0.2.1\n"}})
	cluster.Run("zone", "import", "--origin", "followed.", "--from-primary", primary.Gateways[0].DNS, "--follow",
		"--key-file", harness.WriteFile(t, "primary.key", primary.File.TSIG.FormatKeyFile()))
	waitForWitnesses(t, cluster)
	for _, server := range cell {
		waitForResponse(t, server, "www.followed.", dns.RcodeSuccess)
	}
	applyToAll(cluster.Nodes, (*harness.Process).Pause)
	for _, server := range cell {
		waitForResponse(t, server, "www.followed.", dns.RcodeServerFailure, dns.ExtendedErrorCodeInvalidData)
	}
	applyToAll(cluster.Nodes, (*harness.Process).Resume)
	waitForResponse(t, cell[0], "www.followed.", dns.RcodeSuccess)
}

//go:build knownbugs

package cells_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// leaseExpiry exceeds the duration of a lease.
const leaseExpiry = 6 * time.Second

func expectAnswersAfterLeases(servers ...*harness.Process) {
	time.Sleep(leaseExpiry)
	for _, server := range servers {
		server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	}
}

// sendUnawaitedUpdates sends one update for each of count new names, whatever their results.
func sendUnawaitedUpdates(t *testing.T, server *harness.Process, count int) {
	var updates sync.WaitGroup
	for index := range count {
		update := harness.NewReplacement(t, origin, fmt.Sprintf("new%d.example. 300 A 192.0.2.2", index))
		updates.Go(func() { _, _ = server.TryUpdate(update) })
	}
	updates.Wait()
}

func TestKnownBugN597RestartedCoreNeedsItsCells(t *testing.T) {
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}, Arguments: []string{"--no-leases"}})
	applyToAll(cluster.Cells[0], (*harness.Process).Pause)
	sendUnawaitedUpdates(t, cluster.Nodes[0], 100)
	harness.KillAll(cluster.Nodes...)
	for _, server := range cluster.Nodes {
		server.Restart()
	}
	cluster.Nodes[0].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
}

func TestKnownBugN598ThreePausedServersStopTwoCellsWithoutTheCore(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	first, second := cluster.Cells[0], cluster.Cells[1]
	waitForWitnesses(t, cluster)
	harness.KillAll(cluster.Nodes...)
	applyToAll(slices.Concat(first[:2], second[:1]), (*harness.Process).Pause)
	expectAnswersAfterLeases(first[4], second[4])
}

func TestKnownBugN599ThreeRestartsStopTwoCellsWithoutTheCore(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	first, second := cluster.Cells[0], cluster.Cells[1]
	waitForWitnesses(t, cluster)
	harness.KillAll(cluster.Nodes...)
	for _, server := range []*harness.Process{first[0], second[0], first[1]} {
		server.Stop()
		server.Restart()
	}
	expectAnswersAfterLeases(first[4], second[4])
}

func TestKnownBugN600CellStopsWithTheCoreBesideOneWithoutLeases(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	text := strings.Replace(harness.FormatCell("tokyo", cluster.ReserveNodes(5)), "[[cell.server]]", "no_leases = true\n[[cell.server]]", 1)
	for _, server := range cluster.AddCellServers(text) {
		waitForReadiness(t, cluster, server, http.StatusOK, "")
	}
	cluster.WaitUntilHealthy()
	time.Sleep(leaseExpiry)
	harness.KillAll(cluster.Nodes...)
	expectAnswersAfterLeases(cluster.Cells[0]...)
}

// The paused cells are most of the witnesses, as slow ones are.
func TestKnownBugN601TwoCellsOfThreeStopAllUpdates(t *testing.T) {
	cluster := startCluster(t, 3, 5)
	waitForWitnesses(t, cluster)
	applyToAll(slices.Concat(cluster.Cells[:2]...), (*harness.Process).Pause)
	harness.WaitUntil(t, "an update is acknowledged", func() error {
		response, err := cluster.Nodes[0].TryUpdate(harness.NewReplacement(t, origin, "www.example. 300 A 192.0.2.2"))
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("response: %s", response)
		}
		return err
	})
}

func TestKnownBugN639StatusSaysThatAStaleCellAnswersNothing(t *testing.T) {
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}, Arguments: []string{"--max-stale-age", "1h"}})
	applyToAll(cluster.Cells[0], (*harness.Process).Pause)
	sendUnawaitedUpdates(t, cluster.Nodes[0], 100)
	waitForStatusText(t, cluster, "revoked")
	for line := range strings.Lines(cluster.Execute("status").Stdout) {
		require.False(t, strings.Contains(line, "answers nothing") && !strings.Contains(line, "stale"), line)
	}
}

package api_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/test/harness"
)

// markup is a valid DNS label. Parsed as HTML, it would add an element.
const markup = "<img/src=x/id=injected><b>"

func (b *browser) openDashboard(address, token string) {
	b.t.Helper()
	result := b.call("Page.navigate", fields{"url": fmt.Sprintf("http://viewer:%s@%s/", token, address)})
	require.Empty(b.t, decodeJSON[struct{ ErrorText string }](b.t, result).ErrorText, "open the dashboard at %s", address)
}

func TestDashboardShowsARealCluster(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone}})
	gateway := cluster.Gateways[0]
	page.openDashboard(gateway.HTTP, cluster.File.APIToken)
	page.waitForText("#health", "Healthy")
	page.waitForCount(".domain", 5)
	page.waitForCount(".domain .tile.up", 10)
	harness.WaitUntil(t, "the page shows a server's latency", func() error {
		cluster.Nodes[3].Query("www.example.", dns.TypeA)
		if page.evaluate(`document.getElementById("lookup-latency").textContent.endsWith(" ms")`) != "true" {
			return errors.New("no latency")
		}
		return nil
	})

	page.submitName("www.example")
	members := cluster.Locate("www.example.")
	for _, member := range members {
		page.waitForCount(fmt.Sprintf(`#fragments [data-server="%d"], .tile[data-member][data-server="%[1]d"]`, member.ID), 2)
	}
	members[0].Kill()
	members[1].Pause()
	page.waitForCount(".domain .tile.unreachable[data-member]", 2)
	page.waitForCount("#fragments .unreachable", 2)
	page.waitForText("#health", "of names at risk")

	page.submitName(markup + ".example.")
	page.waitForText("#location", "below "+markup+".example.")
	page.submitName(markup + ".other.")
	page.waitForText("#location", markup+".other. not found")
	page.waitForCount("#injected, #location *, #fragments li", 0)
	page.waitForValue(`performance.getEntriesByType("resource").every((entry) => new URL(entry.name).origin === location.origin)`, true)
	gateway.Kill()
	page.waitForText("#error:not([hidden])", "out of date")
	page.expectNoProblems()
}

// Each flooded server drops 99,000 queries of the flood a second, and loses 300 of its 1,000 others.
func TestDashboardShowsAnAttackAsClientsSeeIt(t *testing.T) {
	page := openSimulatedFleet(t, 15, &apitest.Fleet{EditTraffic: func(server kv.ServerID, traffic *listener.Snapshot) {
		if server <= 10 {
			traffic.QueriesPerSecond, traffic.FloodShare, traffic.UnansweredShare = 100_000, 0.99, 0.993
		}
	}})
	page.waitForText("#health.critical", "20% of queries fail")
	page.waitForText("#failed-share", "20%")
	page.waitForText("#alerts li", "10 front ends flooded")
	page.waitForText("#alerts li", "990000 queries a second are dropped as a flood")
	page.waitForCount(".domain .tile.flooded", 10)
	page.expectNoProblems()
}

// In each poll another shard lags, as when the leaders keep stopping and resuming their heartbeats. The servers
// are simulated, because real ones on a busy machine do lag for longer at times.
func TestDashboardIsSteadyUnderLoad(t *testing.T) {
	var pollCount atomic.Int64
	page := openSimulatedFleet(t, 5, &apitest.Fleet{Edit: func(status *storagerpc.Status) error {
		if status.Replicas[0].Leading {
			status.Replicas[int(pollCount.Add(1))%len(status.Replicas)].CurrentCount--
		}
		return nil
	}})
	page.waitForText("#source", "server 3")
	for range 4 {
		source := page.evaluate(`document.getElementById("source").textContent`)
		page.waitForValue(fmt.Sprintf(`document.getElementById("source").textContent !== %q`, source), true)
		require.NotEqual(t, "Synchronizing", page.evaluate(`document.getElementById("health").textContent`))
	}
}

func TestDashboardShowsAThousandServers(t *testing.T) {
	page := openSimulatedFleet(t, 1000, &apitest.Fleet{Edit: injectFaults})
	for selector, expected := range map[string]int{".tile": 1000, ".unreachable": 200, ".flooded": 200, ".rebuilding": 1} {
		page.waitForCount(".domain "+selector, expected)
	}
	page.waitForText("#lookup-rate", "800,000")
	page.waitForText("#problem-rows li:first-child", "90 s left: 900 records in 1 shard")
	page.waitForText("#problem-note", "and 351 more")
	page.waitForText("h3", markup)
	page.waitForCount("#injected", 0)
	page.waitForValue(`document.getElementById("domains").offsetHeight < 400 && document.body.scrollWidth <= innerWidth`, true)
	page.evaluate(`document.querySelector('.tile[data-server="1000"]').click()`)
	page.waitForText("#server-details", "Server 1000")
	page.expectNoProblems()
}

func injectFaults(status *storagerpc.Status) error {
	switch {
	case status.Server%5 == 1:
		return errors.New(markup)
	case status.Server%5 == 2:
		status.IsFlooded = true
	case status.Server == 998:
		replica := &status.Replicas[0]
		replica.Phase, replica.Serving, replica.RebuiltCount, replica.ExpectedCount = shard.Rebuilding, false, 100, 1000
		status.RebuildRate = 10
	}
	return nil
}

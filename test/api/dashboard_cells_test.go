package api_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

func TestDashboardShowsARealCell(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := harness.Start(t, harness.Options{CellCount: 1, CellSize: 10, Zones: []string{harness.ExampleZone}})
	page.openDashboard(cluster.Cells[0][0].HTTP, cluster.File.APIToken)
	page.waitForText(".cell h3", "healthy")
	page.waitForCount(".cell .tile.up", 10)
	page.waitForCount(".domain .tile", 5)
	page.submitName("www.example")
	page.waitForCount(".cell .tile[data-member]", 5)
	// No server of this failure domain is left to replace the other.
	cluster.Cells[0][4].Kill()
	cluster.Cells[0][9].Kill()
	page.waitForText("#health", "1 cell degraded")
	page.waitForCount(`.cell .tile.unreachable[data-server="15"]`, 1)
	// The other server of the domain takes all shards, and the dead one keeps its tile.
	cluster.Cells[0][4].Restart()
	page.waitForText("#health", "1 front end unreachable")
	page.waitForText(".cell h3", "healthy")
	page.waitForCount(".cell .tile.up", 9)
	page.waitForCount(`.cell .tile.unreachable[data-server="15"]`, 1)
	page.expectNoProblems()
}

// The servers 61 to 90 are cell1, and each further 30 the next cell.
func TestDashboardShowsEighteenCells(t *testing.T) {
	page := openSimulatedFleet(t, 60, &apitest.Fleet{EditCell: func(server kv.ServerID, report *clusterstatus.CellReport) error {
		report.Reads = clusterstatus.CellReads{ReadsPerSecond: 2000, PendingPerSecond: 200}
		switch {
		case server <= 63:
			return errors.New(markup)
		case server == 91:
			report.Serving, report.FillingCount = nil, 20
		case server == 121:
			report.Lag = 3 * time.Second
		}
		return nil
	}}, slices.Repeat([]int{30}, 18)...)
	page.waitForText("#health.critical", "1 cell without a quorum")
	page.waitForText("#inventory", "18 cells with 540 servers")
	page.waitForText("#lookup-rate", "597,000")
	page.waitForCount(".cell .tile", 540)
	page.waitForText(`[data-cell="cell1"] h3`, "no quorum")
	page.waitForCount(`[data-cell="cell2"] .tile.filling`, 1)
	page.waitForText(`[data-cell="cell3"]`, "30,000 queries/s · lag 3000 ms · 10% pending")
	page.waitForText("#alerts li", "cell3 (3.0 s)")
	page.evaluate(`document.querySelector('.tile[data-server="121"]').click()`)
	page.waitForText("#server-details", "Server 121 of cell3")
	page.waitForCount("#injected", 0)
	page.waitForValue(`document.body.scrollWidth <= innerWidth`, true)
	page.expectNoProblems()
}

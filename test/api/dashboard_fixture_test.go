package api_test

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/httpapi"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// openSimulatedFleet shows the dashboard of serverCount servers and of cells, whose status comes from fleet.
func openSimulatedFleet(t *testing.T, serverCount int, fleet *apitest.Fleet, cellSizes ...int) *browser {
	return openGenesis(t, catalogtest.DescribeGenesis(serverCount, cellSizes...), fleet)
}

// openLargeFleet shows a core of 60 servers and 18 cells. The servers 61 to 90 are cell1, and each further 30 the next cell.
// Each of editBackend runs before the handler is created, and may change the catalog, which is in memory.
func openLargeFleet(t *testing.T, fleet *apitest.Fleet, editBackend ...func(*httpapi.Backend)) *browser {
	return openGenesis(t, catalogtest.DescribeGenesis(60, slices.Repeat([]int{30}, 18)...), fleet, editBackend...)
}

func openGenesis(t *testing.T, genesis catalog.Genesis, fleet *apitest.Fleet, editBackend ...func(*httpapi.Backend)) *browser {
	t.Parallel()
	page := startBrowser(t)
	reader, readerToken := access.NewAPIToken("viewer", access.Scope{IsReadOnly: true})
	operator, operatorToken := access.NewAPIToken("operator", access.Scope{IsMonitoring: true, IsOperator: true})
	genesis.Credentials, page.readerToken, page.operatorToken = []access.Credential{reader, operator}, readerToken, operatorToken
	state, err := catalog.NewGenesis(genesis)
	require.NoError(t, err)
	state.FailureDomains[4], fleet.State = markup, state
	store := kvtest.NewStore(state.ShardCount, update.Evaluate)
	backend := httpapi.Backend{
		Name: "server 3", Fleet: fleet, GetTraffic: func() listener.Snapshot { return listener.Snapshot{} },
		Zones:   &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{})},
		Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, edit := range editBackend {
		edit(&backend)
	}
	server := httptest.NewServer(httpapi.NewHandler(backend))
	t.Cleanup(server.Close)
	page.openDashboard(server.Listener.Addr().String(), readerToken)
	return page
}

// click waits for an element that selector matches, and clicks it.
func (b *browser) click(selector string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf(`(document.querySelector(%q).click(), true)`, selector), true)
}

func (b *browser) openView(id string) {
	b.t.Helper()
	b.click(fmt.Sprintf(`#tabs a[href="#%s"]`, id))
	b.waitForCount(fmt.Sprintf("#view-%s:not([hidden])", id), 1)
}

// confirmAction waits for the dialog of actions.js, and submits token in it.
func (b *browser) confirmAction(token string) {
	b.t.Helper()
	b.waitForCount("#action[open] #action-submit:enabled", 1)
	b.evaluate(fmt.Sprintf(`document.getElementById("action-token").value = %q`, token))
	b.click("#action-submit")
}

// expectFitsScreens requires that the page needs no horizontal scrolling on phones and on a desktop, and shows no markup.
// If STRIPEDNS_SCREENSHOTS names a directory, it saves a screenshot of each width there.
func (b *browser) expectFitsScreens(name string) {
	b.t.Helper()
	for _, width := range []int{320, 390, 1400} {
		b.call("Emulation.setDeviceMetricsOverride", fields{"width": width, "height": 1400, "deviceScaleFactor": 1, "mobile": width < 1400})
		b.waitForValue("document.documentElement.scrollWidth <= innerWidth && innerWidth", width)
		if directory := os.Getenv("STRIPEDNS_SCREENSHOTS"); directory != "" {
			image := decodeJSON[struct{ Data []byte }](b.t, b.call("Page.captureScreenshot", fields{}))
			require.NoError(b.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, width)), image.Data, 0o600))
		}
	}
	b.waitForCount("#injected", 0)
	b.expectNoProblems()
}

func TestDashboardAsksBeforeAnAction(t *testing.T) {
	page := openLargeFleet(t, &apitest.Fleet{})
	page.openView("overview")
	page.waitForText("#inventory", "18 cells with 540 servers")
	page.expectFitsScreens("overview")
	page.evaluate(fmt.Sprintf(`import(location.origin + "/assets/actions.js").then(({ runAction }) =>
		runAction({ title: "Read", lines: [%q], method: "GET", path: "api/v1/servers" })).then((result) => { window.result = result; })`, markup))
	page.confirmAction("mistyped")
	page.waitForText("#action-error", "unknown or revoked")
	page.waitForText("#action-lines", markup)
	page.expectFitsScreens("action")
	page.confirmAction(page.operatorToken)
	page.waitForValue("result.body[0].id", "localhost")
	page.waitForValue(`document.getElementById("action-token").value + localStorage.length + sessionStorage.length + document.cookie`, "00")
}

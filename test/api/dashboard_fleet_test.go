package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/httpapi"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
)

// The servers of cell3 are slow, and lose a quarter of their pings.
func TestDashboardExplainsASlowSite(t *testing.T) {
	isSlow := func(server kv.ServerID) bool { return server > 120 && server <= 150 }
	page := openLargeFleet(t, &apitest.Fleet{
		EditTraffic: func(server kv.ServerID, traffic *listener.Snapshot) {
			if traffic.LookupCounts = listener.CountLatencies(time.Millisecond); isSlow(server) {
				traffic.LookupCounts = listener.CountLatencies(time.Millisecond, time.Millisecond, 300*time.Millisecond)
				traffic.LookupP99 = time.Duration(160+server) * time.Millisecond
			}
		},
		EditPing: func(from kv.ServerID, sample *siteprobe.Sample) {
			if sample.RoundTrip = time.Duration(10*((from-1)/30)+sample.Target) * time.Millisecond; isSlow(from) && sample.Age/time.Second%20 == 1 {
				sample.RoundTrip = 0
			}
		},
	})
	page.waitForText("#alerts li", "25% between cell3 and 5 other sites")
	page.waitForText("#alerts li", "exceeds 200 ms at cell3")
	page.waitForText(`[data-cell="cell3"]`, "p99\u00a0304\u00a0ms")
	page.openView("sites")
	page.waitForCount("#site-links tbody tr", 23)
	page.waitForText("#site-links tr:first-child", "41.0 ms 25% lost")
	page.waitForText("#site-links th", "To "+markup)
	page.waitForCount("#cell-latency tbody tr", 18)
	page.waitForText("#cell-latency tr:first-child", "server150: 310 ms")
	page.waitForCount("#cell-latency .problem", 1)
	page.expectFitsScreens("sites")
}

// submitForm fills the inputs of a form in order.
func (b *browser) submitForm(id string, values ...string) {
	b.t.Helper()
	for index, value := range values {
		b.evaluate(fmt.Sprintf(`document.querySelectorAll("#%s input")[%d].value = %q`, id, index, value))
	}
	b.click("#" + id + " button")
}

func TestDashboardChangesTheFleet(t *testing.T) {
	var zoneCatalog *catalog.Catalog
	page := openLargeFleet(t, &apitest.Fleet{}, func(backend *httpapi.Backend) {
		zoneCatalog = backend.Zones.Catalog
		backend.ListCertificates = func(_ context.Context, state *catalog.State) (listed []certificates.Certificate, _ error) {
			for server := range state.VisitFleet {
				listed = append(listed, certificates.Certificate{
					Name: server.GetName(), Site: server.GetSite(), State: certificates.InUse,
					Serial: fmt.Sprintf("%032x", 7919*server.ID), ExpiresAt: time.Date(2040, 1, -int(server.ID), 0, 0, 0, 0, time.UTC),
				})
			}
			return listed, nil
		}
	})
	apply := func(consequence, summary string) {
		t.Helper()
		page.waitForText("#action[open] #action-lines", consequence)
		page.confirmAction(page.operatorToken)
		page.waitForText("#operation-outcome", "Applied: "+summary)
	}
	page.openView("fleet")
	page.waitForText("#certificates tbody tr:first-child", "server600")
	page.waitForText("#certificates p", "25 of 600")
	page.click(`[aria-label="Drain domain fd0"]`)
	page.waitForText("#operation-outcome", "first add its successors")
	page.expectFitsScreens("fleet")

	page.submitForm("label-form", "51 56", "ns{id}", "lyon")
	page.confirmAction(page.readerToken)
	page.waitForText("#action-error", "cannot operate the fleet")
	apply("from server51 to ns51.lyon", "Label 2 servers")
	page.click(`[aria-label="Drain domain fd0"]`)
	page.waitForText("#action[open] #action-lines", "the remaining 2 servers")
	page.expectFitsScreens("plan")
	// The request means something else after another operator's change.
	require.NoError(t, zoneCatalog.ChangeFleet(t.Context(), catalog.FleetChange{Labels: map[kv.ServerID]catalog.Label{46: {Site: "lyon"}}}))
	page.confirmAction(page.operatorToken)
	page.waitForText("#action-error", "now means something else")
	page.click("#action-cancel")
	require.False(t, zoneCatalog.GetState().FindServer(1).IsDraining)
	page.click(`[aria-label="Drain domain fd0"]`)
	apply("the remaining 3 servers", "Drain 9 servers")
	page.waitForText("#domain-operations td", "9, with 90 shards left")

	page.click(`[aria-label="Drain cell cell7"]`)
	apply("go on serving: 17", "Drain cell cell7")
	page.click(`[aria-label="End the drain of cell cell7"]`)
	apply("filled again", "End the drain of cell cell7")
	page.submitForm("rename-form", "fd0", "lyon")
	apply("No shard moves", "Rename failure domain fd0 to lyon")
	page.submitForm("transfer-form", "2-3 ns51")
	apply("refuses transfers", "Send NOTIFY and transfers only from 3 servers")
	page.waitForText("#transfer-operations p", "ns51")
	page.submitForm("drain-form", markup)
	page.waitForText("#operation-outcome", "site=, domain=")
	page.openView("overview")
	page.waitForText(".domain h3", "lyon")
	page.expectFitsScreens("renamed")
}

package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

func (b *browser) waitForNumber(id string, lowest, highest float64) {
	b.t.Helper()
	harness.WaitUntil(b.t, fmt.Sprintf("#%s is between %v and %v", id, lowest, highest), func() error {
		if actual := b.readNumber(id); actual < lowest || actual > highest {
			return fmt.Errorf("it is %v", actual)
		}
		return nil
	})
}

func TestDashboardShowsRefusedQueries(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	startQueries(t, cluster.Gateways[0], 200)
	cluster.Run("zone", "delete", "example.")
	waitForProblem(page, cluster, "100% of queries refused")
	page.waitForText("#failed-share + p", "100% more refused")
}

func TestDashboardOfAGatewayWithoutTheMetadataGroup(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	gateway := cluster.Gateways[0]
	page.openDashboard(gateway.HTTP, cluster.File.APIToken)
	page.waitForText("#source", "gateway 1")
	startQueries(t, gateway, 200)
	harness.KillAll(cluster.Nodes...)
	page.waitForNumber("failed-share", 99, 100)
	page.waitForNumber("lookup-rate", 150, 250)
}

func TestDashboardSeparatesFailedUpdates(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	connection, err := dns.Dial("udp", cluster.Gateways[0].DNS)
	require.NoError(t, err)
	var sender sync.WaitGroup
	t.Cleanup(func() { _ = connection.Close(); sender.Wait() })
	sender.Go(func() {
		for index, ticker := 0, time.Tick(20*time.Millisecond); ; index++ {
			<-ticker
			if _, err := connection.Write(cluster.SignUpdate(harness.NewReplacement(t, "example.", fmt.Sprintf("u%d.example. 60 A 192.0.2.1", index)))); err != nil {
				return
			}
		}
	})
	page.waitForNumber("update-rate", 40, 60)
	harness.KillAll(cluster.Nodes[2:]...)
	waitForProblem(page, cluster, "100% of updates fail")
	page.waitForNumber("update-rate", 0, 0)
	page.waitForValue(`Math.abs(parseInt(document.querySelector("#update-rate + p").textContent) - 50) <= 10`, true)
}

func TestStoppedGatewayIsMissedAfterRestarts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	waitForGateway := func(expected clusterstatus.ServerState) {
		harness.WaitUntil(t, "the gateway is "+string(expected), func() error {
			for _, server := range cluster.Nodes {
				body, err := newClient(cluster, server).send(http.StatusOK, http.MethodGet, "/api/v1/cluster/status", "")
				if err != nil {
					return err
				}
				if gateways := decodeJSON[clusterstatus.Status](t, body).Gateways; len(gateways) != 1 || gateways[0].State != expected {
					return fmt.Errorf("the gateways are %+v", gateways)
				}
			}
			return nil
		})
	}
	waitForGateway(clusterstatus.ServerUp)
	cluster.Gateways[0].Kill()
	for _, server := range cluster.Nodes {
		server.Restart()
		cluster.WaitUntilHealthy()
	}
	waitForGateway(clusterstatus.ServerUnreachable)
	require.Contains(t, cluster.Run("status"), "Metadata group: servers [1 2 3 4 5]. Signers: servers [1 2 3 4 5].")
}

func TestDashboardLocatesNamesThatOthersAnswer(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	cluster.Nodes[0].SetRecords("example.", "cut.example. 60 NS ns.test.", "*.example. 60 A 192.0.2.1", "old.example. 60 DNAME new.test.")
	for name, expected := range map[string]string{
		"www.cut.example.": "the delegation cut.example.", "a.b.example.": "the wildcard *.example.", "a.old.example.": "the DNAME record of old.example.",
	} {
		page.submitName(name)
		page.waitForText("#location", name+" is answered by "+expected)
		stored := decodeJSON[clusterstatus.Location](t, cluster.Run("locate", "--json", expected[strings.LastIndex(expected, " ")+1:]))
		page.waitForText("#location", fmt.Sprintf("stripe %s of zone example. is in shard %d.", stored.Stripe, stored.Shard))
		for _, server := range cluster.Locate(name) {
			page.waitForCount(fmt.Sprintf(`#fragments [data-server="%d"]`, server.ID), 1)
		}
	}
	page.submitName("a.h1.example.") // h1.example. exists, so the wildcard does not apply.
	page.waitForText("#location", "No such name")
}

func TestDashboardAsksOnceAfterARevocation(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	page.openDashboard(cluster.Nodes[1].HTTP, decodeJSON[admin.Secret](t, cluster.Run("token", "create", "viewer", "--monitoring", "--json")).Token)
	page.waitForText("#source", "server 2")
	promptCount := 0
	page.onEvent = func(method, requestID string) {
		switch method {
		case "Fetch.authRequired":
			promptCount++
			page.send("Fetch.continueWithAuth", fields{"requestId": requestID, "authChallengeResponse": fields{"response": "CancelAuth"}})
		case "Fetch.requestPaused":
			page.send("Fetch.continueRequest", fields{"requestId": requestID})
		}
	}
	page.call("Fetch.enable", fields{"handleAuthRequests": true})
	cluster.Run("token", "revoke", "viewer")
	page.waitForText("#error", "reload the page to sign in")
	page.waitForValue("performance.now() > "+page.evaluate("performance.now() + 3500"), true)
	require.Equal(t, 1, promptCount)
	page.problems = nil // The browser logs the response with status 401.
}

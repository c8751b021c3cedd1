package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/test/harness"
)

// openCluster starts a cluster and a browser that shows the dashboard of its server 1.
func openCluster(t *testing.T, options harness.Options) (*browser, *harness.Cluster) {
	t.Parallel()
	options.Zones = []string{harness.ExampleZone + "xn--caf-dma A 192.0.2.7\n$GENERATE 1-200 h$ A 192.0.2.1\n"}
	page, cluster := startBrowser(t), harness.Start(t, options)
	page.openDashboard(cluster.Nodes[0].HTTP, cluster.File.APIToken)
	page.waitForText("#health", "Healthy")
	t.Cleanup(page.expectNoProblems)
	return page, cluster
}

// waitForProblem waits until the page and the status command both report a problem with this title.
func waitForProblem(page *browser, cluster *harness.Cluster, title string) {
	page.t.Helper()
	page.waitForText("#alerts b", strings.ToUpper(title[:1])+title[1:])
	harness.WaitUntil(page.t, "status reports "+title, func() error {
		if summary, _, _ := strings.Cut(cluster.Run("status"), "\n"); !strings.Contains(summary, title) {
			return fmt.Errorf("the summary is %q", summary)
		}
		return nil
	})
}

// queryLoad sends queries at a steady rate, and counts them as their client sees them.
type queryLoad struct {
	sentCount, answeredCount atomic.Int64
	stop                     func()
}

func startQueries(t *testing.T, process *harness.Process, queriesPerSecond int) *queryLoad {
	connection, err := dns.Dial("udp", process.DNS)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	load := &queryLoad{stop: func() { cancel(); _ = connection.Close(); tasks.Wait() }}
	t.Cleanup(load.stop)
	tasks.Go(func() {
		for start := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for float64(load.sentCount.Load()) < time.Since(start).Seconds()*float64(queriesPerSecond) {
				// A failed write is a query without an answer.
				_ = connection.WriteMsg(new(dns.Msg).SetQuestion(fmt.Sprintf("h%d.example.", 1+load.sentCount.Add(1)%200), dns.TypeA))
			}
		}
	})
	tasks.Go(func() {
		for ctx.Err() == nil {
			if response, err := connection.ReadMsg(); err == nil && len(response.Answer) > 0 {
				load.answeredCount.Add(1)
			}
		}
	})
	return load
}

func (b *browser) readNumber(id string) float64 {
	text := b.evaluate(fmt.Sprintf(`document.getElementById(%q).textContent.replace(/[,%%]/g, "")`, id))
	number, _ := strconv.ParseFloat(text, 64)
	return number
}

func TestDashboardShowsGatewayTrafficAsClientsSeeIt(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{Arguments: []string{"--set", "limits.lookups_per_second=400", "--set", "dns_workers=1"}})
	load := startQueries(t, cluster.Gateways[0], 500)
	harness.WaitUntil(t, "the page shows the rate and the failed share of the client", func() error {
		sentCount, answeredCount := load.sentCount.Load(), load.answeredCount.Load()
		time.Sleep(time.Second)
		expected := 100 - 100*float64(load.answeredCount.Load()-answeredCount)/float64(load.sentCount.Load()-sentCount)
		rate, actual := page.readNumber("lookup-rate"), page.readNumber("failed-share")
		if rate < 450 || rate > 550 || expected < 10 || actual < expected-3 || actual > expected+3 {
			return fmt.Errorf("%v queries a second and %v%% failed, expected 500 and %.1f%%", rate, actual, expected)
		}
		return nil
	})
	page.waitForText("#health.critical", "of queries fail")
	require.Contains(t, cluster.Run("status"), "of queries fail")

	load.stop()
	cluster.Gateways[0].Pause()
	page.waitForCount("#gateways .tile.unreachable", 1)
	page.waitForText("#health", "1 front end unreachable")
	page.waitForText("#problem-rows li", "Gateway 1")
	waitForProblem(page, cluster, "1 front end unreachable")
	cluster.Gateways[0].Resume()
	page.waitForText("#health", "Healthy")
}

func TestDashboardShowsTheShareOfNames(t *testing.T) {
	// Without automatic moves, each state lasts until the page has shown it.
	page, cluster := openCluster(t, harness.Options{NodeCount: 10, Arguments: []string{"--set", `storage.dead_server_timeout="0s"`}})
	state, err := catalog.ReadStateFile(new(cluster.Nodes[0].LoadConfig()).GenesisPath())
	require.NoError(t, err)
	// It is indexed by failure domain. The page's server is in domain 0.
	var metadataGroup []*harness.Process
	for _, id := range state.Groups[kv.CatalogShard].Servers {
		metadataGroup = append(metadataGroup, cluster.Node(id))
	}
	// The other data shards have no member in the metadata group.
	affectedCount := 0
	for _, group := range state.Groups[1:] {
		if group.Servers == state.Groups[kv.CatalogShard].Servers {
			affectedCount++
		}
	}
	require.Positive(t, affectedCount)
	share := clusterstatus.FormatShare(float64(affectedCount) / float64(state.ShardCount))
	metadataGroup[1].Kill()
	page.waitForText("#health.warning", "Degraded")
	metadataGroup[2].Pause()
	waitForProblem(page, cluster, "metadata group at risk")
	waitForProblem(page, cluster, share+" of names at risk")
	page.waitForText("#health.warning", share+" of names at risk")
	metadataGroup[3].Kill()
	waitForProblem(page, cluster, "metadata group unavailable")
	waitForProblem(page, cluster, share+" of names unavailable")
	page.waitForText("#health.critical", share+" of names unavailable")

	for _, width := range []int{320, 390} {
		page.call("Emulation.setDeviceMetricsOverride", fields{"width": width, "height": 800, "deviceScaleFactor": 2, "mobile": true})
		page.waitForValue("innerWidth + ' ' + document.documentElement.scrollWidth", fmt.Sprint(width, width))
		// Each cause has nearly the whole width, and so at most two lines.
		page.waitForValue(`[...document.querySelectorAll("#problem-rows .cause")].map((cause) => cause.getBoundingClientRect())
			.filter((box) => box.width > 0.7 * innerWidth && box.height < 50).length`, 3)
	}

	page.openDashboard(cluster.Gateways[0].HTTP, cluster.File.APIToken)
	page.waitForText("#source", "gateway 1")
	require.NotContains(t, page.evaluate(`document.getElementById("inventory").textContent`), "at least")
	metadataGroup[0].Pause()
	metadataGroup[4].Pause()
	page.waitForText("#inventory", "not counted")
	require.Contains(t, cluster.Run("status"), "not counted")
}

// startRelay forwards connections to address. While the returned mutex is locked, it forwards nothing and closes nothing.
func startRelay(t *testing.T, address string) (string, *sync.RWMutex) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var gate sync.RWMutex
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(gatedWriter{to, &gate}, from) // Either side ends the connection.
		_ = to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", address); err == nil {
				go forward(server, client)
				go forward(client, server)
			}
		}
	}()
	return listener.Addr().String(), &gate
}

type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(data)
}

// expectStaleWarning requires that the page marks its data after interrupt without waiting for a request to
// fail, and removes the mark after resume.
func expectStaleWarning(page *browser, interrupt, resume func()) {
	page.t.Helper()
	page.waitForText("#health", "Healthy")
	page.evaluate(`(window.marking = undefined, new MutationObserver((_, observer) => {
		if (!document.body.classList.contains("stale")) return;
		const last = performance.getEntriesByType("resource").filter((entry) => entry.name.endsWith("/status")).at(-1);
		window.marking = [last.responseStatus, Math.round(performance.now() - last.responseEnd)];
		observer.disconnect();
	}).observe(document.body, { attributes: true }))`)
	interrupt()
	page.waitForText("#error:not([hidden])", "out of date")
	page.waitForText("#health", "Unknown")
	page.waitForValue("marking[0]", 200)
	page.t.Logf("the data was marked %s ms after the last response", page.evaluate("marking[1]"))
	resume()
	page.waitForCount("#error[hidden]", 1)
}

func TestDashboardOfAHungOrCutOffServer(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	server := cluster.Nodes[0]
	expectStaleWarning(page, server.Pause, server.Resume)

	address, gate := startRelay(t, server.HTTP)
	page.openDashboard(address, cluster.File.APIToken)
	page.waitForValue("location.host", address)
	expectStaleWarning(page, gate.Lock, gate.Unlock)

	// Without a valid certificate the server is cut off from its peers, but the browser still reaches it.
	credentials, err := pki.LoadCredentials(server.LoadConfig().Credentials)
	require.NoError(t, err)
	cluster.Run("cert", "revoke", "--force", credentials.Identity().Serial)
	page.waitForText("#health.critical", "No contact with the cluster")
	page.waitForCount("#alerts li", 1)
	page.openDashboard(cluster.Nodes[1].HTTP, cluster.File.APIToken)
	page.waitForText("#alerts li", "server 1")
	waitForProblem(page, cluster, "degraded")
}

func TestDashboardLocatesNames(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{NodeCount: 10})
	for name, expected := range map[string]string{
		"absent.example": "No such name", "https://www.example/": "is a URL", "a b.example": `must be written as \032`,
	} {
		page.submitName(name)
		page.waitForText("#location", expected)
		page.waitForCount("#fragments li, [data-member]", 0)
	}
	page.submitName("Café.example")
	location := decodeJSON[clusterstatus.Location](t, cluster.Run("locate", "--json", "xn--caf-dma.example."))
	page.waitForText("#location", fmt.Sprintf("Stripe xn--caf-dma.example. of zone example. is in shard %d.", location.Shard))

	// Tab moves the focus to the tile of a member, which already has a ring of its own.
	member := fmt.Sprintf(`.tile[data-member][data-server="%d"]`, location.Nodes[1])
	page.waitForCount(member, 1)
	page.evaluate(fmt.Sprintf(`((tiles) => tiles[tiles.indexOf(document.querySelector(%q)) - 1].focus())(
		[...document.querySelectorAll("button.tile")])`, member))
	page.waitForValue(fmt.Sprintf(`getComputedStyle(document.querySelector(%q)).outlineStyle`, member), "none")
	page.call("Input.dispatchKeyEvent", fields{"type": "keyDown", "key": "Tab", "windowsVirtualKeyCode": 9})
	page.waitForValue(fmt.Sprintf(`document.activeElement.matches(%q) && getComputedStyle(document.activeElement).outlineStyle`,
		member), "solid")

	cluster.Run("node", "drain", fmt.Sprint(location.Nodes[1]))
	successor := cluster.Locate("xn--caf-dma.example.")[1].ID
	require.NotEqual(t, location.Nodes[1], successor)
	page.waitForCount(fmt.Sprintf(`#fragments [data-server="%d"], [data-member][data-server="%[1]d"]`, successor), 2)
	page.waitForCount(member, 0)
}

func TestDashboardKeepsASelectionAndExplainsSignIn(t *testing.T) {
	page, cluster := openCluster(t, harness.Options{})
	startQueries(t, cluster.Nodes[0], 100)
	page.evaluate(`getSelection().selectAllChildren(document.querySelectorAll("#server-details dd")[1])`)
	for range 2 {
		source := page.evaluate(`document.getElementById("source").textContent`)
		page.waitForValue(fmt.Sprintf(`document.getElementById("source").textContent !== %q`, source), true)
	}
	require.Equal(t, cluster.Nodes[0].DNS, page.evaluate("getSelection()"))

	// The browser shows the body of status 401 when its user cancels the prompt.
	page.call("Fetch.enable", fields{"handleAuthRequests": true})
	page.onEvent = func(method, requestID string) {
		switch method {
		case "Fetch.authRequired":
			page.send("Fetch.continueWithAuth", fields{"requestId": requestID, "authChallengeResponse": fields{"response": "CancelAuth"}})
		case "Fetch.requestPaused":
			page.send("Fetch.continueRequest", fields{"requestId": requestID})
		}
	}
	page.openDashboard(cluster.Nodes[1].HTTP, "mistyped")
	page.waitForText("body", "a monitoring token as the password")
	require.NotContains(t, page.evaluate("document.body.textContent"), "X-API-Key")
	page.problems = nil // The browser's own style for plain text breaks the content security policy.
}

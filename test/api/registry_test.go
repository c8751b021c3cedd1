package api_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/test/harness"
)

// TestRegistryPage runs each block of docs/registry.md through a server of a cell, on a signed zone.
func TestRegistryPage(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"nsupdate", "jq", "curl"} {
		harness.RequireProgram(t, program)
	}
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}})
	cluster.Run("zone", "sign", "example.")
	page, err := os.ReadFile(filepath.Join(harness.ModuleRoot(t), "docs", "registry.md"))
	require.NoError(t, err)
	front, directory := cluster.Cells[0][0], t.TempDir()
	host, port, _ := strings.Cut(front.DNS, ":")
	// Each block runs in its own shell, so it needs the function of an earlier one.
	prelude := fmt.Sprintf("stripedns() { %q \"$@\"; }\ndump_zone() { echo \"$zone_text\"; }\n%s\n",
		harness.Binary(t), regexp.MustCompile(`(?m)^send_update\(\).*$`).Find(page))
	listDelegation := func() (lines []string) {
		response := front.Query("www.shop.example.", dns.TypeA)
		for _, record := range slices.Concat(front.Query("shop.example.", dns.TypeDS).Answer, response.Ns, response.Extra) {
			if fields := strings.Fields(record.String()); strings.HasSuffix(fields[0], "shop.example.") {
				lines = append(lines, fields[3]+" "+fields[4])
			}
		}
		return lines
	}
	checks := []func(output string){
		func(string) {},
		func(string) {
			require.ElementsMatch(t, []string{"DS 12345", "NS ns1.shop.example.", "A 192.0.2.10"}, listDelegation())
		},
		func(string) {
			require.ElementsMatch(t, []string{"DS 54321", "NS ns1.shop.example.", "NS ns.hosting.test.", "A 192.0.2.10", "AAAA 2001:db8::10"}, listDelegation())
		},
		func(string) {
			require.Equal(t, dns.RcodeNameError, front.Query("shop.example.", dns.TypeNS).Rcode)
			waitUntilListed(t, cluster, 3)
		},
		func(output string) { require.Regexp(t, "1 of 1000 in 1h0m0s are used\n.* 1 of 5000 in 1h0m0s", output) },
		func(output string) {
			require.Empty(t, decodeJSON[changefeed.Page](t, output).Changes)
			lines, err := os.ReadFile(filepath.Join(directory, "audit.jsonl"))
			require.NoError(t, err)
			var actual []string
			for line := range strings.Lines(string(lines)) {
				entry := decodeJSON[changefeed.Entry](t, line)
				actual = append(actual, fmt.Sprint(*entry.Credential, " ", entry.Name, " ", len(entry.Removed), len(entry.Added)))
			}
			require.Equal(t, []string{"{key registrar.} shop.example. 0 3", "{key registrar.} shop.example. 1 3", "{key registrar.} shop.example. 5 0"}, actual)
		},
		func(output string) {
			require.Equal(t, "+missed.example.\t300\tIN\tA\t192.0.2.7\n; zone example.: would remove 0 records and add 1; 0 kept, 0 refused\n"+
				"; zone example.: removed 0 records and added 1; 0 kept, 0 refused\n", output)
			front.ExpectAnswer("missed.example.", dns.TypeA, "192.0.2.7")
		},
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1)
	require.Len(t, blocks, len(checks))
	for index, block := range blocks {
		var messages strings.Builder
		command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", prelude+string(block[1]))
		command.Dir, command.Stderr = directory, &messages
		command.Env = append(os.Environ(), "STRIPEDNS_CLUSTER="+cluster.Path(), "dns_host="+host, "dns_port="+port, "api_url=https://"+front.HTTP,
			"no_proxy=*", "zone_text="+harness.ExampleZone+"missed A 192.0.2.7")
		output, err := command.Output()
		require.NoError(t, err, "%s\n%s", block[1], &messages)
		checks[index](string(output))
	}
}

// waitUntilListed waits until the feed has count changes.
func waitUntilListed(t *testing.T, cluster *harness.Cluster, count int) {
	harness.WaitUntil(t, "the changes have their serials", func() error {
		if output := cluster.Run("zone", "changes", "example.", "--json"); strings.Count(output, "\n") != count {
			return fmt.Errorf("the feed is %q, expected %d changes", output, count)
		}
		return nil
	})
}

func TestFollowerOutlastsARestartAndEndsAtAGap(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway, token := cluster.Gateways[0], cluster.Run("token", "create", "auditor", "--read-only")
	cursorPath, authorityPath := filepath.Join(t.TempDir(), "cursor"), harness.WriteFile(t, "ca.pem", cluster.File.CACertificate)
	arguments := []string{"zone", "changes", "example.", "--url", "https://" + gateway.HTTP, "--ca", authorityPath, "--cursor-file", cursorPath}
	var messages strings.Builder
	subscriber := exec.CommandContext(t.Context(), harness.Binary(t), append(arguments, "--follow", "--json", "--timeout", "3m")...)
	subscriber.Env, subscriber.Stderr = append(os.Environ(), "STRIPEDNS_TOKEN="+token), &messages
	output, err := subscriber.StdoutPipe()
	require.NoError(t, errors.Join(err, subscriber.Start()))
	lines := bufio.NewScanner(output)
	for index := range 3 {
		name := fmt.Sprintf("n%d.example.", index)
		if index == 1 {
			gateway.Kill()
		}
		cluster.Nodes[0].SetRecords("example.", name+" 60 A 192.0.2.1")
		if index == 1 {
			gateway.Restart()
		}
		require.True(t, lines.Scan())
		require.Equal(t, name, decodeJSON[changefeed.Entry](t, lines.Text()).Name)
	}
	cluster.ImportZone(harness.ExampleZone, "--replace")
	require.False(t, lines.Scan())
	require.Error(t, subscriber.Wait())
	require.Contains(t, messages.String(), "stripedns: status 410: ")
	result := cluster.Execute("zone", "changes", "example.", "--cursor-file", cursorPath)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "the cursor is not of the present history of zone example.")
}

func TestDeletionLimitHoldsAtEveryKindOfFrontEnd(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone + "$GENERATE 0-59 n$ NS ns.test.\n"}})
	token := strings.TrimSpace(cluster.Run("token", "create", "registrar", "--max-deletions", "20"))
	fronts := []*harness.Process{cluster.Nodes[0], cluster.Gateways[0], cluster.Cells[0][0]}
	var clients sync.WaitGroup
	for number, front := range fronts {
		client := client{"https://" + front.HTTP, token, cluster.File.CACertificate}
		clients.Go(func() {
			for index := number; index < 60; index += len(fronts) {
				// The zone's content shows the results.
				_, _ = client.send(http.StatusNoContent, http.MethodPatch, examplePath, formatDeletion(index))
			}
		})
	}
	clients.Wait()
	remainingCount := strings.Count(cluster.Run("zone", "export", "example."), "ns.test.")
	require.GreaterOrEqual(t, remainingCount, 40)
	token = strings.TrimSpace(cluster.Run("token", "rotate", "registrar"))
	client := client{"https://" + fronts[2].HTTP, token, cluster.File.CACertificate}
	require.JSONEq(t, `{"name": "registrar", "deletion_limit": {"count": 20, "period_seconds": 3600, "used": 20}}`,
		client.expectStatus(t, http.StatusOK, http.MethodGet, "/api/v1/servers/localhost/token", ""))
	deleteWWW := `{"rrsets": [{"name": "www.example.", "type": "A", "changetype": "DELETE"}]}`
	client.expectStatus(t, http.StatusTooManyRequests, http.MethodPatch, examplePath, deleteWWW)
	client.expectStatus(t, http.StatusForbidden, http.MethodDelete, examplePath, "")
	cluster.Run("token", "limit", "registrar", "--none")
	client.expectStatus(t, http.StatusNoContent, http.MethodPatch, examplePath, deleteWWW)
}

func formatDeletion(index int) string {
	return fmt.Sprintf(`{"rrsets": [{"name": "n%d.example.", "type": "NS", "changetype": "DELETE"}]}`, index)
}

func TestDashboardReconcilesAZoneAndShowsItsChanges(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}})
	readerToken := strings.TrimSpace(cluster.Run("token", "create", "viewer", "--read-only"))
	page.openDashboard(cluster.Cells[0][0].HTTP, readerToken)
	setValue := func(id, value string) {
		page.evaluate(fmt.Sprintf(`document.getElementById(%q).value = %q`, id, value))
	}

	page.openView("reconcile")
	text := strings.Replace(harness.ExampleZone, "192.0.2.1", "192.0.2.2", 1) + fmt.Sprintf("note TXT %q %s\nlate A 192.0.2.3\n", markup, strings.Repeat("x", 200))
	page.evaluate(fmt.Sprintf(`((files) => { files.items.add(new File([%q], "example.zone")); document.getElementById("reconcile-file").files = files.files; })(new DataTransfer())`, text))
	setValue("reconcile-zone", "example.")
	page.click("#reconcile-panel form button")
	page.confirmAction(readerToken)
	page.waitForText("#reconcile-summary", "The file would remove 1 record and add 3.")
	page.expectFitsScreens("reconcile")
	cluster.Nodes[0].SetRecords("example.", "late.example. 60 A 192.0.2.4")
	page.click("#reconcile-actions button")
	page.confirmAction(readerToken)
	page.waitForText("#action-error", "cannot change all of zone example.")
	page.confirmAction(cluster.File.APIToken)
	page.waitForText("#reconcile-summary", "Removed 1 record and added 2. 1 kept, 0 refused.")
	cluster.Nodes[1].ExpectAnswer("late.example.", dns.TypeA, "192.0.2.4")

	page.openView("changes")
	setValue("changes-zone", "example.")
	page.click("#changes-panel form button")
	page.waitForCount("#changes-list li", 3)
	cluster.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.5")
	page.waitForText("#changes-list li:first-child", "www.example.key admin.")
	page.waitForText("#changes-list .added", "injected")
	page.waitForCount("#changes-list li", 4)
	page.expectFitsScreens("changes")
	setValue("changes-name", "www.example.")
	page.click("#changes-panel form button")
	page.waitForCount("#changes-list li", 2)
	page.waitForText("#changes-list li:last-child", "www.example.token admin")
	cluster.ImportZone(harness.ExampleZone, "--replace")
	page.waitForText("#view-changes .view-error", "export the zone, and continue from the serial")
}

func TestZoneViewsAskForATokenInALargeFleet(t *testing.T) {
	page := openLargeFleet(t, &apitest.Fleet{})
	page.waitForText("#inventory", "18 cells with 540 servers")
	page.openView("reconcile")
	page.expectFitsScreens("reconcile-empty")
	page.openView("changes")
	page.evaluate(`document.getElementById("changes-zone").value = "absent."`)
	page.click("#changes-panel form button")
	page.confirmAction(page.operatorToken)
	page.waitForText("#action-error", "cannot access zone absent.")
	page.confirmAction(page.readerToken)
	page.waitForText("#action-error", "absent.")
	page.waitForValue(`document.getElementById("action-error").textContent.includes("cannot access")`, false)
	page.expectFitsScreens("changes-empty")
}

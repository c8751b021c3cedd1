package cells_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	dnstap "github.com/dnstap/golang-dnstap"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/defense"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

const rulesPath, rulesMetric = "/api/v1/cluster/rules", "stripedns_dns_rules"

// changeRule repeats a command that has reached no front end in time.
func changeRule(t *testing.T, cluster *harness.Cluster, arguments ...string) (change defense.Change) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("rule ", arguments), func() error {
		result := cluster.Execute(slices.Concat([]string{"rule"}, arguments, []string{"--json"})...)
		if result.Stdout == "" {
			return fmt.Errorf("it prints %s", result.Stderr)
		}
		change = decodeJSON[defense.Change](t, result.Stdout)
		return nil
	})
	return change
}

func waitForOutput(t *testing.T, cluster *harness.Cluster, arguments []string, expected ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint(arguments, " prints ", expected), func() error {
		result := cluster.Execute(arguments...)
		require.NotContains(t, result.Stdout, "\x1b")
		output := strings.Join(strings.Fields(result.Stdout), " ")
		if slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
			return fmt.Errorf("it prints:\n%s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
}

func waitForTruncation(t *testing.T, expected bool, processes ...*harness.Process) {
	t.Helper()
	for _, process := range processes {
		harness.WaitUntil(t, fmt.Sprintf("TC is %t at %s", expected, process.DNS), func() error {
			response, err := harness.Exchange("udp", process.DNS, new(dns.Msg).SetQuestion("WWW.example.", dns.TypeA), nil)
			if err == nil && response.Truncated != expected {
				return fmt.Errorf("the response is %v", response)
			}
			return err
		})
	}
}

// waitForSavedEntries returns the content of the process's file of rules.
func waitForSavedEntries(t *testing.T, process *harness.Process, expectedCount int) (content []byte) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the file has %d entries", expectedCount), func() error {
		content, _ = os.ReadFile(filepath.Join(process.LoadConfig().StateDir, "rules"))
		if count := strings.Count(string(content), "Message"); count != expectedCount {
			return fmt.Errorf("it has %d", count)
		}
		return nil
	})
	return content
}

func TestRulesOfACellAndOfTheFleet(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	first, second, list := cluster.Cells[0][0], cluster.Cells[1][0], []string{"rule", "list"}
	first.Query(`\027[2J$\(id\).example.`, dns.TypeMX)
	cluster.Gateways[0].Query("gateway.example.", dns.TypeA)
	waitForOutput(t, cluster, []string{"top", "--rows", "200"}, "at 16 front ends", `\027\0912j\036\040id\041.example.`, "gateway.example.", "127.0.0.0/24", "MX")
	require.NotContains(t, cluster.Run("top", "--cell", "cell2"), "MX")
	require.Contains(t, cluster.Execute("top", "--cell", "cell3").Stderr, `no cell "cell3"`)
	require.Contains(t, cluster.Execute("rule", "add", "--suffix", "", "--type", "A").Stderr, "--suffix is empty")

	condition := []string{"add", "--suffix", "www.example", "--action", "truncate", "--cell", "cell1", "--yes"}
	trial := changeRule(t, cluster, append(condition, "--trial")...)
	waitForMetric(t, first, rulesMetric, 1)
	waitForTruncation(t, false, first)
	waitForOutput(t, cluster, list, "truncate suffix www.example. (trial) cell1", " 5/5 ")
	require.Positive(t, first.ReadMetric("stripedns_dns_rule_matches_total"))
	require.Equal(t, trial.Rule.ID, changeRule(t, cluster, condition...).Rule.ID)
	waitForTruncation(t, true, cluster.Cells[0]...)
	waitForTruncation(t, false, second, cluster.Nodes[0], cluster.Gateways[0])
	changeRule(t, cluster, "remove", trial.Rule.ID)
	waitForTruncation(t, false, cluster.Cells[0]...)

	// The widest rule leaves updates, readiness and its own replacement, which then expires.
	require.Contains(t, cluster.Execute("rule", "add", "--network", "0.0.0.0/0").Stderr, "needs confirmation")
	changeRule(t, cluster, "add", "--network", "0.0.0.0/0", "--yes")
	waitForOutput(t, cluster, list, "drop from 0.0.0.0/0 fleet", " 16/16 ")
	for _, process := range []*harness.Process{first, cluster.Nodes[0], cluster.Gateways[0]} {
		process.SetRecords(origin, "new.example. 60 A 192.0.2.9")
		waitForReadiness(t, cluster, process, http.StatusOK, "")
	}
	changeRule(t, cluster, "add", "--network", "0.0.0.0/0", "--yes", "--for", "3s")
	for _, process := range cluster.Processes() {
		waitForMetric(t, process, rulesMetric, 0)
	}
	first.WaitUntilAnswer("new.example.", dns.TypeA, "192.0.2.9")
	require.Contains(t, cluster.Execute("rule", "remove", "0123456789").Stderr, "not found")
}

func TestRulesWorkWithoutTheCoreAndReachLateServers(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	paused, restarted, running := cluster.Cells[0][0], cluster.Cells[1][0], cluster.Cells[1][1]
	removed := changeRule(t, cluster, "add", "--type", "NULL")
	for _, server := range cluster.Nodes {
		waitForMetric(t, server, rulesMetric, 1)
	}
	harness.KillAll(cluster.Nodes...)
	paused.Pause()
	change := changeRule(t, cluster, "add", "--suffix", "www.example", "--action", "truncate", "--yes")
	require.Contains(t, fmt.Sprint(change.Missing), fmt.Sprintf("server %d of cell1", paused.ID))
	changeRule(t, cluster, "remove", removed.Rule.ID)
	waitForTruncation(t, true, running, restarted)
	waitForOutput(t, cluster, []string{"rule", "list"}, " 9/16 ", "Missing: 7 of 16", "gateway 1")

	paused.Resume()
	applyToAll(cluster.Nodes, restart)
	waitForTruncation(t, true, cluster.Processes()...)
	for _, process := range cluster.Processes() {
		waitForMetric(t, process, rulesMetric, 1)
	}

	// A process that starts alone has its rules from its own file.
	waitForSavedEntries(t, restarted, 2)
	harness.KillAll(cluster.Processes()...)
	restarted.Restart()
	waitForTruncation(t, true, restarted)
}

func TestRulesOfARevokedCertificateReachLateServers(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	late := cluster.Cells[0][4]
	removed := changeRule(t, cluster, "add", "--type", "NULL")
	waitForSavedEntries(t, late, 1)
	harness.KillAll(late)
	changeRule(t, cluster, "remove", removed.Rule.ID)
	added := changeRule(t, cluster, "add", "--suffix", "www.example", "--action", "truncate", "--yes")
	waitForTruncation(t, true, cluster.Nodes...)
	oldSerial := regexp.MustCompile(`old serial (\w+)`).FindStringSubmatch(cluster.Run("cert", "rotate", "--admin"))[1]
	cluster.Run("cert", "revoke", oldSerial)
	waitForOutput(t, cluster, []string{"rule", "list"}, "truncate suffix www.example. fleet", "certificate "+oldSerial)

	late.Restart()
	waitForTruncation(t, true, late)
	waitForMetric(t, late, rulesMetric, 1)
	changeRule(t, cluster, "remove", added.Rule.ID)
	waitForTruncation(t, false, cluster.Processes()...)
}

func TestRulesOfAnotherClusterAreIgnored(t *testing.T) {
	cluster, lost := startCluster(t, 0, 0), harness.Start(t, harness.Options{})
	changeRule(t, lost, "add", "--suffix", "www.example", "--action", "truncate", "--yes")
	content := waitForSavedEntries(t, lost.Nodes[0], 1)
	server := cluster.Nodes[0]
	harness.KillAll(append(lost.Processes(), server)...)
	require.NoError(t, os.WriteFile(filepath.Join(server.LoadConfig().StateDir, "rules"), content, 0o600))
	server.Restart()
	waitForTruncation(t, false, server)
	require.Zero(t, server.ReadMetric(rulesMetric))
}

func TestRemovedRulesDoNotFillTheStore(t *testing.T) {
	const capacity = 4096
	cluster := startCluster(t, 0, 0)
	server := cluster.Nodes[0]
	changeRule(t, cluster, "add", "--suffix", "www.example", "--action", "truncate", "--yes")
	var entries []struct{ Message, Proof []byte }
	require.NoError(t, json.Unmarshal(waitForSavedEntries(t, server, 1), &entries))
	harness.KillAll(cluster.Processes()...)
	credentials := testutil.RequireValue(pki.LoadCredentials(server.LoadConfig().Credentials))
	for len(entries) < capacity {
		message := fmt.Appendf(nil, "stripedns rule 1\n"+`{"id": "%010x", "removed": true, "issued_at": %q, "retained_until": %q}`,
			len(entries), time.Now().Format(time.RFC3339Nano), time.Now().Add(time.Hour).Format(time.RFC3339))
		entries = append(entries, struct{ Message, Proof []byte }{message, testutil.RequireValue(credentials.Sign(message))})
	}
	// Every process holds the removals, as after "rule remove".
	for _, process := range cluster.Processes() {
		require.NoError(t, os.WriteFile(filepath.Join(process.LoadConfig().StateDir, "rules"), testutil.RequireValue(json.Marshal(entries)), 0o600))
	}
	applyToAll(cluster.Processes(), restart)
	// The newer half remains, with the checkpoint and the rule in force.
	for _, process := range cluster.Processes() {
		waitForSavedEntries(t, process, capacity/2+2)
	}
	changeRule(t, cluster, "add", "--type", "NULL")
	for _, process := range cluster.Processes() {
		waitForMetric(t, process, rulesMetric, 2)
	}
}

func TestRulesThatStopValidationNeedConfirmation(t *testing.T) {
	cluster := startCluster(t, 0, 0)
	changeRule(t, cluster, "remove", changeRule(t, cluster, "add", "--type", "DNSKEY").Rule.ID)
	cluster.Run("zone", "sign", origin)
	for _, condition := range [][]string{{"DNSKEY"}, {"DS"}, {"ANY,DNSKEY", "--suffix", origin}, {"DNSKEY", "--network", "0.0.0.0/0"}} {
		require.Contains(t, cluster.Execute(append([]string{"rule", "add", "--type"}, condition...)...).Stderr, "validating resolvers fail", condition)
	}
	for _, flag := range []string{"--action=truncate", "--trial", "--network=192.0.2.0/24", "--suffix=www.example", "--yes"} {
		changeRule(t, cluster, "add", "--type", "DNSKEY", flag)
	}
}

func TestRulesThroughTheAPINeedAnOperator(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	createToken := func(flag string) string {
		return decodeJSON[admin.Secret](t, cluster.Run("token", "create", flag[2:], flag, "--json")).Token
	}
	operator, monitoring, reader := createToken("--operator"), createToken("--monitoring"), createToken("--read-only")
	const body = `{"action": "truncate", "suffixes": ["www.example"], "confirm": true}`
	for _, process := range []*harness.Process{cluster.Cells[0][0], cluster.Gateways[0], cluster.Nodes[0]} {
		send := func(expected int, token, method, path, body string) (responseBody string) {
			harness.WaitUntil(t, fmt.Sprint(method, " ", path, " gets status ", expected), func() error {
				request := testutil.RequireValue(http.NewRequest(method, "http://"+process.HTTP+path, strings.NewReader(body)))
				request.Header.Set("X-API-Key", token)
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				defer response.Body.Close()
				if responseBody = string(testutil.RequireValue(io.ReadAll(response.Body))); response.StatusCode == http.StatusServiceUnavailable {
					return fmt.Errorf("the body is %s", responseBody)
				}
				require.Equal(t, expected, response.StatusCode, responseBody)
				return nil
			})
			return responseBody
		}
		send(http.StatusForbidden, monitoring, http.MethodPost, rulesPath, body)
		send(http.StatusForbidden, reader, http.MethodPost, rulesPath, body)
		send(http.StatusConflict, operator, http.MethodPost, rulesPath, `{"action": "drop", "suffixes": ["example"]}`)
		send(http.StatusUnprocessableEntity, operator, http.MethodPost, rulesPath, `{"action": "drop", "suffix": "a.example", "types": ["MX"]}`)
		send(http.StatusUnprocessableEntity, operator, http.MethodPost, rulesPath, `{"action": "drop", "types": ["MX"], "duration_seconds": 0}`)
		id := decodeJSON[defense.Change](t, send(http.StatusOK, operator, http.MethodPost, rulesPath, body)).Rule.ID
		waitForTruncation(t, true, cluster.Processes()...)
		require.Contains(t, send(http.StatusOK, monitoring, http.MethodGet, rulesPath, ""), `"author":"token operator"`)
		require.Contains(t, send(http.StatusOK, monitoring, http.MethodGet, "/api/v1/cluster/top?cell=cell1", ""), `"front_end_count":5`)
		send(http.StatusUnprocessableEntity, reader, http.MethodGet, "/api/v1/cluster/top?rows=0", "")
		send(http.StatusForbidden, reader, http.MethodDelete, rulesPath+"/"+id, "")
		send(http.StatusOK, operator, http.MethodDelete, rulesPath+"/"+id, "")
		waitForTruncation(t, false, cluster.Processes()...)
	}
}

func TestLimitsAndDnstapChangeWithoutARestart(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	collector := testutil.RequireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer collector.Close()
	waitForTruncation(t, false, server)
	server.EditConfig(func(settings *config.Config) {
		settings.Limits.ExemptLoopback, settings.Limits.ResponsesPerSecond = false, 1
		settings.Dnstap = config.Dnstap{Collector: collector.Addr().String(), SampleInterval: 1 << 30}
	})
	server.Signal(syscall.SIGHUP)
	require.NoError(t, collector.SetDeadline(time.Now().Add(testutil.Timeout)))
	conn := testutil.RequireValue(collector.Accept())
	defer conn.Close()
	reader := testutil.RequireValue(dnstap.NewReader(conn, &dnstap.ReaderOptions{Bidirectional: true, Timeout: testutil.Timeout}))
	waitForTruncation(t, true, server)

	limit := changeRule(t, cluster, "set", "limits.responses_per_second=0", "--cell", "cell1")
	changeRule(t, cluster, "set", "dnstap.sample_interval=1")
	waitForMetric(t, server, rulesMetric, 2)
	for range 10 {
		require.False(t, testutil.RequireValue(harness.Exchange("udp", server.DNS, new(dns.Msg).SetQuestion("www.example.", dns.TypeA), nil)).Truncated)
	}
	require.NoError(t, dnstap.NewDecoder(reader, 1<<16).Decode(&dnstap.Dnstap{}))
	changeRule(t, cluster, "remove", limit.Rule.ID)
	waitForTruncation(t, true, server)
}

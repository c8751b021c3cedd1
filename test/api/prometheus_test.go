package api_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

const prometheusConfig = `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - job_name: stripedns
    scheme: https
    tls_config: {ca_file: %q}
    authorization: {credentials: %q}
    static_configs: [{targets: [%s]}]
`

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(harness.ModuleRoot(t), path))
	require.NoError(t, err)
	return string(content)
}

func findAll(pattern, text string) (matches []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		matches = append(matches, match[1])
	}
	return matches
}

func TestMetricsAndAlertsAreDocumented(t *testing.T) {
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}})
	page, rules := readRepositoryFile(t, "docs/monitoring.md"), readRepositoryFile(t, "packaging/prometheus/alerts.yml")
	// Only the server that runs the zone monitor has the metrics of serials. The gateway stands in for a secondary.
	cluster.Run("zone", "notify", "example.", cluster.Gateways[0].DNS)
	var metrics string
	harness.WaitUntil(t, "a server has every metric", func() error {
		for _, server := range cluster.Nodes {
			metrics = newClient(cluster, server).expectStatus(t, http.StatusOK, http.MethodGet, "/metrics", "")
			if strings.Contains(metrics, "stripedns_downstream_serial") {
				return nil
			}
		}
		return errors.New("none has the serial of the secondary")
	})
	metrics += newClient(cluster, cluster.Cells[0][0]).expectStatus(t, http.StatusOK, http.MethodGet, "/metrics", "")
	served := findAll(`# TYPE (stripedns_\w+)`, metrics)
	for _, name := range append(findAll(`alert: (\w+)`, rules), served...) {
		if !strings.Contains(page, "| `"+name+"`") {
			t.Errorf("docs/monitoring.md lacks a row for `%s`", name)
		}
	}
	for _, bucket := range findAll(`(stripedns_\w+_bucket\{le="[^"]+"\})`, rules) {
		if !strings.Contains(metrics, bucket) {
			t.Errorf("alerts.yml names %s, which is not a bound of the histogram", bucket)
		}
	}
	report := readRepositoryFile(t, "packaging/prometheus/report.yml")
	for _, bound := range findAll(`(le="[^"]+")`, report) {
		require.Contains(t, metrics, `stripedns_dns_zone_response_duration_seconds_bucket{transport="udp",zone="other",`+bound)
	}
	// A colon precedes the names that the rules record.
	for _, name := range findAll(`[^:](stripedns_\w+)`, page+rules+report) {
		if !slices.Contains(served, strings.TrimSuffix(name, "_bucket")) {
			t.Errorf("docs/monitoring.md or alerts.yml names %s, which no server has", name)
		}
	}
}

// startPrometheus loads the packaged rules with each waiting period shortened to 2 s.
func startPrometheus(t *testing.T, program string, cluster *harness.Cluster) client {
	rules := regexp.MustCompile(`for: \w+`).ReplaceAllString(readRepositoryFile(t, "packaging/prometheus/alerts.yml"), "for: 2s")
	token := decodeJSON[admin.Secret](t, cluster.Run("token", "create", "prometheus", "--read-only", "--json")).Token
	var targets []string
	for _, process := range cluster.Processes() {
		targets = append(targets, strconv.Quote(process.HTTP))
	}
	settings := fmt.Sprintf(prometheusConfig,
		harness.WriteFile(t, "alerts.yml", rules), harness.WriteFile(t, "ca.pem", cluster.File.CACertificate), token, strings.Join(targets, ","))
	address := fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1))
	startProgram(t, exec.Command(program,
		"--config.file", harness.WriteFile(t, "prometheus.yml", settings), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address))
	return client{baseURL: "http://" + address}
}

// waitForSeries sends lookups through front until each PromQL expression has a result.
func waitForSeries(t *testing.T, prometheus client, front *harness.Process, expressions ...string) {
	t.Helper()
	for _, expression := range expressions {
		harness.WaitUntil(t, expression, func() error {
			for _, name := range []string{"example.", "www.example.", "ns1.example.", "child.example."} {
				_, _ = front.TryQuery(name, dns.TypeA) // Without a quorum it fails.
			}
			body, err := prometheus.send(http.StatusOK, http.MethodGet, "/api/v1/query?query="+url.QueryEscape(expression), "")
			if err == nil && !strings.Contains(body, `"value"`) {
				alerts, _ := prometheus.send(http.StatusOK, http.MethodGet, "/api/v1/alerts", "")
				return fmt.Errorf("no result; the alerts are %s", alerts)
			}
			return err
		})
	}
}

func selectFiring(name string) string {
	return fmt.Sprintf(`ALERTS{alertstate="firing",alertname=~"Stripedns(%s)"}`, name)
}

func expectSummary(t *testing.T, prometheus client, front *harness.Process, alertName, expected string) {
	t.Helper()
	waitForSeries(t, prometheus, front, selectFiring(alertName))
	require.Contains(t, prometheus.expectStatus(t, http.StatusOK, http.MethodGet, "/api/v1/alerts", ""), expected)
}

func TestAlertsFollowFailures(t *testing.T) {
	program, cluster := harness.RequireProgram(t, "prometheus"), startCluster(t)
	prometheus, front := startPrometheus(t, program, cluster), cluster.Gateways[0]
	// Latency and hedges depend on the machine's load.
	noOutage := "absent(" + selectFiring("LookupFailures|NamesUnavailable|MetadataUnavailable|QuorumFailures|RefusedQueries|Shedding.*|CorruptRecords|CertificateExpiring|UpdateFailures|APIFailures") + ")"
	noFailure := "absent(" + selectFiring("ProcessDown|NamesAtRisk|GroupsAtRisk|ServingFromParity|RebuildBacklog") + ")"
	waitForSeries(t, prometheus, front, "count(sum_over_time(up[1m]) >= 4) == 6", "sum(stripedns_shard_full_copies) == 0", noFailure, noOutage)

	// The first two members of a name's data fragments are killed, so its lookups need parity.
	location := decodeJSON[struct{ Fragments []int }](t, cluster.Run("locate", "--json", "www.example."))
	killed := cluster.Domains(slices.Index(location.Fragments, 0), slices.Index(location.Fragments, 1))
	harness.KillAll(killed...)
	waitForSeries(t, prometheus, front, "count("+selectFiring("ProcessDown")+") == 2", selectFiring("GroupsAtRisk"), selectFiring("ServingFromParity"), noOutage)
	expectSummary(t, prometheus, front, "NamesAtRisk", "100% of names are at risk")
	require.Contains(t, cluster.Run("status"), "100% of names at risk")
	if body := prometheus.expectStatus(t, http.StatusOK, http.MethodGet, "/api/v1/rules", ""); strings.Contains(body, `"health":"err"`) || strings.Contains(body, "error expanding") {
		t.Errorf("a rule cannot be evaluated: %s", body)
	}

	killed = append(killed, cluster.Domains(slices.Index(location.Fragments, 2))...)
	killed[2].Kill()
	waitForSeries(t, prometheus, front, selectFiring("LookupFailures"), selectFiring("QuorumFailures"), selectFiring("MetadataUnavailable"))
	expectSummary(t, prometheus, front, "NamesUnavailable", "100% of names are unavailable")
	require.Contains(t, cluster.Run("status"), "100% of names unavailable")
	for _, server := range killed {
		server.Restart()
	}
	waitForSeries(t, prometheus, front, "sum(up) == 6", noFailure)
}

func TestRulesFireOnSyntheticSeries(t *testing.T) {
	command := exec.Command(harness.RequireProgram(t, "promtool"), "test", "rules", "alerts_test.yml", "report_test.yml", "report_calendar_test.yml")
	command.Dir = "testdata"
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

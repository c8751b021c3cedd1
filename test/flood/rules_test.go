package flood_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/defense"
	"github.com/stripedns/stripedns/test/harness"
)

const floodSuffix = "\x06victim\x05bench\x04test\x00"

// startSuffixFlood sends 4,000 random names a second from 100 resolvers, until the test ends.
func startSuffixFlood(t *testing.T, target *harness.Process, names *registry.Zone, sharesNetworks bool) {
	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	t.Cleanup(func() { cancel(); flooding.Wait() })
	flooding.Go(func() {
		_, err := flood.Run(ctx, flood.Options{
			Cluster: &config.Cluster{Nodes: []config.Node{{ID: 1, DNS: target.DNS, Peer: target.DNS}}}, Targets: []kv.ServerID{1}, Kind: flood.Subdomains,
			Suffix: []byte(floodSuffix), NetworkCount: 100, SharesNetworks: sharesNetworks, Zone: names, Rate: 4000, Duration: 5 * time.Minute, ThreadCount: 1,
		})
		assert.NoError(t, err)
	})
}

// runLoad runs the load generator for 4 s. It returns the share of its lookups that failed, and the status after 3 s.
func runLoad(t *testing.T, cluster *harness.Cluster, target *harness.Process, rate int) (failedShare float64, status clusterstatus.Status, err error) {
	start := time.Now().Truncate(time.Second).Add(2 * time.Second)
	var polling sync.WaitGroup
	polling.Go(func() {
		time.Sleep(time.Until(start.Add(3 * time.Second)))
		status, err = cluster.TryReadStatus()
	})
	result := harness.Execute(t, "", "bench", "run", "--server", target.DNS, "--workload", "plain", "--names", "500", "--resolvers", "--nonexistent", "30",
		"--rate", fmt.Sprint(rate), "--duration", "4s", "--timeout", "1s", "--start", fmt.Sprint(start.Unix()), "--json", "-")
	polling.Wait()
	var output struct {
		Summary struct {
			Series map[string]struct{ Scheduled, Correct, Wrong float64 }
		}
	}
	if json.Unmarshal([]byte(result.Stdout), &output) != nil {
		return 0, status, fmt.Errorf("the load generator has failed: %s", result.Stderr)
	}
	lookups := output.Summary.Series["lookups"]
	require.Zero(t, lookups.Wrong)
	return 1 - lookups.Correct/lookups.Scheduled, status, err
}

// waitForFailedShare repeats the load until the generator's failed share is within the bounds, and the status agrees with it.
func waitForFailedShare(t *testing.T, cluster *harness.Cluster, rate int, lowest, highest float64) (status clusterstatus.Status) {
	t.Helper()
	harness.WaitUntil(t, "the status has the failed share of the load generator", func() (err error) {
		var expected float64
		expected, status, err = runLoad(t, cluster, cluster.Nodes[0], rate)
		t.Logf("%.3f fail for the generator, and %.3f in the status", expected, status.Totals.FailedShare)
		if err == nil && (expected < lowest || expected > highest || math.Abs(status.Totals.FailedShare-expected) > 0.1) {
			return fmt.Errorf("it is %.2f for the generator, and the totals are %+v", expected, status.Totals)
		}
		return err
	})
	return status
}

// sendOrdinaryLoad gives the front end a baseline that no longer adopts every rate at once.
func sendOrdinaryLoad(t *testing.T, cluster *harness.Cluster) {
	for range 2 {
		waitForFailedShare(t, cluster, 300, 0, 0.05)
	}
}

func TestFailedShareInAnOverload(t *testing.T) {
	cluster, _ := startRegistry(t, "--set", "limits.exempt_loopback=false")
	sendOrdinaryLoad(t, cluster)
	cluster.Run("rule", "set", "limits.lookups_per_second=500", "--yes")
	status := waitForFailedShare(t, cluster, 1500, 0.4, 1)
	require.Contains(t, status.Summarize(), "of queries fail")
	require.Greater(t, cluster.Nodes[0].ReadMetric("stripedns_dns_ordinary_failures_total"), 500.0)
}

func TestFailedShareUnderTheRateLimit(t *testing.T) {
	cluster, _ := startRegistry(t, "--set", "limits.exempt_loopback=false")
	cluster.Run("rule", "set", "limits.responses_per_second=1")
	status := waitForFailedShare(t, cluster, 1000, 0.2, 1)
	require.Contains(t, status.Summarize(), "of queries fail")
}

func TestFailedShareLeavesOutAFlood(t *testing.T) {
	cluster, names := startRegistry(t, "--set", "limits.lookups_per_second=700")
	sendOrdinaryLoad(t, cluster)
	startSuffixFlood(t, cluster.Nodes[0], names, false)
	waitForNameSet(t, cluster.Nodes[0], floodMetric)
	waitForFailedShare(t, cluster, 300, 0, 0.3)
	harness.WaitUntil(t, "the status shows the flood", func() error {
		status, err := cluster.TryReadStatus()
		if err == nil && (status.Totals.UnansweredShare < 0.5 || !strings.Contains(status.Summarize(), "flooded")) {
			return fmt.Errorf("it is %q, with %+v", status.Summarize(), status.Totals)
		}
		return err
	})
}

func TestTwoCommandsStopAFloodOfOneSuffix(t *testing.T) {
	cluster, names := startRegistry(t, "--set", "limits.lookups_per_second=700")
	target := cluster.Nodes[0]
	sendOrdinaryLoad(t, cluster)
	// The flood takes away the NXDOMAIN answers of its resolvers.
	startSuffixFlood(t, target, names, true)
	waitForNameSet(t, target, floodMetric)
	waitForFailedShare(t, cluster, 300, 0.1, 1)

	var top defense.Top
	harness.WaitUntil(t, "top shows the flood", func() error {
		require.NoError(t, json.Unmarshal([]byte(cluster.Run("top", "--json")), &top))
		if len(top.Suffixes) == 0 || top.Suffixes[0].Key != "victim.bench.test." {
			return fmt.Errorf("it shows %+v", top)
		}
		return nil
	})
	require.Regexp(t, `^127\.16\.\d+\.0/24$`, top.Networks[0].Key)
	cluster.Run("rule", "add", "--suffix", top.Suffixes[0].Key)
	status := waitForFailedShare(t, cluster, 300, 0, 0.02)
	require.Positive(t, status.Totals.BlockedQueriesPerSecond)

	client := &dns.Client{Dialer: &net.Dialer{LocalAddr: resolverDialer.LocalAddr}, Timeout: 200 * time.Millisecond}
	_, _, err := client.Exchange(new(dns.Msg).SetQuestion("www.victim.bench.test.", dns.TypeA), target.DNS)
	require.ErrorContains(t, err, "timeout")
}

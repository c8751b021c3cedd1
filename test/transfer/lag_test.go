package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// waitForZoneMetric waits until the server that runs the zone monitor has an expected value.
func waitForZoneMetric(t *testing.T, cluster *harness.Cluster, name string, isExpected func(float64) bool) {
	t.Helper()
	harness.WaitUntil(t, name, func() error {
		for _, server := range cluster.Nodes {
			if value, err := server.TryReadMetric("stripedns_" + name); err == nil && isExpected(value) {
				return nil
			} else if err == nil {
				return fmt.Errorf("the value is %v", value)
			}
		}
		return fmt.Errorf("no server has the metric %s", name)
	})
}

func isEqualTo(expected uint32) func(float64) bool {
	return func(value float64) bool { return value == float64(expected) }
}

func TestMetricsShowTheLagOfASecondary(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	secondary := newPeer(t, "knotd", cluster.File.TSIG).start(t, cluster, knotSecondary)
	cluster.Run("zone", "notify", "example.", secondary.address)
	first := waitUntilEqual(t, cluster, secondary).serial
	waitForZoneMetric(t, cluster, "downstream_serial", isEqualTo(first))

	secondary.Stop()
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 203.0.113.1")
	cluster.Gateways[0].WaitUntilSerialAbove("example.", first)
	waitForZoneMetric(t, cluster, "downstream_lag_seconds", func(lag float64) bool { return lag > 4 })
	last := cluster.Gateways[0].ReadSerial("example.")
	for name, expected := range map[string]uint32{"zone_serial": last, "downstream_serial": first, "downstream_up": 0} {
		waitForZoneMetric(t, cluster, name, isEqualTo(expected))
	}
	secondary.start(t, cluster, knotSecondary)
	for name, expected := range map[string]uint32{"downstream_lag_seconds": 0, "downstream_serial": last, "downstream_up": 1} {
		waitForZoneMetric(t, cluster, name, isEqualTo(expected))
	}
}

func waitForStatusText(t *testing.T, cluster *harness.Cluster, text string, isExpected bool) (status string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the presence of %q in the status is %t", text, isExpected), func() error {
		if status = cluster.Run("status"); strings.Contains(status, text) != isExpected {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	return status
}

func TestStatusWarnsBeforeASecondaryZoneExpires(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	primary := startPrimary(t, cluster, "knotd", knotPrimary, "$ORIGIN example.\n@ 60 SOA ns.test. admin 1 2 1 3600 60\n@ 60 NS ns.test.\n")
	primary.Stop()
	require.Regexp(t, `example\. was last refreshed at 20\S+Z, and expires at 20\S+Z`, waitForStatusText(t, cluster, "1 secondary zone not refreshed", true))
	primary.start(t, cluster, knotPrimary)
	waitForStatusText(t, cluster, "not refreshed", false)
}

func TestStatusWarnsBeforeTheSignaturesOfASecondaryZoneExpire(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	configuration := strings.Replace(knotPrimary, "    nsec3: on\n", "    rrsig-lifetime: 300\n    rrsig-refresh: 120\n    rrsig-pre-refresh: 10\n"+
		"    dnskey-ttl: 10\n    zone-max-ttl: 10\n    propagation-delay: 1\n", 1) + "    dnssec-signing: on\n    dnssec-policy: hashed\n"
	// Knot dates a signature 90 minutes back, so one with 5 minutes left is near the end of its validity.
	primary := startPrimary(t, cluster, "knotd", configuration, "$ORIGIN example.\n@ 10 SOA ns.test. admin 1 2 1 3600 10\n@ 10 NS ns.test.\n")
	require.Contains(t, waitForStatusText(t, cluster, "1 zone with overdue signatures", true), "the first expires at")

	primary.Stop()
	primary.start(t, cluster, strings.NewReplacer("lifetime: 300", "lifetime: 30d", "refresh: 120", "refresh: 7d").Replace(configuration))
	require.Contains(t, waitForStatusText(t, cluster, "overdue signatures", false), "Earliest signature expiry")
}

// Package storage_test checks, on real processes, what happens to lost, old, corrupt and full disks.
package storage_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const origin = "storage.test."

// zoneCluster is a cluster with one zone, and the address that each of its names must have.
type zoneCluster struct {
	*harness.Cluster
	t *testing.T
	// addresses is "" for a deleted name.
	addresses []string
}

func formatName(index int) string { return fmt.Sprintf("name%d.%s", index, origin) }

func formatAddress(generation, index int) string {
	return fmt.Sprintf("%d.%d.%d.%d", 10+generation, index>>16, index>>8&255, index&255)
}

// startCluster returns once every name is reduced to fragments.
func startCluster(t *testing.T, nameCount int, arguments ...string) *zoneCluster {
	t.Helper()
	return startClusterWith(t, nameCount, harness.Options{Arguments: arguments})
}

func startClusterWith(t *testing.T, nameCount int, options harness.Options) *zoneCluster {
	t.Helper()
	var text strings.Builder
	fmt.Fprintf(&text, "$ORIGIN %s\n$TTL 300\n@ SOA ns.example. hostmaster 1 7200 3600 1209600 300\n@ NS ns.example.\n", origin)
	c := &zoneCluster{t: t}
	for index := range nameCount {
		c.addresses = append(c.addresses, formatAddress(0, index))
		fmt.Fprintf(&text, "%s A %s\n", formatName(index), c.addresses[index])
	}
	options.Zones = []string{text.String()}
	c.Cluster = harness.Start(t, options)
	c.waitUntilReduced()
	return c
}

func (c *zoneCluster) waitUntilReduced() {
	c.t.Helper()
	c.WaitUntilHealthy()
	for _, node := range c.Nodes {
		waitForMetric(c.t, node, "stripedns_shard_full_copies", func(value float64) bool { return value == 0 })
	}
}

func waitForMetric(t *testing.T, node *harness.Process, name string, isExpected func(float64) bool) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%s of server %d", name, node.ID), func() error {
		value, err := node.TryReadMetric(name)
		if err == nil && !isExpected(value) {
			err = fmt.Errorf("value is %v", value)
		}
		return err
	})
}

func isPositive(value float64) bool { return value > 0 }

// changeNames replaces the addresses of the first count names, and deletes every fifth of them.
func (c *zoneCluster) changeNames(generation, count int) {
	c.t.Helper()
	for index := range count {
		c.addresses[index] = formatAddress(generation, index)
		message := harness.NewReplacement(c.t, origin, formatName(index)+" 300 A "+c.addresses[index])
		if (index+generation)%5 == 0 {
			c.addresses[index], message.Ns = "", message.Ns[:1]
		}
		if rcode := c.Gateways[0].Update(message); rcode != dns.RcodeSuccess {
			c.t.Fatalf("update of %s: RCODE %s, expected NOERROR", formatName(index), dns.RcodeToString[rcode])
		}
	}
}

// checkName returns false for SERVFAIL, and fails the test for a wrong answer.
func (c *zoneCluster) checkName(index int) bool {
	c.t.Helper()
	response := c.Gateways[0].Query(formatName(index), dns.TypeA)
	if response.Rcode == dns.RcodeServerFailure {
		return false
	}
	if actual := strings.Join(harness.ListData(response.Answer), " "); actual != c.addresses[index] {
		c.t.Fatalf("%s has address %q, expected %q", formatName(index), actual, c.addresses[index])
	}
	return true
}

func (c *zoneCluster) expectAllNames() {
	c.t.Helper()
	for index := range c.addresses {
		if !c.checkName(index) {
			c.t.Fatalf("%s got SERVFAIL", formatName(index))
		}
	}
}

// expectAllNamesWithoutLastTwo makes the fragments of the first three servers indispensable.
func (c *zoneCluster) expectAllNamesWithoutLastTwo() {
	c.t.Helper()
	c.waitUntilReduced()
	harness.KillAll(c.Nodes[3:]...)
	c.expectAllNames()
}

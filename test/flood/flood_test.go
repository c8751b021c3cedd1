// Package flood_test floods front ends of a real cluster, at a rate that any machine can receive.
package flood_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const floodMetric, nameErrorMetric = "stripedns_dns_flood_queries_total", "stripedns_dns_zone_nxdomain_total"

// resolverDialer has the address of the most popular simulated resolver.
var resolverDialer = &net.Dialer{LocalAddr: &net.UDPAddr{IP: net.IPv4(127, 16, 0, 53)}}

// lookUp asks once, and fails unless it gets records.
func lookUp(process *harness.Process, name string) error {
	response, _, err := (&dns.Client{Dialer: resolverDialer}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), process.DNS)
	if err != nil {
		return err
	}
	return checkResponse(response)
}

func checkResponse(response *dns.Msg) error {
	if response.Truncated || response.Rcode != dns.RcodeSuccess {
		return fmt.Errorf("response is truncated or an error:\n%v", response)
	}
	return nil
}

func TestSteadyLoadOfUnknownNamesIsLookedUp(t *testing.T) {
	const rate, duration = 300, 4 * time.Second
	cluster := harness.Start(t, harness.Options{Arguments: []string{"--set", "limits.exempt_loopback=false"}})
	cluster.ImportZone("$ORIGIN wildcard.test.\n$TTL 60\n@ SOA ns.other. hostmaster 1 60 60 60 60\n@ NS ns.other.\n* A 192.0.2.1\n")
	target := cluster.Nodes[0]
	target.WaitUntilAnswer("first.wildcard.test.", dns.TypeA, "192.0.2.1")
	for index := range rate * duration / time.Second {
		require.NoError(t, lookUp(target, fmt.Sprintf("host%d.wildcard.test.", int(index))))
		time.Sleep(time.Second / rate)
	}
	require.Zero(t, target.ReadMetric(floodMetric))
}

func TestFloodedFrontEndAnswersExistingNames(t *testing.T) {
	cluster, names := startRegistry(t, "--set", "limits.lookups_per_second=700")
	for targetIndex, target := range []*harness.Process{cluster.Nodes[0], cluster.Gateways[0]} {
		stopFlood := startFlood(t, target, names)
		waitForNameSet(t, target, floodMetric)
		checkExistingNames(t, cluster, target, names, targetIndex)
		sentCount := stopFlood()
		require.Less(t, target.ReadMetric(nameErrorMetric), float64(sentCount)/2, "queries of the flood that were looked up")
	}
}

func startRegistry(t *testing.T, arguments ...string) (*harness.Cluster, *registry.Zone) {
	names, err := registry.NewZone(registry.NewSpec(500))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "bench.zone")
	require.NoError(t, names.SaveMasterFile(path))
	return harness.Start(t, harness.Options{Arguments: append(arguments, "--zone", path)}), names
}

// startFlood sends 2,000 random names a second until stop is called or the test ends.
func startFlood(t *testing.T, target *harness.Process, names *registry.Zone) (stop func() (sentCount uint64)) {
	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	var sentCount uint64
	flooding.Go(func() {
		results, err := flood.Run(ctx, flood.Options{
			Cluster: &config.Cluster{Nodes: []config.Node{{ID: 1, DNS: target.DNS, Peer: target.DNS}}}, Targets: []kv.ServerID{1},
			Kind: flood.Subdomains, Zone: names, Rate: 2000, Duration: 5 * time.Minute, ThreadCount: 1,
		})
		if assert.NoError(t, err) {
			sentCount = results[0].SentCount
		}
	})
	t.Cleanup(flooding.Wait)
	return func() uint64 {
		cancel()
		flooding.Wait()
		return sentCount
	}
}

// waitForNameSet also waits until counterName has counted 4,000 queries of the flood.
func waitForNameSet(t *testing.T, target *harness.Process, counterName string) {
	harness.WaitUntil(t, "the front end has the set of names, and "+counterName+" counts the flood", func() error {
		missingCount, count := target.ReadMetric("stripedns_name_filter_missing_shards"), target.ReadMetric(counterName)
		if missingCount > 0 || count < 4000 {
			return fmt.Errorf("%v shards have no filter, and the count is %v", missingCount, count)
		}
		return nil
	})
}

// checkExistingNames looks up 100 imported names without a retry, and then a name that it creates.
func checkExistingNames(t *testing.T, cluster *harness.Cluster, target *harness.Process, names *registry.Zone, newNameIndex int) {
	for index := range uint32(100) {
		require.NoError(t, lookUp(target, zone.FormatName(names.AppendName(nil, index))))
		time.Sleep(3 * time.Millisecond) // These lookups alone must stay below a configured capacity.
	}
	newName := fmt.Sprintf("new%d.bench.test.", newNameIndex)
	cluster.Nodes[1].SetRecords("bench.test.", newName+" 60 A 192.0.2.1")
	harness.WaitUntil(t, "the new name is answered 20 times in a row", func() (err error) {
		for range 20 {
			err = cmp.Or(err, lookUp(target, newName))
		}
		return err
	})
}

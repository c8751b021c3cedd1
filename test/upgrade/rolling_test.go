package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// runUnderLoad calls change while it sends lookups and updates, without retries, to two front ends that stay up.
// Every lookup must succeed, and show every update that the other front end has acknowledged.
func runUnderLoad(t *testing.T, first, second *harness.Process, change func()) {
	t.Helper()
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	repeat := func(step func(index int) error) {
		clients.Go(func() {
			for index := 0; (index < 10 || !isStopped.Load()) && assert.NoError(t, step(index)); {
				index++
			}
		})
	}
	for direction, pair := range [][2]*harness.Process{{first, second}, {second, first}} {
		repeat(func(index int) error { return checkHost(pair[0], index) })
		repeat(func(index int) error {
			// The updates alternate between one stripe and a transaction over two.
			value := fmt.Sprintf(`"%d"`, index)
			names := []string{fmt.Sprintf("a%d.example.", direction), fmt.Sprintf("b%d.example.", direction)}[:1+index%2]
			var records []string
			for _, name := range names {
				records = append(records, name+" 60 TXT "+value)
			}
			response, err := pair[0].TryUpdate(harness.NewReplacement(t, "example.", records...))
			if err != nil || response.Rcode != dns.RcodeSuccess {
				return fmt.Errorf("update %q at %s = %v, error %w", records, pair[0].DNS, response, err)
			}
			return pair[1].CheckAnswer(names[len(names)-1], dns.TypeTXT, value)
		})
	}
	defer clients.Wait()
	defer isStopped.Store(true)
	change()
}

func TestRollingUpgradeFailsNoLookup(t *testing.T) {
	t.Parallel()
	runRollingUpgrade(t, startReleaseOf(t, kv.Format3, ""))
}

func TestRollingUpgradeOfSignedZoneFailsNoLookup(t *testing.T) {
	t.Parallel()
	cluster := startReleaseOf(t, kv.Format3, registryRecords)
	ds := runRelease(t, cluster, "zone", "sign", "example.", "--denial", "nsec3-opt-out")
	runRollingUpgrade(t, cluster)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(server *harness.Process) bool {
			content, _ := os.ReadFile(server.Log)
			return bytes.Contains(content, []byte("moved the NSEC3 records of a zone into its pages"))
		})
	}, time.Minute, 100*time.Millisecond)
	validateZone(t, cluster, ds)
}

func runRollingUpgrade(t *testing.T, cluster *harness.Cluster) {
	release, current, gateways := harness.BuildRelease(t, kv.Format3), harness.Binary(t), cluster.Gateways
	replace := func(process *harness.Process, binary string) {
		restartWith(process, binary)
		process.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
		cluster.WaitUntilHealthy()
	}
	expectRefusal := func(obstacle string) {
		result := cluster.Execute("cluster", "upgrade")
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, obstacle)
	}

	replace(gateways[0], current)
	runUnderLoad(t, gateways[0], gateways[1], func() {
		for _, server := range cluster.Nodes[:4] {
			replace(server, current)
		}
		expectRefusal("server 5 (supports format 3)")
		// Until the format rises, a server can return to the release with the disk that this build wrote.
		replace(cluster.Nodes[0], release)
		replace(cluster.Nodes[0], current)
		replace(cluster.Nodes[4], current)
	})
	expectRefusal("gateway 2")
	runUnderLoad(t, gateways[0], cluster.Nodes[1], func() {
		replace(gateways[1], current)
		upgradeCluster(t, cluster)
		replace(cluster.Nodes[2], current)
	})
	runUnderLoad(t, gateways[0], gateways[1], func() { cluster.Run("token", "create", "late", "--monitoring") })

	var status struct {
		Format            int
		Servers, Gateways []struct{ Build string }
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("status", "--json")), &status))
	require.EqualValues(t, kv.LatestFormat, status.Format)
	require.NotEmpty(t, status.Servers[0].Build)
	require.Equal(t, status.Servers[0].Build, status.Gateways[1].Build)
}

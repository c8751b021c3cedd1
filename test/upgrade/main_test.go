// Package upgrade tests this build with the data, configuration, backups and processes of the earlier releases.
package upgrade

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// hostCount is enough for every shard of a small cluster to hold some of the names.
	hostCount = 250
)

func TestMain(m *testing.M) { harness.Main(m) }

// runRelease runs a command of the release that the first server has. It must succeed.
func runRelease(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.Command(cluster.Nodes[0].Command[0], append(arguments, "--cluster", cluster.Path())...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, stderr.String())
	return string(output)
}

// startRelease is startReleaseOf for the first release.
func startRelease(t *testing.T, extraLines string) *harness.Cluster {
	t.Helper()
	return startReleaseOf(t, kv.Format1, extraLines)
}

// startReleaseOf starts a cluster of the release of format, with 2 gateways. Its zone also has extraLines.
func startReleaseOf(t *testing.T, format kv.Format, extraLines string) *harness.Cluster {
	t.Helper()
	return harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, format), GatewayCount: 2, Zones: []string{formatHostZone(extraLines)}})
}

func formatHostZone(extraLines string) string {
	zone := harness.ExampleZone + extraLines
	for index := range hostCount {
		zone += fmt.Sprintf("host%d A 198.51.100.%[1]d\n", index)
	}
	return zone
}

func checkHost(process *harness.Process, index int) error {
	return process.CheckAnswer(fmt.Sprintf("host%d.example.", index%hostCount), dns.TypeA, fmt.Sprint("198.51.100.", index%hostCount))
}

// restartWith stops process gracefully if it runs, and starts it with binary and its old configuration.
func restartWith(process *harness.Process, binary string) {
	if process.IsRunning() {
		process.Stop()
	}
	process.Command[0] = binary
	process.Restart()
}

// restartAll replaces a release that cannot run beside this build.
func restartAll(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.Stop()
	for _, process := range cluster.Processes() {
		restartWith(process, harness.Binary(t))
	}
	cluster.WaitUntilHealthy()
}

// upgradeCluster raises the format once every process has reported its build. A gateway's first report can follow the
// moment at which the cluster is healthy.
func upgradeCluster(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	upgradeClusterWith(t, cluster, "--max-clock-lead=0s")
}

func upgradeClusterWith(t *testing.T, cluster *harness.Cluster, flags ...string) {
	t.Helper()
	harness.WaitUntil(t, "every process has reported its build", func() error {
		if result := cluster.Execute("cluster", "upgrade", "--check"); result.ExitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	cluster.Run(append([]string{"cluster", "upgrade"}, flags...)...)
}

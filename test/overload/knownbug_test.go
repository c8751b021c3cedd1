//go:build knownbugs

package overload_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/test/harness"
)

// The result depends on the speed of the machine.
func TestKnownBugJ18SignedUpdatesDelayLookups(t *testing.T) {
	const duration, maxP99Milliseconds = 15 * time.Second, 200.0
	w := workloads[slices.IndexFunc(workloads, func(w workload) bool { return w.name == "signed-udp" })]
	f := newFixture(t)
	send := w.prepare(f)
	var probe report.SeriesSummary
	var background sync.WaitGroup
	background.Go(func() { probe = f.runProbe(duration) })
	runClients(t, overloadFactor*w.usualClientCount, duration, send)
	background.Wait()
	require.LessOrEqual(t, float64(probe.P99), maxP99Milliseconds)
}

// On four cores, the fleet has as many servers and shards per core as the one that failed.
func TestKnownBugJ30ImportIntoAFleetWithoutCPUTime(t *testing.T) {
	path := harness.WriteFile(t, "import.zone", formatZone(lookupZone, 20_000))
	cluster := harness.Start(t, harness.Options{NodeCount: 155, Arguments: []string{"--set", `storage.election_timeout="300ms"`}})
	cluster.Run("zone", "import", path)
}

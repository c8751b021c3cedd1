// Package overload_test overloads each interface of a cluster with legitimate requests.
//
// A workload runs on a new cluster, first with its usual number of closed-loop clients and then with ten times as many.
// Half of the clients use one server, and the others a gateway. Meanwhile a watchdog kills any process whose resident
// memory exceeds the cap, and an open-loop probe looks up names at the same two front ends. All data is verified.
//
// By default, a few workloads run briefly and no speed is asserted. With -full, all run, and their goodput and the
// probe's success rate are checked too; benchmarks/interfaces.sh does that.
package overload_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/test/harness"
)

var (
	isFull        = flag.Bool("full", false, "run every workload for 20 s, and check its goodput")
	memoryCapMiB  = flag.Int("memory-cap", 1024, "resident MiB above which a server or gateway is killed, with -full")
	largeZoneSize = flag.Int("names", 200_000, "names in the zone that is transferred and exported")
	// The default is ten times the six slow secondaries or API clients that each of the two front ends may usually have.
	slowReaderCount = flag.Int("slow-readers", 120, "slow clients beside those that transfer or read a zone")
)

const (
	overloadFactor = 10
	// minGoodputRatio is the part of the usual goodput, and minProbePercent that of the probe's lookups, that must remain.
	minGoodputRatio = 0.5
	minProbePercent = 99.0
	// retryDelay follows a failed operation.
	retryDelay       = time.Second
	watchdogInterval = 20 * time.Millisecond
)

// errWrongData fails the test. Every other error of an operation only lowers the goodput.
var errWrongData = errors.New("wrong data")

func TestMain(m *testing.M) { harness.Main(m) }

// operation sends one request and verifies its response. Each client has its own index.
type operation func(clientIndex int) error

type workload struct {
	name             string
	usualClientCount int
	// prepare creates the workload's zones, and may set fixture.slowOperation and fixture.verify.
	prepare func(*fixture) operation
	// shortCapMiB, unless 0, selects the workload without -full, and is its memory cap then.
	shortCapMiB int
	// usualDuration, unless 0, replaces 2 s. Bulk writes are faster until the disks of a new cluster start to compact.
	usualDuration time.Duration
	usesTLS       bool
}

var workloads = []workload{
	{name: "lookup-udp", usualClientCount: 200, prepare: prepareLookups("udp")},
	{name: "lookup-tcp", usualClientCount: 200, prepare: prepareLookups("tcp")},
	{name: "go-client", usualClientCount: 200, prepare: prepareGoClient},
	{name: "update-udp", usualClientCount: 200, prepare: prepareUpdates(10, false, "udp")},
	{name: "update-tcp", usualClientCount: 160, prepare: prepareUpdates(1000, false, "tcp"), shortCapMiB: 640},
	{name: "signed-udp", usualClientCount: 200, prepare: prepareUpdates(2, true, "udp")},
	{name: "signed-tcp", usualClientCount: 40, prepare: prepareUpdates(100, true, "tcp")},
	{name: "axfr", usualClientCount: 4, prepare: prepareFullTransfers},
	{name: "ixfr", usualClientCount: 16, prepare: prepareIncrementalTransfers},
	{name: "secondary", usualClientCount: 3, prepare: prepareSecondaries},
	{name: "import", usualClientCount: 2, prepare: prepareImports, usualDuration: 10 * time.Second},
	{name: "export-backup", usualClientCount: 2, prepare: prepareExports},
	{name: "http-read", usualClientCount: 4, prepare: prepareZoneReads},
	{name: "http-patch", usualClientCount: 16, prepare: preparePatches, shortCapMiB: 1024},
	{name: "http-create", usualClientCount: 4, prepare: prepareCreations},
	{name: "monitoring", usualClientCount: 100, prepare: prepareMonitoring},
	{name: "lookup-tls", usualClientCount: 100, prepare: prepareTLSLookups, usesTLS: true},
	{name: "axfr-tls", usualClientCount: 4, prepare: prepareFullTransfers, usesTLS: true},
	{name: "mirrored-apex", usualClientCount: 20, prepare: prepareMirroredUpdates},
	{name: "delegation-hosts", usualClientCount: 40, prepare: prepareHostUpdates},
	{name: "reload", usualClientCount: 100, prepare: prepareReloads},
	{name: "undo", usualClientCount: ownedZoneCount / overloadFactor, prepare: prepareUndos},
	{name: "backup-restore", usualClientCount: ownedZoneCount / overloadFactor, prepare: prepareRestores},
}

func TestOverload(t *testing.T) {
	for _, w := range workloads {
		if w.shortCapMiB > 0 || *isFull {
			t.Run(w.name, w.run)
		}
	}
}

func (w workload) run(t *testing.T) {
	duration, capMiB := 3*time.Second, w.shortCapMiB
	if *isFull {
		t.Parallel()
		duration, capMiB = 20*time.Second, *memoryCapMiB
	}
	f := newFixture(t)
	if w.usesTLS {
		f.enableTLS()
	}
	stopWatchdog := startWatchdog(t, f.cluster, capMiB)
	defer stopWatchdog()
	send := w.prepare(f)
	var usual *outcomes
	if *isFull {
		usual = runClients(t, w.usualClientCount, cmp.Or(w.usualDuration, 2*time.Second), send)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	var probe report.SeriesSummary
	background.Go(func() { probe = f.runProbe(duration) })
	for index := range f.slowClientCount {
		background.Go(func() {
			for ctx.Err() == nil {
				f.slowOperation(ctx, index)
				_ = timeutil.Sleep(ctx, retryDelay) // The loop checks ctx.
			}
		})
	}
	overloaded := runClients(t, overloadFactor*w.usualClientCount, duration, send)
	cancel()
	background.Wait()
	peakMiB := stopWatchdog()

	if *isFull {
		fmt.Printf("| %s | %d | %.1f | %.1f | %d | %.0f | %.2f | %.0f | %d |\n", w.name, overloadFactor*w.usualClientCount, usual.getGoodput(),
			overloaded.getGoodput(), overloaded.getFailureCount(), overloaded.duration.Seconds(), probe.CorrectPercent, probe.P99, peakMiB)
		assert.GreaterOrEqual(t, overloaded.getGoodput(), minGoodputRatio*usual.getGoodput(), "goodput")
		assert.GreaterOrEqual(t, probe.CorrectPercent, minProbePercent, "lookups of the probe")
	}
	t.Logf("peak of %d MiB; failures: %v", peakMiB, overloaded.listFailures())
	assert.Positive(t, overloaded.successCount, "successful operations")
	assert.Positive(t, probe.Correct, "successful lookups of the probe")
	for _, process := range f.cluster.Processes() {
		require.True(t, process.IsRunning(), "%s is running", process.ConfigPath())
	}
	if f.verify != nil {
		f.verify()
	}
}

// outcomes collects the results of concurrent operations.
type outcomes struct {
	t             *testing.T
	mutex         sync.Mutex
	successCount  int
	failureCounts map[string]int
	duration      time.Duration
}

func (o *outcomes) record(err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err == nil {
		o.successCount++
		return
	}
	if errors.Is(err, errWrongData) && !o.t.Failed() {
		o.t.Error(err)
	}
	// The end of a message is the cause; its start has addresses that differ between clients.
	text := err.Error()
	o.failureCounts[text[max(0, len(text)-100):]]++
}

func (o *outcomes) getGoodput() float64 { return float64(o.successCount) / o.duration.Seconds() }

func (o *outcomes) getFailureCount() (total int) {
	for _, count := range o.failureCounts {
		total += count
	}
	return total
}

// listFailures describes the most frequent failures.
func (o *outcomes) listFailures() (descriptions []string) {
	texts := slices.SortedFunc(maps.Keys(o.failureCounts), func(a, b string) int { return o.failureCounts[b] - o.failureCounts[a] })
	for _, text := range texts[:min(len(texts), 4)] {
		descriptions = append(descriptions, fmt.Sprintf("%d x %q", o.failureCounts[text], text))
	}
	return descriptions
}

// runClients starts operations for duration, and waits for those in progress. That wait counts in the goodput.
func runClients(t *testing.T, clientCount int, duration time.Duration, send operation) *outcomes {
	results, startedAt := &outcomes{t: t, failureCounts: map[string]int{}}, time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				err := send(index)
				if results.record(err); err != nil {
					_ = timeutil.Sleep(ctx, retryDelay) // The loop checks ctx.
				}
			}
		})
	}
	clients.Wait()
	results.duration = time.Since(startedAt)
	return results
}

// runProbe looks up names of the zone in probePath at a fixed rate, without retries. It is a process of its own,
// because the clients would delay a goroutine.
func (f *fixture) runProbe(duration time.Duration) report.SeriesSummary {
	output, err := f.execute("bench", "run", "--zone", f.probePath, "--rate", "500", "--duration", duration.String(), "--json", "-",
		"--server", f.getFrontEnd(0).DNS+","+f.getFrontEnd(1).DNS)
	var document struct{ Summary report.Summary }
	if assert.NoError(f.t, err) {
		assert.NoError(f.t, json.Unmarshal([]byte(output), &document))
	}
	return document.Summary.Series["lookups"]
}

// startWatchdog enforces the memory cap on the cluster's processes. stop returns the highest resident size in MiB.
func startWatchdog(t *testing.T, cluster *harness.Cluster, capMiB int) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan int)
	go func() {
		peakMiB := 0
		for processes := cluster.Processes(); timeutil.Sleep(ctx, watchdogInterval) == nil; {
			processes = slices.DeleteFunc(processes, func(process *harness.Process) (isDead bool) {
				residentMiB := readResidentMiB(process.PID)
				if peakMiB = max(peakMiB, residentMiB); residentMiB > capMiB {
					t.Errorf("%s has %d MiB, the cap is %d: kill returned %v",
						process.DNS, residentMiB, capMiB, syscall.Kill(process.PID, syscall.SIGKILL))
				}
				return residentMiB == 0 || residentMiB > capMiB
			})
		}
		result <- peakMiB
	}()
	return sync.OnceValue(func() int {
		cancel()
		return <-result
	})
}

// readResidentMiB returns 0 for a process that has exited.
func readResidentMiB(pid int) int {
	var totalPageCount, residentPageCount int
	if content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)); err == nil {
		_, _ = fmt.Sscan(string(content), &totalPageCount, &residentPageCount) // The kernel's format is fixed.
	}
	return residentPageCount * os.Getpagesize() >> 20
}

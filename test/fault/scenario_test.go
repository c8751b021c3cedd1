package fault_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stripedns/stripedns/client"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// coresPerScenario is the CPU time that 7 processes and their load take: 1.7 to 2.6 cores in the scenarios that were measured.
const coresPerScenario = 3

func TestMain(m *testing.M) { harness.MainWithCores(m, runtime.NumCPU(), coresPerScenario) }

const (
	// seedVariable selects another seed, and multiplies the number of rounds by longRunFactor.
	seedVariable  = "STRIPEDNS_FAULT_SEED"
	longRunFactor = 4

	loadZone     = "load.test."
	wildcardZone = "wildcard.test."
	domainCount  = 5
	// progressUpdateCount acknowledgements show that the cluster accepts updates.
	progressUpdateCount = 40
	rereadTimeout       = 2 * time.Minute
)

// scenario is a cluster under recorded load.
type scenario struct {
	*harness.Cluster
	t          *testing.T
	recorder   *history.Recorder
	random     *rand.Rand
	cellRandom *rand.Rand
	isLongRun  bool
	faultCount int
	// events lists the faults and restarts, with their times.
	events   []string
	stopLoad func()
	// paused holds the processes that have received SIGSTOP.
	paused map[*harness.Process]bool
	// finalChecks run with the check of the history, also after a fatal error.
	finalChecks []func() error
}

type scenarioOptions struct {
	nodeCount  int
	updateRate int
	// cellCount, unless 0, replaces that of cellCountVariable.
	cellCount int
	cellSize  int
	// trustsCells puts the cells in one trust group.
	trustsCells bool
	hasNoLeases bool
	// networks selects the interfaces of the load. The default is DNS alone.
	networks []history.Network
	// settings are configuration keys with their values.
	settings []string
	// hasNarrowZones is harness.Options.HasNarrowZones.
	hasNarrowZones bool
	// binary is the program that starts the cluster. The default is this build.
	binary string
	// isExclusive runs the scenario while no other one runs.
	isExclusive bool
	// prepare, if set, runs before the load starts, and can change its options.
	prepare func(*scenario, *history.Options)
}

func formatZone(origin string, records ...string) string {
	return fmt.Sprintf("$ORIGIN %s\n$TTL 300\n@ SOA ns.invalid. hostmaster 1 7200 3600 1209600 300\n@ NS ns.invalid.\n%s\n", origin, strings.Join(records, "\n"))
}

// runScenario runs injectFaults under load. Then it starts every process that is down, waits until
// the cluster is healthy, reads every name without two failure domains, and checks the history.
func runScenario(t *testing.T, options scenarioOptions, injectFaults func(*scenario)) {
	if !options.isExclusive {
		t.Parallel()
	}
	seed, isLongRun := uint64(1), os.Getenv(seedVariable) != ""
	if isLongRun {
		var err error
		if seed, err = strconv.ParseUint(os.Getenv(seedVariable), 10, 64); err != nil {
			t.Fatalf("%s: %v", seedVariable, err)
		}
	}
	clusterOptions := harness.Options{
		NodeCount: options.nodeCount, GatewayCount: 2, CellCount: cmp.Or(options.cellCount, getCellCount(t)), CellSize: options.cellSize, Binary: options.binary,
		Zones: []string{formatZone(loadZone), formatZone(wildcardZone)}, HasNarrowZones: options.hasNarrowZones,
	}
	if options.trustsCells {
		clusterOptions.Arguments = append(clusterOptions.Arguments, "--trust-cells")
	}
	if options.hasNoLeases {
		clusterOptions.Arguments = append(clusterOptions.Arguments, "--no-leases")
	}
	for _, setting := range options.settings {
		clusterOptions.Arguments = append(clusterOptions.Arguments, "--set", setting)
	}
	s := &scenario{Cluster: harness.Start(t, clusterOptions), t: t, isLongRun: isLongRun, paused: map[*harness.Process]bool{}}
	s.random, s.cellRandom = rand.New(rand.NewPCG(seed, uint64(options.nodeCount))), rand.New(rand.NewPCG(seed, 1))
	s.startLoad(seed, options)
	defer s.checkHistory()
	s.waitForUpdates()
	injectFaults(s)
	s.restoreAll()
	s.WaitUntilHealthy()
	s.waitForUpdates()
	s.stopLoad()
	s.kill(s.chooseDomains(2)...)
	s.readAll()
}

func (s *scenario) startLoad(seed uint64, options scenarioOptions) {
	key := s.File.TSIG
	goClient, err := client.New(client.Config{Servers: listAddresses(s.Processes()), Key: client.Key{Name: key.Name, Secret: key.Secret}})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = goClient.Close() })
	httpAddresses := map[string]string{}
	for _, process := range s.Processes() {
		httpAddresses[process.DNS] = process.HTTP
	}
	loadOptions := history.Options{
		Addresses: listAddresses(s.Processes()), Key: key, Zone: loadZone, WildcardZone: wildcardZone,
		Networks: options.networks, HTTPAddresses: httpAddresses, APIToken: s.File.APIToken, Client: goClient,
		Seed: seed, LookupRate: 600, UpdateRate: max(options.updateRate, 150),
	}
	if options.prepare != nil {
		options.prepare(s, &loadOptions)
	}
	s.recorder = history.NewRecorder(loadOptions)
	s.resumeLoad()
}

func (s *scenario) resumeLoad() {
	s.stopLoad = s.startBackground(1, func(ctx context.Context, _ int) { s.recorder.Run(ctx) })
}

// startBackground calls work repeatedly on workerCount goroutines, until stop is called.
func (s *scenario) startBackground(workerCount int, work func(ctx context.Context, workerIndex int)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				work(ctx, workerIndex)
			}
		})
	}
	stop = func() { cancel(); workers.Wait() }
	s.t.Cleanup(stop)
	return stop
}

func (s *scenario) checkHistory() {
	s.stopLoad()
	for _, check := range s.finalChecks {
		if err := check(); err != nil {
			s.t.Error(err)
		}
	}
	operations := s.recorder.ListOperations()
	s.t.Logf("%s: %d faults, %s", s.t.Name(), s.faultCount, history.Summarize(operations))
	if err := history.Check(operations); err != nil {
		s.t.Error(err)
	}
	if !s.t.Failed() {
		return
	}
	directory, err := os.MkdirTemp("", "stripedns-fault-")
	if err != nil {
		s.t.Fatal(err)
	}
	for i, process := range s.Processes() {
		content, _ := os.ReadFile(process.Log)
		_ = os.WriteFile(fmt.Sprintf("%s/process%d.log", directory, i+1), content, 0o600)
	}
	err = errors.Join(
		history.Save(directory+"/history.jsonl", operations),
		os.WriteFile(directory+"/events.log", []byte(strings.Join(s.events, "\n")+"\n"), 0o600),
	)
	s.t.Logf("the history, the faults and the logs are in %s (error: %v)", directory, err)
}

// scaleRounds returns roundCount, or a multiple of it in a long run.
func (s *scenario) scaleRounds(roundCount int) int {
	if s.isLongRun {
		return longRunFactor * roundCount
	}
	return roundCount
}

func listAddresses(processes []*harness.Process) []string {
	addresses := make([]string, len(processes))
	for i, process := range processes {
		addresses[i] = process.DNS
	}
	return addresses
}

// listLive returns the processes that are neither killed nor paused.
func (s *scenario) listLive() []*harness.Process {
	return slices.DeleteFunc(s.Processes(), func(process *harness.Process) bool { return !s.isLive(process) })
}

// listOperationsSince returns the completed operations that were called after start.
func (s *scenario) listOperationsSince(start time.Duration) []history.Operation {
	var operations []history.Operation
	for _, operation := range slices.Backward(s.recorder.ListOperations()) {
		if operation.Return < start-time.Second {
			break
		}
		if operation.Call > start {
			operations = append(operations, operation)
		}
	}
	return operations
}

// waitForUpdates waits until progressUpdateCount updates that start from now on are acknowledged.
func (s *scenario) waitForUpdates() {
	s.t.Helper()
	s.waitForAcknowledgements(func(history.Operation) bool { return true })
}

// waitForAcknowledgements is waitForUpdates for the updates that isCounted accepts.
func (s *scenario) waitForAcknowledgements(isCounted func(history.Operation) bool) {
	s.t.Helper()
	start := s.recorder.GetElapsed()
	harness.WaitUntil(s.t, "updates are acknowledged", func() error {
		acknowledged := slices.DeleteFunc(s.listOperationsSince(start), func(operation history.Operation) bool {
			return operation.IsRead() || operation.Outcome != history.Succeeded || !isCounted(operation)
		})
		if len(acknowledged) < progressUpdateCount {
			return fmt.Errorf("%d acknowledgements, expected %d", len(acknowledged), progressUpdateCount)
		}
		return nil
	})
}

// readAll requires an answer for every name from the live processes.
func (s *scenario) readAll() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), rereadTimeout)
	defer cancel()
	if err := s.recorder.ReadAll(ctx, listAddresses(s.listLive())); err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) sumMetric(processes []*harness.Process, name string) (sum float64) {
	s.t.Helper()
	for _, process := range processes {
		sum += process.ReadMetric(name)
	}
	return sum
}

// sleepUpTo waits for a seeded random duration below limit.
func (s *scenario) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

// chooseDomains returns the servers of count random failure domains.
func (s *scenario) chooseDomains(count int) []*harness.Process {
	return s.Domains(s.random.Perm(domainCount)[:count]...)
}

func (s *scenario) waitForMetric(process *harness.Process, name string, isExpected func(float64) bool) {
	s.t.Helper()
	harness.WaitUntil(s.t, name+" of "+process.DNS+" has the expected value", func() error {
		value, err := process.TryReadMetric(name)
		if err == nil && !isExpected(value) {
			return fmt.Errorf("value is %v", value)
		}
		return err
	})
}

//go:build promises

package fault_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// campaign is one scenario of benchmarks/promises.sh. Each has every load, and they differ in the cluster and the faults.
type campaign struct {
	name string
	// roundTrips holds the distance of each cell from the core.
	roundTrips []time.Duration
	// coreRoundTrips puts the first servers of the core at sites of their own.
	coreRoundTrips []time.Duration
	cluster        scenarioOptions
	// denial is the kind of chain of loadZone, or empty for an unsigned zone.
	denial string
	// hasWrongClocks gives every process a wrong rate and time of day, and two failure domains any clock.
	hasWrongClocks bool
	// faults run in a random order, each at least once.
	faults []fault
	// evidence lists the events without which the campaign is inconclusive.
	evidence []event
	// measuresLatency runs the campaign alone, for a third of the duration.
	measuresLatency bool
}

// fault returns at the end of its outage. The caller restores the cluster.
type fault func(*promiseRun)

func listRoundTrips(milliseconds ...time.Duration) (roundTrips []time.Duration) {
	for _, value := range milliseconds {
		roundTrips = append(roundTrips, value*time.Millisecond)
	}
	return roundTrips
}

var campaigns = []campaign{
	{
		name: "sites", roundTrips: listRoundTrips(20, 150, 300), denial: "nsec3-opt-out", evidence: []event{revocation, cellReplacement},
		faults: []fault{cutOffCell, cutOffCellOneWay, resumeCellWhileCutOff, cutOffCore, partitionDomains, replaceCellDuringFaults, cutOffWitnesses},
	},
	{
		name: "power", roundTrips: listRoundTrips(2, 40), evidence: []event{lostWrites},
		faults: []fault{cutPowerOfAll, cutPowerOfCore, cutPowerOfCell, cutPowerDuringRecovery, cutPowerOfLastQuorum, cutPowerDuringImport, loseTwoDisks, failRandomProcesses},
	},
	{
		name: "clocks", roundTrips: listRoundTrips(10, 80), cluster: scenarioOptions{trustsCells: true}, denial: "nsec3", hasWrongClocks: true,
		evidence: []event{revocation, wrongDate},
		faults:   []fault{cutOffCell, cutOffCellFromCore, suspendCell, cutOffCore, failRandomProcesses, partitionDomains, rebuildZoneDuringFaults},
	},
	{
		name: "one-cell", roundTrips: listRoundTrips(30), hasWrongClocks: true, evidence: []event{revocation, wrongDate},
		faults: []fault{cutOffCell, cutOffCellOneWay, suspendCell, restartCoreDuringRevocation, failThreeDomains, cutPowerOfCore, failRandomProcesses},
	},
	{
		name: "mixed", roundTrips: listRoundTrips(20, 120), denial: "nsec", hasWrongClocks: true, evidence: []event{lostWrites, cellReplacement},
		faults: []fault{cutPowerOfAll, cutPowerOfLastQuorum, restartCoreDuringRevocation, failThreeDomains, partitionDomains, replaceCellDuringFaults},
	},
	{
		name: "spreading", roundTrips: listRoundTrips(20), cluster: scenarioOptions{nodeCount: 10, cellSize: 10},
		faults: []fault{failHalfOfEachDomain, cutPowerOfAll, cutPowerDuringDrain, cutPowerDuringImport, cutOffCell},
	},
	{
		name: "wide-core", roundTrips: listRoundTrips(60), coreRoundTrips: listRoundTrips(10, 40, 70, 100), hasWrongClocks: true, evidence: []event{lostWrites},
		faults: []fault{cutPowerOfCore, cutPowerOfLastQuorum, cutPowerDuringImport, cutOffCell, partitionDomains, failRandomProcesses, rebuildZoneDuringFaults},
	},
	{
		name: "no-leases", roundTrips: listRoundTrips(5), cluster: scenarioOptions{hasNoLeases: true}, denial: "nsec3", evidence: []event{lostWrites},
		faults: []fault{stopClocksOfCutOffCell, cutPowerOfCell, cutPowerOfCore, cutPowerDuringRecovery, failRandomProcesses, rebuildZoneDuringFaults},
	},
	{
		name: "latency", roundTrips: listRoundTrips(2, 20), measuresLatency: true,
		faults: []fault{measureKill, measurePause, measureCutOff, measureFlood},
	},
}

// promiseRun is a campaign in progress.
type promiseRun struct {
	*scenario
	campaign
	outputDirectory string
	report          campaignReport
	machines        map[*harness.Process]*testMachine
	cellNames       []string
	// frontEnds lists every process in the order of Processes. A replaced cell keeps its elements and its addresses.
	frontEnds []*harness.Process
	// validate is nil for an unsigned zone.
	validate func(*dns.Msg) error
	// probes holds the operations of the loads in promises_load_test.go. Their values overlap those of the recorder.
	probes *history.Recorder
	// outages are on the clock of the recorder, and attacks on that of probes.
	outages, attacks []period
}

// period is a time during which the processes at excludedAddresses were out of service.
type period struct {
	start, end        time.Duration
	excludedAddresses []string
}

// TestRunCampaign is the child process of TestCheckPromises, in new network and mount namespaces.
func TestRunCampaign(t *testing.T) {
	if *campaignFlag == "" {
		t.Skip("TestCheckPromises runs this test")
	}
	selected := campaigns[slices.IndexFunc(campaigns, func(c campaign) bool { return c.name == *campaignFlag })]
	if index := slices.IndexFunc(plantedViolations, func(p plantedViolation) bool { return p.name == *plantedFlag }); index >= 0 {
		selected = plantedViolations[index].applyTo(selected)
	}
	harness.RunProgram(t, "", "ip", "link", "set", "lo", "up", "mtu", "1500")
	require.NoError(t, unix.Mount("tmpfs", os.TempDir(), "tmpfs", 0, ""))
	run := &promiseRun{campaign: selected, outputDirectory: *outputFlag, report: newCampaignReport(), machines: map[*harness.Process]*testMachine{}}
	options := selected.cluster
	options.cellCount, options.isExclusive, options.prepare = len(selected.roundTrips), true, run.prepareCluster
	runScenario(t, options, func(*scenario) { run.runUnderLoad() })
}

func (r *promiseRun) prepareCluster(s *scenario, options *history.Options) {
	r.scenario, r.frontEnds = s, s.Processes()
	s.random = rand.New(rand.NewPCG(options.Seed, uint64(crc32.ChecksumIEEE([]byte(r.name)))))
	r.probes = history.NewRecorder(history.Options{Validate: func(*dns.Msg) error { return nil }})
	s.recorder = r.probes // The events of the set-up need a clock.
	if r.denial == "" {
		changeEverything(s, options)
		options.UpdateRate = 2 * combinedUpdateRate
	} else {
		signAndChangeEverything(r.denial)(s, options)
	}
	r.validate, options.LookupRate = options.Validate, 400
	s.ImportZone(formatStaticZone())
	for _, cell := range s.File.Cells {
		r.cellNames = append(r.cellNames, cell.Name)
	}
	harness.KillAll(r.frontEnds...)
	for _, process := range r.frontEnds {
		r.installMachine(process)
	}
	s.trackFlows()
	s.separateSites(slices.Concat([]time.Duration{0}, r.roundTrips, r.coreRoundTrips), func(process *harness.Process) int {
		if index := slices.Index(s.Nodes, process); index >= 0 && index < len(r.coreRoundTrips) {
			return 1 + len(s.Cells) + index
		}
		return s.getSite(process)
	})
}

func (r *promiseRun) runUnderLoad() {
	var verifyZone func([]dns.RR) error
	if r.validate != nil {
		verifyZone = history.VerifyZone
	}
	transferClients := history.NewTransferClientPair(r.recorder, listAddresses(slices.Concat(r.Nodes, r.Gateways)), verifyZone)
	contention := history.NewContention(r.recorder)
	stops := []func(){
		r.startBackground(1, func(ctx context.Context, _ int) { transferClients.Run(ctx, 500*time.Millisecond, 3*time.Second) }),
		r.startBackground(1, func(ctx context.Context, _ int) { contention.Run(ctx, contendedUpdateRate/12) }),
		r.startCounters(), r.startStaticLookups(), r.startZoneCommands(),
	}
	stopAll := func() {
		for _, stop := range stops {
			stop()
		}
	}
	readShared := func() error {
		ctx, cancel := context.WithTimeout(context.Background(), rereadTimeout)
		defer cancel()
		return contention.ReadAll(ctx, listAddresses(r.listLive()))
	}
	r.finalChecks = append(r.finalChecks, func() error {
		stopAll()
		// Without these reads, the check would miss an update that applied after the last lookup.
		if err := readShared(); err != nil {
			r.t.Error(err)
			contention = nil
		}
		return r.checkRecord(transferClients, contention)
	})
	r.injectFaults()
	stopAll()
	r.stopLoad()
	harness.WaitUntil(r.t, "AXFR and IXFR reach one serial", transferClients.Converge)
	r.resumeLoad()
	for _, expected := range r.evidence {
		require.Positive(r.t, r.report.Events[expected], "events of the kind %q", expected)
	}
}

func (r *promiseRun) injectFaults() {
	duration := *durationFlag
	if r.measuresLatency {
		duration /= 3
	}
	var order []int
	for round, start := 0, time.Now(); round < len(r.faults) || time.Since(start) < duration; round++ {
		if len(order) == 0 {
			order = r.random.Perm(len(r.faults))
		}
		r.setWrongClocks()
		r.faults[order[0]](r)
		r.recoverCluster()
		order = order[1:]
	}
}

// recordFault counts a fault of kind, and logs it.
func (r *promiseRun) recordFault(kind string, processes ...*harness.Process) {
	r.report.Faults[kind]++
	r.logFault(kind, processes...)
}

func (r *promiseRun) getOutputPath(format string, arguments ...any) string {
	return filepath.Join(r.outputDirectory, fmt.Sprintf(format, arguments...))
}

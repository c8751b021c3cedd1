package fault_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/attack"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// sitesVariable is "leases" or "no-leases" to run TestMeasureDistantSites, which needs about 16 cores.
const sitesVariable = "STRIPEDNS_DISTANT_SITES"

// siteRoundTrips holds the distance of the core and of each cell from the core. Two cells are as far apart as the farther is from the core.
var siteRoundTrips = []time.Duration{0, 20 * time.Millisecond, 300 * time.Millisecond, 150 * time.Millisecond, 250 * time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond}

// getSite returns the number of the cell of process, or 0.
func (s *scenario) getSite(process *harness.Process) int {
	return 1 + slices.IndexFunc(s.Cells, func(cell []*harness.Process) bool { return slices.Contains(cell, process) })
}

// separateSites delays the packets between sites.
func (s *scenario) separateSites(roundTrips []time.Duration, getSite func(*harness.Process) int) *attack.Sites {
	var processes []attack.SiteProcess
	for index, process := range s.Processes() {
		processes = append(processes, attack.SiteProcess{Site: getSite(process), GroupID: baseGroupID + index, DNS: process.DNS, HTTP: process.HTTP, Peer: process.Peer})
	}
	sites, err := attack.StartSites(processes, roundTrips, 0)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, sites.Close()) })
	return sites
}

// measurePhase sends 20 updates a second to a gateway, and logs the longest gap between their acknowledgements and the lookups at the running servers of each site.
func (s *scenario) measurePhase(name string, duration time.Duration, inject func()) {
	var mutex sync.Mutex
	var updates sync.WaitGroup
	var latencies []time.Duration
	start := s.recorder.GetElapsed()
	acknowledgedAt := []time.Duration{start, start + duration}
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	updates.Go(inject)
	for ticker := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticker {
		sentAt := s.recorder.GetElapsed()
		updates.Go(func() {
			response, err := s.Gateways[0].TryUpdate(harness.NewReplacement(s.t, loadZone, fmt.Sprintf("probe%d.%s 60 A 192.0.2.1", sentAt, loadZone)))
			mutex.Lock()
			defer mutex.Unlock()
			if now := s.recorder.GetElapsed(); err == nil && response.Rcode == dns.RcodeSuccess && now < start+duration {
				acknowledgedAt, latencies = append(acknowledgedAt, now), append(latencies, now-sentAt)
			}
		})
	}
	updates.Wait()
	slices.Sort(acknowledgedAt)
	slices.Sort(latencies)
	var longestGap time.Duration
	for index := range len(acknowledgedAt) - 1 {
		longestGap = max(longestGap, acknowledgedAt[index+1]-acknowledgedAt[index])
	}
	line := fmt.Sprintf("RESULT %s: gap %.2f s, update p50 %v, failed lookups", name, longestGap.Seconds(), append(latencies, 0)[len(latencies)/2].Round(time.Millisecond))
	for _, cell := range s.Cells {
		cell = slices.DeleteFunc(slices.Clone(cell), func(server *harness.Process) bool { return s.paused[server] })
		lookupCount, failedCount := 0, 0
		for _, operation := range s.listOperationsSince(start) {
			if operation.Kind == history.Lookup && operation.Call < start+duration && slices.Contains(listAddresses(cell), operation.Address) {
				if lookupCount++; operation.Outcome != history.Succeeded {
					failedCount++
				}
			}
		}
		line += fmt.Sprintf(" %d/%d", failedCount, lookupCount)
	}
	s.t.Log(line)
}

func (s *scenario) logLapses(servers []*harness.Process) {
	if os.Getenv(sitesVariable) == "leases" {
		s.t.Logf("RESULT %v lapses at %d servers without a fault", s.sumMetric(servers, "stripedns_cell_lease_lapses_total"), len(servers))
	}
}

func TestMeasureDistantSites(t *testing.T) {
	options := scenarioOptions{cellCount: len(siteRoundTrips) - 1, isExclusive: true, hasNoLeases: os.Getenv(sitesVariable) == "no-leases"}
	if os.Getenv(sitesVariable) == "" {
		t.Skipf("this measurement runs only with %s", sitesVariable)
	}
	const nearSite, farSite, phaseDuration = 1, 2, 8 * time.Second
	harness.RunInNamespace(t, false, func() {
		runScenario(t, options, func(s *scenario) {
			s.trackFlows()
			sites := s.separateSites(siteRoundTrips, s.getSite)
			time.Sleep(4 * time.Second)
			s.measurePhase("no fault", phaseDuration/2, func() {})
			s.measurePhase("two domains paused", phaseDuration, func() { s.pause(s.Domains(0, 1)...) })
			s.logLapses(slices.DeleteFunc(s.ListCellServers(), func(server *harness.Process) bool { return s.paused[server] }))
			others := slices.DeleteFunc(slices.Concat(s.Cells[farSite:]...), func(server *harness.Process) bool { return s.paused[server] })
			s.restoreAll()
			s.WaitUntilHealthy()
			s.measurePhase("far site cut off", phaseDuration, func() { sites.Isolate(farSite) })
			sites.Isolate()
			healedAt := time.Now()
			s.WaitUntilHealthy()
			t.Logf("RESULT healthy after %.1f s", time.Since(healedAt).Seconds())
			s.measurePhase("near site paused", phaseDuration, func() { s.pause(s.Cells[nearSite-1]...) })
			sites.Isolate(nearSite)
			s.measurePhase("resumed, cut off", phaseDuration/2, s.restoreAll)
			sites.Isolate()
			s.logLapses(others)
		})
	})
}

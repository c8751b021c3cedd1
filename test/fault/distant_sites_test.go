package fault_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// sitesRuleset gives each packet between processes its site plus 1 as DSCP, and passes it to the relay unless it is for a peer port of that site.
const sitesRuleset = `table ip sites {
	chain output {
		type filter hook output priority 1;
		meta mark %[1]d accept
		meta l4proto != { tcp, udp } accept
		th sport { %[2]s } accept
		%[3]s
	}
}
table netdev sites {
	chain ingress {
		type filter hook ingress device lo priority 1;
		%[5]s
		meta mark != %[1]d ip dscp 1-7 fwd to %[4]s
	}
}`

// separateSites delays the packets between sites. It holds those of the site in isolatedSite for an hour.
func (s *scenario) separateSites(isolatedSite *atomic.Int64) {
	// Processes share ephemeral ports, so the site of one is known only together with the peer port that it has sent to.
	type flow struct{ protocol, ephemeralPort, peerPort uint16 }
	peerSites, flowSites := map[uint16]int{}, map[flow]int{}
	var clientPorts, rules []string
	for index, process := range s.Processes() {
		site := 1 + slices.IndexFunc(s.Cells, func(cell []*harness.Process) bool { return slices.Contains(cell, process) })
		rules = append(rules, fmt.Sprintf("meta skgid %d ip dscp set %d accept", baseGroupID+index, site+1))
		clientPorts = append(clientPorts, fmt.Sprint(netip.MustParseAddrPort(process.DNS).Port()), fmt.Sprint(netip.MustParseAddrPort(process.HTTP).Port()))
		if peer, err := netip.ParseAddrPort(process.Peer); err == nil {
			peerSites[peer.Port()] = site
		}
	}
	var localRules []string
	for port, site := range peerSites {
		localRules = append(localRules, fmt.Sprintf("ip dscp %d th dport %d accept", site+1, port))
	}
	relay, err := attack.StartRelay(func(packet []byte) time.Duration {
		from, protocol, ports := int(packet[1]>>2)-1, uint16(packet[9]), packet[4*(packet[0]&0x0f):]
		source, destination := binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:])
		to, isKnown := peerSites[destination]
		if isKnown {
			flowSites[flow{protocol, source, destination}] = from
		} else {
			to, isKnown = flowSites[flow{protocol, destination, source}]
		}
		switch {
		case !isKnown || from == to:
			return 0
		case slices.Contains([]int{from, to}, int(isolatedSite.Load())):
			return time.Hour
		default:
			return max(siteRoundTrips[from], siteRoundTrips[to]) / 2
		}
	})
	require.NoError(s.t, err)
	s.t.Cleanup(relay.Stop)
	ruleset := fmt.Sprintf(sitesRuleset, attack.RelayedMark, strings.Join(clientPorts, ","), strings.Join(rules, "\n"), attack.RelayDevice, strings.Join(localRules, "\n"))
	harness.RunProgram(s.t, ruleset, "nft", "-f", "-")
	s.t.Cleanup(func() { harness.RunProgram(s.t, "delete table netdev sites", "nft", "-f", "-") })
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
	const noSite, nearSite, farSite, phaseDuration = -1, 1, 2, 8 * time.Second
	harness.RunInNamespace(t, false, func() {
		runScenario(t, options, func(s *scenario) {
			var isolatedSite atomic.Int64
			isolatedSite.Store(noSite)
			s.trackFlows()
			s.separateSites(&isolatedSite)
			time.Sleep(4 * time.Second)
			s.measurePhase("no fault", phaseDuration/2, func() {})
			s.measurePhase("two domains paused", phaseDuration, func() { s.pause(s.Domains(0, 1)...) })
			s.logLapses(slices.DeleteFunc(s.ListCellServers(), func(server *harness.Process) bool { return s.paused[server] }))
			others := slices.DeleteFunc(slices.Concat(s.Cells[farSite:]...), func(server *harness.Process) bool { return s.paused[server] })
			s.restoreAll()
			s.WaitUntilHealthy()
			s.measurePhase("far site cut off", phaseDuration, func() { isolatedSite.Store(farSite) })
			isolatedSite.Store(noSite)
			healedAt := time.Now()
			s.WaitUntilHealthy()
			t.Logf("RESULT healthy after %.1f s", time.Since(healedAt).Seconds())
			s.measurePhase("near site paused", phaseDuration, func() { s.pause(s.Cells[nearSite-1]...) })
			isolatedSite.Store(nearSite)
			s.measurePhase("resumed, cut off", phaseDuration/2, s.restoreAll)
			isolatedSite.Store(noSite)
			s.logLapses(others)
		})
	})
}

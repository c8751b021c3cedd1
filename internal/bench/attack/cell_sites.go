package attack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSiteCount is the number of DSCP values other than 0.
const maxSiteCount = 63

// cellSitesRuleset gives each packet between two processes its site plus 1 as DSCP. It passes the packet to the relay unless that is for
// a peer port of the same site, or is the reply to such a packet.
const cellSitesRuleset = `table ip sites {
	chain output {
		type filter hook output priority 1;
		meta mark %[1]d accept
		meta l4proto != { tcp, udp } accept
		th sport { %[2]s } accept
		%[3]s
	}
}
table netdev sites {
	set local { type inet_proto . inet_service . inet_service; flags dynamic; size 4000000; }
	chain ingress {
		type filter hook ingress device lo priority 1;
		meta mark %[1]d accept
		ip dscp 0 accept
		%[5]s
		th dport { %[6]s } delete @local { meta l4proto . th dport . th sport }
		meta l4proto . th sport . th dport @local accept
		ip dscp != 0 fwd to %[4]s
	}
}
`

// SiteProcess is a process at a site. Site 0 is the core.
type SiteProcess struct {
	Site int
	// GroupID is the group ID of the process, and of no other.
	GroupID int
	// Peer is empty for a gateway.
	DNS, HTTP, Peer string
}

// flow identifies the packets between an ephemeral port and a peer port. Processes share ephemeral ports.
type flow struct{ protocol, ephemeralPort, peerPort uint16 }

// Sites delays, drops and counts the packets between the core and the cells. Those of other processes, such as clients, pass at once.
type Sites struct {
	*Relay
	// roundTrips holds the distance of each site from the core. Two cells are as far apart as the farther is from the core.
	roundTrips  []time.Duration
	lossPercent float64
	// peerSites and flowSites belong to the goroutine of the relay.
	peerSites map[uint16]int
	flowSites map[flow]int
	// isolated has bit 1<<site for each site that is cut off.
	isolated atomic.Uint64
	traffic  []struct{ packetCount, byteCount atomic.Uint64 }
}

// StartSites separates the processes in the current network namespace. roundTrips is indexed by site. lossPercent applies in each direction.
func StartSites(processes []SiteProcess, roundTrips []time.Duration, lossPercent float64) (sites *Sites, err error) {
	s := &Sites{roundTrips: roundTrips, lossPercent: lossPercent, peerSites: map[uint16]int{}, flowSites: map[flow]int{}}
	s.traffic = make([]struct{ packetCount, byteCount atomic.Uint64 }, len(roundTrips))
	var clientPorts []int
	var markRules, localRules []string
	peerPorts := make([][]int, len(roundTrips))
	for _, process := range processes {
		markRules = append(markRules, fmt.Sprintf("meta skgid %d ip dscp set %d accept", process.GroupID, process.Site+1))
		clientPorts = append(clientPorts, int(netip.MustParseAddrPort(process.DNS).Port()), int(netip.MustParseAddrPort(process.HTTP).Port()))
		if process.Peer != "" {
			port := netip.MustParseAddrPort(process.Peer).Port()
			s.peerSites[port], peerPorts[process.Site] = process.Site, append(peerPorts[process.Site], int(port))
		}
	}
	for site, ports := range peerPorts {
		localRules = append(localRules, fmt.Sprintf("ip dscp %d th dport { %s } add @local { meta l4proto . th dport . th sport } accept", site+1, joinNumbers(ports)))
	}
	if s.Relay, err = StartRelay(s.getDelay); err != nil {
		return nil, err
	}
	ruleset := fmt.Sprintf(cellSitesRuleset, RelayedMark, joinNumbers(clientPorts), strings.Join(markRules, "\n"), RelayDevice,
		strings.Join(localRules, "\n"), joinNumbers(slices.Concat(peerPorts...)))
	if err := runProgram(ruleset, "nft", "--file", "-"); err != nil {
		s.Stop()
		return nil, err
	}
	return s, nil
}

// Close removes the rules and the relay.
func (s *Sites) Close() error {
	defer s.Stop()
	return runProgram("delete table netdev sites\ndelete table ip sites\n", "nft", "--file", "-")
}

// Isolate cuts off exactly the given sites from all others.
func (s *Sites) Isolate(sites ...int) {
	var mask uint64
	for _, site := range sites {
		mask |= 1 << site
	}
	s.isolated.Store(mask)
}

func (s *Sites) getDelay(packet []byte) time.Duration {
	from, protocol, ports := int(packet[1]>>2)-1, uint16(packet[9]), packet[4*(packet[0]&0x0f):]
	source, destination := binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:])
	to, isKnown := s.peerSites[destination]
	if isKnown {
		s.flowSites[flow{protocol, source, destination}] = from
	} else {
		to, isKnown = s.flowSites[flow{protocol, destination, source}]
	}
	if !isKnown || from == to || from >= len(s.roundTrips) {
		return 0
	}
	for _, site := range [...]int{from, to} {
		s.traffic[site].packetCount.Add(1)
		s.traffic[site].byteCount.Add(uint64(len(packet)))
	}
	if s.isolated.Load()&(1<<from|1<<to) != 0 || 100*rand.Float64() < s.lossPercent {
		return DropPacket
	}
	return max(s.roundTrips[from], s.roundTrips[to]) / 2
}

// getTraffic returns what each site has exchanged with the others since the result earlier, which may be nil.
func (s *Sites) getTraffic(earlier []report.SiteTraffic) []report.SiteTraffic {
	if s == nil {
		return nil
	}
	traffic := make([]report.SiteTraffic, len(s.traffic))
	copy(traffic, earlier)
	for site, before := range traffic {
		traffic[site] = report.SiteTraffic{
			PacketCount: s.traffic[site].packetCount.Load() - before.PacketCount, ByteCount: s.traffic[site].byteCount.Load() - before.ByteCount,
		}
	}
	return traffic
}

func (o *Options) validateCellSites() error {
	errs := []error{checkRange("site-loss", o.SiteLossPercent, 0, 100)}
	for _, roundTrip := range o.CellRoundTrips {
		errs = append(errs, checkRange("cell-round-trips", roundTrip, 0, 10*time.Second))
	}
	for _, cell := range o.TargetCells {
		errs = append(errs, checkRange("target-cells", cell, 1, o.Cluster.CellCount))
	}
	switch count := len(o.CellRoundTrips); {
	case count == 0 && (o.Kind == CutOff || o.Kind == PauseThenCutOff || o.SiteLossPercent > 0):
		errs = append(errs, fmt.Errorf("--site-loss and the attacks %s and %s need --cell-round-trips", CutOff, PauseThenCutOff))
	case count > 0 && (count != o.Cluster.CellCount || count >= maxSiteCount):
		errs = append(errs, fmt.Errorf("--cell-round-trips has %d values, expected one for each of --cells %d, and fewer than %d", count, o.Cluster.CellCount, maxSiteCount))
	case count > 0 && o.Kind == Delay:
		errs = append(errs, errors.New("--cell-round-trips excludes --attack delay"))
	}
	return errors.Join(errs...)
}

// getSite returns 0 for a server of the core, and otherwise the number of its cell.
func (o *Options) getSite(id kv.ServerID) int {
	if int(id) <= o.Cluster.NodeCount {
		return 0
	}
	return 1 + (int(id)-1-o.Cluster.NodeCount)*o.Cluster.CellCount/o.countCellServers()
}

// startCellSites returns nil without Options.CellRoundTrips.
func startCellSites(options *Options, file *config.Cluster) (*Sites, error) {
	if len(options.CellRoundTrips) == 0 {
		return nil, nil
	}
	var processes []SiteProcess
	for _, node := range file.AllNodes() {
		processes = append(processes, SiteProcess{Site: options.getSite(node.ID), GroupID: baseGroupID + int(node.ID), DNS: node.DNS, HTTP: node.HTTP, Peer: node.Peer})
	}
	return StartSites(processes, slices.Concat([]time.Duration{0}, options.CellRoundTrips), options.SiteLossPercent)
}

// cutOffAttack isolates every site that has a target.
type cutOffAttack struct {
	options *Options
	sites   *Sites
	pause   pauseAttack
}

func (a cutOffAttack) apply(ctx context.Context, targets []kv.ServerID) (err error) {
	isPaused := a.options.Kind == PauseThenCutOff
	if isPaused {
		err = a.pause.apply(ctx, targets)
		bench.SleepUntil(ctx, time.Now().Add(a.options.Duration/2))
	}
	var sites []int
	for _, id := range targets {
		sites = append(sites, a.options.getSite(id))
	}
	if a.sites.Isolate(sites...); isPaused {
		err = errors.Join(err, a.pause.release(ctx, targets))
	}
	return err
}

func (a cutOffAttack) release(context.Context, []kv.ServerID) error {
	a.sites.Isolate()
	return nil
}

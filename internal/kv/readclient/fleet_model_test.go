//go:build !race

package readclient

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// The model has one goroutine, so the race detector would only slow it down. Its network is that of virtual machines behind user-space tunnels: each server's link passes a limited
// number of datagrams a second, in both directions together, and has a long queue.
const (
	modelStep           = 250 * time.Microsecond
	modelOneWayDelay    = time.Millisecond
	modelLinkRate       = 36_000
	modelMaxLinkQueue   = 300 * time.Millisecond
	modelShardsPerGroup = 10
	modelNameCount      = 40_000_000
	modelProviderCount  = 1000
	// modelKeyCount bounds the stored values. The names beyond half of it share the other half, and so remain too rare to share reads.
	modelKeyCount = 1 << 14
	// These sizes are in bytes. Every name counts as existing.
	modelPayloadLimit   = 1400
	modelPlainSize      = 60
	modelDelegationSize = 150
	modelPageSize       = 600
	// modelPageZone is the first byte of a page's key.
	modelPageZone = 1
)

// modelSites holds the round trips between five sites, in milliseconds.
var modelSites = [kv.GroupSize][kv.GroupSize]int{
	{0, 40, 70, 25, 60}, {40, 0, 40, 25, 40}, {70, 40, 0, 50, 25}, {25, 25, 50, 0, 45}, {60, 40, 25, 45, 0},
}

// modelLookup is one query. The read of its name has the token 2 * index, and its other reads 2 * index + 1.
type modelLookup struct {
	arrivedAt    quorumread.MonotonicTime
	pendingCount int
	// needsSibling says that the read of the sibling glue has yet to start.
	needsSibling, hasFailed bool
}

// modelFleet runs the read loops of many servers in virtual time, with one group per server.
type modelFleet struct {
	random         *rand.Rand
	now            quorumread.MonotonicTime
	lacksCombiners bool
	payloadLimit   int
	grid           *quorumread.Grid
	servers        []*modelServer
	groups         []kv.Group
	// tables holds the fragments of all servers of each domain.
	tables [kv.GroupSize]*ramtable.Tables
	// isCell makes the groups those of a cell, whose core is down.
	isCell bool
	// inFlight is a ring that is indexed by the step in which a datagram reaches the link of its destination.
	inFlight [4096][]*modelDatagram
	free     []*modelDatagram
	// lookupRate is the total per second over the servers that are up, and drawName chooses each lookup's name.
	lookupRate int
	drawName   func(random *rand.Rand) int
	latencies  []time.Duration
	lookups    []modelLookup
	// isRegistry adds the page of a proof to nine lookups in ten, and sibling glue to a fifth.
	isRegistry bool
	// pageHitShare is the share of those pages that are cached. hasLocalPages puts the others into the shard of the name.
	pageHitShare  float64
	hasLocalPages bool
	// knownHintCount is the number of popular names whose sibling is read without a hint from the relay.
	knownHintCount int
	// sites is added to the round trips between domains.
	sites [kv.GroupSize][kv.GroupSize]int
	// cutDomainCount domains, from domain 0, exchange no datagram with the servers of the others.
	cutDomainCount kv.Slot
	// A server stalls for meanStall on average, about once in 20 times that. lossRate is the share of datagrams that are lost.
	meanStall time.Duration
	lossRate  float64
	// coreShare, unless 0, is the part of a core that each server has.
	coreShare float64
}

func newModelFleet(serverCount int) *modelFleet { return newModel(serverCount, false) }

func newModel(serverCount int, isCell bool) *modelFleet {
	f := &modelFleet{random: rand.New(rand.NewPCG(1, 2)), now: quorumread.MonotonicTime(time.Second),
		groups: make([]kv.Group, serverCount/kv.GroupSize), payloadLimit: modelPayloadLimit, isCell: isCell}
	for slot := range f.tables {
		f.tables[slot] = ramtable.NewTables()
		for shard := range kv.ShardID(len(f.groups) * modelShardsPerGroup) {
			f.createTable(f.tables[slot], shard+1)
		}
	}
	for index := range serverCount {
		s := f.addProcess(kv.Slot(index/len(f.groups)), false)
		f.groups[index%len(f.groups)].Servers[s.domain] = s.id
	}
	f.grid = quorumread.NewGrid(f.groups)
	return f
}

func (f *modelFleet) createTable(tables *ramtable.Tables, shard kv.ShardID) {
	create := tables.Create
	if f.isCell {
		create = tables.CreateInCell
	}
	table := create(shard)
	table.Lock()
	defer table.Unlock()
	if table.SetView(kv.View{AsOf: 1}, true); f.isCell {
		table.SetCellView(kv.Position{Term: 1, Index: 1}, []kv.Generation{1}, true)
	}
}

// addGateway adds the one gateway, in domain 0. It then receives all lookups.
func (f *modelFleet) addGateway() { f.addProcess(0, true) }

func (f *modelFleet) isConnected(from, to *modelServer) bool {
	return from.isGateway || to.isGateway || (from.domain < f.cutDomainCount) == (to.domain < f.cutDomainCount)
}

func (f *modelFleet) hasSibling(key kv.Key) bool { return f.isRegistry && key[8]%5 == 0 }

// makeZipfDraw approximates a Zipf distribution of ranks by inverting the integral of its density.
func makeZipfDraw() func(*rand.Rand) int {
	const exponent, lowest = 1.001, 0.56
	power := 1 - exponent
	low, high := math.Pow(lowest, power), math.Pow(modelNameCount, power)
	return func(random *rand.Rand) int {
		return int(math.Pow(low+random.Float64()*(high-low), 1/power) + 1 - lowest)
	}
}

func makeModelKey(name int) (key kv.Key) {
	if kind, rank := name/modelNameCount, name%modelNameCount; rank >= modelKeyCount {
		name = kind*modelNameCount + modelKeyCount/2 + rank%(modelKeyCount/2)
	}
	hash := rand.NewPCG(uint64(name), 0)
	binary.BigEndian.PutUint64(key[:], 1<<32|hash.Uint64()>>32)
	binary.BigEndian.PutUint64(key[8:], hash.Uint64())
	return key
}

func (f *modelFleet) Route(key kv.Key) (kv.ShardID, kv.Group, bool) {
	shard := key.Shard(len(f.groups) * modelShardsPerGroup)
	if f.isCell {
		return shard, kv.Group{Servers: [kv.GroupSize]kv.ServerID{1001, 1002, 1003, 1004, 1005}}, true
	}
	return shard, f.groups[int(shard)%len(f.groups)], true
}

func (f *modelFleet) RouteInCell(key kv.Key) (kv.Group, bool) {
	shard, _, _ := f.Route(key)
	return kv.Group{Epoch: 1, Servers: f.groups[int(shard)%len(f.groups)].Servers}, f.isCell
}

// GetAddress uses the ID of a server as its port.
func (f *modelFleet) GetAddress(server kv.ServerID) (netip.AddrPort, bool) {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(server)), int(server) <= len(f.servers)
}

func (*modelFleet) GetDomain(kv.ServerID) (kv.Slot, bool) { return 0, false }

func (f *modelFleet) GetServerCount() int { return kv.GroupSize * len(f.groups) }

func (f *modelFleet) GetCellSize() int {
	if f.isCell {
		return f.GetServerCount()
	}
	return 0
}

func (f *modelFleet) GetCellServerCount() int { return f.GetCellSize() }

func (f *modelFleet) GetGrid() *quorumread.Grid {
	if f.lacksCombiners {
		return nil
	}
	return f.grid
}

func (*modelFleet) RouteInNeighbor(kv.Key, int) (kv.Group, bool) { return kv.Group{}, false }

func (f *modelFleet) ReportStaleRoute(kv.ShardID, kv.ServerID, kv.Epoch) {}

func (f *modelFleet) getInFlight(at quorumread.MonotonicTime) *[]*modelDatagram {
	return &f.inFlight[int(time.Duration(at)/modelStep)%len(f.inFlight)]
}

// modelResult describes one period. Rates are datagrams a second that were sent to one server that is up.
type modelResult struct {
	failedShare          float64
	p50, p99, p999       time.Duration
	datagramsPerLookup   float64
	meanRate, maxRate    int
	directReadsPerLookup float64
}

const failedLatency = time.Hour

func (f *modelFleet) sumCounter(counter quorumread.Counter) (sum uint64) {
	for _, s := range f.servers {
		sum += s.loop.reader.GetCounters()[counter]
	}
	return sum
}

func (f *modelFleet) listUp() []*modelServer {
	return slices.DeleteFunc(slices.Clone(f.servers), func(s *modelServer) bool { return s.isDown })
}

// advance appends the lookups that end within duration to latencies.
func (f *modelFleet) advance(duration time.Duration) {
	up := f.listUp()
	meanGap, hasGateway := float64(time.Second)*float64(len(up))/float64(f.lookupRate), up[len(up)-1].isGateway
	if hasGateway {
		meanGap /= float64(len(up))
	}
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(modelStep) {
		arrivals := f.getInFlight(f.now)
		for _, d := range *arrivals {
			if d.to.receivedCount++; !d.to.isDown && d.to.useLink() {
				d.readyAt, d.to.inbox = d.to.linkFreeAt, append(d.to.inbox, d)
			}
		}
		*arrivals = (*arrivals)[:0]
		for _, s := range up {
			if s.meanLookupGap = meanGap; hasGateway && !s.isGateway || s.pausedPercent != 0 {
				s.nextLookupAt = end
			}
			s.runStep()
		}
	}
}

// runFor returns the result of the lookups that ended within duration.
func (f *modelFleet) runFor(duration time.Duration) (result modelResult) {
	up, fallbackCount := f.listUp(), f.sumCounter(quorumread.CountRelayFallbacks)
	f.latencies = f.latencies[:0]
	f.advance(duration)
	for _, s := range up {
		rate := s.receivedCount * int(time.Second) / int(duration)
		result.meanRate, result.maxRate, s.receivedCount = result.meanRate+rate/len(up), max(result.maxRate, rate), 0
	}
	slices.Sort(f.latencies)
	count := len(f.latencies)
	successCount, _ := slices.BinarySearch(f.latencies, failedLatency)
	result.p50, result.p99, result.failedShare = f.latencies[count/2], f.latencies[count*99/100], float64(count-successCount)/float64(count)
	result.p999 = f.latencies[count*999/1000]
	result.datagramsPerLookup = float64(result.meanRate*len(up)) / float64(f.lookupRate)
	result.directReadsPerLookup = float64(f.sumCounter(quorumread.CountRelayFallbacks)-fallbackCount) / float64(count)
	return result
}

// getValueSize returns the size that the value of key would have in a real zone.
func (f *modelFleet) getValueSize(key kv.Key) int {
	switch {
	case !f.isRegistry:
		return modelPlainSize
	case key[0] == modelPageZone:
		return modelPageSize
	}
	return modelDelegationSize
}

// storeValue gives the members the fragments of key, unless they have them.
func (f *modelFleet) storeValue(key kv.Key) {
	shard, _, _ := f.Route(key)
	if f.tables[0].Get(shard).Get(key).HasValue() {
		return
	}
	value := make([]byte, f.getValueSize(key))
	if f.hasSibling(key) {
		value[0], value[1] = byte(kv.TagHinted), 1
	}
	sealed := erasure.Seal(key, 1, value)
	for slot, tables := range f.tables {
		table := tables.Get(shard)
		table.Lock()
		table.Put(key, kv.Record{Kind: kv.Fragment, Version: 1, Data: erasure.AppendFragment(nil, sealed, key.FragmentIndex(kv.Slot(slot)))})
		table.Unlock()
	}
}

//go:build !race

package readclient

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

const (
	// The top name of a Zipf load of 2 M lookups/s has hotNameRate. The tests leave out the other names, which
	// would take most of their time; BenchmarkFleetModel has them all.
	hotNameRate = 110_000
	// maxModelRate is a third of what a link passes, since each request also has a response.
	maxModelRate = modelLinkRate / 3
)

func newHotFleet(lacksCombiners bool) *modelFleet {
	f := newModelFleet(600)
	f.lacksCombiners = lacksCombiners
	f.lookupRate, f.drawName = hotNameRate*3/2, func(random *rand.Rand) int { return 1 + random.IntN(3)/2 }
	f.runFor(500 * time.Millisecond)
	return f
}

func (f *modelFleet) stopTwoDomains() {
	for _, s := range f.servers {
		s.isDown = s.domain >= kv.Quorum
	}
}

func (f *modelFleet) setLinkRate(linkRate int) {
	for _, s := range f.servers {
		s.linkRate = linkRate
	}
}

func (f *modelFleet) setGroupLinkRate(name, linkRate int) {
	_, group, _ := f.Route(makeModelKey(name))
	for _, server := range group.Servers {
		f.servers[server-1].linkRate = linkRate
	}
}

func requireBoundedLoad(t *testing.T, result modelResult, maxP99 time.Duration) {
	t.Helper()
	require.Zero(t, result.failedShare, "%+v", result)
	require.Less(t, result.maxRate, maxModelRate, "%+v", result)
	require.Less(t, result.p99, maxP99, "%+v", result)
}

// This shows that the model reproduces the failure of a real fleet.
func TestHotNamesSaturateTheirGroupsWithoutCombiners(t *testing.T) {
	t.Parallel()
	require.Greater(t, newHotFleet(true).runFor(100*time.Millisecond).maxRate, modelLinkRate)
}

func TestHotNamesHaveBoundedLoadWithTwoDomainsDown(t *testing.T) {
	t.Parallel()
	f := newHotFleet(false)
	requireBoundedLoad(t, f.runFor(300*time.Millisecond), 25*time.Millisecond)
	f.stopTwoDomains()
	requireBoundedLoad(t, f.runFor(300*time.Millisecond), 50*time.Millisecond)
	requireBoundedLoad(t, f.runFor(300*time.Millisecond), 25*time.Millisecond)
}

func TestHotNamesHaveBoundedLoadWithoutConfiguredDomains(t *testing.T) {
	t.Parallel()
	f := newModelFleet(600)
	for _, s := range f.servers {
		s.loop.client.options.Domain = nil
	}
	f.lookupRate, f.drawName = hotNameRate/10, makeZipfDraw()
	f.runFor(500 * time.Millisecond)
	f.lookupRate, f.drawName = hotNameRate*3/2, func(random *rand.Rand) int { return 1 + random.IntN(3)/2 }
	f.runFor(time.Second)
	requireBoundedLoad(t, f.runFor(300*time.Millisecond), 25*time.Millisecond)
	f.stopTwoDomains()
	requireBoundedLoad(t, f.runFor(600*time.Millisecond), 200*time.Millisecond)
}

func TestGatewayWithoutDomainUsesOnlyCombinersAtItsSite(t *testing.T) {
	t.Parallel()
	f := newModelFleet(20)
	f.addGateway()
	gateway := f.servers[len(f.servers)-1]
	gateway.loop.client.options.Domain, f.sites = nil, modelSites
	f.lookupRate, f.drawName = 10_000, func(*rand.Rand) int { return 1 }
	f.runFor(2 * time.Second)
	requireBoundedLoad(t, f.runFor(time.Second), 55*time.Millisecond)
	require.NotZero(t, gateway.loop.reader.GetCounters()[quorumread.CountCombined])

	for _, s := range f.servers {
		s.isDown = s.domain == gateway.domain && !s.isGateway
	}
	requireBoundedLoad(t, f.runFor(time.Second), 200*time.Millisecond)
	combinedCount := gateway.loop.reader.GetCounters()[quorumread.CountCombined]
	requireBoundedLoad(t, f.runFor(time.Second), 80*time.Millisecond)
	require.Equal(t, combinedCount, gateway.loop.reader.GetCounters()[quorumread.CountCombined])
}

func TestSaturatedGroupGetsNoMoreLoadAndRecovers(t *testing.T) {
	t.Parallel()
	f := newHotFleet(false)
	f.setGroupLinkRate(1, modelLinkRate/50)
	require.Less(t, f.runFor(1200*time.Millisecond).maxRate, maxModelRate)
	f.setGroupLinkRate(1, modelLinkRate)
	require.Less(t, f.runFor(1500*time.Millisecond).maxRate, maxModelRate)
	requireBoundedLoad(t, f.runFor(200*time.Millisecond), 25*time.Millisecond)
}

func TestSaturatedLinksDelayLookupsAndFailNone(t *testing.T) {
	t.Parallel()
	f := newModelFleet(50)
	f.lookupRate, f.drawName, f.isRegistry = 3000*len(f.servers), makeZipfDraw(), true
	f.payloadLimit = math.MaxInt32 // Full datagrams of a normal size would need all that the links pass.
	f.runFor(500 * time.Millisecond)
	demand := 2 * f.runFor(200*time.Millisecond).meanRate
	f.setLinkRate(demand * 2 / 3)
	require.Zero(t, f.runFor(time.Second).failedShare, "failed share while the queues build up")
	f.stopTwoDomains()
	requireBoundedLoad(t, f.runFor(1500*time.Millisecond), 200*time.Millisecond)
	f.setLinkRate(modelLinkRate)
	f.runFor(time.Second)
	requireBoundedLoad(t, f.runFor(200*time.Millisecond), 20*time.Millisecond)
}

// Without the grid, a lookup takes 3.2 datagrams, and the busiest links saturate.
func TestGridSavesDatagramsInAVeryLargeFleet(t *testing.T) {
	t.Parallel()
	f := newModelFleet(245)
	f.lookupRate, f.drawName, f.isRegistry = 3000*len(f.servers), makeZipfDraw(), true
	f.stopTwoDomains()
	f.setLinkRate(10 * modelLinkRate)
	f.runFor(150 * time.Millisecond)
	f.setLinkRate(modelLinkRate)
	requireBoundedLoad(t, f.runFor(100*time.Millisecond), 50*time.Millisecond)
}

func TestStallOfAllLinksCausesFewRetries(t *testing.T) {
	t.Parallel()
	f := newModelFleet(50)
	f.lookupRate, f.drawName, f.isRegistry = 3000*len(f.servers), makeZipfDraw(), true
	f.stopTwoDomains()
	f.runFor(500 * time.Millisecond)
	const stall = 100 * time.Millisecond
	for _, s := range f.servers {
		s.linkFreeAt = f.now.Add(stall)
	}
	countRetries := func() uint64 {
		return f.sumCounter(quorumread.CountRelayHedges) + f.sumCounter(quorumread.CountCombinerHedges) +
			f.sumCounter(quorumread.CountRelayFallbacks) + f.sumCounter(quorumread.CountCutOffNotices)
	}
	retryCount, lookupCount := countRetries(), len(f.lookups)
	f.runFor(stall)
	require.Less(t, int(countRetries()-retryCount), (len(f.lookups)-lookupCount)/20)
	require.Zero(t, f.runFor(time.Second).failedShare)
}

func TestGatewayAvoidsCutOffRelaysAndCombiners(t *testing.T) {
	t.Parallel()
	for _, nameCount := range []int{1, modelNameCount} {
		for _, cutDomainCount := range []kv.Slot{1, 2} {
			f := newModelFleet(20)
			f.addGateway()
			f.lookupRate, f.drawName = 10_000, func(random *rand.Rand) int { return random.IntN(nameCount) }
			f.runFor(time.Second)
			f.cutDomainCount = cutDomainCount
			requireBoundedLoad(t, f.runFor(time.Second), 200*time.Millisecond)
			requireBoundedLoad(t, f.runFor(2*time.Second), 20*time.Millisecond)
		}
	}
}

// A busy relay holds its retries while no server answers it, which is also true when it is cut off.
func TestGatewayAvoidsBusyCutOffRelays(t *testing.T) {
	t.Parallel()
	f := newModelFleet(20)
	f.addGateway()
	f.lookupRate, f.drawName = 40_000, func(random *rand.Rand) int { return random.IntN(modelNameCount) }
	f.setLinkRate(10 * modelLinkRate)
	f.runFor(time.Second)
	require.NotZero(t, f.servers[0].loop.tick)
	f.cutDomainCount = 1
	result := f.runFor(time.Second)
	require.Zero(t, result.failedShare)
	require.Less(t, result.p999, 200*time.Millisecond)
}

// Members are 40 ms away at most while all sites work, and 70 ms without the last two. The model's own hops add up to 15 ms.
func TestRegistryLookupTakesOneRoundTripWhenTwoSitesFail(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{5, 30} {
		f := newModelFleet(serverCount)
		f.lookupRate, f.drawName, f.isRegistry = 3000*serverCount, makeZipfDraw(), true
		// The fleet must notice a distance that it did not have at its start.
		f.runFor(200 * time.Millisecond)
		f.sites = modelSites
		f.runFor(2500 * time.Millisecond)
		requireBoundedLoad(t, f.runFor(500*time.Millisecond), 55*time.Millisecond)
		f.stopTwoDomains()
		requireBoundedLoad(t, f.runFor(time.Second), 90*time.Millisecond)
	}
}

// BenchmarkFleetModelAcrossSites reports virtual time, for 120 servers that stall now and then, with 400,000 registry lookups/s.
func BenchmarkFleetModelAcrossSites(b *testing.B) {
	for b.Loop() {
		for _, lossRate := range []float64{0, 0.003} {
			f := newModelFleet(120)
			f.lookupRate, f.drawName, f.isRegistry = 400_000, makeZipfDraw(), true
			f.sites, f.meanStall, f.lossRate = modelSites, 6*time.Millisecond, lossRate
			f.runFor(2 * time.Second)
			b.Logf("loss rate %v, healthy: %+v", lossRate, f.runFor(2*time.Second))
			f.stopTwoDomains()
			b.Logf("two sites fail: %+v", f.runFor(time.Second))
			b.Logf("two sites down: %+v", f.runFor(2*time.Second))
		}
	}
}

// BenchmarkFleetModel reports virtual time, for 600 servers with 2 M Zipf lookups/s. It takes about a minute.
func BenchmarkFleetModel(b *testing.B) {
	for b.Loop() {
		f := newModelFleet(600)
		f.lookupRate, f.drawName = 2_000_000, makeZipfDraw()
		b.Logf("start: %+v", f.runFor(time.Second/2))
		b.Logf("healthy: %+v", f.runFor(time.Second))
		f.stopTwoDomains()
		b.Logf("two domains fail: %+v", f.runFor(time.Second/2))
		b.Logf("two domains down: %+v", f.runFor(time.Second))
	}
}

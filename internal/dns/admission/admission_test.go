package admission

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

var seedCount = flag.Uint64("seeds", 12, "number of random mixes in each test")

// The first networks of the streams, which do not overlap.
const resolvers, carriers, forged = 1 << 16, 2 << 16, 3 << 16

// forEachSeed starts with ordinary traffic, from a random number of resolvers at up to a third of the capacity.
// The seeds from seedCount on have a narrow zone.
func forEachSeed(t *testing.T, test func(t *testing.T, m *model, ordinary *stream)) {
	for seed := range *seedCount * 5 / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(seed)
			m.isNarrow = seed >= *seedCount
			ordinary := m.addStream(stream{
				rate: m.drawBetween(0.08, 0.33) * capacity, firstNetwork: resolvers, networkCount: int(m.drawBetween(20, 300)),
				isSkewed: true, absentShare: 0.4 * m.random.Float64(),
			})
			m.run(time.Duration(m.drawBetween(6e9, 15e9)))
			test(t, m, ordinary)
		})
	}
}

// addFlood adds a flood of a random kind, whose cost would be the given multiple of the capacity.
func (m *model) addFlood(load float64) *stream {
	flood := stream{rate: load * capacity, firstNetwork: carriers + 1000*len(m.streams), networkCount: int(m.drawBetween(1, 200))}
	switch m.random.IntN(7) {
	case 0:
		flood.absentShare = 1
	case 1:
		flood.firstNetwork, flood.networkCount, flood.absentShare = forged, int(m.drawBetween(1e3, 1e7)), m.random.Float64()
	case 2:
		flood.drawKey = func() kv.Key { return makeKey(1, -1) }
	case 3:
		flood.networkCount = 1
	case 4:
		flood.networkCount, flood.extraCost = 1, int(m.drawBetween(3, 40))
		flood.rate /= float64(1 + flood.extraCost)
	case 5:
		flood.absentShare, flood.isSkewed = 1, true
	case 6:
		flood.isRandomBelow = true
	}
	return m.addStream(flood)
}

func TestNothingIsRefusedBelowTheCapacity(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, _ *stream) {
		for range 3 {
			m.addFlood(0.13)
			if m.random.IntN(3) == 0 {
				m.restart()
			}
			m.run(time.Second)
			m.now += time.Duration(m.drawBetween(1e6, 25e6)) // The process stalls.
			m.run(time.Second)
		}
		for _, s := range m.streams {
			require.Equal(t, s.sentCount, s.timelyCount, "%+v", *s)
		}
	})
}

func TestNoQueryIsRefusedAfterAPause(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		m.now += 2 * time.Second // The process is paused.
		m.run(4 * time.Second)
		require.Equal(t, [VerdictCount]int{Admit: ordinary.verdictCounts[Admit]}, ordinary.verdictCounts)
	})
}

func TestFloodThatStartsDuringAPauseIsLimited(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		m.addStream(stream{rate: 3 * capacity, firstNetwork: carriers, networkCount: 10, absentShare: 1})
		m.now += 2 * time.Second // The process is paused.
		m.run(3 * tick)
		m.startCounting()
		m.run(2 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v", *ordinary)
	})
}

func TestWorkerThatIsScheduledRarelyKeepsItsGoodput(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.rate, ordinary.networkCount = 0.1*capacity, 1
		m.startCounting()
		for range 100 {
			m.now += time.Duration(m.drawBetween(2e7, 8e7))
			m.run(15 * time.Millisecond)
		}
		require.Greater(t, ordinary.getTimelyShare(), 0.99)
	})
}

func TestOtherResolversKeepTheirAnswersInAMixOfFloods(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		m.startCounting()
		for range 1 + m.random.IntN(3) {
			t.Logf("%+v", *m.addFlood(m.drawBetween(1, 3)))
			m.run(time.Duration(m.drawBetween(1e8, 2e9)))
		}
		m.run(5 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v", *ordinary)

		m.streams = m.streams[:1]
		m.run(2 * time.Second)
		require.False(t, m.gate.policy.IsOverloaded(), "the overload outlasts the floods")
	})
}

func TestResolversThatCarryAFloodKeepTheirExistingNames(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		flood := m.addStream(*ordinary)
		ordinary.absentShare, flood.absentShare, flood.isRandomBelow = 0, float64(m.random.IntN(2)), true
		m.startCounting()
		for growth := m.drawBetween(1.2, 100); flood.rate < 8*capacity; m.run(200 * time.Millisecond) {
			flood.rate = min(growth*flood.rate, 8*capacity)
		}
		m.run(3 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v, %+v", *ordinary, *flood)
	})
}

func TestResolversThatCarryAFloodKeepTheNamesBelowASplitDelegation(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		flood := m.addStream(*ordinary)
		ordinary.absentShare, ordinary.isBelowDelegation = 1, true
		flood.absentShare, flood.isRandomBelow, flood.isBelowDelegation, flood.rate = 1, true, m.random.IntN(2) == 0, 3*capacity
		m.run(time.Second)
		m.startCounting()
		m.run(3 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v, %+v", *ordinary, *flood)
	})
}

func TestFloodThatRepeatsItsAbsentNamesLeavesTheExistingOnes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.absentShare = 0
		flood := m.addStream(*ordinary)
		flood.rate, flood.drawKey = 3*capacity, func() kv.Key { return makeKey(absentZone, m.random.IntN(3000)) }
		ordinary.isRandomBelow = true
		m.run(time.Second)
		m.startCounting()
		m.run(3 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v", *ordinary)
	})
}

func TestLargeFloodOfUnknownNamesIsNotPassedOnToTheMembers(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		const seconds = 10
		flood := m.addStream(stream{
			rate: m.drawBetween(3, 8) * capacity, firstNetwork: resolvers + 1000, networkCount: int(m.drawBetween(1, 200)), absentShare: 1,
		})
		for network := range flood.networkCount {
			m.gate.Admit(&Query{Client: makeAddress(flood.firstNetwork + network), IsProven: true})
		}
		m.startCounting()
		m.run(seconds * time.Second)
		require.Less(t, flood.timelyCount, 0.06*seconds*capacity)
		require.Greater(t, ordinary.getTimelyShare(), 0.99)
	})
}

func TestBreakerClosesAfterAFloodAlthoughMostOtherNamesAreUnknown(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.networkCount, ordinary.absentShare = 1, 0.9
		m.run(5 * time.Second)
		m.addStream(stream{rate: m.drawBetween(3, 8) * capacity, firstNetwork: carriers, networkCount: 1, absentShare: 1})
		m.run(11 * time.Second)
		require.Positive(t, m.gate.policy.state.MinNameLevel.Load(), "the breaker is open")
		m.streams = m.streams[:1]
		m.run(2 * time.Second)
		m.startCounting()
		m.run(3 * time.Second)
		require.Equal(t, ordinary.sentCount, ordinary.timelyCount)
	})
}

// The queries of a block list, or for a wildcard at the apex, are unknown names.
func TestSmallExcessOfUnknownNamesKeepsTheGoodput(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		const seconds = 10
		ordinary.rate, ordinary.absentShare = m.drawBetween(1, 1.5)*capacity, 1
		m.startCounting()
		m.run(seconds * time.Second / 2)
		m.now += time.Duration(m.drawBetween(1e7, 3e8)) // The process stalls.
		m.run(seconds * time.Second / 2)
		require.Greater(t, m.timelyCount, 0.85*seconds*capacity)
	})
}

func TestOrdinaryQueriesShareTheCapacityFairly(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		const seconds = 3
		ordinary.isSkewed = false
		light := m.addStream(stream{rate: capacity, firstNetwork: carriers, networkCount: int(m.drawBetween(1, 8))})
		heavy := m.addStream(stream{rate: 2*capacity - ordinary.rate, firstNetwork: carriers + 100, networkCount: light.networkCount})
		for network := range 200 {
			m.gate.Admit(&Query{Client: makeAddress(carriers + network), IsProven: true})
		}
		m.run(time.Second)
		m.startCounting()
		m.run(seconds * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99)
		require.InEpsilon(t, light.timelyCount, heavy.timelyCount, 0.1)
		require.Greater(t, m.timelyCount, 0.9*seconds*capacity)
	})
}

func TestFloodAtOneGroupLeavesTheOtherGroups(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		floodedCount := kv.ShardID(m.drawBetween(4, shardCount/3))
		var keys [2][]kv.Key
		for number := range 50_000 {
			key := makeKey(1, number)
			side := min((key.Shard(shardCount)-1)/floodedCount, 1)
			keys[side] = append(keys[side], key)
		}
		flood := m.addStream(*ordinary)
		flood.rate, flood.absentShare = m.drawBetween(2, 6)*capacity, 0
		flood.drawKey = func() kv.Key { return keys[0][m.random.IntN(len(keys[0]))] }
		ordinary.absentShare, ordinary.drawKey = 0, func() kv.Key { return keys[1][m.random.IntN(len(keys[1]))] }
		m.run(time.Second)
		m.startCounting()
		m.run(4 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%d shards: %+v, %+v", floodedCount, *ordinary, *flood)
	})
}

func TestFloodOfOneNameLeavesTheOtherNamesOfItsShard(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.absentShare = 0
		flood := m.addStream(*ordinary)
		flood.rate, flood.drawKey = m.drawBetween(2, 6)*capacity, func() kv.Key { return makeKey(1, -1) }
		ordinary.drawKey = func() kv.Key { return makeKey(1, m.random.Int()) }
		m.run(2 * time.Second)
		m.startCounting()
		m.run(4 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 1-0.5/shardCount, "%+v", *ordinary)
	})
}

func TestUnknownNamesAreRefusedBeforeNewNetworks(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		m.addStream(stream{rate: 1.5 * capacity, firstNetwork: resolvers, networkCount: ordinary.networkCount, absentShare: 1})
		m.run(time.Second)
		newcomers := m.addStream(stream{rate: 0.1 * capacity, firstNetwork: carriers, networkCount: 100})
		m.run(3 * time.Second)
		require.Greater(t, newcomers.getTimelyShare(), 0.99, "%+v", *newcomers)
	})
}

func TestRisingFloodOfForgedAddressesStaysBehindTheResolvers(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		flood := m.addStream(stream{rate: 100, firstNetwork: forged, networkCount: int(m.drawBetween(1e3, 1e5))})
		for ; flood.rate < 3*capacity; flood.rate *= 2 {
			m.run(500 * time.Millisecond)
		}
		newcomer := m.addStream(stream{rate: 100, firstNetwork: carriers, networkCount: 1})
		m.run(2 * time.Second)
		require.Less(t, newcomer.getTimelyShare(), 0.5)
		m.gate.Admit(&Query{Client: makeAddress(carriers), IsProven: true})
		m.startCounting()
		m.run(2 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99)
		require.EqualValues(t, 1, newcomer.getTimelyShare(), "after a proof of the address")
	})
}

func TestForgedFloodAtTheHighestLevelLeavesABusyResolverItsQueries(t *testing.T) {
	gate, resolver := newModel(1).gate, makeAddress(resolvers)
	for second := range 3 {
		gate.StartBatch(Queue{Fill: 1}, time.Duration(second)*time.Second)
		for index := range 100_000 {
			number := second*100_000 + index
			verdict, _ := gate.Admit(&Query{Key: makeKey(1, number), Client: makeAddress(forged + number)})
			if verdict != Admit {
				require.Equal(t, UnknownSource, verdict, "forged query %d", number)
			}
			// The quota of the resolver's cost still applies while the flood uses up MinNewcomerQuota, at the start of each second.
			if index%100 == 0 && index > 4*MinNewcomerQuota {
				verdict, _ = gate.Admit(&Query{Key: makeKey(1, -number), Client: resolver, IsProven: true})
				require.Equal(t, Admit, verdict, "query %d of the resolver", number)
			}
		}
	}
}

func TestExemptClientLosesOnlyItsUnknownNamesInAnOverload(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.absentShare = 0
		m.addStream(stream{rate: 2 * capacity, firstNetwork: forged, networkCount: 100_000})
		m.run(time.Second)
		existing := m.addStream(stream{rate: 0.2 * capacity, firstNetwork: carriers, networkCount: 1, isExempt: true})
		m.addStream(stream{rate: 2 * capacity, firstNetwork: carriers, networkCount: 1, isExempt: true, absentShare: 1})
		m.startCounting()
		m.run(5 * time.Second)
		require.Greater(t, existing.getTimelyShare(), 0.99, "%+v", *existing)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v", *ordinary)
	})
}

func TestConfiguredLimitIsSharedLikeTheCapacity(t *testing.T) {
	m := newModel(1)
	m.gate.policy.SetMaxLookupsPerSecond(1000)
	ordinary := m.addStream(stream{rate: 300, firstNetwork: resolvers, networkCount: 1})
	m.run(time.Second)
	flood := m.addStream(stream{rate: 1000, firstNetwork: resolvers, networkCount: 1, absentShare: 1})
	m.startCounting()
	m.run(10 * time.Second)
	require.Greater(t, ordinary.getTimelyShare(), 0.999)
	require.InEpsilon(t, 10_000, ordinary.timelyCount+flood.timelyCount, 0.02)
}

func TestConnectionWaitsOnlyAboveTheQuotaOfItsNetwork(t *testing.T) {
	gate, busy, quiet := newModel(1).gate, makeAddress(1), makeAddress(2)
	gate.StartBatch(Queue{Fill: 0.6}, 0)
	gate.StartBatch(Queue{}, 0)
	readCount := 0
	for ; gate.MayReadStream(busy); readCount++ {
		verdict, _ := gate.Admit(&Query{Key: makeKey(absentZone, readCount), Client: busy, IsProven: true, IsStream: true})
		require.Equal(t, Admit, verdict)
	}
	require.Equal(t, 256, readCount)
	require.True(t, gate.MayReadStream(quiet))
	gate.StartBatch(Queue{}, FullDelay)
	require.True(t, gate.MayReadStream(busy))
}

func TestConnectionKeepsAShareBesideTheUDPQueriesOfItsNetwork(t *testing.T) {
	// A connection that is always ready gets a third of the cost of 900 queries over UDP.
	for byteCount, expectedCount := range map[int]int{0: 300, 9 * bytesPerLookup: 30} {
		gate, client, readCount := newModel(1).gate, makeAddress(1), 0
		gate.StartBatch(Queue{Fill: 1}, 0)
		for index := range 900 {
			gate.StartBatch(Queue{}, 0)
			verdict, _ := gate.Admit(&Query{Key: makeKey(1, index), Client: client, IsProven: true})
			require.Equal(t, Admit, verdict)
			for gate.StartBatch(Queue{IsStream: true}, 0); gate.MayReadStream(client); readCount++ {
				query := Query{Key: makeKey(1, -readCount), Client: client, IsProven: true, IsStream: true}
				_, ticket := gate.Admit(&query)
				gate.RecordAnswer(query.Key, ticket, true, byteCount)
			}
		}
		require.InDelta(t, expectedCount, readCount, 1, "queries of %d bytes that were read from the connection", byteCount)
	}
}

func TestProofAndHistoryExpire(t *testing.T) {
	gate, client := newModel(1).gate, makeAddress(1)
	state := gate.policy.state
	gate.Admit(&Query{Client: client, IsProven: true})
	require.True(t, gate.IsNetworkProven(client))
	state.Clock.Store(ticksPerPeriod)
	require.False(t, gate.IsNetworkProven(client))
	require.True(t, state.isEstablished(gate.observe(client, 0)))
	state.Clock.Add(expiryPeriods * ticksPerPeriod)
	require.False(t, state.isEstablished(gate.observe(client, 0)))
}

// The worker could not even refuse these floods, because that takes 1/25 of the time of a lookup.
func TestSamplingKeepsAFloodAboveTheReceiveRateOutOfTheQueue(t *testing.T) {
	forEachSeed(t, func(t *testing.T, m *model, ordinary *stream) {
		ordinary.isSkewed = false
		flood := stream{rate: m.drawBetween(30, 50) * capacity, firstNetwork: forged, networkCount: 1e6}
		if m.random.IntN(2) == 0 {
			flood.networkCount = int(m.drawBetween(1, 8))
			for network := range flood.networkCount {
				m.gate.Admit(&Query{Client: makeAddress(forged + network), IsProven: true})
			}
		}
		m.addStream(flood)
		m.run(time.Second)
		m.startCounting()
		m.run(2 * time.Second)
		require.Greater(t, ordinary.getTimelyShare(), 0.99, "%+v, %+v", *ordinary, flood)

		remainder := m.streams[1]
		remainder.rate = 0.4 * capacity
		m.run(2 * time.Second)
		m.startCounting()
		m.run(time.Second)
		require.Empty(t, m.sampling)
		require.Equal(t, remainder.sentCount, remainder.timelyCount, "below the capacity")
	})
}

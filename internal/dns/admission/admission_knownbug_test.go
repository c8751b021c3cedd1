//go:build knownbugs

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// startOrdinaryTraffic returns a model whose 20 resolvers are established, and use a fifth of the capacity.
func startOrdinaryTraffic(absentShare float64) (*model, *stream) {
	m := newModel(1)
	ordinary := m.addStream(stream{rate: capacity / 5, firstNetwork: resolvers, networkCount: 20, isSkewed: true, absentShare: absentShare})
	m.run(10 * time.Second)
	return m, ordinary
}

// addProvenFlood adds a flood from other resolvers, which are not new.
func (m *model) addProvenFlood(flood stream) {
	flood.rate, flood.firstNetwork, flood.networkCount = 4*capacity, carriers, 100
	for network := range flood.networkCount {
		m.gate.Admit(&Query{Client: makeAddress(carriers + network), IsProven: true})
	}
	m.addStream(flood)
}

func requireTimelyAnswers(t *testing.T, m *model, ordinary *stream) {
	t.Helper()
	m.run(time.Second)
	m.startCounting()
	m.run(4 * time.Second)
	require.Greater(t, ordinary.getTimelyShare(), 0.99)
}

// The names that an apex wildcard answers are not in the set of existing names.
func TestKnownBugJ19WildcardNamesAreDroppedInAFloodOfOtherResolvers(t *testing.T) {
	m, ordinary := startOrdinaryTraffic(1)
	m.addProvenFlood(stream{absentShare: 1})
	requireTimelyAnswers(t, m, ordinary)
}

func TestKnownBugJ19NamesOfAnAttackedGroupAreDropped(t *testing.T) {
	var keys []kv.Key
	for number := range 50_000 {
		if key := makeKey(1, number); key.Shard(shardCount) <= shardCount/10 {
			keys = append(keys, key)
		}
	}
	m, ordinary := startOrdinaryTraffic(0)
	ordinary.drawKey = func() kv.Key { return keys[m.random.IntN(len(keys))] }
	m.addProvenFlood(stream{drawKey: ordinary.drawKey})
	requireTimelyAnswers(t, m, ordinary)
}

func TestKnownBugJ19NewResolverLosesQueriesInAForgedFlood(t *testing.T) {
	m, _ := startOrdinaryTraffic(0)
	m.addStream(stream{rate: 4 * capacity, firstNetwork: forged, networkCount: 100_000})
	requireTimelyAnswers(t, m, m.addStream(stream{rate: 100, firstNetwork: carriers, networkCount: 1}))
}

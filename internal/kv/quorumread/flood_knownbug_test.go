//go:build knownbugs

package quorumread

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/kv"
)

// floodZone holds no name that exists.
const floodZone kv.ZoneID = 2

type nameSet struct{}

func (nameSet) Excludes(key kv.Key) bool     { return key.Zone() == floodZone }
func (nameSet) Add(kv.Key)                   {}
func (nameSet) RequestRefresh(time.Duration) {}

// floodedFrontEnd puts admission control before the Reader of a testNetwork, as a worker of the listener does.
type floodedFrontEnd struct {
	*testNetwork
	gate *admission.Gate
}

// startQuery returns the token of the lookup, or -1 if the query is refused.
func (f *floodedFrontEnd) startQuery(key kv.Key, network int) int {
	fill := max(float64(f.reader.GetLookupCount())/MaxLookups, f.reader.GetWindowFill(f.now))
	f.gate.StartBatch(admission.Queue{Fill: max(2*min(fill, 1)-1, 0)}, time.Duration(f.now))
	verdict, _ := f.gate.Admit(&admission.Query{
		Key: key, Client: netip.AddrFrom4([4]byte{10, byte(network >> 8), byte(network), 1}), IsProven: true,
		WindowFill: f.reader.GetKeyWindowFill(f.now, key),
	})
	token := len(f.lookups)
	if verdict != admission.Admit {
		return -1
	}
	f.lookups = append(f.lookups, testLookup{startedAt: f.now})
	if !f.reader.Start(f.now, key, uint64(token)) {
		f.Complete(uint64(token), &Result{Err: kv.ErrOverloaded})
	}
	return token
}

// measureAnsweredShare runs 200 ordinary queries a second from 100 networks for 8 s, beside a flood from 10 others.
// It returns the share of the ordinary queries of the last 4 s that were answered.
func measureAnsweredShare(n *testNetwork, floodRate int, makeFloodKey func(index int) kv.Key) float64 {
	const seconds, ordinaryRate = 8, 200
	f := &floodedFrontEnd{n, admission.NewPolicy(admission.Options{ShardCount: len(n.groups), Names: nameSet{}}).NewGate()}
	var tokens []int
	floodCount := floodRate / ordinaryRate
	for step := range seconds * ordinaryRate {
		ordinaryPosition := n.random.IntN(floodCount + 1)
		for position := range floodCount + 1 {
			if index := step*(floodCount+1) + position; position == ordinaryPosition {
				tokens = append(tokens, f.startQuery(makeTestKey(index), step%100))
			} else {
				f.startQuery(makeFloodKey(index), 1000+index%10)
			}
			n.runFor(time.Second / time.Duration(ordinaryRate*(floodCount+1)))
		}
	}
	n.runFor(2 * DefaultTimeout)
	answeredCount := 0
	for _, token := range tokens[len(tokens)/2:] {
		if token >= 0 && n.lookups[token].Err == nil {
			answeredCount++
		}
	}
	return float64(answeredCount) / float64(len(tokens)/2)
}

func TestKnownBugN645SmallFloodEndsTheLookupsOfARevokedGroup(t *testing.T) {
	measure := func(isRevoked bool, floodRate int) float64 {
		n := newCellNetwork(t, makeTestKey(0))
		if isRevoked {
			for _, server := range cellServers {
				n.setCellView(server, 5, testGeneration+1)
			}
		}
		return measureAnsweredShare(n, floodRate, func(index int) kv.Key {
			key := makeTestKey(index)
			return new(kv.HashSecret).MakeKey(floodZone, key[:])
		})
	}
	require.Greater(t, measure(true, 0), 0.99, "control: the answered share without the flood")
	require.Greater(t, measure(false, 10_000), 0.99, "control: the answered share without the revocation")
	require.Greater(t, measure(true, 10_000), 0.99, "N645: the answered share of existing names beside 10,000 unknown names a second")
}

func TestKnownBugN651FloodAtOneGroupCostsOtherResolversTheirAnswers(t *testing.T) {
	const capacity = 2000
	measure := func(floodRate int, hasIdleGroup bool) float64 {
		n := newCellNetwork(t, makeTestKey(0))
		if hasIdleGroup {
			// The front end as a whole is then not overloaded.
			n.reader.cell.groupWindows = append(n.reader.cell.groupWindows, &groupWindow{})
		}
		for _, server := range cellServers {
			n.members[server].serviceTime = time.Second / capacity
		}
		return measureAnsweredShare(n, floodRate, makeTestKey)
	}
	require.Greater(t, measure(5*capacity, false), 0.99, "control: the answered share if the flood reaches every group")
	require.Greater(t, measure(capacity/2, true), 0.99, "control: the answered share below the capacity of the group")
	require.Greater(t, measure(5*capacity, true), 0.99, "N651: the answered share of the networks that take no part in the flood")
}

func TestKnownBugN610DrainedCellReadsTheCoreWithoutALimit(t *testing.T) {
	countCoreResults := func(applyFault func(n *testNetwork)) (count int) {
		n := newCellNetwork(t, makeTestKey(0))
		applyFault(n)
		for index := range 12_000 {
			n.startLookup(makeTestKey(index))
			n.runFor(time.Second / 12_000)
		}
		for _, lookup := range n.lookups {
			if lookup.isDone && lookup.Err == nil {
				count++
			}
		}
		return count
	}
	limit := int((time.Second + maxQueueDelay) / coreReadInterval)
	require.LessOrEqual(t, countCoreResults(func(n *testNetwork) { n.silence(7, 8, 9) }), limit, "control: the reads of a failed group")
	// The routes of a drained cell have no group.
	count := countCoreResults(func(n *testNetwork) { n.cellGroup = kv.Group{} })
	require.LessOrEqual(t, count, limit, "N610: the reads that a drained cell has sent to the core in one second")
}

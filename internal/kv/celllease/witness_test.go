package celllease

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	coreServer, cellServer kv.ServerID   = 1, 6
	listedGeneration       kv.Generation = 7
)

// testWitness is a node that has read makeTestPlan(1).
type testWitness struct {
	*Node
	t        *testing.T
	lastSent message
}

func makeTestPlan(version kv.CatalogVersion) Plan {
	return Plan{
		CatalogVersion: version, MaxGeneration: listedGeneration, Core: []kv.ServerID{coreServer},
		Groups: []Group{{Group: kv.Group{Epoch: listedGeneration, Servers: Members{6, 7, 8, 9, 10}}}},
	}
}

func newTestWitness(t *testing.T) *testWitness {
	w := &testWitness{t: t}
	w.Node = New(Options{
		Server: 2, Now: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Send: func(_ kv.ServerID, payload []byte) { _, w.lastSent, _ = decodeMessage(payload) }, Tuning: GetDefaultTuning(),
	})
	w.ConfirmPlan(makeTestPlan(1))
	return w
}

func (w *testWitness) listGranted(generations ...kv.Generation) []kv.Generation {
	require.NoError(w.t, w.Receive(cellServer, encodeMessage(0, &request{Generations: generations})))
	return w.lastSent.(*grant).Generations
}

func TestWitnessGrantsOnlyListedAndNewerGenerations(t *testing.T) {
	require.Equal(t, []kv.Generation{7, 8}, newTestWitness(t).listGranted(6, 7, 8))
}

func TestRefusalOutlastsAPlanFromBeforeItsRevocation(t *testing.T) {
	w := newTestWitness(t)
	require.NoError(t, w.Receive(coreServer, encodeMessage(0, &probe{Revoked: []kv.Generation{7, 8}, RetiredSet: 3})))
	w.ConfirmPlan(makeTestPlan(2))
	require.Equal(t, []kv.Generation{9}, w.listGranted(7, 8, 9))
	require.EqualValues(t, 3, w.lastSent.(*grant).RetiredSet)
}

func TestCellCannotMakeAWitnessRefuse(t *testing.T) {
	w := newTestWitness(t)
	require.NoError(t, w.Receive(cellServer, encodeMessage(0, &probe{Revoked: []kv.Generation{listedGeneration}})))
	require.Equal(t, []kv.Generation{listedGeneration}, w.listGranted(listedGeneration))
}

// A witness that does not know a set may have missed the revocations that preceded it.
func TestGrantCountsOnlyForTheSetsThatItsWitnessKnows(t *testing.T) {
	for newestSet, expectsLease := range map[uint64]bool{1: false, 2: true} {
		w := newTestWitness(t)
		plan := makeTestPlan(2)
		plan.Groups[0].Servers[0], plan.WitnessSets = w.options.Server, []WitnessSet{{Number: 2, Groups: []Members{{1, 2, 3, 4, 5}}}}
		w.SetPlan(plan)
		for witness := range kv.ServerID(kv.Quorum) {
			granted := &grant{request: request{Nonce: w.nonce, Generations: []kv.Generation{listedGeneration}}, NewestSet: newestSet}
			require.NoError(t, w.Receive(witness+1, encodeMessage(0, granted)))
		}
		require.Equal(t, expectsLease, w.GetExpiry(listedGeneration) > 0)
	}
}

func TestMemberAndItsReplacementCountAsOneClock(t *testing.T) {
	w := newTestWitness(t)
	r, v := newRevoker(w.Node), &revocation{waitSequence: 1, startedAt: map[timer]time.Duration{}}
	r.revocations = []*revocation{v}
	for _, metadata := range []Members{{1, 2, 3, 4, 5}, {1, 12, 3, 4, 5}} {
		w.plan.Metadata = metadata
		for _, clock := range []time.Duration{0, time.Hour} {
			r.addClockReading(metadata[1], &probeReply{probeID: probeID{Sequence: 1}, Clock: clock})
		}
	}
	require.Equal(t, 1, v.expired.Count())
}

// A revocation counts it as refusing.
func TestWitnessThatWasDeclaredStoppedGrantsNothing(t *testing.T) {
	w, plan := newTestWitness(t), makeTestPlan(2)
	plan.Stopped = []kv.ServerID{w.options.Server}
	w.ConfirmPlan(plan)
	require.Empty(t, w.listGranted(7, 8))
}

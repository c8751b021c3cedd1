package celllease

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const millisecond = time.Millisecond

// newWorldwideFleet has six cells of two groups.
func newWorldwideFleet(t *testing.T) *fleet {
	return newFleet(t, 10, 10, 20*millisecond, 400*millisecond, 300*millisecond, 200*millisecond, 100*millisecond, 300*millisecond)
}

func TestWitnessesFollowTheRunningCells(t *testing.T) {
	t.Parallel()
	for cellCount, expectedGroupCount := range map[int]int{1: 1, 2: 3, 3: 4, 6: 5} {
		f := newFleet(t, 5, 10, slices.Repeat([]time.Duration{100 * millisecond}, cellCount)...)
		require.Len(t, f.plan.WitnessSets, 1)
		require.Len(t, f.plan.WitnessSets[0].Groups, expectedGroupCount)
		f.requireNoLapse()
	}

	f := newWorldwideFleet(t)
	lost := f.plan.WitnessSets[0].Groups[1]
	site := f.getServer(lost[0]).site
	f.cutOff[site] = true
	f.runFor(f.tuning.WitnessTimeout + 10*time.Second)
	require.Len(t, f.plan.WitnessSets, 1)
	require.Len(t, f.plan.WitnessSets[0].Groups, 5)
	require.False(t, f.plan.IsWitness(lost[0]))
	f.requireNoLapse(site)
}

func TestUpdatesResumeWithinFiveSecondsOfACutOff(t *testing.T) {
	t.Parallel()
	for site := 1; site <= 6; site++ {
		f := newWorldwideFleet(t)
		f.runFor(time.Duration(site) * 130 * millisecond)
		f.cutOff[site] = true
		f.runFor(20 * time.Second)
		require.Empty(t, f.blockedSince)
		t.Logf("site %d: entries waited for %v", site, f.longestBlock)
		require.Less(t, f.longestBlock, 4800*millisecond)
		require.False(t, f.isServing(site))
		require.Len(t, f.plan.Failures, 2)

		f.cutOff[site] = false
		f.runUntil(6*time.Second, func() bool { return f.isServing(site) })
		f.requireNoLapse(site)
	}
}

func TestSuccessorOfTheRevokerRevokesWithoutDelay(t *testing.T) {
	t.Parallel()
	for _, f := range []*fleet{newWorldwideFleet(t), newFleet(t, 5, 5, 100*millisecond)} {
		f.cutOff[1] = true
		f.getServer(1).process.Kill()
		f.getServer(3).process.Kill()
		f.runFor(time.Second)
		f.revokerID = 4
		f.runFor(20 * time.Second)
		require.Empty(t, f.blockedSince)
		t.Logf("entries waited for %v", f.longestBlock)
		require.Less(t, f.longestBlock, 4800*millisecond)
	}
}

func TestGroupWithTwoRunningMembersIsRevokedAlone(t *testing.T) {
	t.Parallel()
	f := newWorldwideFleet(t)
	group := f.plan.Groups[0]
	for _, id := range group.Servers[:kv.Quorum] {
		f.getServer(id).process.Kill()
	}
	f.runFor(time.Minute)
	require.Less(t, f.longestBlock, 7*time.Second)
	require.Equal(t, []Failure{{Servers: group.Servers, Count: 1, IsSuspended: true}}, f.plan.Failures)
	f.getServer(group.Servers[0]).start()
	f.runUntil(5*time.Second, func() bool { return f.isServing(group.Cell) })
}

func TestSlowGroupReturnsAfterAGrowingDelay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond)
	servers := f.plan.Groups[0].Servers
	f.slow[servers] = true
	for _, expectedSeconds := range []float64{2, 8, 32, 128, 512, 600, 600} {
		f.runUntil(7*time.Second, func() bool { return f.plan.IsSuspended(servers) && len(f.plan.Revoked) == 0 })
		delay := f.runUntil(time.Hour, func() bool { return !f.plan.IsSuspended(servers) })
		require.InDelta(t, expectedSeconds, delay.Seconds(), 0.3)
	}
	f.slow[servers] = false
	f.runUntil(2*f.tuning.MaxReturnDelay+time.Second, func() bool { return len(f.plan.Failures) == 0 })
}

func TestLeaderThatReachesNoCellRevokesNone(t *testing.T) {
	t.Parallel()
	f := newWorldwideFleet(t)
	for _, group := range f.plan.Groups {
		f.slow[group.Servers] = true
	}
	f.runFor(time.Minute)
	require.Empty(t, f.plan.Failures)
}

func TestLeasesOutliveTheCore(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 200 * millisecond, 400 * millisecond, 600 * millisecond} {
		f := newWorldwideFleet(t)
		f.runFor(phase)
		f.cutOff[coreSite] = true
		f.runFor(f.tuning.WitnessTimeout + 10*time.Second)
		f.cutOff[coreSite] = false
		f.runFor(10 * time.Second)
		require.Empty(t, f.plan.Failures, "a core that was cut off must revoke no cell")
		f.requireNoLapse()
	}

	f := newFleet(t, 5, 5, 20*millisecond, 300*millisecond)
	for _, s := range f.listSite(coreSite) {
		s.process.Kill()
	}
	f.runFor(10 * time.Minute)
	f.requireNoLapse()
}

// Each running server stalls for up to 500 ms at a time, and for 60% of the time in all.
func TestFullSizeFleetKeepsItsLeasesWithTwoDomainsPaused(t *testing.T) {
	t.Parallel()
	const duration = 30 * time.Second
	f := newFleet(t, 60, 30, slices.Repeat([]time.Duration{20 * millisecond, 150 * millisecond, 300 * millisecond}, 6)...)
	var stall func(s *testServer)
	isStalling := true
	stall = func(s *testServer) {
		if length := f.DrawDuration(500 * millisecond); isStalling {
			s.process.Pause()
			f.After(length, s.process.Resume)
			f.After(length*10/6, func() { stall(s) })
		}
	}
	for index, s := range f.servers {
		if s.receivedCount = 0; index%kv.GroupSize >= kv.Quorum {
			s.process.Pause()
		} else {
			stall(s)
		}
	}
	f.runFor(duration)
	isStalling = false
	f.runFor(500 * millisecond)
	f.requireNoLapse()
	witnessRate, memberRate := float64(f.getServer(2).receivedCount)/duration.Seconds(), float64(f.getServer(598).receivedCount)/duration.Seconds()
	t.Logf("messages received a second: %.0f by a witness, %.0f by another member", witnessRate, memberRate)
	require.Less(t, memberRate, 30.0)
}

func TestStoppedWitnessesCountAsRefusing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond, 20*millisecond)
	firstSet := f.plan.WitnessSets[0]
	var stopped []kv.ServerID
	for _, s := range append(f.listSite(1), f.listSite(2)...) {
		s.process.Kill()
		stopped = append(stopped, s.id)
	}
	f.runFor(time.Minute)
	require.True(t, f.isServing(3), "a new witness set must restore the leases")
	require.Equal(t, firstSet, f.plan.WitnessSets[0], "half of the old set cannot refuse")
	require.Empty(t, f.plan.Failures)

	f.plan.CatalogVersion++
	f.plan.State = f.plan.AddStopped(stopped)
	f.getServer(1).node.SetPlan(f.plan)
	f.runUntil(15*time.Second, func() bool { return len(f.plan.WitnessSets) == 1 && len(f.blockedSince) == 0 })
	require.Empty(t, f.plan.Stopped)
}

func FuzzDecodeMessage(f *testing.F) {
	renewal := request{Nonce: 1 << 63, SentAt: time.Hour, Generations: []kv.Generation{3, 300}}
	for _, m := range []message{
		&renewal, &grant{renewal, 1, 2}, &probe{probeID{4, 5}, []kv.Generation{6}, 7}, &probeReply{probeID{4, 5}, 8, time.Second},
		&complaint{[]kv.Generation{9}}, &recoveryReport{[]reportedRecovery{{Failure{Members{6, 7, 8, 9, 300}, 3, true}, time.Minute, true}}},
	} {
		version, decoded, err := decodeMessage(encodeMessage(11, m))
		require.NoError(f, err)
		require.Equal(f, []any{kv.CatalogVersion(11), m}, []any{version, decoded})
		f.Add(encodeMessage(11, m))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if version, decoded, err := decodeMessage(payload); err == nil {
			_, again, err := decodeMessage(encodeMessage(version, decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func TestLeaderWithoutAPathToTheRevokerOutlastsACell(t *testing.T) {
	t.Parallel()
	for _, leaderID := range []kv.ServerID{2, 7} {
		f := newFleet(t, 10, 5, 20*millisecond, 20*millisecond)
		generation := f.plan.Groups[0].Epoch
		f.leaderID, f.isLeaderCutOff, f.cutOff[1] = leaderID, true, true
		f.runUntil(10*time.Second, func() bool { return f.getServer(leaderID).node.plan.findGroup(generation) == nil })
	}
}

// The witness refuses generation 1 because of a probe, before its catalog has that revocation.
func TestGrantAnnouncesTheRevocationOfAProbe(t *testing.T) {
	t.Parallel()
	const revokerID, holderID, revocationVersion = 1, 2, kv.CatalogVersion(7)
	var lastPayload []byte
	node := New(Options{
		Server: 3, Now: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 0)), OnCatalogVersion: func(kv.CatalogVersion) {},
		Send: func(_ kv.ServerID, payload []byte) { lastPayload = payload },
	})
	node.ConfirmPlan(Plan{CatalogVersion: revocationVersion - 1, Core: []kv.ServerID{revokerID}})
	require.NoError(t, node.Receive(revokerID, encodeMessage(revocationVersion, &probe{Revoked: []kv.Generation{1}})))
	require.NoError(t, node.Receive(holderID, encodeMessage(0, &request{Generations: []kv.Generation{1, 2}})))
	version, received, err := decodeMessage(lastPayload)
	require.NoError(t, err)
	require.Equal(t, []kv.Generation{2}, received.(*grant).Generations)
	require.Equal(t, revocationVersion, version)
}

package singleton

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

type member struct {
	Service
	isCutOff   bool
	isFailing  atomic.Bool
	startCount atomic.Int32
}

type group [5]*member

func newGroup() (g group) {
	for index := range g {
		m := &member{Service: Service{Name: "test", Logger: slog.New(slog.DiscardHandler)}}
		m.Run = func(ctx context.Context) {
			m.startCount.Add(1)
			for timeutil.Sleep(ctx, time.Second) == nil {
				var err error
				if m.isFailing.Load() {
					err = errors.New("no quorum")
				}
				ReportProgress(ctx, "zone", err)
			}
		}
		g[index] = m
	}
	return g
}

// runFor returns the members that run the service after duration.
func (g group) runFor(ctx context.Context, duration time.Duration) (running []*member) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / 2) {
		var views [len(g)]View
		for index, m := range g {
			views[index] = View{Member: uint32(index), IsPreferred: index == 2, IsEligible: !m.isCutOff}
			for _, other := range g {
				if other != m && !other.isCutOff && !m.isCutOff {
					views[index].Others = append(views[index].Others, other.GetState())
				}
			}
		}
		for index, m := range g {
			m.Update(ctx, views[index])
		}
	}
	for _, m := range g {
		if m.GetState().IsRunning {
			running = append(running, m)
		}
	}
	return running
}

func TestServiceLeavesAnyTwoFaultyMembers(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			g, random := newGroup(), rand.New(rand.NewPCG(seed, 0))
			for range 10 {
				for rank, index := range random.Perm(len(g)) {
					g[index].isCutOff = rank < 2 && random.IntN(2) == 0
					g[index].isFailing.Store(rank < 2)
				}
				running := g.runFor(t.Context(), 4*stallTimeout)
				require.Len(t, running, 1, "seed %d", seed)
				require.False(t, running[0].isFailing.Load(), "seed %d", seed)
				require.Same(t, running[0], g.runFor(t.Context(), 2*minRetryDelay)[0], "seed %d", seed)
			}
		})
	}
}

func TestServiceThatFailsEverywhereMovesRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroup()
		for _, m := range g {
			m.isFailing.Store(true)
		}
		running := g.runFor(t.Context(), 50*time.Minute)
		require.Len(t, running, 1)
		require.Equal(t, "zone: no quorum", running[0].GetState().Failure)
		for _, m := range g {
			require.LessOrEqual(t, m.startCount.Load(), int32(8))
		}
	})
}

func TestOnlyThePreferredOfNewMembersStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for index, m := range newGroup() {
			m.Update(t.Context(), View{Member: uint32(index), IsPreferred: index == 2, IsEligible: true, IsNew: true})
			require.Equal(t, index == 2, m.GetState().IsRunning, "member %d", index)
		}
	})
}

// workCounts describes the work of one subject.
type workCounts struct{ started, completed atomic.Int32 }

// addWork makes each member also repeat work that takes duration.
func (g group) addWork(duration time.Duration) *workCounts {
	counts := &workCounts{}
	for _, m := range g {
		run := m.Run
		m.Run = func(ctx context.Context) {
			go run(ctx)
			for timeutil.Sleep(ctx, time.Second) == nil {
				if end := BeginWork(ctx, "slow zone"); end != nil {
					if counts.started.Add(1); timeutil.Sleep(ctx, duration) == nil {
						counts.completed.Add(1)
					}
					end()
				}
			}
		}
	}
	return counts
}

// Every member fails one subject, while another subject needs long pieces of work.
func TestMovesNeitherAbortNorRepeatWork(t *testing.T) {
	const workDuration = 45 * time.Second
	synctest.Test(t, func(t *testing.T) {
		g := newGroup()
		counts := g.addWork(workDuration)
		for _, m := range g {
			m.isFailing.Store(true)
		}
		g.runFor(t.Context(), workDuration+stallTimeout)
		require.EqualValues(t, 1, counts.completed.Load())
		require.EqualValues(t, 2, counts.started.Load())
		g.runFor(t.Context(), 10*workDuration+workDuration/2)
		require.EqualValues(t, 11, counts.completed.Load())
		require.EqualValues(t, 12, counts.started.Load())
	})
}

func TestWorkDoesNotPostponeAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroup()
		counts := g.addWork(time.Hour)
		first := g.runFor(t.Context(), stallTimeout)[0]
		first.isFailing.Store(true)
		running := g.runFor(t.Context(), 2*stallTimeout)
		require.Len(t, running, 1)
		require.NotSame(t, first, running[0])
		require.EqualValues(t, 1, counts.started.Load())
		require.Equal(t, []string{"slow zone"}, first.GetState().BusySubjects)

		first.isCutOff = true
		g.runFor(t.Context(), stallTimeout)
		require.Empty(t, first.GetState().BusySubjects)
		require.EqualValues(t, 2, counts.started.Load(), "the work of a member that is cut off must start again")
	})
}

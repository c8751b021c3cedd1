package forward

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

const faultyServer = 3

// serverFault says how a server differs from a healthy one.
type serverFault struct {
	clockError              time.Duration
	lacksQuorum, rejectsAll bool
	isPaused                bool
}

// faultyCore is 5 servers. Its fault applies to faultyServer, or to all.
type faultyCore struct {
	fault       atomic.Pointer[serverFault]
	isUniversal atomic.Bool
}

func (f *faultyCore) call(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
	fault, delay, response := &serverFault{}, 2*time.Millisecond, Response{}
	if current := f.fault.Load(); current != nil && (server == faultyServer || f.isUniversal.Load()) {
		fault = current
	}
	switch {
	case fault.isPaused:
		delay = time.Hour
	case len(update.Message) == 0:
	case fault.lacksQuorum:
		delay, response = 4*time.Second, makeResponse(dns.RcodeServerFailure)
	case fault.rejectsAll:
		response = makeResponse(dns.RcodeNotAuth)
	default:
		delay, response = commitDuration, makeResponse(dns.RcodeSuccess)
	}
	err := timeutil.Sleep(ctx, delay)
	return timedResponse{Response: response, SentAt: time.Now().Add(clockOffset + fault.clockError).UnixNano(), LacksQuorum: fault.lacksQuorum}, err
}

// runWithFault calls run just after the fault has begun, so the links have not yet seen it.
func runWithFault(t *testing.T, fault serverFault, run func(t *testing.T, client *Client, core *faultyCore)) {
	state := catalogtest.NewGenesis(t, 5)
	synctest.Test(t, func(t *testing.T) {
		core := &faultyCore{}
		client := &Client{getState: func() *catalog.State { return state }, call: core.call}
		go client.Run(t.Context())
		time.Sleep(time.Second)
		core.fault.Store(&fault)
		run(t, client, core)
	})
}

// countFailures sends updateCount updates, one every interval.
func countFailures(t *testing.T, client *Client, updateCount int, interval time.Duration) int {
	var updates sync.WaitGroup
	var failureCount atomic.Int64
	for range updateCount {
		updates.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if response, _ := client.Forward(ctx, Update{Message: []byte("update")}); !response.IsFinal {
				failureCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	updates.Wait()
	return int(failureCount.Load())
}

func TestUpdatesAvoidAFaultyServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		fault           serverFault
		interval        time.Duration
		maxFailureCount int
	}{
		"no quorum, few updates":   {serverFault{lacksQuorum: true}, time.Second, 0},
		"no quorum, many updates":  {serverFault{lacksQuorum: true}, 25 * time.Millisecond, 0},
		"clock behind":             {serverFault{clockError: -10 * time.Minute, rejectsAll: true}, 25 * time.Millisecond, 1},
		"clock ahead, few updates": {serverFault{clockError: 10 * time.Minute, rejectsAll: true}, time.Second, 1},
		// It is tried before the others have a latency, and again once in each latencyLifetime.
		"rejections without a visible cause": {serverFault{rejectsAll: true}, 25 * time.Millisecond, 12},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFault(t, testCase.fault, func(t *testing.T, client *Client, _ *faultyCore) {
				require.LessOrEqual(t, countFailures(t, client, 400, testCase.interval), testCase.maxFailureCount)
			})
		})
	}
}

func countSessions(t *testing.T, client *Client) map[kv.ServerID]int {
	counts := map[kv.ServerID]int{}
	for range 200 {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		session, err := client.OpenSession(ctx)
		cancel()
		require.NoError(t, err)
		counts[session.link.server]++
		require.Equal(t, time.Now().Add(clockOffset).UnixNano(), session.ConvertTime(time.Now()))
	}
	return counts
}

func TestSessionsAvoidAFaultyServer(t *testing.T) {
	for name, fault := range map[string]serverFault{"no quorum": {lacksQuorum: true}, "paused": {isPaused: true}} {
		t.Run(name, func(t *testing.T) {
			runWithFault(t, fault, func(t *testing.T, client *Client, core *faultyCore) {
				counts := countSessions(t, client)
				require.NotContains(t, counts, kv.ServerID(faultyServer))
				require.Len(t, counts, kv.GroupSize-1)
				core.fault.Store(nil)
				time.Sleep(2 * time.Second)
				require.Contains(t, countSessions(t, client), kv.ServerID(faultyServer))
			})
		})
	}
}

// Rules need no quorum.
func TestSessionOpensWhileNoServerHasAQuorum(t *testing.T) {
	runWithFault(t, serverFault{lacksQuorum: true}, func(t *testing.T, client *Client, core *faultyCore) {
		core.isUniversal.Store(true)
		require.Len(t, countSessions(t, client), kv.GroupSize)
	})
}

func TestACallLastsAsLongAsItsServerAnswers(t *testing.T) {
	const workDuration = 3 * time.Minute
	runWithFault(t, serverFault{}, func(t *testing.T, _ *Client, core *faultyCore) {
		time.AfterFunc(workDuration, func() { core.fault.Store(&serverFault{isPaused: true}) })
		startedAt := time.Now()
		ctx, cancel := newLink(faultyServer, core.call).startCall(t.Context())
		defer cancel()
		_, hasDeadline := ctx.Deadline()
		require.True(t, hasDeadline, "package transport would add a timeout of a minute")
		<-ctx.Done()
		require.ErrorIs(t, context.Cause(ctx), errServerSilent)
		require.WithinRange(t, time.Now(), startedAt.Add(workDuration+watchTimeout), startedAt.Add(workDuration+watchInterval+watchTimeout))
	})
}

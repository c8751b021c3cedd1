package forward

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

// loadResult describes 10 s of 40 updates a second, which is the rate of one cell server in the target fleet.
type loadResult struct {
	maxLatency            time.Duration
	probeCount, copyCount int
}

const commitDuration = 200 * time.Millisecond

// runLoad pauses the servers for which isPaused holds for pauseDuration, in the middle of the run.
func runLoad(t *testing.T, isPaused func(kv.ServerID) bool, pauseDuration time.Duration) (result loadResult) {
	t.Helper()
	state := catalogtest.NewGenesis(t, 5)
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		var nonces sync.Map
		pausedAt := time.Now().Add(6 * time.Second)
		client := &Client{getState: func() *catalog.State { return state }}
		client.call = func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
			delay := 2 * time.Millisecond
			if len(update.Message) == 0 {
				probeCount.Add(1)
			} else {
				nonce, _ := nonces.LoadOrStore(update.Client, update.Nonce)
				assert.Equal(t, nonce, update.Nonce)
				delay = commitDuration
			}
			if isPaused(server) && time.Until(pausedAt) < delay {
				delay = max(delay, time.Until(pausedAt.Add(pauseDuration)))
			}
			return timedResponse{Response: Response{IsFinal: true}}, timeutil.Sleep(ctx, delay)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		go client.Run(ctx)
		time.Sleep(time.Second)
		probeCount.Store(0)
		latencies := make(chan time.Duration, 400)
		for index := range cap(latencies) {
			go func() {
				startedAt := time.Now()
				_, err := client.Forward(ctx, Update{Message: []byte("update"), Client: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index))})
				assert.NoError(t, err)
				latencies <- time.Since(startedAt)
			}()
			time.Sleep(25 * time.Millisecond)
		}
		for range cap(latencies) {
			result.maxLatency = max(result.maxLatency, <-latencies)
		}
		result.probeCount, result.copyCount = int(probeCount.Load()), int(client.copyCount.Load())
		cancel()
		time.Sleep(time.Second)
	})
	t.Logf("%+v", result)
	return result
}

func TestHealthyLinksNeedFewProbes(t *testing.T) {
	result := runLoad(t, func(kv.ServerID) bool { return false }, 0)
	require.Zero(t, result.copyCount)
	require.Less(t, result.probeCount, 20)
}

func TestTwoPausedDomainsCostOneDetection(t *testing.T) {
	result := runLoad(t, func(server kv.ServerID) bool { return server <= 2 }, time.Hour)
	require.Positive(t, result.copyCount)
	require.Less(t, result.maxLatency, 2*commitDuration+maxSilence+silenceSlack+50*time.Millisecond)
}

func TestStallOfAllLinksSendsFewCopies(t *testing.T) {
	result := runLoad(t, func(kv.ServerID) bool { return true }, 800*time.Millisecond)
	require.Less(t, result.copyCount, 5)
}

func TestSlowServerGetsUpdatesOnlyWhileNoOtherAnswers(t *testing.T) {
	const slowServer = 3
	state := catalogtest.NewGenesis(t, 5)
	synctest.Test(t, func(t *testing.T) {
		var slowCount atomic.Int64
		var areOthersPaused atomic.Bool
		client := &Client{getState: func() *catalog.State { return state }}
		client.call = func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
			delay := 2 * time.Millisecond
			if server == slowServer && len(update.Message) > 0 {
				slowCount.Add(1)
			} else if server != slowServer && areOthersPaused.Load() {
				delay = time.Hour
			}
			return timedResponse{Response: Response{IsFinal: true}, IsSlow: server == slowServer}, timeutil.Sleep(ctx, delay)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		go client.Run(ctx)
		time.Sleep(time.Second)
		for _, expectedCount := range []int64{0, 20} {
			for range 20 {
				_, err := client.Forward(ctx, Update{Message: []byte("update")})
				require.NoError(t, err)
			}
			require.Equal(t, expectedCount, slowCount.Load())
			areOthersPaused.Store(true)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestSessionsOpenAfterTheRoundTripRises(t *testing.T) {
	state := catalogtest.NewGenesis(t, 5)
	for _, expectedRoundTrip := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var roundTrip atomic.Int64
			roundTrip.Store(int64(20 * time.Millisecond))
			client := &Client{getState: func() *catalog.State { return state }}
			client.call = func(ctx context.Context, _ kv.ServerID, _ Update) (timedResponse, error) {
				return timedResponse{}, timeutil.Sleep(ctx, time.Duration(roundTrip.Load()))
			}
			go client.Run(t.Context())
			measureOpenSession := func() time.Duration {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				startedAt := time.Now()
				_, err := client.OpenSession(ctx)
				require.NoError(t, err)
				return time.Since(startedAt)
			}
			time.Sleep(time.Second)
			roundTrip.Store(int64(expectedRoundTrip))
			t.Logf("the first session at %v opens after %v", expectedRoundTrip, measureOpenSession())
			time.Sleep(3 * idleProbeInterval)
			require.Equal(t, expectedRoundTrip, measureOpenSession())
		})
	}
}

func TestOneSlowProbeDoesNotRaiseTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const short, long = 20 * time.Millisecond, 500 * time.Millisecond
		var delay time.Duration
		l := newLink(1, func(ctx context.Context, _ kv.ServerID, _ Update) (timedResponse, error) {
			return timedResponse{}, timeutil.Sleep(ctx, delay)
		})
		for _, step := range []struct{ delay, expected time.Duration }{{short, short}, {long, short}, {long, long}, {short, short}} {
			delay = step.delay
			require.True(t, l.probe(t.Context()))
			require.Equal(t, step.expected, l.roundTrip)
		}
	})
}

package forward

import (
	"context"
	"errors"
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
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

const (
	oneWayDelay = 50 * time.Millisecond
	// clockOffset is how far the clocks of the core are ahead.
	clockOffset = time.Hour
)

// fakeCore is 10 servers. The first that receives an update behaves as firstCopy says, and the others answer laterCopy.
type fakeCore struct {
	firstCopy func(ctx context.Context) (Response, error)
	laterCopy Response
	// stallsProbes makes that first server answer no probe from then on.
	stallsProbes bool

	mutex       sync.Mutex // guards the fields below
	firstServer kv.ServerID
	copies      []Update
}

func (f *fakeCore) call(ctx context.Context, server kv.ServerID, update Update) (response timedResponse, err error) {
	time.Sleep(oneWayDelay)
	f.mutex.Lock()
	isProbe := len(update.Message) == 0
	if !isProbe {
		if f.copies = append(f.copies, update); len(f.copies) == 1 {
			f.firstServer = server
		}
	}
	isFirst := server == f.firstServer
	f.mutex.Unlock()
	switch {
	case isProbe && isFirst && f.stallsProbes:
		<-ctx.Done()
		err = ctx.Err()
	case !isProbe && isFirst:
		response.Response, err = f.firstCopy(ctx)
	case !isProbe:
		response.Response = f.laterCopy
	}
	response.SentAt = time.Now().Add(clockOffset).UnixNano()
	time.Sleep(oneWayDelay)
	return response, err
}

func respondAfter(delay time.Duration, response Response, err error) func(context.Context) (Response, error) {
	return func(ctx context.Context) (Response, error) {
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return Response{}, err
		}
		return response, err
	}
}

func makeResponse(rcode int) Response {
	return Response{Message: testutil.RequireValue(new(dns.Msg).SetRcode(new(dns.Msg), rcode).Pack()), IsFinal: rcode == dns.RcodeSuccess}
}

func TestForward(t *testing.T) {
	applied, unmet, unknown := makeResponse(dns.RcodeSuccess), makeResponse(dns.RcodeRefused), makeResponse(dns.RcodeServerFailure)
	rejected := makeResponse(dns.RcodeNotAuth)
	for name, testCase := range map[string]struct {
		core *fakeCore
		// expected is zero for kv.ErrUnknownOutcome.
		expected Response
		// expectedFlags holds HasEarlierCopy of each copy.
		expectedFlags []bool
	}{
		"a slow server that answers probes gets the only copy": {&fakeCore{firstCopy: respondAfter(3*time.Second, unmet, nil)}, unmet, []bool{false}},
		"a paused server is replaced": {
			&fakeCore{firstCopy: respondAfter(time.Hour, unmet, nil), stallsProbes: true, laterCopy: applied}, applied, []bool{false, true},
		},
		"a late NOERROR overrides the repetition that the copy met": {
			&fakeCore{firstCopy: respondAfter(2*time.Second, applied, nil), stallsProbes: true, laterCopy: unknown}, applied, []bool{false, true},
		},
		"a late rejection is not definite once a copy was sent": {
			&fakeCore{firstCopy: respondAfter(2*time.Second, unmet, nil), stallsProbes: true, laterCopy: unknown}, unknown, []bool{false, true},
		},
		"a broken connection leaves the outcome unknown": {
			&fakeCore{firstCopy: respondAfter(0, Response{}, errors.New("connection reset")), laterCopy: unknown}, unknown, []bool{false, true},
		},
		"a rejected signature does not disprove a copy whose connection broke": {
			&fakeCore{firstCopy: respondAfter(0, Response{}, errors.New("connection reset")), laterCopy: rejected}, Response{}, []bool{false, true},
		},
		"a rejected signature does not disprove a copy in a paused server": {
			&fakeCore{firstCopy: respondAfter(time.Hour, applied, nil), stallsProbes: true, laterCopy: rejected}, Response{}, []bool{false, true},
		},
		"a rejected signature does not disprove a late SERVFAIL": {
			&fakeCore{firstCopy: respondAfter(2*time.Second, unknown, nil), stallsProbes: true, laterCopy: rejected}, unknown, []bool{false, true},
		},
		"two rejections are definite": {
			&fakeCore{firstCopy: respondAfter(2*time.Second, rejected, nil), stallsProbes: true, laterCopy: rejected}, rejected, []bool{false, true},
		},
		"a draining server has not started": {
			&fakeCore{firstCopy: respondAfter(0, Response{}, kv.ErrOverloaded), laterCopy: unmet}, unmet, []bool{false, false},
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := catalogtest.NewGenesis(t, 10)
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				client := &Client{self: 11, getState: func() *catalog.State { return state }, call: testCase.core.call}
				var running sync.WaitGroup
				running.Go(func() { client.Run(ctx) })
				arrivedAt := time.Now()
				actual, err := client.Forward(ctx, Update{Message: []byte("update"), ArrivedAt: arrivedAt.UnixNano()})
				cancel()
				running.Wait()
				time.Sleep(time.Second)
				if testCase.expected.Message == nil {
					require.ErrorIs(t, err, kv.ErrUnknownOutcome)
				} else {
					require.NoError(t, err)
				}
				require.Equal(t, testCase.expected, actual)
				require.Len(t, testCase.core.copies, len(testCase.expectedFlags))
				for index, sent := range testCase.core.copies {
					require.Equal(t, testCase.expectedFlags[index], sent.HasEarlierCopy)
					require.Equal(t, arrivedAt.Add(clockOffset-oneWayDelay).UnixNano(), sent.ArrivedAt, "the earliest possible time on the core's clock")
				}
			})
		})
	}
}

// The first copy gets SERVFAIL while the second is on its way, and a draining server then refuses the second.
func TestACopyAfterServerFailureIsNotDefinite(t *testing.T) {
	state := catalogtest.NewGenesis(t, 5)
	synctest.Test(t, func(t *testing.T) {
		unknown := makeResponse(dns.RcodeServerFailure)
		core := &fakeCore{firstCopy: respondAfter(time.Second, unknown, nil), stallsProbes: true, laterCopy: makeResponse(dns.RcodeRefused)}
		var copyCount atomic.Int64
		client := &Client{getState: func() *catalog.State { return state }}
		client.call = func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
			if len(update.Message) > 0 && copyCount.Add(1) == 2 {
				time.Sleep(2 * time.Second)
				return timedResponse{}, kv.ErrOverloaded
			}
			return core.call(ctx, server, update)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		go client.Run(ctx)
		actual, err := client.Forward(ctx, Update{Message: []byte("update")})
		cancel()
		time.Sleep(time.Second)
		require.NoError(t, err)
		require.Equal(t, unknown, actual)
		require.Len(t, core.copies, 2)
		require.True(t, core.copies[1].HasEarlierCopy)
	})
}

func TestSlowHandshakeDoesNotDelayTheCopy(t *testing.T) {
	state := catalogtest.NewGenesis(t, 10)
	synctest.Test(t, func(t *testing.T) {
		core := &fakeCore{firstCopy: respondAfter(time.Hour, Response{}, nil), stallsProbes: true, laterCopy: Response{IsFinal: true}}
		var connected sync.Map
		client := &Client{getState: func() *catalog.State { return state }}
		client.call = func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
			if _, isConnected := connected.LoadOrStore(server, true); !isConnected {
				time.Sleep(2 * time.Second)
			}
			return core.call(ctx, server, update)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		go client.Run(ctx)
		time.Sleep(3 * time.Second)
		startedAt := time.Now()
		_, err := client.Forward(ctx, Update{Message: []byte("update")})
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), time.Second)
		cancel()
		time.Sleep(connectTimeout)
	})
}

// Server 1 takes twice as long as the others for 20 s, and then recovers.
func TestASlowServerGetsFewUpdates(t *testing.T) {
	state := catalogtest.NewGenesis(t, 5)
	for _, ratePerSecond := range []int{40, 400} {
		synctest.Test(t, func(t *testing.T) {
			var isSlow atomic.Bool
			var count atomic.Int64
			client := &Client{getState: func() *catalog.State { return state }}
			client.call = func(_ context.Context, server kv.ServerID, update Update) (timedResponse, error) {
				if time.Sleep(100 * time.Millisecond); server == 1 && len(update.Message) > 0 {
					if count.Add(1); isSlow.Load() {
						time.Sleep(100 * time.Millisecond)
					}
				}
				return timedResponse{Response: Response{IsFinal: true}}, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			go client.Run(ctx)
			time.Sleep(time.Second)
			measureShare := func() float64 {
				count.Store(0)
				for range 20 * ratePerSecond {
					go func() { _, _ = client.Forward(ctx, Update{Message: []byte("update")}) }()
					time.Sleep(time.Second / time.Duration(ratePerSecond))
				}
				return float64(count.Load()) / float64(20*ratePerSecond)
			}
			isSlow.Store(true)
			require.Less(t, measureShare(), 0.03)
			isSlow.Store(false)
			require.Greater(t, measureShare(), 0.1)
			cancel()
			time.Sleep(time.Second)
		})
	}
}

func TestForwardFailsAtItsDeadlineWithoutTheCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := new(Client).Forward(ctx, Update{Message: []byte("update")})
		require.ErrorIs(t, err, kv.ErrUnknownOutcome)
		require.Error(t, ctx.Err())
	})
}

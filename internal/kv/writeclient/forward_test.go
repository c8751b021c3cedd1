package writeclient

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

type sentRequest struct {
	to kv.ServerID
	*shard.Request
}

// fixture is a Forwarder with one write in flight to shard 1, whose preferred leader is server 2.
type fixture struct {
	t         *testing.T
	forwarder *Forwarder
	now       time.Duration
	sent      []sentRequest
	results   []kv.WriteResult
}

func newFixture(t *testing.T, kind kv.WriteKind) *fixture {
	f := &fixture{t: t}
	f.forwarder = New(Options{
		SharesLeaders: func() bool { return false },
		GetWallTime:   func() time.Time { return time.Unix(0, int64(f.now)) },
		ShardCount:    1, Random: rand.New(rand.NewPCG(1, 2)),
		GetGroup: func(kv.ShardID) kv.Group {
			return kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}
		},
		OnStaleGroup: func(kv.ShardID, kv.ServerID, kv.Epoch) {},
		Send: func(to kv.ServerID, payload []byte) {
			request, err := shard.DecodeRequest(payload)
			require.NoError(t, err)
			f.sent = append(f.sent, sentRequest{to, request})
		},
	})
	f.forwarder.Submit(0, kv.Write{Kind: kind, Shard: 1, Key: kv.FirstKey(1)}, func(result kv.WriteResult) { f.results = append(f.results, result) })
	return f
}

func (f *fixture) getLast() sentRequest { return f.sent[len(f.sent)-1] }

func (f *fixture) respond(response shard.Response) {
	f.t.Helper()
	request := f.getLast()
	response.ID = request.ID
	require.NoError(f.t, f.forwarder.Receive(f.now, request.to, response.Encode()))
}

func (f *fixture) expectErrorAtDeadline(expected error) {
	f.t.Helper()
	for len(f.results) == 0 {
		f.now = f.forwarder.GetDeadline()
		f.forwarder.Tick(f.now)
	}
	if !errors.Is(f.results[0].Err, expected) || f.now != timeout {
		f.t.Errorf("error %v at %v, expected %v at %v", f.results[0].Err, f.now, expected, timeout)
	}
}

func TestWriteKeepsItsIdentityAcrossLeaders(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	if f.getLast().Write != nil {
		t.Fatal("the first request carries the write, expected a probe")
	}
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	first := f.getLast()
	f.respond(shard.Response{Kind: shard.NotLeader, Leader: 4, Applied: 20})
	if second := f.getLast(); second.to != 4 || second.ID != first.ID || second.Since != 10 || second.Write == nil {
		t.Fatalf("resend to server %d is %+v, expected request %+v to server 4", second.to, second.Request, first.Request)
	}
	for range 2 {
		f.respond(shard.Response{Kind: shard.Acknowledged, Result: shard.Result{Outcome: kv.Applied, Version: 21}})
	}
	if len(f.results) != 1 || f.results[0].Version != 21 {
		t.Errorf("results %+v, expected one with version 21", f.results)
	}
}

func TestOutcomeIsUnknownOnlyAfterTheWriteWasSent(t *testing.T) {
	newFixture(t, kv.WriteEvaluate).expectErrorAtDeadline(kv.ErrOverloaded)
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	f.expectErrorAtDeadline(kv.ErrUnknownOutcome)
}

func TestCatalogCommandOutlastsTheTimeoutOfAnUpdate(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	f.expectErrorAtDeadline(kv.ErrOverloaded)
	startedAt, isDone := f.now, false
	f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(kv.CatalogZone)}, func(kv.WriteResult) { isDone = true })
	for ; !isDone; f.forwarder.Tick(f.now) {
		f.now = f.forwarder.GetDeadline()
	}
	require.Equal(t, catalogTimeout, f.now-startedAt)
}

func TestOnlyLoadsAreRenewedWhenExpired(t *testing.T) {
	for _, kind := range []kv.WriteKind{kv.WriteEvaluate, kv.WriteLoad} {
		f := newFixture(t, kind)
		f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
		first := f.getLast()
		f.respond(shard.Response{Kind: shard.Expired, Applied: 50})
		last := f.getLast()
		if kind == kv.WriteEvaluate && (len(f.results) != 1 || !errors.Is(f.results[0].Err, kv.ErrUnknownOutcome)) {
			t.Errorf("results %+v of an expired update, expected ErrUnknownOutcome", f.results)
		}
		if kind == kv.WriteLoad && (len(f.results) != 0 || last.ID == first.ID || last.Since != 50 || last.Fence != 11) {
			t.Errorf("request %+v after an expired load, expected a new ID with Since 50 and Fence 11", last.Request)
		}
	}
}

func TestOnlyBulkLoadsAreResentLate(t *testing.T) {
	getResendDelay := func(values ...[]byte) time.Duration {
		f := newFixture(t, kv.WriteEvaluate)
		f.expectErrorAtDeadline(kv.ErrOverloaded)
		write := kv.Write{Kind: kv.WriteLoad, Shard: 1}
		for index, value := range values {
			write.Items = append(write.Items, kv.Item{Key: kv.MakeShardKey(1, 1, 1, uint64(index)), Value: value})
		}
		f.forwarder.Submit(f.now, write, func(kv.WriteResult) {})
		return f.forwarder.GetDeadline() - f.now
	}
	require.Equal(t, firstResendDelay, getResendDelay([]byte{1}))
	require.Equal(t, firstResendDelay, getResendDelay(nil, nil))
	require.Equal(t, bulkFactor*firstResendDelay, getResendDelay([]byte{1}, []byte{2}))
}

func TestPublicationsAreResentAtABoundedRate(t *testing.T) {
	const writeCount = 2000
	f := newFixture(t, kv.WritePublish)
	for range writeCount - 1 {
		f.forwarder.Submit(0, kv.Write{Kind: kv.WritePublish, Shard: 1}, func(kv.WriteResult) {})
	}
	for ; f.now < 2*time.Second; f.now = f.forwarder.GetDeadline() {
		f.forwarder.Tick(f.now)
	}
	// A resend is at most 3 requests.
	if actual, limit := len(f.sent)-writeCount, 3*int(2*time.Second/broadcastResendSpacing); actual < writeCount || actual > limit {
		t.Errorf("%d requests were resent in 2 s, expected %d to %d", actual, writeCount, limit)
	}
}

func TestWriteEndsAtItsOwnDeadline(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Acknowledged, Applied: 10, Result: shard.Result{Outcome: kv.Applied}})
	submit := func(deadline time.Duration) {
		f.results, f.sent = nil, nil
		write := kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1), Deadline: time.Unix(0, int64(deadline))}
		f.forwarder.Submit(f.now, write, func(result kv.WriteResult) { f.results = append(f.results, result) })
	}
	submit(time.Second)
	require.EqualValues(t, 1000, f.getLast().Deadline)
	for len(f.results) == 0 {
		f.now = f.forwarder.GetDeadline()
		f.forwarder.Tick(f.now)
	}
	require.ErrorIs(t, f.results[0].Err, kv.ErrUnknownOutcome)
	require.Equal(t, time.Second, f.now)

	submit(time.Second)
	require.ErrorIs(t, f.results[0].Err, kv.ErrOverloaded)
	require.Empty(t, f.sent)
}

func TestResendsToABusyLeaderBackOff(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	queued := f.getLast()
	for f.sent = nil; len(f.results) == 0; f.forwarder.Tick(f.now) {
		f.now += 10 * time.Millisecond
		f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1)}, func(kv.WriteResult) {})
		f.respond(shard.Response{Kind: shard.Acknowledged, Applied: 10, Result: shard.Result{Outcome: kv.Applied}})
	}
	resends := slices.DeleteFunc(f.sent, func(request sentRequest) bool { return request.ID != queued.ID })
	require.InDelta(t, 6, len(resends), 1)
	require.False(t, slices.ContainsFunc(resends, func(request sentRequest) bool { return request.to != queued.to }))
}

func TestEqualRandomStatesGiveDistinctRequestIDs(t *testing.T) {
	original, resumed := newFixture(t, kv.WriteEvaluate), newFixture(t, kv.WriteEvaluate)
	resumed.now++
	for _, f := range []*fixture{original, resumed} {
		f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1)}, func(kv.WriteResult) {})
	}
	require.NotEqual(t, original.getLast().ID, resumed.getLast().ID)
}

// Servers 1 and 2 are down, and server 4 leads every shard. Time advances only when no member has a request to answer.
func TestOneTimeoutFindsTheNewLeadersOfAllShards(t *testing.T) {
	f := newFixture(t, kv.WritePin)
	f.forwarder.options.ShardCount = 100
	for id := kv.ShardID(1); id <= 100; id++ {
		start := f.now
		for len(f.results) < int(id) {
			if len(f.sent) == 0 {
				f.now = f.forwarder.GetDeadline()
				f.forwarder.Tick(f.now)
			}
			request := f.sent[0]
			f.sent = f.sent[1:]
			response := shard.Response{ID: request.ID, Kind: shard.NotLeader, Leader: 4, Applied: 1}
			switch {
			case request.to <= 2:
				continue
			case request.to == 4 && request.Write == nil:
				response.Kind = shard.Leading
			case request.to == 4:
				response.Kind = shard.Acknowledged
			}
			require.NoError(t, f.forwarder.Receive(f.now, request.to, response.Encode()))
		}
		require.Equal(t, id == 1, f.now > start, "whether shard %d needed a timeout", id)
		f.forwarder.Submit(f.now, kv.Write{Kind: kv.WritePin, Shard: id + 1}, func(r kv.WriteResult) { f.results = append(f.results, r) })
	}
}

func TestDeadlineFollowsTheClockOfALeaderThatIsBehind(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	f.now = time.Hour
	f.respond(shard.Response{Kind: shard.Acknowledged, Leader: 2, Applied: 10, LeaderTime: (f.now - time.Minute).Milliseconds()})
	f.forwarder.Submit(f.now, kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1)}, func(kv.WriteResult) {})
	require.Equal(t, (f.now - time.Minute + timeout).Milliseconds(), f.getLast().Deadline)
	f.respond(shard.Response{Kind: shard.NotLeader, Leader: 4})
	require.Equal(t, (f.now + timeout).Milliseconds(), f.getLast().Deadline)
}

func TestLeaderThatIsAheadDoesNotExtendTheDeadlineAtOthers(t *testing.T) {
	f := newFixture(t, kv.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	f.respond(shard.Response{Kind: shard.Late, Applied: 10, Result: shard.Result{Output: binary.AppendVarint(nil, time.Minute.Milliseconds())}})
	require.Equal(t, (time.Minute + timeout).Milliseconds(), f.getLast().Deadline)
	for range relayResendCount + 1 {
		f.now = f.forwarder.GetDeadline()
		f.forwarder.Tick(f.now)
	}
	f.sent = append(f.sent, sentRequest{2, f.getLast().Request})
	f.respond(shard.Response{Kind: shard.NotLeader, Leader: 4})
	require.NotNil(t, f.getLast().Write)
	for _, request := range f.sent {
		if request.to != 2 {
			require.LessOrEqual(t, request.Deadline, timeout.Milliseconds(), "deadline for server %d", request.to)
		}
	}
}

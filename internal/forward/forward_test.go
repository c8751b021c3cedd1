package forward

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/shard"
)

type sentRequest struct {
	to model.ServerID
	*shard.Request
}

// fixture is a Forwarder with one write in flight to shard 1, whose preferred leader is server 2.
type fixture struct {
	t         *testing.T
	forwarder *Forwarder
	now       time.Duration
	sent      []sentRequest
	results   []model.WriteResult
}

func newFixture(t *testing.T, kind model.WriteKind) *fixture {
	f := &fixture{t: t}
	f.forwarder = New(Options{
		ShardCount: 1, Random: rand.New(rand.NewPCG(1, 2)),
		GetGroup: func(model.ShardID) model.Group {
			return model.Group{Servers: [model.GroupSize]model.ServerID{1, 2, 3, 4, 5}}
		},
		OnStaleGroup: func(model.ShardID, model.ServerID, model.Epoch) {},
		Send: func(to model.ServerID, payload []byte) {
			request, err := shard.DecodeRequest(payload)
			require.NoError(t, err)
			f.sent = append(f.sent, sentRequest{to, request})
		},
	})
	f.forwarder.Submit(0, model.Write{Kind: kind, Shard: 1, Key: model.FirstKey(1)}, func(result model.WriteResult) { f.results = append(f.results, result) })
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
	f := newFixture(t, model.WriteEvaluate)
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
		f.respond(shard.Response{Kind: shard.Acknowledged, Result: shard.Result{Outcome: model.Applied, Version: 21}})
	}
	if len(f.results) != 1 || f.results[0].Version != 21 {
		t.Errorf("results %+v, expected one with version 21", f.results)
	}
}

func TestOutcomeIsUnknownOnlyAfterTheWriteWasSent(t *testing.T) {
	newFixture(t, model.WriteEvaluate).expectErrorAtDeadline(model.ErrOverloaded)
	f := newFixture(t, model.WriteEvaluate)
	f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
	f.expectErrorAtDeadline(model.ErrUnknownOutcome)
}

func TestOnlyLoadsAreRenewedWhenExpired(t *testing.T) {
	for _, kind := range []model.WriteKind{model.WriteEvaluate, model.WriteLoad} {
		f := newFixture(t, kind)
		f.respond(shard.Response{Kind: shard.Leading, Applied: 10})
		first := f.getLast()
		f.respond(shard.Response{Kind: shard.Expired, Applied: 50})
		last := f.getLast()
		if kind == model.WriteEvaluate && (len(f.results) != 1 || !errors.Is(f.results[0].Err, model.ErrUnknownOutcome)) {
			t.Errorf("results %+v of an expired update, expected ErrUnknownOutcome", f.results)
		}
		if kind == model.WriteLoad && (len(f.results) != 0 || last.ID == first.ID || last.Since != 50 || last.Fence != 11) {
			t.Errorf("request %+v after an expired load, expected a new ID with Since 50 and Fence 11", last.Request)
		}
	}
}

func TestPublicationsAreResentAtABoundedRate(t *testing.T) {
	const writeCount = 2000
	f := newFixture(t, model.WritePublish)
	for range writeCount - 1 {
		f.forwarder.Submit(0, model.Write{Kind: model.WritePublish, Shard: 1}, func(model.WriteResult) {})
	}
	for ; f.now < 2*time.Second; f.now = f.forwarder.GetDeadline() {
		f.forwarder.Tick(f.now)
	}
	// A resend is at most 3 requests.
	if actual, limit := len(f.sent)-writeCount, 3*int(2*time.Second/broadcastResendSpacing); actual < writeCount || actual > limit {
		t.Errorf("%d requests were resent in 2 s, expected %d to %d", actual, writeCount, limit)
	}
}

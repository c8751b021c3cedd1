package update

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// makeMessage returns a signed message that sets the text of the labels a and b to number. Messages expire in different seconds.
func (f *fixture) makeMessage(front *frontEnd, number int, commands ...string) Request {
	return Request{
		Update: parseUpdate(f, append(setText(fmt.Sprint(number), "a", "b"), commands...)...), Credential: front.credential,
		IdempotencyKey: kv.IdempotencyKey{Fingerprint: uint64(number), Expiry: int64(3900 + number), ReceivedAt: f.getTime().Unix()},
	}
}

// applyQueued delays the first request's writes until the others have queued in order and onQueued has returned.
// It returns the RCODE of each request, and must run in a synctest bubble.
func (f *fixture) applyQueued(front *frontEnd, onQueued func(), requests ...Request) []int {
	ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
	defer cancel()
	queued, hook := make(chan struct{}), front.view.WriteHook
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if <-queued; hook == nil {
			return kvtest.NoFault
		}
		return hook(write)
	}
	rcodes := make([]int, len(requests))
	var clients sync.WaitGroup
	for index, request := range requests {
		clients.Go(func() { rcodes[index] = front.Apply(ctx, request).RCode })
		synctest.Wait()
	}
	if onQueued != nil {
		onQueued()
	}
	close(queued)
	clients.Wait()
	front.WaitForCleanups()
	synctest.Wait()
	require.Zero(f, front.CountAdmitted())
	return rcodes
}

func runJointTest(t *testing.T, name string, test func(f *fixture, front *frontEnd)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			test(f, f.startFrontEnd())
			require.Zero(t, f.countGarbage())
		})
	})
}

func TestQueuedUpdatesShareTransactions(t *testing.T) {
	runJointTest(t, "in order, with a receipt for each", func(f *fixture, front *frontEnd) {
		const count = 1 + transaction.MaxJointUpdates + 10
		requests := make([]Request, count)
		for index := range requests {
			requests[index] = f.makeMessage(front, index+1, fmt.Sprintf(`yxrrset a TXT "%d"`, index))
		}
		require.Equal(f, make([]int, count), f.applyQueued(front, nil, requests...))
		require.EqualValues(f, 3, front.Counters.Transactions.Load())
		require.EqualValues(f, count-1, front.Counters.JoinedUpdates.Load())
		require.Zero(f, front.Counters.ShedTransactions.Load())
		f.advanceClock(minRetransmissionSeconds * time.Second)
		for index := range count {
			require.Equal(f, []int{dns.RcodeSuccess}, f.applyQueued(front, nil, f.makeMessage(front, index+1)))
			f.requireText(fmt.Sprint(count), "a", "b")
		}
	})
	runJointTest(t, "beside a failed prerequisite", func(f *fixture, front *frontEnd) {
		rcodes := f.applyQueued(front, nil, f.makeMessage(front, 1), f.makeMessage(front, 2), f.makeMessage(front, 3, `yxrrset b TXT "1"`))
		require.Equal(f, []int{dns.RcodeSuccess, dns.RcodeSuccess, dns.RcodeNXRrset}, rcodes)
		require.EqualValues(f, 2, front.Counters.Transactions.Load())
		require.Equal(f, []int{dns.RcodeNXRrset}, f.applyQueued(front, nil, f.makeMessage(front, 3)), "the receipt has the RCODE")
		f.requireText("2", "a", "b")
	})
	runJointTest(t, "beside a message that has a receipt", func(f *fixture, front *frontEnd) {
		first := f.makeMessage(front, 1)
		f.advanceClock(minRetransmissionSeconds * time.Second)
		require.Equal(f, make([]int, 3), f.applyQueued(front, nil, first, f.makeMessage(front, 2), f.makeMessage(front, 1)))
		f.requireText("2", "a", "b")
	})
	runJointTest(t, "with a copy of the same message", func(f *fixture, front *frontEnd) {
		requests := []Request{f.makeMessage(front, 1), f.makeMessage(front, 2), f.makeMessage(front, 3)}
		f.advanceClock(minRetransmissionSeconds * time.Second)
		require.Equal(f, make([]int, 4), f.applyQueued(front, nil, append(requests, f.makeMessage(front, 2))...))
		f.requireText("3", "a", "b")
	})
	runJointTest(t, "with further keys", func(f *fixture, front *frontEnd) {
		rcodes := f.applyQueued(front, nil, f.makeMessage(front, 1), f.makeMessage(front, 2), f.makeMessage(front, 3, setText("3", "c")...))
		require.Equal(f, make([]int, 3), rcodes)
		require.EqualValues(f, 2, front.Counters.JoinedUpdates.Load())
		f.requireText("3", "a", "b", "c")
	})
	runJointTest(t, "but not with another home shard", func(f *fixture, front *frontEnd) {
		shardCount := f.admin.GetState().ShardCount
		other := f.makeMessage(front, 3)
		other.Update = parseUpdate(f, setText("3", f.findLabelInShard(f.makeKey("a").Shard(shardCount)%kv.ShardID(shardCount)+1), "a")...)
		require.Equal(f, make([]int, 3), f.applyQueued(front, nil, f.makeMessage(front, 1), f.makeMessage(front, 2), other))
		require.Zero(f, front.Counters.JoinedUpdates.Load())
	})
	runJointTest(t, "but not if the client receives versions", func(f *fixture, front *frontEnd) {
		versioned := f.makeMessage(front, 3)
		versioned.NeedsStableVersions = true
		require.Equal(f, make([]int, 3), f.applyQueued(front, nil, f.makeMessage(front, 1), f.makeMessage(front, 2), versioned))
		require.Zero(f, front.Counters.JoinedUpdates.Load())
	})
	runJointTest(t, "unless the zone is deleted", func(f *fixture, front *frontEnd) {
		deleteZone := func() { f.requireSuccess(f.admin.DeleteZone(f.Context(), f.apex)) }
		rcodes := f.applyQueued(front, deleteZone, f.makeMessage(front, 1), f.makeMessage(front, 2), f.makeMessage(front, 3))
		require.Equal(f, []int{dns.RcodeNotAuth, dns.RcodeNotAuth, dns.RcodeNotAuth}, rcodes)
		f.importZone()
	})
	runJointTest(t, "and an unknown outcome", func(f *fixture, front *frontEnd) {
		front.view.WriteHook = func(write kv.Write) kvtest.Fault {
			if len(write.JoinedIdempotencyKeys) > 0 {
				return kvtest.LoseResponse
			}
			return kvtest.NoFault
		}
		unsigned := f.makeMessage(front, 2)
		unsigned.IdempotencyKey = kv.IdempotencyKey{}
		rcodes := f.applyQueued(front, nil, f.makeMessage(front, 1), unsigned, f.makeMessage(front, 3))
		require.Equal(f, []int{dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeServerFailure}, rcodes)
		f.requireText("3", "a", "b")
	})
}

func TestShedCopyGetsTheFirstResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		front := f.startFrontEnd()
		require.Equal(t, []int{dns.RcodeSuccess}, f.applyQueued(front, nil, f.makeMessage(front, 1)))
		f.advanceClock(minRetransmissionSeconds * time.Second)
		applyWithShortTimeout := func(number int) Result {
			ctx, cancel := context.WithTimeout(t.Context(), transaction.AbandonTimeout/2)
			defer cancel()
			return front.Apply(ctx, f.makeMessage(front, number))
		}
		front.view.WriteHook = func(write kv.Write) kvtest.Fault {
			if len(write.Items) > 0 {
				time.Sleep(transaction.AbandonTimeout)
			}
			return kvtest.NoFault
		}
		var clients sync.WaitGroup
		clients.Go(func() { assert.NoError(t, front.Apply(t.Context(), f.makeMessage(front, 2)).Err) })
		synctest.Wait()
		require.Equal(t, dns.RcodeSuccess, applyWithShortTimeout(1).RCode)
		require.ErrorIs(t, applyWithShortTimeout(3).Err, transaction.ErrContended)
		clients.Wait()
		front.WaitForCleanups()
	})
}

// syncingStore makes each round of writes wait for the sync in flight, and then for its own.
type syncingStore struct {
	kv.Store
	syncDuration time.Duration
}

func (s syncingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	results := make([]kv.WriteResult, len(writes))
	var shards sync.WaitGroup
	for index, write := range writes {
		shards.Go(func() {
			time.Sleep(time.Until(time.Now().Truncate(s.syncDuration).Add(2*s.syncDuration)) + rand.N(time.Millisecond))
			results[index] = s.Store.Write(ctx, write)[0]
		})
	}
	shards.Wait()
	return results
}

func TestContendedUpdatesSucceedOnSlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		labels, fronts := f.addNamesInShards(1, 2), make([]*frontEnd, 5)
		for index := range fronts {
			fronts[index] = f.startFrontEnd()
			fronts[index].view.SleepHook = nil
			fronts[index].replaceInputs(syncingStore{fronts[index].view, 80 * time.Millisecond}, time.Now)
			defer fronts[index].WaitForCleanups()
			for count := range 16 {
				f.requireRCode(fronts[index], dns.RcodeSuccess, setText(fmt.Sprint(count), "a")...)
			}
		}
		var clients sync.WaitGroup
		for client := range 64 {
			front, commands := fronts[client%len(fronts)], setText(fmt.Sprint(client), labels[client%2], labels[1-client%2])
			clients.Go(func() {
				for range 3 {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					assert.NoError(t, front.Apply(ctx, Request{Update: parseUpdate(t, commands...), Credential: front.credential}).Err)
					cancel()
				}
			})
		}
		clients.Wait()
	})
}

package update

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// longText makes 16 names an oversized stripe.
var longText = strings.Repeat("x", zone.SplitSize/16)

// fillSubtree leaves the stripe of "sub" oversized and unsplit.
func (f *fixture) fillSubtree() (labels []string) {
	for index := range 16 {
		labels = append(labels, fmt.Sprintf("n%d.sub", index))
		f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText(longText, labels[index])...)
	}
	require.False(f, f.isSplit())
	return labels
}

func (f *fixture) isSplit() bool {
	result, err := ReadStripe(f.Context(), f.store, f.makeKey("sub"))
	f.requireSuccess(err)
	return zone.GetSplitRecord(result.Value).Exists
}

func TestConcurrentUpdatesSurviveSplits(t *testing.T) {
	for seed := range uint64(60) {
		f := newFixture(t)
		s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), stepDuration: time.Duration(1+seed%3*10_000) * time.Microsecond}
		var acknowledged []string
		for writer := range 4 {
			s.start(f, int(seed%2)*40, func(front *frontEnd) {
				for index := range 20 {
					label := fmt.Sprintf("n%d-%d.deep.sub", writer, index)
					result, cleanup := f.execute(front, setText(longText, label)...)
					if require.True(t, result.Err == nil || seed%2 == 1, "seed %d: %v", seed, result.Err); result.Err == nil {
						acknowledged = append(acknowledged, label)
					}
					if cleanup != nil {
						_ = cleanup(t.Context())
					}
				}
			})
		}
		s.run(t)
		f.sweep()
		f.requireText(longText, acknowledged...)
		require.Zero(t, f.countGarbage(), "seed %d", seed)
	}
}

func TestLargeAdditionIsSplitAfterTheResponse(t *testing.T) {
	f := newFixture(t)
	var labels []string
	for index := range 20 {
		labels = append(labels, fmt.Sprintf("n%d.sub", index))
	}
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText(longText, labels...)...)
	f.requireText(longText, labels...)
}

func TestUnavailableChildShardDoesNotStopUpdates(t *testing.T) {
	f := newFixture(t)
	f.fillSubtree()
	front, shardCount := f.startFrontEnd(), f.admin.GetState().ShardCount
	front.view.ReadHook = func(key kv.Key) error {
		if key.Shard(shardCount) != f.makeKey("sub").Shard(shardCount) {
			return kv.ErrNoQuorum
		}
		return nil
	}
	f.requireRCode(front, dns.RcodeSuccess, setText("1", "new.sub")...)
	require.False(t, f.isSplit())
}

func TestCopyOfAMessageIsNotAppliedAfterASplit(t *testing.T) {
	f := newFixture(t)
	labels, shardCount := f.fillSubtree()[:15], f.admin.GetState().ShardCount
	var moved string
	for _, label := range labels {
		if f.makeKey(label).Shard(shardCount) != f.makeKey("sub").Shard(shardCount) {
			moved = label
		}
	}
	send := func(front *frontEnd, idempotencyKey kv.IdempotencyKey, commands ...string) {
		result := front.Apply(t.Context(), Request{Update: parseUpdate(t, commands...), Credential: front.credential, IdempotencyKey: idempotencyKey})
		front.WaitForCleanups()
		require.Equal(t, dns.RcodeSuccess, result.RCode, result.Reason)
	}
	// A front end that has failed to split changes the stripe as it is.
	unable, front := f.startFrontEnd(), f.startFrontEnd()
	unable.view.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
	send(unable, kv.IdempotencyKey{Fingerprint: 1, Expiry: 1000, ReceivedAt: 700}, setText(longText+"1", moved)...)
	send(front, kv.IdempotencyKey{Fingerprint: 2, Expiry: 1000, ReceivedAt: 700}, setText("2", moved)...)
	require.True(t, f.isSplit())
	send(front, kv.IdempotencyKey{Fingerprint: 1, Expiry: 1000, ReceivedAt: 710}, setText(longText+"1", moved)...)
	f.requireText("2", moved)

	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		require.Equal(t, f.makeKey(moved), write.Key, "a later message needs no check of the parent")
		return kvtest.NoFault
	}
	send(front, kv.IdempotencyKey{Fingerprint: 3, Expiry: 1001, ReceivedAt: 701}, setText("3", moved)...)
}

func TestConditionBelowAnUnknownMarker(t *testing.T) {
	f := newFixture(t)
	f.fillSubtree()
	written, _ := f.execute(f.startFrontEnd(), setText("1", "new.sub")...)
	require.True(t, f.isSplit())
	conditions := []Condition{{Name: []byte(catalogtest.ParseName(t, "new.sub.test.")), Version: written.Version}}
	for _, expected := range []int{dns.RcodeSuccess, dns.RcodeNXRrset} {
		front := f.startFrontEnd()
		result := front.Apply(
			t.Context(),
			Request{Update: parseUpdate(t, setText("2", "new.sub", "a")...), Credential: front.credential, Conditions: conditions},
		)
		front.WaitForCleanups()
		require.Equal(t, expected, result.RCode, result.Reason)
	}
}

func TestEarlierUpdateWaitsForASplit(t *testing.T) {
	f := newFixture(t)
	f.fillSubtree()
	splitter, other := f.startFrontEnd(), f.startFrontEnd()
	earlier := other.newExecution(Request{Update: parseUpdate(t, setText("1", "early.sub")...), Credential: other.credential})
	var waitDuration time.Duration
	// Write 1 is refused, write 2 takes the first locks of the split, and the split stalls before write 3.
	runBeforeWrite(splitter, 3, func() {
		startedAt := f.getTime()
		require.NoError(t, earlier.getResult(t.Context()).Err)
		waitDuration = f.getTime().Sub(startedAt)
	})
	f.requireRCode(splitter, dns.RcodeSuccess, setText("2", "late.sub")...)
	require.GreaterOrEqual(t, waitDuration, transaction.AbandonTimeout)
	f.requireText("1", "early.sub")
	f.requireText("2", "late.sub")
}

// Every label between the apex and the names becomes a split point, as in a reverse zone of IPv6.
func TestRoundsOfADeepSplitDoNotDependOnItsDepth(t *testing.T) {
	countReadRounds := func(depth int) (counts []int64) {
		f, suffix := newFixture(t), strings.Repeat(".0", depth)+".sub"
		var deletions []string
		for index := range 16 {
			f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText(longText, fmt.Sprint("n", index, suffix))...)
			deletions = append(deletions, fmt.Sprint("delete n", index, suffix))
		}
		// These split the stripe, make every split point childless, and give each a child again.
		for _, commands := range [][]string{setText("1", "n0"+suffix), deletions, setText("2", "n0"+suffix)} {
			front := f.startFrontEnd()
			result, cleanup := f.execute(front, commands...)
			require.NoError(t, result.Err)
			if counts = append(counts, front.view.ReadCalls.Load()); cleanup != nil {
				require.NoError(t, cleanup(t.Context()))
			}
		}
		require.True(t, f.isSplit())
		f.requireText("2", "n0"+suffix)
		return counts
	}
	require.Equal(t, countReadRounds(8), countReadRounds(22))
}

func TestSplitOutlastsTheDeadlineOfItsUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.fillSubtree()
		front := f.startFrontEnd()
		front.view.ReadHook = func(kv.Key) error {
			time.Sleep(50 * time.Millisecond)
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		result := front.Apply(ctx, Request{Update: parseUpdate(t, setText("1", "new.sub")...), Credential: front.credential})
		require.Equal(t, dns.RcodeServerFailure, result.RCode)
		front.WaitForCleanups()
		require.True(t, f.isSplit())
	})
}

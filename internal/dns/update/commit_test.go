package update

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// A transaction on two shards writes: 1 and 2 locks, 3 decision, 4 preparation, 5 and 6 releases, 7 deletion of the status record.
const decisionWrite, preparationWrite, deletionWrite = 3, 4, 7

// addNamesInShards returns, for each shard, a label whose stripe is there and holds "0".
func (f *fixture) addNamesInShards(shards ...kv.ShardID) (labels []string) {
	for _, shard := range shards {
		labels = append(labels, f.findLabelInShard(shard))
	}
	f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText("0", labels...)...)
	return labels
}

// failInsteadOfWaiting makes front give up as soon as it has to wait.
func failInsteadOfWaiting(front *frontEnd) {
	front.view.SleepHook = func(time.Duration) { front.view.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum } }
}

func TestSweepFinishesACrashAtEachStep(t *testing.T) {
	for writeNumber := 1; writeNumber <= deletionWrite; writeNumber++ {
		for _, fault := range []kvtest.Fault{kvtest.LoseRequest, kvtest.LoseResponse} {
			f := newFixture(t)
			labels, crashed := f.addNamesInShards(1, 2), f.startFrontEnd()
			crashAtWrite(crashed, writeNumber, fault)
			result, cleanup := f.execute(crashed, setText("1", labels...)...)
			_ = cleanup(t.Context())
			require.Equal(t, writeNumber > preparationWrite, result.RCode == dns.RcodeSuccess, "write %d: %+v", writeNumber, result)
			expected := "0"
			if writeNumber > decisionWrite || writeNumber == decisionWrite && fault == kvtest.LoseResponse {
				expected = "1"
			}
			f.requireText(expected, labels...)
			f.sweep()
			f.requireText(expected, labels...)
			require.Zero(t, f.countGarbage(), "write %d, fault %d", writeNumber, fault)
		}
	}
}

// The front end crashes after one lock, and before its status record is stored.
func (f *fixture) abandonLockWithoutStatusRecord() (labels []string) {
	labels, crashed := f.addNamesInShards(1, 2), f.startFrontEnd()
	crashed.replaceInputs(&reversedStore{crashed.view}, f.getTime)
	crashAtWrite(crashed, 2, kvtest.LoseRequest)
	f.execute(crashed, setText("1", labels...)...)
	f.requireText("0", labels...)
	return labels
}

func TestSweepReleasesALockWithoutAStatusRecord(t *testing.T) {
	f := newFixture(t)
	labels := f.abandonLockWithoutStatusRecord()
	require.NotZero(t, f.countGarbage())
	f.sweep()
	f.requireText("0", labels...)
	require.Zero(t, f.countGarbage())
}

func TestLookupReleasesALockWithoutAStatusRecord(t *testing.T) {
	f := newFixture(t)
	labels := f.abandonLockWithoutStatusRecord()
	require.Equal(t, 2, f.countGarbage(), "the lock and its participant record")
	f.advanceClock(time.Minute)
	f.requireSuccess(f.startFrontEnd().CleanStripe(t.Context(), f.makeKey(labels[1])))
	f.requireText("0", labels...)
	require.Equal(t, 1, f.countGarbage(), "the participant record")
}

// TestLateStatusRecordIsRefused delays the home participant until another writer has taken the other key.
func TestLateStatusRecordIsRefused(t *testing.T) {
	f := newFixture(t)
	labels, slow, other := f.addNamesInShards(1, 2), f.startFrontEnd(), f.startFrontEnd()
	slow.replaceInputs(&reversedStore{slow.view}, f.getTime)
	runBeforeWrite(slow, 2, func() { f.requireRCode(other, dns.RcodeSuccess, setText("2", labels[1])...) })
	f.requireRCode(slow, dns.RcodeSuccess, setText("1", labels...)...)
	f.requireText("1", labels...)
	require.EqualValues(t, 1, slow.Counters.Restarts.Load())
}

// reversedStore performs the writes of a call from last to first.
type reversedStore struct{ *kvtest.Store }

func (s *reversedStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	results := make([]kv.WriteResult, len(writes))
	for index := len(writes) - 1; index >= 0; index-- {
		results[index] = s.Store.Write(ctx, writes[index])[0]
	}
	return results
}

// TestOldestTransactionCompletes starts a younger transaction on the same keys before each write of the oldest.
func TestOldestTransactionCompletes(t *testing.T) {
	f := newFixture(t)
	labels, oldest := f.addNamesInShards(1, 2), f.startFrontEnd()
	writeCount := 0
	oldest.view.WriteHook = func(kv.Write) kvtest.Fault {
		writeCount++
		require.Less(t, writeCount, 12, "younger transactions keep taking the keys")
		younger := f.startFrontEnd()
		failInsteadOfWaiting(younger)
		if _, cleanup := f.execute(younger, setText("2", labels...)...); writeCount%4 == 0 {
			_ = cleanup(t.Context())
		}
		return kvtest.NoFault
	}
	result, _ := f.execute(oldest, setText("1", labels...)...)
	require.NoError(t, result.Err)
	f.requireText("1", labels...)
}

func TestSharedPrerequisiteDoesNotBlock(t *testing.T) {
	f := newFixture(t)
	labels, first, second, writer := f.addNamesInShards(1, 2, 3), f.startFrontEnd(), f.startFrontEnd(), f.startFrontEnd()
	prerequisite := fmt.Sprintf(`yxrrset %s TXT "0"`, labels[0])
	failInsteadOfWaiting(second)
	failInsteadOfWaiting(writer)
	runBeforeWrite(first, decisionWrite, func() {
		f.requireRCode(second, dns.RcodeSuccess, append(setText("1", labels[2]), prerequisite)...)
		result, _ := f.execute(writer, setText("1", labels[0])...)
		require.Error(t, result.Err, "a change of the prerequisite passed its shared lock")
	})
	f.requireRCode(first, dns.RcodeSuccess, append(setText("1", labels[1]), prerequisite)...)
	f.requireText("1", labels[1:]...)
	require.Zero(t, first.Counters.Restarts.Load())
	require.Zero(t, f.countGarbage())
}

// TestNoWriteSkew has each of several updates create a name on the condition that the next does not exist.
// In a serial order at least one of them fails.
func TestNoWriteSkew(t *testing.T) {
	for seed := range uint64(200) {
		f := newFixture(t)
		s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), stepDuration: time.Duration(seed%4) * transaction.AbandonTimeout / 30}
		count, successCount := 2+int(seed%3), 0
		for index := range count {
			s.start(f, 0, func(front *frontEnd) {
				result, _ := f.execute(front, append(setText("1", fmt.Sprint("n", index)), fmt.Sprint("nxdomain n", (index+1)%count))...)
				if result.RCode == dns.RcodeSuccess {
					successCount++
				}
			})
		}
		s.run(t)
		require.True(t, successCount > 0 && successCount < count, "seed %d: %d of %d updates succeeded", seed, successCount, count)
	}
}

func TestTransactionUsesOnlyItsOwnShards(t *testing.T) {
	f := newFixture(t)
	labels, front := f.addNamesInShards(1, 2), f.startFrontEnd()
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		require.Contains(t, []kv.ShardID{1, 2}, write.GetShard(f.admin.GetState().ShardCount))
		return kvtest.NoFault
	}
	for index := range 20 {
		f.requireRCode(front, dns.RcodeSuccess, setText(fmt.Sprint(index), labels...)...)
	}
}

func TestUnavailableShardLeavesNoLockElsewhere(t *testing.T) {
	f := newFixture(t)
	labels, front := f.addNamesInShards(1, 2), f.startFrontEnd()
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.GetShard(f.admin.GetState().ShardCount) == 1 {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	result, cleanup := f.execute(front, setText("1", labels...)...)
	require.Equal(t, dns.RcodeServerFailure, result.RCode)
	require.Error(t, cleanup(t.Context()))
	require.Zero(t, f.countGarbage())
}

// The abort of a transaction is never refused, so a client that retries would fill the disks with log entries.
func TestRefusedTransactionsWriteNothingAfterTheFirst(t *testing.T) {
	f := newFixture(t)
	labels, front := f.addNamesInShards(1, 2), f.startFrontEnd()
	var admittedCount atomic.Int64
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Class != kv.ClassCleanup {
			return kvtest.RefuseForSpace
		}
		admittedCount.Add(1)
		return kvtest.NoFault
	}
	for range 2 {
		admittedCount.Store(0)
		f.requireRCode(front, dns.RcodeServerFailure, setText("1", labels...)...)
		front.WaitForCleanups()
	}
	require.Zero(t, admittedCount.Load())
	front.view.WriteHook = nil
	f.requireRCode(front, dns.RcodeSuccess, setText("2", labels...)...)
	f.requireText("2", labels...)
}

func TestRepeatedTransactionAppliesOnce(t *testing.T) {
	f := newFixture(t)
	send := func(fingerprint uint64, receivedAt int64, commands ...string) int {
		front := f.startFrontEnd()
		defer front.WaitForCleanups()
		idempotencyKey := kv.IdempotencyKey{Fingerprint: fingerprint, Expiry: 1000, ReceivedAt: receivedAt}
		return front.Apply(t.Context(), Request{Update: parseUpdate(t, commands...), Credential: front.credential, IdempotencyKey: idempotencyKey}).RCode
	}
	creation := append(setText("1", "new", "b"), "nxdomain new")
	require.Equal(t, dns.RcodeSuccess, send(1, 700, creation...))
	require.Equal(t, dns.RcodeServerFailure, send(1, 700, creation...), "an early copy, which may be another client's update")
	require.Equal(t, dns.RcodeSuccess, send(1, 700+minRetransmissionSeconds, creation...), "a copy while the name exists")
	require.Equal(t, dns.RcodeYXDomain, send(2, 701, creation...))
	require.Equal(t, dns.RcodeSuccess, send(3, 702, "delete new", "delete b"))
	require.Equal(t, dns.RcodeSuccess, send(1, 710, creation...), "a copy after the deletion")
	require.Equal(t, dns.RcodeYXDomain, send(2, 710, creation...), "a copy of the refused update")
	f.requireText("", "new", "b")
	require.Zero(t, f.countGarbage())
}

func (f *fixture) newTransaction(count int, kind MutationKind, expected, value []byte) Transaction {
	request := Transaction{Zone: f.getZone().ID, CatalogVersion: f.admin.GetState().Version}
	for index := range count {
		key := f.admin.GetState().MakeKey(request.Zone, fmt.Append(nil, index))
		request.Mutations = append(request.Mutations, Mutation{Key: key, Kind: kind, Expected: expected, Value: value})
	}
	return request
}

func TestGeneralTransaction(t *testing.T) {
	// Many keys need several participants in a shard, and large values several writes for a participant.
	for count, size := range map[int]int{1: 10, 30_000: 10, 80: zone.MaxStripeSize} {
		f := newFixture(t)
		front, first, second := f.startFrontEnd(), bytes.Repeat([]byte{9}, size), []byte{9}
		requireValues := func(request Transaction, expected []byte) {
			front.WaitForCleanups()
			require.Zero(t, f.countGarbage())
			for _, mutation := range request.Mutations {
				result, err := ReadStripe(t.Context(), f.store, mutation.Key)
				require.True(
					t,
					err == nil && bytes.Equal(result.Value, expected),
					"%d keys: %d bytes, error %v",
					count,
					len(result.Value),
					err,
				)
			}
		}
		request := f.newTransaction(count, MutationPut, nil, first)
		_, err := front.Commit(t.Context(), request)
		require.NoError(t, err)
		requireValues(request, first)

		request = f.newTransaction(count, MutationSwap, first, second)
		request.Mutations[count-1].Kind, request.Mutations[count-1].Expected = MutationCheck, nil
		_, err = front.Commit(t.Context(), request)
		require.Equal(t, &ConflictError{Index: count - 1}, err)
		requireValues(request, first)

		request = f.newTransaction(count, MutationSwap, first, second)
		request.NeedsResolution = true
		versions, err := front.Commit(t.Context(), request)
		require.NoError(t, err)
		requireValues(request, second)
		last, _ := ReadStripe(t.Context(), f.store, request.Mutations[count-1].Key)
		require.Equal(t, last.Version, versions[count-1])
	}
}

func TestTransactionOfAReplacedZoneIsStale(t *testing.T) {
	for count := 1; count <= 2; count++ {
		f := newFixture(t)
		front, request := f.startFrontEnd(), f.newTransaction(count, MutationPut, nil, []byte{9})
		f.importZone()
		_, err := front.Commit(t.Context(), request)
		require.ErrorIs(t, err, ErrStaleCatalog)
		front.WaitForCleanups()
	}
}

func TestAdmissionBoundsLargeTransactionsAndQueuesConflicts(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	front.view.SleepHook = nil
	var clients sync.WaitGroup
	for client := range 32 {
		request := f.newTransaction(1000*(client+1), MutationPut, nil, []byte{9})
		request.Mutations = request.Mutations[1000*client:]
		clients.Go(func() {
			_, err := front.Commit(t.Context(), request)
			require.NoError(t, err)
			require.LessOrEqual(t, f.countGarbage(), transaction.MaxLargeCost+transaction.MaxLargeCost/10)
		})
	}
	clients.Wait()
	request := Request{Update: parseUpdate(t, setText("1", "a", "b")...), Credential: front.credential}
	for range 64 {
		clients.Go(func() { require.NoError(t, front.Apply(t.Context(), request).Err) })
	}
	clients.Wait()
	front.WaitForCleanups()
	require.Zero(t, front.Counters.Restarts.Load())
}

// A front end whose clock is far ahead meets the lock of a transaction that commits a few polls later.
func TestSkewedClockAbortsNoRunningTransaction(t *testing.T) {
	f := newFixture(t)
	first, ahead := f.startFrontEnd(), f.startFrontEnd()
	ahead.replaceInputs(ahead.view, func() time.Time { return f.getTime().Add(100 * time.Second) })
	firstKey, secondKey := f.makeKey("a"), f.makeKey("b")
	decisionNumber := 3
	if shardCount := f.admin.GetState().ShardCount; firstKey.Shard(shardCount) == secondKey.Shard(shardCount) {
		decisionNumber = 2
	}
	runBeforeWrite(first, decisionNumber, func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		pollCount := 0
		ahead.view.SleepHook = func(time.Duration) {
			if pollCount++; pollCount == 5 {
				cancel()
			}
		}
		ahead.Execute(ctx, Request{Update: parseUpdate(t, setText("2", "a")...), Credential: ahead.credential})
	})
	f.requireRCode(first, dns.RcodeSuccess, setText("1", "a", "b")...)
	require.Zero(t, first.Counters.Restarts.Load())
}

// Each distinct key would leave a tombstone while a member is down.
func TestTransactionsReuseTheKeysOfTheirRecords(t *testing.T) {
	f := newFixture(t)
	front, recordKeys := f.startFrontEnd(), map[kv.Key]bool{}
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		for _, item := range write.Items {
			if item.Key.Zone() == kv.TransactionZone {
				recordKeys[item.Key] = true
			}
		}
		return kvtest.NoFault
	}
	for index := range 50 {
		f.requireRCode(front, dns.RcodeSuccess, setText(fmt.Sprint(index), "a", "b")...)
	}
	require.LessOrEqual(t, len(recordKeys), 2)
}

// Each write takes 400 ms, and the servers sweep after each.
func TestSweepsAbortNoTransactionBetweenDistantSites(t *testing.T) {
	f := newFixture(t)
	labels, front, server := f.addNamesInShards(1, 2), f.startFrontEnd(), f.startFrontEnd()
	front.view.WriteHook = func(kv.Write) kvtest.Fault {
		f.advanceClock(400 * time.Millisecond)
		for _, item := range f.store.ListItems(kv.TransactionZone) {
			if transaction.IsParticipantKey(item.Key) {
				f.requireSuccess(server.FinishAbandoned(t.Context(), item.Key))
			}
		}
		return kvtest.NoFault
	}
	for index := range 10 {
		f.requireRCode(front, dns.RcodeSuccess, setText(fmt.Sprint(index), labels...)...)
	}
	require.LessOrEqual(t, front.Counters.Restarts.Load(), uint64(1), "only the first transaction has no estimate of a round")
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// These scenarios need no faults of servers, only an order of steps, so they run on the in-memory store.

func expectTransfer(t *testing.T, c *changelogtest.Cluster, expected string) {
	t.Helper()
	if serial, texts := c.Transfer(); strings.Join(texts, " ") != expected {
		t.Fatalf("%s serial %d has the texts %q, expected %q", violationPrefix, serial, texts, expected)
	}
}

// newSkewedCluster returns a cluster whose sequencer's clock is an hour ahead of the leaders'.
func newSkewedCluster(t *testing.T) (c *changelogtest.Cluster, low, high string) {
	// The hash secret is random, and the serial must not share a shard with the names of a scenario.
	for c == nil || c.Catalog.GetState().MakeKey(c.Zone.ID, c.Zone.Layout.Apex).Shard(c.Memory.GetShardCount()) <= 4 {
		c = changelogtest.NewCluster(t)
	}
	c.ClockOffset = time.Hour
	c.SetText("old", c.FindLabel(1), c.FindLabel(2))()
	c.RunRounds(3)
	return c, c.FindLabel(1), c.FindLabel(2)
}

func TestSerialWaitsForEveryChange(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	checkWholeTransaction(t, c, low, high)
}

func checkWholeTransaction(t *testing.T, c *changelogtest.Cluster, low, high string) {
	finish := c.SetText("new", low, high, c.FindLabel(3))
	// This writer changes nothing, but releases the one lock that it meets.
	c.SetText("new", low)()
	c.RunRounds(4)
	expectTransfer(t, c, "old old")
	finish()
	c.RunRounds(3)
	expectTransfer(t, c, "new new new")
}

// A transaction has one lock before a round, and does the rest between the reads of two counters in the last pass.
// The round sees only its half in shard 2, and also has a new serial.
func TestSerialWaitsForSecondPass(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	c.SetText("other", c.FindLabel(3))()
	c.RunRounds(1)
	continueTransaction, stop := iter.Pull(func(yield func(struct{}) bool) {
		c.Memory.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Shard == 1 {
				c.Memory.WriteHook = nil
				yield(struct{}{})
			}
			return kvtest.NoFault
		}
		c.SetText("new", high, low)()
	})
	defer stop()
	continueTransaction()
	passCount := 0
	c.Memory.ReadHook = func(key kv.Key) error {
		if key == kv.MakeShardKey(kv.JournalZone, 2, c.Memory.GetShardCount(), 0) {
			if passCount++; passCount == 2 {
				continueTransaction()
			}
		}
		return nil
	}
	c.RunRounds(1)
	require.GreaterOrEqual(t, passCount, 2)
	expectTransfer(t, c, "old old other")
	c.RunRounds(3)
	expectTransfer(t, c, "new new other")
}

func TestChangeWaitsForEarlierChangeOfItsKey(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	finish := c.SetText("first", low, high)
	c.SetText("second", low)()
	c.RunRounds(4)
	expectTransfer(t, c, "old old")
	finish()
	c.RunRounds(3)
	expectTransfer(t, c, "first second")
}

// staleKeyStore returns an earlier value of one key, as followers do that have yet to apply a log entry.
type staleKeyStore struct {
	kv.Store
	key    kv.Key
	result kv.ReadResult
}

func (s *staleKeyStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(ctx, keys...)
	if index := slices.Index(keys, s.key); index >= 0 && err == nil {
		results[index] = s.result
	}
	return results, err
}

// A writer has read the status record of a commit whose log entry is not acknowledged, so the journal does not show that commit yet.
func TestChangeHoldsTheSerialUntilItsCommitIsRead(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	store := &staleKeyStore{Store: c.Memory, key: kv.MakeShardKey(kv.JournalZone, 1, c.Memory.GetShardCount(), 0)}
	results, err := c.Memory.Read(t.Context(), store.key)
	require.NoError(t, err)
	store.result, c.Sequencer = results[0], c.NewSequencer(store)
	finish := c.SetText("first", low, high)
	c.SetText("second", high)()
	c.RunRounds(4)
	expectTransfer(t, c, "old old")
	finish()
	store.key = kv.Key{}
	c.RunRounds(3)
	expectTransfer(t, c, "first second")
}

func TestSerialsKeepTheOrderOfUpdates(t *testing.T) {
	c := changelogtest.NewCluster(t)
	finish := c.SetText("first", c.FindLabel(1), c.FindLabel(2))
	c.SetText("second", c.FindLabel(3))()
	c.RunRounds(4)
	expectTransfer(t, c, "")
	finish()
	c.RunRounds(3)
	expectTransfer(t, c, "first first second")
}

// expectOrderUnderLoad runs rounds while addLoad has pairs of consecutive updates made, each to a lower and then to a higher shard.
func expectOrderUnderLoad(t *testing.T, addLoad func(store *kvtest.Store, updatePair func())) (serial uint32) {
	c, low, high := newSkewedCluster(t)
	c.SetText("0-first", low)()
	c.SetText("0-second", high)()
	c.RunRounds(3)
	store, pairCount := c.Memory.NewView(), 0
	addLoad(store, func() {
		pairCount++
		c.SetText(fmt.Sprint(pairCount, "-first"), low)()
		c.SetText(fmt.Sprint(pairCount, "-second"), high)()
	})
	c.Sequencer = c.NewSequencer(store)
	for range 8 {
		c.RunRounds(1)
		var texts []string
		serial, texts = c.Transfer()
		number, _, _ := strings.Cut(texts[0], "-")
		if !slices.Equal(texts, []string{number + "-first", number + "-second"}) {
			t.Fatalf("%s serial %d has the texts %q, expected those of one pair", violationPrefix, serial, texts)
		}
	}
	return serial
}

func updateDuringEachPass(store *kvtest.Store, updatePair func()) {
	store.ReadHook = func(key kv.Key) error {
		if key == kv.MakeShardKey(kv.JournalZone, 2, store.GetShardCount(), 0) {
			updatePair()
		}
		return nil
	}
}

func TestPassOverABusyZoneOrdersNothing(t *testing.T) { expectOrderUnderLoad(t, updateDuringEachPass) }

func TestBusyZoneGetsSerialsByAPause(t *testing.T) {
	if serial := expectOrderUnderLoad(t, updateDuringEachPass); serial < 9 {
		t.Fatalf("%s the serial is %d after 8 rounds, expected at least 9", violationPrefix, serial)
	}
}

// In every second pause, that of shard 1 has timed out before that of shard 2 begins.
func TestInterruptedPauseOrdersNothing(t *testing.T) {
	expectOrderUnderLoad(t, func(store *kvtest.Store, updatePair func()) {
		updateDuringEachPass(store, updatePair)
		pauseCount := 0
		store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePause && write.Shard == 2 {
				if pauseCount++; pauseCount%2 == 0 {
					updatePair()
				}
			}
			return kvtest.NoFault
		}
	})
}

// The first change is in the history, and the last is only in a journal.
func TestTransferUndoesLaterChanges(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	c.SetText("first", low)()
	c.RunRounds(1)
	c.SetText("second", low, high)()
	expectTransfer(t, c, "first old")
}

// laggingStore hides the records of the journals until its next write, as followers do that have yet
// to apply the entry of a counter that was written back.
type laggingStore struct {
	kv.Store
	isLagging bool
}

func (s *laggingStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(ctx, keys...)
	for index := range results {
		if key := keys[index]; s.isLagging && key.Zone() == kv.JournalZone && key.Compare(key.WithSuffix(journal.FirstRecord)) >= 0 {
			results[index] = kv.ReadResult{}
		}
	}
	return results, err
}

func (s *laggingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	s.isLagging = s.isLagging && len(writes) == 0
	return s.Store.Write(ctx, writes...)
}

func TestJournalRecordFollowsItsCounter(t *testing.T) {
	c := changelogtest.NewCluster(t)
	// The changes are too large to stay in the counter.
	for _, text := range []string{strings.Repeat("x", 250), strings.Repeat("y", 250), "new"} {
		c.SetText(text, "a")()
	}
	if _, err := c.NewSequencer(&laggingStore{c.Memory, true}).RunRound(t.Context()); err != nil {
		t.Fatalf("%s %v", violationPrefix, err)
	}
	c.RunRounds(3)
	expectTransfer(t, c, "new")
}

// A registration is blocked in one round, and later finds its prerequisite met by a transaction that is still unfinished.
func TestSerialKeepsTheOrderOfAPrerequisite(t *testing.T) {
	c, host, domain := newSkewedCluster(t)
	c.SetText("old", c.FindLabel(3))()
	c.RunRounds(1)
	// Until the registration has ended, the blocker keeps a lock, and so holds the serial of the last round.
	finishBlocker, finishHost := c.SetText("blocker", host, c.FindLabel(4), c.FindLabel(3)), func() {}
	store, writeCount := c.Memory.NewView(), 0
	store.WriteHook = func(kv.Write) kvtest.Fault {
		// The third write repeats the blocked lock.
		if writeCount++; writeCount == 3 {
			c.RunRounds(1)
			finishHost = c.SetText("host", host, c.FindLabel(4))
		}
		return kvtest.NoFault
	}
	younger := update.NewCoordinator(store, c.Catalog, update.Options{Now: func() time.Time { return time.Now().Add(time.Minute) }})
	result, cleanup := younger.Execute(t.Context(), c.NewRequest("yxrrset "+host+" TXT host", "add "+domain+" 60 TXT registered"))
	require.NoError(t, errors.Join(result.Err, cleanup(t.Context())))
	finishBlocker()
	c.RunRounds(3)
	expectTransfer(t, c, "blocker blocker blocker old")
	finishHost()
	c.RunRounds(3)
	expectTransfer(t, c, "blocker host host old registered")
}

// A transaction waits for one of its keys, whose holder then finishes. It keeps its other lock meanwhile.
func TestBlockedTransactionDelaysNoSerial(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	finishBlocker, store, writeCount := c.SetText("blocker", low, c.FindLabel(4)), c.Memory.NewView(), 0
	store.WriteHook = func(kv.Write) kvtest.Fault {
		// The third write repeats the blocked lock.
		if writeCount++; writeCount == 3 {
			finishBlocker()
			c.SetText("other", c.FindLabel(3))()
			c.RunRounds(3)
			expectTransfer(t, c, "blocker blocker old other")
			require.NoError(t, c.GetLog().WaitUntilSealed(t.Context(), c.Zone.ID, 0))
		}
		return kvtest.NoFault
	}
	result, cleanup := update.NewCoordinator(store, c.Catalog, update.Options{}).
		Execute(t.Context(), c.NewRequest("add "+low+" 60 TXT waiter", "add "+high+" 60 TXT waiter"))
	require.NoError(t, errors.Join(result.Err, cleanup(t.Context())))
	c.RunRounds(3)
	expectTransfer(t, c, "blocker blocker old other waiter waiter")
}

// A transaction has waited for a lock, and is then acknowledged before another update begins.
func TestTransactionThatHasWaitedKeepsItsOrder(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	finishBlocker := c.SetText("blocker", low, c.FindLabel(4))
	finish := c.SetText("first", low, high)
	finishBlocker()
	c.SetText("second", c.FindLabel(3))()
	c.RunRounds(3)
	expectTransfer(t, c, "old old")
	finish()
	c.RunRounds(3)
	expectTransfer(t, c, "blocker first first second")
}

// A generation starts during two transactions. Their keys are then reused in turn, so that they are never both absent.
func TestGenerationStartsAlthoughRecordKeysAreReused(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	third, fourth := c.FindLabel(3), c.FindLabel(4)
	finishFirst, finishSecond := c.SetText("a", low, high), c.SetText("b", third, fourth)
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	c.Sequencer = c.NewSequencer(c.Memory)
	c.RunRounds(2)
	require.ErrorIs(t, c.GetLog().WaitUntilSealed(t.Context(), c.Zone.ID, 0), changelog.ErrNotSealed)
	finishFirst()
	c.RunRounds(2)
	require.ErrorIs(t, c.GetLog().WaitUntilSealed(t.Context(), c.Zone.ID, 0), changelog.ErrNotSealed)
	finishFirst = c.SetText("c", low, high)
	finishSecond()
	c.RunRounds(1)
	finishSecond = c.SetText("d", third, fourth)
	finishFirst()
	c.RunRounds(2)
	finishFirst = c.SetText("e", low, high)
	finishSecond()
	c.RunRounds(3)
	if err := c.TransferZone(t.Context(), c.Zone, func([]zone.Record) error { return nil }); err != nil {
		t.Fatalf("%s %v", violationPrefix, err)
	}
	expectTransfer(t, c, "c c d d")
	finishFirst()
}

// Each transaction is released a round after its acknowledgement, so each new serial is held in the journal behind the next one.
func TestEveryRoundOfOverlappingTransactionsGetsASerial(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	labels, finishPrevious := [][]string{{low, high}, {c.FindLabel(3), c.FindLabel(4)}}, func() {}
	for round := range 8 {
		finish := c.SetText(fmt.Sprint(round), labels[round%2]...)
		finishPrevious()
		finishPrevious = finish
		c.RunRounds(1)
		if round >= 2 {
			expectTransfer(t, c, fmt.Sprint(round-2, round-2, round-1, round-1))
		}
	}
}

// The sequencer of a busy zone writes its cursor beside its other writes, and another has taken that round with more events.
func TestSupersededSequencerWritesNoHead(t *testing.T) {
	c, low, high := newSkewedCluster(t)
	store, updateCount := c.Memory.NewView(), 0
	updateDuringEachPass(store, func() {
		updateCount++
		c.ClockOffset += time.Second // The next pause is due at once.
		c.SetText(fmt.Sprint("busy-", updateCount), high)()
	})
	superseded := c.NewSequencer(store)
	c.Sequencer = superseded
	c.RunRounds(4)
	winner := c.Memory.NewView()
	c.Sequencer = c.NewSequencer(winner)
	winner.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Key.Zone() == c.Zone.ID.GetChangelogZone() {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	// The winner stores the cursor of the round that the other has just read, and then fails.
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WriteCompareAndSwap {
			store.WriteHook = nil
			c.SetText("new", low)()
			_, err := c.Sequencer.RunRound(t.Context())
			require.Error(t, err)
		}
		return kvtest.NoFault
	}
	_, err := superseded.RunRound(t.Context())
	require.Error(t, err)
	require.Nil(t, store.WriteHook)
	winner.WriteHook = nil
	c.RunRounds(4)
	history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, nil, nil)
	require.NoError(t, err)
	for _, delta := range history {
		if slices.ContainsFunc(delta.Added, func(record zone.Record) bool { return string(record.Data) == "\x03new" }) {
			return
		}
	}
	t.Fatalf("%s no delta adds the text new", violationPrefix)
}

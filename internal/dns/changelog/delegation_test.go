package changelog_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const (
	busyNameCount = 60
	busyTextSize  = 1000
)

// busyCluster changes busyNameCount names after each instant and during each pass, so that every round needs a pause.
type busyCluster struct {
	*changelogtest.Cluster
	t *testing.T
	// isIdle stops the load. finish releases the last transaction, which thus straddles an instant.
	isIdle      bool
	finish      func()
	changeCount int
}

// countingStore counts the copies, and the bytes of the sequencer's writes and of what it gets from the journals.
type countingStore struct {
	*leaderStore
	byteCount, copyCount int
}

func (s *countingStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	results, err := s.leaderStore.Read(ctx, keys...)
	for index, result := range results {
		if keys[index].Zone() == kv.JournalZone {
			s.byteCount += len(result.Value)
		}
	}
	return results, err
}

func (s *countingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	results := s.leaderStore.Write(ctx, writes...)
	for index := range writes {
		if s.byteCount += len(writes[index].Data) + len(results[index].Output); isCopy(&writes[index]) {
			s.copyCount++
		}
	}
	return results
}

func isCopy(write *kv.Write) bool {
	return write.Kind == kv.WriteEvaluate && write.Data[0] == journal.OperationCopy
}

func newBusyCluster(t *testing.T) (*busyCluster, *countingStore) {
	c := &busyCluster{Cluster: changelogtest.NewCluster(t), t: t, finish: func() {}}
	c.DelegationRate = 1
	store := c.newStore()
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(6)
	require.Positive(t, store.copyCount)
	return c, store
}

func (c *busyCluster) newStore() *countingStore {
	store, isPausing := &countingStore{leaderStore: newLeaderStore(c.Memory.NewView())}, false
	store.onPeriodEnd = func([]kv.WriteResult) { isPausing = true; c.changeNames() }
	store.ReadHook = func(key kv.Key) error {
		if key == kv.MakeShardKey(kv.JournalZone, 1, store.GetShardCount(), 0) && !isPausing {
			c.changeNames()
		}
		return nil
	}
	return store
}

func (c *busyCluster) changeNames() {
	if c.finish(); c.isIdle {
		c.finish = func() {}
		return
	}
	makeText := func() string {
		c.changeCount++
		return strings.TrimSpace(strings.Repeat(fmt.Sprintf("%0249d ", c.changeCount), busyTextSize/250))
	}
	c.SetText(makeText(), "@")()
	for index := range busyNameCount {
		c.SetText(makeText(), fmt.Sprint("n", index))()
	}
	c.finish = c.SetText(makeText(), c.FindLabel(1)+"-a", c.FindLabel(2)+"-b", c.FindLabel(3)+"-c")
}

// requireWholeHistory stops the load, and requires that the deltas from serial 1 lead to the full transfer.
func (c *busyCluster) requireWholeHistory() {
	c.t.Helper()
	c.isIdle = true
	c.changeNames()
	c.RunRounds(6)
	deltas, err := changelogtest.ReadDeltas(c.t.Context(), c.GetLog(), c.Zone, new(uint32(1)), nil)
	require.NoError(c.t, err)
	texts := map[string]string{}
	for _, delta := range deltas {
		for _, record := range delta.Removed[1:] {
			require.Equal(c.t, string(record.Data[1:]), texts[string(record.Name)], "a removed record")
			delete(texts, string(record.Name))
		}
		for _, record := range delta.Added[1:] {
			require.Equal(c.t, dns.TypeTXT, record.Type)
			require.NotContains(c.t, texts, string(record.Name))
			texts[string(record.Name)] = string(record.Data[1:])
		}
	}
	_, expected := c.Transfer()
	require.Len(c.t, expected, busyNameCount+4)
	require.Equal(c.t, expected, slices.Sorted(maps.Values(texts)))
}

// requireNoUnlistedPart compares the stored bytes of the history with those that its head accounts for.
func (c *busyCluster) requireNoUnlistedPart() {
	c.t.Helper()
	size, _, err := c.GetLog().MeasureHistory(c.t.Context(), c.Zone.ID, c.Zone.GetSettings().History)
	require.NoError(c.t, err)
	require.InDelta(c.t, size, measureStoredHistory(c.Cluster), busyNameCount*busyTextSize/4)
}

func TestValuesOfADelegatedZoneBypassTheSequencer(t *testing.T) {
	c, store := newBusyCluster(t)
	byteCount, changeCount := store.byteCount, c.changeCount
	c.RunRounds(10)
	require.GreaterOrEqual(t, c.changeCount-changeCount, 10*busyNameCount)
	require.Less(t, store.byteCount-byteCount, (c.changeCount-changeCount)*busyTextSize/4)
	c.requireWholeHistory()
	c.requireNoUnlistedPart()
}

func TestFullTransferUndoesDelegatedChanges(t *testing.T) {
	c, _ := newBusyCluster(t)
	var serial uint32
	view, err := c.GetLog().OpenView(t.Context(), c.Zone, func() error {
		serial = readSerial(t, c.Cluster)
		c.RunRounds(4)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, serial, view.SOA.GetSerial())
	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	require.NoError(t, err)
	require.Greater(t, len(deltas[0].Removed), busyNameCount)
	require.Subset(t, view.ListUnvisited(), deltas[0].Removed[1:])
}

func TestSuccessorCompletesADelegatedRound(t *testing.T) {
	for lostFrom := 0; ; lostFrom += 2 {
		c, store := newBusyCluster(t)
		writeCount := 0
		store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WriteEvaluate || write.Kind == kv.WriteCompareAndSwap {
				if writeCount++; writeCount > lostFrom {
					return kvtest.LoseRequest
				}
			}
			return kvtest.NoFault
		}
		c.ClockOffset += time.Second
		if _, err := c.Sequencer.RunRound(t.Context()); err == nil {
			require.Greater(t, lostFrom, store.GetShardCount())
			return
		}
		c.Sequencer = c.NewSequencer(c.Memory)
		c.requireWholeHistory()
	}
}

func TestReaderWaitsForThePartsOfTheLastRound(t *testing.T) {
	c, store := newBusyCluster(t)
	serial := readSerial(t, c.Cluster)
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if isCopy(&write) {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	c.ClockOffset += time.Second
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, kv.ErrUnknownOutcome)
	_, err = changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	require.ErrorIs(t, err, changelog.ErrNotSealed)

	log, view := c.GetLog(), c.Memory.NewView()
	log.Store, c.Sequencer = view, c.NewSequencer(c.Memory)
	view.SleepHook = func(time.Duration) { c.RunRounds(1) }
	deltas, err := changelogtest.ReadDeltas(t.Context(), log, c.Zone, &serial, nil)
	require.NoError(t, err)
	require.Greater(t, len(deltas[0].Added), busyNameCount)
}

func TestSupersededSequencerDeletesItsParts(t *testing.T) {
	c, store := newBusyCluster(t)
	superseded, copyCount := c.Sequencer, store.copyCount
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WriteCompareAndSwap {
			store.WriteHook, c.Sequencer = nil, c.NewSequencer(c.Memory)
			c.finish()
			c.finish = func() {}
			c.RunRounds(2)
		}
		return kvtest.NoFault
	}
	c.ClockOffset += time.Second
	_, err := superseded.RunRound(t.Context())
	require.Error(t, err)
	require.Greater(t, store.copyCount, copyCount)
	c.requireWholeHistory()
	c.requireNoUnlistedPart()
}

// refuseParts makes every second shard refuse the parts of refusedClasses.
func refuseParts(store *countingStore, refusedClasses ...kv.WriteClass) {
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if isCopy(&write) && slices.Contains(refusedClasses, write.Class) && write.GetShard(store.GetShardCount())%2 == 0 {
			return kvtest.RefuseForSpace
		}
		return kvtest.NoFault
	}
}

func TestPartsAreTrimmedOnFullDisks(t *testing.T) {
	c, store := newBusyCluster(t)
	for measureStoredHistory(c.Cluster) < 2<<20 {
		c.RunRounds(1)
	}
	limit := measureStoredHistory(c.Cluster) + 1<<20
	refuseParts(store, kv.ClassClient)
	c.RunRounds(10)
	serial := readSerial(t, c.Cluster)
	for range 5 {
		c.RunRounds(1)
		require.InDelta(t, limit, measureStoredHistory(c.Cluster), 1<<19)
	}
	_, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	require.NoError(t, err)
	c.requireNoUnlistedPart()
}

// The head of the first refused round does not wait for its parts.
func TestRefusedPartsWaitForSpace(t *testing.T) {
	for _, waitDuration := range []time.Duration{time.Second, spaceTimeout} {
		c, store := newBusyCluster(t)
		c.RunRounds(3)
		serial := readSerial(t, c.Cluster)
		refuseParts(store, kv.ClassClient, kv.ClassReplacement, kv.ClassSystem)
		var sizes [2]int
		for attempt := range sizes {
			c.ClockOffset += waitDuration
			_, err := c.Sequencer.RunRound(t.Context())
			require.ErrorIs(t, err, kv.ErrDiskFull)
			sizes[attempt] = measureStoredHistory(c.Cluster)
		}
		require.LessOrEqual(t, sizes[1], sizes[0], "the repetition of a round has stored its parts again")
		store.WriteHook = nil
		c.RunRounds(4)
		if waitDuration < spaceTimeout {
			c.requireWholeHistory()
			c.requireNoUnlistedPart()
			continue
		}
		c.isIdle = true
		c.changeNames()
		c.RunRounds(6)
		_, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
		require.ErrorIs(t, err, changelog.ErrNoHistory)
		laterSerial, texts := c.Transfer()
		require.Greater(t, laterSerial, serial+1)
		require.Len(t, texts, busyNameCount+4)
	}
}

// recordingBudget grants up to limit bytes.
type recordingBudget struct{ limit, size, peakSize int }

func (b *recordingBudget) TryGrow(size int) bool {
	if size <= b.limit {
		b.size, b.peakSize = size, max(b.peakSize, size)
	}
	return size <= b.limit
}

func (b *recordingBudget) Release() { b.size = 0 }

// Each delta has about 130 KB, and its parts take a round trip.
func TestReaderFetchesSeveralDeltasAtOnceWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newBusyCluster(t)
		serial := readSerial(t, c.Cluster)
		c.RunRounds(24)
		expected, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
		require.NoError(t, err)
		for limit, maxRoundTrips := range map[int]int{1 << 30: len(expected) / 2, 200_000: len(expected) + 2} {
			log, budget := c.GetLog(), &recordingBudget{limit: limit}
			log.Store = &distantStore{newLeaderStore(c.Memory.NewView())}
			history, err := log.OpenHistory(t.Context(), c.Zone, &serial, nil)
			require.NoError(t, err)
			var actual []*changelog.Delta
			history.Budget = budget
			startedAt := time.Now()
			require.NoError(t, history.Visit(t.Context(), func(delta *changelog.Delta) error {
				actual = append(actual, delta)
				return nil
			}))
			require.Equal(t, expected, actual, "limit=%d", limit)
			require.LessOrEqual(t, int(time.Since(startedAt)/roundTrip), maxRoundTrips, "limit=%d", limit)
			require.Less(t, budget.peakSize, 600_000, "limit=%d", limit)
			require.Zero(t, budget.size, "limit=%d", limit)
		}
	})
}

// newDelegatedBacklog returns a cluster whose next round has nameCount changes in several chunks, and a zone that was idle before.
func newDelegatedBacklog(t *testing.T, nameCount int) *changelogtest.Cluster {
	c := changelogtest.NewCluster(t)
	c.MaxEventMemory, c.DelegationRate = nameCount*len(recordText)/2, nameCount*len(recordText)/2
	c.Sequencer = c.NewSequencer(c.Memory)
	c.RunRounds(2)
	c.ClockOffset += time.Hour
	for index := range nameCount / 2 {
		c.SetText(recordText, fmt.Sprint("a", index), fmt.Sprint("b", index))()
	}
	return c
}

func TestValuesOfABacklogAreNotWrittenByTheSequencer(t *testing.T) {
	const nameCount = 2000
	c, writtenBytes := newDelegatedBacklog(t, nameCount), 0
	store := newLeaderStore(c.Memory.NewView())
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		writtenBytes += len(write.Data)
		return kvtest.NoFault
	}
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(4)
	require.Less(t, writtenBytes, 20*nameCount)
	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(1)), nil)
	require.NoError(t, err)
	require.Len(t, deltas, 1)
	require.Len(t, deltas[0].Added, 1+nameCount)
}

// A sequencer whose leaders abridge the records loses each of its writes in turn, or from that one on all of its copies. Its successor reads the values.
func TestSuccessorCompletesADelegatedBacklog(t *testing.T) {
	const nameCount = 300
	for _, losesOnlyCopies := range []bool{false, true} {
		for writeLimit, isReached := 0, true; isReached; writeLimit += 3 {
			c, writeCount := newDelegatedBacklog(t, nameCount), 0
			store := newLeaderStore(c.Memory.NewView())
			store.WriteHook = func(write kv.Write) kvtest.Fault {
				if isCopy(&write) || write.Kind == kv.WriteCompareAndSwap && !losesOnlyCopies {
					if writeCount++; writeCount > writeLimit {
						return kvtest.LoseRequest
					}
				}
				return kvtest.NoFault
			}
			predecessor := c.NewSequencer(store)
			for count, err := 0, error(nil); count < 2 && err == nil; count++ {
				_, err = predecessor.RunRound(t.Context())
			}
			isReached, c.Sequencer = writeCount > writeLimit, c.NewSequencer(c.Memory)
			require.True(t, isReached || writeLimit >= store.GetShardCount(), "only %d writes", writeCount)
			c.RunRounds(4)
			actual, err := describeHistory(t, c, 1)
			require.NoError(t, err, "losesOnlyCopies=%t writeLimit=%d", losesOnlyCopies, writeLimit)
			require.Equal(t, nameCount, strings.Count(actual, "+"), "losesOnlyCopies=%t writeLimit=%d", losesOnlyCopies, writeLimit)
		}
	}
}

// A transaction without its release holds every later change back, so no round measures the rate of the zone.
func TestValuesOfAHeldBacklogBypassTheSequencer(t *testing.T) {
	const roundCount = 20
	c := &busyCluster{Cluster: changelogtest.NewCluster(t), t: t, finish: func() {}}
	c.DelegationRate = 2 * busyNameCount * busyTextSize
	store := c.newStore()
	c.Sequencer = c.NewSequencer(store)
	labels := []string{c.FindLabel(1) + "-held", c.FindLabel(2) + "-held", c.FindLabel(3) + "-held"}
	finish := c.SetText("held", labels...)
	c.RunRounds(roundCount)
	require.Equal(t, uint32(1), readSerial(t, c.Cluster))
	require.Less(t, store.byteCount, roundCount*busyNameCount*busyTextSize)

	finish()
	for _, label := range labels {
		result, _ := c.Coordinator.Execute(t.Context(), c.NewRequest("delete "+label+" TXT"))
		require.NoError(t, result.Err)
	}
	c.requireWholeHistory()
}

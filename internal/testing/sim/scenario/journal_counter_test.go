package scenario

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// countedEventCount fills several records of a journal, and leaves further events in its counter.
const countedEventCount = 50

// counterFixture is one journal on the in-memory store. Each of its changes has a number.
type counterFixture struct {
	journal.Journals
	t *testing.T
}

// newCounterFixture also returns the empty cut.
func newCounterFixture(t *testing.T) (counterFixture, *journal.Cut) {
	store := kvtest.NewStore(1, func(entry kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
		if len(operation) > 1 {
			return journal.EvaluateTrim(entry, value, operation)
		}
		journal.RecordChange(entry, nil, []byte{byte(kv.TagStripe), operation[0]}, kv.RequestID{}, 0)
		return kv.Evaluation{CancelsWrite: operation[0] == canceledNumber}
	})
	runAll := func(count int, task func(int)) {
		for index := range count {
			task(index)
		}
	}
	f := counterFixture{journal.Journals{Store: store, ShardCount: 1, MaxBytes: math.MaxInt32, RunAll: runAll}, t}
	require.NoError(t, f.Create(t.Context()))
	return f, &journal.Cut{Ends: f.readEnds()}
}

// canceledNumber is that of a change which is journaled, and whose write is then canceled.
const canceledNumber = math.MaxUint8

func (f counterFixture) writeChange(number byte) {
	write := kv.Write{Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: kv.MakeShardKey(1, 1, 1, 0), Data: []byte{number}}
	require.NoError(f.t, f.Store.Write(f.t.Context(), write)[0].Err)
}

func (f counterFixture) readEnds() []uint64 {
	ends, err := f.ReadEnds(f.t.Context())
	require.NoError(f.t, err)
	return ends
}

// expectChanges requires that the events from cut to ends are the changes with the expected numbers.
func (f counterFixture) expectChanges(cut *journal.Cut, ends []uint64, expected ...byte) {
	f.t.Helper()
	events, err := f.ReadEvents(f.t.Context(), cut, ends)
	var actual []byte
	for _, event := range events {
		actual = append(actual, event.New[1])
	}
	if err != nil || string(actual) != string(expected) {
		f.t.Fatalf("%s positions %d to %d have the changes %v and the error %v, expected %v", violationPrefix, cut.Ends, ends, actual, err, expected)
	}
}

// A write journals a change and is canceled; a reader advances its cut to the counter; the next change takes
// the position of the canceled one.
func TestCanceledWriteLeavesTheCounter(t *testing.T) {
	f, cut := newCounterFixture(t)
	for number := range byte(countedEventCount) {
		f.writeChange(canceledNumber)
		cut.Ends = f.readEnds()
		f.writeChange(canceledNumber)
		f.writeChange(number)
		f.expectChanges(cut, f.readEnds(), number)
	}
}

// A reader reads the end of the journal; a further change is stored; the reader finds both changes in the counter.
func TestEventsEndAtTheCounterThatWasRead(t *testing.T) {
	f, cut := newCounterFixture(t)
	f.writeChange(1)
	ends := f.readEnds()
	f.writeChange(2)
	f.expectChanges(cut, ends, 1)
}

// A reader reads the end of the journal; further changes move the events from the counter to a record.
func TestEventsFollowTheCounterIntoARecord(t *testing.T) {
	f, cut := newCounterFixture(t)
	f.writeChange(0)
	ends := f.readEnds()
	for number := range byte(countedEventCount) {
		f.writeChange(number + 1)
		f.expectChanges(cut, ends, 0)
	}
}

// The cut ends in the counter; its events become a record; the journal is trimmed up to the cut.
func TestTrimKeepsTheRecordInWhichTheCutEnds(t *testing.T) {
	f, cut := newCounterFixture(t)
	starts := cut.Ends
	f.writeChange(0)
	cut.Ends = f.readEnds()
	var numbers []byte
	for number := range byte(countedEventCount) {
		f.writeChange(number + 1)
		numbers = append(numbers, number+1)
	}
	f.Trim(t.Context(), starts, cut.Ends)
	f.expectChanges(cut, f.readEnds(), numbers...)
}

// ringEventCount fills more records than the ring of a journal has keys.
const ringEventCount = 30_000

func (f counterFixture) writeChanges(count int) (numbers []byte) {
	for index := range count {
		numbers = append(numbers, byte(index%251))
		f.writeChange(numbers[index])
	}
	return numbers
}

// A journal of format 2 is upgraded, and then has a backlog beyond its ring. Each trim arrives again after the next changes.
func TestBacklogOverwritesNoRecordOfTheRing(t *testing.T) {
	f, cut := newCounterFixture(t)
	legacyCounter := binary.BigEndian.AppendUint64([]byte{byte(kv.TagJournal), 1}, cut.Ends[0])
	require.NoError(t, f.Store.Write(t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: 1, Items: []kv.Item{{Key: f.MakeKey(1, 0), Value: legacyCounter}}})[0].Err)
	trimmed, lastStarts := cut.Ends, cut.Ends
	for _, count := range []int{countedEventCount, countedEventCount, ringEventCount, ringEventCount / 2, ringEventCount} {
		numbers := f.writeChanges(count)
		f.Trim(t.Context(), lastStarts, trimmed)
		ends := f.readEnds()
		f.expectChanges(cut, ends, numbers...)
		cut.Ends, lastStarts, trimmed = ends, trimmed, f.Trim(t.Context(), trimmed, ends)
		require.Len(t, f.Store.(*kvtest.Store).ListItems(kv.JournalZone), 1, "only the counter remains")
	}
}

// Each distinct key leaves a tombstone while a member is down.
func TestJournalReusesTheKeysOfItsRecords(t *testing.T) {
	f, cut := newCounterFixture(t)
	keys := map[kv.Key]bool{}
	for range 30 {
		f.writeChanges(ringEventCount / 10)
		for _, item := range f.Store.(*kvtest.Store).ListItems(kv.JournalZone) {
			keys[item.Key] = true
		}
		cut.Ends = f.Trim(t.Context(), cut.Ends, f.readEnds())
	}
	if len(keys) > 1025 {
		t.Fatalf("%s the journal has used %d keys, expected at most 1025", violationPrefix, len(keys))
	}
}

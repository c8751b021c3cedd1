package changelog_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// describeHistory returns the deltas since serial as "-text +text =serial".
func describeHistory(t *testing.T, c *changelogtest.Cluster, serial uint32) (string, error) {
	history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	if err != nil {
		return "", err
	}
	var words []string
	for _, delta := range history {
		for side, records := range [][]zone.Record{delta.Removed[1:], delta.Added[1:]} {
			for _, record := range records {
				words = append(words, "-+"[side:side+1]+string(record.Data[1:]))
			}
		}
		words = append(words, fmt.Sprint("=", delta.Added[0].GetSerial()))
	}
	return strings.Join(words, " "), nil
}

func TestSerialChangesOnlyWithTheContent(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	c.SetText("first", "a")()
	c.RunRounds(3)
	writeCount := c.Memory.WriteCalls.Load()
	c.RunRounds(3)
	require.Equal(t, writeCount, c.Memory.WriteCalls.Load(), "writes of idle rounds")
	c.SetText("second", "a")()
	c.RunRounds(3)
	actual, err := describeHistory(t, c, 1)
	require.NoError(t, err)
	require.Equal(t, "+first =2 -first +second =3", actual)
}

// A sequencer stops after each of its writes in turn, with that write applied or lost.
func TestSuccessorCompletesTheRound(t *testing.T) {
	text, emptySerialCount := strings.Repeat("x", 250), 0
	for _, fault := range []kvtest.Fault{kvtest.LoseRequest, kvtest.LoseResponse} {
		for writeLimit, isReached := 0, true; isReached; writeLimit++ {
			c := changelogtest.NewCluster(t)
			c.SetText(text, strings.Fields("a b c d e f g h i j k l")...)()
			view, writeCount := c.Memory.NewView(), 0
			view.WriteHook = newFailingHook(&writeCount, writeLimit, fault)
			predecessor := c.NewSequencer(view)
			for round := 0; round < 4 && writeCount <= writeLimit; round++ {
				_, _ = predecessor.RunRound(t.Context())
			}
			c.RunRounds(4)
			isReached, view.WriteHook = writeCount > writeLimit, nil
			_, _ = predecessor.RunRound(t.Context())
			c.RunRounds(2)
			actual, err := describeHistory(t, c, 1)
			require.NoError(t, err)
			// A serial that was raised before its round was stored is ambiguous, so one without changes follows it.
			actual, hasEmptySerial := strings.CutSuffix(actual, " =3")
			if hasEmptySerial {
				emptySerialCount++
			}
			require.Equal(t, strings.Repeat("+"+text+" ", 12)+"=2", actual, "fault %d after %d writes", fault, writeLimit)
			require.True(t, isReached || !hasEmptySerial, "a serial without changes, although no write has failed")
		}
	}
	require.LessOrEqual(t, emptySerialCount, 1, "failures that cost a serial without changes")
}

func TestJournalsAndHistoryAreTrimmed(t *testing.T) {
	const roundCount, namesPerRound = 150, 40
	c := changelogtest.NewCluster(t)
	for round := range roundCount {
		for index := range namesPerRound {
			c.SetText(fmt.Sprintf("%0250d", round), fmt.Sprint("n", index))()
		}
		c.ClockOffset += 24 * time.Hour
		c.RunRounds(2)
	}
	require.Less(t, len(c.Memory.ListItems(kv.JournalZone)), roundCount*namesPerRound/5)
	var size int
	for _, item := range c.Memory.ListItems(c.Zone.ID.GetChangelogZone()) {
		size += len(item.Value)
	}
	require.InDelta(t, 1<<20, size, 1<<17)
	_, err := describeHistory(t, c, 2)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
	recent, err := describeHistory(t, c, roundCount-20)
	require.NoError(t, err)
	require.Equal(t, 21*namesPerRound, strings.Count(recent, "+"))
}

func TestLostRecordForcesAFullTransfer(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	before := c.Memory.ListItems(kv.JournalZone)
	// The changes are too large to stay in the counter.
	for _, text := range []string{strings.Repeat("x", 250), strings.Repeat("y", 250), "second"} {
		c.SetText(text, "a")()
	}
	for _, item := range c.Memory.ListItems(kv.JournalZone) {
		if !slices.ContainsFunc(before, func(other kv.Item) bool { return other.Key == item.Key }) {
			shard := item.Key.Shard(c.Catalog.GetState().ShardCount)
			require.NoError(
				t,
				c.Memory.Write(t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: shard, Items: []kv.Item{{Key: item.Key}}})[0].Err,
			)
		}
	}
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, journal.ErrLost)
	c.RunRounds(4)
	_, err = describeHistory(t, c, 2)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
	serial, texts := c.Transfer()
	require.Equal(t, "3 [second]", fmt.Sprint(serial, texts))
}

func TestNewSerialKeepsConditionsOnTheApexValid(t *testing.T) {
	c := changelogtest.NewCluster(t)
	request := c.NewRequest("add @ 60 TXT first")
	result := c.Coordinator.Apply(t.Context(), request)
	require.NoError(t, result.Err)
	conditions := []update.Condition{{Name: c.Zone.Layout.Apex, Version: result.Version}}
	c.RunRounds(3)
	c.SetText("elsewhere", "a")()
	c.RunRounds(3)
	for index, expected := range []int{dns.RcodeSuccess, dns.RcodeNXRrset} {
		request = c.NewRequest(fmt.Sprint("add @ 60 TXT later", index))
		request.Conditions = conditions
		require.Equal(t, expected, c.Coordinator.Apply(t.Context(), request).RCode)
		c.RunRounds(3)
	}
}

func TestSOAPrerequisiteDetectsAConcurrentChangeOfItsName(t *testing.T) {
	c := changelogtest.NewCluster(t)
	request := c.NewRequest("yxrrset @ SOA ns. admin. 1 1 1 1 1", "add a 60 TXT guarded")
	require.NoError(t, c.GetLog().PrepareSOAPrerequisite(t.Context(), &request))
	c.SetText("concurrent", "a")()
	require.Equal(t, dns.RcodeNXRrset, c.Coordinator.Apply(t.Context(), request).RCode)
}

func TestStartOfAGenerationIsNotTransferred(t *testing.T) {
	c := changelogtest.NewCluster(t)
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	c.SetText("new", c.FindLabel(1), c.FindLabel(2))()
	require.ErrorIs(t, c.TransferZone(t.Context(), c.Zone, func([]zone.Record) error { return nil }), changelog.ErrNotSealed)
	c.RunRounds(4)
	serial, texts := c.Transfer()
	require.Equal(t, "2 [new new]", fmt.Sprint(serial, texts))
}

func TestIncrementalTransferReachesTheSerialOfTheApex(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	c.SetText("second", "a")()
	c.RunRounds(1)
	soa, err := c.ReadSOA(t.Context(), c.Zone)
	require.NoError(t, err)
	require.EqualValues(t, 3, soa.GetSerial(0))
	c.Memory.SleepHook = func(time.Duration) { c.RunRounds(1) }
	var last zone.Record
	require.NoError(t, c.TransferChanges(t.Context(), c.Zone, 1, func(records []zone.Record) error {
		last = records[len(records)-1]
		return nil
	}))
	require.EqualValues(t, 3, last.GetSerial())
}

// overloadedStore fails each call that reads or writes too many bytes.
type overloadedStore struct{ kv.Store }

func (s overloadedStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(ctx, keys...)
	size := 0
	for _, result := range results {
		size += len(result.Value)
	}
	if size > 300<<10 {
		return nil, kv.ErrOverloaded
	}
	return results, err
}

func (s overloadedStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	size := 0
	for index := range writes {
		size += shard.GetWriteSize(&writes[index])
	}
	if size > 3<<20 {
		return slices.Repeat([]kv.WriteResult{{Err: kv.ErrOverloaded}}, len(writes))
	}
	return s.Store.Write(ctx, writes...)
}

func TestSequencerPublishesALargeBacklog(t *testing.T) {
	const nameCount = 2000
	c := changelogtest.NewCluster(t)
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", 8))
	for index := range nameCount {
		c.SetText(text, fmt.Sprint("n", index))()
	}
	c.Sequencer = c.NewSequencer(overloadedStore{c.Memory})
	c.RunRounds(2)
	actual, err := describeHistory(t, c, 1)
	require.NoError(t, err)
	require.Equal(t, nameCount, strings.Count(actual, "+"))
}

func TestHistoryFollowsItsRetention(t *testing.T) {
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", 8))
	for retention, interval := range map[catalog.HistoryRetention]time.Duration{{Days: 1}: 6 * time.Hour, {MaxMiB: 1}: time.Minute} {
		c := changelogtest.NewCluster(t)
		require.NoError(t, c.Catalog.SetHistoryRetention(t.Context(), c.Zone.ID, retention))
		for round := range 12 {
			for index := range 100 {
				c.SetText(text, fmt.Sprint("n", round, "-", index))()
			}
			c.ClockOffset += interval
			c.RunRounds(2)
		}
		_, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(3)), new(uint32(11)))
		require.ErrorIs(t, err, changelog.ErrNoHistory, "%+v", retention)
		history, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(10)), new(uint32(12)))
		require.NoError(t, err, "%+v", retention)
		require.Len(t, history, 2)
	}
}

// newFailingHook returns a WriteHook that counts the writes in writeCount, and gives those beyond writeLimit the fault.
func newFailingHook(writeCount *int, writeLimit int, fault kvtest.Fault) func(kv.Write) kvtest.Fault {
	return func(kv.Write) kvtest.Fault {
		if *writeCount++; *writeCount <= writeLimit {
			return kvtest.NoFault
		}
		return fault
	}
}

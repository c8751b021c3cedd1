package changelog_test

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// measuringStore records the largest live heap at any of its calls, without the values that it has stored.
type measuringStore struct {
	kv.Store
	storedBytes, peakBytes, copyCount int
}

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func (s *measuringStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	s.peakBytes = max(s.peakBytes, measureHeap()-s.storedBytes)
	return s.Store.Read(ctx, keys...)
}

func (s *measuringStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	heapBytes := measureHeap()
	s.peakBytes = max(s.peakBytes, heapBytes-s.storedBytes)
	if len(writes) > 0 && isCopy(&writes[0]) {
		// The shards store values that are not in the writes.
		defer func() { s.copyCount, s.storedBytes = s.copyCount+1, s.storedBytes+measureHeap()-heapBytes }()
		return s.Store.Write(ctx, writes...)
	}
	for index := range writes {
		s.storedBytes += len(writes[index].Data)
	}
	return s.Store.Write(ctx, writes...)
}

func TestSequencerNeedsLessMemoryThanItsBacklog(t *testing.T) {
	t.Run("the shards copy the values", func(t *testing.T) { checkMemoryOfABacklog(t, 0) })
	t.Run("the values pass through the sequencer", func(t *testing.T) { checkMemoryOfABacklog(t, math.MaxInt32) })
}

func checkMemoryOfABacklog(t *testing.T, delegationRate int) {
	const nameCount, stringCount, maxEventMemory = 6000, 32, 4 << 20
	c := changelogtest.NewCluster(t)
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", stringCount))
	for index := range nameCount / 2 {
		c.SetText(text, fmt.Sprint("a", index), fmt.Sprint("b", index))()
	}
	store, initialBytes := &measuringStore{Store: c.Memory}, measureHeap()
	c.MaxEventMemory, c.DelegationRate = maxEventMemory, delegationRate
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(3)
	t.Logf("%d MiB for a backlog of %d MiB", (store.peakBytes-initialBytes)>>20, nameCount*len(text)>>20)
	require.Less(t, store.peakBytes-initialBytes, 4*maxEventMemory)
	require.Equal(t, delegationRate == 0, store.copyCount > 0)
	actual, err := describeHistory(t, c, 1)
	require.NoError(t, err)
	require.Equal(t, []int{nameCount, 1}, []int{strings.Count(actual, "+"), strings.Count(actual, "=")})
}

// A sequencer stops after each of its writes in turn. Its successor has another limit, and the first chunk changes the serial.
func TestSuccessorCompletesTheChunks(t *testing.T) {
	const nameCount = 40
	text := strings.Repeat("x", 250)
	for _, fault := range []kvtest.Fault{kvtest.LoseRequest, kvtest.LoseResponse} {
		for writeLimit, isReached := 0, true; isReached; writeLimit++ {
			c := changelogtest.NewCluster(t)
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 SOA ns. admin. 7 1 1 1 1")).Err)
			for index := range nameCount {
				c.SetText(text, fmt.Sprint("n", index))()
			}
			view, writeCount := c.Memory.NewView(), 0
			view.WriteHook = newFailingHook(&writeCount, writeLimit, fault)
			c.MaxEventMemory = 12 << 10
			predecessor := c.NewSequencer(view)
			_, _ = predecessor.RunRound(t.Context())
			c.RunRounds(4)
			isReached, view.WriteHook = writeCount > writeLimit, nil
			_, _ = predecessor.RunRound(t.Context())
			c.RunRounds(2)
			actual, err := describeHistory(t, c, 1)
			require.NoError(t, err)
			require.Equal(t, strings.Repeat("+"+text+" ", nameCount)+"=7 =8", actual, "fault %d after %d writes", fault, writeLimit)
		}
	}
}

// newClusterWithBacklog returns a cluster whose zone has nameCount changes without a serial, which is three times MaxBacklog.
func newClusterWithBacklog(t *testing.T, nameCount int) *changelogtest.Cluster {
	const textSize = 250
	c := changelogtest.NewCluster(t)
	c.MaxEventMemory, c.MaxBacklog = nameCount*textSize/6, nameCount*textSize/3
	c.Sequencer = c.NewSequencer(c.Memory)
	c.RunRounds(2)
	for index := range nameCount {
		c.SetText(strings.Repeat("x", textSize), fmt.Sprint("n", index))()
	}
	return c
}

func TestBacklogOfOneZoneKeepsTheHistoryOfAnother(t *testing.T) {
	const nameCount = 300
	c := newClusterWithBacklog(t, nameCount)
	importer := &zoneio.Cluster{Store: c.Memory.NewView(), Scanner: c.Memory, Catalog: catalog.NewCatalog(c.Memory.NewView(), c.Catalog.GetCache(), catalog.Options{})}
	_, err := importer.Import(t.Context(), zoneio.FromReader(strings.NewReader("quiet. 60 SOA ns. admin. 1 1 1 1 1\nquiet. NS ns.\n")), zoneio.Options{})
	require.NoError(t, err)
	message, err := zonetest.MakeUpdate("quiet.", "add a 60 TXT first")
	require.NoError(t, err)
	packed, err := message.Pack()
	require.NoError(t, err)
	request := c.NewRequest()
	request.Update, err = zone.ParseUpdate(packed)
	require.NoError(t, err)
	require.NoError(t, c.Coordinator.Apply(t.Context(), request).Err)

	_, err = c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, changelog.ErrZoneDelayed)
	c.RunRounds(6)
	_, err = describeHistory(t, c, 1)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
	serial, texts := c.Transfer()
	require.Greater(t, serial, uint32(1))
	require.Len(t, texts, nameCount)

	c.Zone = c.Catalog.GetState().FindZone("\x05quiet\x00")
	actual, err := describeHistory(t, c, 1)
	require.NoError(t, err)
	require.Equal(t, "+first =2", actual)
}

// A round that cannot end within its timeout would stop every serial.
func TestSlowBacklogIsDiscarded(t *testing.T) {
	c := newClusterWithBacklog(t, 300)
	c.Memory.ReadHook = func(kv.Key) error {
		c.ClockOffset += 10 * time.Second
		return nil
	}
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, journal.ErrBacklog)
}

package changelog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const replacedNameCount = 100

// replaceTexts gives replacedNameCount names a new text, which makes over 50 kB of history.
func replaceTexts(c *changelogtest.Cluster, number int) (text string) {
	text = fmt.Sprintf("%0250d", number)
	for index := range replacedNameCount {
		c.SetText(text, fmt.Sprint("n", index))()
	}
	return text
}

func measureStoredHistory(c *changelogtest.Cluster) (size int) {
	for _, item := range c.Memory.ListItems(c.Zone.ID.GetChangelogZone()) {
		size += len(item.Value)
	}
	return size
}

// spaceTimeout is the time for which a refused round is repeated.
const spaceTimeout = 30 * time.Second

// clusterWithoutSpace has 3 MiB of recent history from firstSerial to serial. Its shards then refuse the sequencer's writes of refusedClasses.
type clusterWithoutSpace struct {
	*changelogtest.Cluster
	view                *kvtest.Store
	refusedClasses      []kv.WriteClass
	firstSerial, serial uint32
	// losses has the calls of Options.OnHistoryLoss.
	losses []error
}

func newClusterWithoutSpace(t *testing.T, refusedClasses ...kv.WriteClass) *clusterWithoutSpace {
	c := &clusterWithoutSpace{Cluster: changelogtest.NewCluster(t)}
	c.view = c.Memory.NewView()
	c.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if slices.Contains(c.refusedClasses, write.Class) && write.Key.Zone() == c.Zone.ID.GetChangelogZone() {
			return kvtest.RefuseForSpace
		}
		return kvtest.NoFault
	}
	c.OnHistoryLoss = func(_ *catalog.Zone, cause error) { c.losses = append(c.losses, cause) }
	c.Sequencer = c.NewSequencer(c.view)
	c.firstSerial, _ = c.Transfer()
	for number := 1; measureStoredHistory(c.Cluster) < 3<<20; number++ {
		c.publishTexts(number)
	}
	c.RunRounds(3)
	c.serial, _ = c.Transfer()
	c.refusedClasses = refusedClasses
	return c
}

func (c *clusterWithoutSpace) publishTexts(number int) {
	replaceTexts(c.Cluster, number)
	c.RunRounds(2)
	c.ClockOffset -= 3 * time.Second / 2
}

// makeLargeRound leaves 2 MiB of changes in the journals, and returns the last text.
func (c *clusterWithoutSpace) makeLargeRound() (text string) {
	for number := range 40 {
		text = replaceTexts(c.Cluster, 1000+number)
	}
	return text
}

func (c *clusterWithoutSpace) requireHistory(t *testing.T, serial uint32, text string) {
	t.Helper()
	actual, err := describeHistory(t, c.Cluster, serial)
	require.NoError(t, err)
	require.Equal(t, replacedNameCount, strings.Count(actual, "+"+text))
}

func TestShortShortageKeepsTheWholeHistory(t *testing.T) {
	for _, refusedClasses := range [][]kv.WriteClass{{kv.ClassClient}, {kv.ClassClient, kv.ClassReplacement}} {
		c := newClusterWithoutSpace(t, refusedClasses...)
		text := replaceTexts(c.Cluster, 0)
		c.RunRounds(3)
		c.requireHistory(t, c.firstSerial, text)
		require.Empty(t, c.losses)
	}
}

func TestNewHistoryReplacesAsMuchOfTheOldest(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient)
	for number := range 40 {
		c.publishTexts(1000 + number)
	}
	size := measureStoredHistory(c.Cluster)
	require.InDelta(t, 4<<20, size, 1<<17)
	// Each of these segments is a tenth of an old one.
	for number := range 30 {
		for index := range replacedNameCount / 10 {
			c.SetText(fmt.Sprintf("%0250d", 2000+number), fmt.Sprint("n", index))()
		}
		c.RunRounds(1)
		require.InDelta(t, size, measureStoredHistory(c.Cluster), 1<<16)
	}
	text := replaceTexts(c.Cluster, 0)
	c.RunRounds(3)
	c.requireHistory(t, c.serial, text)
	require.ErrorContains(t, errors.Join(c.losses...), "its oldest changes are deleted")
}

func TestLargeRoundIsStoredWhileGrowthIsRefused(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient)
	text := c.makeLargeRound()
	c.RunRounds(3)
	c.requireHistory(t, c.serial, text)
	require.InDelta(t, 4<<20, measureStoredHistory(c.Cluster), 1<<17)
}

// No update follows, as on disks that the round has filled.
func TestRoundBeyondTheEarlierHistoryIsTrimmedAfterItsSeal(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient)
	for range 3 {
		c.makeLargeRound()
	}
	c.RunRounds(4)
	require.InDelta(t, 4<<20, measureStoredHistory(c.Cluster), 1<<19)
}

// spaceCheckingStore calls measureSpace before each batch of writes.
type spaceCheckingStore struct {
	*kvtest.Store
	measureSpace func()
}

func (s *spaceCheckingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	s.measureSpace()
	return s.Store.Write(ctx, writes...)
}

// The shards refuse every update once the round has taken 1 MiB. Three write buffers then remain before the room for a compaction.
func TestLargeRoundLeavesTheRoomForACompaction(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient)
	refusalSize, peakSize := measureStoredHistory(c.Cluster)+1<<20, 0
	store := &spaceCheckingStore{Store: c.view, measureSpace: func() {
		if peakSize = max(peakSize, measureStoredHistory(c.Cluster)); peakSize >= refusalSize {
			c.refusedClasses = []kv.WriteClass{kv.ClassClient, kv.ClassReplacement}
		}
	}}
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(2)
	for range 3 {
		c.makeLargeRound()
	}
	for range 3 {
		_, err := c.Sequencer.RunRound(t.Context())
		store.measureSpace()
		// Only the batch that crosses refusalSize is stored. It has 1 MiB and the rest of a segment.
		require.Less(t, peakSize, refusalSize+1<<20+1<<18)
		require.ErrorIs(t, err, kv.ErrDiskFull)
		c.ClockOffset += spaceTimeout / 10
	}
}

func TestLargeRoundWaitsWhileEveryUpdateIsRefused(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient, kv.ClassReplacement)
	size, text := measureStoredHistory(c.Cluster), c.makeLargeRound()
	for range 5 {
		_, err := c.Sequencer.RunRound(t.Context())
		require.ErrorIs(t, err, kv.ErrDiskFull)
		require.InDelta(t, size, measureStoredHistory(c.Cluster), 1<<12)
		c.ClockOffset += spaceTimeout / 10
	}
	c.refusedClasses = nil
	c.RunRounds(3)
	c.requireHistory(t, c.firstSerial, text)
	require.Empty(t, c.losses)
}

func TestHistoryWithoutSpaceForcesAFullTransfer(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient, kv.ClassReplacement)
	size, text := measureStoredHistory(c.Cluster), c.makeLargeRound()
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, kv.ErrDiskFull)
	c.ClockOffset += spaceTimeout
	_, err = c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, changelog.ErrZoneDelayed)
	require.ErrorIs(t, errors.Join(c.losses...), kv.ErrDiskFull)
	c.RunRounds(6)
	require.InDelta(t, size, measureStoredHistory(c.Cluster), 1<<17)
	_, err = describeHistory(t, c.Cluster, c.serial)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
	serial, texts := c.Transfer()
	require.Greater(t, serial, c.serial)
	require.Equal(t, slices.Repeat([]string{text}, replacedNameCount), texts)
	c.RunRounds(6)
	laterSerial, _ := c.Transfer()
	require.Equal(t, serial, laterSerial, "the serial of an idle zone")
}

// The trim during the second round can reach only the first. No update follows, as on a full disk.
func TestJournalIsTrimmedAfterItsLastLargeRound(t *testing.T) {
	c := changelogtest.NewCluster(t)
	for round := range 2 {
		for index := range 10 {
			c.SetText(strings.TrimSpace(strings.Repeat(fmt.Sprintf("%0250d ", 10*round+index), 40)), "large")()
		}
		c.RunRounds(1)
	}
	c.RunRounds(6)
	size := 0
	for _, item := range c.Memory.ListItems(kv.JournalZone) {
		size += len(item.Value)
	}
	require.Less(t, size, 32<<10)
}

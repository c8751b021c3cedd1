package changelog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// newClusterWithoutSpace returns a cluster with 2 MiB of recent history, whose shards then refuse the sequencer's writes of those classes.
func newClusterWithoutSpace(t *testing.T, refusedClasses ...kv.WriteClass) (c *changelogtest.Cluster, serial uint32) {
	c = changelogtest.NewCluster(t)
	view := c.Memory.NewView()
	c.Sequencer = c.NewSequencer(view)
	for number := 1; measureStoredHistory(c) < 2<<20; number++ {
		replaceTexts(c, number)
		c.RunRounds(2)
		c.ClockOffset -= 3 * time.Second / 2
	}
	c.RunRounds(3)
	serial, _ = c.Transfer()
	view.WriteHook = func(write kv.Write) kvtest.Fault {
		if slices.Contains(refusedClasses, write.Class) && write.Key.Zone() == c.Zone.ID.GetChangelogZone() {
			return kvtest.RefuseForSpace
		}
		return kvtest.NoFault
	}
	return c, serial
}

func TestNewHistoryReplacesTheOldestOnFullDisks(t *testing.T) {
	c, serial := newClusterWithoutSpace(t, kv.ClassClient)
	text := replaceTexts(c, 0)
	c.RunRounds(3)
	require.InDelta(t, 1<<20, measureStoredHistory(c), 1<<17)
	actual, err := describeHistory(t, c, serial)
	require.NoError(t, err)
	require.Equal(t, replacedNameCount, strings.Count(actual, "+"+text))
}

func TestHistoryWithoutSpaceForcesAFullTransfer(t *testing.T) {
	c, previousSerial := newClusterWithoutSpace(t, kv.ClassClient, kv.ClassReplacement)
	text := replaceTexts(c, 0)
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, changelog.ErrZoneDelayed)
	require.ErrorIs(t, err, kv.ErrDiskFull)
	c.RunRounds(6)
	require.InDelta(t, 1<<20, measureStoredHistory(c), 1<<17)
	_, err = describeHistory(t, c, previousSerial)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
	serial, texts := c.Transfer()
	require.Greater(t, serial, previousSerial)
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

func TestRoundBeyondTheMinimalHistoryIsDroppedOnFullDisks(t *testing.T) {
	c, previousSerial := newClusterWithoutSpace(t, kv.ClassClient)
	for number := range 40 {
		replaceTexts(c, number)
	}
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, kv.ErrDiskFull)
	c.RunRounds(6)
	require.InDelta(t, 1<<20, measureStoredHistory(c), 1<<17)
	serial, _ := c.Transfer()
	require.Greater(t, serial, previousSerial)
}

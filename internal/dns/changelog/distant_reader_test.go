package changelog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// newOvertakenLog returns a Log before each of whose reads of the head the sequencer publishes an update, of the names later1, later2 and so on.
func newOvertakenLog(c *changelogtest.Cluster) (log *changelog.Log, updateCount *int) {
	store, updateCount := c.Memory.NewView(), new(int)
	store.SleepHook = func(time.Duration) {}
	store.ReadHook = func(key kv.Key) error {
		if key == c.Catalog.GetState().MakeKey(c.Zone.ID.GetChangelogZone(), []byte("head")) {
			*updateCount++
			c.SetText("later", fmt.Sprint("later", *updateCount))()
			c.RunRounds(3)
		}
		return nil
	}
	return &changelog.Log{Store: store, Scanner: c.Memory, Catalog: c.Catalog, IsSequential: true}, updateCount
}

func TestOvertakenReaderVisitsExactlyTheLaterWrites(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("earlier", "earlier")()
	c.RunRounds(1)
	start, err := c.GetLog().ReadEnd(t.Context(), c.Zone)
	require.NoError(t, err)
	log, updateCount := newOvertakenLog(c)
	require.NoError(t, log.WaitUntilSealed(t.Context(), c.Zone.ID, time.Minute))
	expected, actual := map[string]bool{}, map[string]bool{}
	_, err = log.VisitLatestWrites(t.Context(), c.Zone, &start, func(written []zone.Record) error {
		for _, record := range written {
			if record.Type == dns.TypeTXT {
				actual[zone.FormatName(record.Name)] = true
			}
		}
		return nil
	})
	require.NoError(t, err)
	for number := range *updateCount {
		expected[fmt.Sprintf("later%d.test.", number+1)] = true
	}
	require.Equal(t, expected, actual)
}

func TestOvertakenReaderOpensAViewOfItsSerial(t *testing.T) {
	// After one round the journal's change of the serial is still unpublished.
	for roundCount := 1; roundCount <= 3; roundCount++ {
		c := changelogtest.NewCluster(t)
		addSerials(c, 2)
		c.SetText("earlier", "earlier")()
		c.RunRounds(roundCount)
		serial := readSerial(t, c)
		start, err := c.GetLog().WaitForViewStart(t.Context(), c.Zone.ID, time.Minute)
		require.NoError(t, err)
		log, _ := newOvertakenLog(c)
		view, err := log.OpenViewAt(t.Context(), c.Zone, &start, func(*zone.Record) error { return nil })
		require.NoError(t, err)
		require.Equal(t, serial, view.SOA.GetSerial(), "after %d rounds", roundCount)
	}
}

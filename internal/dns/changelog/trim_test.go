package changelog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// newClusterAfterLargeSplits returns a cluster whose history ends with serial and then more bytes of splits than its size limit, all hours old.
func newClusterAfterLargeSplits(t *testing.T) (c *changelogtest.Cluster, serial uint32) {
	c = changelogtest.NewCluster(t)
	require.NoError(t, c.Catalog.SetHistoryRetention(t.Context(), c.Zone.ID, catalog.HistoryRetention{MaxMiB: 1}))
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", 4))
	var splits []func()
	for parent := range 30 {
		var labels []string
		for index := range 50 {
			labels = append(labels, fmt.Sprintf("n%d.p%d", index, parent))
		}
		splits = append(splits, c.SetText(text, labels...))
	}
	c.RunRounds(3)
	serial = readSerial(t, c)
	for _, split := range splits {
		split()
	}
	c.RunRounds(3)
	// Each update without an effect causes a trim, and no serial.
	for range 4 {
		c.ClockOffset += time.Hour
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("delete absent TXT")).Err)
		c.RunRounds(2)
	}
	require.Equal(t, serial, readSerial(t, c))
	return c, serial
}

func TestTrimKeepsTheLatestSerialBeforeLargeSplits(t *testing.T) {
	c, serial := newClusterAfterLargeSplits(t)
	start, err := c.GetLog().FindPosition(t.Context(), c.Zone, serial, nil, true)
	require.NoError(t, err)
	_, err = c.GetLog().VisitLatestWrites(t.Context(), c.Zone, &start, func([]zone.Record) error { return nil })
	require.NoError(t, err)
}

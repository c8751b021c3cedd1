package zoneio_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// recordingScanner records the zones that are scanned one at a time.
type recordingScanner struct {
	kv.Scanner
	zones sync.Map
}

func (s *recordingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	s.zones.Store(id, true)
	return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
}

func exportLines(t *testing.T, cluster *zoneio.Cluster, served *catalog.Zone) []string {
	var text strings.Builder
	require.NoError(t, cluster.ExportText(t.Context(), served.Layout.Apex, &text))
	withoutID, _, _ := strings.Cut(text.String(), " id ") // The last line ends with a random number.
	return slices.Sorted(strings.Lines(withoutID))
}

func TestSharedSnapshotScansOnlyLargeZonesSeparately(t *testing.T) {
	const largeCount = 3000
	c := changelogtest.NewCluster(t)
	c.Memory.SleepHook = nil
	c.SetText("locked", "a", "b", "c")
	zones, isLarge := []*catalog.Zone{c.Zone}, []bool{false}
	for index, nameCount := range []int{1, largeCount, 30, largeCount, 200, 1} {
		text := fmt.Sprintf("$ORIGIN z%d.\n@ 60 SOA ns. admin. 1 1 1 1 1\n@ NS ns.\n$GENERATE 1-%d n$ TXT %d-$\n", index, nameCount, index)
		summary, err := c.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{})
		require.NoError(t, err)
		// One zone between the others is not part of the snapshot.
		if index != 3 {
			zones, isLarge = append(zones, c.Catalog.GetState().FindZone(catalog.Name(summary.Apex))), append(isLarge, nameCount == largeCount)
		}
	}
	scanner, recording := &recordingScanner{Scanner: c.Memory}, *c.Cluster
	recording.Scanner = scanner
	sharing, release := recording.ShareSnapshot(t.Context(), zones)
	defer release()
	for index, served := range zones {
		require.Equal(t, exportLines(t, c.Cluster, served), exportLines(t, sharing, served))
		_, isScanned := scanner.zones.Load(served.ID)
		require.Equal(t, isLarge[index], isScanned, "separate scan of zone %s", served.Name)
	}
}

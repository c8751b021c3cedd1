package zoneio_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// pagingScanner makes each item a page, and calls beforePage for it.
type pagingScanner struct {
	kv.Scanner
	beforePage func(kv.PinID) error
}

func (s pagingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	return s.Scanner.ScanPinned(ctx, shard, pin, id, func(items []kv.Item) error {
		for page := range slices.Chunk(items, 1) {
			if err := s.beforePage(pin); err != nil {
				return err
			}
			if err := visit(page); err != nil {
				return err
			}
		}
		return nil
	})
}

// The members lose their pins after every 25 pages. Each time, updates change, delete and create names, some with a serial.
func TestTransferContinuesAfterItsPinsAreLost(t *testing.T) {
	const nameCount, pagesPerPin = 60, 25
	c := changelogtest.NewCluster(t)
	var expected []string
	for index := range nameCount {
		expected = append(expected, fmt.Sprint("old", index))
		c.SetText(expected[index], fmt.Sprint("n", index))()
	}
	c.RunRounds(4)
	expectedSerial, _ := c.Transfer()
	changeZone := func(round int) {
		for index := round; index < nameCount; index += 6 {
			c.SetText("new", fmt.Sprint("n", index), fmt.Sprint("created", index))()
			result, cleanup := c.Coordinator.Execute(t.Context(), c.NewRequest(fmt.Sprintf("delete n%d TXT", (index+3)%nameCount)))
			if require.NoError(t, result.Err); cleanup != nil {
				require.NoError(t, cleanup(t.Context()))
			}
		}
	}
	changeZone(0)
	var mutex sync.Mutex
	pageCounts := map[kv.PinID]int{}
	c.Scanner = pagingScanner{c.Memory, func(pin kv.PinID) error {
		mutex.Lock()
		defer mutex.Unlock()
		// A new pin also yields the pages that the transfer has passed.
		limit := pagesPerPin * len(pageCounts)
		if pageCounts[pin]++; limit == 0 || pageCounts[pin] <= limit {
			return nil
		}
		if pageCounts[pin] == limit+1 {
			changeZone(len(pageCounts) % 3)
			c.RunRounds(len(pageCounts) % 2 * 4)
		}
		return kv.ErrNoQuorum
	}}
	var texts []string
	var serial uint32
	require.NoError(t, c.TransferZone(t.Context(), c.Zone, func(records []zone.Record) error {
		for _, record := range records {
			if soa := zone.FindSOA([]zone.Record{record}); soa != nil {
				serial = soa.GetSerial()
			} else if len(record.Name) > len(c.Zone.Name) {
				texts = append(texts, string(record.Data[1:]))
			}
		}
		return nil
	}))
	require.Greater(t, len(pageCounts), 1)
	require.Equal(t, expectedSerial, serial)
	require.ElementsMatch(t, expected, texts)
}

// delayingScanner takes roundTrip for each shard.
type delayingScanner struct{ kv.Scanner }

const roundTrip = 80 * time.Millisecond

func (s delayingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	time.Sleep(roundTrip)
	return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
}

func TestSlowClientOfALargeZoneDoesNotSerializeASmallExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		largeText := apexText + "$GENERATE 1-200 n$ TXT " + strings.Repeat("x", 200) + "\n"
		p := querytest.NewCluster(t, largeText, strings.ReplaceAll(apexText, "example.", "small."))
		// With fewer shards than shared scans, further exports would take the rest.
		resumed := make(chan struct{})
		var slowExports sync.WaitGroup
		for range 3 {
			slow := p.NewProcess()
			slow.Transfer.Scanner = pagingScanner{slow.Store, func(kv.PinID) error { <-resumed; return nil }}
			slowExports.Go(func() {
				_ = slow.Transfer.ScanRecords(t.Context(), []byte(pairZone), func([]zone.Record) error { return nil })
			})
			synctest.Wait()
		}
		p.Transfer.Scanner = delayingScanner{p.Store}
		start := time.Now()
		err := p.Transfer.ScanRecords(t.Context(), []byte("\x05small\x00"), func([]zone.Record) error { return nil })
		duration := time.Since(start)
		close(resumed)
		slowExports.Wait()
		require.NoError(t, err)
		require.Less(t, duration, 3*roundTrip, "virtual time for %d shards", p.Catalog.GetState().ShardCount)
	})
}

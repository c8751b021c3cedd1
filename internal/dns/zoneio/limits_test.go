package zoneio

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The shard is a queue that stores one batch in each serviceTime.
func TestLoadWindowKeepsTheShardsBusyAndTheirQueueShort(t *testing.T) {
	for _, c := range []struct {
		importCount            int
		serviceTime, roundTrip time.Duration
	}{{1, 10 * time.Millisecond, 600 * time.Millisecond}, {20, 10 * time.Millisecond, time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			const batchCount = 4000
			var mutex sync.Mutex
			var maxDelay time.Duration
			startedAt, idleAt := time.Now(), time.Now()
			write := func() {
				mutex.Lock()
				delay := max(time.Until(idleAt), 0) + c.serviceTime
				idleAt, maxDelay = time.Now().Add(delay), max(maxDelay, delay)
				mutex.Unlock()
				time.Sleep(delay + c.roundTrip)
			}
			var writes sync.WaitGroup
			for range c.importCount {
				writes.Go(func() {
					window := newLoadWindow(minWindowBytes)
					for range batchCount / c.importCount {
						window.acquire(maxBatchSize)
						writes.Go(func() {
							defer func(sentAt time.Time) { window.release(maxBatchSize, time.Since(sentAt)) }(time.Now())
							write()
						})
					}
				})
			}
			writes.Wait()
			require.Less(t, maxDelay, 5*maxQueueDelay, "%+v", c)
			require.Less(t, time.Since(startedAt), batchCount*c.serviceTime*5/4, "%+v", c)
		})
	}
}

// blockingScanner reports the start of each scan, and then waits until resumed is closed.
type blockingScanner struct {
	kv.Scanner
	started, resumed chan struct{}
}

func (s blockingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	s.started <- struct{}{}
	<-s.resumed
	return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
}

func TestConcurrentExportsShareTheirScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const exportCount = 8
		f := newFixture(t)
		f.requireImport(smallZone)
		scanCount := exportCount * f.Catalog.GetState().ShardCount
		scanner := blockingScanner{f.store, make(chan struct{}, scanCount), make(chan struct{})}
		f.Scanner = scanner
		var exports sync.WaitGroup
		for range exportCount {
			exports.Go(func() {
				require.NoError(t, f.ExportRecords(t.Context(), apex, func([]zone.Record) error { return nil }))
			})
			time.Sleep(time.Minute)
		}
		runningCount := len(scanner.started)
		close(scanner.resumed)
		exports.Wait()
		require.Equal(t, exportCount+sharedScanCount, runningCount)
		require.Len(t, scanner.started, scanCount)
	})
}

func TestExportsShareTheMemoryOfHeldRecords(t *testing.T) {
	records := []zone.Record{{Data: make([]byte, maxHeldBytes-recordOverheadBytes)}}
	visitCount := 0
	for range 2 {
		outputs := make([]heldOutput, maxHeldExports+1)
		for index := range outputs {
			outputs[index].visit = func([]zone.Record) error { visitCount++; return nil }
			require.NoError(t, outputs[index].add(records))
			require.Equal(t, index == maxHeldExports, outputs[index].isReleased, "export %d", index)
		}
		for index := range outputs {
			require.NoError(t, outputs[index].release())
		}
	}
	require.Equal(t, 2*(maxHeldExports+1), visitCount)
}

func TestExportPausesOnlyWhileLookupsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		// The first step of a scan never waits, so the names must be in several shards under every hash secret.
		f.requireImport(smallZone + "$GENERATE 1-100 name$ TXT text\n")
		measureExport := func(lateness time.Duration) time.Duration {
			f.GetLateness = func() time.Duration { return lateness }
			start := time.Now()
			require.NoError(t, f.ExportRecords(t.Context(), apex, func([]zone.Record) error { return nil }))
			return time.Since(start)
		}
		require.Less(t, measureExport(0), measureExport(time.Millisecond))
	})
}

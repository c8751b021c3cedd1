package world

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/writeclient"
)

// pinnedPageAttempts is the number of times that ScanPinned asks the members for one page.
const pinnedPageAttempts = 5

// awaitAll calls start for each index below count, and blocks the running task until each has
// called done.
func (f *FrontEnd) awaitAll(count int, start func(index int, done func())) {
	task, remaining := f.world.GetTask(), count
	if f.process.IsKilled() {
		// A deferred call of a task that is being unwound must have no effect.
		task.Wait()
	}
	for index := range count {
		start(index, func() {
			if remaining--; remaining == 0 {
				task.Wake()
			}
		})
	}
	// Flushing later lets the reads of several tasks share a request.
	f.process.After(f.world.DrawDuration(f.world.Network.Conditions.Delay/4), f.flush)
	if count > 0 {
		task.Wait()
	}
}

// Read implements kv.Store.
func (f *FrontEnd) Read(_ context.Context, keys ...kv.Key) (results []kv.ReadResult, err error) {
	results = make([]kv.ReadResult, len(keys))
	f.awaitAll(len(keys), func(index int, done func()) {
		complete := func(result *quorumread.Result) {
			results[index], err = result.ReadResult, cmp.Or(err, result.Err)
			results[index].Value = bytes.Clone(keys[index].RemoveHint(result.Value))
			done()
		}
		if !f.startLookup(lookup{key: keys[index], complete: complete}) {
			complete(&quorumread.Result{Err: kv.ErrOverloaded})
		}
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// Write implements kv.Store.
func (f *FrontEnd) Write(_ context.Context, writes ...kv.Write) []kv.WriteResult {
	results := make([]kv.WriteResult, len(writes))
	f.awaitAll(len(writes), func(index int, done func()) {
		f.forwarder.Submit(f.getTime(), writes[index], func(result kv.WriteResult) {
			results[index] = result
			if kind := writes[index].Kind; kind == kv.WriteEvaluate || kind == kv.WriteCompareAndSwap {
				f.world.confirm(writes[index].Key, result.Version)
			} else if kind == kv.WritePublish && result.Err == nil {
				f.world.checkPublished(writes[index].Shard, writes[index].CatalogVersion)
			}
			done()
		})
	})
	return results
}

// HasPendingWrites reports whether a write is in flight.
func (f *FrontEnd) HasPendingWrites() bool { return f.forwarder.GetDeadline() != math.MaxInt64 }

// Sleep implements kv.Store.
func (f *FrontEnd) Sleep(_ context.Context, duration time.Duration) error {
	f.world.GetTask().Sleep(duration)
	return nil
}

// NewID implements kv.Store.
func (f *FrontEnd) NewID() kv.RequestID { return writeclient.NewID(f.world.Random) }

// ScanPinned implements kv.Scanner. It reads the members' pins directly, not over the network.
func (f *FrontEnd) ScanPinned(ctx context.Context, id kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	return f.ScanPinnedZones(ctx, id, pin, zone, zone, visit)
}

// ScanPinnedZones implements kv.Scanner.
func (f *FrontEnd) ScanPinnedZones(
	_ context.Context, id kv.ShardID, pin kv.PinID, firstZone, lastZone kv.ZoneID, visit func([]kv.Item) error,
) error {
	for first := kv.FirstKey(firstZone); ; {
		stripes, last, err := f.readPinnedPage(id, pin, first, kv.LastKey(lastZone))
		if err != nil {
			return err
		}
		var items []kv.Item
		for _, merged := range stripes {
			if merged.Kind == kv.Full {
				value, err := erasure.Open(merged.Key, merged.Version, merged.Data)
				if err != nil {
					return err
				}
				items = append(items, kv.Item{Key: merged.Key, Value: merged.Key.RemoveHint(value)})
			}
		}
		if err := visit(items); err != nil || last == kv.LastKey(lastZone) {
			return err
		}
		first = last.Next()
	}
}

// ReleasePin implements kv.Scanner.
func (f *FrontEnd) ReleasePin(_ context.Context, pin kv.PinID) {
	for _, server := range f.world.Servers {
		server.Call(func(host *shard.Host) { host.Pins.Release(pin) })
	}
}

func (f *FrontEnd) readPinnedPage(id kv.ShardID, pin kv.PinID, first, last kv.Key) ([]pagemerge.Stripe, kv.Key, error) {
	w := f.world
	for range pinnedPageAttempts {
		var pages pagemerge.Pages
		for _, slot := range w.Random.Perm(kv.GroupSize) {
			w.GetTask().Sleep(w.DrawDuration(10 * w.Network.Conditions.Delay))
			host := w.GetServer(f.groups[id].Servers[slot]).host
			if host == nil {
				continue
			}
			if page, err := host.Pins.ReadPage(id, pin, first, last, 1); err == nil {
				pages[slot] = page
			}
			if pages.Count() >= kv.Quorum {
				if stripes, end, err := pagemerge.Merge(&pages, pagemerge.AnyVersion); err == nil {
					return stripes, end, nil
				}
			}
		}
	}
	return nil, last, fmt.Errorf("shard %d, pin %x: %w", id, pin, kv.ErrNoQuorum)
}

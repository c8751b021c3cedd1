package world

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/forward"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/quorum"
	"github.com/stripedns/stripedns/internal/rebuild"
	"github.com/stripedns/stripedns/internal/shard"
	"github.com/stripedns/stripedns/internal/stripe"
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

// Read implements model.Store.
func (f *FrontEnd) Read(_ context.Context, keys ...model.Key) (results []model.ReadResult, err error) {
	results = make([]model.ReadResult, len(keys))
	f.awaitAll(len(keys), func(index int, done func()) {
		complete := func(result *quorum.Result) {
			results[index], err = result.ReadResult, cmp.Or(err, result.Err)
			results[index].Value = bytes.Clone(result.Value)
			f.world.confirm(keys[index], result.Version)
			done()
		}
		f.lookups = append(f.lookups, complete)
		if !f.reader.Start(f.getTime(), keys[index], uint64(len(f.lookups)-1)) {
			complete(&quorum.Result{Err: model.ErrOverloaded})
		}
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// Write implements model.Store.
func (f *FrontEnd) Write(_ context.Context, writes ...model.Write) []model.WriteResult {
	results := make([]model.WriteResult, len(writes))
	f.awaitAll(len(writes), func(index int, done func()) {
		f.forwarder.Submit(f.getTime(), writes[index], func(result model.WriteResult) {
			results[index] = result
			f.world.confirm(writes[index].Key, result.Version)
			done()
		})
	})
	return results
}

// Sleep implements model.Store.
func (f *FrontEnd) Sleep(_ context.Context, duration time.Duration) error {
	f.world.GetTask().Sleep(duration)
	return nil
}

// NewID implements model.Store.
func (f *FrontEnd) NewID() model.RequestID { return forward.NewID(f.world.Random) }

// ScanPinned implements model.Scanner. It reads the members' pins directly, not over the network.
func (f *FrontEnd) ScanPinned(_ context.Context, id model.ShardID, pin model.PinID, zone model.ZoneID, visit func([]model.Item) error) error {
	for first := model.FirstKey(zone); ; {
		stripes, last, err := f.readPinnedPage(id, pin, first, model.LastKey(zone))
		if err != nil {
			return err
		}
		var items []model.Item
		for _, merged := range stripes {
			if merged.Kind == model.Full {
				value, err := stripe.Open(merged.Key, merged.Version, merged.Data)
				if err != nil {
					return err
				}
				items = append(items, model.Item{Key: merged.Key, Value: value})
			}
		}
		if err := visit(items); err != nil || last == model.LastKey(zone) {
			return err
		}
		first = last.Next()
	}
}

// ReleasePin implements model.Scanner.
func (f *FrontEnd) ReleasePin(_ context.Context, pin model.PinID) {
	for _, server := range f.world.Servers {
		server.Call(func(host *shard.Host) { host.Pins.Release(pin) })
	}
}

func (f *FrontEnd) readPinnedPage(id model.ShardID, pin model.PinID, first, last model.Key) ([]rebuild.Stripe, model.Key, error) {
	w := f.world
	for range pinnedPageAttempts {
		var pages rebuild.Pages
		for _, slot := range w.Random.Perm(model.GroupSize) {
			w.GetTask().Sleep(w.DrawDuration(10 * w.Network.Conditions.Delay))
			host := w.GetServer(f.groups[id].Servers[slot]).host
			if host == nil {
				continue
			}
			if page, err := host.Pins.ReadPage(id, pin, first, last, 1); err == nil {
				pages[slot] = page
			}
			if pages.Count() >= model.Quorum {
				if stripes, end, err := rebuild.Merge(&pages, rebuild.AnyVersion); err == nil {
					return stripes, end, nil
				}
			}
		}
	}
	return nil, last, fmt.Errorf("shard %d, pin %x: %w", id, pin, model.ErrNoQuorum)
}

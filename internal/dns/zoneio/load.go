package zoneio

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A batch is one Raft entry. The batches of all shards share batchBudget, within these bounds.
	minBatchSize = 32 << 10
	maxBatchSize = 128 << 10
	batchBudget  = 64 << 20
	// writesPerShard keeps each shard busy during a sync, without delaying its updates by much.
	writesPerShard = 6
	maxWriteCount  = 256

	loadTimeout     = 45 * time.Second
	overloadBackoff = 20 * time.Millisecond

	// valueLoadDuration gives a paced load at least 100,000 values a second for each five servers.
	valueLoadDuration = 500 * time.Nanosecond
	valuesPerPause    = 1024
)

// ErrLoadFailed means that a shard did not acknowledge its part of a zone. Nothing became visible.
var ErrLoadFailed = errors.New("a shard did not store its part of the zone")

// loader collects stripes in one batch per shard, and writes full batches in the background.
type loader struct {
	store     kv.Store
	state     *catalog.State
	id        kv.ZoneID
	batchSize int
	batches   []batch
	writes    *errgroup.Group
	// window is that of all shards. It grows as long as most are fast, so shardWindows keep its writes from piling up at the slowest leader.
	// There they would outlast their request IDs, and finally loadTimeout.
	window       *loadWindow
	shardWindows []*loadWindow
	counters     *progressCounters
}

type batch struct {
	items []kv.Item
	// values holds the items' values. When it grows, earlier items keep the old array.
	values []byte
}

// newLoader returns a loader for the staged zone id, and the context for its methods.
func newLoader(ctx context.Context, store kv.Store, state *catalog.State, id kv.ZoneID, counters *progressCounters) (*loader, context.Context) {
	l := &loader{store: store, state: state, id: id, batches: make([]batch, state.ShardCount), counters: counters, window: newLoadWindow(minWindowBytes)}
	for range state.ShardCount {
		l.shardWindows = append(l.shardWindows, newLoadWindow(1))
	}
	l.batchSize = min(max(batchBudget/state.ShardCount, minBatchSize), maxBatchSize)
	l.writes, ctx = errgroup.WithContext(ctx)
	l.writes.SetLimit(min(writesPerShard*state.ShardCount, maxWriteCount))
	return l, ctx
}

// addValue deletes the key if value is empty.
func (l *loader) addValue(ctx context.Context, key kv.Key, value []byte) {
	shard := key.Shard(l.state.ShardCount)
	l.startWrite(ctx, shard, l.batches[shard-1].add(key, value, l.batchSize))
}

// finish writes the remaining values, and waits for all writes.
func (l *loader) finish(ctx context.Context) error {
	for index := range l.batches {
		l.startWrite(ctx, kv.ShardID(index+1), l.batches[index].items)
	}
	return l.writes.Wait()
}

func (c *Cluster) loadStripes(ctx context.Context, id kv.ZoneID, content *zonefile.Zone, counters *progressCounters) error {
	state := c.Catalog.GetState()
	l, ctx := newLoader(ctx, c.Store, state, id, counters)
	content.Layout.HasCounters, content.Layout.HasHints = true, true
	tally := childcount.Zone{State: state, ID: id, Layout: &content.Layout}.NewTally()
	// The order is that of a key's position within its shard's hash range. All shards then receive their keys
	// at the same time and in ascending order, which spares their disks most compactions.
	appendKey := func(dst, name, value []byte) []byte {
		if tally.AddValue(name, value) {
			return dst
		}
		key := state.MakeKey(id, name)
		return append(binary.BigEndian.AppendUint32(dst, binary.BigEndian.Uint32(key[4:])*uint32(state.ShardCount)), key[:]...)
	}
	pacer, valueCount := &overload.Pacer{GetLateness: c.GetLateness}, 0
	stepDuration := valuesPerPause * valueLoadDuration * kv.GroupSize / time.Duration(max(len(state.Servers), kv.GroupSize))
	err := content.VisitSorted(ctx, appendKey, func(key, value []byte) error {
		l.addValue(ctx, kv.Key(key[len(key)-kv.KeySize:]), value)
		if valueCount++; valueCount%valuesPerPause == 0 {
			return pacer.WaitForStep(ctx, stepDuration)
		}
		return nil
	})
	if err == nil {
		err = tally.Finish(func(key kv.Key, value []byte) { l.addValue(ctx, key, value) })
	}
	if err != nil {
		return cmp.Or(l.writes.Wait(), err)
	}
	return l.finish(ctx)
}

// add returns the batch's items, and empties it, once it holds batchSize bytes.
func (b *batch) add(key kv.Key, value []byte, batchSize int) (full []kv.Item) {
	b.values = append(b.values, value...)
	b.items = append(b.items, kv.Item{Key: key, Value: b.values[len(b.values)-len(value) : len(b.values) : len(b.values)]})
	if len(b.values)+kv.KeySize*len(b.items) >= batchSize {
		full = b.items
		b.items, b.values = make([]kv.Item, 0, len(full)+len(full)/8), make([]byte, 0, batchSize)
	}
	return full
}

// startWrite blocks while a window is full, or the limit of writes is in flight.
func (l *loader) startWrite(ctx context.Context, shard kv.ShardID, items []kv.Item) {
	if len(items) == 0 {
		return
	}
	size, shardWindow := measureItems(items), l.shardWindows[shard-1]
	shardWindow.acquire(size)
	l.window.acquire(size)
	l.writes.Go(func() error {
		defer func(startedAt time.Time) {
			shardWindow.release(size, time.Since(startedAt))
			l.window.release(size, time.Since(startedAt))
		}(time.Now())
		return l.writeBatch(ctx, shard, items)
	})
}

// writeBatch repeats only a write that had no effect. A write with an unknown outcome may still be
// applied after the zone is served, and overwrite an update, so its zone ID must never be committed.
func (l *loader) writeBatch(ctx context.Context, shard kv.ShardID, items []kv.Item) error {
	writeContext, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	for ctx.Err() == nil {
		err := l.store.Write(writeContext, kv.Write{Kind: kv.WriteLoad, Class: kv.ClassImport, Shard: shard, Items: items})[0].Err
		if err == nil {
			l.counters.loadedStripes.Add(int64(len(items)))
			l.counters.loadedBytes.Add(measureItems(items))
			return nil
		}
		if mayRepeat := errors.Is(err, kv.ErrOverloaded) && l.store.Sleep(writeContext, overloadBackoff) == nil; !mayRepeat && ctx.Err() == nil {
			// The cause is not wrapped, because the outcome of the import is known.
			return fmt.Errorf("%w: shard %d: %s", ErrLoadFailed, shard, err.Error())
		}
	}
	return context.Cause(ctx)
}

func measureItems(items []kv.Item) (size int64) {
	for index := range items {
		size += int64(kv.KeySize + len(items[index].Value))
	}
	return size
}

// Package kvtest provides an in-memory kv.Store for unit tests.
package kvtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
)

// Fault is what a WriteHook does to a write.
type Fault uint8

const (
	// NoFault applies and acknowledges the write.
	NoFault Fault = iota
	// LoseRequest returns kv.ErrUnknownOutcome without applying the write.
	LoseRequest
	// LoseResponse applies the write and returns kv.ErrUnknownOutcome.
	LoseResponse
	// Shed returns kv.ErrOverloaded without applying the write.
	Shed
	// RefuseForSpace returns kv.ErrDiskFull without applying the write.
	RefuseForSpace
)

// Store is a linearizable kv.Store and kv.Scanner. It is safe for concurrent use.
// Like a cluster, it performs the reads or writes of one call separately, not atomically.
type Store struct {
	// ReadHook, if set, runs before each read; an error fails the call. It may block or use the Store.
	ReadHook func(kv.Key) error
	// WriteHook, if set, runs before each write. It may block or use the Store.
	WriteHook func(kv.Write) Fault
	// SleepHook, if set, replaces the timer of Sleep.
	SleepHook func(time.Duration)
	// ReadCalls and WriteCalls count the calls of this view, which are sequential round trips.
	ReadCalls, WriteCalls atomic.Int64

	*cluster
}

type cluster struct {
	evaluate kv.Evaluator
	// mutex guards shards and lastID.
	mutex  sync.Mutex
	shards []shard
	lastID uint64
	// advanceCount is the number of periods that the one arbiter has ended.
	advanceCount kv.Index
}

type shard struct {
	index          kv.Index
	catalogVersion kv.CatalogVersion
	values         map[kv.Key]kv.ReadResult
	pins           map[kv.PinID]map[kv.Key]kv.ReadResult
	fence          evaluation.CatalogFence
	receipts       map[evaluation.MessageID]evaluation.Receipt
	// isDamaged is nil until DamageShard.
	isDamaged func(kv.ZoneID) bool
	// changes is shared by all shards.
	changes *changeOrder
}

// changeOrder numbers the changes of all keys from 1.
type changeOrder struct {
	count  uint64
	latest map[kv.Key]uint64
}

// GetChangeCount returns the number of changes of any key so far.
func (s *Store) GetChangeCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shards[0].changes.count
}

// GetLatestChange returns the result of GetChangeCount right after the latest change of key, or 0.
func (s *Store) GetLatestChange(key kv.Key) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shards[0].changes.latest[key]
}

// NewStore returns an empty Store with shardCount data shards. evaluate is usually update.Evaluate.
func NewStore(shardCount int, evaluate kv.Evaluator) *Store {
	shards, changes := make([]shard, shardCount+1), &changeOrder{latest: map[kv.Key]uint64{}}
	for index := range shards {
		shards[index].changes = changes
		shards[index].values = map[kv.Key]kv.ReadResult{}
		shards[index].receipts = map[evaluation.MessageID]evaluation.Receipt{}
		shards[index].pins = map[kv.PinID]map[kv.Key]kv.ReadResult{}
	}
	return &Store{cluster: &cluster{evaluate: evaluate, shards: shards}}
}

// GetShardCount returns the number of data shards.
func (s *Store) GetShardCount() int { return len(s.shards) - 1 }

// NewView returns a Store with the same data and its own hooks and counters, like another process.
func (s *Store) NewView() *Store { return &Store{cluster: s.cluster} }

// Read implements kv.Store.
func (s *Store) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	s.ReadCalls.Add(1)
	results := make([]kv.ReadResult, len(keys))
	for index, key := range keys {
		if s.ReadHook != nil {
			if err := s.ReadHook(key); err != nil {
				return nil, err
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, fmt.Errorf("%w: %w", kv.ErrNoQuorum, err)
		}
		if s.isKeyDamaged(key) {
			return nil, kv.ErrMayBeLost
		}
		results[index] = s.readKey(key)
	}
	return results, nil
}

func (c *cluster) readKey(key kv.Key) kv.ReadResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := &c.shards[key.Shard(len(c.shards)-1)]
	stored := target.values[key]
	return kv.ReadResult{Value: bytes.Clone(stored.Value), Version: stored.Version, CatalogVersion: target.catalogVersion}
}

// Write implements kv.Store.
func (s *Store) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	s.WriteCalls.Add(1)
	results := make([]kv.WriteResult, len(writes))
	for index, write := range writes {
		fault := NoFault
		if s.WriteHook != nil {
			fault = s.WriteHook(write)
		}
		switch {
		case fault == Shed:
			results[index].Err = kv.ErrOverloaded
		case fault == RefuseForSpace:
			results[index].Err = kv.ErrDiskFull
		case fault == LoseRequest || ctx.Err() != nil:
			results[index].Err = kv.ErrUnknownOutcome
		case s.evaluatesDamagedKey(&write):
			results[index].Err = kv.ErrMayBeLost
		case fault == LoseResponse:
			s.applyWrite(write)
			results[index].Err = kv.ErrUnknownOutcome
		default:
			results[index] = s.applyWrite(write)
		}
	}
	return results
}

func (c *cluster) applyWrite(write kv.Write) kv.WriteResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := write.ValidateTags(); err != nil {
		return kv.WriteResult{Err: err}
	}
	write.Shard = write.GetShard(len(c.shards) - 1)
	target := &c.shards[write.Shard]
	// A pause delays nothing here, so any write during it makes the WriteResume fail.
	if write.Kind == kv.WritePause {
		return kv.WriteResult{Outcome: kv.Applied, Version: target.index}
	}
	if write.Kind == kv.WriteAdvanceArbiter {
		result := kv.WriteResult{Outcome: kv.VersionMismatch, Output: []byte{1}}
		if write.ExpectedVersion == c.advanceCount+1 {
			result.Outcome = kv.Applied
			c.advanceCount++
		}
		result.Version = c.advanceCount + 1
		return result
	}
	target.index++
	for _, item := range write.Items {
		c.requireShard(item.Key, write.Shard)
	}
	var output []byte
	switch write.Kind {
	case kv.WriteEvaluate, kv.WriteCompareAndSwap, kv.WriteBatch:
		return c.evaluateWrite(target, write)
	case kv.WriteLoad:
		for _, item := range write.Items {
			target.put(item.Key, item.Value)
		}
	case kv.WritePublish:
		target.catalogVersion = max(target.catalogVersion, write.CatalogVersion)
		target.fence.Publish(write.CatalogVersion, write.Scope)
		output = (&evaluation.Entry{State: target, Now: time.Now}).EncodePublication()
	case kv.WritePin:
		target.pins[write.Pin] = maps.Clone(target.values)
	case kv.WriteFetch:
		target.index-- // It fails no pause, and returns no record.
	case kv.WriteResume:
		if write.ExpectedVersion != target.index-1 {
			return kv.WriteResult{Outcome: kv.VersionMismatch}
		}
		return kv.WriteResult{Outcome: kv.Applied, Version: write.ExpectedVersion}
	default:
		panic(fmt.Sprintf("write kind %d", write.Kind))
	}
	return evaluation.ParseResult(write.Kind, kv.WriteResult{Outcome: kv.Applied, CatalogVersion: target.catalogVersion, Output: output})
}

func (c *cluster) evaluateWrite(target *shard, write kv.Write) kv.WriteResult {
	if target.fence.IsStale(&write) {
		return kv.WriteResult{Outcome: kv.StaleCatalog, CatalogVersion: target.catalogVersion}
	}
	effect, _ := (&evaluation.Entry{State: target, Evaluator: c.evaluate, ShardCount: len(c.shards) - 1, Now: time.Now}).Evaluate(&write, target.index)
	for _, change := range effect.Changes {
		c.requireShard(change.Key, write.Shard)
		target.put(change.Key, change.Value)
	}
	for _, added := range effect.Receipts {
		target.receipts[added.MessageID] = added.Receipt
	}
	result := kv.WriteResult{Outcome: effect.Outcome, Version: effect.Version, CatalogVersion: target.catalogVersion, Output: effect.Output}
	return evaluation.ParseResult(write.Kind, result)
}

func (c *cluster) requireShard(key kv.Key, expected kv.ShardID) {
	if actual := key.Shard(len(c.shards) - 1); actual != expected {
		panic(fmt.Sprintf("key %v belongs to shard %d, not %d", key, actual, expected))
	}
}

// GetVersion implements evaluation.State.
func (s *shard) GetVersion(key kv.Key) (version kv.Index, size int) {
	return s.values[key].Version, len(s.values[key].Value)
}

// GetValue implements evaluation.State.
func (s *shard) GetValue(key kv.Key, _ kv.Index) []byte { return s.values[key].Value }

// GetAcknowledgedIndex implements evaluation.State.
func (s *shard) GetAcknowledgedIndex() kv.Index { return s.index - 1 }

// FindReceipt implements evaluation.State.
func (s *shard) FindReceipt(idempotencyKey *kv.IdempotencyKey) (receipt evaluation.Receipt, found bool) {
	receipt, found = s.receipts[evaluation.GetMessageID(idempotencyKey)]
	return receipt, found
}

// GetLastReceiptExpiry implements evaluation.State.
func (s *shard) GetLastReceiptExpiry() (expiry int64) {
	for id := range s.receipts {
		expiry = max(expiry, id.Expiry)
	}
	return expiry
}

func (s *shard) put(key kv.Key, value []byte) {
	s.changes.count++
	s.changes.latest[key] = s.changes.count
	switch {
	case len(value) > kv.MaxValueSize:
		panic(fmt.Sprintf("value of %d bytes exceeds kv.MaxValueSize", len(value)))
	case len(value) == 0:
		delete(s.values, key)
	default:
		s.values[key] = kv.ReadResult{Value: bytes.Clone(value), Version: s.index}
	}
}

// Sleep implements kv.Store.
func (s *Store) Sleep(ctx context.Context, duration time.Duration) error {
	if s.SleepHook != nil {
		s.SleepHook(duration)
		return ctx.Err()
	}
	return timeutil.Sleep(ctx, duration)
}

// NewID implements kv.Store with a reproducible sequence.
func (s *Store) NewID() (id kv.RequestID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	binary.BigEndian.PutUint64(id[:], s.lastID*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(id[8:], s.lastID*0xc2b2ae3d27d4eb4f)
	return id
}

// ScanPinned implements kv.Scanner.
func (s *Store) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	if s.isZoneDamaged(shard, zone) {
		return kv.ErrMayBeLost
	}
	return s.ScanSurvivors(ctx, shard, pin, zone, visit)
}

// ScanSurvivors implements kv.SurvivorScanner.
func (s *Store) ScanSurvivors(_ context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	s.mutex.Lock()
	values, isPinned := s.shards[shard].pins[pin]
	s.mutex.Unlock()
	if !isPinned {
		return fmt.Errorf("shard %d has no pin %d", shard, pin)
	}
	for page := range slices.Chunk(listItems(values, zone), 64) {
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

// ScanPinnedZones implements kv.Scanner.
func (s *Store) ScanPinnedZones(
	ctx context.Context, shard kv.ShardID, pin kv.PinID, first, last kv.ZoneID, visit func([]kv.Item) error,
) (err error) {
	for zone := first; zone <= last && err == nil; zone++ {
		err = s.ScanPinned(ctx, shard, pin, zone, visit)
	}
	return err
}

// ListItems returns the present values of zone, by shard and key.
func (s *Store) ListItems(zone kv.ZoneID) (items []kv.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shard := range s.shards {
		items = append(items, listItems(shard.values, zone)...)
	}
	return items
}

func listItems(values map[kv.Key]kv.ReadResult, zone kv.ZoneID) (items []kv.Item) {
	for key, stored := range values {
		if key.Zone() == zone {
			items = append(items, kv.Item{Key: key, Value: stored.Value})
		}
	}
	slices.SortFunc(items, func(a, b kv.Item) int { return a.Key.Compare(b.Key) })
	return items
}

// ReleasePin implements kv.Scanner.
func (s *Store) ReleasePin(_ context.Context, pin kv.PinID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.shards {
		delete(s.shards[index].pins, pin)
	}
}

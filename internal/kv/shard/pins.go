package shard

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// pinTimeout releases the pins of an export once none of them on this server has been read for
// this long, counted in the time of Host.Flush.
const pinTimeout = 10 * time.Minute

// localPin is the ID of the pins of PinLedShards. Replicated pins have odd IDs.
const localPin kv.PinID = 2

// ErrNotPinned means that the member has not applied the pin yet, or has lost it.
var ErrNotPinned = errorcode.New("the member does not hold the pinned state", "the member does not hold the pinned state")

type pinKey struct {
	shard kv.ShardID
	id    kv.PinID
}

type pin struct {
	id           kv.PinID
	snapshot     Snapshot
	catalogFloor kv.CatalogVersion
	usedAt       time.Duration
	// readers is held for reading while snapshot is read.
	readers sync.RWMutex
}

// Pins holds the pinned states of a server's shards. It is safe for concurrent use, so that an
// export does not delay the Raft loop.
type Pins struct {
	// releases is held for reading by each call of Release.
	releases sync.RWMutex

	mutex sync.Mutex
	pins  map[pinKey]*pin
	now   time.Duration
	// localPinCount counts the calls of PinLedShards. Only the Raft loop uses it.
	localPinCount int
	// previousApplied holds each shard's applied index at the last PinLedShards. Only the Raft loop uses it.
	previousApplied map[kv.ShardID]kv.Index
}

func (p *Pins) add(key pinKey, snapshot Snapshot, catalogFloor kv.CatalogVersion) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pins == nil {
		p.pins = map[pinKey]*pin{}
	}
	if p.pins[key] != nil {
		_ = snapshot.Close() // Closing an unread snapshot cannot lose anything.
		return
	}
	p.pins[key] = &pin{id: key.id, snapshot: snapshot, catalogFloor: catalogFloor, usedAt: p.now}
}

// ReadPage is the function ReadPage on the state that shard had when id was pinned.
func (p *Pins) ReadPage(shard kv.ShardID, id kv.PinID, first, last kv.Key, scale int) (page *pagemerge.Page, err error) {
	err = p.read(pinKey{shard, id}, func(held *pin) error {
		page, err = ReadPage(held.snapshot, shard, first, last, scale)
		page.CatalogFloor = held.catalogFloor
		return err
	})
	return page, err
}

// read calls use while the pin cannot be closed.
func (p *Pins) read(key pinKey, use func(*pin) error) error {
	p.mutex.Lock()
	held := p.pins[key]
	for _, other := range p.pins {
		if other.id == key.id {
			other.usedAt = p.now
		}
	}
	if held == nil {
		p.mutex.Unlock()
		return fmt.Errorf("shard %d, pin %x: %w", key.shard, key.id, ErrNotPinned)
	}
	held.readers.RLock()
	defer held.readers.RUnlock()
	p.mutex.Unlock()
	return use(held)
}

// PinLedShards pins, on this server only, the shards that it leads and that have a key of zone. Two consecutive calls of every
// followedPinPeriod also pin the shards that it follows, because a leader may be unable to reach other shards.
// A pin holds the records that were applied before the previous call and have not changed since, and any of the later ones.
func (h *Host) PinLedShards(zone kv.ZoneID) (shards []kv.ShardID) {
	const followedPinPeriod = 4
	includesFollowed := h.Pins.localPinCount%followedPinPeriod >= followedPinPeriod-2
	h.Pins.localPinCount++
	applied := map[kv.ShardID]kv.Index{}
	for _, r := range h.replicas {
		applied[r.store.shard] = r.store.Applied
		if (r.leader != nil || includesFollowed && r.store.isServing) && r.store.table.HasZone(zone) {
			r.store.writeDeferred(h.Pins.previousApplied[r.store.shard])
			shards = append(shards, r.store.shard)
		}
	}
	if h.Pins.previousApplied = applied; len(shards) > 0 {
		h.commit()
	}
	for _, shard := range shards {
		h.Pins.add(pinKey{shard, localPin}, h.disk.NewSnapshot(), h.state.CatalogFloor)
	}
	return shards
}

// TakeKeys returns the keys of zone that have a value in the pins of PinLedShards, and releases those.
func (p *Pins) TakeKeys(shards []kv.ShardID, zone kv.ZoneID) (keys []kv.Key, err error) {
	defer p.Release(localPin)
	for _, shard := range shards {
		err = errors.Join(err, p.read(pinKey{shard, localPin}, func(held *pin) error {
			return scanRecords(held.snapshot, shard, kv.FirstKey(zone), kv.LastKey(zone), func(key kv.Key, record kv.Record) bool {
				if record.HasValue() {
					keys = append(keys, key)
				}
				return true
			})
		}))
	}
	return keys, err
}

// Release drops the pin id of every shard.
func (p *Pins) Release(id kv.PinID) {
	p.releases.RLock()
	defer p.releases.RUnlock()
	p.expire(func(held *pin) bool { return held.id == id })
}

// releaseAll returns once every snapshot is closed, also those that Release is closing.
func (p *Pins) releaseAll() {
	p.releases.Lock()
	defer p.releases.Unlock()
	p.expire(func(*pin) bool { return true })
}

func (p *Pins) tick(now time.Duration) {
	p.expire(func(held *pin) bool { return now-held.usedAt >= pinTimeout })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.now = now
}

func (p *Pins) expire(isExpired func(*pin) bool) {
	var expired []*pin
	p.mutex.Lock()
	for key, held := range p.pins {
		if isExpired(held) {
			delete(p.pins, key)
			expired = append(expired, held)
		}
	}
	p.mutex.Unlock()
	// A reader may be waiting for the disk, and the Raft loop needs the mutex.
	for _, held := range expired {
		held.readers.Lock()
		_ = held.snapshot.Close() // A snapshot holds no unsaved data.
		held.readers.Unlock()
	}
}

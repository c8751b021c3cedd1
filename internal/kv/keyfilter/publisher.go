package keyfilter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// pageSize bounds one response, and so the time for which it occupies a core.
	pageSize = 256 << 10
	// snapshotRetention is how long a built filter waits for its next reader.
	snapshotRetention = 5 * time.Second
	// A build runs for buildStepTime at once, and then leaves the core to lookups for buildPause.
	buildStepTime, buildPause = time.Millisecond, time.Millisecond
)

var (
	pollMethod = transport.Method[pollRequest, pollResponse]{Name: "keyfilter.poll", Roles: pki.AllRoles}
	pageMethod = transport.Method[pageRequest, page]{Name: "keyfilter.page", Roles: pki.AllRoles}

	errNotServing = errors.New("server is not a serving member of the shard")
)

// pollRequest has the poller's cursor for each shard that it reads from one server.
type pollRequest map[kv.ShardID]ramtable.KeyCursor

// pollResponse omits the shards that the server does not serve.
type pollResponse map[kv.ShardID]additions

type additions struct {
	// Hashes holds the little-endian hashes of the keys from the cursor to End, if IsComplete is set.
	Hashes     []byte             `cbor:"1,keyasint,omitempty"`
	IsComplete bool               `cbor:"2,keyasint"`
	End        ramtable.KeyCursor `cbor:"3,keyasint"`
	KeyCount   int                `cbor:"4,keyasint"`
	// AsOf is the index of the shard's log that the member has applied.
	AsOf kv.Index `cbor:"5,keyasint"`
}

func (a additions) addTo(filter *Filter) {
	for hashes := a.Hashes; len(hashes) >= 8; hashes = hashes[8:] {
		filter.add(binary.LittleEndian.Uint64(hashes))
	}
}

type pageRequest struct {
	Shard  kv.ShardID `cbor:"1,keyasint"`
	Offset int        `cbor:"2,keyasint"`
}

// snapshotHeader identifies a built filter, which has every key from before Cursor.
type snapshotHeader struct {
	Cursor     ramtable.KeyCursor `cbor:"1,keyasint"`
	KeyCount   int                `cbor:"2,keyasint"`
	BlockCount int                `cbor:"3,keyasint"`
}

// page holds part of a filter. Its words are little-endian, as on every supported processor.
type page struct {
	Header snapshotHeader `cbor:"1,keyasint"`
	Data   []byte         `cbor:"2,keyasint"`
}

type snapshot struct {
	header snapshotHeader
	filter *Filter
	expiry *time.Timer
}

// Publisher serves the filters of the shards that a server is a member of. It keeps a filter only
// while pollers fetch it.
type Publisher struct {
	tables     *ramtable.Tables
	shardCount int

	// mutex guards snapshots, and is held during a build so that a server runs one at a time.
	mutex     sync.Mutex
	snapshots map[kv.ShardID]*snapshot
}

// NewPublisher returns a publisher for tables, in a cluster of shardCount data shards.
func NewPublisher(tables *ramtable.Tables, shardCount int) *Publisher {
	return &Publisher{tables: tables, shardCount: shardCount, snapshots: map[kv.ShardID]*snapshot{}}
}

// Register makes peer answer the requests of pollers.
func (p *Publisher) Register(peer *transport.Peer) {
	transport.Handle(peer, pollMethod, p.listAdditions)
	transport.Handle(peer, pageMethod, p.readPage)
}

func (p *Publisher) listAddedKeys(shard kv.ShardID, cursor ramtable.KeyCursor) (*ramtable.Table, ramtable.KeyChanges, error) {
	if table := p.tables.Get(shard); table != nil {
		if changes, isServing := table.ListAddedKeys(cursor); isServing {
			return table, changes, nil
		}
	}
	return nil, ramtable.KeyChanges{}, errNotServing
}

func (p *Publisher) listAdditions(_ context.Context, request pollRequest) (pollResponse, error) {
	response := pollResponse{}
	for shard, cursor := range request {
		if table, changes, err := p.listAddedKeys(shard, cursor); err == nil {
			reply, _ := table.Read(kv.Key{}, nil) // The reply for any key has the view.
			added := additions{IsComplete: changes.IsComplete, End: changes.End, KeyCount: changes.KeyCount, AsOf: reply.AsOf}
			for _, key := range changes.Added {
				added.Hashes = binary.LittleEndian.AppendUint64(added.Hashes, HashKey(key))
			}
			response[shard] = added
		}
	}
	return response, nil
}

func (p *Publisher) readPage(ctx context.Context, request pageRequest) (page, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.snapshots[request.Shard]
	if current == nil || request.Offset == 0 && !p.isUsable(request.Shard, current.header) {
		var err error
		if current, err = p.buildSnapshot(ctx, request.Shard); err != nil {
			return page{}, err
		}
		p.snapshots[request.Shard] = current
	}
	current.expiry.Reset(snapshotRetention)
	defer runtime.KeepAlive(current)
	memory := current.filter.memory
	if request.Offset < 0 || request.Offset >= len(memory) {
		return page{}, fmt.Errorf("offset %d is outside the filter of %d bytes", request.Offset, len(memory))
	}
	return page{Header: current.header, Data: slices.Clone(memory[request.Offset:min(request.Offset+pageSize, len(memory))])}, nil
}

// isUsable reports whether a poller could continue from a snapshot.
func (p *Publisher) isUsable(shard kv.ShardID, header snapshotHeader) bool {
	_, changes, err := p.listAddedKeys(shard, header.Cursor)
	return err == nil && changes.IsComplete && !header.isOutdated(changes.End, changes.KeyCount)
}

// isOutdated reports whether the filter passes too many absent keys once it has the additions up to
// end, or is too large for the keyCount keys that remain.
func (h snapshotHeader) isOutdated(end ramtable.KeyCursor, keyCount int) bool {
	const maxGrowthDivisor = 8
	slack := h.KeyCount/maxGrowthDivisor + minBlockCount
	return end.Position-h.Cursor.Position > uint64(slack) || keyCount < h.KeyCount-slack
}

func (p *Publisher) buildSnapshot(ctx context.Context, shard kv.ShardID) (*snapshot, error) {
	table, changes, err := p.listAddedKeys(shard, ramtable.KeyCursor{})
	if err != nil {
		return nil, err
	}
	built := &snapshot{header: snapshotHeader{changes.End, changes.KeyCount, getBlockCount(changes.KeyCount, p.shardCount)}}
	if built.filter, err = newFilter(privateAllocator{}, built.header.BlockCount); err != nil {
		return nil, err
	}
	stepStart := time.Now()
	table.VisitKeys(func(keys []kv.Key) bool {
		for _, key := range keys {
			built.filter.add(HashKey(key))
		}
		if time.Since(stepStart) >= buildStepTime {
			err = timeutil.Sleep(ctx, buildPause)
			stepStart = time.Now()
		}
		return err == nil
	})
	built.expiry = time.AfterFunc(snapshotRetention, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.snapshots[shard] == built {
			delete(p.snapshots, shard)
		}
	})
	return built, err
}

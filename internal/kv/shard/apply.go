package shard

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// command is the content of a log entry: one or more writes that the leader has already evaluated. A refusal
// is a command that changes nothing.
type command struct {
	_      struct{} `cbor:",toarray"`
	ID     kv.RequestID
	Result Result
	// Values holds plain values as Full records and deletions as Tombstones, without versions.
	Values pagemerge.Packed
	// Pin is 0 unless the command pins the shard's state.
	Pin kv.PinID
	// Fence is that of the Request.
	Fence kv.Index
	// Attachment is the Data of a kv.WritePublish.
	Attachment []byte
	// Receipts holds a packed bucket with one receipt for each kv.IdempotencyKey of the write, or is empty.
	Receipts []byte
	// Sharing lists further writes, whose values and receipts the command holds too.
	Sharing []sharingRequest
}

// decodedEntry is a parsed log entry. Its buffers are reused by the next call of decode.
type decodedEntry struct {
	command
	// cells, unless nil, replaces the shard's cell groups. The command is then zero.
	cells *cellfeed.State
	// records holds the sealed values and the tombstones that the entry stores.
	records []kv.KeyedRecord
	sealed  []byte
	// isDeferred says that the records reach the disk later than the table (deferred.go).
	isDeferred bool
}

// decode parses the data of the log entry at index. The command aliases data.
func (e *decodedEntry) decode(index kv.Index, data []byte) (err error) {
	if err := e.decodeContent(data); err != nil {
		return err
	}
	e.records, err = e.Values.AppendUnpacked(e.records[:0])
	// A record's key is longer than what sealing adds, so this buffer does not grow again.
	sealed := slices.Grow(e.sealed[:0], len(e.Values))
	e.sealed = sealed
	for i := range e.records {
		record := &e.records[i]
		if record.Version = index; record.Kind == kv.Full {
			record.Data = erasure.AppendSealed(sealed, record.Key, index, record.Data)
			sealed = record.Data[len(record.Data):]
		}
	}
	e.isDeferred = !wasStoredAtOnce(data, len(e.records))
	return err
}

func (r *replica) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if r.store.postponeEntry(entry) {
			continue
		}
		r.store.applyPostponed()
		switch index := kv.Index(entry.GetIndex()); {
		case entry.GetType() == raftpb.EntryConfChangeV2:
			r.applyMembershipChange(index, entry.GetTerm(), entry.GetData())
		case len(entry.GetData()) > 0:
			r.store.applyCommand(index, entry.GetData())
		default:
			r.store.changeTable(func() { r.store.Applied = index })
			r.store.bufferForCells(index, nil)
		}
	}
	if !r.store.isServing {
		// The read barrier may have been answered.
		r.store.changeTable(func() {})
	}
}

func (s *replicaStore) applyCommand(index kv.Index, data []byte) {
	entry := &s.server.applying
	requireNoError(entry.decode(index, data))
	s.applyDecoded(index, entry)
}

func (s *replicaStore) applyDecoded(index kv.Index, entry *decodedEntry) {
	c, values := &entry.command, entry.records
	if entry.cells != nil {
		s.changeTable(func() { s.Applied, s.Cells, s.isUnsaved = index, *entry.cells, true })
		s.bufferForCells(index, nil)
		return
	}
	s.bufferForCells(index, values)
	if len(values) > 1 {
		var buckets prefetch.Batch
		for i := range values {
			s.table.PrefetchIndex(values[i].Key, &buckets)
		}
		buckets.Flush()
	}
	hasNewCatalog := c.Result.CatalogVersion > s.CatalogVersion
	if deliver := s.env.options.OnAttachment; deliver != nil && len(c.Attachment) > 0 {
		deliver(bytes.Clone(c.Attachment))
	}
	values = s.keepLive(values)
	s.changeTable(func() {
		s.isUnsaved = s.putEntryLocked(index, values, entry.isDeferred) || s.isUnsaved
		s.Applied, s.CatalogVersion = index, max(s.CatalogVersion, c.Result.CatalogVersion)
	})
	requireNoError(s.rememberRequest(c, index))
	s.env.Counters.AppliedWrites.Add(uint64(1 + len(c.Sharing)))
	if hasNewCatalog {
		s.env.options.OnCatalogVersion(s.CatalogVersion)
	}
	if c.Pin != 0 && s.highestVersion <= index {
		s.isUnsaved = true
		s.commitRecords()
		s.server.Pins.add(pinKey{s.shard, c.Pin}, s.server.disk.NewSnapshot(), s.server.state.CatalogFloor)
	}
}

// rememberRequest keeps what is needed to answer a resend of the applied command c, or a copy of its message.
func (s *replicaStore) rememberRequest(c *command, index kv.Index) error {
	s.requests.addCommand(c, index, s.env.now)
	for packed := range slices.Chunk(c.Receipts, bucketHeaderSize+packedReceiptSize) {
		if err := s.receipts.merge(packed, s.env.now, false); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) applyMembershipChange(index kv.Index, term uint64, data []byte) {
	change := &raftpb.ConfChangeV2{}
	requireNoError(proto.Unmarshal(data, change))
	membership, err := decode[Membership](change.GetContext())
	requireNoError(err)
	membership.Version, membership.Term = index, term
	r.raft.ApplyConfChange(change)
	r.store.changeTable(func() { r.store.Applied, r.store.Membership = index, *membership })
	r.store.bufferForCells(index, nil)
	r.store.saveDurably()
	r.resumeHeartbeats()
}

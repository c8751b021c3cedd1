package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
)

// maxPackedHeaderSize covers the key, length, kind and version of a value in a command.
const maxPackedHeaderSize = kv.KeySize + 5

// proposedValue is a version of a key's value; the value of a deletion is nil.
type proposedValue struct {
	index kv.Index
	value []byte
}

// proposals holds the effects of the entries that the leader has proposed and not yet acknowledged.
// With the table they form the state at the end of the log, against which the next write is
// evaluated, so that the writes of one busy key do not wait for each other's commit.
type proposals struct {
	proposed         map[kv.Key]proposedValue
	proposedReceipts map[evaluation.MessageID]evaluation.Receipt
	proposedCatalog  kv.CatalogVersion
	fence            evaluation.CatalogFence
	entry            evaluation.Entry
	open             openEntry
	// evaluating is the write whose evaluation is running.
	evaluating *write
	// quorumPressure is that of the home group, and cellPressure that of the cell groups. They and isCellShortOfMemory date from the
	// last evaluation of the queue.
	quorumPressure, cellPressure DiskPressure
	isCellShortOfMemory          bool
}

func (p *writePipeline) hasWork() bool {
	return len(p.queue) > 0 || (len(p.largeQueue) > 0 && p.hasRoomForLargeWrite())
}

// evaluateQueue returns the entries that must be proposed next.
func (p *writePipeline) evaluateQueue(cells *cellGate) (entries []*raftpb.Entry) {
	if p.entry.State == nil {
		// The publications before this term are in the applied state now.
		options := &p.env.options
		p.entry = evaluation.Entry{State: p, Evaluator: options.Evaluate, ShardCount: options.ShardCount, Now: options.GetWallTime}
		p.fence.Publish(p.store.CatalogVersion, nil)
	}
	p.admitLargeWrites()
	if len(p.queue) > 0 {
		p.updatePressure(cells)
	}
	open := &p.open
	open.index = p.store.log.getLastIndex() + 1
	for _, w := range p.queue {
		if !p.throttle.admit(p.env.now, w) {
			continue
		}
		mayShare := mayShareEntry(w)
		if !mayShare {
			entries = p.finishEntry(entries)
		}
		c := p.buildCommand(w, open.index)
		if c == nil && open.hasConflict {
			entries = p.finishEntry(entries)
			c = p.buildCommand(w, open.index)
		}
		if c != nil {
			w.index, w.loggedAt, w.result = open.index, p.env.now, c.Result
			p.logged = append(p.logged, w)
			open.add(w, c)
		}
		if !mayShare || open.isFull() {
			entries = p.finishEntry(entries)
		}
	}
	entries = p.finishEntry(entries)
	if len(entries) > 0 && p.env.options.GetFormat() >= kv.Format4 {
		for _, entry := range entries {
			entry.Data = compressEntry(entry.Data, &p.store.server.scratch.valueBuffer)
		}
	}
	clear(p.queue)
	p.queue = p.queue[:0]
	p.fetcher.sendFetches()
	return entries
}

func (p *writePipeline) finishEntry(entries []*raftpb.Entry) []*raftpb.Entry {
	return p.open.finish(entries, p.env.options.MakeHint, &p.store.server.scratch.valueBuffer)
}

// buildCommand returns the command that w becomes at index, or nil if it needs no new entry now.
func (p *writePipeline) buildCommand(w *write, index kv.Index) *command {
	if earlier := p.store.requests.find(w.ID); earlier != nil {
		w.index, w.loggedAt, w.result = earlier.Index, p.env.now, earlier.Result
		position, _ := slices.BinarySearchFunc(p.logged, w.index, func(other *write, index kv.Index) int {
			return cmp.Compare(other.index, index)
		})
		p.logged = slices.Insert(p.logged, position, w)
		return nil
	}
	if w.Since < p.store.requests.floor || !p.store.receipts.canStore(w.Write) {
		p.complete(w, Expired)
		return nil
	}
	if p.maybeRefuseLate(w) {
		return nil
	}
	p.proposedCatalog = max(p.proposedCatalog, p.store.CatalogVersion, p.store.server.state.CatalogFloor)
	c := &command{ID: w.ID, Fence: w.Fence, Result: Result{Outcome: kv.Applied}}
	switch w.Write.Kind {
	case kv.WriteEvaluate, kv.WriteCompareAndSwap, kv.WriteBatch:
		if p.isStale(w.Write) {
			c.Result.Outcome = kv.StaleCatalog
		} else if !p.admitBySize(w) || !p.evaluate(w, c, index) {
			return nil
		}
	case kv.WriteLoad:
		if !p.admitBySpace(w, w.Write.Items) {
			return nil
		}
		p.addValues(w, w.Write.Items, index)
		p.throttle.lastLoadIndex = index
	case kv.WritePublish:
		p.proposedCatalog = max(p.proposedCatalog, w.Write.CatalogVersion)
		p.fence.Publish(w.Write.CatalogVersion, w.Write.Scope)
		c.Attachment, c.Result.Output = w.Write.Data, p.entry.EncodePublication()
	case kv.WritePin:
		c.Pin = w.Write.Pin
	case kv.WriteFetch:
		if !p.fetchRecords(w) {
			return nil
		}
	case kv.WriteResume:
		c.Result = w.result
	}
	c.Result.CatalogVersion = p.proposedCatalog
	return c
}

// maybeRefuseLate answers w with the leader's time, and returns true, if its deadline has passed.
func (p *writePipeline) maybeRefuseLate(w *write) bool {
	now, deadline := p.env.options.GetWallTime().UnixMilli(), w.GetDeadline(p.env.options.Server)
	isLate := deadline != 0 && now >= deadline
	if isLate {
		p.env.Counters.DroppedWrites.Add(1)
		w.result.Output = binary.AppendVarint(nil, now)
		p.complete(w, Late)
	}
	return isLate
}

// isStale reports whether a catalog after the one that routed write has changed its zone. A purge
// counts as such a change. One that a peer reported may be of any zone.
func (p *writePipeline) isStale(write *kv.Write) bool {
	if p.store.shard == kv.CatalogShard || write.CatalogVersion >= p.proposedCatalog {
		return false
	}
	server := p.store.server
	floor := server.state.CatalogFloor
	return p.fence.IsStale(write) ||
		(write.CatalogVersion < floor && (floor > server.purger.GetCatalogVersion() || evaluation.HasZone(write, server.purger.IsZoneDead)))
}

// evaluate fills in c, or returns false if w is refused, needs the next entry, or has to wait for fragments of a current value.
func (p *writePipeline) evaluate(w *write, c *command, index kv.Index) bool {
	p.evaluating, p.open.hasConflict = w, false
	effect, isComplete := p.entry.Evaluate(w.Write, index)
	p.evaluating = nil
	// A write that waits for a fetch is evaluated again in any case.
	p.open.hasConflict = p.open.hasConflict && isComplete
	if !isComplete || p.open.hasConflict {
		return false
	}
	if !p.admitBySpace(w, effect.Changes) {
		return false
	}
	c.Result = Result{Outcome: effect.Outcome, Version: effect.Version, Output: effect.Output}
	p.addValues(w, effect.Changes, index)
	for _, added := range effect.Receipts {
		c.Receipts = appendPackedBucket(c.Receipts, added.Expiry, index, makeReceipt(added.Fingerprint, added.Receipt))
		p.proposedReceipts[added.MessageID], w.hasReceipt = added.Receipt, true
	}
	return true
}

func (p *writePipeline) addValues(w *write, items []kv.Item, index kv.Index) {
	w.changes = slices.Clone(items)
	for _, item := range items {
		p.proposed[item.Key] = proposedValue{index, item.Value}
	}
}

// forgetProposal drops the effects of w, which the leader has applied.
func (p *writePipeline) forgetProposal(w *write) {
	p.cacheWritten(w)
	for _, change := range w.changes {
		if p.proposed[change.Key].index == w.index {
			delete(p.proposed, change.Key)
		}
	}
	if w.hasReceipt {
		for idempotencyKey := range w.Write.AllIdempotencyKeys {
			delete(p.proposedReceipts, evaluation.GetMessageID(idempotencyKey))
			delete(p.proposedReceipts, evaluation.GetArrivalID(idempotencyKey))
		}
	}
}

// GetVersion implements evaluation.State.
func (p *writePipeline) GetVersion(key kv.Key) (version kv.Index, size int) {
	if proposed, found := p.proposed[key]; found {
		if p.evaluating != nil && proposed.index == p.open.index && key.Zone() != kv.JournalZone {
			p.open.hasConflict = true
		}
		if len(proposed.value) == 0 {
			return 0, 0
		}
		return proposed.index, len(proposed.value)
	}
	switch record := p.store.table.Get(key); record.Kind {
	case kv.Full:
		return record.Version, len(record.Data)
	case kv.Fragment:
		return record.Version, kv.DataFragments * len(record.Data)
	default:
		return 0, 0
	}
}

// GetAcknowledgedIndex implements evaluation.State.
func (p *writePipeline) GetAcknowledgedIndex() kv.Index { return p.progress.getQuorumApplied() }

// FindReceipt implements evaluation.State.
func (p *writePipeline) FindReceipt(idempotencyKey *kv.IdempotencyKey) (receipt evaluation.Receipt, found bool) {
	if receipt, found = p.proposedReceipts[evaluation.GetMessageID(idempotencyKey)]; found {
		return receipt, true
	}
	return p.store.receipts.find(idempotencyKey)
}

// GetLastReceiptExpiry implements evaluation.State. It counts the receipts that the shard has dropped.
func (p *writePipeline) GetLastReceiptExpiry() int64 {
	expiry := p.store.receipts.floor
	if buckets := p.store.receipts.buckets; len(buckets) > 0 {
		expiry = max(expiry, buckets[len(buckets)-1].expiry)
	}
	for id := range p.proposedReceipts {
		expiry = max(expiry, id.Expiry)
	}
	return expiry
}

// GetValue implements evaluation.State. If the value needs other members' fragments, the write that
// is being evaluated is queued again when they have arrived.
func (p *writePipeline) GetValue(key kv.Key, version kv.Index) []byte {
	if proposed, found := p.proposed[key]; found && proposed.index == p.open.index {
		// The evaluator may modify a value of its own entry, and this evaluation may yet be discarded.
		return append(make([]byte, 0, len(proposed.value)+len(proposed.value)/4+128), proposed.value...)
	} else if found {
		return proposed.value
	}
	if value := p.cache.get(key, version); value != nil && !p.env.tuning.DisableValueCache {
		return value
	}
	own := p.store.table.Get(key)
	if own.Kind == kv.Full {
		if value, err := erasure.Open(key, version, own.Data); err == nil {
			// The evaluator's result may alias its input, and the table may move.
			return bytes.Clone(value)
		}
	}
	p.cache.hasMissed = true
	f := p.fetcher.startFetch(key, version)
	if f.value == nil {
		f.waiting = append(f.waiting, p.evaluating)
		p.evaluating.missingCount++
	}
	return f.value
}

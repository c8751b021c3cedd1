package transaction

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A ChangeSet with AllowsSingleEntry whose keys lie in one shard takes one write, with no lock and no status record. Writers, pins and
// the journal see all of that log entry or none. Until it is acknowledged, a read can see one of its keys changed and a later read
// another unchanged, so the application's readers must detect that and read again.

// operationUnlocked is a mutation of a single entry. It needs kv.Format4, and cancels its write if the key is locked or the mutation fails.
//
//	operationUnlocked journal_id change_count:u16 mutation
//
// The ID is zero if the journal records fewer than two changes. change_count is 0 except in the first item.
const (
	operationUnlocked  byte = 32
	unlockedHeaderSize      = 1 + len(kv.RequestID{}) + 2
)

// mayWriteSingleEntry is false once the execution has met another writer. Only locks give it a turn among those.
func (e *Execution) mayWriteSingleEntry(changes *ChangeSet) bool {
	if !changes.AllowsSingleEntry || len(changes.Keys) == 1 || changes.getCost() > maxSmallCost ||
		e.hasFailedSingleEntry || e.previous != nil || e.KeepsLocks || len(e.releases) > 0 {
		return false
	}
	shardCount := e.topology.GetShardCount()
	return !slices.ContainsFunc(changes.Keys, func(key kv.Key) bool { return key.Shard(shardCount) != changes.Keys[0].Shard(shardCount) })
}

// writeSingleEntry returns errLocked if the changes need a transaction.
func (e *Execution) writeSingleEntry(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	var id kv.RequestID
	changeCount := 0
	if changes.JournaledCount > 1 {
		id, changeCount = e.store.NewID(), changes.JournaledCount
	}
	items := make([]kv.Item, len(changes.Keys))
	for index, key := range changes.Keys {
		mutation := changes.encodeMutation(index)
		operation := append(append(make([]byte, 0, unlockedHeaderSize+len(mutation)), operationUnlocked), id[:]...)
		operation, changeCount = binary.BigEndian.AppendUint16(operation, uint16(changeCount)), 0
		items[index] = kv.Item{Key: key, Value: append(operation, mutation...)}
	}
	for {
		write := e.makeBatch(changes.CatalogVersion, items)
		write.Class, write.IsAtomic, write.IdempotencyKey, write.JoinedIdempotencyKeys = changes.Class, true, changes.IdempotencyKey, changes.JoinedIdempotencyKeys
		result := e.writeAdmitted(ctx, write)[0]
		switch {
		case result.Err != nil:
			return nil, fmt.Errorf("write %d keys in one log entry: %w", len(items), result.Err)
		case result.Outcome == kv.Applied:
			e.Counters.SingleEntries.Add(1)
			return listVersions(result.Items), nil
		case result.Outcome == kv.Repeated && len(changes.JoinedIdempotencyKeys) == 0:
			return nil, checkRepeated(result)
		case result.Outcome == kv.StaleCatalog:
			var err error
			if changes.CatalogVersion, err = changes.Renew(ctx, result.CatalogVersion); err != nil {
				return nil, err
			}
		default:
			e.hasFailedSingleEntry = true
			if index := slices.IndexFunc(result.Items, IsMismatch); index >= 0 {
				return nil, &ConflictError{Index: index}
			}
			return nil, errLocked
		}
	}
}

// evaluateSingleEntry evaluates an operationUnlocked.
func (r *Evaluator) evaluateSingleEntry(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	switch {
	case len(operation) <= unlockedHeaderSize:
		return kv.Evaluation{Output: []byte{outputMalformed}, CancelsWrite: true}
	case IsIntent(value):
		return kv.Evaluation{Output: []byte{outputLocked}, CancelsWrite: true}
	}
	author, mutation := splitAuthor(operation[unlockedHeaderSize:])
	evaluation := r.mutateUnlocked(entry, value, version, mutation)
	if len(evaluation.Output) > 0 {
		return kv.Evaluation{Output: evaluation.Output, CancelsWrite: true}
	}
	id := kv.RequestID(operation[1:])
	if changeCount := binary.BigEndian.Uint16(operation[1+len(id):]); changeCount > 0 {
		r.RecordCommit(entry, entry.GetKey().Zone(), id, uint32(changeCount))
	}
	if evaluation.Changed && !r.IsDerived(value, evaluation.Value) {
		r.RecordChange(entry, value, evaluation.Value, id, author)
	}
	return evaluation
}

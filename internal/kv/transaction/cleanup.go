package transaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// transactionState is what one process knows to remain of a transaction in the store.
type transactionState struct {
	owner Owner
	zone  kv.ZoneID
	// phase is phasePending while the decision is unknown.
	phase phase
	// home is nil once its record is deleted. Its keys are those that are not released yet.
	home   *participant
	others []*participant
	// joinsWrites lets the cleanup share its writes with those of other transactions.
	joinsWrites bool
}

// writeCleanup returns no results if state joins its writes.
func (c *Manager) writeCleanup(ctx context.Context, state *transactionState, writes ...kv.Write) ([][]kv.ItemResult, error) {
	if state.joinsWrites {
		return c.writeJoined(ctx, writes...)
	}
	return c.writeBatches(ctx, writes...)
}

func (p *participant) appendReleases(items []kv.Item, isCommitted bool) []kv.Item {
	operation := encodeRelease(&p.owner, isCommitted)
	items = slices.Grow(items, len(p.keys)+1)
	for _, key := range p.keys {
		items = append(items, kv.Item{Key: key, Value: operation})
	}
	return items
}

// appendLeave appends the deletion of the participant's record, which must follow all its releases.
func (p *participant) appendLeave(items []kv.Item) []kv.Item {
	if !p.needsRecord() {
		return items
	}
	return append(items, kv.Item{Key: p.key, Value: encodeOwned(operationLeave, &p.owner, 0, nil)})
}

// writeBatches evaluates every item of idempotent batches, and returns their results. It goes on after an
// error, so that one unavailable shard leaves no locks in the others.
func (c *Manager) writeBatches(ctx context.Context, writes ...kv.Write) (results [][]kv.ItemResult, err error) {
	results = make([][]kv.ItemResult, len(writes))
	indexes := make([]int, len(writes))
	for index := range indexes {
		indexes[index] = index
	}
	for len(writes) > 0 {
		remainingCount := 0
		for position, result := range c.store.Write(ctx, writes...) {
			index, write := indexes[position], writes[position]
			results[index] = append(results[index], result.Items...)
			switch {
			case result.Err != nil:
				err = cmp.Or(err, fmt.Errorf("release locks in shard %d: %w", write.Shard, result.Err))
			case result.Outcome == kv.StaleCatalog:
				fetchErr := c.topology.WaitForVersion(ctx, result.CatalogVersion)
				err = cmp.Or(err, fetchErr, ErrStaleCatalog)
			case result.Outcome != kv.Applied || slices.ContainsFunc(result.Items, isMalformedItem):
				err = cmp.Or(err, fmt.Errorf("release locks in shard %d: %w", write.Shard, ErrCorruptRecord))
			case len(result.Items) < len(write.Items):
				write.Items = write.Items[len(result.Items):]
				writes[remainingCount], indexes[remainingCount] = write, index
				remainingCount++
			}
		}
		writes = writes[:remainingCount]
	}
	return results, err
}

func isMalformedItem(item kv.ItemResult) bool { return isMalformed(item.Output) }

// releaseLocks releases the keys of a decided transaction, and deletes the record of every participant but
// its home. The results start with those of the home, if that has keys.
func (c *Manager) releaseLocks(ctx context.Context, state *transactionState) ([][]kv.ItemResult, error) {
	results, err := c.writeCleanup(ctx, state, c.makeReleases(state)...)
	if err == nil {
		if state.others = nil; state.home != nil {
			state.home.keys = nil
		}
	}
	return results, err
}

// makeReleases returns the writes of releaseLocks.
func (c *Manager) makeReleases(state *transactionState) (writes []kv.Write) {
	isCommitted := state.phase == phaseCommitted
	if state.home != nil && !isCommitted && len(state.home.others) == 0 {
		state.home, state.others = nil, append(state.others, state.home)
	}
	if home := state.home; home != nil && len(home.keys) > 0 {
		items := home.appendReleases(nil, isCommitted)
		if !isCommitted {
			// The transactions that wait for this one poll its status record.
			items = append(items, kv.Item{Key: home.key, Value: encodeOwned(operationAbort, &home.owner, 0, nil)})
		}
		writes = append(writes, c.makeBatch(kv.AnyCatalog, items))
	}
	for _, other := range state.others {
		write := c.makeBatch(kv.AnyCatalog, other.appendLeave(other.appendReleases(nil, isCommitted)))
		write.SkipsArbiter = other.derivedCount == len(other.keys)
		writes = append(writes, write)
	}
	return writes
}

// finish removes everything that a transaction has stored, and aborts it first unless it is decided.
// Anyone may call it at any time.
func (c *Manager) finish(ctx context.Context, state *transactionState) error {
	if state.phase == phasePending {
		outcomes := map[Owner]phase{}
		if err := c.abortAll(ctx, state.zone, []Owner{state.owner}, outcomes); err != nil {
			return err
		}
		state.phase = outcomes[state.owner]
	}
	if _, err := c.releaseLocks(ctx, state); err != nil || state.home == nil {
		return err
	}
	return c.deleteStatusRecord(ctx, state)
}

// deleteStatusRecord requires that every release is acknowledged. It waits for the barriers of exports, whose
// pinned shards may hold unreleased locks.
func (c *Manager) deleteStatusRecord(ctx context.Context, state *transactionState) error {
	items := state.home.appendLeave([]kv.Item{{Key: getZoneKey(state.home.key, state.zone), Value: encodeNoOperation()}})
	for {
		catalogVersion, err := c.topology.WaitForBarriers(ctx, state.zone)
		if err != nil {
			return err
		}
		write := c.makeBatch(catalogVersion, items)
		write.SkipsArbiter = true
		if _, err = c.writeCleanup(ctx, state, write); !errors.Is(err, ErrStaleCatalog) {
			return err
		}
	}
}

// FinishAbandoned finishes the transaction of the participant whose record is at key, if that record
// exists and the transaction has exceeded its timeout.
func (c *Manager) FinishAbandoned(ctx context.Context, key kv.Key) error {
	found, err := readParticipants(ctx, c.store, key)
	if err != nil || len(found) == 0 || !found[0].owner.isAbandoned(c.now()) {
		return err
	}
	c.Counters.SweptParticipants.Add(1)
	record := found[0]
	state := &transactionState{owner: record.owner, zone: record.getZone(), phase: phasePending, others: found}
	if record.isHome() {
		// The others must be read after the decision: a committed transaction has created them all by then.
		outcomes := map[Owner]phase{}
		if err := c.abortAll(ctx, state.zone, []Owner{record.owner}, outcomes); err != nil {
			return err
		}
		if found, err = c.readOtherRecords(ctx, record); err != nil {
			return err
		}
		state.home, state.others, state.phase = record, record.listOthers(found), outcomes[record.owner]
	}
	return c.finish(ctx, state)
}

// ReleaseCommitted releases the locks of the committed transactions among ids, which are results of Owner.getJournalID, whatever their
// age. It leaves their status records to their front ends or to a sweep.
func (c *Manager) ReleaseCommitted(ctx context.Context, ids []kv.RequestID) error {
	homes, err := readParticipants(ctx, c.store, listStatusKeys(ids)...)
	if err != nil {
		return err
	}
	homes = slices.DeleteFunc(homes, func(home *participant) bool {
		return home.phase != phaseCommitted || !slices.Contains(ids, home.owner.getJournalID())
	})
	found, err := c.readOtherRecords(ctx, homes...)
	if err != nil {
		return err
	}
	var writes []kv.Write
	for _, home := range homes {
		writes = append(writes, c.makeReleases(&transactionState{phase: phaseCommitted, home: home, others: home.listOthers(found)})...)
	}
	_, err = c.writeBatches(ctx, writes...)
	return err
}

func isLockedKey(key kv.Key) bool { return key.Zone() != kv.TransactionZone }

// readOtherRecords returns the existing records that homes list.
func (c *Manager) readOtherRecords(ctx context.Context, homes ...*participant) ([]*participant, error) {
	var keys []kv.Key
	for _, home := range homes {
		keys = append(keys, home.others...)
	}
	return readParticipants(ctx, c.store, slices.DeleteFunc(keys, isLockedKey)...)
}

// listOthers returns a participant for each of p.others. found is a result of readOtherRecords.
func (p *participant) listOthers(found []*participant) (others []*participant) {
	for _, key := range p.others {
		// If the transaction has finished meanwhile, another may have reused its keys.
		switch index := slices.IndexFunc(found, func(other *participant) bool { return other.key == key && other.owner == p.owner }); {
		case index >= 0:
			others = append(others, found[index])
		case isLockedKey(key):
			others = append(others, &participant{owner: p.owner, keys: []kv.Key{key}})
		default:
			// The entry that deleted the record may not be acknowledged yet. A write after it waits for that.
			others = append(others, &participant{key: key, owner: p.owner})
		}
	}
	return others
}

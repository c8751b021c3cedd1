package transaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// WriteFormat1 changes several stripes atomically in three sequential rounds: the pending status
// record, every intent, and the decision. Each mutation must be an OperationApply.
// It returns ErrRestart if another writer aborted it.
func (e *Execution) WriteFormat1(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	e.Counters.Transactions.Add(1)
	record, err := e.createStatus(ctx, changes)
	if err != nil {
		return nil, err
	}
	e.finishLater(record)
	results, err := e.evaluateAll(ctx, changes, record.transactionRef)
	if err == nil {
		items := make([]kv.ItemResult, len(results))
		for index, result := range results {
			items[index].Output = result.Output
		}
		err = e.writeFormat1Decision(ctx, changes, record, changes.FindFailure(items))
	}
	if errors.Is(err, ErrRestart) {
		// The next attempt would otherwise meet these intents. If this fails, it does.
		_, _ = e.resolveAll(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	return e.listVersions(ctx, changes, record, results), nil
}

// createStatus writes a pending record under a free status key.
func (e *Execution) createStatus(ctx context.Context, changes *ChangeSet) (*status, error) {
	for {
		e.transactionID = e.store.NewID()
		record := &status{
			transactionRef: transactionRef{id: e.transactionID, statusKey: makeStatusKey(e.topology, changes.Keys[0].Zone(), e.transactionID)},
			startedAt:      e.StartedAt.UnixNano(), createdAt: e.now().UnixNano(), keys: changes.Keys,
		}
		result := record.write(ctx, e.store, phasePending, kv.AnyCatalog)
		if result.Err != nil {
			return nil, fmt.Errorf("create transaction status: %w", result.Err)
		}
		if result.Outcome == kv.Applied {
			return record, nil
		}
		if other, _, err := readStatusKey(ctx, e.store, record.statusKey); err == nil && other != nil && e.isAbandoned(other) {
			e.finishLater(other)
		}
	}
}

// writeFormat1Decision commits, or aborts and returns failure if that is not nil. Either write succeeds only
// from pending, which proves that the transaction has held all its intents until then.
func (e *Execution) writeFormat1Decision(ctx context.Context, changes *ChangeSet, record *status, failure error) error {
	decision := phaseCommitted
	if failure != nil {
		decision = phaseAborted
	}
	for {
		switch result := record.write(ctx, e.store, decision, changes.CatalogVersion); {
		case result.Err != nil:
			return fmt.Errorf("decide transaction: %w", result.Err)
		case result.Outcome == kv.Applied:
			return failure
		case result.Outcome == kv.VersionMismatch:
			return ErrRestart
		default:
			if err := changes.renewCatalog(ctx, result.CatalogVersion); err != nil {
				return err
			}
		}
	}
}

// listVersions returns the versions that clients see after the commit, given the results of the locks.
func (e *Execution) listVersions(ctx context.Context, changes *ChangeSet, record *status, locks []kv.WriteResult) []kv.Index {
	versions := make([]kv.Index, len(locks))
	for index, lock := range locks {
		_, versions[index] = ParseOutput(lock.Output, lock.Version)
	}
	if !changes.NeedsResolution {
		return versions
	}
	// The update is committed whether or not this succeeds.
	resolutions, _ := e.resolveAll(ctx, record)
	for index, resolution := range resolutions {
		if len(resolution.Output) > 0 {
			versions[index] = resolution.Version
		}
	}
	return versions
}

// resolveAll decides the transaction and resolves every intent, once.
func (c *Manager) resolveAll(ctx context.Context, record *status) ([]kv.WriteResult, error) {
	if err := record.decide(ctx, c.store); err != nil || len(record.keys) == 0 {
		return nil, err
	}
	results, err := record.resolve(ctx, c.store, record.keys)
	if err == nil {
		record.keys = nil
	}
	return results, err
}

// finishTransaction removes everything that a transaction has stored. Anyone may call it at any time.
func (c *Manager) finishTransaction(ctx context.Context, record *status) error {
	if _, err := c.resolveAll(ctx, record); err != nil {
		return err
	}
	for record.phase != phaseDeleted {
		catalogVersion, err := c.topology.WaitForBarriers(ctx, record.statusKey.Zone())
		if err != nil {
			return err
		}
		result := record.write(ctx, c.store, phaseDeleted, catalogVersion)
		if result.Err != nil || result.Outcome != kv.StaleCatalog {
			return result.Err
		}
		if err := c.topology.WaitForVersion(ctx, result.CatalogVersion); err != nil {
			return err
		}
	}
	return nil
}

// cleanIntent finishes the transaction whose intent is the value of key, if that transaction is abandoned.
func (c *Manager) cleanIntent(ctx context.Context, key kv.Key, value []byte) error {
	held, err := parseIntent(value)
	if err != nil {
		return err
	}
	record, _, err := readStatus(ctx, c.store, held.transaction)
	if err != nil || !c.isAbandoned(record) {
		return err
	}
	if record.phase == phaseDeleted {
		record.keys = []kv.Key{key}
	}
	return c.finishTransaction(ctx, record)
}

// isAbandoned is true for a deleted record. A clock that is far ahead counts like one far behind.
func (c *Manager) isAbandoned(record *status) bool {
	return c.now().Sub(time.Unix(0, record.createdAt)).Abs() > record.getAbandonTimeout()
}

// evaluateAll has each mutation evaluated exactly once, in parallel. It resubmits only
// writes that are known to have had no effect.
func (e *Execution) evaluateAll(ctx context.Context, changes *ChangeSet, ref transactionRef) ([]kv.WriteResult, error) {
	results := make([]kv.WriteResult, len(changes.Keys))
	remaining := make([]int, len(results))
	for index := range remaining {
		remaining[index] = index
	}
	for len(remaining) > 0 {
		writes := make([]kv.Write, len(remaining))
		for position, index := range remaining {
			writes[position] = kv.Write{
				Kind: kv.WriteEvaluate, CatalogVersion: changes.CatalogVersion, Key: changes.Keys[index],
				Data: encodeLock(ref, changes.Mutations[index][1:]),
			}
		}
		for position, result := range e.store.Write(ctx, writes...) {
			if result.Err != nil {
				return nil, result.Err
			}
			if parseBlockers(result.Output) != nil || IsRetried(changes.FindFailure([]kv.ItemResult{{Output: result.Output}})) {
				e.HasSeenLock = true
				return nil, ErrRestart
			}
			results[remaining[position]] = result
		}
		remaining = slices.DeleteFunc(remaining, func(index int) bool {
			_, isBlocked := parseBlocked(results[index].Output)
			return results[index].Outcome == kv.Applied && !isBlocked
		})
		if err := e.resolveConflicts(ctx, changes, results, remaining); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// resolveConflicts deals with whatever made the operations at the given indexes fail.
func (e *Execution) resolveConflicts(ctx context.Context, changes *ChangeSet, results []kv.WriteResult, indexes []int) error {
	var blockers []transactionRef
	blockedKeys := map[transactionRef][]kv.Key{}
	var catalogVersion kv.CatalogVersion
	for _, index := range indexes {
		if blocker, isBlocked := parseBlocked(results[index].Output); isBlocked {
			if blockedKeys[blocker] == nil {
				blockers = append(blockers, blocker)
			}
			blockedKeys[blocker] = append(blockedKeys[blocker], changes.Keys[index])
		} else {
			catalogVersion = max(catalogVersion, results[index].CatalogVersion)
		}
	}
	for _, blocker := range blockers {
		if err := e.removeIntents(ctx, blocker, blockedKeys[blocker]); err != nil {
			return fmt.Errorf("wait for a concurrent multi-stripe update: %w", err)
		}
	}
	if catalogVersion > 0 {
		return changes.renewCatalog(ctx, catalogVersion)
	}
	return nil
}

// removeIntents resolves another transaction's intents at keys, once it is decided.
func (e *Execution) removeIntents(ctx context.Context, blocker transactionRef, keys []kv.Key) error {
	e.Counters.Conflicts.Add(1)
	record, err := e.waitForBlocker(ctx, blocker)
	if err != nil {
		return err
	}
	if err := record.decide(ctx, e.store); err != nil {
		return err
	}
	if e.isAbandoned(record) {
		e.finishLater(record)
	}
	_, err = record.resolve(ctx, e.store, keys)
	return err
}

// waitForBlocker returns when the blocker is decided or may be aborted. This is the wound-wait rule:
// a writer waits only for older transactions, so there is no deadlock and the oldest one completes.
func (e *Execution) waitForBlocker(ctx context.Context, blocker transactionRef) (*status, error) {
	var waited time.Duration
	for delay := minPollDelay; ; delay = min(2*delay, maxPollDelay) {
		record, _, err := readStatus(ctx, e.store, blocker)
		if err != nil {
			return nil, err
		}
		if record.phase != phasePending || !record.isOlderThan(e.StartedAt.UnixNano(), e.transactionID) ||
			waited > record.getAbandonTimeout() || e.isAbandoned(record) {
			return record, nil
		}
		if err := e.store.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		waited += delay
	}
}

func (e *Execution) finishLater(record *status) {
	e.cleanups = append(e.cleanups, func(ctx context.Context) error { return e.finishTransaction(ctx, record) })
}

func (c *ChangeSet) renewCatalog(ctx context.Context, minimum kv.CatalogVersion) (err error) {
	c.CatalogVersion, err = c.Renew(ctx, minimum)
	return err
}

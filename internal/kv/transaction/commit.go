package transaction

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxParticipantKeys bounds the time for which one write occupies the Raft loop of a server.
	maxParticipantKeys = 1024
	// maxParticipantBytes is the size of mutations from which a participant takes no further key.
	maxParticipantBytes = kv.MaxWriteSize / 4
	// timeoutRoundCount rounds of writes extend AbandonTimeout, by up to maxRoundsTimeout. Between distant sites or on slow disks, the sweeps would
	// otherwise abort transactions that are merely slow.
	timeoutRoundCount = 16
	maxRoundsTimeout  = 4 * time.Second
	// timeoutPerKey extends AbandonTimeout for a large transaction.
	timeoutPerKey = 200 * time.Microsecond
)

// ChangeSet is what one request writes atomically.
type ChangeSet struct {
	// Keys holds distinct keys of one zone. Mutations and IsExclusive have an element for each.
	Keys        []kv.Key
	Mutations   [][]byte
	IsExclusive []bool
	// HomeIndex is the key whose shard holds the status record and the receipt. It is the first that may
	// change, so a key that many transactions only check does not attract their decisions.
	HomeIndex int
	// CatalogVersion is the version under which the changes are permitted.
	CatalogVersion kv.CatalogVersion
	// Renew returns a catalog version of at least minimum under which they still are.
	Renew func(ctx context.Context, minimum kv.CatalogVersion) (kv.CatalogVersion, error)
	// Author is passed to Evaluator.RecordChange. Unless it is 0, it needs kv.Format4.
	Author kv.AuthorID
	// Class applies to the writes that store new values.
	Class kv.WriteClass
	// IdempotencyKey identifies the client's message, unless it is zero.
	IdempotencyKey kv.IdempotencyKey
	// JoinedIdempotencyKeys replaces IdempotencyKey in a joint transaction. If one has a receipt, RecordRepetition gets its index, and the result is a *ConflictError.
	JoinedIdempotencyKeys []kv.IdempotencyKey
	RecordRepetition      func(index int, first kv.Repetition)
	// FindFailure returns the error that the outputs of the mutations amount to, or nil.
	FindFailure func(results []kv.ItemResult) error
	// CheckRoute, unless nil, is called after each wait for another writer. It returns ErrRestart if Keys are outdated.
	CheckRoute func(ctx context.Context) error
	// FindSharedKey, unless nil, returns the second key that a mutation may pass to ChangeShared.
	FindSharedKey func(mutation []byte) (key kv.Key, isFound bool)
	// NeedsResolution asks for the versions that the keys have after their locks are released.
	NeedsResolution bool
	// IsRepeatable says that the caller has read the values, and reads them again after a *ConflictError.
	IsRepeatable bool
	// AllowsSingleEntry is explained in single_entry.go. It requires IsRepeatable, and JournaledCount: the number of mutations
	// that call Evaluator.RecordChange if all succeed.
	AllowsSingleEntry bool
	JournaledCount    int
}

// WriteChanges applies the changes atomically, and returns the version of each key. With Joinable set, it may return
// ErrJoined, or a *ConflictError because it has taken joined updates.
func (e *Execution) WriteChanges(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	switch {
	case e.previous != nil || e.KeepsLocks || len(changes.JoinedIdempotencyKeys) > 0:
	case len(changes.Keys) == 1:
		if versions, err := e.writeSingleKey(ctx, changes); !errors.Is(err, errLocked) {
			return versions, err
		}
	case changes.mayUseCachedLock():
		if versions, err := e.writeUnderCachedLock(ctx, changes); !errors.Is(err, errNoCachedLock) {
			return versions, err
		}
	}
	if err := e.probeShards(ctx, changes); err != nil {
		return nil, err
	}
	hasWaitedForKeys, err := e.admit(ctx, e.getTransactionDemand(changes))
	if err == nil && hasWaitedForKeys {
		err = e.checkAfterWait(ctx, changes)
	}
	if err == nil && e.mayWriteSingleEntry(changes) {
		if versions, err := e.writeSingleEntry(ctx, changes); !errors.Is(err, errLocked) {
			return versions, err
		}
	}
	for err == nil {
		if e.waitTimes != nil && e.isNearDeadline(ctx, attemptRoundCount) {
			return nil, e.shed(ErrContended)
		}
		if versions, err := e.newAttempt(changes, e.getPriority()).run(ctx); !errors.Is(err, errAborted) {
			return versions, err
		}
		e.Counters.Restarts.Add(1)
	}
	return nil, err
}

// checkAfterWait returns an error if the caller must replace changes now that another writer has had its turn. That one
// has almost certainly changed a value.
func (e *Execution) checkAfterWait(ctx context.Context, changes *ChangeSet) error {
	switch {
	case changes.IsRepeatable || len(e.joinedUpdates) > 0:
		return &ConflictError{}
	case changes.CheckRoute != nil:
		return changes.CheckRoute(ctx)
	default:
		return nil
	}
}

// writeSingleKey costs one write, unless the catalog is stale or the key is locked. It returns errLocked
// if the key is locked twice in a row, or once under a value that the caller has read, because only a transaction can queue for it.
func (e *Execution) writeSingleKey(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	key, hasWaited := changes.Keys[0], false
	for {
		result := e.writeThroughWindow(ctx, kv.Write{
			Kind: kv.WriteEvaluate, CatalogVersion: changes.CatalogVersion, Key: key, Data: changes.encodeMutation(0), IdempotencyKey: changes.IdempotencyKey,
			Class: changes.Class,
		})
		err := cmp.Or(result.Err, checkRepeated(result))
		switch blockers := parseBlockers(result.Output); {
		case err != nil:
		case result.Outcome == kv.StaleCatalog:
			changes.CatalogVersion, err = changes.Renew(ctx, result.CatalogVersion)
		case isBlockedByIntent(result.Output):
			err = e.resolveIntent(ctx, key, result.Output)
		case blockers == nil:
			return []kv.Index{result.Version}, changes.FindFailure([]kv.ItemResult{{Version: result.Version, Output: result.Output}})
		case hasWaited || changes.IsRepeatable:
			err = errLocked
		default:
			hasWaited, err = true, e.releaseBlockers(ctx, key, blockers)
		}
		if err != nil {
			return nil, err
		}
	}
}

// attempt is one run of the commit protocol: a round that locks every key, and a round that decides.
type attempt struct {
	*Execution
	*transactionState
	changes *ChangeSet
	slot    recordSlot
	// hasUnknownLocks says that a write of locks was not acknowledged, and may still be applied.
	hasUnknownLocks bool
	// hasRepetition says that one of ChangeSet.JoinedIdempotencyKeys has a receipt.
	hasRepetition bool
	// isPrepared says that a write of makePreparations has been sent.
	isPrepared bool
	// parts starts with the home participant.
	parts []*part
	// results holds the result of the lock of each key.
	results []kv.ItemResult
	// noteCount is the number of locks that hold a note.
	noteCount uint64
}

// part is a participant with the positions of its keys in the ChangeSet.
type part struct {
	*participant
	indexes []int
	// unlocked lists the positions that have no lock yet.
	unlocked []int
	size     int
	// hasChanges says that the release of a lock depends on the decision.
	hasChanges bool
	hasRecord  bool
}

func (e *Execution) newAttempt(changes *ChangeSet, startedAt int64) *attempt {
	e.Counters.Transactions.Add(1)
	a := &attempt{Execution: e, changes: changes, results: make([]kv.ItemResult, len(changes.Keys))}
	a.slot = e.takeSlot()
	now, shardCount := e.now(), e.topology.GetShardCount()
	open := map[kv.ShardID]*part{}
	getPart := func(key kv.Key) *part {
		shard := key.Shard(shardCount)
		if current := open[shard]; current == nil || len(current.keys) == maxParticipantKeys || current.size >= maxParticipantBytes {
			recordKey := kv.MakeShardKey(kv.TransactionZone, shard, shardCount, a.slot.suffix)
			if current != nil {
				recordKey = recordKey.WithSuffix(binary.BigEndian.Uint64(current.key[8:]) + 1)
			}
			open[shard] = &part{participant: &participant{key: recordKey, phase: phasePending}}
			a.parts = append(a.parts, open[shard])
		}
		return open[shard]
	}
	home := getPart(changes.Keys[changes.HomeIndex])
	for index, key := range changes.Keys {
		current := getPart(key)
		current.keys, current.indexes = append(current.keys, key), append(current.indexes, index)
		current.size += len(changes.Mutations[index])
		current.hasChanges = current.hasChanges || changes.IsExclusive[index] || changes.Mutations[index][0] == OperationReserve
	}
	// The timeout grows with the time that earlier attempts took. Otherwise, on a cluster where an attempt
	// takes longer than AbandonTimeout, two writers would abort each other forever.
	timeout := AbandonTimeout + min(max(now.Sub(e.admittedAt), 0), maxTimeoutExtension) + time.Duration(len(changes.Keys))*timeoutPerKey
	// After a wait for keys in this process, one for other processes is likely.
	timeout += min(timeoutRoundCount*time.Duration(e.meanRound.Load()), maxRoundsTimeout) + e.keyWaitTime
	a.transactionState = &transactionState{zone: home.getZone(), phase: phaseAborted, home: home.participant, owner: Owner{
		statusKey: home.key, sequence: max(uint64(now.UnixNano()), e.abortFloor.Load()+1, a.slot.lastSequence+minSequenceStep),
		startedAt: startedAt, createdAt: now.UnixNano(), timeout: timeout.Truncate(time.Millisecond),
	}}
	for _, current := range a.parts {
		current.owner, current.unlocked = a.owner, current.indexes
		current.addSharedKeys(changes)
		if current != home {
			a.others = append(a.others, current.participant)
		}
		if current != home && current.hasChanges {
			home.others = append(home.others, current.key)
			if e.topology.GetFormat() >= kv.Format5 {
				current.phase = phaseUnprepared
			}
		}
	}
	return a
}

// addSharedKeys lists, after the part's own keys, the further keys that the leader may lock while it evaluates them.
func (p *part) addSharedKeys(changes *ChangeSet) {
	if changes.FindSharedKey == nil {
		return
	}
	for _, index := range p.indexes {
		if key, isFound := changes.FindSharedKey(changes.Mutations[index]); isFound && !slices.Contains(p.keys[len(p.indexes):], key) {
			p.keys = append(p.keys, key)
		}
	}
}

// run returns errAborted if another writer aborted the attempt. Its phase counts as aborted until it sends
// a decision, since nobody else can commit it.
func (a *attempt) run(ctx context.Context) ([]kv.Index, error) {
	err := a.acquireLocks(ctx)
	if err == nil {
		// A conflict is no result for the client, so it needs no decision.
		if err = a.changes.FindFailure(a.results); !a.keepsLocks(err) {
			err = a.writeDecision(ctx, err)
		}
	}
	if a.keepsLocks(err) {
		for _, current := range a.parts {
			for _, key := range current.keys {
				a.addRelease(key, release{owner: a.owner})
			}
		}
		a.previous = a
		return nil, err
	}
	a.cleanups = append(a.cleanups, a.finishAndFreeSlot)
	if IsRetried(err) || a.isPrepared && a.phase == phaseAborted {
		// The next attempt would otherwise meet these locks, or a repair apply them. If this fails, it does.
		_, _ = a.releaseLocks(ctx, a.transactionState)
	}
	if err != nil {
		return nil, err
	}
	if a.changes.NeedsResolution {
		// The transaction is committed whether or not this succeeds.
		parts := a.parts
		if a.home == nil || len(a.home.keys) == 0 {
			parts = parts[1:]
		}
		releases, _ := a.releaseLocks(ctx, a.transactionState)
		for index, results := range releases {
			a.recordReleases(parts[index], results)
		}
	}
	a.joinsWrites = a.IsConcurrent
	return listVersions(a.results), nil
}

// keepsLocks reports whether an attempt that ends with err becomes Execution.previous.
func (a *attempt) keepsLocks(err error) bool {
	return (a.IsClient || a.KeepsLocks) && errors.As(err, new(*ConflictError))
}

// listVersions returns the version that each key has once its mutation takes effect.
func listVersions(results []kv.ItemResult) []kv.Index {
	versions := make([]kv.Index, len(results))
	for index, result := range results {
		_, versions[index] = ParseOutput(result.Output, result.Version)
	}
	return versions
}

// IsRetried reports whether err leads to another attempt on the same keys.
func IsRetried(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	rejected, isRejected := errors.AsType[Rejection](err)
	return isConflict || isRejected && rejected.IsRetried() ||
		errors.Is(err, errAborted) || errors.Is(err, ErrRestart) || errors.Is(err, ErrStaleCatalog)
}

// acquireLocks has each mutation evaluated exactly once. It resubmits only those that had no effect.
// The locks are valid under every catalog, because nothing is visible before the decision.
func (a *attempt) acquireLocks(ctx context.Context) error {
	for parts := slices.Clone(a.parts); len(parts) > 0; {
		blockers, err := a.writeLocks(ctx, parts)
		if a.FinishPreviousAttempt(ctx); err != nil {
			return err
		}
		var conflict error
		if index := slices.IndexFunc(a.results, IsMismatch); a.hasRepetition || index >= 0 && a.changes.IsRepeatable {
			conflict = &ConflictError{Index: max(index, 0)}
		}
		// Locks that will be released at once are no reason to wait for other transactions or to abort them.
		if conflict != nil && !a.keepsLocks(conflict) {
			return conflict
		}
		hasWaited, err := a.waitForLocks(ctx, blockers)
		if err == nil && hasWaited {
			a.takeJoinedUpdates()
			err = a.checkAfterWait(ctx, a.changes)
		}
		if err = cmp.Or(err, conflict); err != nil {
			return err
		}
		parts = slices.DeleteFunc(parts, func(current *part) bool { return !hasUnlocked(current) })
	}
	return nil
}

func hasUnlocked(current *part) bool { return len(current.unlocked) > 0 }

// writeLocks is one round of acquireLocks. It returns the blockers of each key by its position.
func (a *attempt) writeLocks(ctx context.Context, parts []*part) (map[int][]Owner, error) {
	checks, checkedIndexes := a.makeReceiptChecks()
	writes := make([]kv.Write, len(parts), len(parts)+len(checks))
	for index, current := range parts {
		writes[index] = a.makeLockWrite(current)
	}
	blockers := map[int][]Owner{}
	results := a.writeAdmitted(ctx, append(writes, checks...)...)
	a.hasUnknownLocks = slices.ContainsFunc(results, func(result kv.WriteResult) bool { return result.Err != nil })
	for position, result := range results[len(parts):] {
		if result.Outcome == kv.Repeated {
			a.hasRepetition = true
			a.changes.RecordRepetition(checkedIndexes[position], result.Repetition)
		}
	}
	for index, result := range results[:len(parts)] {
		if err := a.recordLocks(ctx, parts[index], &result, blockers); err != nil {
			return nil, err
		}
	}
	return blockers, nil
}

func (a *attempt) getLockMode(index int) lockMode {
	switch {
	case !a.changes.IsExclusive[index]:
		return lockShared
	case a.topology.GetFormat() < kv.Format5:
		return lockExclusive
	default:
		return lockExclusiveWithNote
	}
}

// makeLockWrite releases each decided blocker in the same log entry that takes its key.
func (a *attempt) makeLockWrite(current *part) kv.Write {
	items := make([]kv.Item, 0, 1+len(current.unlocked))
	if current.hasRecord {
		items = append(items, kv.Item{Key: current.key, Value: encodeOwned(operationDecide, &a.owner, byte(current.phase), nil)})
	} else {
		items = append(items, kv.Item{Key: current.key, Value: encodeOwned(operationJoin, &a.owner, 0, current.encode())})
	}
	hasReleases := false
	for _, index := range current.unlocked {
		key := a.changes.Keys[index]
		items = append(items, kv.Item{Key: key, Value: encodeAcquire(&a.owner, a.getLockMode(index), a.changes.encodeMutation(index), a.releases[key])})
		hasReleases = hasReleases || len(a.releases[key]) > 0
	}
	write := a.makeBatch(kv.AnyCatalog, items)
	write.Class, write.SkipsArbiter = a.changes.Class, !hasReleases
	if current.isHome() && !current.hasRecord {
		write.ReadKeys = []kv.Key{getAbortFloorKey(current.key)}
	}
	return write
}

// recordLocks takes the result of makeLockWrite, and adds to blockers.
func (a *attempt) recordLocks(ctx context.Context, current *part, result *kv.WriteResult, blockers map[int][]Owner) error {
	if result.Err != nil {
		return fmt.Errorf("lock the keys of a transaction: %w", result.Err)
	}
	if result.Outcome != kv.Applied {
		if len(result.Items) > 0 && len(result.Items[0].Output) == 8 {
			a.raiseAbortFloor(binary.BigEndian.Uint64(result.Items[0].Output))
		}
		return errAborted
	}
	var blocked, intentIndexes []int
	for _, item := range result.Items[1:] {
		if len(item.Output) > 0 && item.Output[0] == outputNoted {
			item.Output = item.Output[1:]
			a.noteCount++
		}
		index := current.unlocked[0]
		current.unlocked, a.results[index] = current.unlocked[1:], item
		delete(a.releases, a.changes.Keys[index])
		if isOutput(item.Output, outputDerived) {
			current.derivedCount++
		}
		if owners := parseBlockers(item.Output); owners != nil {
			blocked, blockers[index] = append(blocked, index), owners
		} else if isBlockedByIntent(item.Output) {
			blocked, intentIndexes = append(blocked, index), append(intentIndexes, index)
		}
	}
	current.unlocked, current.hasRecord = append(blocked, current.unlocked...), true
	for _, index := range intentIndexes {
		if err := a.resolveIntent(ctx, a.changes.Keys[index], a.results[index].Output); err != nil {
			return err
		}
	}
	return nil
}

// writeDecision commits, or aborts and returns failure if that is not nil. Either write succeeds only
// from pending, which proves that the transaction has held all its locks until then.
//
// Until a log entry is acknowledged, lookups can see each of its keys change at a different time. A commit
// therefore releases locks in the same entry only if one key is all that a lookup could see.
func (a *attempt) writeDecision(ctx context.Context, failure error) error {
	decision, idempotencyKey := phaseCommitted, a.changes.IdempotencyKey
	if failure != nil {
		decision, idempotencyKey.IsCheck = phaseAborted, true
	}
	if rejected, isRejected := errors.AsType[Rejection](failure); isRejected && !rejected.IsRetried() {
		idempotencyKey.Code, idempotencyKey.IsCheck = rejected.GetCode(), a.changes.IdempotencyKey.IsCheck
	}
	items := []kv.Item{{Key: a.home.key, Value: encodeOwned(operationDecide, &a.owner, byte(decision), a.encodeChangeCount())}}
	releasesHome := (decision == phaseAborted || len(a.parts[0].indexes) == 1) && len(a.home.others) == 0
	if releasesHome {
		items = a.home.appendLeave(a.home.appendReleases(items, decision == phaseCommitted))
	} else {
		items = append(items, kv.Item{Key: a.home.keys[0], Value: encodeNoOperation()})
	}
	var preparations []kv.Write
	var preparationErr error
	if failure == nil {
		preparations = a.makePreparations()
		a.isPrepared = len(preparations) > 0
	}
	for ; ; preparations = nil {
		write := a.makeBatch(a.changes.CatalogVersion, items)
		if idempotencyKey.Expiry != 0 {
			write.IdempotencyKey = idempotencyKey
		}
		if failure == nil {
			write.JoinedIdempotencyKeys = a.changes.JoinedIdempotencyKeys
		}
		results := a.writeAdmitted(ctx, append([]kv.Write{write}, preparations...)...)
		result := results[0]
		preparationErr = cmp.Or(preparationErr, checkPreparations(results[1:]))
		if result.Err != nil {
			a.phase = phasePending
			return fmt.Errorf("decide transaction: %w", result.Err)
		}
		switch result.Outcome {
		case kv.Repeated:
			if len(a.changes.JoinedIdempotencyKeys) > 0 {
				return &ConflictError{} // The checks of the next attempt find the receipt.
			}
			// The shard knows only of the change to the status record.
			result.Repetition.WouldDiffer = failure != nil || slices.ContainsFunc(a.results, isChange)
			return checkRepeated(result)
		case kv.Applied:
			if a.phase = decision; releasesHome {
				a.recordHomeRelease(result.Items[1:])
			}
			return cmp.Or(failure, preparationErr)
		case kv.StaleCatalog:
			var err error
			if a.changes.CatalogVersion, err = a.changes.Renew(ctx, result.CatalogVersion); err != nil {
				return err
			}
		default:
			return errAborted
		}
	}
}

// recordHomeRelease takes the results of a decision's releases, which the leader may not have completed.
func (a *attempt) recordHomeRelease(releases []kv.ItemResult) {
	if a.recordReleases(a.parts[0], releases); len(releases) > len(a.home.keys) {
		a.home = nil
	} else {
		a.home.keys = a.home.keys[len(releases):]
	}
}

func isChange(result kv.ItemResult) bool {
	return len(result.Output) == 0 || isOutput(result.Output, outputDeleted) || isOutput(result.Output, outputDerived)
}

// encodeChangeCount returns the number of calls of Evaluator.RecordChange and RecordNote that the releases after a commit make.
func (a *attempt) encodeChangeCount() []byte {
	count := a.noteCount
	for _, result := range a.results {
		if isChange(result) && !isOutput(result.Output, outputDerived) {
			count++
		}
	}
	return binary.AppendUvarint(nil, count)
}

// recordReleases raises the versions of the keys that now hold plain values.
func (a *attempt) recordReleases(current *part, releases []kv.ItemResult) {
	for position, release := range releases[:min(len(releases), len(current.indexes))] {
		if len(release.Output) > 0 {
			a.results[current.indexes[position]] = kv.ItemResult{Version: release.Version}
		}
	}
}

// makeBatch returns the write of items, which are all in one shard.
func (c *Manager) makeBatch(catalogVersion kv.CatalogVersion, items []kv.Item) kv.Write {
	shard := items[0].Key.Shard(c.topology.GetShardCount())
	return kv.Write{Kind: kv.WriteBatch, Class: kv.ClassCleanup, Shard: shard, CatalogVersion: catalogVersion, Items: items}
}

// raiseAbortFloor makes the sequences of later attempts exceed floor, which a clock that is ahead has set.
func (c *Manager) raiseAbortFloor(floor uint64) {
	for known := c.abortFloor.Load(); known < floor && !c.abortFloor.CompareAndSwap(known, floor); {
		known = c.abortFloor.Load()
	}
}

// ConflictError means that a key did not hold the expected value, and that nothing was changed.
type ConflictError struct {
	// Index is the position of the mutation.
	Index int
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the key of mutation %d was changed concurrently", e.Index)
}

package transaction

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// minBlockerWait precedes the abort of an older transaction that the clock shows as abandoned. Otherwise a front end whose
// clock is ahead would abort every transaction that it meets, and those would abort its own in turn.
const minBlockerWait = AbandonTimeout / 4

// attemptRoundCount is the number of rounds of an attempt. A contended update gives up while it still has time for them.
// If it got its turn later, it would time out with the locks, and under overload so would each of its successors.
const attemptRoundCount = 2

// release is a transaction whose locks anyone may release.
type release struct {
	owner       Owner
	isCommitted bool
}

// addRelease makes the next lock of key release decided first. Beyond maxWaiters it drops the oldest, which that lock then meets again.
func (e *Execution) addRelease(key kv.Key, decided release) {
	if e.releases == nil {
		e.releases = map[kv.Key][]release{}
	}
	if known := e.releases[key]; !slices.Contains(known, decided) {
		e.releases[key] = append(known[max(len(known)-maxWaiters, 0):], decided)
	}
}

// waitForLocks takes the blockers of each key by its position, and returns once the attempt is probably next at every key.
// hasWaited says that another transaction may have changed a value meanwhile.
func (a *attempt) waitForLocks(ctx context.Context, blockers map[int][]Owner) (hasWaited bool, _ error) {
	for len(blockers) > 0 {
		indexes := slices.Sorted(maps.Keys(blockers))
		var allBlockers []Owner
		for _, index := range indexes {
			allBlockers = append(allBlockers, blockers[index]...)
		}
		outcomes, err := a.waitForBlockers(ctx, a.zone, &a.owner, allBlockers)
		if err != nil {
			return false, err
		}
		// A blocker that has committed was the first in its queue. Behind any other there may be more, or its next attempt.
		indexes = slices.DeleteFunc(indexes, func(index int) bool {
			key, isNext := a.changes.Keys[index], true
			for _, blocker := range blockers[index] {
				outcome, isDecided := outcomes[blocker]
				if isNext = isNext && outcome == phaseCommitted; isDecided {
					a.addRelease(key, release{blocker, outcome == phaseCommitted})
				}
				// Only a client's execution remembers its releases. Any other would meet the lock of a crashed front end forever.
				hasWaited = hasWaited || a.IsClient && blocker.isOlderThan(&a.owner) ||
					outcome == phaseCommitted && (a.IsClient || a.waitTimes[blocker] > 0)
			}
			return isNext || len(a.releases[key]) >= maxWaiters
		})
		if blockers, err = a.readBlockers(ctx, indexes); err != nil {
			return false, err
		}
	}
	return hasWaited, nil
}

// readBlockers returns what writeLocks would return for the keys at indexes, without a write.
func (a *attempt) readBlockers(ctx context.Context, indexes []int) (map[int][]Owner, error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	keys, blockers := make([]kv.Key, len(indexes)), map[int][]Owner{}
	for position, index := range indexes {
		keys[position] = a.changes.Keys[index]
	}
	results, err := a.store.Read(ctx, keys...)
	if err != nil {
		return nil, fmt.Errorf("read the locks of concurrent transactions: %w", err)
	}
	for position, result := range results {
		held, _ := parseLock(result.Value, result.Version) // The leader reports a malformed lock.
		for _, decided := range a.releases[keys[position]] {
			held.release(&decided.owner, false, func([]byte, *Owner, bool) []byte { return nil })
		}
		if owners := held.listBlockers(&a.owner, a.changes.IsExclusive[indexes[position]]); len(owners) > 0 {
			blockers[indexes[position]] = owners[:min(len(owners), maxReportedBlockers)]
		}
	}
	return blockers, nil
}

// isNearDeadline reports whether less than roundCount mean rounds remain for an admitted update.
func (e *Execution) isNearDeadline(ctx context.Context, roundCount int64) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && e.IsClient && e.IsConcurrent && time.Until(deadline) < time.Duration(roundCount*e.meanRound.Load())
}

// waitForBlockers returns the phase of each blocker whose lock may be released. It leaves out those
// that have no status record and may still create one: the caller tries the lock again.
//
// This is the wound-wait rule: self waits for older transactions and aborts younger ones, so there is
// no deadlock. The oldest one completes, because a key admits no younger transaction than its waiter.
func (e *Execution) waitForBlockers(ctx context.Context, zone kv.ZoneID, self *Owner, blockers []Owner) (map[Owner]phase, error) {
	if len(blockers) == 0 {
		return nil, nil
	}
	e.Counters.Conflicts.Add(1)
	if e.waitTimes == nil {
		e.waitTimes = map[Owner]time.Duration{}
	}
	outcomes := map[Owner]phase{}
	for delay := minPollDelay; len(blockers) > 0; delay = timeutil.DoubleDelay(delay, minPollDelay, maxPollDelay) {
		polled := blockers
		if self.hasStatusKey() {
			polled = append(slices.Clip(blockers), *self)
		}
		phases, _, err := readPhases(ctx, e.store, polled)
		if err != nil {
			return nil, fmt.Errorf("wait for a concurrent transaction: %w", err)
		}
		// A victim that restarted only at its turn would find its successor running, and abort that one too.
		if phases[*self] == phaseAborted || phases[*self] == phaseDeleted {
			return nil, errAborted
		}
		e.admission.keys.renew(e.claim)
		var victims, pending []Owner
		var sleepTime time.Duration
		for _, blocker := range blockers {
			current, isListed := phases[blocker]
			waitTime, wasSeen := e.waitTimes[blocker]
			switch delete(phases, blocker); {
			case !isListed:
			case blocker.isCachedLock():
				// A read may show an abort before the writes under the cached lock are visible. An acknowledged write does not.
				victims = append(victims, blocker)
			case current == phaseCommitted || current == phaseAborted:
				outcomes[blocker] = current
			case current == phaseDeleted && !wasSeen:
				// Most often it has finished, and its lock is gone.
				e.waitTimes[blocker] = 0
			case !blocker.isOlderThan(self) || waitTime > blocker.timeout || waitTime > minBlockerWait && blocker.isAbandoned(e.now()),
				e.FollowsFailure && e.now().Sub(time.Unix(0, blocker.createdAt)) > minBlockerWait:
				victims = append(victims, blocker)
				e.waitTimes[blocker] += delay
			case current == phaseDeleted:
				// The caller polls this blocker with further calls, so the delay must not restart from its minimum.
				sleepTime = max(sleepTime, min(max(waitTime, delay), maxPollDelay))
				e.waitTimes[blocker] += sleepTime
			default:
				pending, sleepTime = append(pending, blocker), max(sleepTime, delay)
				e.waitTimes[blocker] += delay
			}
		}
		if err := e.abortAll(ctx, zone, victims, outcomes); err != nil {
			return nil, err
		}
		if len(pending) > 0 && e.isNearDeadline(ctx, attemptRoundCount+1) {
			return nil, e.shed(ErrContended)
		}
		if sleepTime > 0 {
			if err := e.store.Sleep(ctx, sleepTime); err != nil {
				return nil, fmt.Errorf("wait for a concurrent transaction: %w", err)
			}
		}
		blockers = pending
	}
	return outcomes, nil
}

// abortAll aborts each of owners, which are transactions of zone, unless it is decided, and adds its final phase to outcomes.
func (c *Manager) abortAll(ctx context.Context, zone kv.ZoneID, owners []Owner, outcomes map[Owner]phase) error {
	if len(owners) == 0 {
		return nil
	}
	writes := make([]kv.Write, len(owners))
	for index, owner := range owners {
		writes[index] = kv.Write{
			Kind: kv.WriteEvaluate, Class: kv.ClassCleanup, CatalogVersion: kv.AnyCatalog,
			Key: owner.statusKey, Data: encodeOwned(operationAbort, &owner, 0, nil),
		}
	}
	for index, result := range c.store.Write(ctx, writes...) {
		if result.Err != nil {
			return fmt.Errorf("abort transaction: %w", result.Err)
		}
		if len(result.Output) != 1 || isMalformed(result.Output) {
			return fmt.Errorf("abort transaction %s: %w", owners[index].statusKey, ErrCorruptRecord)
		}
		if phase(result.Output[0]) == phaseDeleted {
			if _, err := checkStatusIntact(ctx, c.store, &owners[index], zone); err != nil {
				return err
			}
		}
		outcomes[owners[index]] = phase(result.Output[0])
	}
	return nil
}

// releaseBlockers waits for the transactions that hold key, on behalf of a writer that takes no lock.
func (e *Execution) releaseBlockers(ctx context.Context, key kv.Key, blockers []Owner) error {
	outcomes, err := e.waitForBlockers(ctx, key.Zone(), &Owner{startedAt: e.StartedAt.UnixNano()}, blockers)
	if err != nil {
		return err
	}
	return e.releaseKey(ctx, key, blockers, outcomes)
}

// releaseKey releases key from each of blockers that has an outcome.
func (c *Manager) releaseKey(ctx context.Context, key kv.Key, blockers []Owner, outcomes map[Owner]phase) (err error) {
	var items []kv.Item
	for _, blocker := range blockers {
		if outcome, isDecided := outcomes[blocker]; isDecided {
			items = append(items, kv.Item{Key: key, Value: encodeRelease(&blocker, outcome == phaseCommitted)})
		}
	}
	if len(items) > 0 {
		_, err = c.writeBatches(ctx, c.makeBatch(kv.AnyCatalog, items))
	}
	return err
}

package transaction

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxParallelSweeps bounds the abandoned transactions that one server finishes at once.
const maxParallelSweeps = 16

// RunSweeps finishes abandoned transactions until ctx is done. listKeys returns the keys of
// kv.TransactionZone that this process is responsible for. A participant is examined only if two
// consecutive lists have it, so transactions that finish by themselves cost no read.
func (c *Manager) RunSweeps(ctx context.Context, listKeys func(context.Context) ([]kv.Key, error)) {
	var wasListed map[kv.Key]bool
	for c.store.Sleep(ctx, AbandonTimeout) == nil {
		keys, _ := listKeys(ctx) // The next sweep lists what this one has missed.
		isListed := make(map[kv.Key]bool, len(keys))
		var group errgroup.Group
		group.SetLimit(maxParallelSweeps)
		for _, key := range keys {
			if isListed[key] = IsParticipantKey(key); wasListed[key] {
				group.Go(func() error {
					c.RunCleanup(ctx, func(ctx context.Context) error { return c.FinishAbandoned(ctx, key) })
					return nil
				})
			}
		}
		_ = group.Wait() // No task returns an error.
		wasListed = isListed
	}
}

// CleanStripe releases the lock of key if its transaction is abandoned. No sweep finds an intent (legacy.go), or a lock
// that an earlier release wrote without a participant record.
func (c *Manager) CleanStripe(ctx context.Context, key kv.Key) error {
	results, err := c.store.Read(ctx, key)
	if err != nil {
		return err
	}
	if isLegacyIntent(results[0].Value) {
		return c.cleanIntent(ctx, key, results[0].Value)
	}
	held, err := parseLock(results[0].Value, 0)
	if err != nil || !held.isExclusive || !held.owners[0].isAbandoned(c.now()) {
		return err
	}
	// A clock that is ahead must not abort a transaction that has a status record.
	if phases, _, err := readPhases(ctx, c.store, held.owners); err != nil || phases[held.owners[0]] != phaseDeleted {
		return err
	}
	outcomes := map[Owner]phase{}
	if err := c.abortAll(ctx, key.Zone(), held.owners, outcomes); err != nil {
		return err
	}
	return c.releaseKey(ctx, key, held.owners, outcomes)
}

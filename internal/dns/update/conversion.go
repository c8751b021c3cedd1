package update

import (
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// leavesPerConversion makes a transaction of about 160 keys.
const leavesPerConversion = 32

// ConvertLeaves makes some leaves of a zone's NSEC3 chain own their records, from the one with the lower bound start. That needs
// kv.Format4, and changes no record and no serial. It returns the start of the next call, which is empty after the last leaf.
func (c *Coordinator) ConvertLeaves(ctx context.Context, id kv.ZoneID, start []byte) (end []byte, _ error) {
	for conflictCount := 0; ; conflictCount++ {
		running := c.newExecution(Request{})
		leafCount := max(leavesPerConversion>>min(conflictCount, leavesPerConversion), 1)
		// A leaf that changes more often than once in a round of writes is read again under the locks of the failed attempt.
		running.writer.KeepsLocks = leafCount == 1
		startedAt := running.writer.StartedAt
		end, err := running.convertLeaves(ctx, id, start, leafCount)
		if running.writer.KeepsLocks && errors.As(err, new(*ConflictError)) {
			running.writer.StartedAt = startedAt // commit has subtracted priorityOffset.
			end, err = running.convertLeaves(ctx, id, start, leafCount)
		}
		running.writer.FinishPreviousAttempt(ctx)
		running.writer.StartCleanup(true)
		if !isLostRace(err) && !errors.Is(err, ErrStaleCatalog) && !errors.Is(err, zone.ErrOutdatedLeaf) {
			return end, err
		}
		if waitErr := running.waitAfterConflict(ctx, conflictCount); waitErr != nil {
			return nil, errors.Join(waitErr, err)
		}
	}
}

func (e *execution) convertLeaves(ctx context.Context, id kv.ZoneID, start []byte, leafCount int) (end []byte, _ error) {
	state := e.catalog.GetState()
	served := state.FindZoneByID(id)
	if served == nil || served.Signing == nil {
		return nil, fmt.Errorf("zone with ID %d: %w", id, ErrZoneNotServed)
	}
	changes, end, err := zone.ConvertLeaves(&served.Layout, start, leafCount, func(names [][]byte) (values [][]byte, err error) {
		results, err := e.readZoneValues(ctx, state, served, state.MakeKeys(id, names))
		for _, result := range results {
			values = append(values, result.Value)
		}
		return values, err
	})
	if err != nil || len(changes) == 0 {
		return end, err
	}
	txn := newSwaps(state, served, changes)
	// An update that waits for a few leaves loses less than one that a large transaction aborts.
	txn.Class, txn.HasPriority = kv.ClassReplacement, leafCount == 1
	_, err = e.commit(ctx, txn)
	return end, err
}

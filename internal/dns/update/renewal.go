package update

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// RenewSignatures replaces, in the stripes that hold names, the signatures that are due or by an inactive
// key. At the apex it also brings the key records in line with the catalog.
func (c *Coordinator) RenewSignatures(ctx context.Context, id kv.ZoneID, names [][]byte) error {
	return c.renewUntilCommitted(ctx, id, names, c.now())
}

// renewUntilCommitted gives every attempt the priority of the first. An attempt that waits for the lock of an older
// update is certain to lose the race, so in a busy zone one that is always the youngest would keep failing.
func (c *Coordinator) renewUntilCommitted(ctx context.Context, id kv.ZoneID, names [][]byte, startedAt time.Time) error {
	for conflictCount := 0; ; conflictCount++ {
		running := c.newExecution(Request{})
		running.writer.StartedAt = startedAt
		err := running.renewSignatures(ctx, id, names)
		if running.writer.KeepsLocks && errors.As(err, new(*ConflictError)) {
			running.writer.StartedAt = startedAt // commit has subtracted priorityOffset.
			err = running.renewSignatures(ctx, id, names)
		}
		running.writer.FinishPreviousAttempt(ctx)
		// The next attempt would meet the locks of a failed one.
		running.writer.StartCleanup(err != nil)
		if !isLostRace(err) && !errors.Is(err, ErrStaleCatalog) {
			return err
		}
		if err := running.waitAfterConflict(ctx, conflictCount); err != nil {
			return err
		}
		if half := len(names) / 2; half > 0 && isLostRace(err) && conflictCount > 0 {
			// One busy name must not hold back the others.
			return errors.Join(c.renewUntilCommitted(ctx, id, names[:half], startedAt), c.renewUntilCommitted(ctx, id, names[half:], startedAt))
		}
	}
}

func (e *execution) renewSignatures(ctx context.Context, id kv.ZoneID, names [][]byte) error {
	state := e.catalog.GetState()
	served := state.FindZoneByID(id)
	if served == nil || served.Signing == nil {
		return fmt.Errorf("zone with ID %d: %w", id, ErrZoneNotServed)
	}
	routed, err := ReadRouted(ctx, e.store, e.catalog, served, names...)
	if err != nil {
		return err
	}
	var changes []zone.ValueChange
	for route, result := range routed.listStripes(names) {
		changes = append(changes, zone.ValueChange{Name: route.Stripe, Old: result.Value, New: result.Value})
	}
	txn, err := e.signChanges(ctx, state, served, routed.Layout, changes)
	if err == nil && slices.ContainsFunc(txn.Mutations, func(mutation Mutation) bool { return mutation.Kind == MutationSwap }) {
		err = e.storeSignatures(ctx, routed.Layout, txn, len(names) == 1)
	}
	return err
}

// RenewValue replaces the signatures that are due or by an inactive key in the stripe, page or mirror at key. Unlike
// RenewSignatures it needs no other shard, and leaves the other copies of those signatures as they are.
func (c *Coordinator) RenewValue(ctx context.Context, key kv.Key) error {
	for {
		if err := c.tryRenewValue(ctx, key); !transaction.IsRetried(err) && !isLostRace(err) {
			return err
		}
		if err := c.store.Sleep(ctx, maxConflictDelay); err != nil {
			return err
		}
	}
}

func (c *Coordinator) tryRenewValue(ctx context.Context, key kv.Key) error {
	stored, err := ReadStripe(ctx, c.store, key)
	if err != nil {
		return err
	}
	state, err := c.catalog.WaitForVersion(ctx, stored.CatalogVersion)
	if err != nil {
		return err
	}
	served := state.FindZoneByID(key.Zone())
	if served == nil || served.Signing == nil {
		return fmt.Errorf("zone with ID %d: %w", key.Zone(), ErrZoneNotServed)
	}
	keys, err := dnssec.NewKeys(ctx, c.signer, served.Layout.Apex, served.Signing)
	if err != nil {
		return err
	}
	records, err := mirror.ListRecords(new(zone.Decoder), stored.Value, &served.Layout)
	if err != nil || len(keys.NewScan().AddRecords(records)) == 0 {
		return err
	}
	if records, err = keys.RenewRecords(ctx, records); err != nil {
		return err
	}
	renewed, err := mirror.ReplaceRecords(stored.Value, &served.Layout, records)
	if err != nil {
		return err
	}
	running := c.newExecution(Request{})
	err = running.storeSignatures(ctx, &served.Layout, Transaction{
		Zone: served.ID, CatalogVersion: state.Version, skipsMirrors: true,
		Mutations: []Mutation{{Key: key, Kind: MutationSwap, Expected: stored.Value, Value: renewed}},
	}, false)
	running.writer.StartCleanup(err != nil)
	return err
}

// storeSignatures applies swaps with priority over every update. If they change only signatures and TTLs, it sends each as a
// renewal (zone.EvaluateRenewal), because a swap never succeeds on a value that changes more often than once in a round of writes.
//
// Otherwise keepsLocks lets the caller read the values again under the locks of the failed attempt. Without them, the serial that
// has waited for the lock of the apex is written between each read and the next swap.
func (e *execution) storeSignatures(ctx context.Context, layout *zone.Layout, swaps Transaction, keepsLocks bool) error {
	swaps.Class, swaps.HasPriority = kv.ClassReplacement, true
	txn, isConverted := e.convertToRenewals(layout, swaps)
	if !isConverted {
		e.writer.KeepsLocks = keepsLocks
		_, err := e.commit(ctx, swaps)
		return err
	}
	var err error
	if txn.Mutations, err = e.writeUnlocked(ctx, &txn); err == nil && len(txn.Mutations) > 0 {
		_, err = e.commit(ctx, txn)
	}
	return err
}

// convertToRenewals returns a mutationRenew for each of swaps and for its mirrors. It reports false if
// swaps split a page or change other records of a stripe. A page whose records differ was only read later than their stripe.
func (e *execution) convertToRenewals(layout *zone.Layout, swaps Transaction) (renewals Transaction, isConverted bool) {
	state := e.catalog.GetState()
	renewals = swaps
	renewals.Mutations = nil
	for _, swap := range swaps.Mutations {
		if swap.Kind != MutationSwap {
			continue
		}
		renewal, err := layout.EncodeRenewal(unwrapMirror(swap.Expected), unwrapMirror(swap.Value))
		if err != nil || len(swap.Expected) == 0 ||
			!nsec.IsPage(swap.Expected) && !bytes.Equal(evaluateRenewal(swap.Expected, renewal).Value, swap.Value) {
			return Transaction{}, false
		}
		single := swaps
		single.Mutations = []Mutation{swap}
		for _, target := range append(e.listMirrorWrites(state, &single), swap) {
			renewals.Mutations = append(renewals.Mutations, Mutation{Key: target.Key, Kind: mutationRenew, Value: renewal})
		}
	}
	return renewals, true
}

func unwrapMirror(stored []byte) []byte {
	value, _ := mirror.Decode(stored)
	return value
}

// writeUnlocked applies each mutation of txn by itself, in one round of writes and without locks. It returns those that had
// no effect, usually because their key is locked.
func (e *execution) writeUnlocked(ctx context.Context, txn *Transaction) (remaining []Mutation, _ error) {
	if _, err := e.waitUntilWritable(ctx, txn); err != nil {
		return nil, err
	}
	changes, err := txn.encode()
	if err != nil {
		return nil, err
	}
	indexes, err := e.writer.WriteSeparately(ctx, changes)
	for _, index := range indexes {
		remaining = append(remaining, txn.Mutations[index])
	}
	return remaining, err
}

// evaluateRenewal is zone.EvaluateRenewal for a value that may be a mirror.
func evaluateRenewal(stored, renewal []byte) kv.Evaluation {
	value, isMirror := mirror.Decode(stored)
	renewed, isValid := zone.EvaluateRenewal(value, renewal)
	switch {
	case !isValid:
		return transaction.NewMismatch()
	case bytes.Equal(renewed, value):
		return kv.Evaluation{}
	case isMirror:
		renewed = mirror.Encode(renewed)
	}
	return kv.Evaluation{Changed: true, Value: renewed}
}

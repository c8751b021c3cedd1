package update

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// maxRepairAttempts keeps a value that changes constantly from delaying the mirrors of other zones.
const maxRepairAttempts = 32

// listMirrorWrites returns the mutations that make the mirrors follow txn under state.
func (c *Coordinator) listMirrorWrites(state *catalog.State, txn *Transaction) (writes []Mutation) {
	served := state.FindZoneByID(txn.Zone)
	if txn.skipsMirrors || served == nil || !mirror.IsEnabled(served) {
		return nil
	}
	set := c.mirrorSets.GetSet(state, served)
	for _, mutation := range txn.Mutations {
		var stored []byte
		switch {
		case mutation.Kind != MutationPut && (mutation.Kind != MutationSwap || bytes.Equal(mutation.Value, mutation.Expected)):
			continue
		case set.Contains(mutation.Key, mutation.Value):
			stored = mirror.Encode(mutation.Value)
		case set.Contains(mutation.Key, mutation.Expected):
			stored = mirror.EncodeUnused()
		default:
			continue
		}
		for _, key := range mirror.ListKeys(mutation.Key) {
			writes = append(writes, Mutation{Key: key, Kind: MutationPut, Value: stored})
		}
	}
	return writes
}

// makeMirrorMutation reports whether operation changes a mirrored stripe. It returns no mutation if the mirrors cannot
// repeat the change, which then needs the front end.
func (p *plan) makeMirrorMutation(operation *zone.Operation) (isMirrored bool, mutation []byte) {
	if !operation.HasChanges || !mirror.IsEnabled(p.zone) || !mirror.IsMirroredStripe(p.zone, operation.Stripe) {
		return false, nil
	}
	if data, isRepeatable := zone.MakeMirrorOperation(operation.Data); isRepeatable && p.layout.Chain == nil {
		mutation = transaction.EncodeApply(data)
	}
	return true, mutation
}

// addMirrorMutations makes the leaders of the mirrors repeat the operations of routed, so that the front end need not evaluate them.
func (e *execution) addMirrorMutations(ctx context.Context, routed *plan, changes *transaction.ChangeSet) error {
	for index := range routed.operations {
		if _, mutation := routed.makeMirrorMutation(&routed.operations[index]); mutation != nil {
			for _, key := range mirror.ListKeys(routed.keys[index]) {
				changes.Keys = append(slices.Clip(changes.Keys), key)
				changes.Mutations, changes.IsExclusive = append(changes.Mutations, mutation), append(changes.IsExclusive, true)
			}
		}
	}
	if len(changes.Keys) == len(routed.keys) {
		return nil
	}
	return e.catalog.Publish(ctx, mirror.GetVersion(routed.state, routed.zone))
}

// evaluateAtMirror never rejects an operation, since the primary decides. If it cannot apply it, it marks the mirror
// as unused. That also fails a concurrent repair, which has read the earlier primary.
func evaluateAtMirror(stored, operation []byte) kv.Evaluation {
	if value, isUsable := mirror.Open(stored); isUsable {
		if result := zone.Evaluate(value, 0, operation); len(result.Output) == 0 {
			return kv.Evaluation{Changed: result.Changed, Value: mirror.Encode(result.Value)}
		}
	}
	return kv.Evaluation{Changed: true, Value: mirror.EncodeUnused()}
}

// ListMirroredKeys returns the primary keys of the zone's mirrored values.
func (c *Coordinator) ListMirroredKeys(ctx context.Context, served *catalog.Zone) ([]kv.Key, error) {
	state := c.catalog.GetState()
	if !mirror.IsEnabled(served) {
		return nil, nil
	}
	names, err := c.mirrorSets.GetSet(state, served).ListNames(func(names [][]byte) ([][]byte, error) {
		return ReadValues(ctx, c.store, state.MakeKeys(served.ID, names))
	})
	return state.MakeKeys(served.ID, names), err
}

// RepairMirrors writes the mirrors of a zone that are absent or differ from their primaries. It locks no
// primary, and starts no goroutine.
func (c *Coordinator) RepairMirrors(ctx context.Context, served *catalog.Zone) error {
	keys, err := c.ListMirroredKeys(ctx, served)
	if err == nil && len(keys) > 0 {
		err = c.catalog.Publish(ctx, mirror.GetVersion(c.catalog.GetState(), served))
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		err = c.repairMirrorsOfKey(ctx, served, keys[index])
		for attempt := 1; attempt < maxRepairAttempts && transaction.IsRetried(err); attempt++ {
			err = c.repairMirrorsOfKey(ctx, served, keys[index])
		}
	}
	if err != nil {
		return fmt.Errorf("write the mirrors of zone %s: %w", served.Name, err)
	}
	return nil
}

// repairMirrorsOfKey reads the mirrors before the primary. A later change of the primary changes their versions too,
// and so fails the condition of the write.
func (c *Coordinator) repairMirrorsOfKey(ctx context.Context, served *catalog.Zone, primaryKey kv.Key) error {
	keys := mirror.ListKeys(primaryKey)
	mirrors, err := ReadStripes(ctx, c.store, keys...)
	if err != nil {
		return err
	}
	primary, err := ReadStripe(ctx, c.store, primaryKey)
	state, expected := c.catalog.GetState(), mirror.EncodeUnused()
	if c.mirrorSets.GetSet(state, served).Contains(primaryKey, primary.Value) {
		expected = mirror.Encode(primary.Value)
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		if stored := mirrors[index]; !bytes.Equal(stored.Value, expected) {
			err = c.swapValue(ctx, state, Mutation{
				Key: keys[index], Kind: MutationSwap, Expected: stored.Value, Value: expected, Version: stored.Version,
			})
		}
	}
	return err
}

// swapValue applies one mutation without changing any mirror of its key.
func (c *Coordinator) swapValue(ctx context.Context, state *catalog.State, mutation Mutation) error {
	_, cleanup, err := c.ExecuteTransaction(ctx, Transaction{
		Zone: mutation.Key.Zone(), CatalogVersion: state.Version, Class: kv.ClassReplacement, Mutations: []Mutation{mutation}, skipsMirrors: true,
	})
	if cleanup != nil {
		c.RunCleanup(context.WithoutCancel(ctx), cleanup)
	}
	return err
}

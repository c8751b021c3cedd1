package update

import (
	"context"

	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// CountChildren is childcount.Zone.Propagate for a Transaction, which must include the returned mutations of the
// counters. Every transaction that may create or delete a name by storing a value needs it.
func CountChildren(
	ctx context.Context, store kv.Store, counted childcount.Zone, changes []zone.ValueChange,
) (stripes []zone.ValueChange, counters []Mutation, err error) {
	return countChildren(counted, changes, func(keys []kv.Key) ([][]byte, error) { return ReadValues(ctx, store, keys) })
}

func countChildren(
	counted childcount.Zone, changes []zone.ValueChange, read childcount.ReadFunc,
) (stripes []zone.ValueChange, counters []Mutation, err error) {
	stripes, counterChanges, err := counted.Propagate(changes, read)
	for _, change := range counterChanges {
		mutation := Mutation{Key: change.Key, Kind: MutationSwap, Expected: change.Old, Value: change.New}
		if change.IsReservable {
			mutation = Mutation{Key: change.Key, Kind: mutationReserve, delta: change.Delta}
		}
		counters = append(counters, mutation)
	}
	return stripes, counters, err
}

// ReadValues is ReadStripes without the versions.
func ReadValues(ctx context.Context, store kv.Store, keys []kv.Key) (values [][]byte, err error) {
	results, err := ReadStripes(ctx, store, keys...)
	for _, result := range results {
		values = append(values, result.Value)
	}
	return values, err
}

func (p *plan) getCounted() childcount.Zone {
	return childcount.Zone{State: p.state, ID: p.zone.ID, Layout: p.layout}
}

// isCounted reports whether operation may create or delete the child of a split point.
func (p *plan) isCounted(operation zone.Operation) bool {
	return operation.HasChanges && p.getCounted().IsCounted(operation.Stripe)
}

// encodeOperation returns the mutation with which a leader evaluates operation.
func (p *plan) encodeOperation(operation *zone.Operation) []byte {
	if p.isCounted(*operation) {
		return encodeApplyCounted(operation, p.getCounted().GetShardCounterKey(operation.Stripe))
	}
	return transaction.EncodeApply(operation.Data)
}

package query

import (
	"bytes"
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

// blockingStep waits for the cluster. It must not use the resolution, to which reads are delivered meanwhile.
// apply then records the outcome, with the Driver locked.
type blockingStep func(ctx context.Context) (apply func(), err error)

// makeBlockingStep returns the step for which advance returned stepBlock.
func (r *resolution) makeBlockingStep(cluster *Cluster) blockingStep {
	if r.isContradicted {
		return r.makeContradictionStep(cluster)
	}
	if len(r.candidates) > 0 {
		return r.makeComparisonStep(cluster)
	}
	if version := r.seenCatalog; version > r.state.Version {
		return func(ctx context.Context) (func(), error) {
			state, err := cluster.Catalog.WaitForVersion(ctx, version)
			return func() { r.adopt(state) }, err
		}
	}
	r.round++
	if index := r.findIntent(); index >= 0 {
		return r.makeIntentStep(cluster, index)
	}
	// The catalog shows whether a pending change was committed before the stripes were read.
	known, name := r.state, bytes.Clone(r.name)
	return func(ctx context.Context) (func(), error) {
		state, isCurrent, err := cluster.Catalog.RefreshWhilePending(ctx, known, name)
		if err != nil {
			return nil, fmt.Errorf("read the outcome of a pending catalog change: %w", err)
		}
		return func() {
			if isCurrent {
				r.confirmedRound = r.round
			}
			r.adopt(state)
		}, nil
	}
}

func (r *resolution) makeIntentStep(cluster *Cluster, index int) blockingStep {
	key := r.stripes[index].getStoredKey()
	return func(ctx context.Context) (func(), error) {
		if cluster.OnIntent != nil {
			cluster.OnIntent(key)
		}
		result, err := update.ReadStripe(ctx, cluster.Store, key)
		if err != nil {
			return nil, fmt.Errorf("resolve intent at key %s: %w", key, err)
		}
		return func() { r.deliverResolved(index, &result) }, nil
	}
}

func (r *resolution) deliverResolved(index int, result *kv.ReadResult) {
	read := &r.stripes[index]
	r.seenCatalog = max(r.seenCatalog, result.CatalogVersion)
	read.sentRound, read.hasIntent, read.isFromIntent, read.snapshot = r.round, false, true, 0
	r.setValue(read, result, false)
}

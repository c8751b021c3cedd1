package update

import (
	"context"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// ErrStaleCatalog means that a Transaction had no effect, and that the caller must route it again.
var ErrStaleCatalog = transaction.ErrStaleCatalog

// ConflictError means that a key of a Transaction did not hold the Expected value.
type ConflictError = transaction.ConflictError

// ReadStripes performs a linearizable read of each key, through any lock; see transaction.Read.
func ReadStripes(ctx context.Context, store kv.Store, keys ...kv.Key) ([]kv.ReadResult, error) {
	return transaction.Read(ctx, store, keys...)
}

// ReadStripe is ReadStripes for one key.
func ReadStripe(ctx context.Context, store kv.Store, key kv.Key) (kv.ReadResult, error) {
	results, err := ReadStripes(ctx, store, key)
	if err != nil {
		return kv.ReadResult{}, err
	}
	return results[0], nil
}

// topology implements transaction.Topology.
type topology struct{ catalog *catalog.Catalog }

func (t topology) GetShardCount() int { return t.catalog.GetState().ShardCount }
func (t topology) HasCells() bool     { return len(t.catalog.GetState().Cells) > 0 }

func (t topology) GetFormat() kv.Format { return t.catalog.GetState().GetFormat() }

func (t topology) GetGroup(shard kv.ShardID) kv.Group { return t.catalog.GetState().Groups[shard] }

func (t topology) CountGroups() int {
	state := t.catalog.GetState()
	return max(min(len(state.Servers)/kv.GroupSize*max(state.GroupsPerServer, 1), state.ShardCount), 1)
}

func (t topology) WaitForVersion(ctx context.Context, version kv.CatalogVersion) error {
	_, err := t.catalog.WaitForVersion(ctx, version)
	return err
}

func (t topology) WaitForBarriers(ctx context.Context, id kv.ZoneID) (kv.CatalogVersion, error) {
	for {
		state := t.catalog.GetState()
		served := state.FindZoneByID(id)
		if served == nil || len(served.Barriers) == 0 {
			return state.Version, nil
		}
		if err := t.catalog.WaitForBarriers(ctx, served); err != nil {
			return 0, err
		}
	}
}

package transaction

import (
	"context"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const testZone kv.ZoneID = 100

// testEvaluator stores the data of each mutation as the value. Its reservations leave no trace in the value.
var testEvaluator = Evaluator{
	MaxValueSize: 1024,
	Mutate: func(_ kv.Entry, value []byte, _ kv.Index, mutation []byte, _ *Owner) kv.Evaluation {
		if mutation[0] == OperationReserve {
			return kv.Evaluation{Changed: true, Value: value}
		}
		return kv.Evaluation{Changed: true, Value: slices.Concat([]byte{byte(kv.TagStripe)}, mutation[1:])}
	},
	ReleaseReservation: func(value []byte, _ *Owner, _ bool) []byte { return value },
	RecordChange:       func(kv.Entry, []byte, []byte, kv.RequestID, kv.AuthorID) {},
	RecordCommit:       func(kv.Entry, kv.ZoneID, kv.RequestID, uint32) {},
	IsDerived:          func(_, _ []byte) bool { return false },
}

// testTopology has one shard, and a catalog that never changes.
type testTopology struct{ Topology }

func (testTopology) GetShardCount() int           { return 1 }
func (testTopology) GetGroup(kv.ShardID) kv.Group { return kv.Group{} }
func (testTopology) GetFormat() kv.Format         { return kv.LatestFormat }
func (testTopology) CountGroups() int             { return 1 }
func (testTopology) HasCells() bool               { return false }
func (testTopology) WaitForBarriers(context.Context, kv.ZoneID) (kv.CatalogVersion, error) {
	return kv.AnyCatalog, nil
}

func newTestManager() *Manager {
	return NewManager(kvtest.NewStore(1, testEvaluator.Evaluate), testTopology{}, time.Now)
}

// newPuts returns changes of the first keyCount keys.
func newPuts(keyCount int) *ChangeSet {
	changes := &ChangeSet{CatalogVersion: kv.AnyCatalog, FindFailure: func([]kv.ItemResult) error { return nil }}
	for index := range keyCount {
		changes.Keys = append(changes.Keys, kv.FirstKey(testZone).WithSuffix(uint64(index)))
		changes.Mutations, changes.IsExclusive = append(changes.Mutations, EncodeApply([]byte{9})), append(changes.IsExclusive, true)
	}
	return changes
}

func commit(ctx context.Context, manager *Manager, isClient bool, changes *ChangeSet) error {
	running := manager.NewExecution()
	running.IsClient, running.IsConcurrent = isClient, true
	_, err := running.WriteChanges(ctx, changes)
	running.RecordResponse(err == nil)
	running.StartCleanup(false)
	return err
}

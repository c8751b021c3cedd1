package meta_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/meta/metatest"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/model/modeltest"
	"github.com/stripedns/stripedns/internal/zone"
)

// fixture is a cluster with a manual clock.
type fixture struct {
	*testing.T
	genesis *meta.State
	store   *modeltest.Store
	now     time.Time
}

// process is one process of a fixture.
type process struct {
	*meta.Catalog
	store *modeltest.Store
}

func newFixture(t *testing.T) *fixture {
	genesis := metatest.NewGenesis(t, 10)
	return &fixture{T: t, genesis: genesis, store: modeltest.NewStore(genesis.ShardCount, meta.Evaluate), now: time.Unix(1e9, 0)}
}

func (f *fixture) startProcess() process {
	store := f.store.NewView()
	store.SleepHook = func(time.Duration) {}
	return process{meta.NewCatalog(store, meta.NewCache(f.genesis), meta.Options{Now: func() time.Time { return f.now }}), store}
}

func (f *fixture) parseName(text string) meta.Name { return metatest.ParseName(f, text) }

func (f *fixture) readState() *meta.State {
	f.Helper()
	state, err := f.startProcess().Refresh(f.Context())
	f.requireError(err, nil)
	return state
}

func (f *fixture) requireError(actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func (f *fixture) createZone(p process, name string, mayReplace bool) error {
	staged, err := p.StageZone(f.Context(), f.parseName(name), mayReplace)
	if err != nil {
		return err
	}
	return staged.Commit(f.Context(), zone.Layout{Apex: []byte(staged.Name)}, makeSOA(1))
}

func makeSOA(serial byte) *zone.SOA {
	data := make([]byte, 22)
	data[5] = serial
	return &zone.SOA{TTL: 60, Data: data}
}

// getLowestShardVersion returns the version that is published.
func (f *fixture) getLowestShardVersion() model.CatalogVersion {
	lowest := model.AnyCatalog
	for shard := range f.genesis.ShardCount {
		result := f.store.Write(f.Context(), model.Write{Kind: model.WritePublish, Shard: model.ShardID(shard + 1)})[0]
		lowest = min(lowest, result.CatalogVersion)
	}
	return lowest
}

// crashAtPublication makes every write of the process fail from its first publication on.
func crashAtPublication(p process) {
	isCrashed := false
	p.store.WriteHook = func(write model.Write) modeltest.Fault {
		if isCrashed = isCrashed || write.Kind == model.WritePublish; isCrashed {
			return modeltest.LoseRequest
		}
		return modeltest.NoFault
	}
}

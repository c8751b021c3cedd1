package meta_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/meta/metatest"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/model/modeltest"
	"github.com/stripedns/stripedns/internal/zone"
)

func TestPersistedState(t *testing.T) {
	f := newFixture(t)
	p, path := f.startProcess(), filepath.Join(t.TempDir(), "metadata")
	f.requireError(f.createZone(p, `\200binary.`, false), nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	p.GetCache().Persist(ctx, path, slog.Default())
	state, err := meta.ReadStateFile(path)
	f.requireError(err, nil)
	info, err := os.Stat(path)
	f.requireError(err, nil)
	if !bytes.Equal(state.Encode(), p.GetState().Encode()) || info.Mode().Perm() != 0o600 {
		t.Errorf("file has version %d and mode %v, expected the cached State and 0600", state.Version, info.Mode())
	}
	f.requireError(os.Truncate(path, info.Size()-1), nil)
	_, err = meta.ReadStateFile(path)
	f.requireError(err, meta.ErrCorrupt)
}

func TestCacheRejectsAnotherCluster(t *testing.T) {
	_, err := meta.NewCache(metatest.NewGenesis(t, 5)).InstallEncoded(metatest.NewGenesis(t, 5).Encode())
	newFixture(t).requireError(err, meta.ErrInvalid)
}

// buildCatalog returns a catalog with zoneCount zones. onWrite sees each write.
func buildCatalog(t testing.TB, genesis *meta.State, zoneCount int, onWrite func(model.Write)) *meta.Catalog {
	store := modeltest.NewStore(genesis.ShardCount, meta.Evaluate)
	store.WriteHook = func(write model.Write) modeltest.Fault {
		onWrite(write)
		return modeltest.NoFault
	}
	catalog := meta.NewCatalog(store, meta.NewCache(genesis), meta.Options{DisableSharing: true})
	for index := range zoneCount {
		staged, err := catalog.StageZone(t.Context(), metatest.ParseName(t, fmt.Sprintf("zone%d.test.", index)), false)
		if err == nil {
			err = staged.Commit(t.Context(), zone.Layout{Apex: []byte(staged.Name)}, makeSOA(1))
		}
		require.NoError(t, err)
	}
	return catalog
}

func FuzzInstallEncoded(f *testing.F) {
	genesis := metatest.NewGenesis(f, 5, meta.NewTSIGKey("admin.", meta.Scope{}))
	state := buildCatalog(f, genesis, 2, func(model.Write) {}).GetState()
	f.Add(state.Encode())
	f.Add(state.EncodeSince(genesis.Version))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		installed, err := meta.NewCache(genesis).InstallEncoded(encoded)
		if err != nil {
			return
		}
		installed.Route([]byte(metatest.ParseName(t, "www.zone0.test.")))
		if _, err := meta.DecodeState(installed.Encode()); err != nil {
			t.Fatalf("an installed State cannot be decoded again: %v", err)
		}
	})
}

func FuzzEvaluate(f *testing.F) {
	var head []byte
	buildCatalog(f, metatest.NewGenesis(f, 5), 12, func(write model.Write) {
		if write.Kind == model.WriteEvaluate {
			f.Add(head, write.Data)
			head = meta.Evaluate(head, 1, write.Data).Value
		}
	})
	f.Fuzz(func(t *testing.T, value, operation []byte) {
		if evaluation := meta.Evaluate(value, 1, operation); evaluation.Changed != (len(evaluation.Output) > 0) {
			t.Fatalf("evaluation = %+v, expected an output exactly for a change", evaluation)
		}
	})
}

func BenchmarkDecodeState(b *testing.B) {
	for _, size := range []struct{ serverCount, zoneCount int }{{1000, 1}, {5, 10000}} {
		b.Run(fmt.Sprintf("servers=%d/zones=%d", size.serverCount, size.zoneCount), func(b *testing.B) {
			writtenSize := 0
			encoded := buildCatalog(b, metatest.NewGenesis(b, size.serverCount), size.zoneCount, func(write model.Write) {
				writtenSize += len(write.Data)
			}).GetState().Encode()
			b.ReportAllocs()
			for b.Loop() {
				if _, err := meta.DecodeState(encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
			b.ReportMetric(float64(writtenSize/size.zoneCount), "submitted-bytes/zone")
		})
	}
}

func BenchmarkRoute(b *testing.B) {
	state := buildCatalog(b, metatest.NewGenesis(b, 5), 1000, func(model.Write) {}).GetState()
	name := []byte(metatest.ParseName(b, "www.example.zone500.test."))
	for b.Loop() {
		state.Route(name)
	}
}

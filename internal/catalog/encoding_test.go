package catalog_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestPersistedState(t *testing.T) {
	f := newFixture(t)
	p, path := f.startProcess(), filepath.Join(t.TempDir(), "metadata")
	f.requireError(f.createZone(p, `\200binary.`, false), nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	p.GetCache().Persist(ctx, path, slog.Default())
	state, err := catalog.ReadStateFile(path)
	f.requireError(err, nil)
	info, err := os.Stat(path)
	f.requireError(err, nil)
	if !bytes.Equal(state.Encode(), p.GetState().Encode()) || info.Mode().Perm() != 0o600 {
		t.Errorf("file has version %d and mode %v, expected the cached State and 0600", state.Version, info.Mode())
	}
	f.requireError(os.Truncate(path, info.Size()-1), nil)
	_, err = catalog.ReadStateFile(path)
	f.requireError(err, catalog.ErrCorrupt)
}

func TestCacheRejectsAnotherCluster(t *testing.T) {
	_, err := catalog.NewCache(catalogtest.NewGenesis(t, 5)).InstallEncoded(catalogtest.NewGenesis(t, 5).Encode())
	newFixture(t).requireError(err, catalog.ErrInvalid)
}

// buildCatalog returns a catalog with zoneCount zones. onWrite sees each write.
func buildCatalog(t testing.TB, genesis *catalog.State, zoneCount int, onWrite func(kv.Write)) *catalog.Catalog {
	store := kvtest.NewStore(genesis.ShardCount, catalog.Evaluate)
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		onWrite(write)
		return kvtest.NoFault
	}
	catalog := catalog.NewCatalog(store, catalog.NewCache(genesis), catalog.Options{DisableSharing: true})
	for index := range zoneCount {
		staged, err := catalog.StageZone(t.Context(), catalogtest.ParseName(t, fmt.Sprintf("zone%d.test.", index)), false)
		if err == nil {
			err = staged.Commit(t.Context(), zone.Layout{Apex: []byte(staged.Name)}, makeSOA(1))
		}
		require.NoError(t, err)
	}
	return catalog
}

func FuzzInstallEncoded(f *testing.F) {
	genesis := catalogtest.NewGenesis(f, 5, access.NewTSIGKey("admin.", access.Scope{}))
	state := buildCatalog(f, genesis, 2, func(kv.Write) {}).GetState()
	f.Add(state.Encode())
	f.Add(state.EncodeSince(genesis.Version))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		installed, err := catalog.NewCache(genesis).InstallEncoded(encoded)
		if err != nil {
			return
		}
		installed.Route([]byte(catalogtest.ParseName(t, "www.zone0.test.")))
		if _, err := catalog.DecodeState(installed.Encode()); err != nil {
			t.Fatalf("an installed State cannot be decoded again: %v", err)
		}
	})
}

func FuzzEvaluate(f *testing.F) {
	var head []byte
	buildCatalog(f, catalogtest.NewGenesis(f, 5), 12, func(write kv.Write) {
		if write.Kind == kv.WriteEvaluate {
			f.Add(head, write.Data)
			head = catalog.Evaluate(nil, head, 1, write.Data).Value
		}
	})
	f.Fuzz(func(t *testing.T, value, operation []byte) {
		if evaluation := catalog.Evaluate(nil, value, 1, operation); evaluation.Changed != (len(evaluation.Output) > 0) {
			t.Fatalf("evaluation = %+v, expected an output exactly for a change", evaluation)
		}
	})
}

func BenchmarkDecodeState(b *testing.B) {
	for _, size := range []struct{ serverCount, zoneCount int }{{1000, 1}, {5, 10000}} {
		b.Run(fmt.Sprintf("servers=%d/zones=%d", size.serverCount, size.zoneCount), func(b *testing.B) {
			writtenSize := 0
			encoded := buildCatalog(b, catalogtest.NewGenesis(b, size.serverCount), size.zoneCount, func(write kv.Write) {
				writtenSize += len(write.Data)
			}).GetState().Encode()
			b.ReportAllocs()
			for b.Loop() {
				if _, err := catalog.DecodeState(encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
			b.ReportMetric(float64(writtenSize/size.zoneCount), "submitted-bytes/zone")
		})
	}
}

func BenchmarkRoute(b *testing.B) {
	state := buildCatalog(b, catalogtest.NewGenesis(b, 5), 1000, func(kv.Write) {}).GetState()
	name := []byte(catalogtest.ParseName(b, "www.example.zone500.test."))
	for b.Loop() {
		state.Route(name)
	}
}

func TestLargeCatalogIsEncodedByBucket(t *testing.T) {
	const zoneCount = 600
	zones := buildCatalog(t, catalogtest.NewGenesis(t, 5), zoneCount, func(kv.Write) {})
	earlier, err := catalog.DecodeState(zones.GetState().Encode())
	require.NoError(t, err)
	deleted := earlier.FindZone(catalogtest.ParseName(t, "zone7.test."))
	require.NoError(t, zones.DeleteZone(t.Context(), deleted.Name))
	encoded := zones.GetState().Encode()

	lazy, err := catalog.DecodeStateLazily(encoded)
	require.NoError(t, err)
	installed, err := catalog.NewCache(earlier).InstallEncoded(encoded)
	require.NoError(t, err)
	for _, state := range []*catalog.State{lazy, installed} {
		require.Equal(t, zoneCount-1, state.CountZones())
		require.True(t, state.IsZoneDead(deleted.ID) && state.FindZone(deleted.Name) == nil)
		for _, served := range zones.GetState().ListZones() {
			require.Equal(t, served.Name, state.FindZoneByID(served.ID).Name)
			require.Equal(t, served.ID, state.Route([]byte("\x03www"+served.Name)).Zone.ID)
		}
	}
	sharedCount := 0
	for served := range installed.VisitZones {
		if earlier.FindZone(served.Name) == served {
			sharedCount++
		}
	}
	require.Greater(t, sharedCount, zoneCount*9/10, "zones that were not decoded again")
}

package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zip"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const apex = "\x04test\x00"

func newCluster(t *testing.T, credentials ...access.Credential) (*zoneio.Cluster, *kvtest.Store) {
	state := catalogtest.NewGenesis(t, 5, credentials...)
	store := kvtest.NewStore(state.ShardCount, update.Evaluate)
	return &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{})}, store
}

func importZone(t *testing.T, cluster *zoneio.Cluster, address string) error {
	text := "$ORIGIN test.\n@ 60 SOA ns. admin. 1 1 1 1 1\n@ 60 NS ns.\nwww 60 A " + address
	_, err := cluster.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{Replace: true})
	return err
}

func writeArchive(t *testing.T, cluster *zoneio.Cluster) (string, Summary) {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.zip"))
	require.NoError(t, err)
	defer file.Close()
	summary, err := Write(t.Context(), cluster, nil, nil, Gaps{}, file)
	require.NoError(t, err)
	return file.Name(), summary
}

// backUpDuring runs change while the export of the only zone scans its first shard.
func backUpDuring(t *testing.T, change func(*zoneio.Cluster) error) (string, Summary) {
	cluster, store := newCluster(t)
	require.NoError(t, importZone(t, cluster, "192.0.2.1"))
	var hasRun atomic.Bool
	exporter := *cluster
	exporter.Scanner = hookedScanner{store, func() {
		if !hasRun.Swap(true) {
			if err := change(cluster); err != nil {
				t.Error(err)
			}
		}
	}}
	return writeArchive(t, &exporter)
}

type hookedScanner struct {
	kv.Scanner
	beforeScan func()
}

func (s hookedScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	s.beforeScan()
	return s.Scanner.ScanPinned(ctx, shard, pin, zone, visit)
}

func TestZoneReplacedDuringBackupIsSaved(t *testing.T) {
	path, _ := backUpDuring(t, func(cluster *zoneio.Cluster) error { return importZone(t, cluster, "192.0.2.2") })
	target, _ := newCluster(t)
	if _, err := Restore(t.Context(), target, path, RestoreOptions{}); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := target.ExportText(t.Context(), []byte(apex), &text); err != nil || !strings.Contains(text.String(), "192.0.2.2") {
		t.Errorf("export = %q, %v, expected the new address", &text, err)
	}
}

func TestZoneDeletedDuringBackupIsLeftOut(t *testing.T) {
	_, summary := backUpDuring(t, func(cluster *zoneio.Cluster) error { return cluster.Catalog.DeleteZone(t.Context(), apex) })
	if summary.ZoneCount != 0 {
		t.Errorf("zone count = %d, expected 0", summary.ZoneCount)
	}
}

func TestConflictingKeyChangesNothing(t *testing.T) {
	savedKey := access.NewTSIGKey("owner.", access.Scope{IsReadOnly: true})
	source, _ := newCluster(t, savedKey)
	require.NoError(t, importZone(t, source, "192.0.2.1"))
	path, _ := writeArchive(t, source)
	target, _ := newCluster(t, access.NewTSIGKey("owner.", access.Scope{}))
	if _, err := Restore(t.Context(), target, path, RestoreOptions{}); !errors.Is(err, catalog.ErrExists) || target.Catalog.GetState().CountZones() != 0 {
		t.Fatalf("Restore error = %v, expected ErrExists and no zone", err)
	}
	if _, err := Restore(t.Context(), target, path, RestoreOptions{Replace: true}); err != nil {
		t.Fatal(err)
	}
	if actual := target.Catalog.GetState().FindCredential(access.TSIGKey, "owner."); string(actual.Secret) != string(savedKey.Secret) || !actual.Scope.IsReadOnly {
		t.Errorf("restored key = %+v, expected %+v", actual, savedKey)
	}
}

func TestInvalidZoneDoesNotBlockOthers(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.zip"))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(fstest.MapFS{
		manifestName: {Data: []byte(`{"format": 1, "created_at": "2026-01-01T00:00:00Z", "zones": [{"name": "bad.", "file": "1"}, {"name": "test.", "file": "2"}]}`)},
		"1":          {Data: []byte("www 60 A 192.0.2.1")},
		"2":          {Data: []byte("@ 60 SOA ns. admin. 1 1 1 1 1")},
	}), archive.Close(), file.Close()))
	target, _ := newCluster(t)
	_, err = Restore(t.Context(), target, file.Name(), RestoreOptions{})
	require.ErrorContains(t, err, "zone bad.")
	require.NotNil(t, target.Catalog.GetState().FindZone(apex))
}

func TestBackupWithoutMetadataGroupHasAcknowledgedImport(t *testing.T) {
	cluster, store := newCluster(t)
	var published *catalog.State
	cluster.Catalog.GetCache().Subscribe(func(state *catalog.State) {
		if state.FindPendingChange(apex) != nil {
			published = state
		}
	})
	require.NoError(t, importZone(t, cluster, "192.0.2.1"))
	cluster.Catalog = catalog.NewCatalog(unreadableStore{store}, catalog.NewCache(published), catalog.Options{})
	summary, err := Write(t.Context(), cluster, nil, nil, Gaps{Unavailable: []kv.ShardID{kv.CatalogShard}}, new(strings.Builder))
	require.NoError(t, err)
	require.Equal(t, 1, summary.ZoneCount)
}

type unreadableStore struct{ kv.Store }

func (unreadableStore) Read(context.Context, ...kv.Key) ([]kv.ReadResult, error) {
	return nil, kv.ErrNoQuorum
}

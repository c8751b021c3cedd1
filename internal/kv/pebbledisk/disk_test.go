package pebbledisk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

func openDisk(t *testing.T, directory string) *Disk {
	t.Helper()
	opened, err := Open(Options{
		DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(directory, "marker"), MemoryBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	return opened
}

func expectKeys(t *testing.T, reader shard.Reader, expected ...string) {
	t.Helper()
	var actual []string
	require.NoError(t, reader.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
		actual = append(actual, string(key))
		return true
	}))
	if !slices.Equal(actual, expected) {
		t.Errorf("keys %q, expected %q", actual, expected)
	}
}

func TestReadsSeeOnlyCommittedBatches(t *testing.T) {
	directory := t.TempDir()
	d := openDisk(t, directory)
	for _, key := range []string{"a", "b", "c", "z"} {
		d.Set([]byte(key), nil)
	}
	expectKeys(t, d)
	require.NoError(t, d.Commit())
	snapshot := d.NewSnapshot()
	d.DeleteRange([]byte("a"), []byte("c"))
	require.NoError(t, d.Commit())
	expectKeys(t, snapshot, "a", "b", "c")
	require.NoError(t, snapshot.Close())
	d.Delete([]byte("c"))
	require.NoError(t, d.Close())

	d = openDisk(t, directory)
	expectKeys(t, d, "c")
	require.NoError(t, d.Close())
}

func TestMarkerNeverGoesBackAndDamageInvalidatesIt(t *testing.T) {
	directory := t.TempDir()
	d := openDisk(t, directory)
	defer func() { require.NoError(t, d.Close()) }()
	expectMarker := func(expected shard.Marker) {
		t.Helper()
		if actual, err := d.ReadMarker(); err != nil || actual != expected {
			t.Errorf("marker %+v and error %v, expected %+v", actual, err, expected)
		}
	}
	expectMarker(shard.Marker{})
	newer := shard.Marker{Incarnation: 2, Counter: 8}
	require.NoError(t, d.Sync(newer))
	require.NoError(t, d.Sync(shard.Marker{Incarnation: 1, Counter: 7}))
	expectMarker(newer)

	damaged := encodeMarker(newer)
	damaged[len(markerMagic)+15] = 1
	require.NoError(t, os.WriteFile(filepath.Join(directory, "marker"), damaged, 0o600))
	expectMarker(shard.Marker{})
}

func TestWritesAfterAFailedSyncReportTheFailure(t *testing.T) {
	directory, failures := t.TempDir(), make(chan error)
	d, err := Open(Options{
		DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(directory, "marker"), MemoryBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { failures <- err },
	})
	require.NoError(t, err)
	d.space.close()
	require.NoError(t, d.thread.Close())
	// Neither call returns.
	go func() { t.Error(d.Sync(shard.Marker{})) }()
	require.ErrorContains(t, <-failures, os.ErrClosed.Error())
	go func() {
		for err := error(nil); err == nil; err = d.Commit() {
			d.Set([]byte("a"), make([]byte, 64<<10))
		}
		failures <- errors.New("Commit has returned")
	}()
	require.ErrorIs(t, <-failures, os.ErrClosed)
}

func TestMarkerKeepsTheDisplacedDisk(t *testing.T) {
	directory := t.TempDir()
	for _, expected := range []shard.Marker{
		{Incarnation: 2, Counter: 8, Displaced: shard.DisplacedDisk{Incarnation: 1, Counter: 5}},
		{Incarnation: 1, Counter: 5},
	} {
		d := openDisk(t, directory)
		require.NoError(t, d.Sync(expected))
		require.NoError(t, d.Close())
		d = openDisk(t, directory)
		actual, err := d.ReadMarker()
		require.NoError(t, errors.Join(err, d.Close()))
		require.Equal(t, expected, actual)
	}
}

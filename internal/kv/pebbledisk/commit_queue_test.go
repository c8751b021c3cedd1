package pebbledisk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// blockSyncs occupies the sync thread with a write to a pipe, until resume is called.
func blockSyncs(t *testing.T, d *Disk) (resume func()) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = d.thread.AppendAndSync(uintptr(pipe[1]), make([]byte, 4<<20)) // It ends with EPIPE.
	}()
	_, err := unix.Read(pipe[0], make([]byte, 1))
	require.NoError(t, err)
	return func() {
		require.NoError(t, unix.Close(pipe[0]))
		<-done
		require.NoError(t, unix.Close(pipe[1]))
	}
}

// The batches fill the write buffer, and Pebble syncs its log before it takes another.
func TestCommitsAndSnapshotsDoNotWaitForASync(t *testing.T) {
	directory := t.TempDir()
	d := openDisk(t, directory)
	resume := blockSyncs(t, d)
	var snapshot shard.Snapshot
	done := make(chan error, 1)
	go func() {
		defer close(done)
		for index, key := range []string{"a", "b", "c", "d", "e", "f"} {
			if index == 5 {
				snapshot = d.NewSnapshot()
				_ = d.NewSnapshot().Close() // Disk.Close reports a leak.
			}
			d.Set([]byte(key), make([]byte, 300<<10))
			if err := d.Commit(); err != nil {
				done <- err
				return
			}
		}
	}()
	select {
	case err := <-done:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("Commit waits for a sync")
	}
	resume()
	expectKeys(t, snapshot, "a", "b", "c", "d", "e")
	expectKeys(t, d, "a", "b", "c", "d", "e", "f")
	require.NoError(t, snapshot.Close())
	d.Set([]byte("g"), nil)
	require.NoError(t, d.Commit())
	require.NoError(t, d.Close())
	d = openDisk(t, directory)
	expectKeys(t, d, "a", "b", "c", "d", "e", "f", "g")
	require.NoError(t, d.Close())
}

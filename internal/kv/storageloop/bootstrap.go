package storageloop

import (
	"errors"
	"log/slog"
	"math/rand/v2"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Bootstrap writes the initial Raft state of one server of a new cluster. groups is indexed by
// shard. A running server never does this, since it cannot tell a new cluster from a lost disk.
func Bootstrap(dataDirectory, markerPath string, cluster kv.ClusterID, server kv.ServerID, groups []kv.Group) error {
	held := map[kv.ShardID]kv.Group{}
	for id, group := range groups {
		if _, found := group.FindSlot(server); found {
			held[kv.ShardID(id)] = group
		}
	}
	done := make(chan error, 1)
	report := func(err error) {
		select {
		case done <- err:
		default:
		}
	}
	go func() {
		opened, err := pebbledisk.Open(pebbledisk.Options{
			DataDirectory: dataDirectory, MarkerPath: markerPath, MemoryBytes: 256 << 10,
			Logger: slog.New(slog.DiscardHandler), OnFailure: report,
		})
		if err == nil {
			err = errors.Join(shard.Bootstrap(opened, cluster, server, shard.Incarnation(rand.Uint64()|1), held), opened.Close())
			// The directory is usually copied to another machine, and would leave this file behind.
			err = errors.Join(err, pebbledisk.RemoveRuntimeMarker(markerPath))
		}
		report(err)
	}()
	return <-done
}

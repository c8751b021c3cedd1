package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"

	"github.com/stripedns/stripedns/internal/disk"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/shard"
)

// Bootstrap writes the initial Raft state of one server of a new cluster. groups is indexed by
// shard. A running server never does this, since it cannot tell a new cluster from a lost disk.
func Bootstrap(dataDirectory, markerPath string, server model.ServerID, groups []model.Group) error {
	held := map[model.ShardID]model.Group{}
	for id, group := range groups {
		if _, found := group.FindSlot(server); found {
			held[model.ShardID(id)] = group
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
		opened, err := disk.Open(disk.Options{
			DataDirectory: dataDirectory, MarkerPath: markerPath, MemoryBytes: 256 << 10,
			Logger: slog.New(slog.DiscardHandler), OnFailure: report,
		})
		if err == nil {
			err = errors.Join(shard.Bootstrap(opened, server, shard.Incarnation(rand.Uint64()|1), held), opened.Close())
		}
		report(err)
	}()
	return <-done
}

package shard_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
)

// exchange starts server on disk with a catalog of format, passes it received, and returns its last payload to a peer.
func exchange(t *testing.T, server kv.ServerID, disk *memdisk.Disk, format kv.Format, received []byte) (sent []byte) {
	t.Helper()
	host, err := shard.Open(shard.Options{
		Server: server, Peers: []kv.ServerID{1, 2}, Disk: disk, Tables: ramtable.NewTables(), Tuning: shard.GetDefaultTuning(),
		Send: func(_ kv.ServerID, payload []byte) { sent = append([]byte(nil), payload...) }, GetFormat: func() kv.Format { return format },
		Now: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, uint64(server))), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer host.Close()
	if received != nil {
		require.NoError(t, host.Receive(3-server, received))
	}
	_, err = host.Flush()
	require.NoError(t, err)
	return sent
}

// countServerKeys returns the number of keys that an earlier build takes for the state of the server. It fails on a second one.
func countServerKeys(t *testing.T, disk *memdisk.Disk) (count int) {
	t.Helper()
	require.NoError(t, disk.Scan([]byte("a"), []byte("b"), func(_, _ []byte) bool { count++; return true }))
	return count
}

func TestDiskFormatFollowsAPeerBeforeTheCatalog(t *testing.T) {
	var upgraded, lagging, first memdisk.Disk
	payload := exchange(t, 2, &lagging, kv.MinFormat, exchange(t, 1, &first, kv.MinFormat, nil))
	require.EqualValues(t, kv.MinFormat, payload[0])
	require.Equal(t, 2, countServerKeys(t, &lagging))

	exchange(t, 2, &lagging, kv.MinFormat, exchange(t, 1, &upgraded, kv.LatestFormat, nil))
	require.EqualValues(t, kv.LatestFormat, exchange(t, 2, &lagging, kv.MinFormat, nil)[0], "the server passes the format on after a restart")
}

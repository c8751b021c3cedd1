package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Every server loses power just after the acknowledgement. Each disk alone must then have the write for a recovery.
func TestEveryDiskOfTheCatalogShardRecoversTheLastWrite(t *testing.T) {
	c := newMessageCluster(t)
	key := kv.LastKey(kv.CatalogZone)
	var version kv.Index
	// A data shard would choose its standbys during these writes.
	for range 20 {
		c.await("the write", c.start(c.writer, func() bool {
			write := kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, ExpectedVersion: version, Data: []byte("value")}
			result := c.writer.Write(t.Context(), write)[0]
			version = result.Version
			return result.Outcome == kv.Applied
		}))
	}
	c.RunFor(5 * time.Millisecond)
	c.isolate(c.Servers...)
	for _, server := range c.Servers {
		server.CutPower()
		server.Start()
		var recovered kv.Index
		isFrozen := false
		server.Call(func(host *shard.Host) {
			state, err := host.FreezeAssessed(shard.FreezeRequest{Shard: kv.CatalogShard, AssessedID: host.GetStatus()[0].ID, AppliesLog: true})
			recovered, isFrozen = state.Applied, err == nil
		})
		c.await("the freeze", func() bool { return isFrozen })
		require.GreaterOrEqual(t, recovered, version, "server %d", server.ID)
		server.CutPower()
		server.Start()
		c.RunFor(roundTrips)
		record := server.GetRecord(key)
		require.Equal(t, kv.Full, record.Kind, "server %d", server.ID)
		require.Equal(t, version, record.Version, "server %d", server.ID)
	}
}

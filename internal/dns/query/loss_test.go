package query_test

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// An acknowledged update still has a lock in an intact shard when the shard of its status record loses everything.
func TestLostStatusRecordIsNoAbort(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		const intactName = "www.example."
		homeName, shardCount, intactKey := "new.example.", writer.Catalog.GetState().ShardCount, writer.GetKey(intactName)
		for writer.GetKey(homeName).Shard(shardCount) == intactKey.Shard(shardCount) {
			homeName = "n" + homeName
		}
		readIntactKey := func() []byte {
			results, err := reader.Store.Read(t.Context(), intactKey)
			require.NoError(t, err)
			return results[0].Value
		}
		writer.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			isPreparation := len(write.Items) == 1
			if write.GetShard(shardCount) == intactKey.Shard(shardCount) && !isPreparation && transaction.IsIntent(readIntactKey()) {
				return kvtest.LoseRequest
			}
			return kvtest.NoFault
		}
		writer.Update("example.", "add "+homeName+" 60 A 192.0.2.2", "delete "+intactName, "add "+intactName+" 60 A 192.0.2.9")
		time.Sleep(time.Minute)
		reader.expect(intactName, dns.TypeA, "NOERROR A 192.0.2.9")
		lockedValue := readIntactKey()

		isDamaged := func(id kv.ZoneID) bool { return id == intactKey.Zone() }
		writer.Store.DamageShard(writer.GetKey(homeName).Shard(shardCount), isDamaged, func(kv.Key) bool { return true })
		require.ErrorIs(t, reader.resolve(intactName, dns.TypeA).err, kv.ErrMayBeLost, "lookup")
		require.ErrorIs(t, reader.Coordinator.CleanStripe(t.Context(), intactKey), kv.ErrMayBeLost, "cleanup")
		require.Equal(t, dns.RcodeServerFailure, reader.TryUpdate("example.", "add "+intactName+" 60 TXT text"), "update")
		require.ErrorIs(t, reader.resolve(intactName, dns.TypeA).err, kv.ErrMayBeLost, "lookup after the update")
		oldValue, err := transaction.GetOldValue(lockedValue)
		require.NoError(t, err)
		require.NotEqual(t, oldValue, readIntactKey())
	})
}

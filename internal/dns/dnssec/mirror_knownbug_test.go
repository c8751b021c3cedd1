//go:build knownbugs

package dnssec_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The shard of the apex fails after the catalog has recorded the flag of the first wildcard, and before its publication.
func TestKnownBugN52FailedUpdateFailsTheAnswersOfOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := querytest.NewCluster(t, zonetest.Generate(origin, 0, 300).Text)
		shardCount := process.Store.GetShardCount()
		apexShard, name := process.GetKey(origin).Shard(shardCount), "absent."+origin
		for index := 0; process.GetKey(name).Shard(shardCount) == apexShard; index++ {
			name = fmt.Sprintf("absent%d.%s", index, origin)
		}
		var hasFailed atomic.Bool
		process.Store.ReadHook = func(key kv.Key) error {
			if hasFailed.Load() && key.Shard(shardCount) == apexShard {
				return kv.ErrNoQuorum
			}
			return nil
		}
		process.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePublish && getServedZone(process).Layout.HasListedFlag(apex) {
				hasFailed.Store(true)
			}
			if hasFailed.Load() && write.GetShard(shardCount) == apexShard {
				return kvtest.LoseRequest
			}
			return kvtest.NoFault
		}
		require.Equal(t, dns.RcodeServerFailure, process.TryUpdate(origin, "add * 300 TXT first"))
		process.Coordinator.WaitForCleanups()
		_, err := resolveWithDO(t.Context(), process.NewResolver(), name, dns.TypeA, 1)
		require.NoError(t, err, "a lookup of %s, whose shard has a quorum", name)
	})
}

package zoneio_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The front end sends nothing to the intact shard after its lock, as if it had crashed after the response.
func TestRepairDoesNotApplyAFailedUpdate(t *testing.T) {
	runDamageTest(t, "intact TXT old\n", func(f *damageFixture) {
		backup, intactShard := f.exportText(), f.getShard("intact.test.")
		homeName := f.findNameOutsideShard(intactShard)
		f.loseWritesAfterLock("intact.test.", func(write kv.Write) bool { return write.GetShard(f.Store.GetShardCount()) == intactShard })
		rcode := f.TryUpdate("test.", "yxdomain "+homeName, "add "+homeName+" 60 A 192.0.2.1", "delete intact.test.", "add intact.test. 60 TXT new")
		require.NotEqual(f.t, dns.RcodeSuccess, rcode)
		f.Coordinator.WaitForCleanups()
		f.Store.WriteHook = nil
		f.damageShards(func(shard kv.ShardID) bool { return shard != intactShard })
		f.repairFromBackup(backup)
		require.Equal(f.t, map[string]string{"intact.test.": "old"}, f.listTexts(), "after an update with %s", dns.RcodeToString[rcode])
	})
}

func TestRepairDoesNotRestoreTheDeletedChildrenOfASplitPoint(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		var names []string
		for index := range 20 {
			names = append(names, fmt.Sprintf("n%d.grown.test.", index))
			f.Update("test.", "add "+names[index]+" 60 TXT "+strings.Repeat("x", 250))
		}
		backup, lostShards := f.exportText(), []kv.ShardID{f.getShard("grown.test.")}
		for _, key := range mirror.ListKeys(f.GetKey("grown.test.")) {
			lostShards = append(lostShards, key.Shard(f.Store.GetShardCount()))
		}
		for _, name := range names {
			f.Update("test.", "delete "+name)
		}
		f.Coordinator.WaitForCleanups()
		intactNames := slices.DeleteFunc(names, func(name string) bool { return slices.Contains(lostShards, f.getShard(name)) })
		f.damageShards(func(shard kv.ShardID) bool { return slices.Contains(lostShards, shard) })
		f.repairFromBackup(backup)
		texts := f.listTexts()
		require.NotEmpty(f.t, intactNames)
		require.Empty(f.t, slices.DeleteFunc(intactNames, func(name string) bool { return texts[name] == "" }))
	})
}

// The front end crashes in the round of the commit, and only one of two intact shards gets its preparation.
func TestRepairGivesAllLocksOfAnUpdateTheSameResult(t *testing.T) {
	runDamageTest(t, "intact TXT old\n", func(f *damageFixture) {
		backup, intactShard := f.exportText(), f.getShard("intact.test.")
		homeName, otherName := f.findNameOutsideShard(intactShard), "intact.test."
		homeShard := f.getShard(homeName)
		for index := 0; slices.Contains([]kv.ShardID{intactShard, homeShard}, f.getShard(otherName)); index++ {
			otherName = fmt.Sprintf("other%d.test.", index)
		}
		allowedCounts := map[kv.ShardID]int{intactShard: 1, f.getShard(otherName): 2, homeShard: 2}
		f.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			shard := write.GetShard(f.Store.GetShardCount())
			if allowedCounts[shard]--; allowedCounts[shard] < 0 {
				return kvtest.LoseRequest
			}
			return kvtest.NoFault
		}
		rcode := f.TryUpdate("test.", "add "+homeName+" 60 A 192.0.2.1", "delete intact.test.", "add intact.test. 60 TXT new", "add "+otherName+" 60 TXT new")
		require.Equal(f.t, dns.RcodeServerFailure, rcode)
		f.Coordinator.WaitForCleanups()
		f.Store.WriteHook = nil
		f.damageShards(func(shard kv.ShardID) bool { return shard == homeShard })
		f.repairFromBackup(backup)
		require.Equal(f.t, map[string]string{"intact.test.": "old"}, f.listTexts())
	})
}

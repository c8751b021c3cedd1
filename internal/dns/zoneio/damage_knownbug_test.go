//go:build knownbugs

package zoneio_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestKnownBugK1RepairDividesAnAcknowledgedUpdate(t *testing.T) {
	runDamageTest(t, "intact TXT old\n", func(f *damageFixture) {
		lostName := f.findNameOutsideShard(f.getShard("intact.test."))
		f.Update("test.", "add "+lostName+" 60 TXT old")
		backup, lostShard := f.exportText(), f.getShard(lostName)
		f.Update("test.", "delete intact.test.", "add intact.test. 60 TXT new", "delete "+lostName, "add "+lostName+" 60 TXT new")
		f.Coordinator.WaitForCleanups()
		f.damageShards(func(shard kv.ShardID) bool { return shard == lostShard })
		f.repairFromBackup(backup)
		texts := f.listTexts()
		require.Equal(f.t, texts["intact.test."], texts[lostName], "K1: the two names of one update differ after the repair")
	})
}

package zoneio_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// rebuildZone calls afterRead once the rebuild has read the zone, and beforeLastWrite before each write to the copy during a freeze.
func rebuildZone(t *testing.T, c *changelogtest.Cluster, afterRead, beforeLastWrite func()) {
	t.Helper()
	store := c.Memory.NewView()
	command := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, c.Catalog.GetCache(), catalog.Options{})}
	afterRead, semaphore := sync.OnceFunc(afterRead), make(chan struct{}, 1)
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Class == kv.ClassImport {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			if afterRead(); c.Catalog.GetState().FindFreeze(c.Zone.Name) != nil {
				beforeLastWrite()
			}
		}
		return kvtest.NoFault
	}
	_, err := command.Rebuild(t.Context(), c.Zone.Layout.Apex, zoneio.Options{FollowsUpdates: true, Progress: func(progress zoneio.Progress) {
		require.NoError(t, progress.RestartCause)
	}})
	require.NoError(t, err)
	c.Zone = c.Catalog.GetState().FindZone(c.Zone.Name)
}

func requireContent(t *testing.T, c *changelogtest.Cluster, expectedSerial uint32, expectedTexts ...string) {
	t.Helper()
	serial, texts := c.Transfer()
	require.Equal(t, expectedSerial, serial)
	require.Equal(t, expectedTexts, slices.Sorted(slices.Values(texts)))
}

// No sequencer runs, and a committed transaction releases its locks only during the freeze.
func TestRebuildTakesChangesThatHaveNoSerial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.RunRounds(2)
		rebuildZone(t, c, func() {
			c.SetText("sealed", "a", "b")()
			c.RunRounds(3)
			c.SetText("unsealed", "b")()
			time.AfterFunc(4*time.Second, c.SetText("locked", c.FindLabel(1), c.FindLabel(2)))
		}, func() {})
		requireContent(t, c, 3, "locked", "locked", "sealed", "unsealed")
	})
}

func TestSequencerLeavesTheNextSerialToARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.RunRounds(2)
		rebuildZone(t, c, func() { c.SetText("unsealed", "a")() }, func() {
			c.RunRounds(3)
			soa, err := c.ReadSOA(t.Context(), c.Zone)
			require.NoError(t, err)
			require.EqualValues(t, 1, soa.GetSerial(0))
		})
		requireContent(t, c, 2, "unsealed")
	})
}

// The serial after the first freeze has no change of b, because the second update reverts the first.
func TestRebuildRevertsTheChangesOfAnEndedFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.SetText("first", "a", "b")()
		c.RunRounds(4)
		c.Memory.SleepHook = nil
		rebuildZone(t, c, func() { c.SetText("reverted", "b")() }, sync.OnceFunc(func() {
			c.SetText("first", "b", "c")()
			c.RunRounds(3)
		}))
		requireContent(t, c, 4, "first", "first", "first")
	})
}

func TestRebuildOfABusyZoneDelaysItsFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := changelogtest.NewCluster(t), time.Now()
		c.RunRounds(2)
		rebuildZone(t, c, func() {}, func() {})
		require.Less(t, time.Since(startedAt), time.Second)
		rebuildZone(t, c, func() { c.SetText("new", "a")() }, func() { require.GreaterOrEqual(t, time.Since(startedAt), 3*time.Second) })
	})
}

func TestSerialsResumeAfterARebuildCrashesInItsFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.SetText("last", "a")()
		staged, err := c.Catalog.StageCopy(t.Context(), c.Zone.Name)
		require.NoError(t, err)
		require.NoError(t, staged.FreezeOriginal(t.Context(), c.Zone.ID))
		require.NoError(t, c.Catalog.AbortExpired(t.Context()))
		require.False(t, staged.IsUnfrozen())
		controller := catalog.NewCatalog(c.Memory, catalog.NewCache(c.Catalog.GetState()), catalog.Options{})
		require.NoError(t, controller.AbortExpired(t.Context()))
		time.Sleep(6 * time.Second)
		require.NoError(t, controller.AbortExpired(t.Context()))
		c.RunRounds(4)
		requireContent(t, c, 2, "last")
	})
}

func TestSOAPrerequisiteIsDecidedAfterARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, rcodes := changelogtest.NewCluster(t), make(chan int)
		c.RunRounds(2)
		c.Memory.SleepHook = nil
		updater := changelog.Updater{Coordinator: c.Coordinator, Log: c.GetLog()}
		request := c.NewRequest("yxrrset @ SOA ns. admin. 1 1 1 1 1", "add b 60 TXT conditional")
		rebuildZone(t, c, func() { c.SetText("unsealed", "a")() }, sync.OnceFunc(func() {
			go func() { rcodes <- updater.Apply(t.Context(), request).RCode }()
			time.Sleep(time.Second)
		}))
		require.Equal(t, dns.RcodeNXRrset, <-rcodes)
	})
}

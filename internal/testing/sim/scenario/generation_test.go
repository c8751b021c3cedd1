package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// These scenarios concern the start of a generation of the changelog, after an upgrade or a loss of journal records.

// runRoundsExpecting requires that each round is followed by no transfer at all, or by one of the expected texts.
func runRoundsExpecting(t *testing.T, c *changelogtest.Cluster, expected string) {
	t.Helper()
	for range 4 {
		c.RunRounds(1)
		err := c.TransferZone(t.Context(), c.Zone, func([]zone.Record) error { return nil })
		if !errors.Is(err, changelog.ErrNotSealed) && !errors.Is(err, changelog.ErrOvertaken) {
			expectTransfer(t, c, expected)
		}
	}
}

// startGenerationInATransaction commits "new" to two names, and releases only one of them before the generation starts.
func startGenerationInATransaction(t *testing.T, format kv.Format) (c *changelogtest.Cluster, finish func()) {
	c = changelogtest.NewClusterAtFormat(t, format)
	result, cleanup := c.Coordinator.Execute(
		t.Context(), c.NewRequest("add "+c.FindLabel(1)+" 60 TXT new", "add "+c.FindLabel(2)+" 60 TXT new"))
	require.NoError(t, result.Err)
	c.Memory.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Shard == 2 {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	require.Error(t, cleanup(t.Context()))
	c.Memory.WriteHook = nil
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	return c, func() { require.NoError(t, cleanup(t.Context())) }
}

func TestGenerationWaitsForEarlierLocks(t *testing.T) {
	c, finish := startGenerationInATransaction(t, kv.LatestFormat)
	runRoundsExpecting(t, c, "new new")
	finish()
	c.RunRounds(4)
	expectTransfer(t, c, "new new")
}

// The journals of the generation have one change of the transaction, and not its commit.
func TestTransactionBeforeTheGenerationDelaysNoSerial(t *testing.T) {
	c, finish := startGenerationInATransaction(t, kv.LatestFormat)
	finish()
	c.RunRounds(4)
	if err := c.GetLog().WaitUntilSealed(t.Context(), c.Zone.ID, 0); err != nil {
		t.Fatalf("%s %v", violationPrefix, err)
	}
}

func TestSOAUpdateSealsNoPartOfAnEarlierTransaction(t *testing.T) {
	for _, format := range []kv.Format{kv.Format2, kv.LatestFormat} {
		c, finish := startGenerationInATransaction(t, format)
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 SOA ns. admin. 50 1 1 1 1")).Err)
		runRoundsExpecting(t, c, "new new")
		finish()
		runRoundsExpecting(t, c, "new new")
		expectTransfer(t, c, "new new")
	}
}

// The journals are discarded, as after a long outage of a shard, while an update has no serial.
func TestGenerationBeginsWithANewSerial(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("new", "a")()
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	updater := changelog.Updater{Coordinator: c.Coordinator, Log: c.GetLog()}
	request := c.NewRequest("yxrrset @ SOA ns. admin. 1 1 1 1 1", "add b 60 TXT guarded")
	if updater.Apply(t.Context(), request).RCode == dns.RcodeSuccess {
		t.Fatalf("%s the prerequisite on serial 1 holds, although the zone has changed", violationPrefix)
	}
	require.ErrorIs(t, c.TransferZone(t.Context(), c.Zone, func([]zone.Record) error { return nil }), changelog.ErrNotSealed)
	c.Sequencer = c.NewSequencer(c.Memory)
	c.RunRounds(2)
	serial, texts := c.Transfer()
	require.Equal(t, "2 [new]", fmt.Sprint(serial, texts))
	require.Equal(t, dns.RcodeNXRrset, updater.Apply(t.Context(), request).RCode)
}

// expectFormat1Fence calls upgrade with another process's catalog, just before a transaction of format 1 commits.
func expectFormat1Fence(t *testing.T, upgrade func(*changelogtest.Cluster)) {
	c := changelogtest.NewClusterAtFormat(t, kv.Format1)
	store, swapCount := c.Memory.NewView(), 0
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		// The first swap creates the status record, and the second commits.
		if write.Kind == kv.WriteCompareAndSwap {
			if swapCount++; swapCount == 2 {
				upgrade(c)
				c.RunRounds(3)
				expectTransfer(t, c, "")
			}
		}
		return kvtest.NoFault
	}
	zones := catalog.NewCatalog(store, catalog.NewCache(c.Catalog.GetState()), catalog.Options{DisableSharing: true})
	result, cleanup := update.NewCoordinator(store, zones, update.Options{}).Execute(
		t.Context(), c.NewRequest("add a 60 TXT new", "add b 60 TXT new"))
	require.NoError(t, errors.Join(result.Err, cleanup(t.Context())))
	// The update has no serial yet.
	expectTransfer(t, c, "")
	c.RunRounds(3)
	expectTransfer(t, c, "new new")
}

func TestFormat1TransactionCannotCommitAfterTheUpgrade(t *testing.T) {
	expectFormat1Fence(t, func(c *changelogtest.Cluster) { require.NoError(t, c.Catalog.RaiseFormat(t.Context(), kv.Format2)) })
}

// The command that raises the format stops before it has published it.
func TestGenerationPublishesTheFormat(t *testing.T) {
	expectFormat1Fence(t, func(c *changelogtest.Cluster) {
		c.Memory.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePublish {
				return kvtest.LoseRequest
			}
			return kvtest.NoFault
		}
		require.ErrorIs(t, c.Catalog.RaiseFormat(t.Context(), kv.Format2), catalog.ErrUnpublished)
		c.Memory.WriteHook = nil
	})
}

func TestCommittedIntentCountsInATransfer(t *testing.T) {
	c := changelogtest.NewClusterAtFormat(t, kv.Format1)
	c.Coordinator = update.NewCoordinator(c.Memory, c.Catalog, update.Options{Now: func() time.Time { return time.Now().Add(-time.Minute) }})
	finish := c.SetText("new", "a", "b")
	require.NoError(t, c.Catalog.RaiseFormat(t.Context(), kv.Format2))
	c.RunRounds(3)
	expectTransfer(t, c, "new new")
	finish()
	expectTransfer(t, c, "new new")
}

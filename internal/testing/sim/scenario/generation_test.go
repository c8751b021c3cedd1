package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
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
		if !errors.Is(err, changelog.ErrNotSealed) && !errors.Is(err, changelog.ErrConcurrentChange) {
			expectTransfer(t, c, expected)
		}
	}
}

// startGenerationInATransaction commits "new" to two names, and releases only one of them before the generation starts.
func startGenerationInATransaction(t *testing.T) (c *changelogtest.Cluster, finish func()) {
	c = changelogtest.NewCluster(t)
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
	c, finish := startGenerationInATransaction(t)
	runRoundsExpecting(t, c, "new new")
	finish()
	c.RunRounds(4)
	expectTransfer(t, c, "new new")
}

// The journals of the generation have one change of the transaction, and not its commit.
func TestTransactionBeforeTheGenerationDelaysNoSerial(t *testing.T) {
	c, finish := startGenerationInATransaction(t)
	finish()
	c.RunRounds(4)
	if err := c.GetLog().WaitUntilSealed(t.Context(), c.Zone.ID, 0); err != nil {
		t.Fatalf("%s %v", violationPrefix, err)
	}
}

func TestSOAUpdateSealsNoPartOfAnEarlierTransaction(t *testing.T) {
	c, finish := startGenerationInATransaction(t)
	require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 SOA ns. admin. 50 1 1 1 1")).Err)
	runRoundsExpecting(t, c, "new new")
	finish()
	runRoundsExpecting(t, c, "new new")
	expectTransfer(t, c, "new new")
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

// newClusterWithCommittedIntents leaves the intents of a committed change of the names at keys from "old" to "new".
func newClusterWithCommittedIntents(t *testing.T) (c *changelogtest.Cluster, keys []kv.Key) {
	c = changelogtest.NewCluster(t)
	c.SetText("new", "a", "b")()
	for _, name := range []string{"\x01a", "\x01b"} {
		keys = append(keys, c.Catalog.GetState().MakeKey(c.Zone.ID, append([]byte(name), c.Zone.Layout.Apex...)))
	}
	results, err := c.Memory.Read(t.Context(), keys...)
	require.NoError(t, err)
	c.SetText("old", "a", "b")()
	kvtest.StoreLegacyTransaction(t, c.Memory, kvtest.LegacyCommitted,
		kv.Item{Key: keys[0], Value: results[0].Value}, kv.Item{Key: keys[1], Value: results[1].Value})
	require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
	c.RunRounds(3)
	return c, keys
}

func TestCommittedIntentCountsInATransfer(t *testing.T) {
	c, keys := newClusterWithCommittedIntents(t)
	expectTransfer(t, c, "new new")
	require.NoError(t, c.Coordinator.CleanStripe(t.Context(), keys[0]))
	expectTransfer(t, c, "new new")
}

func TestCommittedIntentSurvivesARebuild(t *testing.T) {
	c, _ := newClusterWithCommittedIntents(t)
	_, err := c.Rebuild(t.Context(), c.Zone.Layout.Apex, zoneio.Options{FollowsUpdates: true})
	require.NoError(t, err)
	rebuilt := c.Catalog.GetState().FindZone(c.Zone.Name)
	require.NotEqual(t, c.Zone.ID, rebuilt.ID)
	c.Zone = rebuilt
	c.RunRounds(3)
	expectTransfer(t, c, "new new")
}

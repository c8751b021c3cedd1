package changelog_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// applyBeside applies an update that requires the present SOA record. It calls action once the request is prepared, before it reads or writes.
func applyBeside(t *testing.T, c *changelogtest.Cluster, action func(), commands ...string) int {
	c.RunRounds(3)
	c.Memory.SleepHook = func(time.Duration) { c.RunRounds(1) }
	store := c.Memory.NewView()
	runAction := func() {
		store.ReadHook, store.WriteHook = nil, nil
		action()
	}
	store.ReadHook = func(kv.Key) error { runAction(); return nil }
	store.WriteHook = func(kv.Write) kvtest.Fault { runAction(); return kvtest.NoFault }
	updater := changelog.Updater{Coordinator: update.NewCoordinator(store, c.Catalog, update.Options{}), Log: c.GetLog()}
	defer updater.Coordinator.WaitForCleanups()
	prerequisite := fmt.Sprintf("yxrrset @ SOA ns. admin. %d 1 1 1 1", readSerial(t, c))
	return updater.Apply(t.Context(), c.NewRequest(append([]string{prerequisite}, commands...)...)).RCode
}

func executeUpdate(t *testing.T, c *changelogtest.Cluster, commands ...string) update.Result {
	result, cleanup := c.Coordinator.Execute(t.Context(), c.NewRequest(commands...))
	if cleanup != nil {
		require.NoError(t, cleanup(t.Context()))
	}
	return result
}

func TestSOAPrerequisiteHoldsBesideAnUpdateThatFails(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	require.Equal(t, dns.RcodeSuccess, applyBeside(t, c, func() {
		require.Equal(t, dns.RcodeNameError, executeUpdate(t, c, "yxdomain absent", "add a 60 TXT failed", "add @ 60 TXT failed").RCode)
	}, "add a 60 TXT second"))
}

func TestSOAPrerequisiteHoldsBesideASplit(t *testing.T) {
	c, text := changelogtest.NewCluster(t), strings.Repeat("x", zone.SplitSize/16)
	for index := range 16 {
		c.SetText(text, fmt.Sprint("n", index, ".sub"))()
	}
	require.Equal(t, dns.RcodeSuccess, applyBeside(t, c, func() {
		require.NoError(t, executeUpdate(t, c, "delete absent.sub TXT").Err)
		require.EqualValues(t, 1, c.Coordinator.Counters.Splits.Load())
	}, "add n0.sub 60 TXT second", "add sub 60 TXT second"))
}

func TestSOAPrerequisiteRaisesTheSerialOnlyWithAChange(t *testing.T) {
	c := changelogtest.NewCluster(t)
	for _, expected := range []uint32{2, 2} {
		require.Equal(t, dns.RcodeSuccess, applyBeside(t, c, func() {}, "add a 60 TXT same"))
		c.RunRounds(3)
		require.Equal(t, expected, readSerial(t, c))
	}
}

// The sequencer has read the apex at one value, which then changes and changes back before the new serial is written.
func TestNewSerialDoesNotReviveAnOutdatedVersionOfTheApex(t *testing.T) {
	c := changelogtest.NewCluster(t)
	var conditions []update.Condition
	c.Sequencer = changelog.NewSequencer(c.GetLog(), changelog.Options{
		Now: func() time.Time { return time.Now().Add(c.ClockOffset) }, OnSeal: func(kv.ZoneID) {},
		Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
			if conditions == nil {
				request := c.NewRequest("add @ 60 TXT transient")
				request.NeedsStableVersions = true
				conditions = []update.Condition{{Name: c.Zone.Layout.Apex, Version: c.Coordinator.Apply(ctx, request).Version}}
				require.NoError(t, executeUpdate(t, c, "delete @ TXT").Err)
			}
			return c.Coordinator.Commit(ctx, transaction)
		},
	})
	c.SetText("first", "a")()
	c.RunRounds(5)
	require.NotZero(t, conditions[0].Version)
	request := c.NewRequest("add @ 60 TXT outdated")
	request.Conditions = conditions
	require.Equal(t, dns.RcodeNXRrset, c.Coordinator.Apply(t.Context(), request).RCode)
}

// A lock is taken on the apex before each write of the sequencer.
func TestLocksOfTheApexNeitherReviveAVersionNorStarveTheSerial(t *testing.T) {
	c := changelogtest.NewCluster(t)
	var first *update.Request
	c.Sequencer = changelog.NewSequencer(c.GetLog(), changelog.Options{
		Now: func() time.Time { return time.Now().Add(c.ClockOffset) }, OnSeal: func(kv.ZoneID) {},
		Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
			request := c.NewRequest("delete @ TXT", "add b 60 TXT second")
			request.NeedsStableVersions = true
			if first == nil {
				state, apex := c.Catalog.GetState(), c.Zone.Layout.Apex
				stored, err := update.ReadStripe(ctx, c.Memory, state.MakeKey(c.Zone.ID, apex))
				require.NoError(t, err)
				request.Conditions = []update.Condition{{Name: apex, Version: update.MakeVersion(state, c.Zone, &c.Zone.Layout, apex, stored.Version)}}
				first = &request
			}
			require.NoError(t, c.Coordinator.Apply(ctx, request).Err)
			return c.Coordinator.Commit(ctx, transaction)
		},
	})
	c.SetText("first", "a")()
	c.RunRounds(5)
	require.Equal(t, dns.RcodeNXRrset, c.Coordinator.Apply(t.Context(), *first).RCode)
	_, texts := c.Transfer()
	require.Subset(t, texts, []string{"first", "second"})
}

package undo_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

// The confirmation of a plan can take any time, and only the glue is in this plan.
func TestDomainThatIsRegisteredAfterThePlanGetsNoOldGlue(t *testing.T) {
	for _, isRegisteredAgain := range []bool{false, true} {
		c := changelogtest.NewCluster(t)
		commitUpdate := func(commands ...string) (serial uint32) {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(commands...)).Err)
			c.Coordinator.WaitForCleanups()
			c.RunRounds(3)
			serial, _ = c.Transfer()
			return serial
		}
		from := commitUpdate("add domain 60 NS ns.domain", "add ns.domain 60 A 192.0.2.1")
		to := commitUpdate("delete ns.domain A")
		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		require.Len(t, plan.RRsets, 1)
		if isRegisteredAgain {
			commitUpdate("delete domain NS", "add domain 60 NS ns.domain", "add domain 60 NS ns.other.")
		}
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		require.Equal(t, isRegisteredAgain, plan.RRsets[0].KeptBecause != "")
		absence := c.Coordinator.Apply(t.Context(), c.NewRequest("nxrrset ns.domain A"))
		require.Equal(t, isRegisteredAgain, absence.Err == nil, "whether the glue is absent: %v", absence.Err)
	}
}

// The later updates leave the data of the records as the plan has read it.
func TestChangesAfterThePlanAreKept(t *testing.T) {
	for _, isDuringApply := range []bool{false, true} {
		c := changelogtest.NewCluster(t)
		commitUpdate := func(commands ...string) (serial uint32) {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(commands...)).Err)
			c.Coordinator.WaitForCleanups()
			c.RunRounds(3)
			serial, _ = c.Transfer()
			return serial
		}
		from := commitUpdate("add shop 60 NS ns.other.", "add shop 60 DS 1 13 2 "+strings.Repeat("ab", 32), "add www 60 TXT first", "add www 60 A 192.0.2.1")
		to := commitUpdate("delete shop DS", "add www 60 TXT second", "delete www A")
		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		sendLaterUpdates := sync.OnceFunc(func() {
			commitUpdate("delete www TXT", "add www 30 TXT first", "add www 30 TXT second")
			commitUpdate("delete shop")
			commitUpdate("add shop 60 NS ns.other.")
		})
		if !isDuringApply {
			sendLaterUpdates()
		}
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			sendLaterUpdates()
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		c.Coordinator.WaitForCleanups()
		for _, rrset := range plan.RRsets {
			require.Equal(t, rrset.Type == dns.TypeA, rrset.KeptBecause == "", "whether type %d counts as reverted", rrset.Type)
		}
		var text strings.Builder
		require.NoError(t, c.ExportText(t.Context(), c.Zone.Layout.Apex, &text))
		require.NotContains(t, text.String(), "DS")
		require.Contains(t, text.String(), "30\tIN\tTXT\t\"second\"")
		require.Contains(t, text.String(), "192.0.2.1", "the unchanged RRset of a changed name")
	}
}

func TestRegistrationWithTheSameNameServersGetsNoOldDS(t *testing.T) {
	for _, isDuringApply := range []bool{false, true} {
		c := changelogtest.NewCluster(t)
		commitUpdate := func(commands ...string) (serial uint32) {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(commands...)).Err)
			c.RunRounds(3)
			serial, _ = c.Transfer()
			return serial
		}
		from := commitUpdate("add shop 60 NS ns.other.", "add shop 60 DS 1 13 2 "+strings.Repeat("ab", 32))
		to := commitUpdate("delete shop DS")
		registerAgain := sync.OnceFunc(func() { commitUpdate("delete shop NS", "add shop 60 NS ns.other.") })
		if !isDuringApply {
			registerAgain()
		}
		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			registerAgain()
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		require.Contains(t, plan.RRsets[0].KeptBecause, "the delegation shop.test.")
		commitUpdate("nxrrset shop DS")
	}
}

func TestUndoRestoresWhatOnlyAnImportCanStore(t *testing.T) {
	var manyTypes []string
	for index := range 46 {
		manyTypes = append(manyTypes, fmt.Sprintf(`add lab 60 TYPE%d \# 1 00`, 65280+index))
	}
	for _, stored := range [][]string{manyTypes, {"add x.lab 60 A 192.0.2.1", "add lab 60 DNAME example.net."}} {
		c := changelogtest.NewCluster(t)
		commitUpdate := func(commands ...string) (serial uint32) {
			request := c.NewRequest(commands...)
			request.Update.KeepsTransferable = false
			require.NoError(t, c.Coordinator.Apply(t.Context(), request).Err)
			c.Coordinator.WaitForCleanups()
			c.RunRounds(3)
			serial, _ = c.Transfer()
			return serial
		}
		from, to := commitUpdate(stored...), commitUpdate("delete x.lab", "delete lab")
		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		require.Len(t, plan.RRsets, len(stored))
		for _, rrset := range plan.RRsets {
			require.Empty(t, rrset.KeptBecause)
		}
	}
}

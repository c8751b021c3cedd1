//go:build knownbugs

package undo_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

func TestKnownBugN74UndoCreatesWhatKnotRejects(t *testing.T) {
	const addDNAME, addChild = "add lab 60 DNAME example.net.", "add x.lab 60 A 192.0.2.1"
	for _, test := range []struct {
		before, reverted, later []string
	}{
		{[]string{addDNAME}, []string{"delete lab DNAME"}, []string{addChild}},
		{[]string{addChild}, []string{"delete x.lab A"}, []string{addDNAME}},
		// The refused name makes each of the others take an update of its own, in one of these cases in the wrong order.
		{[]string{addDNAME, "add a 60 DNAME example.net."}, []string{"delete lab DNAME", addChild, "delete a DNAME"}, []string{"add x.a 60 A 192.0.2.1"}},
		{[]string{addChild, "add a 60 DNAME example.net."}, []string{"delete x.lab A", addDNAME, "delete a DNAME"}, []string{"add x.a 60 A 192.0.2.1"}},
	} {
		c := changelogtest.NewCluster(t)
		commitUpdate := func(commands []string) (serial uint32) {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(commands...)).Err)
			c.Coordinator.WaitForCleanups()
			c.RunRounds(3)
			serial, _ = c.Transfer()
			return serial
		}
		from, to := commitUpdate(test.before), commitUpdate(test.reverted)
		commitUpdate(test.later)
		plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
		require.NoError(t, err)
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, request update.Request) update.Result {
			request.Credential = c.NewRequest().Credential
			return c.Coordinator.Apply(ctx, request)
		}))
		kept := slices.DeleteFunc(plan.RRsets, func(rrset *undo.RRset) bool { return rrset.KeptBecause == "" })
		require.Len(t, kept, 1, "undo of %q", test.reverted)
		require.Contains(t, kept[0].KeptBecause, "below a DNAME record")
	}
}

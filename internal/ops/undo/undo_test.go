package undo_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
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
		require.NoError(t, plan.Apply(t.Context(), func(ctx context.Context, message *zone.Update) update.Result {
			return c.Coordinator.Apply(ctx, update.Request{Update: message, Credential: c.NewRequest().Credential})
		}))
		require.Equal(t, isRegisteredAgain, plan.RRsets[0].KeptBecause != "")
		absence := c.Coordinator.Apply(t.Context(), c.NewRequest("nxrrset ns.domain A"))
		require.Equal(t, isRegisteredAgain, absence.Err == nil, "whether the glue is absent: %v", absence.Err)
	}
}

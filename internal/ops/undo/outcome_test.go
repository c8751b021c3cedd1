package undo_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

// commitSerial gives all of updates one serial.
func commitSerial(t *testing.T, c *changelogtest.Cluster, updates ...string) (serial uint32) {
	for _, command := range updates {
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(command)).Err)
		c.Coordinator.WaitForCleanups()
	}
	c.RunRounds(3)
	serial, _ = c.Transfer()
	return serial
}

func TestDomainThatIsRegisteredAgainWithinOneSerialGetsNoOldDS(t *testing.T) {
	c := changelogtest.NewCluster(t)
	from := commitSerial(t, c, "add shop 60 NS ns.other.", "add shop 60 DS 1 13 2 "+strings.Repeat("ab", 32))
	to := commitSerial(t, c, "delete shop DS")
	commitSerial(t, c, "delete shop", "add shop 60 NS ns.other.")
	plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
	require.NoError(t, err)
	require.Len(t, plan.RRsets, 1)
	require.Contains(t, plan.RRsets[0].KeptBecause, "delegation")
}

func TestTemporaryFailureIsNoReasonToKeepAnRRset(t *testing.T) {
	conflict := update.Result{RCode: dns.RcodeNXRrset}
	for name, results := range map[string][]update.Result{
		"no signer":   {{RCode: dns.RcodeRefused, Err: dnssec.ErrCannotSign}},
		"frozen zone": {{RCode: dns.RcodeRefused, Err: catalog.ErrZoneFrozen}},
		// The locks of a failed update raise the versions.
		"no quorum": {{RCode: dns.RcodeServerFailure, Err: kv.ErrNoQuorum}, conflict},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := changelogtest.NewCluster(t)
			from := commitSerial(t, c, "add www 60 A 192.0.2.1")
			plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, commitSerial(t, c, "delete www A"))
			require.NoError(t, err)
			callCount := 0
			require.Error(t, plan.Apply(t.Context(), func(context.Context, update.Request) update.Result {
				callCount++
				return results[(callCount-1)%len(results)]
			}), name)
		})
	}
}

package backup

import (
	"context"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The first restore is interrupted once it has repaired the only damaged zone.
func TestRepetitionOfAnInterruptedRepairRevertsNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		path, _ := c.writeBackup()
		c.damageZone()
		damagedID, options := c.getZone().ID, RestoreOptions{Replace: true}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		restorer := &testCluster{Process: c.NewProcess(), t: t}
		restorer.Store.WriteHook = func(kv.Write) kvtest.Fault {
			if restorer.getZone().ID == damagedID {
				return kvtest.NoFault
			}
			cancel()
			return kvtest.LoseRequest
		}
		_, err := Restore(ctx, restorer.Transfer, path, RestoreOptions{Replace: true, Keys: c.getKeys(), WithoutCredentials: true})
		require.Error(t, err)
		_, err = c.Catalog.Refresh(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, damagedID, c.getZone().ID)
		require.Equal(t, dns.RcodeSuccess, c.sendSigned(30, time.Now()))

		require.NoError(t, c.restoreBackup(path, options))
		require.Contains(t, c.exportZone(apex), "192.0.2.30")
		require.NoError(t, c.restoreBackup(path, options))
		require.NotContains(t, c.exportZone(apex), "192.0.2.30", "a restore after the finished repair reverts the zone")
	})
}

// The first restore is interrupted before it has repaired the zone, and the operator ends the damage with another command.
func TestRestoreRevertsAfterAnAbandonedRepair(t *testing.T) {
	for name, endDamage := range map[string]func(c *testCluster, text string){
		"accept-loss": func(c *testCluster, _ string) {
			_, err := c.Transfer.AcceptLoss(c.t.Context(), c.getZone(), c.Store)
			require.NoError(c.t, err)
		},
		"import": func(c *testCluster, text string) { c.Import(text) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				path, _ := c.writeBackup()
				text := c.exportZone(apex)
				c.damageZone()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				restorer := &testCluster{Process: c.NewProcess(), t: t}
				restorer.Store.WriteHook = func(kv.Write) kvtest.Fault {
					if len(restorer.Catalog.GetState().PendingRepairs) == 0 {
						return kvtest.NoFault
					}
					cancel()
					return kvtest.LoseRequest
				}
				_, err := Restore(ctx, restorer.Transfer, path, RestoreOptions{Replace: true, Keys: c.getKeys(), WithoutCredentials: true})
				require.Error(t, err)
				state, err := c.Catalog.Refresh(t.Context())
				require.NoError(t, err)
				require.Len(t, state.PendingRepairs, 1)
				endDamage(c, text)
				time.Sleep(time.Minute)
				require.Equal(t, dns.RcodeSuccess, c.sendSigned(30, time.Now()))

				require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
				require.NotContains(t, c.exportZone(apex), "192.0.2.30")
			})
		})
	}
}

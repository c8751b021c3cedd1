package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

func (c *testCluster) appendKey(isKSK bool, state catalog.KeyState) catalog.SigningKey {
	signing, key := c.getZone().Signing.Clone(), c.GenerateKey(isKSK)
	key.State = state
	signing.Keys = append(signing.Keys, key)
	require.NoError(c.t, c.Catalog.SetSigning(c.t.Context(), c.getZone().ID, signing))
	return key
}

// restoreFrom restores a new backup of source, and returns the resulting keys.
func (c *testCluster) restoreFrom(source *testCluster, withKeys bool) keyStates {
	path, _ := source.writeBackup()
	require.NoError(c.t, c.restoreBackup(path, RestoreOptions{Replace: true, WithKeys: withKeys}))
	return getKeyStates(c.getZone().Signing)
}

func TestForcedRemovalSurvivesRestoresUntilWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		retired, target := source.appendKey(false, catalog.KeyRetired), newTestCluster(t)
		target.restoreFrom(source, false)
		require.NoError(t, target.forceKeyRemoval(retired))
		expected := getKeyStates(target.getZone().Signing)
		for range 3 {
			target.writeBackup()
			source.appendKey(true, catalog.KeyStandby)
			require.Equal(t, expected, target.restoreFrom(source, false))
		}
		for _, withKeys := range []bool{true, false} {
			source.appendKey(true, catalog.KeyStandby)
			require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, withKeys), "withKeys %t", withKeys)
		}
	})
}

func TestPolicyCommandSurvivesARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		target.restoreFrom(source, false)
		manager := &keymanager.Manager{Zones: target.Transfer, Signers: generatingSigners{cluster: target}}
		require.NoError(t, manager.SetPolicy(t.Context(), apex, func(policy *catalog.SigningPolicy) error {
			policy.CDS = catalog.CDSDelete
			return nil
		}))
		source.appendKey(false, catalog.KeyPublished)
		target.restoreFrom(source, false)
		require.Equal(t, catalog.CDSDelete, target.getZone().Signing.Policy.CDS)
	})
}

func TestChangeOfTheChainSurvivesARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		target.restoreFrom(source, false)
		_, err := target.getKeys().Rebuild(t.Context(), apex, dnssec.NSEC3, nil)
		require.NoError(t, err)
		source.appendKey(false, catalog.KeyPublished)
		target.restoreFrom(source, false)
		require.Contains(t, target.exportZone(apex), "NSEC3PARAM")
	})
}

// The first cluster's own backup already has every key of the archive that makes it a standby cluster.
func TestFormerSourceFollowsKeysAfterWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, first *testCluster) {
		first.Sign("test.", dnssec.NSEC)
		second := newTestCluster(t)
		second.restoreFrom(first, false)
		first.restoreFrom(second, true)
		second.appendKey(true, catalog.KeyStandby)
		require.Equal(t, getKeyStates(second.getZone().Signing), first.restoreFrom(second, false))
	})
}

func TestStandbyClusterFollowsKeysAfterAnInterruptedRestore(t *testing.T) {
	for lastWrite := range int32(16) {
		runWithCluster(t, func(t *testing.T, source *testCluster) {
			source.Sign("test.", dnssec.NSEC)
			target := newTestCluster(t)
			target.restoreFrom(source, false)
			for range 2 {
				source.Sign("test.", dnssec.NSEC)
				path, _ := source.writeBackup()
				target.interruptRestore(path, lastWrite, true, false)
			}
			source.Sign("test.", dnssec.NSEC)
			require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false), "lastWrite %d", lastWrite)
		})
	}
}

func TestStandbyClusterFollowsKeysAfterARestoreIsKilledAtItsCommit(t *testing.T) {
	for _, mode := range []string{"new zone", "deleted zone", "with keys"} {
		t.Run(mode, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				source.Sign("test.", dnssec.NSEC)
				target := newTestCluster(t)
				switch mode {
				case "deleted zone":
					target.restoreFrom(source, false)
					target.deleteZone()
				case "with keys":
					target.restoreFrom(source, false)
					target.appendKey(true, catalog.KeyStandby)
				}
				source.Sign("test.", dnssec.NSEC)
				path, _ := source.writeBackup()
				target.interruptRestore(path, 0, true, mode == "with keys")
				require.Equal(t, getKeyStates(source.getZone().Signing), getKeyStates(target.getZone().Signing))
				source.Sign("test.", dnssec.NSEC)
				require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))
			})
		})
	}
}

func TestOnlyAStandbyClusterFollowsKeysAfterWithKeysOfAnOlderBackup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		olderKeys, target := getKeyStates(source.getZone().Signing), newTestCluster(t)
		olderPath, _ := source.writeBackup()
		source.Sign("test.", dnssec.NSEC)
		target.restoreFrom(source, false)
		require.NoError(t, target.restoreBackup(olderPath, RestoreOptions{Replace: true, WithKeys: true}))
		require.Equal(t, olderKeys, getKeyStates(target.getZone().Signing))
		require.False(t, target.getZone().LacksKeyBackup())
		require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))

		newerPath, _ := source.writeBackup()
		require.NoError(t, source.restoreBackup(olderPath, RestoreOptions{Replace: true, WithKeys: true}))
		require.NoError(t, source.restoreBackup(newerPath, RestoreOptions{Replace: true}))
		require.Equal(t, olderKeys, getKeyStates(source.getZone().Signing), "the cluster's own backup does not undo --with-keys")
	})
}

func TestStandbyClusterFollowsKeysAfterAFailedCommand(t *testing.T) {
	commands := map[string]func(context.Context, *testCluster){
		"policy during an import": func(ctx context.Context, c *testCluster) {
			staged, err := c.Catalog.StageZone(ctx, apex, true)
			require.NoError(c.t, err)
			manager := &keymanager.Manager{Zones: c.Transfer, Signers: generatingSigners{cluster: c}}
			require.Error(c.t, manager.SetPolicy(ctx, apex, func(policy *catalog.SigningPolicy) error {
				policy.CDS = catalog.CDSDelete
				return nil
			}))
			require.NoError(c.t, staged.Abort(ctx))
		},
		"change of the chain": func(ctx context.Context, c *testCluster) {
			c.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Kind == kv.WriteLoad {
					return kvtest.LoseRequest
				}
				return kvtest.NoFault
			}
			_, err := c.getKeys().Rebuild(ctx, apex, dnssec.NSEC3, nil)
			require.Error(c.t, err)
			c.Store.WriteHook = nil
		},
	}
	for name, runCommand := range commands {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				source.Sign("test.", dnssec.NSEC)
				target := newTestCluster(t)
				target.restoreFrom(source, false)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				runCommand(ctx, target)
				source.Sign("test.", dnssec.NSEC)
				require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))
			})
		})
	}
}

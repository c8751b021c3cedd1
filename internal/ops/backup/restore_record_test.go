package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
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
				target.interruptRestore(path, lastWrite, true)
			}
			source.Sign("test.", dnssec.NSEC)
			require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false), "lastWrite %d", lastWrite)
		})
	}
}

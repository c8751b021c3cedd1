package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestBackupFromBeforeSigningGetsTheKeysOfTheDeletedZone(t *testing.T) {
	for _, hasPlaceholder := range []bool{false, true} {
		for _, hasKeys := range []bool{true, false} {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				path, _ := c.writeBackup()
				c.Sign("test.", dnssec.NSEC)
				expected := c.getZone().Signing.ListKeyDigests()
				if c.deleteZone(); hasPlaceholder {
					c.Import(formatZone("test.", "192.0.2.9"))
				}
				if !hasKeys {
					c.signers.err = os.ErrNotExist
					require.ErrorContains(t, c.restoreBackup(path, RestoreOptions{Replace: true}), "--with-keys")
					require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true, WithKeys: true}))
					require.Nil(t, c.getZone().Signing)
					return
				}
				require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
				require.NotNil(t, c.getZone().Signing)
				require.Equal(t, expected, c.getZone().Signing.ListKeyDigests())
			})
		}
	}
}

func (c *testCluster) publishKey(isKSK bool) []catalog.KeyDigest {
	signing, key := c.getZone().Signing.Clone(), c.GenerateKey(isKSK)
	key.State = catalog.KeyPublished
	signing.Keys = append(signing.Keys, key)
	require.NoError(c.t, c.Catalog.SetSigning(c.t.Context(), c.getZone().ID, signing))
	return signing.ListKeyDigests()
}

// Both clusters have the same policy, so each starts its own ZSK rollover.
func TestStandbyClusterWithItsOwnZSKFollowsAKSKRollover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		target := newTestCluster(t)
		copyZone := func() []catalog.KeyDigest {
			path, _ := source.writeBackup()
			require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
			return target.getZone().Signing.ListKeyDigests()
		}
		source.Sign("test.", dnssec.NSEC)
		copyZone()
		source.publishKey(false)
		expected := target.publishKey(false)
		require.Equal(t, expected, copyZone(), "the KSKs are equal")
		expected = source.publishKey(true)
		require.Equal(t, expected, copyZone(), "only the source has a new KSK")
		source.publishKey(true)
		expected = target.publishKey(true)
		require.Equal(t, expected, copyZone(), "the parent may have the DS record of the target's new KSK")
	})
}

func TestInterruptedRestoreKeepsTheLabels(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		labels := catalog.ZoneLabels{Kind: "Master", Account: "customer"}
		require.NoError(t, source.Catalog.SetZoneLabels(t.Context(), apex, labels))
		path, _ := source.writeBackup()
		target := newTestCluster(t)
		target.Store.WriteHook = func(kv.Write) kvtest.Fault {
			if target.getZone() != nil {
				return kvtest.LoseRequest
			}
			return kvtest.NoFault
		}
		_ = target.restoreBackup(path, RestoreOptions{}) // Every write after the commit is lost.
		target.Store.WriteHook = nil
		require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Equal(t, labels, target.getZone().Labels)
	})
}

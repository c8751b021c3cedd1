package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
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

// The target has taken over, and rolls to the standby KSK that came from the archive.
func TestLaterArchiveDoesNotReactivateRetiredKeys(t *testing.T) {
	for name, test := range map[string]struct{ removesKSK, rollsZSK, rollsSource bool }{
		"during the rollover": {},
		"after the rollover":  {removesKSK: true},
		"with a new ZSK":      {removesKSK: true, rollsZSK: true},
		"both have rolled":    {removesKSK: true, rollsSource: true},
	} {
		runWithCluster(t, func(t *testing.T, source *testCluster) {
			target := newTestCluster(t)
			copyZone := func() []zonekeys.SigningKey {
				path, _ := source.writeBackup()
				require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
				return target.getZone().Signing.Keys
			}
			source.Sign("test.", dnssec.NSEC)
			signing, standby := source.getZone().Signing.Clone(), source.GenerateKey(true)
			published := standby
			published.State = zonekeys.KeyPublished
			signing.Keys = append(signing.Keys, published)
			require.NoError(t, source.Catalog.SetSigning(t.Context(), source.getZone().ID, signing))
			copyZone()
			signing = target.getZone().Signing.Clone()
			former := signing.Keys[dnssec.FindKey(signing, true, zonekeys.KeyActive)]
			former.State = zonekeys.KeyPublished
			if signing.Keys = []zonekeys.SigningKey{standby, signing.Keys[dnssec.FindKey(signing, false, zonekeys.KeyActive)]}; test.rollsZSK {
				signing.Keys[1] = target.GenerateKey(false)
			}
			if !test.removesKSK {
				signing.Keys = append(signing.Keys, former)
			}
			require.NoError(t, target.Catalog.SetSigning(t.Context(), target.getZone().ID, signing))
			if test.rollsSource {
				source.Sign("test.", dnssec.NSEC)
			}
			for range 2 {
				require.Equal(t, signing.Keys, copyZone(), name)
			}
		})
	}
}

// The first archive holds a rollover, which the target finishes without an operator.
func TestStandbyClusterFollowsKeysAfterFinishingARestoredRollover(t *testing.T) {
	for name, test := range map[string]struct {
		isKSK                       bool
		formerState, successorState zonekeys.KeyState
	}{
		"retired ZSK":   {false, zonekeys.KeyRetired, zonekeys.KeyActive},
		"published ZSK": {false, zonekeys.KeyActive, zonekeys.KeyPublished},
		"retired KSK":   {true, zonekeys.KeyRetired, zonekeys.KeyActive},
	} {
		runWithCluster(t, func(t *testing.T, source *testCluster) {
			target := newTestCluster(t)
			copyZone := func() []zonekeys.KeyDigest {
				path, _ := source.writeBackup()
				require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
				return target.getZone().Signing.ListKeyDigests()
			}
			source.Sign("test.", dnssec.NSEC)
			signing, successor := source.getZone().Signing.Clone(), source.GenerateKey(test.isKSK)
			formerIndex := dnssec.FindKey(signing, test.isKSK, zonekeys.KeyActive)
			signing.Keys[formerIndex].State, successor.State = test.formerState, test.successorState
			signing.Keys = append(signing.Keys, successor)
			require.NoError(t, source.Catalog.SetSigning(t.Context(), source.getZone().ID, signing))
			copyZone()
			signing = target.getZone().Signing.Clone()
			successor.State = zonekeys.KeyActive
			signing.Keys[formerIndex] = successor
			signing.Keys = signing.Keys[:len(signing.Keys)-1]
			require.NoError(t, target.Catalog.SetSigning(t.Context(), target.getZone().ID, signing))
			require.Equal(t, signing.ListKeyDigests(), copyZone(), "%s: an archive with unchanged keys restored the removed key", name)
			source.Sign("test.", dnssec.NSEC)
			require.Equal(t, source.getZone().Signing.ListKeyDigests(), copyZone(), name)
		})
	}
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

// Earlier builds have recorded no phases, and at first no ManualKeys either.
func TestRecordOfAnEarlierBuildChoosesTheKeys(t *testing.T) {
	for _, hasManualKeys := range []bool{false, true} {
		for _, removesStandbyKSK := range []bool{false, true} {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				source.Sign("test.", dnssec.NSEC)
				signing, standby := source.getZone().Signing.Clone(), source.GenerateKey(true)
				standby.State = zonekeys.KeyStandby
				signing.Keys = append(signing.Keys, standby)
				require.NoError(t, source.Catalog.SetSigning(t.Context(), source.getZone().ID, signing))
				target := newTestCluster(t)
				path, _ := source.writeBackup()
				require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
				record := *target.getZone().KeyBackup
				if record.Keys = signing.ListKeyDigests(); !hasManualKeys {
					record.ManualKeys = nil
				}
				require.NoError(t, target.Catalog.RecordKeyBackups(t.Context(), []zonekeys.KeyBackup{record}))
				require.Equal(t, record, *target.getZone().KeyBackup)

				source.Sign("test.", dnssec.NSEC)
				expected := source.getZone().Signing
				if removesStandbyKSK {
					expected = target.getZone().Signing.Clone()
					expected.Keys = expected.Keys[:len(expected.Keys)-1]
					require.NoError(t, target.Catalog.SetSigning(t.Context(), target.getZone().ID, expected))
				}
				path, _ = source.writeBackup()
				require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
				require.Equal(t, expected.ListKeyDigests(), target.getZone().Signing.ListKeyDigests(),
					"hasManualKeys %t, removesStandbyKSK %t", hasManualKeys, removesStandbyKSK)
			})
		}
	}
}

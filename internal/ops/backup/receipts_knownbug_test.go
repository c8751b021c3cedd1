//go:build knownbugs

package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestKnownBugN310StandbyClusterDoesNotFollowAnUpgradedSource(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		require.NoError(t, target.restoreBackup(source.writeUnrecordedBackup(false), RestoreOptions{Replace: true}))
		target.restoreFrom(source, false)
		source.Sign("test.", dnssec.NSEC)
		require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false), "N310: the standby cluster keeps the old keys")
	})
}

// The previous release records a deletion without the zone's ID.
func TestKnownBugN299EarlierDeletionRefusesABackupAtFormat2(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(signElsewhere(t, 9000))
		soa, err := c.Transfer.ReadSOA(t.Context(), c.getZone())
		require.NoError(t, err)
		require.NoError(t, c.Transfer.GetLog().RecordDeletion(t.Context(), apex, changelog.LastState{SOA: soa}))
		c.deleteZone()
		text := signElsewhere(t, 5000)
		c.Import(text)
		path, _ := c.writeBackup()
		path = editManifest(t, path, func(contents *manifest) { contents.StorageFormat = kv.Format2 })
		c.Import(text)
		c.deleteAndRecord()
		require.NoError(t, c.restoreBackup(path, RestoreOptions{}), "N299: a deletion before the backup refuses its restore")
	})
}

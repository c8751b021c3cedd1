package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
)

// The reader has not learned of the deletion, after which the history may be purged and partly written again.
func TestHistoryOfADeletedZoneIsNotRead(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.RunRounds(3)
	serial := readSerial(t, c)
	c.SetText("new", "a")()
	c.RunRounds(3)
	reader := &changelog.Log{Store: c.Memory, Scanner: c.Memory, Catalog: catalog.NewCatalog(c.Memory, catalog.NewCache(c.Catalog.GetState()), catalog.Options{})}
	history, err := changelogtest.ReadDeltas(t.Context(), reader, c.Zone, &serial, nil)
	require.NoError(t, err)
	require.NotEmpty(t, history)

	require.NoError(t, c.DeleteZone(t.Context(), c.Zone.Name))
	_, err = changelogtest.ReadDeltas(t.Context(), reader, c.Zone, &serial, nil)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
}

package cellmember

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

func TestPublicationWaitsForItsCatalogVersion(t *testing.T) {
	const leader, version = kv.ServerID(9), kv.CatalogVersion(7)
	m, isDead := newFillFleet(t, 1, 1, 0).members[1], func(kv.ZoneID) bool { return false }
	var requested kv.CatalogVersion
	var attachment []byte
	m.options.FetchCatalog = func(version kv.CatalogVersion) { requested = version }
	m.options.OnAttachment = func(data []byte) { attachment = data }
	r := m.replicas[0]
	for _, entry := range []cellwire.Invalidation{
		{Index: 301, Keys: []kv.KeyDigest{1}}, {Index: 302, CatalogVersion: version, Attachment: []byte("commands")}, {Index: 303, Keys: []kv.KeyDigest{2}},
	} {
		message := &cellwire.Invalidate{Log: r.log, Range: cellwire.Range{Term: 5, After: entry.Index - 1, Last: entry.Index}, Entries: entry.Encode()}
		require.NoError(t, m.handleMessage(leader, message))
	}
	m.PurgeZones(version-1, isDead)
	require.Less(t, m.options.Tables.GetCatalogFloor(), version)
	require.Equal(t, cellwire.Range{Term: 5, After: 300, Last: 301}, r.held)
	require.Equal(t, version, requested)
	require.Equal(t, "commands", string(attachment))

	r.requester = 0
	m.PurgeZones(version, isDead)
	require.Equal(t, version, m.options.Tables.GetCatalogFloor())
	require.Equal(t, cellwire.Range{Term: 5, After: 300, Last: 303}, r.held)
	require.Equal(t, leader, r.requester, "the receiver of the next report")
}

package zoneio_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// Storage format 1 held the records of a signed zone as those of an unsigned one, and the upgrade rebuilds it.
func TestRebuildDoesNotTakeAnUnsignedZoneForSigned(t *testing.T) {
	signer, p := querytest.NewCluster(t, apexText+querytest.FormatSplitPoint("co")), querytest.NewCluster(t)
	signer.Sign("example.", dnssec.NSEC)
	var text strings.Builder
	require.NoError(t, signer.Transfer.ExportText(t.Context(), []byte(pairZone), &text))
	imported, err := p.Transfer.Import(t.Context(), func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.IgnoresSignatures = func() bool { return true }
		return zonefile.Read(ctx, strings.NewReader(text.String()), options)
	}, zoneio.Options{})
	require.NoError(t, err)
	rebuilt, err := p.Transfer.Rebuild(t.Context(), []byte(pairZone), zoneio.Options{FollowsUpdates: true})
	require.NoError(t, err)
	require.Equal(t, imported.RecordCount, rebuilt.RecordCount)
	require.Nil(t, p.Catalog.GetState().FindZone(pairZone).Layout.Chain)
	p.Update("example.", "add www 60 A 192.0.2.1")
}

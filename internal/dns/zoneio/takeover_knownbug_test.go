//go:build knownbugs

package zoneio_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// changelog.ErrNoHistory makes a front end answer the IXFR with the whole zone.
func TestKnownBugN263TakeoverDiscardsTheHistory(t *testing.T) {
	const importedSerial = 1
	process := querytest.NewCluster(t, formatNSECZone(listChainTypes()))
	process.Sign("example.", dnssec.NSEC)
	served := process.Catalog.GetState().FindZone(catalogtest.ParseName(t, "example."))
	require.NoError(t, process.Transfer.TransferChanges(t.Context(), served, importedSerial, func([]zone.Record) error { return nil }))
}

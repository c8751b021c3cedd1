package query_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

// The sequencer raises the serial only in the primary copy of the apex.
func TestSerialIsNotReadFromAMirrorThroughAnAlias(t *testing.T) {
	process := querytest.NewCluster(t, makeZone("example.", "@ A 192.0.2.1", "* TXT mirrored", "alias CNAME example."))
	require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), process.Catalog.GetState().ListZones()[0]))
	process.Store.ReadHook = func(key kv.Key) error {
		if key == process.GetKey("example.") {
			return kv.ErrNoQuorum
		}
		return nil
	}
	resolver := process.NewResolver()
	resolve := func(recordType uint16) error {
		start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, []byte(catalogtest.ParseName(t, "alias.example.")), recordType, dns.ClassINET)
		_, err := resolver.Resolve(t.Context(), query.Question{Start: start, SizeLimit: 1232}, 1)
		return err
	}
	// The second round starts at the mirror that has answered in the first.
	for range 2 {
		require.ErrorIs(t, resolve(dns.TypeSOA), kv.ErrNoQuorum)
		require.NoError(t, resolve(dns.TypeA))
	}
}

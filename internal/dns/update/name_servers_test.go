package update_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestUpdateBesideAReadOfTheApexUsesNoOutdatedNameServers(t *testing.T) {
	process := querytest.NewCluster(t, "$ORIGIN test.\n@ 60 SOA ns admin 1 1 1 1 1\n@ NS ns\n")
	credential, _ := catalog.NewAPIToken("registrar", catalog.Scope{Types: []uint16{dns.TypeNS, dns.TypeA}})
	require.NoError(t, process.Catalog.CreateCredential(t.Context(), credential))
	var clockOffset atomic.Int64
	coordinator := update.NewCoordinator(process.Store, process.Catalog, update.Options{
		Now: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) },
	})
	addAddress := func() error {
		record := testutil.RequireValue(zone.NewRecord(querytest.ParseRecord(t, "ns2.test. 60 A 192.0.2.1")))
		changes := &zone.Update{Zone: zone.TrimLabel(record.Name), Changes: []zone.Change{{Kind: zone.AddRecord, Record: record}}}
		return coordinator.Apply(t.Context(), update.Request{Update: changes, Credential: process.Catalog.GetState().FindCredential(credential.Kind, credential.Name)}).Err
	}
	require.NoError(t, addAddress())
	process.Update("test.", "add @ 60 NS ns2.test.")
	process.Coordinator.WaitForCleanups()
	clockOffset.Store(int64(time.Minute))

	var isReading atomic.Bool
	var concurrentErr error
	process.Store.ReadHook = func(key kv.Key) error {
		if key == process.GetKey("test.") && !isReading.Swap(true) {
			concurrentErr = addAddress()
		}
		return nil
	}
	require.ErrorIs(t, addAddress(), update.ErrForbidden)
	require.ErrorIs(t, concurrentErr, update.ErrForbidden)
}

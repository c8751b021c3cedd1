package update_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// startRegistrar returns a cluster, and a function that adds an address to ns2 as a registrar, after advancing its front end's clock.
func startRegistrar(t *testing.T) (process *querytest.Process, addAddress func(elapsed time.Duration) error) {
	process = querytest.NewCluster(t, "$ORIGIN test.\n@ 60 SOA ns admin 1 1 1 1 1\n@ NS ns\n")
	credential, _ := access.NewAPIToken("registrar", access.Scope{Types: []uint16{dns.TypeNS, dns.TypeA}})
	require.NoError(t, process.Catalog.CreateCredential(t.Context(), credential))
	var clockOffset atomic.Int64
	start := time.Now()
	coordinator := update.NewCoordinator(process.Store, process.Catalog, update.Options{
		Now: func() time.Time { return start.Add(time.Duration(clockOffset.Load())) },
	})
	return process, func(elapsed time.Duration) error {
		clockOffset.Add(int64(elapsed))
		record := testutil.RequireValue(zone.NewRecord(querytest.ParseRecord(t, "ns2.test. 60 A 192.0.2.1")))
		changes := &zone.Update{Zone: zone.TrimLabel(record.Name), Changes: []zone.Change{{Kind: zone.AddRecord, Record: record}}}
		defer coordinator.WaitForCleanups()
		return coordinator.Apply(t.Context(), update.Request{Update: changes, Credential: process.Catalog.GetState().FindCredential(credential.Kind, credential.Name)}).Err
	}
}

func TestUpdateBesideAReadOfTheApexUsesNoOutdatedNameServers(t *testing.T) {
	process, addAddress := startRegistrar(t)
	require.NoError(t, addAddress(0))
	process.Update("test.", "add @ 60 NS ns2.test.")
	process.Coordinator.WaitForCleanups()

	var isReading atomic.Bool
	var concurrentErr error
	process.Store.ReadHook = func(key kv.Key) error {
		if key == process.GetKey("test.") && !isReading.Swap(true) {
			concurrentErr = addAddress(0)
		}
		return nil
	}
	require.ErrorIs(t, addAddress(time.Minute), update.ErrForbidden)
	require.ErrorIs(t, concurrentErr, update.ErrForbidden)
}

// The group of the apex keeps its quorum, and only the registrar's front end cannot read it.
func TestFrontEndThatCannotReadTheApexUsesNoOutdatedNameServers(t *testing.T) {
	for _, hasMirrors := range []bool{false, true} {
		process, addAddress := startRegistrar(t)
		require.NoError(t, addAddress(0))
		if hasMirrors {
			require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), process.Catalog.GetState().ListZones()[0]))
		}
		var failedReadCount atomic.Int64
		failApexRead := func(key kv.Key) error {
			if key == process.GetKey("test.") {
				failedReadCount.Add(1)
				return kv.ErrNoQuorum
			}
			return nil
		}
		expected := kv.ErrNoQuorum
		if process.Store.ReadHook = failApexRead; hasMirrors {
			for range 10 {
				require.NoError(t, addAddress(1100*time.Millisecond))
			}
			require.EqualValues(t, 1, failedReadCount.Load())
			expected = update.ErrForbidden
		}
		process.Store.ReadHook = nil
		process.Update("test.", "add @ 60 NS ns2.test.")
		process.Coordinator.WaitForCleanups()
		process.Store.ReadHook = failApexRead
		require.ErrorIs(t, addAddress(1100*time.Millisecond), expected, "hasMirrors = %t", hasMirrors)
	}
}

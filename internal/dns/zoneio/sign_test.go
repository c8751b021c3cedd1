package zoneio_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const apexText = "$ORIGIN example.\n$TTL 300\n@ SOA ns.invalid. admin 1 7200 3600 1209600 300\n@ NS ns.invalid.\n"

// The migration service starts rebuilds by itself, so an operator cannot avoid these races.
func TestRebuildDoesNotRevertAConcurrentImportOrDeletion(t *testing.T) {
	name := catalogtest.ParseName(t, "example.")
	for _, followsUpdates := range []bool{false, true} {
		for _, isDeleted := range []bool{false, true} {
			operator := querytest.NewCluster(t, apexText)
			service := operator.NewProcess()
			var expected *catalog.Zone
			changeZone := sync.OnceFunc(func() {
				if isDeleted {
					require.NoError(t, operator.Catalog.DeleteZone(t.Context(), name))
				} else {
					operator.Import(apexText + "new A 192.0.2.1\n")
				}
				expected = operator.Catalog.GetState().FindZone(name)
			})
			service.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Class == kv.ClassImport && service.Catalog.GetState().FindFreeze(name) != nil {
					changeZone()
				}
				return kvtest.NoFault
			}
			_, rebuildErr := service.Transfer.Rebuild(t.Context(), []byte(name), zoneio.Options{FollowsUpdates: followsUpdates})
			state, err := operator.Catalog.Refresh(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, state.FindZone(name), "followsUpdates %t, isDeleted %t", followsUpdates, isDeleted)
			require.ErrorIs(t, rebuildErr, catalog.ErrAborted)
		}
	}
}

// Secondaries that had transferred the rebuilt zone would ignore an import with the same serial.
func TestImportDoesNotRepeatTheSerialOfAConcurrentRebuild(t *testing.T) {
	name := catalogtest.ParseName(t, "example.")
	for step, startsImport := range map[string]func(*catalog.State) bool{
		"staged":   func(state *catalog.State) bool { return state.IsStaged(name) },
		"proposed": func(state *catalog.State) bool { return state.FindPendingChange(name) != nil },
	} {
		t.Run(step, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				operator := querytest.NewCluster(t, apexText)
				service := operator.NewProcess()
				operator.Store.WriteHook = func(write kv.Write) kvtest.Fault {
					if write.Class == kv.ClassImport {
						time.Sleep(time.Second)
					}
					return kvtest.NoFault
				}
				var imports sync.WaitGroup
				startImport := sync.OnceFunc(func() { imports.Go(func() { operator.Import(apexText + "new A 192.0.2.1\n") }) })
				service.Store.WriteHook = func(kv.Write) kvtest.Fault {
					if startsImport(service.Catalog.GetState()) {
						startImport()
						time.Sleep(time.Millisecond)
					}
					return kvtest.NoFault
				}
				expectedSerial := 3
				if _, err := service.Transfer.Rebuild(t.Context(), []byte(name), zoneio.Options{FollowsUpdates: true}); err != nil {
					require.ErrorIs(t, err, catalog.ErrAborted)
					expectedSerial = 2
				}
				imports.Wait()
				soa, err := operator.Transfer.ReadSOA(t.Context(), operator.Catalog.GetState().FindZone(name))
				require.NoError(t, err)
				require.EqualValues(t, expectedSerial, soa.GetSerial(0))
			})
		})
	}
}

// Secondaries that had transferred the zone of the first import would ignore the second.
func TestLaterOfTwoConcurrentImportsFails(t *testing.T) {
	name := catalogtest.ParseName(t, "example.")
	for _, servedZones := range [][]string{nil, {apexText}} {
		first := querytest.NewCluster(t, servedZones...)
		second := first.NewProcess()
		importFirst := sync.OnceFunc(func() { first.Import(apexText + "first A 192.0.2.1\n") })
		second.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Class == kv.ClassImport {
				importFirst()
			}
			return kvtest.NoFault
		}
		_, err := second.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(apexText)), zoneio.Options{Replace: true})
		require.ErrorIs(t, err, catalog.ErrAborted)
		expected := first.Catalog.GetState().FindZone(name)
		state, err := first.Catalog.Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, state.FindZone(name))
	}
}

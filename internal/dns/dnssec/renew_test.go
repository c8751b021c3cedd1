package dnssec_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

var renewedZone = fmt.Sprintf("$ORIGIN example.\n$TTL 300\n@ SOA ns.invalid. admin.invalid. 1 7200 3600 1209600 300\n@ NS ns.invalid.\n"+
	"host A 192.0.2.1\nchild NS ns.invalid.\nchild DS 1 15 2 %064d\n", 1)

// newOutdatedCluster returns a cluster in whose zone every signature of a ZSK is due.
func newOutdatedCluster(t testing.TB, denial dnssec.Denial) *querytest.Process {
	process := querytest.NewCluster(t, renewedZone)
	process.Sign(origin, denial)
	require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), getServedZone(process)))
	activateNewZSK(t, process)
	require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), getServedZone(process).ID, [][]byte{apex}))
	process.Coordinator.WaitForCleanups()
	return process
}

// listDueKeys returns the stripes, pages and mirrors that have a signature to renew.
func listDueKeys(t *testing.T, process *querytest.Process) (dueKeys []kv.Key) {
	t.Helper()
	process.Coordinator.WaitForCleanups()
	served := getServedZone(process)
	keys, err := dnssec.NewKeys(t.Context(), process.Transfer.Signer, apex, served.Signing)
	require.NoError(t, err)
	for _, item := range process.Store.ListItems(served.ID) {
		records, err := mirror.ListRecords(new(zone.Decoder), item.Key.RemoveHint(item.Value), &served.Layout)
		require.NoError(t, err)
		if len(keys.NewScan().AddRecords(records)) > 0 {
			dueKeys = append(dueKeys, item.Key)
		}
	}
	return dueKeys
}

// A change of NS records renews no signature. One precedes each write of the renewal, so no swap of the stripe can succeed.
func TestRenewalSucceedsOnAStripeThatChangesConstantly(t *testing.T) {
	const maxWriteCount = 50
	for _, denial := range denials {
		for _, isByName := range []bool{true, false} {
			process := newOutdatedCluster(t, denial)
			served, dueKeys, writer, writeCount := getServedZone(process), listDueKeys(t, process), process.NewProcess(), 0
			names, _ := listDueNames(t, process, served.Signing.ScannedAt)
			require.Contains(t, dueKeys, process.GetKey("child.example."))
			ctx, cancel := context.WithCancel(t.Context())
			process.Store.WriteHook = func(kv.Write) kvtest.Fault {
				if writeCount++; writeCount >= maxWriteCount {
					cancel()
				} else {
					writer.Update(origin, fmt.Sprintf("add child 300 NS ns%d.invalid.", writeCount))
				}
				return kvtest.NoFault
			}
			if isByName {
				require.NoError(t, process.Coordinator.RenewSignatures(ctx, served.ID, names))
			}
			for index := 0; index < len(dueKeys) && !isByName; index++ {
				require.NoError(t, process.Coordinator.RenewValue(ctx, dueKeys[index]))
			}
			cancel()
			require.Empty(t, listDueKeys(t, process))
			process.Store.WriteHook = nil
			require.Contains(t, exportVerified(t, process), fmt.Sprintf("child.example.\t300\tIN\tNS\tns%d.invalid.", writeCount))
		}
	}
}

// tryRaiseSerial writes the next serial as the sequencer does, unless it would have to wait for a lock.
func tryRaiseSerial(t *testing.T, sequencer *querytest.Process) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sequencer.Store.SleepHook = func(time.Duration) { cancel() }
	state, err := sequencer.Catalog.Refresh(ctx)
	require.NoError(t, err)
	served, key := getServedZone(sequencer), sequencer.GetKey(origin)
	stored, err := update.ReadStripe(ctx, sequencer.Store, key)
	require.NoError(t, err)
	soa, err := zone.ExtractSOA(stored.Value, apex)
	require.NoError(t, err)
	keys, err := dnssec.NewKeys(ctx, sequencer.Transfer.Signer, apex, served.Signing)
	require.NoError(t, err)
	records := []zone.Record{soa.WithSerial(apex, soa.GetNextSerial(0))}
	signatures, err := keys.SignRRset(ctx, records)
	require.NoError(t, err)
	value, err := zone.ReplaceSerial(stored.Value, stored.Version, apex, append(records, signatures...))
	require.NoError(t, err)
	_, err = sequencer.Coordinator.Commit(ctx, update.Transaction{
		Zone: served.ID, CatalogVersion: state.Version, HasPriority: true,
		Mutations: []update.Mutation{{Key: key, Kind: update.MutationSwap, Expected: stored.Value, Value: value}},
	})
	if sequencer.Coordinator.WaitForCleanups(); ctx.Err() == nil {
		require.NoError(t, err)
	}
}

// A serial precedes each write of the renewal that finds the apex unlocked.
func TestKeyRecordsChangeBesideConstantSerials(t *testing.T) {
	const maxWriteCount = 50
	for _, denial := range denials {
		process := querytest.NewCluster(t, renewedZone)
		process.Sign(origin, denial)
		require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), getServedZone(process)))
		tag, sequencer := activateNewZSK(t, process), process.NewProcess()
		ctx, cancel := context.WithCancel(t.Context())
		var writeCount atomic.Int64
		process.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if writeCount.Add(1) >= maxWriteCount {
				cancel()
			} else if write.Class == kv.ClassReplacement {
				tryRaiseSerial(t, sequencer)
			}
			return kvtest.NoFault
		}
		require.NoError(t, process.Coordinator.RenewSignatures(ctx, getServedZone(process).ID, [][]byte{apex}))
		cancel()
		process.Coordinator.WaitForCleanups()
		process.Store.WriteHook = nil
		require.Empty(t, process.Store.ListItems(kv.TransactionZone))
		require.NotContains(t, listDueKeys(t, process), process.GetKey(origin))
		require.Contains(t, exportVerified(t, process), fmt.Sprint(origin, " RRSIG SOA ", tag))
		requireCurrentMirrors(t, process)
	}
}

func TestRenewalSkipsAnRRsetThatHasChangedSinceItsRead(t *testing.T) {
	for _, denial := range denials {
		process := newOutdatedCluster(t, denial)
		served, writer, isUpdated := getServedZone(process), process.NewProcess(), false
		names, _ := listDueNames(t, process, served.Signing.ScannedAt)
		process.Store.WriteHook = func(kv.Write) kvtest.Fault {
			if !isUpdated {
				isUpdated = true
				writer.Update(origin, "add host 300 A 192.0.2.2", "add host 300 TXT new", "add other 300 TXT new")
				writer.Coordinator.WaitForCleanups()
			}
			return kvtest.NoFault
		}
		roundCount := process.Store.WriteCalls.Load()
		require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), served.ID, names))
		require.Equal(t, roundCount+1, process.Store.WriteCalls.Load())
		require.Empty(t, listDueKeys(t, process))
		require.Contains(t, exportVerified(t, process), "host.example.\t300\tIN\tA\t192.0.2.2")
		requireCurrentMirrors(t, process)
	}
}

// The front end of an update fails after it has locked the stripe.
func TestRenewalDoesNotWaitForTheLockOfAnUpdate(t *testing.T) {
	process := newOutdatedCluster(t, dnssec.NSEC3)
	served, writer := getServedZone(process), process.NewProcess()
	names, _ := listDueNames(t, process, served.Signing.ScannedAt)
	writer.Store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Class == kv.ClassCleanup {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	require.NotZero(t, writer.TryUpdate(origin, "add host 300 A 192.0.2.2", "add child 300 NS ns2.invalid."))
	writer.Coordinator.WaitForCleanups()
	process.Store.SleepHook = func(time.Duration) { t.Error("the renewal waits") }
	require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), served.ID, names))
	require.Positive(t, process.Coordinator.Counters.Conflicts.Load())
	require.Empty(t, listDueKeys(t, process))
}

// FuzzRenewal starts from the operations that renew stripes and pages.
func FuzzRenewal(f *testing.F) {
	for _, denial := range denials {
		process := newOutdatedCluster(f, denial)
		process.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			for _, item := range write.Items {
				stored, err := update.ReadStripe(f.Context(), process.Store, item.Key)
				require.NoError(f, err)
				f.Add(stored.Value, item.Value[1:])
			}
			return kvtest.NoFault
		}
		for _, item := range process.Store.ListItems(getServedZone(process).ID) {
			require.NoError(f, process.Coordinator.RenewValue(f.Context(), item.Key))
		}
	}
	f.Fuzz(func(t *testing.T, value, renewal []byte) {
		require.NotPanics(t, func() { zone.EvaluateRenewal(value, renewal) })
	})
}
